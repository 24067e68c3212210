"""A server: the real agent state machine, over fake processes, a disk and a connection."""

import math
from collections.abc import Callable
from dataclasses import dataclass

from msgspec.structs import replace

from hocket.agent.core import events
from hocket.agent.core.events import Lifetime, Survivor, TaskId
from hocket.agent.core.state import AgentState
from hocket.agent.timeouts import STOPWATCH_KEPT_S
from hocket.model import messages
from hocket.model.formats import AGENT_PROTOCOL
from hocket.model.messages import Desired, Exit, FromAgent, Launch, Pong, Status, ToAgent
from hocket.scheduler.agents.sessions import Session, Sessions
from hocket.scheduler.core.recovery.reports import with_tickets_opened
from hocket.scheduler.core.state.commands import Reported
from hocket.scheduler.core.state.sealing import PUBLIC_KEYS
from hocket.scheduler.replica import Replica
from tests.scheduler.simulation.checks import Checks
from tests.scheduler.simulation.hooks import FakeHooks
from tests.scheduler.simulation.loops import Loop
from tests.scheduler.simulation.nodes import Network, Node

KILLED, CRASHED, AT_ITS_LIMIT = 137, 139, -1
LOOPS = "loops"  # the name of a job whose tasks do
SAVES = {0: "in_time", KILLED: "too_late", AT_ITS_LIMIT: "too_late"}  # or else it has failed


class Link:
    """A connection. What is sent arrives in order or never, and may outlive its sender."""

    def __init__(self, host: "Host", node: Node) -> None:
        self.heard_s = host.loop.time()
        self._host = host
        self._node = node
        self._session: Session | None = None
        self._arrives_s = {"up": 0.0, "down": 0.0}
        self._broken: set[str] = set()
        self._up(self._open)

    def tell_replica(self, message: FromAgent) -> None:
        copy = messages.FROM_AGENT.decode(AGENT_PROTOCOL.encode(message))
        self._in_session(lambda sessions, session: sessions.receive(session, copy))

    def hang_up(self) -> None:
        self._in_session(Sessions.close)

    def send(self, message: ToAgent) -> None:
        copy = messages.TO_AGENT.decode(AGENT_PROTOCOL.encode(message))
        self._down(lambda: self._host.receive(self, copy))

    def close(self) -> None:
        self._session = None
        self._down(lambda: self._host.leave(self))

    def _open(self, replica: Replica) -> None:
        self._session = replica.sessions.open(self._host.number, self) if replica.ready else None
        if self._session is None:
            self.close()

    def _in_session(self, action: Callable[[Sessions, Session], None]) -> None:
        self._up(lambda it: action(it.sessions, self._session) if self._session else None)

    def _up(self, action: Callable[[Replica], object]) -> None:
        if (delay_s := self._delay_s("up", self._host.name, self._node.name)) is not None:
            self._node.deliver(delay_s, action)

    def _down(self, action: Callable[[], None]) -> None:
        delay_s = self._delay_s("down", self._node.name, self._host.name)
        if delay_s is not None and self._node.alive:
            self._host.loop.call_later(delay_s, action)

    def _delay_s(self, way: str, source: str, destination: str) -> float | None:
        network = self._host.network
        if way in self._broken or not network.carries(source, destination):
            self._broken.add(way)
            return None
        now_s = network.timeline.now_s
        self._arrives_s[way] = max(self._arrives_s[way] + 1e-6, now_s + network.delay_s())
        return self._arrives_s[way] - now_s

    @property
    def broken(self) -> bool:
        return bool(self._broken)


@dataclass
class Process:
    launch: Launch
    version: int
    saving: bool = False
    ending: bool = False
    asked: int = 0  # the proposed stop that its shim has
    answer: events.TaskAnswered | None = None  # to that stop
    began_s: float = 0.0

    def record(self, name: TaskId, lifetime: Lifetime, exit_: Exit | None = None) -> Survivor:
        return Survivor(
            name,
            self.launch.places,
            self.version,
            exit_,
            ticket=self.launch.ticket,
            lifetime=lifetime,
            submission=self.launch.submission,
        )


class Host:
    def __init__(self, number: int, network: Network, checks: Checks) -> None:
        self.number = number
        self.name = f"server{number}"
        self._limits: dict[TaskId, tuple[int, float]] = {}  # the newest, with its version
        self.network = network
        self.loop = Loop(network.timeline)
        self.agent: AgentState | None = None
        self.processes: dict[TaskId, Process] = {}
        self.disk: dict[TaskId, Survivor] = {}
        self._table: dict[TaskId, Survivor] = {}  # the tasks that have begun since the power came
        self._power_cuts = 0
        self.hooks: FakeHooks | None = None
        self._kept_ends: list[events.KeptEnd] = []
        self.is_on, self.off_s = False, math.inf
        self._checks = checks
        self._random = network.timeline.random
        self._link: Link | None = None
        self._heard: list[Desired] = []
        self._said: list[Status] = []
        self.loop.call_later(self._random.random(), self._tick)

    def boot(self) -> None:
        if self.agent is not None:
            return
        self.is_on, self.off_s = True, math.inf
        boot = f"{self._random.getrandbits(64):x}"
        self.agent = AgentState(
            boot, self.name, 29_500, f"table {self._power_cuts}", runs_hooks=bool(self.hooks)
        )
        self._checks.agents[self.number] = self.agent.incarnation
        found = {
            name: replace(record, exit=record.exit or Exit("lost"))
            for name, record in (self._table | self.disk).items()
        }
        for name, process in self.processes.items():
            found[name] = process.record(name, Lifetime(process.began_s))
        self.agent.adopt(found.values())
        self.agent.kept_ends.keep(self._kept_ends)
        if self.hooks:
            self.hooks.hand_to_a_new_agent()

    def crash_agent(self) -> None:
        if self._link and self.network.timeline.chance(0.7):
            self._link.hang_up()
        self.agent = self._link = None
        self._checks.agents.pop(self.number, None)

    def power_off(self) -> None:
        self.agent = self._link = None
        self._checks.agents.pop(self.number, None)
        self._table.clear()
        if self.hooks:
            self.hooks.runs.clear()
        self._power_cuts += 1
        self.is_on, self.off_s = False, min(self.off_s, self.loop.time())
        for name in list(self.processes):
            process = self.processes.pop(name)
            self._checks.lost_power(self.number, process.launch)
            kept_s = (self.loop.time() - process.began_s) // STOPWATCH_KEPT_S * STOPWATCH_KEPT_S
            if kept_s and name in self.disk:
                lifetime = Lifetime(process.began_s, process.began_s + kept_s, ended_unseen=True)
                self.disk[name] = process.record(name, lifetime)

    def crash(self, name: TaskId) -> None:
        self._end(name, CRASHED)

    def hear(self, event: events.Event) -> None:
        self._handle(event)

    def replay(self) -> None:
        """Something that was once said, to or by this boot or an earlier one, arrives again."""
        if self._heard and self._link:
            self.receive(self._link, self._random.choice(self._heard))
        if self._said:
            number = self._random.randrange(len(self.network.nodes))
            late = Reported(self.number, number, self._random.choice(self._said))
            late = with_tickets_opened(late, PUBLIC_KEYS)
            self.network.nodes[number].deliver(0.0, lambda it: it.proposals.propose(late, 5.0))

    def receive(self, link: Link, message: ToAgent) -> None:
        if link is not self._link:
            return
        link.heard_s = self.loop.time()
        if isinstance(message, Desired):
            self._heard.append(message)
        if isinstance(message, Desired | Pong | messages.NewEpoch):
            self._handle(message)

    def leave(self, link: Link) -> None:
        if link is self._link:
            link.hang_up()
            self._link = None
            self._handle(events.Disconnected())

    def _tick(self) -> None:
        self.loop.call_later(messages.PING_EVERY_S, self._tick)
        link = self._link
        if link and (link.broken or self.loop.time() - link.heard_s > messages.REPLICA_SILENT_S):
            self.leave(link)
        if self.agent:
            self._link = self._link or self.network.line_to_a_relay(self)
            self._link = self._link or Link(self, self._random.choice(self.network.nodes))
            self._link.tell_replica(messages.Ping(self.loop.time()))

    def _handle(self, event: events.Event) -> None:
        if (agent := self.agent) is None:
            return
        for instruction in agent.handle(event):
            if self.hooks:
                self.hooks.obey(instruction)
            match instruction:
                case events.Audit():
                    self._checks.audited(self.number, instruction)
                case Status() if self._link:
                    self._said.append(agent.timed(instruction, self.loop.time()))
                    self._link.tell_replica(self._said[-1])
                case events.Leave() if self._link:
                    self.leave(self._link)
                case events.StartTask(launch):
                    self.loop.call_later(self._random.uniform(0, 0.3), self._spawn, agent, launch)
                case events.ApplyPlan(launch):
                    self._apply(launch)
                case events.PrepareStop() | events.CallOffStop() | events.StopTask():
                    self._stop(agent, instruction)
                case events.SetTimeLimit(name, version, float() | int() as limit_s):
                    self._set_limit(name, version, limit_s)
                case events.KeepTicket() | events.ForgetTask():
                    self._write(instruction)
        agent.validate()
        self._follow_launches(agent)

    def _write(self, order: events.KeepTicket | events.ForgetTask) -> None:
        match order:
            case events.KeepTicket(name, ticket):  # with any orders to stop, for a later agent
                if process := self.processes.get(name):
                    process.launch = replace(process.launch, ticket=ticket)
                for records in self.disk, self._table:
                    if name in records:
                        records[name] = replace(records[name], ticket=ticket)
            case events.ForgetTask(name, kept):
                self._kept_ends.append(kept)
                self.disk.pop(name, None)
                self._table.pop(name, None)

    def _follow_launches(self, agent: AgentState) -> None:
        for launch in agent.launches:
            process = self.processes.get(TaskId(launch.job, launch.attempt))
            if process and launch.save and launch.all_held and not process.saving:
                self._let_save(TaskId(launch.job, launch.attempt))
            if process and not process.ending:
                assert process.asked in (0, launch.proposed_stop), "P13: a task stays parked"

    def _stop(self, agent: AgentState, order: events.TaskInstruction) -> None:
        if not (process := self.processes.get(order.task)):
            return
        if isinstance(order, events.StopTask):
            process.ending = True
            self._checks.told_to_end.add((order.task.job, order.task.attempt))
        match order:
            case events.PrepareStop(name, stop) if stop == process.asked:
                self.loop.call_soon(self._report_answer, name)
            case events.PrepareStop(name, stop):
                process.asked, process.answer = stop, None
                self.loop.call_later(self._random.expovariate(5.0), self._answer, name, stop)
            case events.CallOffStop():
                process.asked, process.answer = 0, None
            case events.StopTask(name, save=True) if process.launch.peers[1:]:
                self.loop.call_later(self._random.expovariate(5.0), self._hold, agent, name)
            case events.StopTask(name, _, save=True):
                self._let_save(name)
            case events.StopTask(name):
                self.loop.call_later(self._random.expovariate(1.0), self._end, name, 143)

    def _spawn(self, agent: AgentState, launch: Launch) -> None:
        if agent is not self.agent:
            return
        name = TaskId(launch.job, launch.attempt)
        self._checks.started(self.number, launch)
        self.disk[name] = self._table[name] = Survivor(
            name, launch.places, launch.version, ticket=launch.ticket, submission=launch.submission
        )
        self.processes[name] = Process(launch, launch.version, began_s=self.loop.time())
        self._apply(launch)
        code = int(self.network.timeline.chance(0.1))
        self.loop.call_later(float(launch.spec.command[1]), self._end, name, code)
        if limit_s := launch.spec.time_limit_s:
            self._set_limit(name, *self._limits.get(name, (launch.limit_version, limit_s)))
        self._handle(events.TaskStarted(name, Lifetime(self.loop.time())))
        if launch.spec.name == LOOPS:
            self.loop.call_later(1.0, self._loop, name)

    def _set_limit(self, name: TaskId, version: int, limit_s: float) -> None:
        def enforce() -> None:
            if self._limits[name][0] == version:
                self._end(name, AT_ITS_LIMIT)

        self._limits[name] = max(self._limits.get(name, (0, 0.0)), (version, limit_s))
        if process := self.processes.get(name):
            left_s = process.began_s + limit_s - self.loop.time()
            self.loop.call_later(max(0.0, left_s) + process.launch.spec.grace_s, enforce)

    def _loop(self, name: TaskId) -> None:
        if process := self.processes.get(name):
            self._checks.kept_servers.looped.add((name.job, name.attempt))
            self._handle(events.TaskLooped(name))
            if not process.ending:
                self.loop.call_later(messages.PING_EVERY_S, self._loop, name)

    def _apply(self, launch: Launch) -> None:
        if process := self.processes.get(TaskId(launch.job, launch.attempt)):
            self._checks.planned(self.number, launch)
            process.version = launch.version

    def _answer(self, name: TaskId, stop: int) -> None:
        """Some decline, and some more do so later, as when a proposal lapses."""
        if not (process := self.processes.get(name)) or process.asked != stop:
            return
        declines = bool(process.answer) or self._declines()
        process.answer = events.TaskAnswered(name, stop, "it cannot save; wait" * declines)
        if not declines:
            self._checks.prepared.add((self.number, name.job, stop))
            if self._declines():
                self.loop.call_later(self._random.expovariate(2.0), self._answer, name, stop)
        self._report_answer(name)

    def _declines(self) -> bool:
        chance = self.network.decline_chance
        return chance > 0 and self.network.timeline.chance(chance)

    def _report_answer(self, name: TaskId) -> None:
        if (process := self.processes.get(name)) and process.answer:
            self._handle(process.answer)

    def _hold(self, agent: AgentState, name: TaskId) -> None:
        if agent is self.agent and name in self.processes:
            self._handle(events.TaskHeld(name))

    def _let_save(self, name: TaskId) -> None:
        """Now and then its save fails, or it ignores the signal and is killed."""
        if process := self.processes.get(name):
            process.saving = True
            code = self._random.choice([0, 0, 0, 0, 255, KILLED])
            self.loop.call_later(self._random.expovariate(1.0), self._end, name, code)

    def _end(self, name: TaskId, code: int) -> None:
        if process := self.processes.pop(name, None):
            self._checks.exited(
                self.number, process.launch, failed=code in (1, CRASHED, AT_ITS_LIMIT)
            )
            if code == AT_ITS_LIMIT:
                self._checks.out_of_time.add((name.job, name.attempt))
            exit_ = Exit("time_limit") if code == AT_ITS_LIMIT else Exit("exited", code)
            if process.saving:
                exit_ = replace(exit_, save=SAVES.get(code, "failed"), checkpoint_changed=not code)
            elif code == 0:
                self._checks.completed(process.launch)
            lifetime = Lifetime(process.began_s, self.loop.time())
            self.disk[name] = process.record(name, lifetime, exit_)
            self._handle(events.TaskGone(name, exit_, lifetime))
