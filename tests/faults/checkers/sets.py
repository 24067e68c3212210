"""P20: no set starts in part. P2 judges whether a part ran twice, as it does for any job."""

from collections.abc import Iterator
from typing import get_args

from tests.faults.history import History, Process, grouped
from tests.faults.records import FaultKind, Order


def sets_start_whole(history: History) -> Iterator[str]:
    for key, made in history.acknowledged.items():
        if not (made.order and made.order.parts and history.parts(key)[0] == key):
            continue
        processes = [it for part in history.parts(key) for it in history.processes_of[part]]
        processes.sort(key=lambda process: process.started.at_s)
        judged: set[tuple[str, int]] = set()  # the attempts of earlier starts of the set
        for first in processes[: 1 if made.order.fail_apart else None]:
            if (first.started.job, first.started.attempt) not in judged:
                for part in history.parts(key):
                    yield from _judge_start(history, made.order, first, part, judged)
                judged.add((first.started.job, first.started.attempt))
        if made.order.fail_apart:
            yield from _sound_restarts(history, key)


def _judge_start(
    history: History, order: Order, first: Process, part: str, judged: set[tuple[str, int]]
) -> Iterator[str]:
    """Of one part, when the first process of its set began. Parts number their own attempts."""
    job, began_s = history.acknowledged[part].job, first.started.at_s
    by_s, done = (
        began_s + history.setup.slack_s,
        max((n for it, n in judged if it == job), default=0),
    )
    if (end := history.end_of(part)) and end.state == "succeeded" and end.attempt == done:
        yield from _judge_earlier(history, first, part, done + 1)
        return
    later = {
        n: _ordered_by(history, job, n, by_s) for it, n in history.first_ordered_s if it == job
    }
    attempt, ready = max(
        (it for it in later.items() if it[0] > done and _may_belong(history, job, it[0], first)),
        key=lambda each: (len(each[1]), each[0]),
        default=(done + 1, set[int]()),
    )
    judged.add((job, attempt))
    if len(ready) < order.servers:
        yield f"{first} began when {len(ready)} of the servers of job {job} had their orders"
    yield from _judge_earlier(history, first, part, attempt)
    has_begun = len(history.gang(part, attempt)) == order.servers * order.processes
    is_struck = history.struck(ready, began_s, history.over_s(part, attempt), get_args(FaultKind))
    was_unheard = (job, attempt) not in history.told_to_start and is_struck
    was_ended = (job, attempt) in history.told_to_stop or _was_lost(history, ready, first)
    if not (has_begun or was_unheard or was_ended):
        yield f"{first} began, and job {job} of its set never did"


def _judge_earlier(history: History, first: Process, part: str, attempt: int) -> Iterator[str]:
    job, by_s = history.acknowledged[part].job, first.started.at_s + history.setup.slack_s
    earlier = (it for it in history.processes_of[part] if it.started.attempt < attempt)
    if any(it.last_sign_s > by_s for it in earlier):
        yield f"{first} began while an earlier attempt of job {job} still ran"


def _may_belong(history: History, job: str, attempt: int, first: Process) -> bool:
    """To the same start of the set. One that was called off before that was placed does not."""
    own = first.started.job, first.started.attempt
    if job == own[0]:
        return attempt == own[1]
    placed_s = history.first_ordered_s.get(own, first.started.at_s) - history.setup.slack_s
    for server in history.ordered_to[job, attempt]:
        is_wanted = [
            any((it.job, it.attempt, it.stop) == (job, attempt, False) for it in verdict.launches)
            for verdict in sorted(history.verdicts_on[server], key=lambda verdict: verdict.at_s)
            if verdict.verdict == "accept" and verdict.position is not None
            if verdict.at_s < placed_s
        ]
        if any(is_wanted) and not is_wanted[-1]:  # a withdrawn launch is just left out
            return False
    return True


def _ordered_by(history: History, job: str, attempt: int, by_s: float) -> set[int]:
    return {
        server
        for server in history.ordered_to[job, attempt]
        for verdict in history.verdicts_on[server]
        if verdict.verdict == "accept" and verdict.at_s <= by_s
        if any((launch.job, launch.attempt) == (job, attempt) for launch in verdict.launches)
    }


def _was_lost(history: History, servers: set[int], first: Process) -> bool:
    kinds: set[FaultKind] = {"power cut", "shutdown", "kill", "kill job", "full disk"}
    return bool(history.struck(servers, first.started.at_s, first.last_sign_s, kinds))


def _sound_restarts(history: History, key: str) -> Iterator[str]:
    for part in history.parts(key):
        attempts = grouped(history.processes_of[part], lambda process: process.started.attempt)
        for attempt in sorted(attempts)[:-1]:
            gang, to_s = attempts[attempt], history.over_s(part, attempt)
            started, has_failed = (
                gang[0].started,
                any(it.exited and it.exited.code == 1 for it in gang),
            )
            if not (
                has_failed
                or history.struck(started.servers, started.at_s, to_s, get_args(FaultKind))
            ):
                yield f"job {started.job} ran again, though attempt {attempt} was sound"
