"""The runner of real processes: one task for each rank, from its start until it is forgotten.

Whatever may block (the disk, the account database, a scan of /proc) runs in a thread, so that a
slow disk delays its own job and never the agent's connection.
"""

import asyncio
import logging
import os
import secrets
import signal
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from typing import NoReturn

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
)
from hocket.agent.keeper import STOP
from hocket.agent.keepers import (
    KeeperHandle,
    end_marked,
    find_keepers,
    make_exit,
    spawn_keeper,
)
from hocket.agent.logs import read_log
from hocket.agent.loops import LoopReader, read_version, summarise, timing_of, write_timing
from hocket.agent.marks import remove_channel, remove_channels
from hocket.agent.orders import Host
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

KEEPER_DIED = Exit("lost", detail="its keeper process died")
VANISHED = Exit("lost", detail="its processes vanished while no agent ran")

log = logging.getLogger(__name__)


@dataclass
class _Rank:
    name: RankId
    mark: int
    keeper: KeeperHandle | None = None
    loops: LoopReader | None = None  # on the server of the job's rank 0
    forgotten: asyncio.Event = field(default_factory=asyncio.Event)


class ProcessRunner:
    def __init__(self, host: Host, marks: range, routes: Routes, tasks: asyncio.TaskGroup) -> None:
        self._host = host
        self._marks = marks
        self._routes = routes
        self._tasks = tasks
        self._ranks: dict[RankId, _Rank] = {}

    async def adopt(self, tell: Callable[[Event], None]) -> Sequence[Survivor]:
        self._tell = tell
        keepers = {keeper.mark: keeper for keeper in find_keepers(self._marks)}
        log.info("Found %d keepers. Ending any process that has lost its keeper.", len(keepers))
        await end_marked(self._marks, spared=keepers)
        remove_channels(self._marks, spared=keepers)
        records = [(mark, *keeper.read_record()) for mark, keeper in keepers.items()]
        records += self._host.disk.records(self._marks)
        survivors = []
        for mark, orders, exit in records:
            name, keeper = RankId(orders["job"], orders["attempt"]), keepers.get(mark)
            if name in self._ranks:  # a live keeper knows better than the disk
                continue
            exit = exit if keeper else exit or VANISHED
            version = read_version(keeper.channel) if keeper else 0
            survivors.append(Survivor(name, tuple(orders["slots"]), version, exit))
            self._ranks[name] = rank = _Rank(name, mark, keeper)
            self._tasks.create_task(self._retire(rank) if exit else self._watch(rank))
            log.info("Adopted %s, which %s.", name, "has ended" if exit else "still runs")
        self._tasks.create_task(self._prune_logs())
        return survivors

    def obey(self, instruction: RankInstruction) -> None:
        match instruction:
            case StartRank(launch):
                name = RankId(launch.job, launch.attempt)
                self._ranks[name] = _Rank(name, self._unused_mark())
                self._tasks.create_task(self._start(self._ranks[name], launch))
            case ApplyPlan(launch):
                rank = self._ranks[RankId(launch.job, launch.attempt)]
                self._apply_plan(rank, launch)
                log.info("Gave %s version %d of its plan.", rank.name, launch.version)
            case StopRank(name, why):
                log.info("Stopping %s, because %s.", name, why)
                keeper = self._ranks[name].keeper
                assert keeper
                keeper.send(STOP)
                keeper.send(signal.SIGCONT)
            case ForgetRank(name) if name in self._ranks:
                self._ranks.pop(name).forgotten.set()

    def measure(self, name: RankId) -> Measurement | None:
        rank = self._ranks.get(name)
        loops = rank.loops.new_loops() if rank and rank.loops else []
        return summarise(name, loops) if loops else None

    async def read_log(self, request: ReadLog) -> LogChunk:
        folder = self._host.disk.log_folder(RankId(request.job, request.attempt))
        limit_bytes = max(0, min(request.limit_bytes, MAX_LOG_CHUNK_BYTES))
        chunk = await asyncio.to_thread(read_log, folder, request.offset, limit_bytes)
        return LogChunk(request.request, *chunk, not await asyncio.to_thread(folder.exists))

    def _unused_mark(self) -> int:
        used = {rank.mark for rank in self._ranks.values()}
        while (mark := secrets.choice(self._marks)) in used:
            pass
        return mark

    def _apply_plan(self, rank: _Rank, launch: Launch) -> None:
        assert rank.keeper
        write_timing(rank.keeper.channel, timing_of(launch))
        self._routes.follow(launch)
        if launch.rank == 0 and rank.loops is None:
            rank.loops = LoopReader(rank.keeper.channel)

    async def _start(self, rank: _Rank, launch: Launch) -> None:
        log.info("Starting %s of user %s on slots %s.", rank.name, launch.user, list(launch.slots))
        try:
            rank.keeper = await asyncio.to_thread(self._spawn, rank, launch)
        except OSError as error:
            await self._put_off(rank, error)
            return
        except HocketError as error:
            await end_marked({rank.mark})
            await self._end(rank, make_exit("spawn_failed", str(error)))
            return
        self._apply_plan(rank, launch)
        await _readable(rank.keeper.bell)
        self._tell(RankStarted(rank.name))
        await self._watch(rank)

    def _spawn(self, rank: _Rank, launch: Launch) -> KeeperHandle:
        orders = self._host.orders_for(launch, rank.mark)
        self._host.disk.prepare(rank.name, orders)
        errors_file = self._host.disk.log_folder(rank.name) / "keeper.errors"
        return spawn_keeper(rank.mark, orders, timing_of(launch), errors_file)

    async def _put_off(self, rank: _Rank, error: OSError) -> None:
        """Failing instead would free the slots, and a full disk would eat the whole queue."""
        log.error("Cannot start %s yet: %s.", rank.name, error)
        await asyncio.to_thread(self._host.disk.forget, rank.name, rank.mark)
        await asyncio.sleep(PUT_OFF_S)
        del self._ranks[rank.name]
        self._tell(RankPutOff(rank.name))

    async def _watch(self, rank: _Rank) -> None:
        assert rank.keeper
        alive = True
        while (exit := rank.keeper.read_record()[1]) is None and alive:
            await _readable(rank.keeper.bell)
            with suppress(BlockingIOError):
                alive = bool(os.read(rank.keeper.bell, 16))
        if exit is None:
            await end_marked({rank.mark})
        await self._end(rank, exit or KEEPER_DIED)

    async def _end(self, rank: _Rank, exit: Exit) -> None:
        log.info("Every process of %s is gone: %s.", rank.name, exit.detail or "it ended well")
        self._routes.drop(rank.name)
        remove_channel(rank.mark)
        self._tell(RankGone(rank.name, exit))
        await self._retire(rank)

    async def _retire(self, rank: _Rank) -> None:
        await rank.forgotten.wait()
        if keeper := rank.keeper:
            keeper.send(signal.SIGKILL)
            await _readable(keeper.process)
            keeper.close()
        await asyncio.to_thread(self._host.disk.forget, rank.name, rank.mark)

    async def _prune_logs(self) -> NoReturn:
        while True:
            in_use = {self._host.disk.log_folder(name) for name in self._ranks}
            await asyncio.to_thread(self._host.disk.prune_logs, in_use)
            await asyncio.sleep(PRUNE_EVERY_S)


async def _readable(descriptor: int) -> None:
    loop, ready = asyncio.get_running_loop(), asyncio.Event()
    loop.add_reader(descriptor, ready.set)
    try:
        await ready.wait()
    finally:
        loop.remove_reader(descriptor)
