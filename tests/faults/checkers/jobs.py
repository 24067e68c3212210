"""P1 to P3: a job is never lost, never started twice, and never shares a slot."""

import math
from collections import Counter
from collections.abc import Iterator

from hocket.model.api import FINISHED
from hocket.model.messages import RELEASED_ATTEMPTS
from tests.faults.checkers.deadlines import TOLERATING_S
from tests.faults.checkers.limits import reached_its_limit, was_sent_back
from tests.faults.checkers.waits import is_doomed
from tests.faults.history import History, Process, grouped
from tests.faults.records import Call, FaultKind, Order, Seen

DESTROYING: frozenset[FaultKind] = frozenset({"power cut", "shutdown", "kill job"})
CUTTING: frozenset[FaultKind] = frozenset({"partition"})
ALIVE_S = 1.0  # a process that loops gives a sign more often
FULL: frozenset[FaultKind] = frozenset({"full disk"})
SPARING_AGENTS: frozenset[FaultKind] = frozenset({"pause job", "no telemetry"})
SILENCING: frozenset[FaultKind] = frozenset({"kill", "pause", "partition", "full disk"})


def never_lost(history: History) -> Iterator[str]:
    """P1. An acknowledged job can be asked for, and runs unless cancelled or its host is lost."""
    for key, acknowledged in history.acknowledged.items():
        calls, job = history.calls_of[key], acknowledged.job
        if any(c.code == "not_found" and c.sent_s > acknowledged.answered_s for c in calls):
            yield f"job {job} was acknowledged, and later not found"
            continue
        for ending in history.windows("ending"):
            last = [call.seen for call in calls if call.seen and call.sent_s >= ending.began_s]
            if not last:
                yield f"job {job} could not be asked for at the end"
            elif complaint := _judge_end(history, acknowledged, last[-1]):
                yield f"job {job} {complaint}"


def _judge_end(history: History, acknowledged: Call, end: Seen) -> str | None:
    key, order = acknowledged.key, acknowledged.order
    assert order
    last_attempt = [p for p in history.processes_of[key] if p.started.attempt == end.attempt]
    codes = [process.exited.code for process in last_attempt if process.exited]
    is_asked = any(call.verb == "cancel" for call in history.calls_of[key])
    match end.state:
        case _ if order.elements:
            pass  # P15 holds an array's end to those of its elements
        case "succeeded" if codes != [0] * (order.servers * order.processes):
            return f"is said to have succeeded, but its processes ended with {codes}"
        case "cancelled" | "failed" if _follows_a_part(history, key, end):
            pass
        case "cancelled" if not (is_asked or is_doomed(history, key)):
            return "is said to be cancelled, but nobody asked"
        case "failed" if reached_its_limit(history, key, end.attempt):
            pass  # `sound saves` judges whether it should have gone on
        case "failed" if end.attempt <= order.restarts:
            return f"failed with restarts left: {end.reason}"
        case "failed" if _outlives_faults(order) and _lost_power(history, key, end.attempt):
            return f"failed with its server, though it may run again: {end.reason}"
        case "failed" if 1 not in codes and not _lost_a_host(history, acknowledged, end):
            return f"failed on servers {end.servers}, though none was lost: {end.reason}"
    return None if end.state in FINISHED else f"is still {end.state} at the end"


def _follows_a_part(history: History, key: str, end: Seen) -> bool:
    """Its set ends together, and the part that its reason names failed by itself."""
    for index, part in enumerate(history.sharing_its_fate(key)):
        if f"+{index} of its set failed" in end.reason and (other := history.end_of(part)):
            return other.state == "failed" and "of its set failed" not in other.reason
    return False


def _lost_a_host(history: History, acknowledged: Call, end: Seen) -> bool:
    """A full disk may end a gang that has started in part. Only death may end any other job.

    A server that was dead already when the job was placed excuses nothing.
    """
    calls = history.calls_of[acknowledged.key]
    views = [(call.answered_s, call.seen) for call in calls if call.seen]
    ran = any((seen.attempt, seen.state) == (end.attempt, "running") for _, seen in views)
    from_s = min(call.sent_s for call in calls)
    to_s = min(at_s for at_s, seen in views if seen.state in FINISHED)
    began = any(p.started.attempt == end.attempt for p in history.processes_of[acknowledged.key])
    waited = began and not ran and "came back without it" not in end.reason
    kinds = DESTROYING | FULL if waited else DESTROYING
    faults = history.struck(end.servers, from_s, to_s, kinds)
    queued = (it for it in calls if it.seen and it.seen.state == "queued")
    unplaced_s = [it.sent_s for it in queued if it.seen and it.seen.attempt < end.attempt]
    placed_after_s = max([from_s, *unplaced_s]) - history.setup.slack_s
    return any(fault.kind in FULL or fault.began_s > placed_after_s for fault in faults)


def never_twice(history: History) -> Iterator[str]:
    """P2. A rank starts once, an attempt has one placement, and attempts never overlap."""
    for key, processes in history.processes_of.items():
        if len(jobs := {process.started.job for process in processes}) > 1:
            yield f"the key {key} ran as jobs {sorted(jobs)}"
        allowed = 1 + max((c.order.restarts for c in history.calls_of[key] if c.order), default=0)
        attempts = grouped(processes, lambda process: process.started.attempt)
        for attempt, gang in attempts.items():
            name = f"job {gang[0].started.job}, attempt {attempt},"
            if not _is_allowed(history, key, attempt, allowed):
                yield f"{name} ran, though its user allowed {allowed}"
            for rank, starts in Counter(process.started.rank for process in gang).items():
                if starts > 1:
                    yield f"{name} started its rank {rank} {starts} times"
            if not _share_a_placement(gang):
                yield f"{name} ran under more than one placement"
            earlier_s = [p.last_sign_s for p in processes if p.started.attempt < attempt]
            began_s = gang[0].started.at_s + history.setup.slack_s
            if began_s < max(earlier_s, default=0) or any(p.started.survivors for p in gang):
                yield f"{name} began while an earlier attempt still ran"


def _is_allowed(history: History, key: str, attempt: int, allowed: int) -> bool:
    if attempt > RELEASED_ATTEMPTS:
        return _was_released_for(history, key, attempt)
    job = history.processes_of[key][0].started.job
    free = (
        _was_stopped(history, key, job, earlier)
        or _was_withdrawn(history, key, job, earlier)
        or was_sent_back(history, key, earlier)
        or _was_evicted(history, key, job, earlier)
        or _may_have_lost_a_server(history, key, job, earlier)
        or _followed_its_set(history, key, earlier)
        for earlier in range(1, attempt)
    )
    return attempt <= allowed or attempt - sum(free) <= allowed


def _followed_its_set(history: History, key: str, attempt: int) -> bool:
    """No part left standby, or it ended since a part whose fate it shares was lost."""
    if not (others := history.beside(key, attempt)):
        return False
    own, (from_s, to_s) = (history.acknowledged[key].job, attempt), _span_s(history, key, attempt)
    if own not in history.told_to_start and not _began_without(history, key, attempt):
        servers = history.ordered_to[own].union(*(history.ordered_to[it[1:]] for it in others))
        size = history.orders[key].servers * (len(others) + 1)
        return _could_go_unheard(history, size, servers, from_s, to_s)
    return history.orders[key].restarts > 0 and any(
        history.struck(history.ordered_to[job, its], since_s, to_s, DESTROYING | CUTTING | FULL)
        for part, job, its in others
        if part in history.sharing_its_fate(key)
        if (since_s := history.first_ordered_s.get((job, its)))
    )


def _began_without(history: History, key: str, attempt: int) -> bool:
    """Whether a process of its set began between the orders for this attempt and for the next."""
    job, ordered_s = history.acknowledged[key].job, history.first_ordered_s
    from_s = ordered_s.get((job, attempt), math.inf)
    later_s = (at_s for (it, n), at_s in ordered_s.items() if it == job and n > attempt)
    to_s = min(later_s, default=math.inf) - history.setup.slack_s
    processes = (it for part in history.parts(key) for it in history.processes_of[part])
    return any(from_s < it.started.at_s < to_s for it in processes)


def _was_evicted(history: History, key: str, job: str, attempt: int) -> bool:
    """It borrows and had not failed, and either was told to end or never began."""
    gang, order = history.gang(key, attempt), history.orders.get(key)
    if not (order and order.borrow) or any(it.exited and it.exited.code == 1 for it in gang):
        return False
    return not gang or (job, attempt) in history.told_to_stop


def _outlives_faults(order: Order) -> bool:
    return bool(order.restarts or order.borrow or (order.stoppable and order.names_checkpoint))


def _may_have_lost_a_server(history: History, key: str, job: str, attempt: int) -> bool:
    """A server of its own died, was cut off or lost its task, and the job may outlive that."""
    if not any(call.order and _outlives_faults(call.order) for call in history.calls_of[key]):
        return False
    from_s = history.first_ordered_s.get((job, attempt), math.inf) - history.setup.slack_s
    servers, (_, to_s) = history.ordered_to[job, attempt], _span_s(history, key, attempt)
    faults = history.struck(servers, from_s, to_s, DESTROYING | CUTTING)
    return any(fault.kind != "kill job" or fault.detail for fault in faults)  # not a mere crash


def _lost_power(history: History, key: str, attempt: int) -> bool:
    """A process of it was seen to live until just before its server's power was cut."""
    if attempt > RELEASED_ATTEMPTS:
        return False
    unended = (
        p for p in history.processes_of[key] if p.started.attempt == attempt and not p.exited
    )
    return any(
        p.started.at_s < fault.began_s < p.last_sign_s + ALIVE_S
        for p in unended
        for fault in history.struck([p.started.server], p.started.at_s, math.inf, {"power cut"})
    )


def _was_stopped(history: History, key: str, job: str, attempt: int) -> bool:
    """An agent was told that it should save, or it died while an operator was moving it.

    A signal is no proof, since the other ranks of a gang that has failed get one too.
    """
    if not any(call.order and call.order.stoppable for call in history.calls_of[key]):
        return False
    from_s, to_s = _span_s(history, key, attempt)
    if not any(w.began_s < to_s and w.ended_s > from_s for w in history.windows("stops")):
        return False
    if (job, attempt) in history.told_to_save:
        return True
    drains = (s for s in history.settings if (s.kind, s.value) == ("drained", 1))
    moved = {drain.owner for drain in drains if from_s < drain.answered_s and drain.sent_s < to_s}
    servers = history.ordered_to[job, attempt]
    return bool(moved & servers and history.struck(servers, from_s, to_s, DESTROYING))


def _was_withdrawn(history: History, key: str, job: str, attempt: int) -> bool:
    """None of it began, and it was duly handed back, or met a fault that keeps jobs off."""
    if any(process.started.attempt == attempt for process in history.processes_of[key]):
        return False
    servers = history.ordered_to[job, attempt]
    from_s, to_s = _span_s(history, key, attempt)
    size = max((call.order.servers for call in history.calls_of[key] if call.order), default=0)
    is_judged_here = size > 1 or not history.beside(key, attempt)  # or by `_followed_its_set`
    was_on_standby = is_judged_here and (job, attempt) not in history.told_to_start
    if was_on_standby and _could_go_unheard(history, size, servers, from_s, to_s):
        return True
    if history.struck(servers, from_s, to_s, {"full disk", "failed hook"}):
        return True
    is_handed_back = len(servers) == 1 and (job, attempt) in history.handed_back
    return is_handed_back and _was_failing(history, min(servers), from_s, to_s)


def _could_go_unheard(
    history: History, size: int, ordered: set[int], from_s: float, to_s: float
) -> bool:
    """A fault could have kept one of a job's agents, ordered or not, from being ready."""
    since_s = from_s - TOLERATING_S if ordered else from_s  # an agent takes time to come back
    harmless = SPARING_AGENTS if ordered else SPARING_AGENTS | FULL
    return any(
        fault.replicas or not fault.servers or len(ordered) < size or ordered & {*fault.servers}
        for fault in history.faults
        if fault.kind not in harmless and fault.began_s < to_s and fault.ended_s > since_s
    )


def _was_failing(history: History, server: int, from_s: float, to_s: float) -> bool:
    """Three jobs had ended badly there, the last of them at about that time."""
    ended_s = {
        (process.started.job, process.started.attempt): process.last_sign_s
        for process in history.processes
        if process.started.server == server and process.last_sign_s < to_s
        if process.exited is None or process.exited.code
    }
    return len(ended_s) >= 3 and max(ended_s.values()) > from_s - TOLERATING_S


def _span_s(history: History, key: str, attempt: int) -> tuple[float, float]:
    """From the last start of an earlier attempt, or the submission, to the first of a later one."""
    starts = [process.started for process in history.processes_of[key]]
    submitted_s = min((call.sent_s for call in history.calls_of[key]), default=0.0)
    from_s = max((one.at_s for one in starts if one.attempt < attempt), default=submitted_s)
    return from_s, min(one.at_s for one in starts if one.attempt > attempt)


def _was_released_for(history: History, key: str, attempt: int) -> bool:
    """An operator's release is good for one attempt, however often a restore forgets it.

    Only an eviction holds a released job again, and its next attempt needs a release after that.
    """
    starts = [p.started for p in history.processes_of[key] if p.started.attempt > RELEASED_ATTEMPTS]
    earlier = [start for start in starts if start.attempt < attempt]
    from_s = max((start.at_s for start in earlier), default=-math.inf)
    began_s = min(one.at_s for one in starts if one.attempt == attempt) + history.setup.slack_s
    of_its_array = history.calls_of.get(key.rpartition("_")[0], [])
    calls = *history.calls_of[key], *of_its_array
    releases = (c for c in calls if c.verb == "release" and c.outcome != "refused")
    ran = (p for p in history.processes_of[key] if p.started in earlier)
    held_s = max((p.last_sign_s for p in ran), default=-math.inf) - history.setup.slack_s
    is_released = any(
        from_s < it.sent_s < began_s and (it.outcome != "done" or it.answered_s > held_s)
        for it in releases
    )
    ended = {c.seen.attempt for c in history.calls_of[key] if c.seen and c.seen.state in FINISHED}
    return is_released and all(
        it.attempt not in ended and _was_evicted(history, key, it.job, it.attempt) for it in earlier
    )


def _share_a_placement(gang: list[Process]) -> bool:
    servers = gang[0].started.servers
    return all(p.started.servers == servers and p.started.server in servers for p in gang)


def one_job_a_slot(history: History) -> Iterator[str]:
    """P3. A paused process writes nothing, so the kernel's word on each slot's lock counts too."""
    holders: dict[tuple[int, int], Process] = {}
    for process in history.processes:
        started = process.started
        for slot in started.slots:
            holder = holders.get((started.server, slot))
            if slot in started.occupied or (holder and holder.last_sign_s > started.at_s):
                yield f"{process} started on slot {slot} while {holder} held it"
            if holder is None or holder.last_sign_s < process.last_sign_s:
                holders[started.server, slot] = process


def every_end_is_heard_of(history: History) -> Iterator[str]:
    """The site's command hears of each end that a user saw, unless a restore took it back."""
    if not (history.setup.announces and history.windows("ending")):
        return
    heard = {(one.job, one.state) for one in history.heard}
    forgettable = history.windows("forgettable")
    ends = {
        (call.job, call.seen.state)
        for call in history.calls
        if call.job and call.seen and call.seen.state in FINISHED
        if call.seen.servers or "_" not in call.job  # an array stands for elements that never ran
        if not any(w.began_s < call.answered_s and call.sent_s < w.ended_s for w in forgettable)
    }
    for job, state in sorted(ends - heard):
        yield f"the site's command never heard that job {job} had ended as {state}"
