"""The order to run one task. Most of it is the same for all the tasks of an attempt."""

from typing import NamedTuple

from msgspec.structs import replace

from hocket.model import size_range
from hocket.model.cluster import Cluster
from hocket.model.messages import MAX_LOST_PEERS, Launch
from hocket.model.resources import ServerSize
from hocket.model.spec import JobSpec
from hocket.scheduler.core.attempts import gang_ports, hangs, standby, ticketing
from hocket.scheduler.core.attempts.orders import Orders, orders_of
from hocket.scheduler.core.state import elements, parts, scripts, tickets
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.plans import own_part
from hocket.scheduler.core.state.sealing import Keys
from hocket.scheduler.core.state.server import Task
from hocket.scheduler.core.state.state import State
from hocket.scheduler.core.state.tickets import Ticket

LEAST_KEPT_WIDTH = 32
JOBS_KEPT = 16


class _Common(NamedTuple):
    job: Job
    cluster: Cluster
    keys: Keys
    launch: Launch
    ticket: Ticket
    orders: Orders
    is_opened: bool  # these keys open its environment


_kept: dict[str, _Common] = {}  # of wide jobs, each while its record is the very same


def launch_of(state: State, task: Task, keys: Keys) -> Launch:
    job, cluster, _, launch, ticket, orders, is_opened = _common(state, task, keys)
    row, rank = job.latest.rows[task.node_rank], task.node_rank
    lacks_its_key = not (is_opened or row.started or orders.stop)  # which went after its placement
    too_late = orders.too_late or lacks_its_key
    return replace(
        launch,
        node_rank=rank,
        spec=state.scripts.outlined(launch.spec, scripts.name_in(job.spec))
        if rank
        else launch.spec,
        slots=task.slots,
        seat=task.seat,
        taken_ports=gang_ports.of_others(state, job, row.server),
        plan=own_part(job.plan, row.server),
        stop=orders.stop or (orders.command_ended if row.started else too_late),
        unless_begun=too_late and not (row.started or orders.stop),
        standby=orders.standby or standby.awaits_its_peers(job, rank),
        awaits_peers=standby.processes_must_wait(job, rank),
        parts=parts.placed(state, job, rank) if launch.spec.part else (),
        spread=job.spread(cluster, state.servers[row.server].machine.interfaces),
        ticket=tickets.sealed(replace(ticket, server=row.server, seat=task.seat), keys),
        submission=ticketing.sealed_submission(state, job, task, keys),
    )


def _common(state: State, task: Task, keys: Keys) -> _Common:
    job, cluster, kept = state.jobs[task.job], state.ledger.cluster, _kept.get(task.job)
    if kept and kept.job is job and kept.cluster is cluster and kept.keys is keys:
        return kept
    opened, orders = elements.spec_to_run(state, job, keys), orders_of(job)
    launch = _launch(job, cluster, opened or state.scripts.whole(job.spec), orders)
    common = _Common(
        job, cluster, keys, launch, ticketing.ticket_of(job, task), orders, bool(opened)
    )
    if job.latest.width >= LEAST_KEPT_WIDTH:
        _kept[job.id] = common
        if len(_kept) > JOBS_KEPT:
            del _kept[next(iter(_kept))]
    return common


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
        tap=attempt.tap,
        limit_version=attempt.limit_version,
        size=ServerSize.of(cluster.pool(spec.pool)),
    )
