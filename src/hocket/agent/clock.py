"""How far this server's clock is from its replica's.

A reply was stamped at some moment of its round trip, which bounds the error from both sides. The
quickest recent trip gives the tightest bounds. Only what they prove is reported, since a ping may
wait far longer on its way up than its answer does on the way down.
"""

from collections import deque

SAMPLES = 8


class ClockError:
    def __init__(self) -> None:
        self._samples: deque[tuple[float, float]] = deque(maxlen=SAMPLES)

    def observe(self, round_trip_s: float, own_now_s: float, replica_now_s: float) -> None:
        most_s = own_now_s - replica_now_s
        least_s = most_s - round_trip_s
        self._samples.append((round_trip_s, max(least_s, min(0.0, most_s))))

    @property
    def estimate_ms(self) -> float | None:
        """The least that the clock's error can be. Positive when this server is ahead."""
        return min(self._samples)[1] * 1000 if self._samples else None
