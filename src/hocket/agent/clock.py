"""How far this server's clock is from its replica's.

A reply is taken to have been stamped halfway through its round trip, which is wrong by at most
half that trip. So the quickest recent trip gives the best estimate.
"""

from collections import deque

SAMPLES = 8


class ClockError:
    def __init__(self) -> None:
        self._samples: deque[tuple[float, float]] = deque(maxlen=SAMPLES)

    def observe(self, round_trip_s: float, own_now_s: float, replica_now_s: float) -> None:
        self._samples.append((round_trip_s, own_now_s - round_trip_s / 2 - replica_now_s))

    @property
    def estimate_ms(self) -> float | None:
        """Positive when this server is ahead."""
        return min(self._samples)[1] * 1000 if self._samples else None
