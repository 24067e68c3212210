"""P15, as the log shows it: no job is placed while something should hold it back.

What should is worked out from the commands and their answers, and not from the scheduler's records
of holds and dependencies.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable
from copy import deepcopy

from msgspec.structs import replace

from hocket.model.api import Acknowledgement, Done
from hocket.model.arrays import element_id, parse_array, split_id
from hocket.model.dependencies import parse_dependencies
from hocket.model.messages import Launch
from hocket.model.spec import JobSpec
from hocket.scheduler.core.state import commands, elements, parts
from hocket.scheduler.core.state.commands import Command, Result
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.state import State
from tests.scheduler.invariants import on_unheard_servers


def jobs_of(job: str, spec: JobSpec) -> list[str]:
    """The elements of an array, or else the job itself."""
    if spec.array is None or "_" in job:
        return [job]
    return [element_id(job, index) for index in parse_array(spec.array).indices]


def held_by_a_restore(state: State, command: Command | None) -> list[str]:
    """Of the jobs that an operator's release names. It then ends no other hold."""
    if not isinstance(command, commands.Release) or command.by_user:
        return []
    named = (it for it in every_job(state) if command.job in (it.id, split_id(it.id)[0]))
    if (job := state.jobs.get(command.job)) and job.spec.part:
        named = parts.of(state, job) if job.starts_with or not job.spec.part.index else [job]
    return [job.id for job in named if "restore" in job.holds]


def every_job(state: State) -> list[Job]:
    """With the waiting elements that have no records."""
    arrays = map(state.jobs.__getitem__, state.arrays)
    unmade = (element_id(array.id, index) for array in arrays for index in array.progress.unmade)
    return [*state.jobs.values(), *(elements.shown(state, job) for job in unmade)]


class Waits:
    def __init__(self, state: State, counts: Counter[str]) -> None:
        self._state, self._counts = state, counts
        self._specs: dict[str, JobSpec] = {}  # as they should be now
        self._holders: defaultdict[str, set[str]] = defaultdict(set)
        self._cancelled: set[str] = set()
        self._may_be_cancelled: set[str] = set()  # by an order that a restore forgot
        self._no_age_before_s: dict[str, float] = {}
        self._attempts: Counter[str] = Counter()
        self._ends_a_restore = False  # whether the command is a release that would
        self._before: dict[str, str] = {}  # each job's state
        self.demoted: set[str] = set()  # jobs that the last command may have cost their promise
        self.extended: list[str] = []  # the running jobs that it gave a longer limit

    def copy(self) -> "Waits":
        shared = self._state, self._counts, *self._specs.values()
        return deepcopy(self, {id(each): each for each in shared})

    def going_on_with(self, state: State, later: "Waits") -> "Waits":
        """The cancellation of a placed job comes back with its ticket."""
        self._state = state
        self._may_be_cancelled |= later._cancelled | later._may_be_cancelled
        return self

    def may_be_cancelled(self, job: str) -> None:
        self._may_be_cancelled.add(job)

    def before(self, command: Command | None) -> None:
        self.demoted, self.extended = set(), []
        self._ends_a_restore = bool(held_by_a_restore(self._state, command))
        if isinstance(command, commands.Update | commands.Cancel) and command.job in self._specs:
            reached = self._reached(command.job)
            if isinstance(command, commands.Update):
                reached = self._with_its_parts(command.job) or reached
            self._before = {job: self._shown(job).state for job in reached}

    def after(self, command: Command | None, result: Result) -> None:
        now_s = self._state.ledger.uptime_s
        match command, result:
            case commands.Submit(user, _, spec), Acknowledgement(job, False):
                self._specs.update(dict.fromkeys([job, *jobs_of(job, spec)], spec))
                self._holders[job] = {user} if spec.hold else set()
                self._specs |= {str(int(job) + it.part.index): it for it in command.parts}
            case commands.PutOnHold(job, by), Done():
                self._holders[job].add(by)
                self._counts["holds"] += 1
            case commands.Release(job, by, by_user), Done() if not self._ends_a_restore:
                named = [it for it in self._with_its_parts(job) if self._holders[it]] or [job]
                for it in named:
                    self._holders[it] = self._holders[it] - {by} if by_user else set()
                reached = (it for one in named for it in self._reached(one))
                waiting = (it for it in reached if not self._shown(it).is_placed)
                self._no_age_before_s.update(dict.fromkeys(waiting, now_s))
            case commands.Cancel(_, _, only), None | Done():
                pending = ("queued", "held")
                self._cancelled |= {j for j, s in self._before.items() if not only or s in pending}
            case commands.Update() as update, Done():
                self._updated(update)
        self._note_adoptions()
        self._check_limits()
        for placed in self._state.placed():
            may_be_new = isinstance(command, commands.Decided) or not placed.restored
            if may_be_new and placed.attempt > self._attempts[placed.id]:
                self._attempts[placed.id] = placed.attempt
                self._check_placed(placed)

    def _note_adoptions(self) -> None:
        """An attempt that comes back was checked when it was placed, and brings its terms."""
        for job in filter(None, map(self._state.jobs.get, self._state.changes.replaced)):
            is_adopted = job.restored and job.attempt > self._attempts[job.id]
            if is_adopted or (job.recovered.from_ticket and job.id not in self._specs):
                self._attempts[job.id], self._specs[job.id] = job.attempt, job.spec
                self._holders[job.id] = set()
                if job.recovered.from_ticket:
                    self._may_be_cancelled.add(job.id)

    def started(self, launch: Launch, alive: Iterable[Launch]) -> None:
        if launch.spec.array and (limit := parse_array(launch.spec.array).limit):
            running = {other.job for other in alive if other.key == launch.key}
            assert len(running) <= limit, "P15: an array runs more than its limit"

    def at_rest(self) -> None:
        for name, spec in self._specs.items():
            job, parts = self._shown(name), [self._shown(it) for it in jobs_of(name, spec)]
            if job.array:
                ended = Counter(part.state for part in parts)
                assert elements.counts(self._state, job) == ended, "P15: an array's counts"
                assert job.state != "succeeded" or set(ended) == {"succeeded"}, (
                    "P15: an array's end"
                )
                self._counts["elements"] += len(parts)
            elif job.state == "cancelled" and name not in self._cancelled | self._may_be_cancelled:
                assert not self._dependencies_met(spec), "P1: a job was cancelled for no reason"
                assert "never be met" in job.reason, "P15: a job was not told why it ended"
                self._counts["never met"] += 1

    def _updated(self, update: commands.Update) -> None:
        change = update.change
        waiting = [job for job, state in self._before.items() if state in ("queued", "held")]
        named = self._before if self._specs[update.job].part else [update.job] * (not waiting)
        running = [job for job in named if self._before.get(job) in ("starting", "running")]
        for job in running:
            assert change.priority is change.name is None, "P9: a job was updated after its start"
            old = self._specs[job]
            self._specs[job] = replace(old, time_limit_s=change.time_limit_s)
            if (change.time_limit_s or 0) > (old.time_limit_s or math.inf):
                self.extended.append(job)
        if running and not waiting:
            return
        assert waiting, "P9: a job was updated after its start"
        self._counts["updates"] += 1
        for job in waiting:
            old = self._specs[job]
            priority = old.priority if change.priority is None else change.priority
            limit_s = change.time_limit_s or old.time_limit_s
            self._specs[job] = replace(old, priority=priority, time_limit_s=limit_s)
            if asks_more := priority > old.priority or (limit_s or 0) > (
                old.time_limit_s or math.inf
            ):
                self._no_age_before_s[job] = self._state.ledger.uptime_s
            if asks_more or priority < old.priority:
                self.demoted.add(job)

    def _check_limits(self) -> None:
        jobs = [*self._state.placed(), *self._state.by_state["queued"].values()]
        names = {job.id for job in jobs} - on_unheard_servers(self._state)
        for array, count in Counter(split_id(name)[0] for name in names if "_" in name).items():
            limit = parse_array(self._specs[array].array or "").limit
            assert count <= (limit or count), "P15: an array runs more than its limit, or may"

    def _check_placed(self, job: Job) -> None:
        spec, array = self._specs[job.id], split_id(job.id)[0]
        assert job.id not in self._cancelled, "P9: a cancelled job was placed"
        assert not self._holders[job.id] | self._holders[array], "P15: a held job was placed"
        assert self._dependencies_met(spec), "P15: a job was placed before its dependencies"
        asked = spec.priority, spec.time_limit_s
        assert (job.spec.priority, job.spec.time_limit_s) == asked, "P9: an update was lost"
        awaited = parse_dependencies(spec.dependency) if spec.dependency else ()
        ends_s = [self._shown(one.job).finished_uptime_s for one in awaited]
        since_s = max([self._no_age_before_s.get(job.id, 0.0), *ends_s])
        assert job.request.submit_s >= since_s, "P14: a job gathered age outside the queue"
        self._counts["dependencies met"] += bool(awaited)

    def _dependencies_met(self, spec: JobSpec) -> bool:
        for after, name in parse_dependencies(spec.dependency) if spec.dependency else ():
            parts = [self._shown(job) for job in jobs_of(name, self._specs[name])]
            succeeded = all(part.state == "succeeded" for part in parts)
            wanted = {"afterok": succeeded, "afternotok": not succeeded, "afterany": True}[after]
            if not (wanted and all(part.is_finished for part in parts)):
                return False
        return True

    def _with_its_parts(self, job: str) -> list[str]:
        """The unfinished parts of the set that has this number, if one has."""
        names = part.jobs(job) if (part := self._specs[job].part) and not part.index else ()
        return [it for it in names if it in self._specs and not self._shown(it).is_finished]

    def _reached(self, job: str) -> list[str]:
        return jobs_of(job, self._specs[job])

    def _shown(self, job: str) -> Job:
        return elements.shown(self._state, job)
