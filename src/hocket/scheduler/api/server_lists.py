"""The routes that list servers: one by one, or in groups that look alike."""

from itertools import islice

from hocket.model import api, hostlist, routes
from hocket.model.listings import MOST_HOSTS, GroupQuery, PoolList, ServerGroups, ServerQuery
from hocket.scheduler.api import cluster_views, server_views
from hocket.scheduler.api.calls import Call, Handlers
from hocket.scheduler.api.indexes.servers import Look
from hocket.scheduler.api.shares import in_slices
from hocket.scheduler.core.state.commands import Refused

handlers = Handlers()


@handlers.of(routes.POOLS)
async def pools(call: Call[api.Input]) -> PoolList:
    return PoolList(cluster_views.pools(await call.replica.read()))


@handlers.of(routes.SERVERS)
async def servers(call: Call[ServerQuery]) -> api.ServerList:
    query, replica = call.input, call.replica

    def is_wanted(look: Look) -> bool:
        is_in = look.state == "up" and look.set_aside != "maint"
        is_alike = query.state in (None, look.state) and query.pool in (None, look.pool)
        return is_alike and look.state != "removed" and not (query.out and is_in)

    await replica.read()
    if query.rack is None and query.pod is None:
        groups = await call.indexes.groups().current()
        count, found = groups.count(is_wanted), groups.numbers(is_wanted, query.first)
    else:
        there = (await call.indexes.racks.current()).servers(query.rack, query.pod)
        there = (await call.indexes.groups().current()).looks(is_wanted, there)
        count, found = len(there), (number for number in there if number >= query.first)
    numbers = list(islice(found, query.limit and query.limit + 1))
    views = [
        view
        async for some in in_slices(numbers[: query.limit])
        for view in (server_views.view(replica, n, for_operator=call.is_operator) for n in some)
        if is_wanted(Look(view.pool, view.state, "maint" if view.maintenance else "", ()))
    ]
    following = numbers[query.limit :] if query.limit else []
    return api.ServerList(views, count, following[0] if following else None)


@handlers.of(routes.SERVER_GROUPS)
async def server_groups(call: Call[GroupQuery]) -> ServerGroups:
    query, indexes = call.input, call.indexes
    await call.replica.read()
    if query.hosts is None:
        views = (await indexes.groups(query).current()).views()
    else:
        try:
            hosts = hostlist.expand(query.hosts, MOST_HOSTS)
        except ValueError as error:
            raise Refused("malformed", str(error)) from None
        numbers = set[int]().union(*map((await indexes.addresses.current()).servers_of, hosts))
        groups = await indexes.groups().current()
        views = [groups.alone(n, query.reason) for n in groups.looks(bool, sorted(numbers))]
    return ServerGroups(cluster_views.pools(call.replica.state), views)
