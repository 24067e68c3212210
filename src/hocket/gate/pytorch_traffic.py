"""Tells Hocket which of a PyTorch job's servers send how much to which, whatever the transport.

It counts the inputs of the calls that `operators` shows it. Nothing is sent, so ranks need not
agree on whether to report.
"""

import logging
import os
import weakref
from collections import defaultdict
from collections.abc import Callable, Sequence

from torch import distributed

from hocket.gate import operators
from hocket.gate.channel import CHANNEL_VARIABLE, SENT_RECORDS, open_channel
from hocket.gate.collectives import Member, Sends
from hocket.gate.job_servers import listed
from hocket.gate.operators import Call
from hocket.gate.rank_places import RankPlaces
from hocket.gate.sent_counter import SentCounter

_log = logging.getLogger("hocket")
_reporter: "_Reporter | None" = None


class _CannotReport(Exception):
    """Its text completes "this job's traffic is not reported:"."""


def report_traffic() -> None:
    """Call it once in each process, before training. It never raises.

    Outside Hocket, and in a job of one server, it does nothing.
    """
    global _reporter
    servers = listed("HOCKET_SERVERS")
    if _reporter or len(servers) < 2 or not os.environ.get(CHANNEL_VARIABLE):
        return
    _reporter = _Reporter()
    try:
        _reporter.start(len(servers), servers.index(os.environ["HOCKET_SERVER"]))
    except Exception as error:
        _reporter.give_up(error)


class _Group:
    """A process group, with its members' servers."""

    def __init__(self, group: distributed.ProcessGroup, places: RankPlaces) -> None:
        self._ranks, self._places = distributed.get_process_group_ranks(group), places
        self._rank = group.rank()
        self._backends = distributed.get_backend_config(group)
        self._known: dict[tuple[object, ...], Sends] = {}
        self._is_here: bool | None = None
        self._is_in_order = self._ranks == sorted(self._ranks)  # so a server's members are adjacent
        self._calls = 0

    def is_on_one_server(self) -> bool:
        """As far as is known."""
        if self._is_here is None:
            self._is_here = self._places.are_on_one_server(self._ranks)
        return bool(self._is_here)

    def sends(self, algorithm: Callable[..., Sends], device: str, *peer: int) -> Sends:
        self._calls += 1
        if self._is_in_order and self._calls.bit_count() == 1 and self._places.are_dealt():
            self._is_in_order, self._known = False, {}
        if (sends := self._known.get(key := (algorithm, device, *peer))) is None:
            is_gloo = f"{device}:gloo" in self._backends
            is_plain = is_gloo or self._is_in_order
            is_ring_known = is_plain or self._places.look_up(self._ranks)
            ring = self._by_servers() if is_ring_known and not is_plain else range(len(self._ranks))
            me = Member(ring.index(self._rank), len(ring), is_gloo)
            along = algorithm(me, *map(ring.index, peer))
            sends, is_sure = self.by_server([(ring[at], amount) for at, amount in along])
            if is_sure and is_ring_known:
                self._known[key] = sends
        return sends

    def _by_servers(self) -> Sequence[int]:
        """NCCL's ring: each server's members together, in the order of the servers' first."""
        members = defaultdict(list)
        for member, rank in enumerate(self._ranks):
            members[self._places.node_rank_of(rank)].append(member)
        return [member for each in members.values() for member in each]

    def by_server(self, sends: Sends) -> tuple[Sends, bool]:
        """The sends added up by server, without this one, and whether none had to be guessed."""
        places, sums = self._places, defaultdict[int, float](float)
        is_sure = places.look_up(self._ranks[member] for member, _ in sends)
        for member, amount in sends:
            sums[places.node_rank_of(self._ranks[member])] += amount
        sums.pop(places.node_rank, None)
        return list(sums.items()), is_sure


class _Reporter:
    def __init__(self) -> None:
        self._groups: weakref.WeakKeyDictionary[object, _Group] = weakref.WeakKeyDictionary()
        self._worlds: weakref.WeakKeyDictionary[object, RankPlaces] = weakref.WeakKeyDictionary()
        self._gave_up = False

    def start(self, servers: int, node_rank: int) -> None:
        self._servers, self._node_rank = servers, node_rank
        operators.watch(self._watch)

    def give_up(self, error: Exception) -> None:
        """Stops reporting. The kernels stay, since another thread may be inside one."""
        self._gave_up, SentCounter.current = True, None
        reason = str(error) if isinstance(error, _CannotReport) else repr(error)
        _log.warning("hocket: this job's traffic is not reported: %s", reason)

    def _watch(self, call: Call) -> None:
        if not self._gave_up:
            try:
                self._count(call)
            except Exception as error:
                self.give_up(error)

    def _count(self, call: Call) -> None:
        if (group := self._group(call.group)).is_on_one_server():
            return
        device, sizes = call.device_and_sizes()
        if not (counter := SentCounter.current) or device == "meta":
            return
        if uneven := call.uneven_sends(sizes):
            counter.add(group.by_server(uneven)[0])
        else:
            counter.add(group.sends(call.algorithm, device, *call.peer), sum(sizes))

    def _group(self, group: distributed.ProcessGroup) -> _Group:
        if (known := self._groups.get(group)) is None:
            known = self._groups[group] = _Group(group, self._join_world())
        return known

    def _join_world(self) -> RankPlaces:
        """Opens this process's record, once for each `init_process_group`."""
        if (places := self._worlds.get(world := distributed.group.WORLD)) is None:
            place = world.rank(), world.size(), self._node_rank, self._servers
            places = RankPlaces(operators.world_store(), *place)
            self._worlds[world] = places
            if (record := places.claim_record()) is None:
                raise _CannotReport(f"it has more than {SENT_RECORDS} processes on a server")
            if not SentCounter.current and (channel := open_channel()):
                SentCounter.current = SentCounter(channel, record)
        return places
