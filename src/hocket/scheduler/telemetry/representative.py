"""Chooses the server whose measurements stand for a job that has no gate.

Such a job is seen only in its traffic. A server that has sent its part looks idle while a slower
link holds up the rest, and takes that time for compute. So the *representative* is the server with
the longest bursts.
"""

from hocket.model.messages import PING_EVERY_S, PINGS_A_FULL_REPORT, Measurement

SMOOTHING = 0.2  # the weight of a server's latest report in its mean
LONGER = 0.005  # of the loop; a server takes over if its bursts are longer by this much
MOST_LOOPS_SILENT = 20  # or if the representative has missed these many
REPORT_AWAITED_S = (PINGS_A_FULL_REPORT + 1) * PING_EVERY_S
TIMED_REPORT_AWAITED_S = 2.5 * PING_EVERY_S  # a job that takes turns reports with every ping


class Representative:
    def __init__(self) -> None:
        self._latest: Measurement | None = None  # the representative's
        self._burst_ms: dict[int, float] = {}  # by node rank

    def speaks(self, measurement: Measurement) -> bool:
        """Whether this report is the representative's.

        A server that takes over counts from its next report on, so that no loop counts twice.
        """
        node_rank, report = measurement.node_rank, measurement.report
        before_ms = self._burst_ms.get(node_rank, report.burst_ms)
        self._burst_ms[node_rank] = before_ms + SMOOTHING * (report.burst_ms - before_ms)
        latest = self._latest or measurement
        longer_ms = self._burst_ms[node_rank] - self._burst_ms[latest.node_rank]
        silent_ms = 1000 * (measurement.last_burst_s - latest.last_burst_s - REPORT_AWAITED_S)
        if (
            node_rank == latest.node_rank
            or longer_ms > LONGER * report.loop_ms
            or silent_ms > MOST_LOOPS_SILENT * report.loop_ms
        ):
            self._latest = measurement
        return node_rank == latest.node_rank
