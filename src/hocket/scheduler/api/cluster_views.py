"""The cluster as people see it: servers, goodput and usage."""

from collections import Counter, defaultdict
from collections.abc import Sequence
from functools import cache

from msgspec.structs import astuple, replace

from hocket.model import api, words
from hocket.model.calendar import Reservation, numbers_in
from hocket.model.pool import Pool, PoolView
from hocket.model.relays import FIRST_RELAY, holder_name
from hocket.model.topology import UP
from hocket.scheduler.agents.sessions import CLOCKS_NAMED
from hocket.scheduler.api.shares import in_slices
from hocket.scheduler.core.attempts import cpu_jobs
from hocket.scheduler.core.jobs.history import last_serial, unstored_at
from hocket.scheduler.core.state.costs import cost_of
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.state import State
from hocket.scheduler.history.usage import in_period
from hocket.scheduler.replica import Replica
from hocket.scheduler.replication.peers import RackFindings
from hocket.scheduler.telemetry.trends import goodput
from hocket.scheduler.timeouts import ANNOUNCE_LATE_S
from hocket.site.identity import Identity


async def servers(replica: Replica) -> api.ServerList:
    state = replica.state
    cluster, names = state.ledger.cluster, cache(holder_name)
    repairs = _maintenance_now(state)
    views = [
        api.ServerView(
            server=number,
            name=cluster.server_name(number),
            rack=cluster.rack_of[number],
            state=server.state,
            reason=_reason(replica, number),
            busy_slots=server.busy_slots,
            busy_cores=busy[0],
            busy_memory_gib=busy[1],
            jobs=[task.job for task in server.tasks],
            orphans=len(server.orphans),
            replica=None if server.replica is None else names(server.replica),
            drained=server.drained is not None,
            machine=server.machine,
            address=server.address,
            pool=cluster.pool_of(number).name,
            pod=cluster.place_of(number)[1] if cluster.pod_of else None,
            maintenance=_first_with(repairs, number, cluster.pool_of(number).name),
        )
        async for some in in_slices(enumerate(state.servers))
        for number, server in some
        if not server.removed and (busy := _given_out(state, number))
    ]
    return api.ServerList(views)


def _maintenance_now(state: State) -> list[Reservation]:
    ledger = state.ledger
    return [it for it in ledger.calendar if it.maintenance and it.start_s <= ledger.date_s]


def _first_with(entries: list[Reservation], number: int, pool: str) -> str:
    """The name of the first of these entries that has a server."""
    for entry in entries:
        has_its_pool = entry.servers is None and entry.pool in (None, pool)
        if has_its_pool or number in numbers_in(entry.servers or ""):
            return entry.name
    return ""


def _given_out(state: State, number: int) -> tuple[int, float]:
    """The cores and memory that a server's jobs may use."""
    if not (tasks := state.servers[number].tasks):
        return 0, 0.0
    size, cores, memory_gib = cpu_jobs.size_of(state, number), 0, 0.0
    for task in tasks:
        cores += size.cores_of(spec := state.jobs[task.job].spec, len(task.slots))
        memory_gib += size.memory_of(spec, len(task.slots))
    return min(cores, size.cores or cores), min(memory_gib, size.memory_gib)


def _reason(replica: Replica, number: int) -> str:
    state, outlook = replica.state, replica.fencing.outlook
    server = state.servers[number]
    ordered = server.fenced or server.drained
    small = "it has far fewer cores or less memory than most of its pool" * server.undersized
    is_slow = any(each.until_s > state.ledger.uptime_s for each in server.slow_for)
    avoided = server.set_aside or "a job found it slow, so that user's jobs avoid it" * is_slow
    forgotten = [f"job {job}" for job in server.spared]
    left = f"a restore has left {words.listing(forgotten)} here" if forgotten else ""
    return ordered or outlook(state, number) or server.problem or small or left or avoided


def cluster(replica: Replica, policy: str) -> api.ClusterView:
    state, ledger = replica.state, replica.state.ledger
    racks, probed = _racks(state), _rack_findings(replica)
    return api.ClusterView(
        answered_by=_name(replica.peers.me),
        epoch=ledger.epoch,
        position=ledger.position,
        leader="" if ledger.leader is None else _name(ledger.leader),
        replicas=[_replica(replica, number) for number in range(replica.peers.replicas)],
        policy=policy,
        timing=ledger.timing,
        routing=ledger.cluster.routing,
        spines=ledger.cluster.spines,
        accelerators_per_server=ledger.cluster.accelerators_per_server,
        pools=[_pool(state, pool) for pool in ledger.cluster.pools],
        accelerators=state.accelerators,
        busy_accelerators=sum(rack.busy_slots for rack in racks),
        servers=dict(+state.counters.by_state),
        jobs={name: state.count(name) for name in state.by_state},
        goodput=goodput(state, replica.telemetry),
        racks=racks,
        clock_errors_ms=_clock_errors_ms(replica),
        racks_confirmed=sum(found.agreeing for found in probed),
        rack_mismatches=[_mismatch(state, *pair) for found in probed for pair in found.mismatches],
        hung_jobs=len(state.hung),
        over_history_quota=replica.history.users_over_quota(),
        finished_job_command=_finished_job_command(replica),
        idle_jobs=len(replica.uses.idle),
        unread_accelerators=replica.uses.unread,
        stops=ledger.stops,
        min_run_s=ledger.cluster.min_run_s,
        early_stop=ledger.cluster.spared_s(True) < ledger.cluster.min_run_s,
        flows_per_pair=ledger.cluster.flows_per_pair,
        most_flows_per_pair=ledger.cluster.flow_counts[-1],
        max_delay_s=ledger.cluster.max_delay_s,
        restored_s=ledger.restored_s,
        unheard_server=replica.state.unheard_server() or "",
        lacking_keys=sorted(state.logins.keys.keys() - (ledger.keys or replica.keys.names)),
        lent_accelerators=state.borrowed_by.total(),
        pods=_pods(state, racks),
        cores=ledger.cluster.cores,
        relays=[_relay(replica, number) for number in range(len(replica.relays.addresses))],
    )


def _finished_job_command(replica: Replica) -> api.FinishedJobCommand | None:
    state, peers = replica.state, replica.peers
    told, without = state.ledger.announcements, peers.not_announcing()
    if not told.on and len(without) == 1 + sum(map(peers.reaches, peers.others)):
        return None
    untried, following = (
        told.on * (last_serial(state) - told.last),
        unstored_at(state, told.last + 1),
    )
    if isinstance(following, Job):
        since_s = following.finished_uptime_s
    else:
        since_s = following.uptime_s if following else told.finished_s
    troubles = {
        f"it is not in the site.toml of {words.listing(list(map(_name, without)))}": without,
        told.trouble: told.failed,
        f"it is behind by about {words.count(untried, 'job')}": untried
        and state.ledger.uptime_s - since_s > ANNOUNCE_LATE_S,
    }
    trouble = "; ".join(text for text, holds in troubles.items() if holds)
    return api.FinishedJobCommand(untried + told.failures, told.failures, told.lost, trouble)


async def usage(
    replica: Replica, only_user: str | None, period: api.Period | None = None
) -> api.Usage:
    ledger = replica.state.ledger
    totals = {
        (tenant, user): spent
        for user, account in ledger.accounts.items()
        for tenant, spent in account.spent.items()
        if only_user in (None, user)
    }
    booked, held, borrowed = totals.copy(), Counter[tuple[str, str]](), Counter[tuple[str, str]]()
    async for jobs in in_slices(replica.state.placed()):
        for job in jobs:
            if (key := (job.spec.tenant, job.user)) in totals:
                loss = replica.telemetry.loss(job.id) or 0.0
                accelerator_s, core_s = cost_of(replica.state, job)
                totals[key] = totals[key].charged(accelerator_s, loss, core_s)
                held[key] += job.held_accelerators
                if job.spec.borrow:
                    totals[key] = totals[key].lent(accelerator_s)
                    borrowed[key] += job.held_accelerators
    if period and period != api.Period():
        totals = await in_period(replica.history, totals, period.since_s, period.until_s)
        booked = {}
    rows = [
        api.UsageRow(
            *key,
            accelerator_hours=spent.accelerator_s / 3600,
            lost_accelerator_hours=spent.lost_accelerator_s / 3600,
            held_accelerators=held[key],
            stops=spent.stops,
            declined_stops=spent.declined_stops,
            stop_accelerator_hours=spent.stop_accelerator_s / 3600,
            core_hours=spent.core_s / 3600,
            booked_accelerator_hours=booked[key].accelerator_s / 3600 if key in booked else None,
            booked_core_hours=booked[key].core_s / 3600 if key in booked else None,
            borrowed_accelerators=borrowed[key],
            borrowed_accelerator_hours=spent.borrowed_s / 3600,
            evictions=spent.evictions,
            evicted_accelerator_hours=spent.evicted_s / 3600,
        )
        for key, spent in sorted(totals.items())
    ]
    used = api.Usage(rows, ledger.quotas, ledger.members, ledger.priority_limits)
    return replace(used, borrow_limits=ledger.borrow_limits, borrow_qos=ledger.loan_qos)


def _name(replica: int) -> str:
    return str(Identity.replica(replica))


def _replica(replica: Replica, number: int) -> api.ReplicaView:
    state, greeting = replica.state, replica.peers.greetings.get(number)
    last_heard = greeting.position if greeting else 0
    return api.ReplicaView(
        name=_name(number),
        leader=number == state.ledger.leader,
        reachable=replica.peers.reaches(number),
        position=state.ledger.position if number == replica.peers.me else last_heard,
        agents=len(state.attached[number]),
        lacks_power_command=number in replica.peers.lacking_power(),
        history_trouble=replica.history.trouble(number),
    )


def _relay(replica: Replica, number: int) -> api.RelayView:
    holder, link = FIRST_RELAY + number, replica.relays.links.get(number)
    home = replica.peers.home_of(holder)
    return api.RelayView(
        name=holder_name(holder),
        home="" if home is None else _name(home),
        agents=len(replica.state.attached[holder]),
        unreached=list(map(holder_name, link.unreached if link else [replica.peers.me])),
    )


def _pool(state: State, pool: Pool) -> PoolView:
    counters, is_default = state.counters.of_pool[pool.name], pool == state.ledger.cluster.pools[0]
    return PoolView(
        *astuple(pool),
        servers=counters.by_state.total(),
        servers_up=counters.by_state["up"],
        busy_accelerators=counters.busy_slots,
        free_accelerators=counters.free_slots,
        queued_jobs=state.queued_for[pool.name] + is_default * state.queued_for[None],
        most_grace_s=state.ledger.most_grace_s,
        borrow_qos=state.ledger.loan_qos,
    )


def _racks(state: State) -> list[api.RackView]:
    counters = state.counters
    servers, up, busy_slots, slots = (
        counters.servers_of_rack,
        counters.up_of_rack,
        counters.busy_slots_of_rack,
        counters.slots_of_rack,
    )
    cluster = state.ledger.cluster
    pods: Sequence[int | None] = cluster.pod_of or [None] * cluster.racks
    in_maintenance, up_in_maintenance = Counter[int](), Counter[int]()
    for number in _servers_in_maintenance(state):
        in_maintenance[cluster.rack_of[number]] += 1
        up_in_maintenance[cluster.rack_of[number]] += state.servers[number].state == "up"
    return [
        api.RackView(
            rack,
            servers[rack],
            up[rack],
            busy_slots[rack],
            slots[rack],
            pod,
            in_maintenance[rack],
            up_in_maintenance[rack],
        )
        for rack, pod in enumerate(pods)
    ]


def _servers_in_maintenance(state: State) -> list[int]:
    repairs, pool_of = _maintenance_now(state), state.ledger.cluster.pool_of
    return [
        number
        for number, server in enumerate(state.servers if repairs else ())
        if not server.removed and _first_with(repairs, number, pool_of(number).name)
    ]


def _pods(state: State, racks: Sequence[api.RackView]) -> list[api.PodView]:
    ledger, topology = state.ledger, state.ledger.cluster.topology
    by_pod = defaultdict[int, list[api.RackView]](list)
    for rack in racks:
        if rack.pod is not None:
            by_pod[rack.pod].append(rack)
    return [
        api.PodView(
            pod,
            racks=[rack.rack for rack in own],
            servers=sum(rack.servers for rack in own),
            servers_up=sum(rack.servers_up for rack in own),
            busy_slots=sum(rack.busy_slots for rack in own),
            slots=sum(rack.slots for rack in own),
            core_gbps=sum(
                ledger.link_gbps.get(link, ledger.cluster.link_gbps[link])
                for link in topology.one_way(pod, UP, is_core=True)
            ),
        )
        for pod, own in sorted(by_pod.items())
    ]


def _rack_findings(replica: Replica) -> list[RackFindings]:
    peers = replica.peers
    theirs = (peers.greetings[peer].racks for peer in peers.others if peers.reaches(peer))
    servers = len(replica.state.servers)
    known = (found for found in theirs if all(max(it[:2]) < servers for it in found.mismatches))
    return [replica.sessions.rack_findings, *known]


def _mismatch(state: State, server: int, other: int, of_pods: bool) -> api.RackMismatch:
    cluster, names = state.ledger.cluster, (state.server_name(server), state.server_name(other))
    (rack, pod), (other_rack, other_pod) = cluster.place_of(server), cluster.place_of(other)
    if of_pods:
        return api.RackMismatch(*names, crosses_spine=True, crosses_core=pod == other_pod)
    return api.RackMismatch(*names, crosses_spine=rack == other_rack)


def _clock_errors_ms(replica: Replica) -> dict[str, float]:
    errors = dict(replica.sessions.clock_errors_ms)
    for peer, greeting in replica.peers.greetings.items():
        if replica.peers.reaches(peer):
            errors |= greeting.clock_errors_ms
    known = [server for server in errors if server < len(replica.state.servers)]
    worst = sorted(known, key=lambda server: -abs(errors[server]))[:CLOCKS_NAMED]
    return {replica.state.server_name(server): errors[server] for server in worst}
