"""What the exits of an attempt's tasks show of its network, and of servers that were lost.

Only the job's own servers are witnesses: see `agent.shim.witness` and `agent.own_cuts`. What the
scheduler heard, and when, plays no part. All times are by the job's clock.
"""

from collections import Counter
from collections.abc import Callable, Sequence
from typing import NamedTuple

from hocket.model.messages import Gap
from hocket.scheduler.core.attempts.verdicts import EndedTask
from hocket.scheduler.core.state.job import Job

EXITING_S = 1.0  # from a cut's last unanswered probe to the exit of a process that it broke
OUTLIVED_S = 0.2  # the processes of a server that dies do not all end at the same instant
# For a cut from the site alone. Jobs outlast a shorter one, and it may spare all but the scheduler.
LONG_CUT_S = 23.0
SETTLES_S = 15.0  # after a cut, in which output may be from before it
HANGS_S = 2100.0  # after a cut; PyTorch's collectives time out after 30 minutes at most


class Cut(NamedTuple):
    """Between the servers of two node ranks, or between one and the site."""

    witness: int
    peer: int | None
    cut_off: int | None = None  # the end that is shown to be at fault

    @property
    def silent(self) -> int:
        return next(it for it in (self.cut_off, self.peer, self.witness) if it is not None)


def at_the_failure(tasks: Sequence[EndedTask], failed_s: float) -> Cut | None:
    """A cut that had begun before this failure, and had not ended."""
    return between(tasks, failed_s - EXITING_S, failed_s)


def between(tasks: Sequence[EndedTask], since_s: float, until_s: float) -> Cut | None:
    """A cut in that time. A server that stood still counts as cut off."""

    def counts(gap: Gap) -> bool:
        return gap.overlaps(since_s, until_s)

    if paused := [it.node_rank for it in tasks if it.exit.pause and counts(it.exit.pause)]:
        return Cut(min(paused), None, min(paused))
    gaps = _gaps(tasks, counts)
    from_site = {rank: gap for rank, gap in gaps if gap.peer is None}
    if pairs := [(rank, gap.peer) for rank, gap in gaps if gap.peer is not None]:
        cut_off = _cut_off(pairs, set(from_site), {task.node_rank for task in tasks})
        return Cut(*next((pair for pair in pairs if cut_off in pair), pairs[0]), cut_off)
    long = {rank for rank, gap in from_site.items() if gap.until_s - gap.since_s > LONG_CUT_S}
    if long and all(it.node_rank in long for it in tasks if it.exit.code or it.exit.cut_short):
        return Cut(min(long), None, min(long))
    is_unwatched = len(tasks) > 1 and not any(task.exit.last_seen for task in tasks)
    if is_unwatched and 0 < len(from_site) < len(tasks):  # as by shims of an earlier release
        return Cut(rank := min(from_site), None, rank)
    return None


def behind_losses(tasks: Sequence[EndedTask], failed_s: float) -> EndedTask | None:
    """A task that a lossy link had slowed by the time of this failure."""
    slowed = (it for it in tasks if it.exit.losses and it.exit.losses.since_s < failed_s)
    return min(slowed, key=lambda task: task.node_rank, default=None)


def before_a_standstill(tasks: Sequence[EndedTask], crash: EndedTask) -> Cut | None:
    """A cut that is over, but after which a step printed nothing until it failed."""
    if (quiet_s := crash.exit.quiet_s) is None:
        return None
    failed_s = crash.exit.failed_s
    after_s = failed_s - min(quiet_s + SETTLES_S, HANGS_S)
    gaps = _gaps(tasks, lambda gap: gap.overlaps(after_s, failed_s))
    return next((Cut(rank, gap.peer) for rank, gap in gaps if gap.peer is not None), None)


def in_a_late_save(job: Job, tasks: Sequence[EndedTask]) -> Cut | None:
    """A cut or a pause in the time of a save that was too late."""
    late = (task.exit for task in tasks if task.exit.save == "too_late")
    times_s = ([at_s for _, at_s in it.last_seen] + [gap.until_s for gap in it.gaps] for it in late)
    end_s = min((max(each) for each in times_s if each), default=None)
    return None if end_s is None else between(tasks, end_s - job.spec.save_limit_s, end_s)


def last_seen_s(tasks: Sequence[EndedTask]) -> dict[int, float]:
    """By node rank, when a shim was last known to be there. Some may be missing."""
    sightings = (each for task in tasks for each in task.exit.last_seen)
    return dict(sorted(sightings))


def _gaps(tasks: Sequence[EndedTask], counts: Callable[[Gap], bool]) -> list[tuple[int, Gap]]:
    found = ((task.node_rank, gap) for task in tasks for gap in task.exit.gaps if counts(gap))
    return sorted(found, key=lambda each: each[0])


def _cut_off(pairs: list[tuple[int, int]], from_site: set[int], ended: set[int]) -> int | None:
    """The end that has lost the site too, or has not reported, or has lost both its neighbours."""
    ends = Counter(rank for edge in set(map(frozenset, pairs)) for rank in edge)
    suspects = (
        ends.keys() & from_site,
        ends.keys() - ended,
        {rank for rank, count in ends.items() if count > 1},
    )
    return next((min(some) for some in suspects if 0 < len(some) < len(ends)), None)
