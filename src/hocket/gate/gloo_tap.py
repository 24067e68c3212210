"""The tap for gloo. It writes the same file as the one for NCCL, from PyTorch's operators.

Gloo does not say whom it sends to, so that comes from `collectives`. A hold stops the thread that
calls the collective, so tensors on accelerators, which run behind their program, are left alone.
`gloo_site/sitecustomize.py` starts it. If anything fails, it says so and the job runs untapped.
"""

import atexit
import hashlib
import os
import signal
import traceback
import weakref
from collections.abc import Callable
from datetime import timedelta
from functools import lru_cache, partial
from itertools import pairwise
from typing import Any, NamedTuple

from torch import distributed
from torch.distributed import distributed_c10d

from hocket.gate import operators
from hocket.gate.collectives import Member, Sends
from hocket.gate.gloo_waiter import Waiter
from hocket.gate.job_servers import listed
from hocket.gate.operators import Call
from hocket.gate.printing import say
from hocket.gate.rank_places import RankPlaces
from hocket.gate.tap_file import FOLDER_VARIABLE, Communicator, Transfer
from hocket.gate.tap_writer import TapWriter, now_us

_STORE_ANSWERS = timedelta(seconds=3)
_MOST_PAIRS = 64  # that a process lists, which leaves room for its groups


class _World(NamedTuple):
    name: bytes  # which all its ranks have, and no other's
    places: RankPlaces


class _Group:
    def __init__(self, group: distributed.ProcessGroup, world: _World) -> None:
        self._ranks, self._places = distributed.get_process_group_ranks(group), world.places
        self.name = _digest(world.name, group.group_name, *self._ranks)
        self.me = Member(group.rank(), len(self._ranks), is_gloo=True)
        self.issued, self.waiter = 0, Waiter()
        self._is_here: bool | None = None
        self.pairs: dict[tuple[int, int], Communicator] = {}  # by sender and receiver

    def is_on_one_server(self) -> bool:
        """As far as is known."""
        if self._is_here is None:
            self._is_here = self._places.are_on_one_server(self._ranks)
        return bool(self._is_here)


class _Tap:
    def __init__(self) -> None:
        self._writer: TapWriter | None = None
        self._pairs = 0
        self._pid = 0  # of the process that made it, since a forked one needs its own
        self._world: _World | None = None  # none while it is off
        self._groups: weakref.WeakKeyDictionary[object, _Group] = weakref.WeakKeyDictionary()

    def join(self, world: distributed.ProcessGroup | None) -> None:
        """Call it before that group becomes the default.

        Watching imports parts of PyTorch whose default arguments would keep the default group
        for ever, and with it the store in which the job's next training meets.
        """
        self._world, servers = None, listed("HOCKET_SERVERS")
        if world is None or world.size() < 2 or len(servers) < 2:
            return
        if not all(it.endswith(":gloo") for it in distributed.get_backend_config(world).split(",")):
            return
        store, node_rank = _own_store(world), servers.index(os.environ["HOCKET_SERVER"])
        places = RankPlaces(store, world.rank(), world.size(), node_rank, len(servers))
        name = store.compare_set("hocket/tap", "", os.urandom(8).hex())
        if self._pid != os.getpid():
            is_first = self._writer is None
            self._writer, self._pid = TapWriter(os.environ[FOLDER_VARIABLE]), os.getpid()
            if is_first:
                operators.watch(self._watch)
                operators.watch_waits(self._watch)
                atexit.register(Waiter.stop_all)
        self._world = _World(name, places)

    def give_up(self, error: Exception) -> None:
        _raise_if_the_job_s(error)
        self._world = None
        say(f"this process is not tapped: {error!r}")

    def _watch(self, call: Call) -> Callable[[Any], None] | None:
        if not (self._world and self._writer):
            return None
        try:
            if (group := self._groups.get(call.group)) is None:
                group = self._groups[call.group] = _Group(call.group, self._world)
            return None if group.is_on_one_server() else self._begin(call, group, self._writer)
        except Exception as error:
            self.give_up(error)
            return None

    def _begin(self, call: Call, group: _Group, writer: TapWriter) -> Callable[[Any], None] | None:
        (device, sizes), me = call.device_and_sizes(), group.me
        if sizes and device != "cpu":
            return None
        if call.name in ("send", "recv_", "recv_any_source_"):
            self._count_in_pair(call, group, writer)
        else:
            group.issued += 1
        writer.describe(Communicator(group.name, me.rank, me.size, group.issued, 1))
        key, sends = _even_sends(call.name, call.algorithm, me, sum(sizes), call.peer)
        if uneven := call.uneven_sends(sizes):
            sends = _to_others(me, uneven, 1)
        if not sends:
            return None
        ready_us = now_us()
        place, held_us = (key, group.issued, group.name, me.rank), writer.hold(key, ready_us)

        def write() -> None:
            for peer, sent_bytes in sends:
                writer.write(Transfer(*place, peer, sent_bytes, ready_us, held_us, now_us()))

        return partial(self._when_done, call, group, write)

    def _count_in_pair(self, call: Call, group: _Group, writer: TapWriter) -> None:
        """A sender and its receiver are listed as a group of two, so that it shows who waits.

        A pair of a rank with itself is never heard of in full, so that rank is never named. It
        stands for a receive from any source, and for pairs that there is no room for.
        """
        me, is_receiver = group.me.rank, call.name != "send"
        peer = call.peer[0] if call.peer else me
        ends = (peer, me) if is_receiver else (me, peer)
        if ends not in group.pairs and self._pairs >= _MOST_PAIRS:
            ends, is_receiver = (me, me), True
        if (pair := group.pairs.get(ends)) is None:
            self._pairs += 1
            pair = Communicator(_digest(group.name, *ends), int(is_receiver), 2, 0, 1)
        group.pairs[ends] = pair = pair._replace(issued=pair.issued + 1)
        writer.describe(pair)

    def _when_done(self, call: Call, group: _Group, write: Callable[[], None], result: Any) -> None:
        """A send or a reduce-scatter allows one wait, so unless awaited it seems to take none."""
        try:
            work = distributed.Work.unbox(result[-1] if type(result) is tuple else result)
            if call.is_awaited:
                work.wait()
            elif call.name != "send" and "reduce_scatter" not in call.name:
                group.waiter.add(work, write)
                return
        except Exception as error:  # the job learns of a failure from its own wait
            _raise_if_the_job_s(error)
        write()


def _own_store(world: distributed.ProcessGroup) -> Any:
    """Its host may have finished already. The job's own timeout would be waited out, twice."""
    store = distributed_c10d._world.pg_map[world][1]
    timeout = store.timeout
    store.set_timeout(_STORE_ANSWERS)
    try:
        return operators.world_store(store)
    finally:
        store.set_timeout(timeout)


def _raise_if_the_job_s(error: Exception) -> None:
    """The job's signal handlers run within the tap's waits, and may raise anything.

    A handler is given the frame that it interrupts, which shows one that has replaced itself.
    """
    handlers = [getattr(signal.getsignal(it), "__code__", None) for it in signal.Signals]
    frames = (frame for frame, _ in traceback.walk_tb(error.__traceback__))
    for caller, frame in pairwise(frames):
        if frame.f_code in handlers or any(it is caller for it in frame.f_locals.values()):
            raise error


def _digest(*parts: object) -> int:
    return int.from_bytes(hashlib.blake2b(repr(parts).encode(), digest_size=7).digest(), "big") + 1


@lru_cache(maxsize=4096)
def _even_sends(
    name: str, algorithm: Callable[..., Sends], me: Member, size_bytes: int, peer: tuple[int, ...]
) -> tuple[int, list[tuple[int, int]]]:
    """The call's key, and the bytes for each peer."""
    return _digest(name, size_bytes, me.size), _to_others(me, algorithm(me, *peer), size_bytes)


def _to_others(me: Member, sends: Sends, scale: int) -> list[tuple[int, int]]:
    return [(peer, size) for peer, part in sends if peer != me.rank and (size := int(part * scale))]


def start() -> None:
    """Nothing more happens unless the program makes gloo its default group."""
    tap, update = _Tap(), distributed_c10d._update_default_pg

    def join_and_update(world: Any) -> None:
        try:
            tap.join(world)
        except Exception as error:
            tap.give_up(error)
        update(world)

    distributed_c10d._update_default_pg = join_and_update
