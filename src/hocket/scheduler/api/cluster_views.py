"""The cluster as people see it: pools, goodput and usage."""

from collections import defaultdict

from msgspec.structs import astuple, replace

from hocket.model import api, words
from hocket.model.pool import Pool, PoolView
from hocket.model.relays import FIRST_RELAY, holder_name
from hocket.scheduler.agents.sessions import CLOCKS_NAMED
from hocket.scheduler.api.indexes.totals import NOTHING, Holder, Totals
from hocket.scheduler.api.shares import in_slices
from hocket.scheduler.core import bars
from hocket.scheduler.core.jobs.history import last_serial, unstored_at
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.state import State
from hocket.scheduler.history.usage import in_period
from hocket.scheduler.replica import Replica
from hocket.scheduler.replication.peers import RackFindings
from hocket.scheduler.telemetry.trends import goodput
from hocket.scheduler.timeouts import ANNOUNCE_LATE_S
from hocket.site.identity import Identity


def pools(state: State) -> list[PoolView]:
    return [_pool(state, pool) for pool in state.ledger.cluster.pools]


def cluster(
    replica: Replica, policy: str, racks: list[api.RackView], pods: list[api.PodView]
) -> api.ClusterView:
    state, ledger, probed = replica.state, replica.state.ledger, _rack_findings(replica)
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
        pools=pools(state),
        accelerators=state.accelerators,
        busy_accelerators=sum(pool.busy_slots for pool in state.counters.of_pool.values()),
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
        keys=list(ledger.keys or replica.keys.names),
        lacking_keys=sorted(state.logins.keys.keys() - (ledger.keys or replica.keys.names)),
        lacking_ticket_keys=sorted(set(ledger.recovery.ticket_keys) - set(ledger.keys)),
        lent_accelerators=state.borrowed_by.total(),
        voids=[bars.in_words(state, bar) for bar in bars.recent(state)],
        pods=pods,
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
    replica: Replica,
    index: Totals,
    only_user: str | None,
    period: api.Period | None = None,
    with_losses: bool = True,
) -> api.Usage:
    """Running jobs' losses are not in the log, so they alone cost a look at each job."""
    await index.current()
    ledger, now_s = replica.state.ledger, replica.state.ledger.uptime_s
    users = ledger.accounts.keys() if only_user is None else ledger.accounts.keys() & {only_user}
    booked = {
        (tenant, user): spent
        for user in users
        for tenant, spent in ledger.accounts[user].spent.items()
    }
    held = {key: index.sums.get(key, NOTHING) for key in booked}
    running = {key: index.jobs[key].copy() for key in booked if with_losses and key in index.jobs}
    lost_s, loss_of = defaultdict[Holder, float](float), replica.telemetry.loss
    for key, jobs in running.items():
        async for some in in_slices(jobs):
            losses = ((job, loss) for job in some if (loss := loss_of(job)))
            lost_s[key] += sum(loss * jobs[job].accelerator_s(now_s) for job, loss in losses)
    totals = {}
    for key, spent in booked.items():
        accelerator_s = held[key].accelerator_s(now_s)
        spent = spent.charged(
            accelerator_s, lost_s[key] / (accelerator_s or 1), held[key].core_s(now_s)
        )
        totals[key] = spent.lent(held[key].borrowed_s(now_s))
    if period and period != api.Period():
        totals = await in_period(replica.history, totals, period.since_s, period.until_s)
        booked = {}
    rows = [
        api.UsageRow(
            *key,
            accelerator_hours=spent.accelerator_s / 3600,
            lost_accelerator_hours=spent.lost_accelerator_s / 3600,
            held_accelerators=held[key].accelerators,
            stops=spent.stops,
            declined_stops=spent.declined_stops,
            stop_accelerator_hours=spent.stop_accelerator_s / 3600,
            core_hours=spent.core_s / 3600,
            booked_accelerator_hours=booked[key].accelerator_s / 3600 if key in booked else None,
            booked_core_hours=booked[key].core_s / 3600 if key in booked else None,
            borrowed_accelerators=held[key].borrowed,
            borrowed_accelerator_hours=spent.borrowed_s / 3600,
            evictions=spent.evictions,
            evicted_accelerator_hours=spent.evicted_s / 3600,
            late_accelerator_hours=spent.late_s / 3600,
            late_core_hours=spent.late_core_s / 3600,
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
