"""The cluster as people see it: servers, goodput and usage."""

from collections import Counter

from hocket.model import api
from hocket.scheduler.core.state import State
from hocket.scheduler.replica import Replica
from hocket.scheduler.sessions import CLOCKS_NAMED
from hocket.site.identity import Identity


def servers(state: State) -> api.ServerList:
    cluster = state.ledger.cluster
    views = [
        api.ServerView(
            server=number,
            name=cluster.server_name(number),
            rack=cluster.rack_of[number],
            state=server.state,
            reason=server.fenced or server.drained or "",
            busy_slots=server.busy_slots,
            jobs=[rank.job for rank in server.ranks],
            strays=server.strays,
            replica=None if server.replica is None else _name(server.replica),
        )
        for number, server in enumerate(state.servers)
        if not server.removed
    ]
    return api.ServerList(views)


def cluster(replica: Replica, policy: str) -> api.ClusterView:
    state, ledger = replica.state, replica.state.ledger
    racks = _racks(state)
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
        accelerators=state.accelerators,
        busy_accelerators=sum(rack.busy_slots for rack in racks),
        servers=dict(Counter(server.state for server in state.servers if not server.removed)),
        jobs={name: len(jobs) for name, jobs in state.by_state.items()},
        goodput=_goodput(replica),
        racks=racks,
        clock_errors_ms=_clock_errors_ms(replica),
    )


def usage(replica: Replica, only_user: str | None) -> api.Usage:
    ledger = replica.state.ledger
    totals = {
        (tenant, user): [spent.accelerator_s, spent.lost_accelerator_s, 0]
        for user, account in ledger.accounts.items()
        for tenant, spent in account.spent.items()
        if only_user in (None, user)
    }
    for job in replica.state.placed():
        if total := totals.get((job.spec.tenant, job.user)):
            accelerator_s = job.spec.accelerators * max(0.0, ledger.at_s - job.placed_s)
            total[0] += accelerator_s
            total[1] += accelerator_s * (replica.telemetry.loss(job.id) or 0.0)
            total[2] += job.spec.accelerators
    rows = [
        api.UsageRow(tenant, user, spent_s / 3600, lost_s / 3600, int(held))
        for (tenant, user), (spent_s, lost_s, held) in sorted(totals.items())
    ]
    return api.Usage(rows, ledger.quotas, ledger.members)


def free_accelerators(state: State) -> int:
    width = state.ledger.cluster.accelerators_per_server
    return sum(width - server.busy_slots for server in state.servers if server.usable)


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
    )


def _racks(state: State) -> list[api.RackView]:
    views = []
    for rack, numbers in enumerate(state.ledger.cluster.servers_by_rack()):
        present = [state.servers[number] for number in numbers if not state.servers[number].removed]
        up = sum(server.state == "up" for server in present)
        views.append(api.RackView(rack, len(present), up, sum(s.busy_slots for s in present)))
    return views


def _goodput(replica: Replica) -> api.Goodput:
    state = replica.state
    busy = sum(server.busy_slots for server in state.servers)
    idle = free_accelerators(state)
    collisions = holds = 0.0
    for name, track in replica.telemetry.tracks.items():
        job, report = state.jobs[name], track.latest.report
        held = (len(job.peers) - job.gone_ranks) * len(job.placement.slots)
        collisions += held * track.collision_ms / report.loop_ms
        holds += held * report.hold_ms / report.loop_ms
    parts = busy - collisions - holds, collisions, holds, idle, state.accelerators - busy - idle
    return api.Goodput(*(part / max(1, state.accelerators) for part in parts))


def _clock_errors_ms(replica: Replica) -> dict[str, float]:
    errors = dict(replica.sessions.clock_errors_ms)
    for peer, greeting in replica.peers.greetings.items():
        if replica.peers.reaches(peer):
            errors |= greeting.clock_errors_ms
    known = [server for server in errors if server < len(replica.state.servers)]
    worst = sorted(known, key=lambda server: -abs(errors[server]))[:CLOCKS_NAMED]
    return {replica.state.server_name(server): errors[server] for server in worst}
