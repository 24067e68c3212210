"""How records leave the state for the history, and expire there. See `history_marks`."""

from collections import Counter
from collections.abc import Iterator, Mapping
from itertools import count, islice

from msgspec.structs import replace

from hocket.model.api import Done
from hocket.scheduler.core.jobs import readings
from hocket.scheduler.core.jobs.admission import credible_date_s, is_history_behind
from hocket.scheduler.core.state import audit
from hocket.scheduler.core.state.commands import (
    Announced,
    GiveUpHistory,
    Recounted,
    RegainHistory,
    Stored,
)
from hocket.scheduler.core.state.history_marks import (
    READING_S,
    HistoryMarks,
    KeyDates,
    Link,
    Mark,
    Reading,
)
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.state import State

KEPT_S = 366 * 86_400.0
MARKS = 366  # in that time
GAP_S = 10.0  # that the uptime lacks


def unstored(state: State) -> Iterator[tuple[int, Job | Reading]]:
    """The records that may leave the state, in order, with their serials.

    A job stays until all that wait for it have been told of its end.
    """
    marks, finished = state.ledger.history, iter(state.finished)
    for serial in count(marks.head.link.serial + 1):
        if serial in marks.readings:
            yield serial, marks.readings[serial]
        elif (job_id := next(finished, None)) and job_id not in state.dependents:
            yield serial, state.jobs[job_id]
        else:
            return


def last_serial(state: State) -> int:
    marks = state.ledger.history
    return marks.head.link.serial + len(state.finished) + len(marks.readings)


def unstored_at(state: State, serial: int) -> Job | Reading | None:
    """This record, if it is in the state."""
    marks = state.ledger.history
    if not marks.head.link.serial < serial <= last_serial(state):
        return None
    place = serial - marks.head.link.serial - 1 - sum(each < serial for each in marks.readings)
    return marks.readings.get(serial) or state.jobs[next(islice(state.finished, place, None))]


def note_announced(state: State, command: Announced) -> None:
    if command.announcements.round == state.ledger.announcements.round + 1:
        state.ledger.announcements = command.announcements


def drop_stored(state: State, command: Stored) -> None:
    marks, last, now_s = state.ledger.history, command.link.serial, state.ledger.uptime_s
    head = marks.head
    records = dict(islice(unstored(state), max(0, last - head.link.serial)))
    if last not in records:
        return
    for array in sorted(state.arrays) if is_history_behind(state) else ():
        state.follow_up(state.jobs[array])
    dates_s, ended = list[float](), Counter(head.ended)
    for serial, job in records.items():
        if isinstance(job, Job):
            state.forget(job)
            ended[job.state] += not job.array
            if dropped := dropped_elements(state, job):
                ended["cancelled"] += dropped
            dates_s += _note_key(state, job, serial)
    state.changes.side_effects += len(records)
    day_s = KEPT_S / MARKS
    is_same_day = head.uptime_s // day_s == now_s // day_s
    is_kept = is_first_of_all(state) or _is_first_after_a_fork(marks)
    days = marks.days[:-1] if is_same_day and not is_kept else marks.days
    kept = {serial: one for serial, one in marks.readings.items() if serial > last}
    days += (Mark(command.link, now_s, head.keys.including(dates_s), dict(ended)),)
    state.ledger.history = replace(marks, days=days, readings=kept, uncounted=uncounted(state))


def uncounted(state: State) -> int | None:
    return state.ledger.history.last_uncounted


def recount(state: State, command: Recounted) -> None:
    def amended(mark: Mark) -> Mark:
        more = sum(count for serial, count in command.dropped.items() if serial <= mark.link.serial)
        return replace(
            mark, ended={**mark.ended, "cancelled": mark.ended.get("cancelled", 0) + more}
        )

    if (marks := state.ledger.history).last_uncounted == command.last:
        marks = replace(marks, days=tuple(map(amended, marks.days)), expired=amended(marks.expired))
        state.ledger.history = replace(marks, uncounted=command.first - 1)


def is_first_of_all(state: State) -> bool:
    """Whether the head's mark is. It tells this site's records from another's."""
    marks = state.ledger.history
    return len(marks.days) == 1 and not marks.expired.link.serial


def _is_first_after_a_fork(marks: HistoryMarks) -> bool:
    """Whether the head's mark is. It tells this history's records from a forgotten one's."""
    before = (marks.expired, *marks.days[:-1])[-1]
    return any(before.link.serial <= fork < marks.head.link.serial for fork in marks.forks)


def dropped_elements(state: State, job: Job) -> int:
    """They have no records, so they are counted with their array's."""
    return job.array.dropped_count if job.array else 0


def _note_key(state: State, job: Job, serial: int) -> list[float]:
    """Returns its date, if that is credible."""
    if job.is_element:  # its array has the key
        return []
    account = state.ledger.accounts[job.user]
    account.last_stored = serial
    if (date_s := credible_date_s(state, job.key)) is None:
        account.kept_keys.add(job.key)
        return []
    account.stored_until_s = max(account.stored_until_s, date_s)
    return [date_s]


def note_fork(state: State) -> None:
    marks = state.ledger.history
    state.ledger.history = replace(marks, forks=(*marks.forks, last_serial(state)))


def give_up(state: State, command: GiveUpHistory) -> Done:
    marks, last = state.ledger.history, command.last
    holes = {last: command.rest} | marks.holes
    state.ledger.history = replace(marks, holes=holes, lost_keys=marks.head.keys)
    return Done(f"The history goes on without {last - holes[last].serial:,} of its records.")


def regain(state: State, command: RegainHistory) -> None:
    marks = state.ledger.history
    holes = holes_after(marks.holes, command)
    lost_keys = marks.lost_keys if holes else KeyDates()
    state.ledger.history = replace(marks, holes=holes, lost_keys=lost_keys)


def holes_after(holes: Mapping[int, Link], command: RegainHistory) -> dict[int, Link]:
    left = dict(holes)
    if (old := left.pop(command.last, None)) and command.rest:
        left[command.last] = max(old, command.rest, key=lambda link: link.serial)
    return left


def expire(state: State) -> None:
    ledger, marks = state.ledger, state.ledger.history
    while marks.days and marks.days[0].uptime_s <= ledger.uptime_s - KEPT_S:
        deleted = marks.expired.link.serial
        marks = replace(marks, days=marks.days[1:], expired=marks.days[0], deleted=deleted)
        last = marks.expired.link.serial
        marks = replace(marks, corrected={n: s for n, s in marks.corrected.items() if n > last})
    ledger.history = marks


def read_usage(state: State) -> None:
    """Before the first entry of each hour does anything. The audit log may not wait so long."""
    ledger = state.ledger
    if ledger.at_s // READING_S != ledger.history.hour:
        _read(state, ledger.at_s)
    elif audit.wants_a_record(ledger.history):
        _add(state, Reading(ledger.at_s, ledger.uptime_s, {}, has_usage=False))


def read_before_a_gap(state: State, next_s: float) -> None:
    """The date jumps to that one. What the log has counted so far was not used in between."""
    ledger = state.ledger
    is_a_gap = next_s - ledger.date_s > GAP_S and next_s // READING_S > ledger.history.hour
    if is_a_gap and ledger.accounts:
        _read(state, ledger.date_s)


def _read(state: State, at_s: float) -> None:
    ledger = state.ledger
    corrections = tuple(it for _, it in sorted(ledger.corrections.items()))
    spent = readings.spent_so_far(state)
    serial = _add(state, Reading(at_s, ledger.uptime_s, spent, corrections=corrections))
    marks = ledger.history
    if corrections:
        earliest_s = min(it.since_s for it in corrections)
        marks = replace(marks, corrected=marks.corrected | {serial: earliest_s})
    ledger.history = replace(marks, hour=int(at_s // READING_S))
    ledger.corrections = {}


def _add(state: State, reading: Reading) -> int:
    """With the changes that wait for the audit log. Returns its serial."""
    marks, serial = state.ledger.history, last_serial(state) + 1
    reading = replace(reading, changes=marks.changes, changed_in=marks.changed_in)
    marks = replace(marks, changes=(), changed_in=serial if marks.changes else marks.changed_in)
    state.ledger.history = replace(marks, readings=marks.readings | {serial: reading})
    return serial
