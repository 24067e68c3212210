"""The agent's decisions: events in, instructions out, with no I/O and no clock.

model/messages.py has the protocol. The promises rest on three rules here.

*No task starts twice.* A task is remembered from the order to start it until an accepted `Desired`
omits it. Every later `Desired` omits it too, and every earlier one is rejected as old. A restarted
agent remembers nothing, so it obeys nothing until the log has recorded which tasks it found. It
does not offer that list while there are processes that it cannot account for.

*No slot holds two jobs.* A task holds its slots until it is proven gone, whatever the scheduler
believes.

*No old order is obeyed.* The *floor* is the newest (epoch, position) accepted. A replica that sends
anything older is behind or deposed, so the agent moves to another.
"""

from bisect import insort
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from operator import attrgetter

from msgspec.structs import replace

from hocket.agent.core.events import (
    ApplyPlan,
    Audit,
    AuditedLaunch,
    CallOffStart,
    CallOffStop,
    CheckHealth,
    Disconnected,
    EndsRead,
    Event,
    ForgetTask,
    GiveUpOnPeers,
    HookEnded,
    Instruction,
    KeepTicket,
    KeptEnd,
    Leave,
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
    TaskAnswered,
    TaskEvent,
    TaskGone,
    TaskHeld,
    TaskId,
    TaskLooped,
    TaskObjects,
    TaskPutOff,
    TaskStalled,
    TaskStarted,
    TaskTimes,
    TaskTookLimit,
    TaskWarns,
    Unaccounted,
    Unready,
)
from hocket.agent.core.health import Health
from hocket.agent.core.hooks import Hooks
from hocket.agent.core.kept_ends import KeptEnds
from hocket.agent.core.ramp_up import RampUp
from hocket.model.messages import (
    MAX_OBJECTION_LETTERS,
    MAX_RELEASED,
    MAX_TASKS,
    RELEASED_ATTEMPTS,
    Desired,
    EndStamp,
    Exit,
    Launch,
    Meeting,
    NewEpoch,
    PlacedPart,
    Pong,
    Status,
    TaskStatus,
)
from hocket.model.resources import SEATS, UNMEASURED, Machine
from hocket.model.spec import as_line
from hocket.model.use import Consumed

HANDED_BACK = Exit("unstarted", detail="the last few jobs there failed at once")
ENDS_UNREAD = "its disk has yet to say what it ran before the restore"
SHUTTING_DOWN = "it is shutting down"


@dataclass(slots=True)
class _Task:
    slots: tuple[int, ...]
    version: int
    exit: Exit | None = None
    meeting: Meeting | None = None
    ticket: bytes = b""
    submission: bytes = b""
    starting: bool = False
    listed: bool = True  # in the status; a task that is starting is not, except in an inventory
    planned: bool = True  # false until this boot has applied a plan to it
    is_known: bool = (
        False  # to the log at or since registering, which else may have taken it for lost
    )
    was_unhealthy: bool = False  # by some report of its exit
    called_off: bool = False
    settled_peers: Sequence[int] = ()  # of which its shim has been told
    may_await_peers: bool = True  # until this boot has let it begin
    stopping: bool = False
    looped: bool = False
    ungated: bool = False
    stalled_s: float = 0.0
    saving: bool = False  # it was stopped with time to save, which a plain stop cuts short
    held: bool = False
    adopted: bool = False  # until this boot has told its shim of the trainer and the proposed stop
    trainer: str | None = None  # of which its shim has been told
    parts: tuple[PlacedPart, ...] = ()  # likewise
    limit_version: int = 1  # likewise
    proposed_stop: int = 0  # likewise
    answer: TaskAnswered | None = None  # to that stop
    taken_limit: int = 0  # the version that its shim is known to have
    save_stall_s: float = 0.0
    expected_run_s: float = 0.0
    saved_run_s: float = 0.0
    objection: str | None = None
    warning: str | None = None
    lifetime: Lifetime | None = None
    consumed: Consumed | None = None  # once it has ended

    @property
    def is_cpu_job(self) -> bool:
        return self.slots[0] in SEATS

    @property
    def has_ended_its_job(self) -> bool:
        """If so the job will not run again. Of a job of several servers, no one of them knows."""
        if not ((end := self.exit) and end.is_success):
            return False
        return not (end.cut_short or end.requeue or end.signalled or self.meeting)

    def takes_papers(self, launch: Launch) -> bool:
        """Returns whether its ticket has changed."""
        self.submission = launch.submission or self.submission
        if launch.ticket == self.ticket or (self.starting and not self.exit):
            return False
        self.ticket = launch.ticket
        return True

    def status(self, name: TaskId) -> TaskStatus:
        """While it runs."""
        return TaskStatus(
            name.job,
            name.attempt,
            starting=self.starting,
            stalled_s=self.stalled_s,
            looped=self.looped,
            ungated=self.ungated,
            held=self.held,
            limit_version=self.taken_limit if self.taken_limit > 1 else 0,
            save_stall_s=self.save_stall_s,
            expected_run_s=self.expected_run_s,
            saved_run_s=self.saved_run_s,
            answered_stop=self.answer.stop if self.answer else 0,
            declined=as_line(self.answer.declined, MAX_OBJECTION_LETTERS) if self.answer else "",
            objection=self.objection and as_line(self.objection, MAX_OBJECTION_LETTERS),
            warning=self.warning and as_line(self.warning, MAX_OBJECTION_LETTERS),
        )


def _is_alone(launch: Launch) -> bool:
    return len(launch.peers) == 1 and not launch.spec.part


def _timed(task: TaskStatus, lifetime: Lifetime | None, now_s: float) -> TaskStatus:
    if lifetime is None:
        return task
    until_s = now_s if lifetime.ended_s is None else lifetime.ended_s
    ran_s, ago_s = max(0.0, until_s - lifetime.began_s), max(0.0, now_s - until_s)
    if lifetime.is_only_its_end:
        return replace(task, ended_ago_s=ago_s)
    return replace(task, ran_s=ran_s, ended_ago_s=ago_s, ended_unseen=lifetime.ended_unseen)


class AgentState:
    def __init__(
        self,
        boot: str,
        address: str,
        first_port: int,
        launch_table: str = "",
        checks_health: bool = False,
        ramps_up: bool = False,
        machine: Machine = UNMEASURED,
        runs_hooks: bool = False,
    ) -> None:
        """`boot` must be random, and never the same for two runs of an agent."""
        self.epoch = 0
        self.position = 0
        self._boot = boot
        self._registrations = 0
        self._address = address
        self._first_port = first_port
        self._launch_table = launch_table
        self._machine = machine
        self._unready = self._unaccounted = ""
        self._lacks_a_gpu = self._is_shutting_down = False
        self._health = Health(checks_health)
        self.hooks = Hooks(runs_hooks)
        self._ramp_ups = RampUp(ramps_up), RampUp(ramps_up)  # for trainings, and for CPU jobs
        self._desired: Desired | None = None  # the last accepted by this incarnation
        self._replaces: str | None = None  # none until this connection has brought a `Desired`
        self._in_the_log: set[TaskId] = set()  # the tasks of that `Desired`
        self._since: EndStamp | None = None  # of that too
        self._first_job = 0  # likewise
        self._sent: Status | None = None  # on this connection
        self._tasks: dict[TaskId, _Task] = {}
        self._released: list[TaskStatus] = []  # by attempt
        self._untold_attempt = 0
        self.kept_ends = KeptEnds()

    def shut_down(self) -> None:
        """From now on it starts nothing, and hands back what has not begun.

        Its epilogs wait for no scheduler, since no later agent would run them.
        """
        self._is_shutting_down, self.hooks.may_drain = True, False

    def adopt(self, survivors: Iterable[Survivor]) -> None:
        """Takes over the tasks of an earlier agent. Call it before the first event."""
        for found in survivors:
            self._tasks[found.task] = _Task(
                found.slots,
                found.version,
                found.exit,
                found.meeting,
                found.ticket,
                found.submission,
                planned=False,
                adopted=True,
                stalled_s=found.stalled_s,
                lifetime=found.lifetime,
            )
            if found.exit and found.exit.cause != "lost":
                self._health.hear(TaskGone(found.task, found.exit))

    def note_begun(self, names: Iterable[TaskId]) -> None:
        """Remembers the begun tasks of released jobs, in case their backup is restored again."""
        for name in names:
            if name.attempt > RELEASED_ATTEMPTS:
                insort(self._released, TaskStatus(*name), key=attrgetter("attempt"))
            if len(self._released) > MAX_RELEASED:
                self._untold_attempt = max(self._untold_attempt, self._released.pop(0).attempt)

    @property
    def incarnation(self) -> str:
        return f"{self._boot}.{self._registrations}"

    @property
    def registered(self) -> bool:
        return self._desired is not None

    @property
    def launches(self) -> tuple[Launch, ...]:
        return self._desired.launches if self._desired else ()

    @property
    def runs_a_task(self) -> bool:
        return any(task.exit is None for task in self._tasks.values())

    def handle(self, event: Event) -> list[Instruction]:
        instructions: list[Instruction] = []
        if not (isinstance(event, TaskGone) and self._is_beside_trainings(event.task)):
            self._health.hear(event)
        for ramp_up in self._ramp_ups:
            ramp_up.hear(event)
        match event:
            case Pong() | NewEpoch():
                return self._hear_epoch(event.epoch)
            case Desired():
                instructions += self._hear_desired(event)
            case Disconnected():
                self._replaces = self._sent = None
            case _ if isinstance(event, TaskEvent):
                self._hear_of_task(event)
            case Unready() | Unaccounted():
                self._hear_of_trouble(event)
            case EndsRead(ends):
                self.kept_ends.recall(ends)
            case HookEnded():
                self.hooks.hear(event)
        return [*instructions, *self._act(), *self._report()]

    def _act(self) -> Iterator[Instruction]:
        if self._desired is not None:
            yield from self._reconcile(self._desired)
            if self._health.begin_check():
                yield CheckHealth(self._desired.accelerators)
        elif self._is_shutting_down:
            running = {name for name, task in self._tasks.items() if task.exit is None}
            yield from self.hooks.clear_up("", lambda it: it not in running, lambda _: False)

    def timed(self, status: Status, now_s: float) -> Status:
        """A status with its tasks' times, as of this moment of the boot clock."""

        def lifetime_of(task: TaskStatus) -> Lifetime | None:
            name = TaskId(task.job, task.attempt)
            known = self._tasks.get(name) or self.kept_ends.by_task.get(name)
            return known.lifetime if known else None

        tasks, ended = (
            tuple(_timed(task, lifetime_of(task), now_s) for task in some)
            for some in (status.tasks, status.ended)
        )
        return replace(status, tasks=tasks, ended=ended)

    def with_totals(self, status: Status, measured: Iterable[tuple[str, int, Consumed]]) -> Status:
        """A status with what its ended tasks have used, which is also kept for a restore."""
        consumed = list(measured)
        for job, attempt, totals in consumed:
            if task := self._tasks.get(TaskId(job, attempt)):
                task.consumed = totals
        for name in (TaskId(it.job, it.attempt) for it in status.ended):
            if (end := self.kept_ends.by_task.get(name)) and end.consumed:
                consumed.append((*name, end.consumed))
        return replace(status, consumed=tuple(consumed[:MAX_TASKS])) if consumed else status

    def validate(self) -> None:
        held = [slot for task in self._tasks.values() if not task.exit for slot in task.slots]
        assert len(held) == len(set(held)), "a slot holds two tasks"
        assert all(task.listed or self.registered for task in self._tasks.values())

    def _is_beside_trainings(self, name: TaskId) -> bool:
        """If so no health check follows it, since one may slow them."""
        return self._tasks[name].is_cpu_job and bool(self._desired and self._desired.accelerators)

    def _hear_of_trouble(self, event: Unready | Unaccounted) -> None:
        if isinstance(event, Unready):
            self._unready, self._lacks_a_gpu = event.why, event.lacks_a_gpu
        else:
            self._unaccounted = event.what

    def _hear_of_task(self, event: TaskEvent) -> None:
        match event:
            case TaskStarted(name, lifetime):
                self._tasks[name].lifetime = lifetime
                self._tasks[name].starting, self._tasks[name].listed = False, True
            case TaskPutOff(name):
                del self._tasks[name]
            case TaskLooped(name, ungated) if name in self._tasks:
                self._tasks[name].looped, self._tasks[name].ungated = True, ungated
            case TaskStalled(name, stalled_s) if name in self._tasks:
                self._tasks[name].stalled_s = stalled_s
            case TaskHeld(name):
                self._tasks[name].held = True
            case TaskAnswered(name, stop) if stop and stop == self._tasks[name].proposed_stop:
                self._tasks[name].answer = event
            case TaskTimes(name, stall_s, run_s, saved_run_s):
                self._tasks[name].save_stall_s, self._tasks[name].expected_run_s = stall_s, run_s
                self._tasks[name].saved_run_s = saved_run_s
            case TaskTookLimit(name, version):
                self._tasks[name].taken_limit = version
            case TaskObjects(name, why):
                self._tasks[name].objection = why
            case TaskWarns(name, warning):
                self._tasks[name].warning = warning
            case TaskGone(name, exit, lifetime):
                self._tasks[name].lifetime = lifetime
                self._tasks[name].exit, self._tasks[name].listed = exit, True

    def _hear_epoch(self, epoch: int) -> list[Instruction]:
        if epoch < self.epoch:
            why = f"its epoch {epoch} is older than {self.epoch}"
            return [Audit("reject", self.incarnation, epoch, None, why=why), Leave(why)]
        if epoch > self.epoch and self.registered:
            self.epoch, self.position = epoch, 0  # a restore takes the position back
            return [Audit("accept", self.incarnation, epoch, None)]
        return []

    def _hear_desired(self, desired: Desired) -> list[Instruction]:
        stamp, floor = (desired.epoch, desired.position), (self.epoch, self.position)
        if stamp < floor:
            why = f"its epoch and position {stamp} are older than {floor}"
            return [self._audit(desired, desired.launches, why), Leave(why)]
        self._replaces = desired.incarnation
        self._in_the_log = {TaskId(launch.job, launch.attempt) for launch in desired.launches}
        self._since, self._first_job = desired.since, desired.first_job
        if desired.incarnation == self.incarnation:
            self.epoch, self.position = stamp
            self._desired = desired
            return self._judge_versions(desired)
        for name, task in self._tasks.items():
            is_listed = name in self._in_the_log or name.job in desired.spared
            task.is_known = is_listed or desired.since is not None
        audit = self._audit(desired, desired.launches, "it is meant for another incarnation")
        if self.registered:
            self.epoch, self.position = stamp
            self._register_again()
        return [audit]

    def _register_again(self) -> None:
        self._registrations += 1
        self._desired = None
        for task in self._tasks.values():
            task.listed = True

    def _judge_versions(self, desired: Desired) -> list[Instruction]:
        current = [launch for launch in desired.launches if not self._is_outdated(launch)]
        outdated = [launch for launch in desired.launches if self._is_outdated(launch)]
        audits: list[Instruction] = [self._audit(desired, current)]
        if outdated:
            audits.append(self._audit(desired, outdated, "a newer plan is in force"))
        return audits

    def _is_outdated(self, launch: Launch) -> bool:
        task = self._tasks.get(TaskId(launch.job, launch.attempt))
        return task is not None and launch.version < task.version

    def _audit(self, desired: Desired, launches: Iterable[Launch], objection: str = "") -> Audit:
        audited = tuple(
            AuditedLaunch(
                one.job, one.attempt, one.version, one.plan.turns, one.stop, one.save, one.standby
            )
            for one in launches
        )
        stamp = self.incarnation, desired.epoch, desired.position
        return Audit("reject" if objection else "accept", *stamp, audited, objection)

    def _reconcile(self, desired: Desired) -> Iterator[Instruction]:
        launches = {TaskId(launch.job, launch.attempt): launch for launch in desired.launches}
        for name, task in list(self._tasks.items()):
            task.is_known |= (is_wanted := name in launches or name.job in desired.spared)
            if name in launches and task.takes_papers(launches[name]):
                yield KeepTicket(name, task.ticket)
            if task.exit and not (is_wanted or self._health.holds_back(name)):
                yield self._forget(name, task, task.exit)
            elif not task.exit and not task.starting:
                yield from self._steer(name, task, launches.get(name), name.job in desired.spared)
            elif not (task.exit or task.called_off) and name in launches and launches[name].stop:
                task.called_off = True
                yield CallOffStart(name)

        def is_over(name: TaskId) -> bool:
            if task := self._tasks.get(name):
                return task.exit is not None
            return name not in launches or launches[name].stop

        yield from self.hooks.clear_up(desired.noted_hook, is_over, self._health.holds_back)
        self.hooks.look_afresh()
        yield from self._start_what_may(desired, launches)
        yield from self.hooks.clear_up(desired.noted_hook, is_over, self._health.holds_back)

    def _start_what_may(
        self, desired: Desired, launches: dict[TaskId, Launch]
    ) -> Iterator[Instruction]:
        waiting = {name for name, it in launches.items() if not (it.stop or name in self._tasks)}
        for ramp_up in self._ramp_ups:
            ramp_up.keep_only(waiting)
        for name, launch in launches.items():
            if name in self._tasks:
                continue
            ramp_up = self._ramp_ups[not launch.slots]
            if launch.stop or self._is_shutting_down:
                end = Exit("unstarted", detail=SHUTTING_DOWN * self._is_shutting_down)
                self._tasks[name] = _Task(launch.places, launch.version, end)
            elif ramp_up.hands_back and _is_alone(launch):
                self._tasks[name] = _Task(launch.places, launch.version, HANDED_BACK)
                yield self._audit(desired, [launch], HANDED_BACK.detail)
            elif not self.hooks.has_passed(name):
                yield from self.hooks.prepare(name, launch) if self._has_room(launch) else ()
            elif self._has_room(launch):
                if not self._is_admitted(launch):
                    ramp_up.admit(name)
                if launch.standby or not self._is_admitted(launch):
                    continue
                ramp_up.note_start(name)
                self._tasks[name] = _Task(
                    launch.places,
                    launch.version,
                    meeting=launch.meeting,
                    ticket=launch.ticket,
                    submission=launch.submission,
                    starting=True,
                    listed=False,
                    trainer=launch.spec.trainer,
                    parts=launch.parts,
                    limit_version=launch.limit_version,
                    taken_limit=launch.limit_version,
                )
                self.note_begun([name])
                self.kept_ends.drop(name)  # an earlier site's, of the same number
                yield StartTask(launch)

    def _forget(self, name: TaskId, task: _Task, end: Exit) -> ForgetTask:
        del self._tasks[name]
        floor, unconfirmed = (self.epoch, self.position), not task.is_known
        submission = b"" if task.has_ended_its_job else task.submission
        end = replace(end, unhealthy=task.was_unhealthy)
        kept = KeptEnd(
            name, end, task.lifetime, task.ticket, floor, submission, unconfirmed, task.consumed
        )
        self.kept_ends.keep([kept])
        self._ramp_ups[task.is_cpu_job].forget(name, task.stopping or task.called_off)
        return ForgetTask(name, kept)

    def _steer(
        self, name: TaskId, task: _Task, launch: Launch | None, spared: bool
    ) -> Iterator[Instruction]:
        if launch and task.may_await_peers and launch.peers[1:] and not launch.awaits_peers:
            task.may_await_peers = False
            yield LetBegin(name)
        may_wait_in_vain = launch.lost_peers and not launch.stop if launch else spared
        if may_wait_in_vain and task.may_await_peers and task.meeting:
            task.may_await_peers = False
            yield GiveUpOnPeers(name)
        if launch and launch.settled_peers != task.settled_peers:
            task.settled_peers = launch.settled_peers
            yield PassOverPeers(launch)
        if launch and launch.parts != task.parts:
            task.parts = launch.parts
            yield ListParts(name, launch.parts)
        least_version = task.version + 1 if task.planned else task.version
        if launch and launch.version >= least_version:
            task.version, task.planned = launch.version, True
            yield ApplyPlan(launch)
        if launch and launch.limit_version > task.limit_version:
            task.limit_version = launch.limit_version
            yield SetTimeLimit(name, launch.limit_version, launch.spec.time_limit_s)
        unwanted = launch.must_end if launch else not spared
        if not (unwanted or task.stopping):
            yield from self._propose(name, task, launch)
        save = bool(launch and launch.save)
        if unwanted and (not task.stopping or (task.saving and not save)):
            task.stopping, task.saving = True, save
            if task.meeting and not launch:
                yield GiveUpOnPeers(name)
            why = "the scheduler says so" if launch else "it is an orphan"
            yield StopTask(name, why, save, bool(launch and launch.evicted))

    def _propose(self, name: TaskId, task: _Task, launch: Launch | None) -> Iterator[Instruction]:
        """Passes on the trainer's name and the proposed stop, where they have changed."""
        trainer = launch.spec.trainer if launch else task.trainer
        stop = launch.proposed_stop if launch else 0
        may_differ = task.adopted and (not launch or launch.spec.stoppable)
        task.adopted = False
        if trainer != task.trainer or (may_differ and launch):
            task.trainer = trainer
            yield NameTrainer(name, trainer)
        if (may_differ and not stop) or task.proposed_stop not in (0, stop):
            yield CallOffStop(name)
        if stop != task.proposed_stop:
            task.proposed_stop, task.answer = stop, None
            if stop:
                yield PrepareStop(name, stop)

    def _is_ready(self, launch: Launch) -> bool:
        """Whether the order to start it would be carried out at once."""
        has_passed = self.hooks.has_passed(TaskId(launch.job, launch.attempt))
        return has_passed and self._has_room(launch) and self._is_admitted(launch)

    def _is_admitted(self, launch: Launch) -> bool:
        admitted = self._ramp_ups[not launch.slots].admitted
        return not _is_alone(launch) or TaskId(launch.job, launch.attempt) in admitted

    def _has_room(self, launch: Launch) -> bool:
        return not self._health.problem and all(
            task.exit or (name.job != launch.job and set(task.slots).isdisjoint(launch.places))
            for name, task in self._tasks.items()
        )

    def _status_at_end(self, name: TaskId, task: _Task, exit: Exit) -> TaskStatus:
        """A task that only serves steps leaves well even if they have crashed."""
        follows = task.meeting and task.meeting.follows
        has_finished = exit.is_success and not (exit.cut_short or follows)
        if self._health.holds_back(name):
            return TaskStatus(*name, success=exit if has_finished else None)
        is_broken = (self._health.has_failed or self._lacks_a_gpu) and not has_finished
        told = replace(exit, unhealthy=is_broken and exit.cause != "unstarted")
        task.was_unhealthy |= told.unhealthy
        return TaskStatus(*name, told)

    def _with_tickets(self, status: Status) -> Status:
        """Those that the log may lack. After a restore that is all of them, and the kept ends."""

        def with_its_own(task: TaskStatus) -> TaskStatus:
            name = TaskId(task.job, task.attempt)
            is_due = self._since is not None or name not in self._in_the_log
            return replace(task, ticket=self._tasks[name].ticket) if is_due else task

        if self._since is not None and self.kept_ends.are_unread:
            return replace(status, incomplete=True, problem=ENDS_UNREAD, check=None)
        if self._since is not None:
            present = {name: (it.ticket, it.submission) for name, it in self._tasks.items()}
            page = self.kept_ends.page(self._since, self._first_job, self._in_the_log, present)
            ended = tuple(
                TaskStatus(*it.task, it.exit, ticket=it.ticket, unconfirmed=it.unconfirmed)
                for it in page.ends
            )
            status = replace(status, since=self._since, ended=ended, next_page=page.next_page)
            status = replace(status, submissions=page.submissions)
        tasks = status.tasks if status.next_page else tuple(map(with_its_own, status.tasks))
        return replace(status, tasks=tasks)

    def _report(self) -> list[Status]:
        if self._replaces is None:
            return []
        tasks = tuple(
            self._status_at_end(name, task, task.exit) if task.exit else task.status(name)
            for name, task in self._tasks.items()
            if task.listed
        )
        unready = SHUTTING_DOWN if self._is_shutting_down else self._unready
        standby = () if unready else (one for one in self.launches if one.standby)
        status = Status(
            self.incarnation,
            self._replaces,
            self._address,
            self._first_port,
            tasks,
            launch_table=self._launch_table,
            problem=as_line(self._unaccounted or unready or self._health.problem),
            check=None if self._unaccounted or unready else self._health.check,
            sick=self._health.is_sick,
            incomplete=bool(self._unaccounted),
            released=() if self.registered else tuple(self._released),
            untold_attempt=0 if self.registered else self._untold_attempt,
            machine=UNMEASURED if self.registered else self._machine,
            ready=tuple(TaskStatus(it.job, it.attempt) for it in standby if self._is_ready(it)),
        )
        if self.hooks.problem and not self._unaccounted:
            status = replace(status, problem=self.hooks.problem, check="hook")
            status = replace(status, refused=self.hooks.refused)
        if not self.registered:
            status = self._with_tickets(status)
        if status == self._sent:
            return []
        self._sent = status
        return [status]
