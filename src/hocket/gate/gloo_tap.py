"""The tap for gloo. It writes the same file as the one for NCCL, from PyTorch's operators.

Gloo does not say whom it sends to, so that comes from `collectives`. A hold stops the thread that
calls the collective, so tensors on accelerators, which run behind their program, are left alone.
`gloo_site/sitecustomize.py` starts it. If anything fails, it says so and the job runs untapped.
"""

import atexit
import hashlib
import os
import sys
import time
import weakref
from collections.abc import Callable
from contextlib import suppress
from functools import lru_cache, partial
from typing import Any

from torch import distributed
from torch.distributed import distributed_c10d

from hocket.gate import operators
from hocket.gate.collectives import Member
from hocket.gate.operators import Call
from hocket.gate.tap_file import FOLDER_VARIABLE, Communicator, Transfer
from hocket.gate.tap_writer import TapWriter, now_us

_EXIT_WAITS_S = 1.0


class _Group:
    def __init__(self, group: distributed.ProcessGroup, world: bytes) -> None:
        ranks = distributed.get_process_group_ranks(group)
        self.name = _digest(world, group.group_name, *ranks)
        self.me = Member(group.rank(), len(ranks), is_gloo=True)
        self.issued = 0

    def communicator(self) -> Communicator:
        return Communicator(self.name, self.me.rank, self.me.size, self.issued, is_open=1)


class _Tap:
    def __init__(self) -> None:
        self._writer: TapWriter | None = None
        self._world = b""  # a name that all its ranks have, and no other's; empty while it is off
        self._groups: weakref.WeakKeyDictionary[object, _Group] = weakref.WeakKeyDictionary()
        self._under_way: set[object] = set()

    def join(self, world: distributed.ProcessGroup | None) -> None:
        self._world = b""
        if world is None or world.size() < 2:
            return
        if not all(it.endswith(":gloo") for it in distributed.get_backend_config(world).split(",")):
            return
        if self._writer is None:
            self._writer = TapWriter(os.environ[FOLDER_VARIABLE])
            operators.watch(self._watch)
            atexit.register(self._let_callbacks_end)
        # torchrun keeps its store when it starts the workers again, perhaps in another order.
        key = f"hocket/tap/{os.environ.get('TORCHELASTIC_RESTART_COUNT', '0')}"
        self._world = distributed_c10d._get_default_store().compare_set(
            key, "", os.urandom(8).hex()
        )

    def give_up(self, error: Exception) -> None:
        self._world = b""
        print(f"hocket: this process is not tapped: {error!r}", file=sys.stderr)

    def _watch(self, call: Call) -> Callable[[Any], None] | None:
        try:
            return self._begin(call, self._writer) if self._world and self._writer else None
        except Exception as error:
            self.give_up(error)
            return None

    def _begin(self, call: Call, writer: TapWriter) -> Callable[[Any], None] | None:
        device, sizes = call.device_and_sizes()
        if device not in ("cpu", "meta") or (sizes and device == "meta"):
            return None
        if (group := self._groups.get(call.group)) is None:
            group = self._groups[call.group] = _Group(call.group, self._world)
        group.issued += call.name != "send"
        writer.describe(group.communicator())
        me, size_bytes = group.me, sum(sizes)
        sends = call.uneven_sends(sizes) or [
            (peer, share * size_bytes) for peer, share in call.algorithm(me, *call.peer)
        ]
        if not (sends := [each for each in sends if each[0] != me.rank and each[1] >= 1]):
            return None
        key, ready_us = _key(call.name, size_bytes, me.size), now_us()
        place, held_us = (key, group.issued, group.name, me.rank), writer.hold(key, ready_us)

        def write(_: object = None) -> None:
            for peer, sent_bytes in sends:
                writer.write(Transfer(*place, peer, int(sent_bytes), ready_us, held_us, now_us()))
            self._under_way.discard(write)

        return partial(self._when_done, call, write)

    def _when_done(self, call: Call, write: Callable[[], None], result: Any) -> None:
        """Sends and reduce-scatters have no future, so unless awaited they seem to take no time."""
        with suppress(Exception):  # the job learns of a failure from its own wait
            work = distributed.Work.unbox(result[-1] if type(result) is tuple else result)
            if call.is_awaited:
                work.wait()
            elif call.name != "send" and "reduce_scatter" not in call.name:
                future = work.get_future()
                self._under_way.add(write)
                future.add_done_callback(write)
                return
        write()

    def _let_callbacks_end(self) -> None:
        """One that gloo's thread begins while Python is ending would abort the process."""
        until_s = time.monotonic() + _EXIT_WAITS_S
        while self._under_way and time.monotonic() < until_s:
            time.sleep(0.001)
        time.sleep(0.01)


def _digest(*parts: object) -> int:
    return int.from_bytes(hashlib.blake2b(repr(parts).encode(), digest_size=7).digest(), "big") + 1


_key = lru_cache(maxsize=4096)(_digest)


def start() -> None:
    """Nothing more happens unless the program makes gloo its default group."""
    tap, update = _Tap(), distributed_c10d._update_default_pg

    def update_and_join(world: Any) -> None:
        update(world)
        try:
            tap.join(world)
        except Exception as error:
            tap.give_up(error)

    distributed_c10d._update_default_pg = update_and_join
