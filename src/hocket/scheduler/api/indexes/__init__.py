"""A replica's indexes for readers. `index` says how they stay exact."""

import asyncio
import math
from functools import cached_property
from typing import Any

from hocket.model.listings import GroupQuery
from hocket.scheduler.api import server_views
from hocket.scheduler.api.indexes.calendar import InTheWay
from hocket.scheduler.api.indexes.index import Index
from hocket.scheduler.api.indexes.jobs import Jobs
from hocket.scheduler.api.indexes.queues import Queues
from hocket.scheduler.api.indexes.racks import Racks
from hocket.scheduler.api.indexes.rows import Rows
from hocket.scheduler.api.indexes.servers import Addresses, ServerGroups
from hocket.scheduler.api.indexes.totals import Totals
from hocket.scheduler.api.shares import ITEMS_A_SLICE
from hocket.scheduler.replica import Replica
from hocket.scheduler.timeouts import INDEX_IDLE_S, OUTLOOK_FRESH_S, now_s
from hocket.site.containment import contained

PLAIN = GroupQuery()


class Indexes:
    """Each is made when it is first needed."""

    def __init__(self, replica: Replica) -> None:
        self._replica = replica
        self._groups: dict[GroupQuery, ServerGroups] = {}
        self._looked_s: dict[GroupQuery, float] = {}

    @cached_property
    def addresses(self) -> Addresses:
        return Addresses(self._replica)

    @cached_property
    def racks(self) -> Racks:
        return Racks(self._replica)

    @cached_property
    def jobs(self) -> Jobs:
        return Jobs(self._replica)

    @cached_property
    def queues(self) -> Queues:
        return Queues(self._replica)

    @cached_property
    def rows(self) -> Rows:
        return Rows(self._replica)

    @cached_property
    def totals(self) -> Totals:
        return Totals(self._replica)

    @cached_property
    def in_the_way(self) -> InTheWay:
        return InTheWay(self._replica)

    def groups(self, query: GroupQuery = PLAIN) -> ServerGroups:
        """The outlook for fencing is not in the log, so it is looked up again for each reader.

        Readers share that for a moment while very many servers are silent.
        """
        if (groups := self._groups.get(query)) is None:
            groups = self._groups[query] = ServerGroups(self._replica, query)
        if query.reason:
            is_due = now_s() - self._looked_s.get(query, -math.inf) >= OUTLOOK_FRESH_S
            if is_due or len(self._replica.state.silent) <= ITEMS_A_SLICE:
                self._looked_s[query] = now_s()
                groups.outdate(server_views.with_passing_reasons(self._replica.state))
        return groups

    async def keep_up(self) -> None:
        """Works ahead on those that would keep their first reader waiting for seconds."""
        usual: list[Index[Any]] = [self.jobs, self.groups(), self.rows, self.in_the_way]
        while True:
            await asyncio.sleep(INDEX_IDLE_S)
            for index in usual if self._replica.ready else ():
                with contained("bring the indexes for readers up to date"):
                    await index.renew_in_spare_time()
