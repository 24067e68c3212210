"""The runner of real processes: one coroutine for each task, from its start until it is forgotten.

Whatever may block runs in a thread: the disk, the account database, cgroups, a scan of /proc, and
any file that a job can reach. So it delays that job, and never the agent's connection. Likewise an
error in the work for a task costs at most that task.
"""

import asyncio
import logging
import os
import secrets
import select
import signal
import socket
from collections.abc import Awaitable, Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext, suppress
from dataclasses import dataclass, field
from functools import partial
from threading import Lock
from typing import Any, NoReturn

from hocket.agent.core.events import (
    ApplyPlan,
    CallOffStart,
    CallOffStop,
    Event,
    ForgetTask,
    GiveUpOnPeers,
    KeepTicket,
    KeptEnd,
    LetBegin,
    Lifetime,
    ListParts,
    NameTrainer,
    PassOverPeers,
    PrepareStop,
    SetTimeLimit,
    StartTask,
    StopTask,
    Survivor,
    TaskGone,
    TaskId,
    TaskInstruction,
    TaskPutOff,
    TaskStarted,
    Unaccounted,
)
from hocket.agent.executor import lifetimes
from hocket.agent.executor.channels import Channel
from hocket.agent.executor.disk_calls import in_own_thread
from hocket.agent.executor.fitting import make_exit
from hocket.agent.executor.inventory import FoundTask, take_inventory, unaccounted_for
from hocket.agent.executor.limits import Crowded, check_memory_is_free, give_whole_share
from hocket.agent.executor.orders import Host
from hocket.agent.executor.overdue import enforce_deadline
from hocket.agent.executor.parts import parts_text
from hocket.agent.executor.ports import (
    clear_port,
    deny_ports,
    gang_ports,
    is_taken,
    with_guarded_port,
)
from hocket.agent.executor.readiness import Readiness
from hocket.agent.executor.routes import Routes
from hocket.agent.executor.shims import ShimHandle, end_processes, spawn_shim
from hocket.agent.executor.steps import OpenSocket, ask_shim, listen_for_steps, tell_of_lost_peers
from hocket.agent.executor.stop_link import StopLink
from hocket.agent.executor.usual_ports import own_networks, own_ports, translate_ports
from hocket.agent.shim.cgroups import Cgroup
from hocket.agent.shim.launch_table import LaunchEntry, StallNote
from hocket.agent.shim.orders import Json, Orders, TaskLimits
from hocket.agent.shim.signals import BEGIN, EVICTED, GIVE_UP, SAVE, STOP
from hocket.agent.shim.stop_orders import NEWS
from hocket.agent.shim.stopwatch import boot_s
from hocket.agent.shim.tags import remove_channel, remove_channels
from hocket.agent.telemetry.loops import LoopReader, summarise, timing_of
from hocket.agent.telemetry.processes import cpu_of_children_s
from hocket.agent.timeouts import ACCOUNT_AGAIN_S, OVERDUE_S, PRUNE_LOGS_EVERY_S, PUT_OFF_S
from hocket.model.errors import HocketError
from hocket.model.messages import (
    AskStep,
    Exit,
    Launch,
    LogChunk,
    Measurement,
    ReadLog,
)
from hocket.model.resources import SEATS
from hocket.site.containment import Arguments, contained, contained_call

LOG_READERS = 4  # threads, apart from those that starts need

SHIM_ERRORS = "shim.errors"
SHIM_DIED = Exit("lost", detail="its shim process died")
AGENT_FAILED = Exit("lost", detail="its agent met an error with it; see the agent's log")

log = logging.getLogger(__name__)


@dataclass
class _Task:
    name: TaskId
    entry: LaunchEntry
    shim: ShimHandle | None = None
    channel: Channel | None = None  # whenever it has a shim
    loops: LoopReader = field(default_factory=LoopReader)
    stops: StopLink = field(default_factory=StopLink)
    kept: socket.socket | None = None  # for its shim, until it has one
    limits: TaskLimits | None = None
    gang_port: int = 0
    may_bind_gang_ports: bool = True  # of others, if it is a training
    ended: bool = False
    lifetime: Lifetime | None = None
    success: Exit | None = None  # as a shim that died before this agent had recorded it
    kept_end: KeptEnd | None = None  # once it is forgotten
    writing: asyncio.Lock = field(default_factory=asyncio.Lock)  # its ticket
    forgotten: asyncio.Event = field(default_factory=asyncio.Event)


def _as_wanted(order: NameTrainer | ListParts | SetTimeLimit | PrepareStop | CallOffStop) -> Json:
    """See `shim.stop_orders`."""
    match order:
        case NameTrainer(_, trainer):
            return {"trainer": trainer or ""}
        case ListParts(_, parts):
            return {"parts": parts_text(parts)}
        case SetTimeLimit(_, version, time_limit_s):
            return {"limit": [version, time_limit_s]}
    return {"stop": getattr(order, "stop", 0)}


class ProcessRunner:
    def __init__(
        self,
        host: Host,
        routes: Routes,
        audited: Callable[[], Awaitable[None]],
        group: asyncio.TaskGroup,
        open_socket: OpenSocket,
        reserve_ports: Callable[[], None] = lambda: None,
    ) -> None:
        """`audited` waits until the audit file has all that was accepted so far."""
        self._audited = audited
        self._log_readers = ThreadPoolExecutor(LOG_READERS)
        self._host = host
        self.has_cgroups = host.cgroups is not None
        self._routes = routes
        self._group = group
        self._open_socket, self._reserve_ports = open_socket, reserve_ports
        self._unaccounted = ""
        self._arranging = Lock()  # of limits, since tasks are started in threads
        self._tasks: dict[TaskId, _Task] = {}
        self._call_offs: dict[TaskId, asyncio.Future[None]] = {}

    async def adopt(self, tell: Callable[[Event], None]) -> Sequence[Survivor]:
        self._tell = tell
        self._readiness = Readiness(self._host, tell)
        self._readiness.update()
        inventory = await take_inventory(self._host)
        adopted = {found.entry.tag for found in inventory.values()}
        if not await self._account(adopted):
            self._group.create_task(self._account_until_done(adopted))
        for name, found in inventory.items():
            channel = Channel(found.shim.channel, found.shim.plans) if found.shim else None
            orders = found.shim.read_orders() if found.shim else None
            self._tasks[name] = _Task(
                name,
                found.entry,
                found.shim,
                channel,
                limits=orders.get("limits") if orders else None,
                gang_port=meeting[1] if orders and (meeting := orders.get("meeting")) else 0,
                lifetime=found.lifetime,
                ended=bool(found.exit),
                success=found.success,
            )
            if orders:
                began_s = found.lifetime.began_s if found.lifetime else boot_s()
                _set_deadline(self._tasks[name], orders, began_s)
        for folder, limits in self._live_limits().items():
            await asyncio.to_thread(give_whole_share, Cgroup(folder), limits)
        survivors = await asyncio.gather(
            *(self._survivor(name, found) for name, found in inventory.items())
        )
        # Nothing below may wait, or the core would hear of tasks before it has the survivors.
        for name, found in inventory.items():
            (task := self._tasks[name]).stops.exchange()
            if found.shim:
                self._do(self._copy_record, task, os.dup(found.shim.record))
            self._do(
                self._see_through, task, partial(self._retire if found.exit else self._watch, task)
            )
            log.info("Adopted %s, which %s.", name, "has ended" if found.exit else "still runs")
        self._group.create_task(asyncio.to_thread(remove_channels, self._host.tags, self._is_live))
        self._group.create_task(self._prune_logs())
        self._group.create_task(self._readiness.run())
        return survivors

    def obey(self, instruction: TaskInstruction) -> None:
        with contained(f"obey {type(instruction).__name__}"):
            self._note_deadline(instruction)
            self._obey(instruction)

    def _do(self, work: Callable[[*Arguments], Awaitable[None]], *arguments: *Arguments) -> None:
        """In the background, for one task."""
        self._group.create_task(contained_call("look after a task", work, *arguments))

    def _note_deadline(self, instruction: TaskInstruction) -> None:
        match instruction:
            case StartTask(launch) | ApplyPlan(launch):
                limit = launch.limit_version, launch.spec.time_limit_s
                self._task_of(launch).stops.deadline.set_limit(*limit)
            case SetTimeLimit(name, version, time_limit_s):
                self._tasks[name].stops.deadline.set_limit(version, time_limit_s)
            case LetBegin(name):
                self._tasks[name].stops.deadline.begin(boot_s())
            case StopTask(name, _, save):
                self._tasks[name].stops.deadline.tell_to_end(save)

    def _obey(self, instruction: TaskInstruction) -> None:
        match instruction:
            case StartTask(launch):
                task = self._task_of(launch)
                self._do(self._see_through, task, partial(self._start, task, launch))
            case CallOffStart(name):
                self._call_off(name).set_result(None)
            case LetBegin(name) | GiveUpOnPeers(name) if shim := self._tasks[name].shim:
                shim.send(BEGIN if isinstance(instruction, LetBegin) else GIVE_UP)
            case PassOverPeers(launch):
                self._do(tell_of_lost_peers, self._task_of(launch).shim, launch)
            case ApplyPlan(launch):
                self._apply_plan(self._tasks[TaskId(launch.job, launch.attempt)], launch)
            case KeepTicket(name, ticket) if name in self._tasks and self._tasks[name].shim:
                self._do(self._keep_ticket, self._tasks[name], ticket)
            case NameTrainer() | ListParts() | SetTimeLimit() | PrepareStop() | CallOffStop():
                self._tasks[instruction.task].stops.exchange(**_as_wanted(instruction))
            case StopTask(name, why, save, is_evicted):
                log.info("Stopping %s, because %s.", name, why)
                if is_evicted and (shim := self._tasks[name].shim):
                    shim.send(EVICTED)
                self._do(self._stop, self._tasks[name], SAVE if save else STOP)
            case ForgetTask(name, kept) if name in self._tasks:
                self._tasks[name].kept_end = kept
                self._host.table.forget(self._tasks[name].entry)
                self._tasks.pop(name).forgotten.set()
                self._call_offs.pop(name, None)

    async def make_cgroup(self, launch: Launch) -> Cgroup | None:
        """Makes the cgroup in which the task will run once it is started."""
        if not (folder := self._task_of(launch).entry.cgroup):
            return None
        await asyncio.to_thread(Cgroup(folder).create)
        return Cgroup(folder)

    def keep_open(self, launch: Launch, kept: socket.socket) -> socket.socket:
        """Has the task's shim keep a socket open for as long as the task runs."""
        self._task_of(launch).kept = kept
        return kept

    def pids(self, name: TaskId) -> set[int]:
        """The processes that a task has now, without its shim."""
        task = self._tasks.get(name)
        if task and task.entry.cgroup:
            return Cgroup(task.entry.cgroup).pids()
        return task.shim.descendants() if task and task.shim else set()

    def cpu_cgroups(self) -> set[int]:
        """The kernel's ids of the cgroups of CPU jobs."""
        ids = set()
        for entry in (task.entry for task in self._tasks.values()):
            if entry.cgroup and entry.slots[0] in SEATS:
                with suppress(OSError):
                    ids.add(Cgroup(entry.cgroup).folder.stat().st_ino)
        return ids

    def begun(self) -> dict[TaskId, LaunchEntry]:
        return {name: task.entry for name, task in self._tasks.items() if task.shim}

    def has_ended(self, name: TaskId) -> bool:
        return name not in self._tasks or self._tasks[name].ended

    def ended_cpu_s(self, name: TaskId) -> float:
        shim = self._tasks[name].shim
        return cpu_of_children_s(shim.pid) if shim and shim.is_alive() else 0.0

    def gate_file(self, name: TaskId) -> bytes | None:
        task = self._tasks.get(name)
        return task.channel.contents() if task and task.channel else None

    def is_saving(self, name: TaskId) -> bool:
        return name in self._tasks and self._tasks[name].stops.is_saving

    def stall_note(self, name: TaskId) -> StallNote | None:
        task = self._tasks.get(name)
        return self._host.table.stall_note(task.entry) if task else None

    def keep_stall_note(self, name: TaskId, note: StallNote) -> None:
        if not (task := self._tasks[name]).ended:  # else its slots may be another's
            self._host.table.keep_stall_note(task.entry, note)

    def measure(self, name: TaskId) -> Measurement | None:
        contents = self.gate_file(name)
        if not (contents and (loops := (reader := self._tasks[name].loops).new_loops(contents))):
            return None
        return summarise(name, loops, reader.may_hold, reader.is_tapped)

    async def read_log(self, request: ReadLog) -> LogChunk:
        name, disk = TaskId(request.job, request.attempt), self._host.disk
        task = self._tasks.get(name)
        writer = task.shim.submission if task and task.shim else None

        def read() -> LogChunk:
            if writer:
                disk.claim_log(name, writer)
            return disk.read_log(request)

        return await asyncio.wrap_future(self._log_readers.submit(read))

    async def ask_step(self, ask: AskStep) -> bytes:
        task = self._tasks.get(TaskId(ask.job, ask.attempt))
        return await ask_shim(task.shim if task else None, ask)

    def note_contact(self, since_s: float, until_s: float) -> None:
        self._host.table.note_contact(since_s, until_s)
        for task in self._tasks.values():
            task.stops.note_contact(until_s)

    async def _survivor(self, name: TaskId, found: FoundTask) -> Survivor:
        task, note = self._tasks[name], self.stall_note(name)
        version = await task.channel.version() if task.channel else 0
        stalled_s = note.stalled_s if note else 0.0
        meeting = task.shim.meeting() if task.shim else None
        slots = tuple(task.entry.slots)
        kept = found.ticket, task.lifetime, found.submission
        return Survivor(name, slots, version, found.exit, stalled_s, meeting, *kept)

    def _is_live(self, tag: int) -> bool:
        return any(task.entry.tag == tag and not task.ended for task in [*self._tasks.values()])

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

    def _task_of(self, launch: Launch) -> _Task:
        if (name := TaskId(launch.job, launch.attempt)) not in self._tasks:
            tag = self._unused_tag()
            entry = LaunchEntry(*name, list(launch.places), tag, self._host.cgroup_of(name, tag))
            self._tasks[name] = _Task(name, entry, gang_port=launch.gang_port)
        return self._tasks[name]

    def _call_off(self, name: TaskId) -> asyncio.Future[None]:
        """Done once the start is called off, which may be before its order has got here."""
        return self._call_offs.setdefault(name, asyncio.Future())

    def _unused_tag(self) -> int:
        used = {task.entry.tag for task in self._tasks.values()}
        while (tag := secrets.choice(self._host.tags)) in used:
            pass
        return tag

    def _apply_plan(self, task: _Task, launch: Launch) -> None:
        if task.channel and not task.ended:
            self._routes.follow(launch)
            self._do(self._give_plan, task.channel, launch)
        log.info("Gave %s version %d of its plan.", task.name, launch.version)

    async def _give_plan(self, channel: Channel, launch: Launch) -> None:
        await self._audited()
        channel.give(timing_of(launch))

    async def _copy_record(self, task: _Task, record: int) -> None:
        async with task.writing:
            await in_own_thread(partial(self._host.disk.copy_record, task.entry.tag, record))
        os.close(record)

    async def _keep_ticket(self, task: _Task, ticket: bytes) -> None:
        async with task.writing:
            await in_own_thread(partial(self._host.disk.keep_ticket, task.entry.tag, ticket))

    async def _stop(self, task: _Task, order: int) -> None:
        await self._audited()
        if not task.shim or task.ended:  # with no shim, it is being killed already
            return
        task.shim.send(order)
        task.shim.send(signal.SIGCONT)

    async def _see_through(self, task: _Task, life: Callable[[], Awaitable[None]]) -> None:
        """A task that nothing watches any more would keep its slots for ever, so it is ended."""
        with contained("watch a task"):
            await life()
            return
        if not task.ended:
            if task.shim:
                task.shim.send(signal.SIGKILL)
                await _readable(task.shim.process)
            await end_processes(task.entry)
            await self._end(task, AGENT_FAILED)

    async def _start(self, task: _Task, launch: Launch) -> None:
        log.info("Starting %s of user %s on slots %s.", task.name, launch.user, list(launch.slots))
        await self._audited()
        prepared = self._host.disk_calls.quick(partial(self._prepare, task, launch))
        called_off = self._call_off(task.name)
        await _either(prepared, called_off)
        if task.kept and (called_off.done() or prepared.exception()):
            task.kept.close()
        if called_off.done():
            await self._end_unstarted(task, prepared)
            return
        try:
            orders = prepared.result()
            listener = await listen_for_steps(launch, self._open_socket)
            with listener or nullcontext(), task.kept or nullcontext():
                task.shim = await asyncio.to_thread(self._spawn, task, launch, orders, listener)
        except OSError as error:
            await self._put_off(task, error)
            return
        except Crowded as why:
            await end_processes(task.entry)
            await self._end(task, Exit("unstarted", detail=str(why), crowded=True))
            return
        except Exception as error:
            if not isinstance(error, HocketError):
                log.exception("Cannot start %s.", task.name)
            await end_processes(task.entry)
            await self._end(task, make_exit({"cause": "spawn_failed", "detail": str(error)}))
            return
        task.channel = Channel(task.shim.channel, task.shim.plans)
        task.lifetime = lifetimes.so_far(task.shim)
        self._routes.follow(launch)
        await _first_ring(task.shim, called_off)
        if _has_no_writer(task.shim.bell) and task.entry not in self._host.table.entries():
            await self._start_again_later(task, task.shim, task.channel)
            return
        _set_deadline(task, orders, boot_s())
        self._tell(TaskStarted(task.name, task.lifetime))
        await self._watch(task)

    async def _start_again_later(self, task: _Task, shim: ShimHandle, channel: Channel) -> None:
        """Its shim has died without an entry in the launch table, so nothing has begun."""
        task.shim = task.channel = None
        errors_file = self._host.disk.log_folder(task.name) / SHIM_ERRORS
        self._routes.drop(task.name)
        await _dismiss(shim)
        channel.close()
        await asyncio.to_thread(remove_channel, task.entry.tag)
        await self._put_off(task, OSError(f"a shim died as it started; see {errors_file}"))

    def _prepare(self, task: _Task, launch: Launch) -> Orders:
        orders = self._host.orders_for(launch, task.entry.tag)
        self._host.disk.prepare(task.name, orders)
        return orders

    async def _end_unstarted(self, task: _Task, prepared: asyncio.Future[Orders]) -> None:
        if task.entry.cgroup:
            await asyncio.to_thread(Cgroup(task.entry.cgroup).remove)
        await self._end(task, Exit("unstarted", detail="its start was called off"))
        with suppress(Exception):
            await prepared
        await self._forget_on_disk(task)

    def _forget_on_disk(self, task: _Task) -> asyncio.Future[None]:
        return in_own_thread(partial(self._host.disk.forget, task.name, task.entry.tag))

    def _spawn(
        self, task: _Task, launch: Launch, orders: Orders, listener: socket.socket | None
    ) -> ShimHandle:
        tag, table = task.entry.tag, self._host.table
        errors_file = self._host.disk.log_folder(task.name) / SHIM_ERRORS
        table.reserve(task.entry)
        if task.entry.cgroup:
            Cgroup(task.entry.cgroup).create()
        if self._host.limits and task.entry.cgroup:
            task.limits = orders["limits"]
            check_memory_is_free(task.limits, self._live_limits())
            self._arrange_cores()
        if "closed_ports" in orders["limits"]:
            self._guard_port(launch)
            if task.entry.cgroup and (ports := own_ports(launch)):
                here = own_networks(launch.peers[0].address)
                translate_ports(Cgroup(task.entry.cgroup).folder, ports, here)
        return spawn_shim(
            tag, orders, timing_of(launch), errors_file, table.descriptor, listener, task.kept
        )

    def _guard_port(self, launch: Launch) -> None:
        """Scripts choose ports at random, so a training loses the gangs' only beside a CPU gang."""
        with self._arranging:
            self._reserve_ports()
            live = {it.entry.cgroup: it for it in [*self._tasks.values()] if not it.ended}
            if any(it.gang_port and it.entry.slots[0] in SEATS for it in live.values()):
                for folder, it in live.items():
                    if folder and it.may_bind_gang_ports and it.entry.slots[0] not in SEATS:
                        with suppress(FileNotFoundError):  # it has yet to start, or is ending
                            deny_ports(Cgroup(folder).folder, gang_ports(launch) - {it.gang_port})
                            it.may_bind_gang_ports = False
        if not launch.node_rank:
            clear_port(with_guarded_port(launch).master_port)
            if launch.seat and launch.gang_port and is_taken(launch.gang_port):
                raise Crowded(f"its port {launch.gang_port} is in use there")

    def _arrange_cores(self) -> None:
        if self._host.limits:
            with self._arranging:
                self._host.limits.arrange_cores(self._live_limits())

    def _live_limits(self) -> dict[str, TaskLimits]:
        """By cgroup."""
        live = [it for it in [*self._tasks.values()] if not it.ended]
        return {it.entry.cgroup: it.limits for it in live if it.entry.cgroup and it.limits}

    async def _put_off(self, task: _Task, error: OSError) -> None:
        """Postpones a task that the server cannot start just now.

        Failing it would free the slots, and a full disk would then fail the whole queue.
        """
        log.error("Cannot start %s yet: %s.", task.name, error)
        self._readiness.start_failed(error)
        if task.entry.cgroup:
            await asyncio.to_thread(Cgroup(task.entry.cgroup).remove)
        await _either(self._forget_on_disk(task), self._call_off(task.name))
        await asyncio.sleep(PUT_OFF_S)
        del self._tasks[task.name], self._call_offs[task.name]
        self._tell(TaskPutOff(task.name))

    async def _watch(self, task: _Task) -> None:
        exit, unrecorded = await self._follow(task, task.shim) if task.shim else (None, SHIM_DIED)
        if exit is None:
            await end_processes(task.entry, partial(self._readiness.doubt, task.name))
            self._readiness.doubt(task.name, None)
            exit = task.shim.read_record(so_far=True)[1] if task.shim else task.success
        await self._end(task, exit or unrecorded)

    async def _follow(self, task: _Task, shim: ShimHandle) -> tuple[Exit | None, Exit]:
        """The exit that its shim records, and the one that stands if there is none."""
        stops, cgroup = task.stops, task.entry.cgroup
        link = self._group.create_task(stops.run(task.name, shim, self._tell, self._audited))
        guard = self._group.create_task(
            enforce_deadline(task.name, stops.deadline, shim, cgroup, stops.exchange)
        )
        try:
            exit = await _outcome_of(shim, stops.exchange)
            return exit, guard.result() if guard.done() else SHIM_DIED
        finally:
            link.cancel()
            guard.cancel()

    async def _end(self, task: _Task, exit: Exit) -> None:
        log.info("Every process of %s is gone: %s.", task.name, exit.detail or "it ended well")
        task.ended = True
        self._routes.drop(task.name)
        with contained("clear up after a task"):
            task.lifetime = lifetimes.at_its_end(task.shim, task.lifetime)
            await asyncio.to_thread(remove_channel, task.entry.tag)
            if task.limits:
                with suppress(OSError):  # CPU jobs then stay where they are
                    await asyncio.to_thread(self._arrange_cores)
            self._readiness.update()  # before its slots are offered again
        self._tell(TaskGone(task.name, exit, task.lifetime))
        await self._retire(task)

    async def _retire(self, task: _Task) -> None:
        await task.forgotten.wait()
        if task.kept_end:
            await in_own_thread(partial(self._host.disk.keep_end, task.kept_end))
        if shim := task.shim:
            await in_own_thread(partial(self._host.disk.claim_log, task.name, shim.submission))
            await _dismiss(shim)
        if task.channel:
            task.channel.close()
        async with task.writing:
            await self._forget_on_disk(task)

    async def _prune_logs(self) -> NoReturn:
        while True:
            in_use = {self._host.disk.log_folder(name) for name in self._tasks}
            await in_own_thread(partial(self._host.disk.prune_logs, in_use))
            for name in await in_own_thread(self._host.disk.tasks_with_containers):
                if name not in self._tasks and not self._unaccounted:
                    await in_own_thread(partial(self._host.disk.remove_container, name))
            await asyncio.sleep(PRUNE_LOGS_EVERY_S)


def _set_deadline(task: _Task, orders: Orders, started_s: float) -> None:
    task.stops.deadline.take_orders(orders)
    if not orders.get("awaits_peers"):
        task.stops.deadline.begin(started_s)


async def _first_ring(shim: ShimHandle, called_off: asyncio.Future[None]) -> None:
    """One that is late after its start was called off counts as started, so it can be stopped."""
    rung = asyncio.create_task(_readable(shim.bell))
    try:
        while not (rung.done() or called_off.done()):
            await _either(rung, called_off, within_s=OVERDUE_S)
            if rung.done():
                return
            if await asyncio.to_thread(shim.descendants):
                shim.send(signal.SIGCONT)  # if it is paused, its task runs with no time limit
        with suppress(TimeoutError):
            async with asyncio.timeout(OVERDUE_S):
                await rung
    finally:
        rung.cancel()


async def _outcome_of(shim: ShimHandle, on_news: Callable[[], None]) -> Exit | None:
    """Waits for the task's exit. None if the shim dies without recording one."""
    alive = True
    while (exit := shim.read_record()[1]) is None and alive:
        await _readable(shim.bell)
        with suppress(BlockingIOError):
            alive = bool(rings := os.read(shim.bell, 4096))
            if NEWS in rings:
                on_news()
    return exit


async def _dismiss(shim: ShimHandle) -> None:
    shim.send(signal.SIGKILL)
    await _readable(shim.process)
    await asyncio.to_thread(shim.close)


def _has_no_writer(pipe: int) -> bool:
    poll = select.poll()
    poll.register(pipe, select.POLLHUP)
    return bool(poll.poll(0))


async def _either(*futures: asyncio.Future[Any], within_s: float | None = None) -> None:
    await asyncio.wait(futures, timeout=within_s, return_when=asyncio.FIRST_COMPLETED)


async def _readable(descriptor: int) -> None:
    loop, ready = asyncio.get_running_loop(), asyncio.Event()
    loop.add_reader(descriptor, ready.set)
    try:
        await ready.wait()
    finally:
        loop.remove_reader(descriptor)
