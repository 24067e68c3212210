"""The runner of real processes: one task for each rank, from its start until it is forgotten.

Whatever may block runs in a thread: the disk, the account database, cgroups, a scan of /proc, and
any file that a job can reach. So it delays that job, and never the agent's connection.
"""

import asyncio
import logging
import os
import secrets
import signal
from collections.abc import Awaitable, Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, field
from typing import NoReturn

from hocket.agent.cgroups import Cgroup
from hocket.agent.channels import Channel
from hocket.agent.events import (
    ApplyPlan,
    Event,
    ForgetRank,
    RankGone,
    RankId,
    RankInstruction,
    RankPutOff,
    RankStarted,
    StartRank,
    StopRank,
    Survivor,
    Unaccounted,
)
from hocket.agent.inventory import take_inventory, unaccounted_for
from hocket.agent.keeper import SAVE, STOP
from hocket.agent.keepers import KeeperHandle, end_processes, make_exit, spawn_keeper
from hocket.agent.launch_table import Entry, StallNote
from hocket.agent.logs import read_log
from hocket.agent.loops import LoopReader, summarise, timing_of
from hocket.agent.marks import remove_channel, remove_channels
from hocket.agent.orders import Host
from hocket.agent.readiness import Readiness
from hocket.agent.routes import Routes
from hocket.model.errors import HocketError
from hocket.model.messages import (
    MAX_LOG_CHUNK_BYTES,
    Exit,
    Launch,
    LogChunk,
    Measurement,
    ReadLog,
)

PRUNE_EVERY_S = 300.0
PUT_OFF_S = 2.0
ACCOUNT_AGAIN_S = 1.0
LOG_READERS = 4  # threads, apart from those that starts need

KEEPER_DIED = Exit("lost", detail="its keeper process died")

log = logging.getLogger(__name__)


@dataclass
class _Rank:
    name: RankId
    entry: Entry
    keeper: KeeperHandle | None = None
    channel: Channel | None = None  # whenever it has a keeper
    loops: LoopReader = field(default_factory=LoopReader)
    ended: bool = False
    forgotten: asyncio.Event = field(default_factory=asyncio.Event)


class ProcessRunner:
    def __init__(
        self,
        host: Host,
        routes: Routes,
        audited: Callable[[], Awaitable[None]],
        tasks: asyncio.TaskGroup,
    ) -> None:
        """`audited` waits until the audit file has all that was accepted so far."""
        self._audited = audited
        self._log_readers = ThreadPoolExecutor(LOG_READERS)
        self._host = host
        self.has_cgroups = host.cgroups is not None
        self._routes = routes
        self._tasks = tasks
        self._unaccounted = ""
        self._ranks: dict[RankId, _Rank] = {}

    async def adopt(self, tell: Callable[[Event], None]) -> Sequence[Survivor]:
        self._tell = tell
        self._readiness = Readiness(self._host, tell)
        self._readiness.update()
        inventory = await take_inventory(self._host)
        adopted = {found.entry.mark for found in inventory.values()}
        if not await self._account(adopted):
            self._tasks.create_task(self._account_until_done(adopted))
        for name, found in inventory.items():
            channel = Channel(found.keeper.channel) if found.keeper else None
            self._ranks[name] = _Rank(
                name, found.entry, found.keeper, channel, ended=bool(found.exit)
            )
        survivors = await asyncio.gather(
            *(self._survivor(name, found.exit) for name, found in inventory.items())
        )
        for name, found in inventory.items():
            rank = self._ranks[name]
            self._tasks.create_task(self._retire(rank) if found.exit else self._watch(rank))
            log.info("Adopted %s, which %s.", name, "has ended" if found.exit else "still runs")
        self._tasks.create_task(asyncio.to_thread(remove_channels, self._host.marks, self._is_live))
        self._tasks.create_task(self._prune_logs())
        self._tasks.create_task(self._readiness.run())
        return survivors

    def obey(self, instruction: RankInstruction) -> None:
        match instruction:
            case StartRank(launch):
                self._tasks.create_task(self._start(self._rank_of(launch), launch))
            case ApplyPlan(launch):
                rank = self._ranks[RankId(launch.job, launch.attempt)]
                if rank.channel and not rank.ended:
                    self._routes.follow(launch)
                    self._tasks.create_task(self._give_plan(rank.channel, launch))
                log.info("Gave %s version %d of its plan.", rank.name, launch.version)
            case StopRank(name, why, save):
                log.info("Stopping %s, because %s.", name, why)
                self._tasks.create_task(self._stop(self._ranks[name], save))
            case ForgetRank(name) if name in self._ranks:
                self._host.table.forget(self._ranks[name].entry)
                self._ranks.pop(name).forgotten.set()

    async def make_cgroup(self, launch: Launch) -> Cgroup | None:
        """That in which the rank will run once it is started."""
        if not (folder := self._rank_of(launch).entry.cgroup):
            return None
        await asyncio.to_thread(Cgroup(folder).create)
        return Cgroup(folder)

    def pids(self, name: RankId) -> set[int]:
        """The processes that a rank has now, without its keeper."""
        rank = self._ranks.get(name)
        if rank and rank.entry.cgroup:
            return Cgroup(rank.entry.cgroup).pids()
        return rank.keeper.descendants() if rank and rank.keeper else set()

    def gate_file(self, name: RankId) -> bytes | None:
        rank = self._ranks.get(name)
        return rank.channel.contents() if rank and rank.channel else None

    def stall_note(self, name: RankId) -> StallNote | None:
        rank = self._ranks.get(name)
        return self._host.table.stall_note(rank.entry) if rank else None

    def keep_stall_note(self, name: RankId, note: StallNote) -> None:
        if not (rank := self._ranks[name]).ended:  # else its slots may be another's
            self._host.table.keep_stall_note(rank.entry, note)

    def measure(self, name: RankId) -> Measurement | None:
        contents = self.gate_file(name)
        loops = self._ranks[name].loops.new_loops(contents) if contents else []
        return summarise(name, loops) if loops else None

    async def read_log(self, request: ReadLog) -> LogChunk:
        folder = self._host.disk.log_folder(RankId(request.job, request.attempt))
        limit_bytes = max(0, min(request.limit_bytes, MAX_LOG_CHUNK_BYTES))

        def read() -> LogChunk:
            chunk = read_log(folder, request.offset, limit_bytes)
            return LogChunk(request.request, *chunk, not folder.exists())

        return await asyncio.wrap_future(self._log_readers.submit(read))

    async def _survivor(self, name: RankId, exit: Exit | None) -> Survivor:
        rank, note = self._ranks[name], self.stall_note(name)
        version = await rank.channel.version() if rank.channel else 0
        return Survivor(
            name, tuple(rank.entry.slots), version, exit, note.stalled_s if note else 0.0
        )

    def _is_live(self, mark: int) -> bool:
        return any(rank.entry.mark == mark and not rank.ended for rank in [*self._ranks.values()])

    async def _account(self, adopted: set[int]) -> bool:
        what = await asyncio.to_thread(unaccounted_for, self._host, adopted)
        if what and what != self._unaccounted:
            log.error("This server takes no jobs: %s.", what)
        if not what:
            self._host.table.declare_complete()
        self._unaccounted = what
        self._tell(Unaccounted(what))
        return not what

    async def _account_until_done(self, adopted: set[int]) -> None:
        while not await self._account(adopted):  # noqa: ASYNC110 (nothing announces it)
            await asyncio.sleep(ACCOUNT_AGAIN_S)

    def _rank_of(self, launch: Launch) -> _Rank:
        if (name := RankId(launch.job, launch.attempt)) not in self._ranks:
            mark = self._unused_mark()
            entry = Entry(*name, list(launch.slots), mark, self._host.cgroup_of(name, mark))
            self._ranks[name] = _Rank(name, entry)
        return self._ranks[name]

    def _unused_mark(self) -> int:
        used = {rank.entry.mark for rank in self._ranks.values()}
        while (mark := secrets.choice(self._host.marks)) in used:
            pass
        return mark

    async def _give_plan(self, channel: Channel, launch: Launch) -> None:
        await self._audited()
        channel.give(timing_of(launch))

    async def _stop(self, rank: _Rank, save: bool) -> None:
        await self._audited()
        if rank.keeper and not rank.ended:  # with no keeper, it is being killed already
            rank.keeper.send(SAVE if save else STOP)
            rank.keeper.send(signal.SIGCONT)

    async def _start(self, rank: _Rank, launch: Launch) -> None:
        log.info("Starting %s of user %s on slots %s.", rank.name, launch.user, list(launch.slots))
        await self._audited()
        try:
            rank.keeper = await asyncio.to_thread(self._spawn, rank, launch)
        except OSError as error:
            await self._put_off(rank, error)
            return
        except HocketError as error:
            await end_processes(rank.entry)
            await self._end(rank, make_exit("spawn_failed", str(error)))
            return
        rank.channel = Channel(rank.keeper.channel)
        self._routes.follow(launch)
        await _readable(rank.keeper.bell)
        self._tell(RankStarted(rank.name))
        await self._watch(rank)

    def _spawn(self, rank: _Rank, launch: Launch) -> KeeperHandle:
        mark, table = rank.entry.mark, self._host.table
        orders = self._host.orders_for(launch, mark)
        self._host.disk.prepare(rank.name, orders)
        errors_file = self._host.disk.log_folder(rank.name) / "keeper.errors"
        table.reserve(rank.entry)
        return spawn_keeper(mark, orders, timing_of(launch), errors_file, table.descriptor)

    async def _put_off(self, rank: _Rank, error: OSError) -> None:
        """Failing instead would free the slots, and a full disk would eat the whole queue."""
        log.error("Cannot start %s yet: %s.", rank.name, error)
        self._readiness.start_failed(error)
        if rank.entry.cgroup:
            await asyncio.to_thread(Cgroup(rank.entry.cgroup).remove)
        await asyncio.to_thread(self._host.disk.forget, rank.name, rank.entry.mark)
        await asyncio.sleep(PUT_OFF_S)
        del self._ranks[rank.name]
        self._tell(RankPutOff(rank.name))

    async def _watch(self, rank: _Rank) -> None:
        exit = await _outcome_of(rank.keeper) if rank.keeper else None
        if exit is None:
            await end_processes(rank.entry)
        await self._end(rank, exit or KEEPER_DIED)

    async def _end(self, rank: _Rank, exit: Exit) -> None:
        log.info("Every process of %s is gone: %s.", rank.name, exit.detail or "it ended well")
        rank.ended = True
        self._routes.drop(rank.name)
        await asyncio.to_thread(remove_channel, rank.entry.mark)
        self._readiness.update()  # before its slots are offered again
        self._tell(RankGone(rank.name, exit))
        await self._retire(rank)

    async def _retire(self, rank: _Rank) -> None:
        await rank.forgotten.wait()
        if keeper := rank.keeper:
            keeper.send(signal.SIGKILL)
            await _readable(keeper.process)
            await asyncio.to_thread(keeper.close)
        if rank.channel:
            rank.channel.close()
        await asyncio.to_thread(self._host.disk.forget, rank.name, rank.entry.mark)

    async def _prune_logs(self) -> NoReturn:
        while True:
            in_use = {self._host.disk.log_folder(name) for name in self._ranks}
            await asyncio.to_thread(self._host.disk.prune_logs, in_use)
            await asyncio.sleep(PRUNE_EVERY_S)


async def _outcome_of(keeper: KeeperHandle) -> Exit | None:
    """None if it dies without one."""
    alive = True
    while (exit := keeper.read_record()[1]) is None and alive:
        await _readable(keeper.bell)
        with suppress(BlockingIOError):
            alive = bool(os.read(keeper.bell, 16))
    return exit


async def _readable(descriptor: int) -> None:
    loop, ready = asyncio.get_running_loop(), asyncio.Event()
    loop.add_reader(descriptor, ready.set)
    try:
        await ready.wait()
    finally:
        loop.remove_reader(descriptor)
