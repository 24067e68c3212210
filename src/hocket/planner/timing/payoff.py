"""Whether a job's turns deliver what the planner promised.

A gate protects its own job, but cannot tell the neighbours, who would go on holding for a job that
runs free. And it lets a small loss pass. So the planner also adds up how much more time a timed job
spends in holds and bursts than it was expected to running free. When that is several loops, the
job is not timed for a while, and its group is solved without it.
"""

from hocket.model.job import Report
from hocket.planner.timing.affinity import Node

MOST_DEFICIT_LOOPS = 4.0
MOST_A_REPORT_LOOPS = 3.0  # less, since one report may hold a stall that no plan caused
LEEWAY = 0.01  # of the loop, for a job that was asked to give something up
FIRST_REST_LOOPS, LONGEST_REST_LOOPS = 512, 16_384


class Payoff:
    def __init__(self) -> None:
        self._deficit_loops = 0.0
        self._rest_loops = FIRST_REST_LOOPS
        self._rest_left_loops = 0

    @property
    def is_resting(self) -> bool:
        """Whether the job is to run free, because timing did not pay."""
        return self._rest_left_loops > 0

    def observe(self, report: Report, node: Node) -> bool:
        """Returns whether `is_resting` has changed."""
        if self.is_resting:
            self._rest_left_loops -= report.loops
            return not self.is_resting
        if node.turns is None:
            return False
        excess_loops = (
            report.loops * (report.hold_ms + report.burst_ms - _bar_ms(node)) / node.loop_ms
        )
        self._deficit_loops = max(0.0, self._deficit_loops + min(excess_loops, MOST_A_REPORT_LOOPS))
        if self._deficit_loops < MOST_DEFICIT_LOOPS:
            return False
        self._deficit_loops = 0.0
        self._rest_left_loops = self._rest_loops
        self._rest_loops = min(2 * self._rest_loops, LONGEST_REST_LOOPS)
        return True


def _bar_ms(node: Node) -> float:
    """The most that a loop's hold and burst may take. Slow compute is not timing's fault."""
    promised_ms = node.planned_loop_ms() - node.loop_ms * (1 - LEEWAY)
    return node.burst_ms + max(node.delay_ms(node.rivals), promised_ms)
