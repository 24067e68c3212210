"""P11 and P12: work goes on, within the declared deadlines, and bystanders are left alone."""

import math
from collections.abc import Iterator
from itertools import chain

from tests.faults.checkers.deadlines import FAILOVER_S, PROGRESS_S, RECOVERY_S, TOLERATING_S
from tests.faults.checkers.plans import stalls
from tests.faults.history import History, Process, grouped
from tests.faults.records import Window

MOST_CALM_EPOCHS = 3  # a starved machine may have an election or two of its own
RESTORED_EPOCHS = 10**9  # a restore takes its epoch from the clock
CLOCKS_APART_S = 5.0  # or a restore is refused


def work_proceeds(history: History) -> Iterator[str]:
    """P11. New jobs run soon after each healing, and in spite of every tolerable fault."""
    for episode in history.episodes:
        after = f"after `{episode.name}` at {episode.healed_s:.0f}"
        if (wait_s := until_a_new_job_runs_s(history, episode.healed_s)) > PROGRESS_S:
            yield f"no new job ran for {wait_s:.0f} s {after}"
        if episode.ailing or episode.recovered_s - episode.healed_s > RECOVERY_S:
            yield f"the cluster was not whole in time {after}: {episode.ailing}"
        for node in episode.crashed:
            yield f"{node} was found to have crashed by itself {after}"
    for window in history.windows("tolerable"):
        wait_s = until_a_new_job_runs_s(history, window.began_s)
        if wait_s > min(TOLERATING_S, window.ended_s - window.began_s):
            yield f"no new job ran for {wait_s:.0f} s from {window.began_s:.0f}, with a quorum"


def until_a_new_job_runs_s(history: History, from_s: float) -> float:
    """CPU jobs have their own planner, so counting them would hide a stuck one of trainings."""
    for process in (each for each in history.processes if each.started.slots):
        calls = history.calls_of[process.started.key]
        if process.started.at_s > from_s and calls and min(c.sent_s for c in calls) > from_s:
            return process.started.at_s - from_s
    return math.inf


def others_undisturbed(history: History) -> Iterator[str]:
    """P12. No job stalls or is replanned for another's sake, and a failover is quick."""
    for process in history.processes:
        for from_s, to_s in stalls(history, process):
            yield f"{process} stood still for {to_s - from_s:.1f} s"
        racks = {history.setup.rack_of[server] for server in process.started.servers}
        if len(racks) == 1 and _was_replanned(history, process):
            yield f"{process} was replanned, though it uses no link"
    for window in history.windows("calm"):
        yield from _replanned_in(history, window)
    for window in history.windows("storm"):
        yield from _replanned_by_storm(history, window)
    for window in history.windows("no election"):
        verdicts = (one for each in history.verdicts_on.values() for one in each)
        epochs = {one.epoch for one in verdicts if window.began_s < one.at_s < window.ended_s}
        if len(epochs) > MOST_CALM_EPOCHS:
            yield f"there were {len(epochs)} epochs from {window.began_s:.0f}, with a sound leader"
    for window in history.windows("failover"):
        if (took_s := failover_s(history, window)) > FAILOVER_S:
            yield f"the failover at {window.began_s:.0f} took {took_s:.1f} s"


def _was_replanned(history: History, process: Process) -> bool:
    """Each restore in a job's life gives it one new version, which must have the same turns."""
    calls = history.calls_of[process.started.key]
    from_s = min((call.sent_s for call in calls), default=process.started.at_s)
    restores = sum(
        fault.detail == "a restore"
        and fault.began_s < process.last_sign_s
        and (from_s < fault.began_s or _spans_epochs(history, process, fault.began_s))
        for fault in history.faults
        if from_s < fault.ended_s
    )
    versions = {loop.version: loop.turns for loop in process.loops}
    return len(versions) > 1 + restores or len(set(versions.values())) > 1


def _spans_epochs(history: History, process: Process, restore_s: float) -> bool:
    """Whether the old log ordered it after a restore was asked for, and the restored log too."""
    started, verdicts = process.started, chain.from_iterable(history.verdicts_on.values())
    accepted = [verdict for verdict in verdicts if verdict.verdict == "accept"]
    before = [verdict for verdict in accepted if verdict.at_s < restore_s]
    old = max((verdict.epoch for verdict in before), default=0)
    # The epochs of an earlier restore are that high too, but its elections fall behind the clock.
    date_s = max((it.epoch + restore_s - it.at_s - CLOCKS_APART_S for it in before), default=0)
    epochs = {
        verdict.epoch
        for verdict in accepted
        if any((it.job, it.attempt) == (started.job, started.attempt) for it in verdict.launches)
    }
    return old in epochs and max(epochs) > max(old, RESTORED_EPOCHS, date_s)


def _replanned_in(history: History, window: Window) -> Iterator[str]:
    """A job whose loop has really changed is learned anew, which may move any other job."""
    views = grouped(
        (c for c in history.calls if window.began_s < c.sent_s and c.answered_s < window.ended_s),
        lambda call: call.job,
    )
    seen = {
        job: [call.seen for call in calls if call.seen and len(call.seen.servers) > 1]
        for job, calls in views.items()
    }
    if all(len({view.profile for view in each}) <= 1 for each in seen.values()):
        for job, each in seen.items():
            if len({view.version for view in each}) > 1:
                yield f"job {job} was replanned at {window.began_s:.0f}, when nothing had changed"


def _replanned_by_storm(history: History, window: Window) -> Iterator[str]:
    """A gang that comes or goes may move those that share a rack with it, and so on."""

    def is_inside(at_s: float) -> bool:
        return window.began_s < at_s < window.ended_s

    gangs = [
        (process, {history.setup.rack_of[server] for server in process.started.servers})
        for process in history.processes
        if process.loops and len(process.started.servers) > 1
        if process.started.at_s < window.ended_s and process.last_sign_s > window.began_s
    ]
    stirred: set[int] = set()
    for _ in gangs:
        for process, racks in gangs:
            if is_inside(process.started.at_s) or is_inside(process.last_sign_s) or racks & stirred:
                stirred |= racks
    for process, racks in gangs:
        versions = {loop.version for loop in process.loops if is_inside(loop.at_s)}
        if len(versions) > 1 and not racks & stirred:
            yield f"{process} was replanned in a storm, though no gang came or went near it"


def failover_s(history: History, window: Window) -> float:
    later = (call for call in history.acknowledged.values() if call.sent_s > window.began_s)
    return min((call.answered_s for call in later), default=math.inf) - window.began_s
