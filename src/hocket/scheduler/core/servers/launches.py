"""The order to run one task. Most of it is the same for all the tasks of an attempt.

That part, and a set's list of parts, is made once for each entry after which servers are told.
"""

from typing import NamedTuple

from msgspec.structs import replace

from hocket.model import size_range
from hocket.model.cluster import Cluster
from hocket.model.messages import MAX_LOST_PEERS, Launch, PlacedPart
from hocket.model.resources import ServerSize
from hocket.model.spec import JobSpec
from hocket.scheduler.core.attempts import gang_ports, hangs, standby, ticketing
from hocket.scheduler.core.attempts.orders import Orders, orders_of
from hocket.scheduler.core.state import elements, parts, scripts, tickets
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.plans import own_part
from hocket.scheduler.core.state.sealing import PUBLIC_KEYS, Keys
from hocket.scheduler.core.state.server import Task
from hocket.scheduler.core.state.state import Changes, State
from hocket.scheduler.core.state.tickets import Ticket

LEAST_KEPT_WIDTH = 2


class _Common(NamedTuple):
    job: Job
    launches: tuple[Launch, Launch]  # for the first task, and for any other
    ticket: Ticket
    orders: Orders
    is_opened: bool  # these keys open its environment


class _Made(NamedTuple):
    after: Changes  # each entry has its own
    keys: Keys
    by_job: dict[str, _Common]
    by_set: dict[str, tuple[PlacedPart, ...]]


_made = _Made(Changes(), PUBLIC_KEYS, {}, {})


def launch_of(state: State, task: Task, keys: Keys) -> Launch:
    job, launches, ticket, orders, is_opened = _common(state, task, keys)
    rank = task.node_rank
    row, launch = job.latest.rows[rank], launches[rank > 0]
    server = state.servers[number := row.server]
    if server.gangs:
        launch = replace(launch, taken_ports=gang_ports.of_others(state, job, number))
    if job.latest.has_interfaces:
        launch = replace(launch, spread=job.spread(state.ledger.cluster, server.machine.interfaces))
    if rank < tickets.MOST_KEEPERS:
        launch = replace(launch, submission=ticketing.sealed_submission(state, job, task, keys))
    lacks_its_key = not (is_opened or row.started or orders.stop)  # which went after its placement
    too_late = orders.too_late or lacks_its_key
    return replace(
        launch,
        node_rank=rank,
        slots=task.slots,
        seat=task.seat,
        plan=own_part(job.plan, number),
        stop=orders.stop or (orders.command_ended if row.started else too_late),
        unless_begun=too_late and not (row.started or orders.stop),
        ticket=tickets.sealed(replace(ticket, server=number, seat=task.seat), keys),
    )


def may_differ_once_begun(state: State, job: Job) -> bool:
    """Whether a task's own start can change its launch."""
    orders = orders_of(job)
    return orders.too_late or orders.command_ended or bool(elements.lacking_key(state, job))


def _common(state: State, task: Task, keys: Keys) -> _Common:
    global _made
    if _made.after is not state.changes or _made.keys is not keys:
        _made = _Made(state.changes, keys, {}, {})
    job, kept = state.jobs[task.job], _made.by_job.get(task.job)
    if kept and kept.job is job:
        return kept
    opened, orders = elements.spec_to_run(state, job, keys), orders_of(job)
    launch = _launch(job, state.ledger.cluster, opened or state.scripts.whole(job.spec), orders)
    first = other = _for_rank(state, job, launch, 0)
    if job.latest.width > 1:
        outlined = state.scripts.outlined(launch.spec, scripts.name_in(job.spec))
        other = _for_rank(state, job, replace(launch, spec=outlined), 1)
    common = _Common(job, (first, other), ticketing.ticket_of(job, task), orders, bool(opened))
    if job.latest.width >= LEAST_KEPT_WIDTH:
        _made.by_job[job.id] = common
    return common


def _for_rank(state: State, job: Job, launch: Launch, node_rank: int) -> Launch:
    """All but the first are alike in this."""
    return replace(
        launch,
        standby=job.latest.standby or standby.awaits_its_peers(job, node_rank),
        awaits_peers=standby.processes_must_wait(job, node_rank),
        parts=_parts(state, job, node_rank),
    )


def _parts(state: State, job: Job, node_rank: int) -> tuple[PlacedPart, ...]:
    if not (part := job.spec.part) or job.latest.standby:
        return ()
    if parts.has_a_script(job):
        return parts.for_a_script(state, job, node_rank)
    if (name := part.first(job.id)) not in _made.by_set:
        _made.by_set[name] = parts.placed(state, job)
    return _made.by_set[name]


def _launch(job: Job, cluster: Cluster, spec: JobSpec, orders: Orders) -> Launch:
    attempt, steered = job.latest, cluster.routing == "probed"
    if job.scale < 1:
        spec = size_range.at_size(spec, job.accelerators)
    if job.time_left_s != spec.time_limit_s:
        spec = replace(spec, time_limit_s=job.time_left_s)
    has_paths = (
        steered or (cluster.routing == "pinned" and attempt.detours) or not cluster.paths_known
    )
    return Launch(
        job=job.id,
        attempt=job.attempt,
        withdrawn=job.totals.withdrawn,
        node_rank=0,
        key=job.key,
        user=job.user,
        spec=spec,
        slots=(),
        borrows=job.borrows,
        peers=attempt.peers,
        gang_port=attempt.gang_port,
        version=job.version,
        plan=job.plan,
        spines=cluster.spines if has_paths else 0,
        core_switches=cluster.cores if has_paths else 0,
        detours=attempt.detours if steered or cluster.routing == "pinned" else (),
        first_loops_within_s=hangs.first_loops_within_s(job),
        ungated=job.habits.ungated,
        steered=steered,
        flows_seen=cluster.flows_seen,
        proposed_stop=orders.proposed_stop,
        save=orders.save,
        evicted=orders.evicted,
        spare_slots=job.spare_slots,
        lost_peers=attempt.lost_peers[:MAX_LOST_PEERS],
        all_held=orders.all_held,
        advice=attempt.advice,
        spread=job.spread(cluster, ""),
        tap=attempt.tap,
        limit_version=attempt.limit_version,
        size=ServerSize.of(cluster.pool(spec.pool)),
    )
