"""Pools in the state: adding and changing them, and whether one could ever hold a job."""

from collections import Counter
from collections.abc import Collection

from msgspec import ValidationError, convert, to_builtins
from msgspec.structs import replace

from hocket.model import hostlist, size_range, words
from hocket.model.api import Done
from hocket.model.cluster import Cluster
from hocket.model.pool import MOST_POOLS, Pool
from hocket.model.spec import Hostlist, JobSpec
from hocket.scheduler.core.state.commands import Refused, SetPool
from hocket.scheduler.core.state.state import State


def named(cluster: Cluster, name: str | None) -> Pool:
    try:
        return cluster.pool(name)
    except KeyError:
        known = words.listing([pool.name for pool in cluster.pools], MOST_POOLS)
        raise Refused("impossible", f"there is no pool {name}, only {known}") from None


def has(cluster: Cluster, spec: JobSpec, server: int) -> bool:
    """Whether this is a server of the job's pool."""
    return 0 <= server < cluster.servers and cluster.pool_of(server) == cluster.pool(spec.pool)


def check_fit(state: State, spec: JobSpec) -> None:
    """Refuses a job that its pool could not hold with every server up and idle."""
    cluster = state.ledger.cluster
    pool = named(cluster, spec.pool)
    counters = state.counters.of_pool[pool.name]
    excluded = _excluded_from(state, pool, spec.exclude) if spec.exclude else []
    servers = counters.by_state.total() - len(excluded)
    where = f"the pool {pool.name}" if len(cluster.pools) > 1 else "the cluster"
    but = f" without the {words.count(len(excluded), 'server')} that it excludes" * bool(excluded)
    if not spec.accelerators:
        if spec.servers > servers:
            needs = words.count(spec.servers, "server")
            raise Refused("impossible", f"the job needs {needs} and {where} has {servers}{but}")
        return
    if not pool.accelerators_per_server:
        advice = "a job that needs none says so with --accelerators 0"
        raise Refused("impossible", f"{where} has no accelerators; {advice}")
    try:
        least = size_range.sizes_of(spec, pool.accelerators_per_server)[-1]
        if least > (most := servers * pool.accelerators_per_server):
            needs = words.count(least, "accelerator")
            raise Refused("impossible", f"the job needs {needs} and {where} has {most}{but}")
        spec.mesh_between_servers(pool.accelerators_per_server)
    except ValueError as error:
        raise Refused("impossible", str(error)) from None
    if spec.segment > 1:
        by_rack = counters.servers_of_rack - Counter(cluster.rack_of[each] for each in excluded)
        held = sum(count // spec.segment for count in by_rack.values())
        if (wanted := pool.servers_for(least) // spec.segment) > held:
            needs = f"{words.count(wanted, 'segment')} of {spec.segment} servers"
            raise Refused(
                "impossible", f"the job needs {needs} and the racks of {where} hold {held}{but}"
            )


def hosts_in(state: State, hosts: str, most: int) -> Collection[str]:
    return (
        hostlist.excluded(hosts) if most == hostlist.MOST_EXCLUDED else hostlist.expand(hosts, most)
    )


def excluded_names(state: State, exclude: str) -> frozenset[str]:
    try:
        return frozenset(hosts_in(state, exclude, hostlist.MOST_EXCLUDED))
    except ValueError as error:
        raise Refused("malformed", f"exclude: {error}") from None


def by_server_names(state: State, exclude: str) -> str:
    """Jobs and Slurm's commands know a server by its address, so a list may have those too."""
    names = excluded_names(state, exclude)
    if not (unknown := names.difference(state.server_numbers)):
        return exclude
    found = {n: it.address for n, it in enumerate(state.servers) if it.address in unknown}
    if not found:
        return exclude
    names = names.difference(found.values()).union(map(state.server_name, found))
    try:
        return str(convert(hostlist.compress(hostlist.in_order(names)), Hostlist))
    except ValidationError:
        raise Refused(
            "malformed", "exclude: those servers' own names make too long a list"
        ) from None


def _excluded_from(state: State, pool: Pool, exclude: str) -> list[int]:
    """Names of other pools' servers and of removed ones are let by. Others must be mistyped."""
    names = excluded_names(state, exclude)
    if unknown := names.difference(state.server_numbers):
        raise Refused("impossible", f"exclude: there is no server {min(unknown)}")
    numbers, cluster = map(state.server_numbers.__getitem__, names), state.ledger.cluster
    return [n for n in numbers if not state.servers[n].removed and cluster.pool_of(n) == pool]


def set_pool(state: State, command: SetPool) -> Done:
    cluster, name = state.ledger.cluster, command.name
    pools, width = {p.name: p for p in cluster.pools}, command.settings.accelerators_per_server
    if name not in pools:
        if width is None:
            raise Refused("conflict", f"{name} is a new pool, so give its accelerators per server")
        if len(pools) >= MOST_POOLS:
            raise Refused("conflict", f"there are already {MOST_POOLS} pools")
        pools[name] = Pool(name, width, cluster.server_gbps)
    elif width not in (None, pools[name].accelerators_per_server):
        raise Refused("conflict", "a pool's accelerators per server cannot change; add a new pool")
    pool = pools[name] = replace(pools[name], **to_builtins(command.settings))
    if pool.flaw:
        raise Refused("conflict", pool.flaw)
    state.ledger.cluster = cluster.with_pools(list(pools.values()), cluster.pool_numbers)
    state.changes.resized.add(name)
    state.changes.has_grown = True
    state.ledger.generation += state.ledger.cluster != cluster
    told = f"Each server of the pool {name} has {pool.description}."
    if usual_s := pool.limit_if_none_s:
        most = words.duration(pool.longest_limit_s) if pool.longest_limit_s else "any"
        told += f" Jobs get a time limit of {words.duration(usual_s)}, and may ask for {most}."
    return Done(told)
