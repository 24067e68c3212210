"""What operators change: servers, links, tenants, timing and the leader."""

from itertools import islice
from typing import TypeVar

from msgspec import to_builtins
from msgspec.structs import replace

from hocket.model import words
from hocket.model.api import Done
from hocket.model.spec import DEFAULT_TENANT
from hocket.scheduler.core.attempts import (
    bad_links,
    bad_servers,
    gang_ports,
    stale_plans,
    stop_proposals,
    vacating,
)
from hocket.scheduler.core.attempts.verdicts import finished_command
from hocket.scheduler.core.calendar.changes import follow_servers
from hocket.scheduler.core.servers import layout, power_orders, replaced_machines
from hocket.scheduler.core.servers.presence import account_for, disowned, fence
from hocket.scheduler.core.state import commands, pools, rights
from hocket.scheduler.core.state.commands import Refused
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.server import FORGOTTEN_REPLICA, Server
from hocket.scheduler.core.state.state import State

MOST_TENANTS = 1_000  # with a quota, with a priority limit, with shares, or with members

Setting = TypeVar("Setting")


def bootstrap(state: State, command: commands.Bootstrap) -> None:
    if state.servers:
        return
    state.ledger.cluster = command.cluster
    for number in range(command.cluster.servers):
        state.put_server(number, Server())
    state.ledger.generation += 1


def drain(state: State, command: commands.Drain) -> Done:
    server, name = state.servers[command.server], state.server_name(command.server)
    if command.reason is None:
        server = replace(server, drained=None, slow_for=())
        state.put_server(command.server, bad_servers.cleared(server))
        return Done(f"{name} is no longer drained.")
    state.put_server(command.server, replace(server, drained=command.reason))
    jobs = len(server.jobs)
    rest = f"still has {words.count(jobs, 'job')}" if jobs else "is idle"
    if server.unheard:
        rest = "may still run jobs, since its agent has not been heard after the restore"
    return Done(f"{name} takes no new jobs, and {rest}.")


def move_jobs(state: State, command: commands.MoveJobs) -> Done:
    server, name = state.servers[command.server], state.server_name(command.server)
    if server.usable:
        raise Refused("conflict", f"drain {name} first, or its jobs would come straight back")
    jobs = [state.jobs[task.job] for task in server.tasks]
    for job in jobs:
        vacating.vacate(state, job, "drain", f"{name} is being drained")
    staying = [job.id for job in jobs if not is_leaving(state, state.jobs[job.id])]
    leaving = words.count(len(jobs) - len(staying), "job")
    staying += server.spared
    rest = f", but not {words.listing(staying)}, which cannot be stopped" if staying else ""
    is_asked = any(state.jobs[job.id].latest.proposal for job in jobs)
    caveat = " A job that declines to stop stays, and `hocket status` says why." * is_asked
    return Done(f"{leaving} will leave {name}{rest}.{caveat}")


def is_leaving(state: State, job: Job) -> bool:
    """Once one task has finished it is too late for a stop, but the others may stay for hours."""
    return job.must_end or finished_command(job) is not None


def add_server(state: State, command: commands.AddServer) -> Done:
    cluster, new = state.ledger.cluster, command.server
    names = tuple(map(cluster.server_name, range(cluster.servers)))
    former = state.server_numbers.get(new.name)
    is_taken = former is not None and not state.servers[former].removed
    if (is_taken and not _is_removed_unheard(state, former)) or new.name.isdigit():
        raise Refused("conflict", f"{new.name} is a number, or already the name of a server")
    grown = layout.with_rack_for(cluster, new)
    pool = pools.named(cluster, new.pool)
    replaced_machines.check_addition(state, pool.name)
    pool_numbers = (*(cluster.pool_numbers or [0] * cluster.servers), cluster.pools.index(pool))
    is_first, recovery = pool_numbers.count(pool_numbers[-1]) == 1, state.ledger.recovery
    if is_mended := former is not None and former in recovery.misplaced:  # so its jobs come back
        recovery.misplaced = tuple(n for n in recovery.misplaced if n != former)
        pool_numbers = tuple(pool_numbers[-1 if n == former else n] for n in range(len(names) + 1))
    grown = replace(grown, rack_of=(*cluster.rack_of, new.rack), server_names=(*names, new.name))
    layout.renumber(state, grown.with_pools(cluster.pools, pool_numbers))
    # A restore may have forgotten this server, along with the jobs that run on it.
    orders = (
        order for n in sorted(state.with_power_orders) for order in state.servers[n].power_orders
    )
    forgotten = tuple(islice((one for one in orders if one.replica == FORGOTTEN_REPLICA), 1))
    inherited = forgotten + power_orders.of_rack(state, new.rack)
    is_in_doubt = recovery.keys_in_doubt or state.awaits_a_server()
    is_awaited = is_in_doubt or bool(state.awaiting.get(cluster.servers))
    gap = recovery.gap and replace(recovery.gap, is_awaited=is_awaited)
    added = Server(gap=gap, power_orders=inherited, former=former)
    if is_first or is_mended:  # its pool has had no planner, or that lacks the old number
        state.ledger.generation += 1
    state.put_server(cluster.servers, added)
    replaced_machines.note_addition(state, pool.name)
    follow_servers(state)
    state.ledger.recovery.unlisted = tuple(
        n for n in state.ledger.recovery.unlisted if n != cluster.servers
    )
    in_pool = f" and the pool {pool.name}" if len(cluster.pools) > 1 else ""
    return Done(f"{new.name} is server {cluster.servers}, in rack {new.rack}{in_pool}.")


def retire_former_number(state: State, number: int) -> None:
    """Of a server that was moved since the backup, once it has reported or been fenced."""
    if (former := state.servers[number].former) is None or state.servers[former].removed:
        return
    server = state.servers[former]
    if server.replica is None and replaced_machines.was_removed(state, former):
        fence(state, commands.Fence(former, server.incarnation, "removed", server.silent_since_s))
        account_for(state, former, replace(state.servers[former], removed=True, gap=None))
        follow_servers(state)


def _is_removed_unheard(state: State, number: int | None) -> bool:
    """Whether only the backup still has this server."""
    is_unheard = number is not None and state.servers[number].unheard
    return is_unheard and number is not None and replaced_machines.was_removed(state, number)


def remove_server(state: State, command: commands.RemoveServer) -> Done:
    if command.server >= len(state.servers):
        return replaced_machines.give_up(state, command.server)
    server, name = state.servers[command.server], state.server_name(command.server)
    if server.jobs:
        raise Refused("conflict", f"{name} still holds jobs; drain it and wait, or fence it")
    if server.unheard:
        raise Refused("conflict", f"{name} has not reported since the restore; if off, fence it")
    if gang := gang_ports.running_on(state, command.server):
        runs = "runs on elsewhere" if gang.is_placed else "may run on a server yet to be heard"
        why = f"job {gang.id} {runs}, and still has its port there"
        raise Refused("conflict", f"{name} cannot be removed yet, since {why}")
    if may_be_switched_off(state, server):  # it could be added again, without its power orders
        advice = "wait, or if a replica died at that, see `hocket server reclaim`"
        raise Refused("conflict", f"a power command may still switch {name} off; {advice}")
    account_for(state, command.server, replace(disowned(state, server), removed=True))
    replaced_machines.note_removal(state, command.server, is_removed=True)
    follow_servers(state)
    return Done(f"{name} is removed, and its agent is no longer let in.")


def may_be_switched_off(state: State, server: Server) -> bool:
    return any(order.replica != FORGOTTEN_REPLICA for order in server.power_orders)


def set_link(state: State, command: commands.SetLink) -> Done:
    ledger, given = state.ledger, command.link
    link = given if isinstance(given, int) else ledger.cluster.topology.named(given)
    if link is None or link >= len(ledger.cluster.link_gbps):
        raise Refused("not_found", f"there is no link {given}")
    bad_links.forget(state, link)
    if command.gbps is None:
        ledger.link_gbps.pop(link, None)
    else:
        ledger.link_gbps[link] = command.gbps
    gbps = ledger.link_gbps.get(link, ledger.cluster.link_gbps[link])
    stale_plans.note(state, link)
    what = f"carries {gbps:g} Gbit/s" if gbps else "is down"
    return Done(f"The link {ledger.cluster.link_name(link)} {what}.")


def set_quota(state: State, command: commands.SetQuota) -> Done:
    quotas, tenant = state.ledger.quotas, command.tenant
    _set_for_tenant(state, quotas, tenant, command.accelerators)
    _review_if_default(state, tenant)
    return Done(f"The tenant {tenant} may hold {quotas.get(tenant, 'any number of')} accelerators.")


def set_borrow_limit(state: State, command: commands.SetBorrowLimit) -> Done:
    limits, tenant = state.ledger.borrow_limits, command.tenant
    _set_for_tenant(state, limits, tenant, command.accelerators)
    _review_if_default(state, tenant)
    most = limits.get(tenant, "any number of")
    return Done(f"The tenant {tenant} may borrow {most} accelerators.")


def _review_if_default(state: State, tenant: str) -> None:
    """Its limits can close that tenant."""
    if tenant == DEFAULT_TENANT:
        rights.review(state, rights.users_of(state, tenant))


def set_loan_qos(state: State, command: commands.SetLoanQos) -> Done:
    state.ledger.loan_qos = names = tuple(dict.fromkeys(command.names))
    if not names:
        return Done("No --qos makes a job borrow.")
    return Done(f"From now on, a job submitted with --qos={' or '.join(names)} borrows.")


def set_priority_limit(state: State, command: commands.SetPriorityLimit) -> Done:
    ledger, tenant = state.ledger, command.tenant
    _set_for_tenant(state, ledger.priority_limits, tenant, command.priority or None)
    who = "its members" if tenant in ledger.members else "anyone, since it has no members"
    return Done(f"Priorities up to {command.priority} in the tenant {tenant} are open to {who}.")


def set_members(state: State, command: commands.SetMembers) -> Done:
    tenant, users = command.tenant, set(command.users)
    former = set(state.ledger.members.get(tenant, ()))
    _set_for_tenant(state, state.ledger.members, tenant, command.users or None)
    outsiders = () if former and users else rights.users_of(state, tenant)
    rights.review(state, (former ^ users).union(outsiders))
    if not users:
        return Done(f"The tenant {tenant} is for anyone.")
    removed = ", ".join(sorted(former - users))
    but = f", and no longer for {removed}, whose waiting jobs there are held" * bool(removed)
    return Done(f"The tenant {tenant} is for {', '.join(command.users)}{but}.")


def set_shares(state: State, command: commands.SetShares) -> Done:
    kept, tenant = state.ledger.fair_share, command.tenant
    _set_for_tenant(state, kept.shares, tenant, command.shares)
    but = "" if kept.on else ", but fair share is off"
    return Done(f"The tenant {tenant} has {words.count(command.shares or 1, 'share')}{but}.")


def set_fair_share(state: State, command: commands.SetFairShare) -> Done:
    kept = replace(state.ledger.fair_share, **to_builtins(command.settings))
    state.ledger.fair_share = kept
    half_life, max_wait = words.duration(kept.half_life_s), words.duration(kept.max_wait_s)
    return Done(
        f"Fair share is {'on' if kept.on else 'off'}. Usage halves every {half_life}, and a "
        f"user's next job may be passed over for {max_wait}."
    )


def keep_tenant(state: State, tenant: str) -> None:
    if tenant not in (known := state.ledger.lifted_tenants):
        state.ledger.lifted_tenants = (*known, tenant)[-MOST_TENANTS:]


def _set_for_tenant(
    state: State, settings: dict[str, Setting], tenant: str, setting: Setting | None
) -> None:
    if setting is None:
        if settings.pop(tenant, None) is not None:
            keep_tenant(state, tenant)
    elif tenant in settings or len(settings) < MOST_TENANTS:
        settings[tenant] = setting
    else:
        raise Refused("conflict", f"there are already {MOST_TENANTS} tenants")


def set_stops(state: State, command: commands.SetStops) -> Done:
    ledger, on, min_run_s = state.ledger, command.settings.on, command.settings.min_run_s
    if on is not None:
        ledger.stops = on
    if not ledger.stops:
        stop_proposals.call_off_the_planners(state)
    if min_run_s not in (None, ledger.cluster.min_run_s):
        ledger.cluster = replace(ledger.cluster, min_run_s=min_run_s)
        ledger.generation += 1
    early = command.settings.early_stop
    if (early, min_run_s) != (None, None) and bool(early) != ledger.cluster.early_stop:
        ledger.cluster = replace(ledger.cluster, early_stop=bool(early))
        ledger.generation += 1
    if command.settings.most_save_limit_s is not None:
        ledger.most_save_limit_s = command.settings.most_save_limit_s
    if command.settings.most_grace_s is not None:
        ledger.most_grace_s = command.settings.most_grace_s
    least, save_limit, grace = map(
        words.duration, (ledger.cluster.min_run_s, ledger.most_save_limit_s, ledger.most_grace_s)
    )
    stops = f"may stop jobs that allow it, once they have run for {least}"
    if (early_s := ledger.cluster.spared_s(is_first_attempt=True)) < ledger.cluster.min_run_s:
        stops += f", and move a first attempt after {words.duration(early_s)}"
    return Done(
        f"The planner {stops if ledger.stops else 'stops no jobs'}. "
        f"A new job may ask for a save limit of {save_limit}, and a grace of {grace}."
    )


def set_max_delay(state: State, command: commands.SetMaxDelay) -> Done:
    ledger = state.ledger
    if command.max_delay_s != ledger.cluster.max_delay_s:
        ledger.cluster = replace(ledger.cluster, max_delay_s=command.max_delay_s)
    return Done(
        f"Packing may delay the first job in the queue by {words.duration(command.max_delay_s)}."
    )


def set_max_flows(state: State, command: commands.SetMaxFlows) -> Done:
    ledger, most = state.ledger, command.most_flows_per_pair
    if most < (usual := ledger.cluster.flows_per_pair):
        raise Refused("malformed", f"it must be at least the site's flows_per_pair, {usual}")
    if most != ledger.cluster.flow_counts[-1]:
        ledger.cluster = replace(ledger.cluster, most_flows_per_pair=most)
        ledger.generation += 1
    return Done(f"Jobs that start from now on get at most {words.count(most, 'flow')} a pair.")


def hand_over(state: State, command: commands.HandOver) -> Done:
    if command.to != state.ledger.leader:
        state.ledger.successor = command.to
    return Done(f"Replica {command.to} is asked to lead.")
