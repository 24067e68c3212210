"""The pure state with the agents' own state machines, whose tasks end when a test says so."""

from msgspec.structs import replace

from hocket.agent.core import events
from hocket.agent.core.events import Lifetime, Survivor, TaskId
from hocket.agent.core.state import AgentState
from hocket.agent.core.status_size import fitted
from hocket.model.formats import AGENT_PROTOCOL
from hocket.model.messages import FROM_AGENT, Exit, Status
from hocket.model.spec import JobSpec, new_key
from hocket.scheduler.core.recovery.reports import with_tickets_opened
from hocket.scheduler.core.servers import presence
from hocket.scheduler.core.servers.replaced_machines import _COUNT
from hocket.scheduler.core.state import commands, snapshot
from hocket.scheduler.core.state.sealing import PUBLIC_KEYS
from tests.scheduler.core.driver import FOUR_SERVERS, OK, WHOLE, Driver
from tests.scheduler.invariants import loaded

TOLD = Exit("exited", 143, cut_short="told")


class Site(Driver):
    """Agents that are `away` hear and say nothing. A task that is told to stop ends at once."""

    runs_hooks = False
    each_consumes = None  # task

    def __init__(self, cluster=FOUR_SERVERS):
        super().__init__(cluster)
        self.keys = PUBLIC_KEYS
        self.agents, self.away, self.statuses = {}, set(), {}
        self.alive: dict[tuple[int, TaskId], float] = {}  # by server and task, when it began
        self.starts: list[tuple[int, TaskId]] = []
        for number in range(cluster.servers):
            self.boot(number)
        self.settle()

    @property
    def date_s(self):
        return self.now_s + self.clock_error_s

    def boot(self, number):
        """On a machine with an empty disk."""
        self.alive = {each: at_s for each, at_s in self.alive.items() if each[0] != number}
        boot = f"at{len(self.entries)}"
        self.agents[number] = AgentState(
            boot, f"host{number}", 9000, launch_table=boot, runs_hooks=self.runs_hooks
        )
        self.statuses.pop(number, None)

    def reboot(self, number):
        """With its disk. Its tasks must have ended."""
        old = self.agents[number]
        self.boot(number)
        self.agents[number].kept_ends = old.kept_ends
        self.agents[number].adopt(
            Survivor(name, it.slots, 0, it.exit, 0.0, None, it.ticket, it.lifetime, it.submission)
            for name, it in old._tasks.items()
        )

    def settle(self):
        position = None
        while position != (position := len(self.entries)):
            for number in self.agents.keys() - self.away:
                if number < len(self.state.servers):
                    self._exchange(number)

    def start(self, spec: JobSpec, *servers, slots=WHOLE, key=None):
        job = self.submit(spec, key or new_key(self.state.ledger.restored_s))
        if not spec.array:
            self.launch(job, *servers, slots=slots)
        return job

    def launch(self, job, *servers, slots=WHOLE):
        self.place(job, *servers, slots=slots)
        self.settle()

    def end(self, job, end=OK, on=None):
        for number, name in list(self.alive):
            if name.job == job and on in (None, number):
                self._end(number, name, end)
        self.settle()

    def back_up(self):
        return list(snapshot.encode(self.state)), self.now_s

    def restore(self, backup, away=(), keeps_marks=True):
        """The uptime goes back. The date does not, nor do the marks on the replicas' disks."""
        self.wait(1)
        known = self.state.ledger.revoked_ms.items() if keeps_marks else ()
        marks = {name: ms for name, ms in known if name == _COUNT or name.endswith("-pool")}
        date_s, self.away = self.date_s, set(away)
        self.state, self.now_s = loaded(backup[0]), backup[1]
        self.clock_error_s, self.epoch = date_s - self.now_s, int(date_s)
        self._turns.clear()
        self.do(
            commands.Restored(int(date_s), epoch=self.state.ledger.epoch), commands.Revoke(marks)
        )
        self.wait(1)
        self.settle()

    def hear(self, *servers):
        self.away -= set(servers)
        self.settle()

    def fence(self, number):
        self.away.add(number)
        super().fence(number)
        self.settle()

    def charged_s(self, user="alice"):
        account = self.state.ledger.accounts.get(user)
        return sum(it.accelerator_s + it.core_s for it in account.spent.values()) if account else 0

    def _exchange(self, number):
        self._handle(number, presence.desired(self.state, number, self.keys))
        status = (agent := self.agents[number]).timed(self.statuses[number], self.date_s)
        ended = (it for it in status.tasks if it.exit and self.each_consumes)
        measured = [(it.job, it.attempt, self.each_consumes) for it in ended]
        status = fitted(agent.with_totals(status, measured))
        status = FROM_AGENT.decode(AGENT_PROTOCOL.encode(status))
        if presence.is_accepted(self.state, report := commands.Reported(number, 0, status)):
            self.do(with_tickets_opened(report, self.keys))

    def _handle(self, number, event):
        orders = self.agents[number].handle(event)
        self.statuses.update((number, order) for order in orders if isinstance(order, Status))
        for order in orders:
            self._obey(number, order)
        self.agents[number].validate()

    def _obey(self, number, order):
        match order:
            case events.StartTask(launch):
                name = TaskId(launch.job, launch.attempt)
                assert (number, name) not in self.starts, "P2: a task started twice"
                self.starts.append((number, name))
                self.alive[number, name] = self.date_s
                self._handle(number, events.TaskStarted(name, Lifetime(self.date_s)))
            case events.StopTask(name, _, save):
                saved = replace(OK, save="in_time", checkpoint_changed=True)
                self._end(number, name, saved if save else TOLD)
            case events.PrepareStop(name, stop):
                self._handle(number, events.TaskAnswered(name, stop, ""))

    def _end(self, number, name, end):
        lifetime = Lifetime(self.alive.pop((number, name)), self.date_s)
        self._handle(number, events.TaskGone(name, end, lifetime))
