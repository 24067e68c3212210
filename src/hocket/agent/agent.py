"""The agent's shell: keeps a connection to some replica, and carries out the state's instructions.

It knows nothing of processes, files or signals, which belong to its `Runner`. So tests can run
thousands of agents on one event loop, each with a fake runner.
"""

import asyncio
import itertools
import logging
import math
import random
import secrets
import ssl
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, suppress
from typing import NoReturn, Protocol

from hocket.agent.checks.health_check import HealthCheck
from hocket.agent.clock import ClockError
from hocket.agent.connection import Busy, Connection, Door
from hocket.agent.core.events import (
    Audit,
    BeginHooks,
    CheckHealth,
    Disconnected,
    EndsRead,
    Event,
    ForgetHooks,
    Hook,
    KeptEnd,
    Leave,
    RunEpilog,
    Survivor,
    TaskAtLimit,
    TaskId,
    TaskInstruction,
    TaskLasted,
    TaskStarted,
)
from hocket.agent.core.state import AgentState
from hocket.agent.core.status_size import fitted
from hocket.agent.own_cuts import OwnCuts
from hocket.agent.relay_search import any_greets, first_to_greet
from hocket.agent.shim.stopwatch import boot_s
from hocket.agent.telemetry.reporting import Reporting, is_sendable
from hocket.agent.telemetry.stalls import Stalls
from hocket.agent.timeouts import (
    AVOID_RELAY_S,
    AVOID_REPLICA_S,
    BUSY_BORNE_S,
    BUSY_RETRY_S,
    FIRST_RETRY_S,
    LAST_LOOK_S,
    LONGEST_ANSWER_S,
    LONGEST_CONNECT_S,
    LONGEST_RETRY_S,
    TRY_REPLICA_S,
)
from hocket.model.api import Problem
from hocket.model.messages import (
    AGENT_SILENT_S,
    PING_EVERY_S,
    REPLICA_SILENT_S,
    AskStep,
    CheckRack,
    Desired,
    DoorFound,
    Flows,
    Homeless,
    Launch,
    LinksChecked,
    LogChunk,
    Measurement,
    NewEpoch,
    OtherTraffic,
    Ping,
    Pong,
    RackChecked,
    ReadLog,
    Status,
    StepReply,
    TaskStatus,
    Telemetry,
    ToAgent,
    Uses,
)
from hocket.model.resources import UNMEASURED, Machine
from hocket.model.steps import encode_problem
from hocket.model.use import Consumed, UseReport
from hocket.site.containment import contained
from hocket.site.identity import Identity

MOST_LOG_READS = 64
MOST_STEP_REQUESTS = 256
MOST_SEARCHES = 12  # at once; each may wait long at a door that does not answer
PATIENCE_KEPT = 0.8  # of the time allowed for a ping's answer, at each one that is quick

log = logging.getLogger(__name__)


class Runner(Protocol):
    async def adopt(self, tell: Callable[[Event], None]) -> Sequence[Survivor]:
        """Finds the tasks that an earlier agent left running.

        Events go to `tell`, but never from inside `obey`. Those of tasks come only after this
        returns.
        """

    def obey(self, instruction: TaskInstruction) -> None: ...

    def measure(self, name: TaskId) -> Measurement | None:
        """The task's loops since the last call, if it runs and has made any."""

    async def read_log(self, request: ReadLog) -> LogChunk: ...


class HookRunner(Protocol):
    def found(self) -> dict[TaskId, Hook]: ...

    async def run(
        self, name: TaskId, hook: Hook, tell: Callable[[Event], None], launch: Launch | None = None
    ) -> None: ...

    def forget(self, name: TaskId) -> None: ...


class StepRelay(Protocol):
    async def ask_step(self, ask: AskStep) -> bytes:
        """The answer of the task's shim."""

    def note_contact(self, since_s: float, until_s: float) -> None:
        """Requests about steps could have come throughout this time."""


class NetworkMonitor(Protocol):
    def flows(self) -> Sequence[Flows]:
        """The latest flows of each job that spans servers."""

    def take_link_checks(self) -> Sequence[LinksChecked | OtherTraffic]: ...

    async def check_rack(self, request: CheckRack) -> RackChecked: ...


class UseMeter(Protocol):
    async def run(self) -> NoReturn: ...

    def connected(self) -> None: ...

    def reports(self) -> tuple[UseReport, ...]: ...

    def consumed(self, statuses: Sequence[TaskStatus]) -> tuple[tuple[str, int, Consumed], ...]: ...


class Agent:
    def __init__(
        self,
        replicas: Sequence[tuple[str, int]],
        tls: ssl.SSLContext,
        address: str,
        first_port: int,
        runner: Runner,
        audit: Callable[[Audit], None],
        launch_table: str = "",
        network: NetworkMonitor | None = None,
        health_check: HealthCheck | None = None,
        stalls: Stalls | None = None,
        ramp_up_s: float = 0.0,
        steps: StepRelay | None = None,
        machine: Machine = UNMEASURED,
        relays: Sequence[Door] = (),
        use: UseMeter | None = None,
        hooks: HookRunner | None = None,
    ) -> None:
        self._replicas = [Door(*each, tls) for each in random.sample(replicas, len(replicas))]
        self._relays = relays
        self._better_door: Door | None = None  # a relay that has just greeted it
        self._sought: Door | None = None  # the same, until some door has let it in
        self._own_cuts = OwnCuts([*self._replicas, *relays])
        self._runner = runner
        self._audit = audit
        self._network = network
        self._reporting = Reporting()
        self._searches: set[asyncio.Task[bool]] = set()
        self._rack_check: asyncio.Task[None] | None = None
        self.state = AgentState(
            secrets.token_hex(8),
            address,
            first_port,
            launch_table,
            health_check is not None,
            ramp_up_s > 0,
            machine,
            hooks is not None,
        )
        self._hooks = hooks
        self._health_check = health_check
        self._group = asyncio.TaskGroup()
        self._ending = False
        self._stalls = stalls
        self._use = use
        self._stale_s = math.inf  # by then the replica has hung up, unless it is pinged again
        self._ramp_up_s = ramp_up_s
        self._clock_error = ClockError()
        self._connection: Connection | None = None
        self._door: Door | None = None  # of that connection
        self._is_homeless = False  # a relay has said so, since the last pong
        self._log_reads: set[asyncio.Task[None]] = set()
        self._steps = steps
        self._step_requests: set[asyncio.Task[None]] = set()
        self._contact_s: tuple[float, float] | None = None  # from when to when, on this connection
        # When each replica or relay was last unresponsive or stale.
        self._wasted_s: dict[Door, float] = {}
        self._retry_s = FIRST_RETRY_S
        self._busy_s: dict[Door, float] = {}  # when each relay first was, since it was last let in
        # To connect: by relay, and for the replicas together. With one for all, lost relays would
        # lengthen the wait at a lost replica, until this server could be switched off.
        self._patience_s: dict[Identity | None, float] = {}
        self._answer_s = self._least_answer_s = REPLICA_SILENT_S - PING_EVERY_S

    async def run(self) -> NoReturn:
        """Runs until it is cancelled, which leaves the jobs running."""
        self.state.hooks.adopt(begun := self._hooks.found() if self._hooks else {})
        self.state.adopt(await self._runner.adopt(self._handle))
        async with self._group:
            for name, hook in begun.items():
                self._run_hook(name, hook)
            if self._health_check:
                self._group.create_task(self._health_check.remind(self._handle))
            if self._use:
                self._group.create_task(self._use.run())
            if self._stalls:
                self._group.create_task(self._watch_for_stalls())
            try:
                await self._stay_connected()
            finally:
                self._ending = True

    def recall(self, ends: list[KeptEnd]) -> None:
        self._handle(EndsRead(ends))

    async def _stay_connected(self) -> NoReturn:
        """Before each replica it tries its relays, but for one that it has just left."""
        replicas, untried = itertools.cycle(self._replicas), iter(self._relays)
        while True:
            door = self._better_door or self._first_fresh(untried, AVOID_RELAY_S)
            if not door and self._waits_for_a_busy_relay():
                door = self._first_fresh(untried := iter(self._relays), AVOID_RELAY_S)
            door, self._better_door = door or self._choose(replicas), None
            if await self._visit(door) or not door.relay:
                untried = iter([relay for relay in self._relays if relay is not door])
            if not self._better_door:
                most_s = BUSY_RETRY_S if self._waits_for_a_busy_relay() else self._retry_s
                await asyncio.sleep(random.uniform(0, most_s))
                self._retry_s = min(2 * self._retry_s, LONGEST_RETRY_S)

    def _waits_for_a_busy_relay(self) -> bool:
        return any(time.monotonic() - since_s < BUSY_BORNE_S for since_s in self._busy_s.values())

    def _better_than(self, door: Door) -> list[Door]:
        """One that was only busy is no better than another relay, and a move costs handshakes."""
        earlier = itertools.takewhile(lambda it: it is not door, self._relays)
        return [
            it for it in earlier if it is self._sought or not (door.relay and it in self._busy_s)
        ]

    async def _leave_for_a_relay(self, connection: Connection, better: Sequence[Door]) -> None:
        """Its server must not seem silent meanwhile. A few such at a time hold up any wide job.

        So the log gets as long to follow as if this agent had died, which is noticed no later.
        """
        self._better_door = self._sought = await first_to_greet(better)
        connection.close(f"{self._better_door} answers", linger_s=AGENT_SILENT_S)

    def _choose(self, replicas: Iterator[Door]) -> Door:
        """The next replica to try: one that has not just failed, if there is any."""
        in_turn = itertools.islice(replicas, len(self._replicas))
        return self._first_fresh(in_turn, AVOID_REPLICA_S) or next(replicas)

    def _first_fresh(self, doors: Iterator[Door], avoid_s: float) -> Door | None:
        since_s = time.monotonic() - avoid_s
        return next((one for one in doors if self._wasted_s.get(one, since_s) <= since_s), None)

    async def _visit(self, door: Door) -> bool:
        """Returns whether it was let in."""
        self._door = door
        self._connection = connection = Connection(self._receive, door.relay, door.authorities)
        patience_s = self._patience_s.get(door.relay, REPLICA_SILENT_S)
        self._stale_s = time.monotonic() + max(patience_s, AGENT_SILENT_S)
        heard_s = self._last_contact_s()
        try:
            await connection.open(door.host, door.port, door.tls, patience_s)
            self._patience_s.clear()
            better, self._busy_s, self._sought = self._better_than(door), {}, None
            log.info("Connected to %s.", door)
            with ExitStack() as stack:
                if better:
                    search = asyncio.create_task(self._leave_for_a_relay(connection, better))
                    stack.callback(search.cancel)
                if door.relay:
                    watch = asyncio.create_task(self._leave_without_a_pass(connection))
                    stack.callback(watch.cancel)
                why = await self._converse(connection)
            log.warning("Left %s: %s.", door, why)
            return True
        except OSError as error:
            if isinstance(error, Busy) and door.relay:
                self._busy_s.setdefault(door, time.monotonic())
            if isinstance(error, TimeoutError):
                self._patience_s[door.relay] = min(2 * patience_s, LONGEST_CONNECT_S)
            if isinstance(error, TimeoutError) or connection.heard:
                self._wasted_s[door] = time.monotonic()
            if not isinstance(error, ConnectionError):  # which is an answer
                self._own_cuts.note_no_answer(self._group)
                if self._stalls:
                    self._stalls.note_cut(heard_s)
            log.warning("Cannot use %s: %s.", door, str(error) or "it does not answer")
            return False
        finally:
            connection.close("the agent is done with it")
            self._handle(Disconnected())

    async def _converse(self, connection: Connection) -> str:
        """Pings and reports until the connection ends, and says why it did."""
        self._reporting.connected()
        if self._use:
            self._use.connected()
        self._contact_s = None
        asked_s = math.inf  # when the oldest ping was sent that nothing has followed
        while not self._has_lapsed(connection):
            if connection.heard:
                connection.heard, asked_s = False, time.monotonic()
            loops = self._reporting.loops(self.state.launches, self._measure)
            seen = self._network.flows() if self._network else ()
            flows = filter(is_sendable, self._reporting.flows(seen, time.monotonic()))
            network = None if self._is_homeless else self._network  # or they would be lost
            checks = network.take_link_checks() if network else ()
            uses = self._uses()
            ping = Ping(time.monotonic(), self._clock_error.estimate_ms)
            connection.send(ping, *([Telemetry(loops)] if loops else []), *flows, *checks, *uses)
            self._stale_s = ping.sent_s + AGENT_SILENT_S
            if (due_s := asked_s + self._answer_s) < ping.sent_s + PING_EVERY_S:
                await self._leave_if_silent(connection, due_s)
            next_s = ping.sent_s + PING_EVERY_S - time.monotonic()
            await asyncio.wait([connection.closed], timeout=max(0.0, next_s))
        return connection.closed.result()

    def _has_lapsed(self, connection: Connection) -> bool:
        """Orders that waited while this process stood still may have been taken back since."""
        if time.monotonic() > self._stale_s:
            self._own_cuts.note_pause(time.monotonic() - self._stale_s + AGENT_SILENT_S)
            connection.close("this agent has stood still")
        return connection.closed.done()

    async def _leave_if_silent(self, connection: Connection, due_s: float) -> None:
        """The next replica gets more time, since all may be slow, and leaving loads them more."""
        await asyncio.wait([connection.closed], timeout=max(0.0, due_s - time.monotonic()))
        if not connection.heard:  # the answer may be waiting, if it is this process that is slow
            await asyncio.wait([connection.closed], timeout=LAST_LOOK_S)
        if not (connection.heard or connection.closed.done()):
            connection.close("it has gone silent")
            self._answer_s = min(2 * self._answer_s, LONGEST_ANSWER_S)

    def _measure(self, name: TaskId) -> Measurement | None:
        with contained(f"measure {name}"):
            if (measurement := self._runner.measure(name)) and is_sendable(
                Telemetry((measurement,))
            ):
                return measurement
        return None

    def _uses(self) -> list[Uses]:
        with contained("report what jobs use"):
            if self._use and (reports := self._use.reports()) and is_sendable(Uses(reports)):
                return [Uses(reports)]
        return []

    def _with_totals(self, status: Status) -> Status:
        status = self.state.timed(status, boot_s())
        with contained("report what jobs have used"):
            measured = self._use.consumed(status.tasks) if self._use else ()
            return self.state.with_totals(status, measured)
        return status

    async def _watch_for_stalls(self) -> NoReturn:
        while True:
            await asyncio.sleep(PING_EVERY_S)
            self._look_for_stalls()

    def _look_for_stalls(self) -> None:
        """It also looks with no scheduler, or it would miss the pauses of that time."""
        news: Sequence[Event] = ()
        is_connected = self.state.registered and not self._is_homeless
        if self._stalls and (is_connected or self.state.launches):  # a new agent has no orders
            with contained("look for stalls"):
                news = self._stalls.look(self.state.launches, time.monotonic(), is_connected)
        for event in news:
            self._handle(event)

    def _receive(self, connection: Connection, message: ToAgent) -> None:
        match message:
            case Desired() | NewEpoch() if not self._has_lapsed(connection):
                self._own_cuts.note_return(message.epoch == self.state.epoch)
                self._handle(message)
            case Pong():
                self._retry_s, self._is_homeless = FIRST_RETRY_S, False
                self._own_cuts.note_answer()
                round_trip_s = time.monotonic() - message.sent_s
                patience_s = max(
                    3 * round_trip_s, PATIENCE_KEPT * self._answer_s, self._least_answer_s
                )
                self._answer_s = min(patience_s, LONGEST_ANSWER_S)
                self._clock_error.observe(round_trip_s, time.time(), message.now_s)
                self._note_contact(message.sent_s)
                self._handle(message)
            case Homeless(is_scout):
                self._own_cuts.note_answer()
                self._bear_with_a_relay(connection, is_scout)
            case ReadLog() if len(self._log_reads) < MOST_LOG_READS:
                task = asyncio.create_task(self._send_log(connection, message))
                self._log_reads.add(task)
                task.add_done_callback(self._log_reads.discard)
            case AskStep() if len(self._step_requests) < MOST_STEP_REQUESTS:
                task = asyncio.create_task(self._ask_step(connection, message))
                self._step_requests.add(task)
                task.add_done_callback(self._step_requests.discard)
            case CheckRack() if self._rack_check is None or self._rack_check.done():
                self._rack_check = asyncio.create_task(self._check_rack(connection, message))

    def _bear_with_a_relay(self, connection: Connection, is_scout: bool) -> None:
        """One that has no home."""
        if not self._is_homeless:
            self._is_homeless = True
            log.warning("Waiting for %s to reach a replica.", self._door)
        if self._stalls:  # what cuts the relay off may also part a job's servers
            self._stalls.note_cut(self._last_contact_s())
        if is_scout and len(self._searches) < MOST_SEARCHES:
            doors = [door for door in (*self._relays, *self._replicas) if door is not self._door]
            search = self._group.create_task(self._scout(connection, doors))
            self._searches.add(search)
            search.add_done_callback(self._searches.discard)

    async def _scout(self, connection: Connection, doors: Sequence[Door]) -> bool:
        if is_found := await any_greets(doors):
            connection.send(DoorFound())
        return is_found

    async def _leave_without_a_pass(self, connection: Connection) -> None:
        """A relay that has none may be revoked, and so ask for no scout."""
        while not connection.closed.done():
            await asyncio.sleep(random.uniform(TRY_REPLICA_S / 2, TRY_REPLICA_S))
            if not connection.has_a_pass and await self._scout(connection, self._replicas):
                connection.close("it has no fresh pass, and a replica answers")

    def _last_contact_s(self) -> float:
        return self._contact_s[1] if self._contact_s else time.monotonic()

    def _note_contact(self, pinged_s: float) -> None:
        """A replica that is out of touch closes the connection before it answers twice."""
        since_s, until_s = self._contact_s or (pinged_s, pinged_s)
        self._contact_s = since_s if pinged_s - until_s < REPLICA_SILENT_S else pinged_s, pinged_s
        if self._steps:
            self._steps.note_contact(*self._contact_s)

    async def _check_rack(self, connection: Connection, request: CheckRack) -> None:
        with suppress(OSError):  # it has no right to send probes
            if self._network:
                connection.send(await self._network.check_rack(request))

    async def _send_log(self, connection: Connection, request: ReadLog) -> None:
        with suppress(OSError):  # the replica tells its client that no answer came
            connection.send(await self._runner.read_log(request))

    async def _ask_step(self, connection: Connection, ask: AskStep) -> None:
        """A step starts only in a task that the latest accepted orders want to run."""
        name = ask.job, ask.attempt
        launch = next((it for it in self.state.launches if (it.job, it.attempt) == name), None)
        if ask.verb == "start" and launch is None:
            line = encode_problem(Problem("unavailable", "its agent has no order to run the job"))
        elif ask.verb == "start" and launch and launch.stop:
            line = encode_problem(Problem("conflict", "the job is ending"))
        elif self._steps:
            line = await self._steps.ask_step(ask)
        else:
            line = encode_problem(Problem("conflict", "its agent runs no steps"))
        connection.send(StepReply(ask.request, line))

    def _run_hook(self, name: TaskId, hook: Hook, launch: Launch | None = None) -> None:
        assert self._hooks
        self._group.create_task(self._hooks.run(name, hook, self._handle, launch))

    def _handle(self, event: Event) -> None:
        if self._ending:  # nothing can be begun any more, and the next agent will find out
            return
        if isinstance(event, TaskStarted) and self._ramp_up_s:
            loop = asyncio.get_running_loop()
            loop.call_later(self._ramp_up_s, self._handle, TaskLasted(event.task))
        if isinstance(event, TaskAtLimit) and self._connection:
            self._connection.send(Ping(time.monotonic(), self._clock_error.estimate_ms))
        for instruction in self.state.handle(event):
            match instruction:
                case Audit():
                    self._audit(instruction)
                case Status():
                    assert self._connection
                    status = self._own_cuts.added_to(instruction)
                    self._connection.send(fitted(self._with_totals(status)))
                case CheckHealth(accelerators):
                    assert self._health_check
                    self._group.create_task(self._health_check.run(accelerators, self._handle))
                case BeginHooks(launch):
                    self._run_hook(TaskId(launch.job, launch.attempt), "prolog", launch)
                case RunEpilog(name):
                    self._run_hook(name, "epilog")
                case ForgetHooks(name):
                    assert self._hooks
                    self._hooks.forget(name)
                case Leave(why):
                    assert self._connection
                    self._connection.close(why)
                case _:
                    self._runner.obey(instruction)
