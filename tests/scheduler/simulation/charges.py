"""What is booked, against how long each task really ran.

If a task's record reached the log, its charge is right within a second. If none did, it is charged
until its server was found silent, or the outage before that began. The rest is booked if its fenced
server brings the record. What is booked never falls, and no job is said to have ended while a task
of it still ran.
"""

import math
from collections import Counter
from dataclasses import dataclass

from hocket.scheduler.core.state.commands import (
    Attached,
    Detached,
    Fence,
    Progressed,
    Reported,
    Restored,
    RollCalled,
)
from tests.scheduler.simulation.nodes import START_S

PROMISED_S, ROUNDING_S = 1.0, 1e-3
OUTAGE_S = 4.9  # a longer gap between two entries may count as one


@dataclass
class _Life:
    """By the simulation's true time."""

    began_s: float = math.inf
    ended_s: float = math.inf
    heard_s: float = math.inf  # when the log last learned that it ran
    silent_s: float = math.inf  # at the earliest, when its server was then found silent
    size: int = 0  # its accelerators, or else its cores
    width: int = 0  # of its attempt
    has_record: bool = False
    booked_s: float | None = None  # if it was its attempt's only task, and was fenced
    paid_s: tuple[float, float] | None = None  # at least and at most, until its record comes
    was_cut_off: bool = False  # by a loss of power


class Charges:
    def __init__(self, timeline, counts: Counter[str]) -> None:
        self._timeline, self._counts = timeline, counts
        self._lives: dict[tuple[int, str, int], _Life] = {}  # by server, job and attempt
        self._placed_s: dict[tuple[str, int], float] = {}  # at the earliest
        self._guessed: dict[
            tuple[str, int], int
        ] = {}  # sizes, booked after a restore with no record
        self._entries_s = 0.0, 0.0  # when the last two were written
        self._has_true_dates = True
        self._dated_s, self._outage_s = math.inf, 0.0  # the latter since the last roll call
        self._early_s: dict[float, float] = {}  # by when an entry was written: its date's error

    def began(self, server, launch) -> None:
        life = self._life(server, launch.job, launch.attempt)
        life.began_s, life.width = self._timeline.now_s, len(launch.peers)
        life.size = len(launch.slots) or launch.spec.cores or 1

    def ended(self, server, launch, was_cut_off=False) -> None:
        life = self._life(server, launch.job, launch.attempt)
        life.ended_s, life.was_cut_off = min(life.ended_s, self._timeline.now_s), was_cut_off

    def written(self, entry) -> None:
        self._entries_s = earliest_s, latest_s = self._entries_s[1], self._timeline.now_s
        is_true = earliest_s - ROUNDING_S <= entry.at_s - START_S <= latest_s + ROUNDING_S
        self._has_true_dates &= is_true
        gap_s, self._dated_s = entry.at_s - self._dated_s, entry.at_s
        self._outage_s += gap_s if gap_s > OUTAGE_S else 0.0
        if entry.at_s in self._timeline.early_s:
            self._early_s[latest_s] = self._timeline.early_s[entry.at_s]

    def before(self, state) -> None:
        self._jobs = {job.id: job for job in state.placed()}
        self._servers = list(state.servers)
        self._unfinished = {job.id for job in state.jobs.values() if not job.is_finished}
        self._all_jobs = dict(state.jobs) if state.ledger.restored_s else {}
        self._booked, self._late_s = _booked(state), _late_s(state)
        self._totals_s = {job.id: _total_s(job) for job in state.jobs.values() if job.attempt}

    def after(self, state, command) -> None:
        booked = _booked(state)
        assert all(booked[key] >= was for key, was in self._booked.items()), "usage: it fell"
        for job in state.placed():
            self._placed_s.setdefault((job.id, job.attempt), self._entries_s[0])
        self._note_silences(state, command)
        for number, server in enumerate(state.servers) if isinstance(command, Restored) else ():
            for task in server.tasks:
                self._life(number, task.job, task.attempt).has_record = False
        if isinstance(command, Fence) and self._servers[command.server].unheard:
            for (number, *_), life in self._lives.items():  # no ticket is taken from there
                life.has_record &= number != command.server
        if isinstance(command, Reported) and command.server in state.changes.servers:
            self._note_report(command)
            self._check_late_records(state, command)
        self._check_late_hours(state, command)
        self._note_bulk(state, command)
        adopted = {it for it in state.changes.replaced if self._was_adopted(state.jobs.get(it))}
        only_marks = isinstance(command, Restored) and not any(it.departed for it in self._servers)
        assert not only_marks or booked == self._booked, "usage: a restore booked some"
        for name in () if only_marks else adopted:
            self._check_adoption(self._all_jobs.get(name), state.jobs[name])
        for name in self._jobs.keys() & set(state.changes.ended) - adopted:
            charged_s = self._check_booking(old := self._jobs[name], state.jobs[name])
            self._note_fenced(state, old, charged_s)
            number, *others = old.placement.servers
            if not others and state.servers[number].fenced is not None:
                self._life(number, name, old.attempt).booked_s = charged_s

    def _note_silences(self, state, command) -> None:
        for number, (old, new) in enumerate(zip(self._servers, state.servers, strict=False)):
            for task in old.tasks if old.replica is not None and new.replica is None else ():
                silent_s = self._entries_s[0] - self._outage_s * isinstance(command, Detached)
                self._life(number, task.job, task.attempt).silent_s = silent_s
        if isinstance(command, RollCalled):
            self._outage_s = 0.0

    def _was_adopted(self, job) -> bool:
        old = job and self._all_jobs.get(job.id)
        is_back = job and (job.restored or job.recovered.found)
        return bool(is_back and _known(job) > (_known(old) if old else (0, True)))

    def _check_adoption(self, old, job) -> None:
        """All the attempts that have ended since the log last knew the job are booked at once."""
        attempts = range(_unbooked(old) if old else 1, _unbooked(job))
        own = [(n, it) for (_, name, n), it in self._lives.items() if name == job.id and it.size]
        lives = [(attempt, life) for attempt, life in own if attempt in attempts]
        recorded = Counter(attempt for attempt, life in lives if life.has_record)
        if len(recorded) < len(attempts) or any(recorded[n] < it.width for n, it in lives):
            return  # a task with no record has no bound that a restore keeps
        charged_s = _total_s(job) - (_total_s(old) if old else 0.0)
        bounds = [[it.size * each for each in self._bounds_s(job, it)] for _, it in lives]
        least_s, most_s = (sum(each[side] for each in bounds) for side in (0, 1))
        if old and (size := self._guessed.get(guessed := (old.id, old.attempt))):
            most_s += size * self._longest_s(guessed)  # the ticket may have a higher guess
        assert least_s - 10 * ROUNDING_S <= charged_s <= most_s + 10 * ROUNDING_S, (
            f"usage: adopted {job.id} is charged {charged_s:.2f} for {least_s:.2f} to {most_s:.2f}"
        )
        self._counts["adopted charges"] += bool(lives)

    def _life(self, server, job, attempt) -> _Life:
        return self._lives.setdefault((server, job, attempt), _Life())

    def _note_report(self, command) -> None:
        held = {(task.job, task.attempt) for task in self._servers[command.server].tasks}
        gone = {  # as by a fence, after which its record comes too late
            (job.id, job.attempt)
            for job in self._jobs.values()
            if any(row.exit and row.server == command.server for row in job.latest.rows)
        }
        held |= {(ticket.job, ticket.attempt) for ticket in command.tickets} - gone
        for seen in (*command.status.tasks, *command.status.ended):
            if (seen.job, seen.attempt) in held:
                self._note_task(command.server, seen)

    def _note_task(self, server, seen) -> None:
        life = self._life(server, seen.job, seen.attempt)
        life.has_record = bool(seen.exit) and seen.ran_s is not None
        life.heard_s = life.heard_s if seen.exit else self._timeline.now_s

    def _note_bulk(self, state, command) -> None:
        """A server that returns says that all its started tasks still run."""
        if not isinstance(command, Progressed | Attached) or any(state.changes.results.values()):
            return
        self._counts[f"{type(command).__name__} commands"] += 1
        if isinstance(command, Attached):
            for number in command.servers:
                for task in state.servers[number].tasks:
                    if state.row_of(task).started:
                        self._life(number, task.job, task.attempt).heard_s = self._timeline.now_s
            return
        for steps in command.steps:
            for number, report in zip(steps.servers, steps.reports, strict=False):
                task = (server := self._servers[number]).task_of(steps.job)
                if task and task.attempt == steps.attempt and server.replica == command.holder:
                    self._note_task(number, report.seen)

    def _check_late_records(self, state, command) -> None:
        number = command.server
        is_back = state.servers[number].fenced is None and self._servers[number].fenced is not None
        for seen in command.status.tasks if is_back and not state.ledger.restored_s else ():
            life, job = self._life(number, seen.job, seen.attempt), state.jobs.get(seen.job)
            if life.booked_s is None or not (seen.exit and seen.ran_s and job) or job.is_finished:
                continue
            paid_s = life.booked_s + (_total_s(job) - self._totals_s[job.id]) / life.size
            ran_s = life.ended_s - life.began_s
            least_s, most_s = ran_s - PROMISED_S * life.was_cut_off, max(ran_s, life.booked_s)
            assert least_s - ROUNDING_S <= paid_s <= most_s + ROUNDING_S, (
                f"usage: job {job.id} has paid {paid_s:.2f} s for a fenced task of {ran_s:.2f}"
            )
            self._counts["late records"] += 1
            self._counts["late records that raised a charge"] += paid_s > life.booked_s
            life.booked_s = None

    def _note_fenced(self, state, job, charged_s) -> None:
        """What each task with no record can have paid, given the bounds of the others."""
        lives = {n: self._life(n, job.id, job.attempt) for n in job.placement.servers}
        bounds = {n: self._bounds_s(job, life) for n, life in lives.items()}
        for number, life in lives.items():
            if life.size and not life.has_record and state.servers[number].state == "fenced":
                others = [it for n, it in bounds.items() if n != number]
                least_s = max(bounds[number][0], charged_s - sum(most for _, most in others))
                life.paid_s = least_s, charged_s - sum(least for least, _ in others)

    def _check_late_hours(self, state, command) -> None:
        """A user pays once for what the records of a finished job's fenced tasks add."""
        least_s = most_s = 0.0
        if isinstance(command, Reported) and command.server in state.changes.servers:
            number, status = command.server, command.status
            is_back = state.servers[number].incarnation != self._servers[number].incarnation
            for seen in (*status.ended, *status.tasks) if is_back else ():
                life = self._life(number, seen.job, seen.attempt)
                paid_s, life.paid_s = life.paid_s, None
                if paid_s and seen.ran_s and seen.job not in self._unfinished:
                    ran_s = min(life.ended_s, self._timeline.now_s) - life.began_s
                    told_s = ran_s - PROMISED_S * life.was_cut_off if seen.exit else 0.0
                    least_s += life.size * max(0.0, told_s - paid_s[1])
                    most_s += life.size * max(0.0, ran_s - paid_s[0])
        if not state.ledger.restored_s:
            late_s = _late_s(state) - self._late_s
            assert least_s - 10 * ROUNDING_S <= late_s <= most_s + 10 * ROUNDING_S, (
                f"usage: late hours rose by {late_s:.2f} s for {least_s:.2f} to {most_s:.2f}"
            )
            self._counts["late hours that were due"] += least_s > 0

    def _check_booking(self, old, job) -> float:
        lives = [self._life(server, old.id, old.attempt) for server in old.placement.servers]
        size = (old.accelerators or old.cores) / len(lives)
        booked_s = job.totals.accelerator_s + job.totals.core_s
        charged_s = (booked_s - old.totals.accelerator_s - old.totals.core_s) / size
        least_s, most_s = map(sum, zip(*(self._bounds_s(old, it) for it in lives), strict=True))
        assert least_s - ROUNDING_S <= charged_s <= most_s + ROUNDING_S, (
            f"usage: job {job.id} is charged {charged_s:.2f} s for {least_s:.2f} to {most_s:.2f}"
        )
        if job.restored and not all(life.has_record for life in lives):
            self._guessed[old.id, old.attempt] = old.accelerators or old.cores
        self._counts["tasks with no record"] += sum(
            life.began_s < math.inf and not life.has_record for life in lives
        )
        ends_s = [life.ended_s for life in lives if life.began_s < math.inf]
        if job.finished_s and ends_s and self._has_true_dates:
            late_s = job.finished_s - START_S - max(ends_s)
            since_its_end = (error for at_s, error in self._early_s.items() if at_s >= max(ends_s))
            is_late = late_s + max([0.0, *since_its_end]) >= -ROUNDING_S
            assert is_late, f"usage: job {job.id} ran on after the date of its end"
            if all(life.has_record and not life.was_cut_off for life in lives):
                self._counts["dated ends"] += 1
                self._counts["ends dated over 1 s late"] += late_s > PROMISED_S
        return charged_s

    def _longest_s(self, attempt) -> float:
        since_s = self._timeline.now_s - self._placed_s.get(attempt, 0.0)
        return since_s if self._has_true_dates else math.inf

    def _bounds_s(self, job, life: _Life) -> tuple[float, float]:
        if life.has_record:
            ran_s = life.ended_s - life.began_s
            return ran_s - PROMISED_S * life.was_cut_off, ran_s
        if not self._has_true_dates:
            return 0.0, math.inf
        most_s = self._longest_s((job.id, job.attempt))
        if job.restored or life.heard_s == math.inf:
            return 0.0, most_s
        known_s = min(life.ended_s, life.silent_s if life.silent_s > life.heard_s else life.heard_s)
        return max(0.0, known_s - life.heard_s - PROMISED_S), most_s


def _known(job) -> tuple[int, bool]:
    """Its latest attempt, and whether that has been placed in the log."""
    found = job.recovered.found
    return (found.ticket.attempt, False) if found else (job.attempt, True)


def _unbooked(job) -> int:
    attempt, was_placed = _known(job)
    return attempt + (was_placed and not job.is_placed)


def _total_s(job) -> float:
    return job.totals.accelerator_s + job.totals.core_s


def _late_s(state) -> float:
    accounts = state.ledger.accounts.values()
    return sum(it.late_s + it.late_core_s for account in accounts for it in account.spent.values())


def _booked(state) -> Counter:
    return Counter(
        {
            (user, tenant): spent.accelerator_s + spent.core_s
            for user, account in state.ledger.accounts.items()
            for tenant, spent in account.spent.items()
        }
    )
