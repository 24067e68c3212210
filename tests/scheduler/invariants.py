"""What must hold of the scheduler's state after every entry."""

from collections import Counter
from collections.abc import Iterable
from copy import deepcopy

from hocket.scheduler.core.snapshot import Loader
from hocket.scheduler.core.state import State


def validate(state: State) -> None:
    tasks_of: Counter[str] = Counter()
    held: Counter[str] = Counter()
    for number, server in enumerate(state.servers):
        slots = [slot for task in server.tasks for slot in task.slots]
        assert len(slots) == len(set(slots)), "P3: a slot is given to two jobs"
        for task in server.tasks:
            job = state.jobs[task.job]
            assert (job.attempt, job.placement.servers[task.node_rank]) == (task.attempt, number)
            tasks_of[job.id] += 1
            held[job.spec.tenant] += job.partly_released * len(task.slots)
        assert (number in state.silent) == (server.state == "silent")
        assert (number in state.with_power_orders) == bool(server.power_orders)
        assert all((number in s) == (server.replica == r) for r, s in state.attached.items())
    present = [server for server in state.servers if not server.removed]
    width, counters = state.ledger.cluster.accelerators_per_server, state.counters
    assert +counters.by_state == Counter(server.state for server in present)
    assert counters.busy_slots_of_rack.total() == sum(server.busy_slots for server in present)
    assert counters.free_slots == sum(width - s.busy_slots for s in present if s.usable)
    assert tasks_of == {job.id: len(job.peers) - job.gone_tasks for job in state.placed()}
    assert all(tasks_of[job.id] for job in state.placed())
    for job in state.placed():
        held[job.spec.tenant] += 0 if job.partly_released else job.spec.accelerators
    assert state.held_by == held

    jobs = list(state.jobs.values())
    assert all(state.by_state[job.state][job.id] is job for job in jobs)
    assert all(state.by_key[job.user][job.key] == job.id for job in jobs)
    assert (
        sum(map(len, state.by_state.values())) == sum(map(len, state.by_key.values())) == len(jobs)
    )
    assert state.hung == {job.id for job in jobs if job.is_hung}
    assert set(state.finished) == {job.id for job in jobs if job.is_finished}
    assert {(job.alarm_s, job.id) for job in jobs if job.alarm_s} <= set(state.alarms)
    assert state.set_aside == {n for n, server in enumerate(state.servers) if server.set_aside}
    assert state.finished_bytes == sum(job.size_bytes for job in jobs if job.is_finished)
    assert state.finished_bytes == state.finished_bytes_of.total()
    for user, finished in state.finished_of.items():
        assert list(finished) == [job for job in state.finished if state.jobs[job].user == user]
    assert state.active_bytes == sum(job.size_bytes for job in jobs if not job.is_finished)
    assert state.active_bytes == state.active_bytes_of.total()


def contents(state: State) -> object:
    """All that two states must share, if only empty entries lie between them."""
    ledger = state.ledger
    settings = ledger.cluster, ledger.link_gbps, ledger.timing
    tenants = ledger.quotas, ledger.priority_limits, ledger.members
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
