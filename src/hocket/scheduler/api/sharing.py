"""The routes about fair share and estimated starts."""

from collections import defaultdict
from collections.abc import Iterator, Mapping

from hocket.model import api, routes
from hocket.model.arrays import split_id
from hocket.model.sharing import FairShareSettings, ShareList, ShareRow, Starts, TenantShares
from hocket.model.usage import Use
from hocket.scheduler.api.calls import Call, Handlers
from hocket.scheduler.core.state import commands

handlers = Handlers()

_Tenants = Mapping[str, Mapping[str, Use]]  # by tenant, then user


@handlers.of(routes.FAIR_SHARE)
async def set_fair_share(call: Call[FairShareSettings]) -> api.Done:
    return await call.change(commands.SetFairShare(call.input))


@handlers.of(routes.SET_SHARES)
async def set_shares(call: Call[TenantShares]) -> api.Done:
    return await call.change(commands.SetShares(call.path["tenant"], call.input.shares))


@handlers.of(routes.SHARES)
async def shares(call: Call[api.Input]) -> ShareList:
    ledger = (await call.replica.read()).ledger
    kept = ledger.fair_share
    pools = {
        pool.name: defaultdict[str, dict[str, Use]](dict, {tenant: {} for tenant in kept.shares})
        for pool in ledger.cluster.pools
    }
    for (pool, tenant, user), use in kept.uses.items():
        pools.setdefault(pool, defaultdict(dict))[tenant][user] = use
    rows = [
        row
        for pool, tenants in pools.items()
        for row in _rows(pool, tenants, kept.shares)
        if call.is_operator or row.user in (None, call.caller.name)
    ]
    return ShareList(kept.on, kept.half_life_s, kept.max_wait_s, rows)


@handlers.of(routes.STARTS)
async def starts(call: Call[api.Input]) -> Starts:
    await call.replica.read()
    return Starts(await estimated_starts(call))


async def estimated_starts(call: Call[api.Input]) -> dict[str, float]:
    """Of the queued jobs that the caller may see. An array's is that of its next element."""
    forecast, found = await call.replica.estimated_starts(), dict[str, float]()
    for name, at_s in forecast.items():
        if (job := call.replica.state.by_state["queued"].get(name)) and call.may_touch(job):
            array, _ = split_id(name)
            found[name], found[array] = at_s, min(at_s, found.get(array, at_s))
    return found


def _rows(pool: str, tenants: _Tenants, shares: Mapping[str, int]) -> Iterator[ShareRow]:
    all_shares = sum(shares.get(tenant, 1) for tenant in tenants)
    all_s = sum(use.decayed_s for uses in tenants.values() for use in uses.values())
    for tenant, uses in sorted(tenants.items()):
        own, own_s = shares.get(tenant, 1), sum(use.decayed_s for use in uses.values())
        held = sum(use.held for use in uses.values())
        yield ShareRow(
            pool, tenant, None, own, own / all_shares, own_s / 3600, own_s / (all_s or 1), held
        )
        for user, use in sorted(uses.items()):
            hours, usage = use.decayed_s / 3600, use.decayed_s / (own_s or 1)
            yield ShareRow(pool, tenant, user, 1, 1 / len(uses), hours, usage, use.held)
