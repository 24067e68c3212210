"""What an allocation's first node does for the site, over and over.

It takes the replicas if nobody has them, makes servers of its allocation's nodes, and fences and
removes the servers of any allocation that has ended. It does both for a node that its own has lost,
and keeps its own end in the calendar. Several stewards may do so at once, and each
step can be repeated after a death at any point.
"""

import math
import re
import time
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import contextmanager
from functools import cache
from threading import Event

from msgspec.structs import replace

from hocket.client import Client, Unavailable
from hocket.guest import landlord, replicas
from hocket.guest.allocation import MOST_REPLICAS, Allocation, Node
from hocket.guest.records import Claim, Records, Term
from hocket.model import api, hostlist, routes, words
from hocket.model.calendar_api import NewReservation, ReservationChange
from hocket.model.errors import HocketError
from hocket.model.listings import ServerQuery
from hocket.model.pool import DEFAULT_POOL, Pool
from hocket.site.authority import issue
from hocket.site.config import load_site
from hocket.site.identity import Identity
from hocket.store.programs import find_or_fetch_programs

EMULATED = "emulated"  # in place of a model of GPU
GATHER_S = 20.0  # for all nodes to come, before the replicas' are chosen
OFFERS_S = 8.0  # for those to show that they still live
ASK_EVERY_S = 5.0  # about an allocation that is not heard
LEASE_EVERY_S = 30.0  # about its own end and nodes
FOR_GOOD_S = 366 * 86_400.0  # so that no job is promised a start after an allocation's end
CALL_S, BUSY_PAUSE_S, CALM_PAUSE_S = 2.0, 0.3, 2.0
QUIET_S = 15.0  # a shorter wait is not worth a line


class Steward:
    def __init__(
        self, records: Records, allocation: Allocation, tell: Callable[[str], None]
    ) -> None:
        self._records, self._allocation, self._tell = records, allocation, tell
        self._asked_s: dict[str, float] = {}
        self._unanswered: dict[str, str] = {}  # why, by allocation
        self._waits_s: dict[str, float] = {}  # since when each obstacle has stood
        self._obstacles: set[str] = set()  # of this round
        self._admitted: set[str] = set()
        self._claimed_s = math.inf  # when it first saw that the replicas are to run here
        self._may_be_missized = True  # servers have come or gone since it last saw the pools right
        self._leased_s = -math.inf  # when it last asked about its own allocation
        self._end_s: float | None = None
        self._entered: tuple[float | None, str] = None, ""  # that end and its servers
        self._lost: set[str] = set()  # of its own nodes
        self.dismissed = Event()

    def run(self) -> None:
        find_or_fetch_programs(self._tell)
        give_up_s = time.monotonic() + GATHER_S
        while len(self._nodes()) < self._allocation.nodes and time.monotonic() < give_up_s:
            time.sleep(BUSY_PAUSE_S)
        with self._trying():  # without first calling replicas that may be long gone
            self._take_replicas(self._records.term())
        while not self.dismissed.is_set():
            self.tend()
            is_calm = len(self._admitted) == self._allocation.nodes and not self._obstacles
            self.dismissed.wait(CALM_PAUSE_S if is_calm else BUSY_PAUSE_S)

    def tend(self) -> None:
        self._obstacles, is_served = set(), False
        with self._trying():
            self._review_lease()
        with self._trying():
            if (term := self._records.term()).allocation == self._allocation.name:
                self._give_up_if_short(term)
            if self._records.term().hosts:
                self._tend_servers()
                is_served = True
        if not is_served:
            with self._trying():
                self._take_replicas(self._records.term())
        self._tell_of_waits()

    def _nodes(self) -> list[Node]:
        return self._records.nodes(self._allocation.name)

    def _review_lease(self) -> None:
        """A node is lost once Slurm has taken it from the job, and its `hocket up` is gone."""
        records, own = self._records, self._allocation
        if own.is_named or time.monotonic() < self._leased_s + LEASE_EVERY_S:
            return
        try:
            lease = landlord.lease_of_step(own.name, own.node)
        finally:
            self._leased_s = time.monotonic()
        if not lease:
            return
        self._end_s = lease.end_s
        if records.landlord() != list(landlord.ASK_SLURM):  # so Slurm's word proves nothing
            return
        for name in sorted({it.name for it in self._nodes()} - lease.nodes - self._lost):
            if not records.is_locked(own.name, name):
                records.note_done(own.name, name)
                self._lost.add(name)
                self._tell(f"The allocation {own.name} has lost {name}.")

    def _give_up_if_short(self, term: Term) -> None:
        """The replicas then move as they would from another allocation."""
        if not self._lost.isdisjoint(term.hosts):
            self._claimed_s = math.inf
            self._records.claim_term(term.number + 1, term.allocation)

    @contextmanager
    def _trying(self) -> Iterator[None]:
        try:
            yield
        except Unavailable:
            self._obstacles.add(f"no replica serves; see the logs in {self._records.folder}")
        except (HocketError, OSError) as error:
            self._obstacles.add(str(error))

    def _tell_of_waits(self) -> None:
        now_s = time.monotonic()
        self._waits_s = {why: self._waits_s.get(why, now_s) for why in self._obstacles}
        for why, since_s in self._waits_s.items():
            if now_s - since_s > QUIET_S:
                self._tell(f"Waiting, because {why}.")
                self._waits_s[why] = math.inf

    def _has_ended(self, allocation: str) -> bool:
        records, own = self._records, self._allocation.name
        if allocation == own or records.has_ended(allocation):
            return allocation != own
        if time.monotonic() - self._asked_s.get(allocation, -math.inf) >= ASK_EVERY_S:
            self._unanswered.pop(allocation, None)
            try:
                if landlord.has_ended(records.landlord(), allocation, own):
                    records.note_ended(allocation)
                    self._tell(f"The allocation {allocation} has ended.")
                    return True
            except HocketError as error:
                self._unanswered[allocation] = str(error)
            self._asked_s[allocation] = time.monotonic()
        self._obstacles.add(self._unanswered.get(allocation, f"{allocation} has not ended"))
        return False

    def _take_replicas(self, term: Term) -> None:
        records, own = self._records, self._allocation.name
        if not term.number or self._has_ended(term.allocation):
            records.claim_term(term.number + 1, own)
        if (term := records.term()).allocation != own or term.hosts:
            return
        if not (nodes := self._live_nodes(term)):
            return
        if records.is_made():
            hosts = replicas.move_replicas(records, nodes)
        else:
            hosts = replicas.make_site(records, nodes, pool_for(nodes[0], []))
        records.begin_term(term.number, hosts)
        self._tell(f"The scheduler starts on {words.listing(list(dict.fromkeys(hosts)))}.")

    def _live_nodes(self, term: Term) -> list[Node]:
        """Those that have answered for this term. None while a likely host still may."""
        self._claimed_s = min(self._claimed_s, time.monotonic())
        nodes = [node for node in self._nodes() if node.name not in self._lost]
        live = [node for node in nodes if self._records.is_ready(term, node.name)]
        if (last := self._records.term(term.number - 1)).allocation == term.allocation:
            for name in sorted({*last.hosts} - self._lost - {node.name for node in live}):
                raise HocketError(f"{name} may still run a replica")
        is_late = time.monotonic() > self._claimed_s + OFFERS_S
        return live if is_late or live[:MOST_REPLICAS] == nodes[:MOST_REPLICAS] else []

    def _tend_servers(self) -> None:
        with Client.for_site(self._records.site_folder, replicas.STEWARD.name, CALL_S) as client:
            self._drop_ended(client, client.servers(ServerQuery(out=True)))
            if len(self._admitted) < self._allocation.nodes:
                self._admit_all(client)
            self._enter_end(client, self._admitted)
            if self._may_be_missized:  # it looks again after a change, which may have met another's
                self._may_be_missized = self._size_pools(client)

    def _enter_end(self, client: Client, names: set[str]) -> None:
        """Jobs are served without it, as when the calendar is full."""
        own, servers = self._allocation.name, hostlist.compress(sorted(names - self._lost))
        if self._entered == (wanted := (self._end_s, servers if self._end_s else "")):
            return
        with self._trying():
            if not (self._end_s and servers):
                _unreserve(client, own)
            elif any(it.name == own for it in client.calendar()):
                client.change_reservation(own, ReservationChange(self._end_s, servers=servers))
            else:
                new = NewReservation(own, self._end_s, None, FOR_GOOD_S, servers, maintenance=True)
                why = "the allocation ends"
                client.reserve(replace(new, reason=why, ends_allocation=True))
            self._entered = wanted

    def _size_pools(self, client: Client) -> bool:
        """Returns whether any has changed."""
        servers = client.servers()
        claims = {it.server: self._records.claim_of(it.server) for it in servers}
        pools = self._nodes_by_pool(servers, claims)
        return sum(self._size(client, pool, nodes) for pool, nodes in pools.items()) > 0

    def _nodes_by_pool(
        self, servers: Iterable[api.ServerView], claims: Mapping[int, Claim | None]
    ) -> dict[str, list[Node]]:
        """Without those of allocations that have ended."""
        has_ended, pools = cache(self._records.has_ended), dict[str, list[Node]]()
        for server in servers:
            if (claim := claims.get(server.server)) and not has_ended(claim.allocation):
                pools.setdefault(server.pool, []).append(claim.node)
        return pools

    def _size(self, client: Client, pool: str, nodes: list[Node]) -> bool:
        """A pool offers what the least of its nodes has, so that no job outgrows an allocation.

        What its owner has set stands until that least changes.
        """
        cores, gib = size = min(it.cores for it in nodes), min(it.memory_gib for it in nodes)
        if has_changed := self._records.size_of(pool) != size:
            settings = api.PoolSettings(cores_per_server=cores, memory_gib=gib)
            client.call(routes.SET_POOL, settings, pool=pool)
            self._records.note_size(pool, size)
        return has_changed

    def _drop_ended(self, client: Client, servers: list[api.ServerView]) -> None:
        """All of an allocation are fenced at once, and by number, since a name is used again."""
        gone: dict[str, list[api.ServerView]] = {}
        for server in servers:
            if server.replica is None and (claim := self._records.claim_of(server.server)):
                gone.setdefault(claim.allocation, []).append(server)
        own = gone.pop(self._allocation.name, [])
        if lost := [server for server in own if server.name in self._lost]:
            self._drop(client, lost, f"{self._allocation.name} has lost it")
        for allocation in filter(self._has_ended, gone):
            with self._trying():
                _unreserve(client, allocation)
                self._drop(client, gone[allocation], f"{allocation} has ended")

    def _drop(self, client: Client, servers: list[api.ServerView], why: str) -> None:
        self._may_be_missized = True
        with self._trying():
            numbers = [str(it.server) for it in servers if it.state != "fenced"]
            for first in range(0, len(numbers), api.MOST_FENCED):
                some = tuple(numbers[first : first + api.MOST_FENCED])
                client.call(routes.FENCE_ALL, api.Fences(why, some))
            for server in servers:
                with self._trying():
                    client.call(routes.REMOVE_SERVER, api.Input(), server=server.server)

    def _admit_all(self, client: Client) -> None:
        records, own = self._records, self._allocation.name
        servers = client.servers()
        present = {it.name: it for it in servers}
        claims = {it.server: claim for it in servers if (claim := records.claim_of(it.server))}
        new: dict[str, int] = {}
        with self._trying():
            for node in (node for node in self._nodes() if node.name not in self._admitted):
                server = present.get(node.name) or self._add(client, node, present, claims)
                claim = records.claim_server(server.server, Claim(own, node, server.rack))
                present[node.name], claims[server.server] = server, claim
                if claim.allocation == own:
                    new[node.name] = server.server
                else:
                    self._obstacles.add(f"{node.name} is still a server of {claim.allocation}")
        self._enter_end(client, self._admitted | new.keys())  # before any of them can start a job
        for name, number in new.items():
            if records.server_of(own, name) != number:
                if not records.is_made():  # a site that is made anew gives the number out again
                    records.note_made()
                issue(load_site(records.site_folder), [Identity.server(number)])
                records.put_server(own, name, number)
            self._may_be_missized = True
        if new:
            replicas.admit_owner(records)
            self._admitted |= new.keys()

    def _add(
        self,
        client: Client,
        node: Node,
        present: dict[str, api.ServerView],
        claims: dict[int, Claim],
    ) -> api.ServerView:
        pool = pool_for(node, [*(pools := client.pools())])
        if pool.name != pools[0].name and not any(it.pool == pool.name for it in present.values()):
            cure = f"only jobs with --pool {pool.name} run there"
            self._tell(f"{node.name} has other accelerators than the site began with, so {cure}.")
        if pool not in pools:
            width, model = pool.accelerators_per_server, pool.accelerator
            settings = api.PoolSettings(width, None, model, node.cores, node.memory_gib)
            client.call(routes.SET_POOL, settings, pool=pool.name)
        mates = self._nodes_by_pool(present.values(), claims).get(pool.name, [])
        self._size(client, pool.name, [node, *mates])
        racks = {claim.node.switch: claim.rack for claim in claims.values()}
        rack = racks.get(node.switch, max(racks.values(), default=-1) + 1)
        self._tell(
            client.call(routes.ADD_SERVER, api.NewServer(node.name, rack, pool=pool.name)).message
        )
        newest = client.servers(ServerQuery(first=max(claims, default=0)))
        return next(it for it in reversed(newest) if it.name == node.name)


def _unreserve(client: Client, allocation: str) -> None:
    if any(it.name == allocation for it in client.calendar()):
        client.unreserve(allocation)


def pool_for(node: Node, pools: list[Pool]) -> Pool:
    """That of its kind, or a new one. A site that is begun on machines with no GPU emulates one."""
    width, model = node.accelerators, node.model or EMULATED
    if not (width or node.model) and (not pools or pools[0].accelerator == EMULATED):
        width = 1
    kind = width, model * bool(width)
    if same := [it for it in pools if (it.accelerators_per_server, it.accelerator) == kind]:
        return same[0]
    name = "-".join(re.findall(r"[a-z\d]+", f"{model.lower()} x{width}")) if width else "cpu"
    pool = Pool(name, width, replicas.SERVER_GBPS, kind[1], node.cores, node.memory_gib)
    return pool if pools else replace(pool, name=DEFAULT_POOL)
