"""What must hold of the scheduler's state after every entry."""

from collections import Counter
from collections.abc import Iterable
from copy import deepcopy
from itertools import product

from hocket.model.api import FINISHED
from hocket.model.arrays import parse_array
from hocket.scheduler.core import backlog
from hocket.scheduler.core.jobs import admission
from hocket.scheduler.core.state import array_index, elements, parts
from hocket.scheduler.core.state.attempt import Rows
from hocket.scheduler.core.state.logins import Logins
from hocket.scheduler.core.state.scripts import SCRIPT_BYTES, name_in
from hocket.scheduler.core.state.snapshot import Loader
from hocket.scheduler.core.state.state import State


def validate(state: State) -> None:
    tasks_of: Counter[str] = Counter()
    held: Counter[tuple[str, bool]] = Counter()
    for number, server in enumerate(state.servers):
        slots = [slot for task in server.tasks for slot in task.slots or [task.seat]]
        assert len(slots) == len(set(slots)), "P3: a slot is given to two jobs"
        assert (number in state.ledger.departures) == bool(server.departed)
        assert all(state.jobs[it.task.job].state == "stopping" for it in server.departed)
        for task in server.unbooked:
            job = state.jobs[task.job]
            assert (job.attempt, job.placement.servers[task.node_rank]) == (task.attempt, number)
            tasks_of[job.id] += 1
            held[job.spec.tenant, job.spec.borrow] += job.latest.partly_released * len(task.slots)
        assert (number in state.silent) == (server.state == "silent")
        assert (number in state.with_power_orders) == bool(server.power_orders)
        assert all((number in s) == (server.replica == r) for r, s in state.attached.items())
    present = [server for server in state.servers if not server.removed]
    cluster, counters = state.ledger.cluster, state.counters
    assert +counters.by_state == Counter(server.state for server in present)
    assert counters.busy_slots_of_rack.total() == sum(server.busy_slots for server in present)
    for pool in cluster.pools:
        own = [s for n, s in enumerate(state.servers) if cluster.pool_of(n) == pool and s.usable]
        free_slots = sum(pool.accelerators_per_server - server.busy_slots for server in own)
        assert counters.of_pool[pool.name].free_slots == free_slots
    queued = (job for job in state.jobs.values() if job.state == "queued")
    queued = (job for job in queued if not (job.array and job.array.doubt))
    assert state.queued_for == Counter(
        job.spec.pool for job in queued for _ in range(job.array.unmade.count if job.array else 1)
    )
    assert tasks_of == {job.id: job.latest.width - job.latest.rows.gone for job in state.placed()}
    assert all(tasks_of[job.id] for job in state.placed())
    for job in state.placed():
        rows = list(job.latest.rows)
        assert job.latest.rows == Rows.of(rows), "the counts differ from the rows"
        assert tuple(row.server for row in rows) == job.placement.servers
        held[job.spec.tenant, job.spec.borrow] += job.accelerators * (
            not job.latest.partly_released
        )
    _validate_loans(state, held)
    counted = Counter({holder: use.held for holder, use in state.ledger.fair_share.uses.items()})
    for job in state.placed():
        assert all(row.times and row.times.has_ended for row in job.latest.rows if row.exit)
        running = sum(bool(row.times and not row.times.has_ended) for row in job.latest.rows)
        counted[state.holder_of(job)] -= (
            running * (job.accelerators or job.cores) // job.latest.width
        )
    assert not any(counted.values()), "fair share counts other tasks than run"

    jobs = list(state.jobs.values())
    runnable, submitted = [j for j in jobs if not j.array], [j for j in jobs if not j.is_element]
    assert all(state.by_state[job.state][job.id] is job for job in runnable)
    assert all(state.by_key[job.user][job.listed_key] == job.id for job in submitted)
    assert sum(map(len, state.by_state.values())) == len(runnable)
    assert sum(map(len, state.by_key.values())) == len(submitted)
    _validate_waits(state)
    _validate_sets(state)
    assert state.asked_to_stop == {job.id for job in jobs if job.latest.proposal}
    assert all(state.jobs[job].state in ("starting", "running") for job in state.asked_to_stop)
    assert state.hung == {job.id for job in jobs if job.is_hung}
    assert set(state.finished) == {job.id for job in jobs if job.is_finished}
    assert {(job.alarm_s, job.id) for job in jobs if job.alarm_s} <= set(state.alarms)
    assert state.set_aside == {n for n, server in enumerate(state.servers) if server.set_aside}
    assert state.found_slow == {n for n, server in enumerate(state.servers) if server.slow_for}
    sick = {n for n, server in enumerate(state.servers) if server.sick and server.tasks}
    assert set().union(*state.sick_and_busy.values()) == sick
    texts = state.scripts.texts
    assert texts.keys() <= {name_in(job.spec) for job in jobs}
    in_use = {name_in(job.spec) for job in jobs if texts and not job.is_finished} & texts.keys()
    scripts_bytes = sum(SCRIPT_BYTES + len(texts[name]) for name in in_use)
    kept_bytes = sum(SCRIPT_BYTES + len(texts[name]) for name in texts.keys() - in_use)
    assert state.finished_bytes == kept_bytes + sum(
        job.size_bytes for job in jobs if job.is_finished
    )
    assert state.finished_bytes == state.finished_bytes_of.total()
    for user, finished in state.finished_of.items():
        assert list(finished) == [job for job in state.finished if state.jobs[job].user == user]
    unmade_bytes = sum(
        (job.size_bytes - job.array.shared_bytes)
        * min(job.array.unmade.count, max(0, array_index.ROOM_KEPT - state.admitted(job.id)))
        for job in jobs
        if job.array and not job.is_finished
    )
    records_bytes = sum(job.size_bytes for job in jobs if not job.is_finished)
    logins_bytes = Logins().new_bytes(state.logins.pieces)
    assert state.active_bytes == records_bytes + unmade_bytes + logins_bytes + scripts_bytes
    assert state.active_bytes == state.active_bytes_of.total()


def _validate_loans(state: State, held: Counter[tuple[str, bool]]) -> None:
    claimed = {}
    for job in (job for job in state.jobs.values() if job.claim):
        assert job.state == "queued" and not job.spec.borrow
        held[job.spec.tenant, False] += job.claim.accelerators
        untold = set(job.claim.placement.servers[::-1][: job.claim.untold])
        for place in product(job.claim.placement.servers, job.claim.placement.slots):
            assert claimed.setdefault(place, job.id) == job.id, "two jobs claim a slot"
            for task in state.servers[place[0]].tasks:
                other = state.jobs[task.job]
                is_leaving = other.spec.borrow and (other.state == "stopping" or place[0] in untold)
                assert is_leaving or other.restored or place[1] not in task.slots
    assert state.evicting == {it.id for it in state.jobs.values() if it.claim and it.claim.untold}
    indexed = {(number, job) for number, jobs in state.claims_on.items() for job in jobs}
    assert indexed == {(number, job) for (number, _), job in claimed.items()}
    for is_loan, counts in (False, state.held_by), (True, state.borrowed_by):
        assert counts == Counter({name: n for (name, kind), n in held.items() if kind == is_loan})


class Untold:
    """Bounds how long borrowers stay untold. Call it after each entry."""

    def __init__(self) -> None:
        self._claims: dict[str, tuple[object, int]] = {}  # each with its placement, by owner
        self._entry = 0, 0

    def check(self, state: State) -> None:
        """Each entry but an election gets on, and the leader makes no pause before the next."""
        (epoch, position), ledger = self._entry, state.ledger
        claims = ((it.id, it.claim) for it in state.by_state["queued"].values() if it.claim)
        now = {owner: (it.placement, it.untold) for owner, it in claims if it.untold}
        if self._claims and (ledger.epoch, ledger.position) == (epoch, position + 1):
            assert any(now.get(owner) != was for owner, was in self._claims.items()), (
                "loans: an entry told no borrower to leave"
            )
        for owner, (placement, untold) in self._claims.items():
            is_same = ledger.epoch == epoch and owner in now and now[owner][0] is placement
            assert not is_same or now[owner][1] <= untold, "loans: a claim has more to tell"
        assert not now or backlog.is_due(state), "loans: the log rests while borrowers are untold"
        self._claims, self._entry = now, (ledger.epoch, ledger.position)


def _validate_sets(state: State) -> None:
    """No part waits to begin, or runs, beside one that is back in the queue."""
    for job in state.placed():
        own = (
            [it for it in parts.unfinished(state, job) if it.starts_with] if job.starts_with else ()
        )
        if job.state != "stopping" and not any(it.restored for it in own):
            waiting = [it for it in own if not (it.is_placed or it.claim)]
            has_its_script = any(it.is_placed and not it.spec.part.index for it in own)
            if job.spec.batch and has_its_script and not job.latest.standby:  # which outlives them
                served = [it for it in waiting if it.spec.part.index and it.state == "held"]
                waiting = [
                    it for it in waiting if it not in served or it.stop_cause != "time_limit"
                ]
            assert not waiting, "a set has started in part"


def _validate_waits(state: State) -> None:
    held = [job for job in state.jobs.values() if job.state == "held"]
    due = {job for own in state.ledger.agenda.values() for job in own}
    assert all(job.state == "held" for job in state.jobs.values() if job.holds or job.awaits)
    assert all(job.is_ready or job.reason for job in held)
    assert state.held_by_restore == {job.id for job in held if "restore" in job.holds}
    awaited = {(one.job, job.id) for job in held for one in job.awaits}
    assert awaited == {(other, job) for other, some in state.dependents.items() for job in some}
    assert all(other in due or not state.jobs[other].is_finished for other in state.dependents)
    arrays = [job for job in state.jobs.values() if job.array and not job.is_finished]
    assert set(state.arrays) == {array.id for array in arrays}
    assert state.unmade.total() == sum(array.progress.unmade.count for array in arrays)
    for array in arrays:
        indices, limit = parse_array(array.spec.array or "")
        index, counts = state.arrays[array.id], elements.counts(state, array)
        assert sum(counts.values()) == indices.count
        in_doubt = sum(job.startswith(f"{array.id}_") for job in on_unheard_servers(state))
        assert index.admitted - in_doubt <= (limit or indices.count)
        assert array.state == "queued" or not index.by_state["queued"]
        is_stuck = array.state == "queued" and not state.admitted(array.id) and counts.get("queued")
        is_stuck = is_stuck and not admission.is_history_behind(state)
        assert array.id in due or not (is_stuck or counts.keys() <= FINISHED)


def on_unheard_servers(state: State) -> set[str]:
    """Jobs that a backup has running. They may have made way for others that were adopted."""
    return {task.job for number in state.unheard for task in state.servers[number].tasks}


def contents(state: State) -> object:
    """All that two states must share, if only empty entries lie between them."""
    ledger = state.ledger
    settings = ledger.cluster, ledger.link_gbps, ledger.timing
    tenants = ledger.quotas, ledger.borrow_limits, ledger.priority_limits, ledger.members
    return (
        deepcopy((settings, tenants, ledger.accounts, ledger.answers, ledger.recipes)),
        dict(state.jobs),
        [*state.servers, *state.finished],
    )


def loaded(chunks: Iterable[bytes]) -> State:
    loader = Loader()
    for chunk in chunks:
        loader.feed(chunk)
    return loader.finish()
