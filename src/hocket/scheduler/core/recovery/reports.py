"""What an agent tells after a restore, before it registers.

The server's `Gap` goes to its agent, which answers with the exits that it has kept since then, a
page at a time, and with the tasks that it still has. Each comes with its ticket, and with its job's
submission if the backup lacks that. The last page is the registration, so a server counts as
unheard until it has told everything. A fence ends only the wait for that: the server is asked when
it is back. `unopened_tickets` has it asked again if a key was lacking.

    a task's attempt is        then
    placed in the log          it gets the exit, and any orders to stop that were forgotten
    later than the log's       it is *found*, and `adoption` makes it the job's latest
    the log's, taken for lost  likewise, if a fence did that and the restore still holds its job
    of no job in the log       `revival` first makes that job, if the backup was too early for it
    any other                  the log knows how its job ended, and ends it if it was released since

A live task with no ticket, as release 0.4 started them, remains an orphan. It is spared, and its
server takes nothing new until it has ended.
"""

from itertools import product

from msgspec.structs import replace

from hocket.model import words
from hocket.model.arrays import split_id
from hocket.model.messages import RELEASED_ATTEMPTS, Status, TaskStatus
from hocket.scheduler.core.attempts import late_evidence, late_tickets
from hocket.scheduler.core.jobs import arrays
from hocket.scheduler.core.recovery import adoption, releases, revival, unopened_tickets
from hocket.scheduler.core.servers import presence, replaced_machines
from hocket.scheduler.core.state import tickets
from hocket.scheduler.core.state.commands import Reported
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.recovery import Gap
from hocket.scheduler.core.state.sealing import Keys, key_name
from hocket.scheduler.core.state.state import State
from hocket.scheduler.core.state.tickets import Sighting, Ticket


def with_tickets_opened(command: Reported, keys: Keys) -> Reported:
    """A replica does this before the report enters the log."""
    status = command.status
    sealed = (task.ticket for task in (*status.ended, *status.tasks) if task.ticket)
    found = tuple(filter(None, (tickets.opened(each, keys) for each in sealed)))
    named = ((it.job, it.attempt, key_name(it.ticket)) for it in (*status.ended, *status.tasks))
    unopened = tuple(each for each in named if each[2] not in ("", *keys.names))
    live, ended = (
        tuple(replace(it, ticket=b"") for it in some) for some in (status.tasks, status.ended)
    )
    pairs = (
        (tickets.opened(a, keys), tickets.opened_submission(b, keys)) for a, b in status.submissions
    )
    whole = tuple((ticket, submission) for ticket, submission in pairs if ticket and submission)
    emptied = ((b"", b""),) * len(whole)  # `why_a_rival` asks whether there were any
    status = replace(status, tasks=live, ended=ended, submissions=emptied)
    return replace(command, status=status, tickets=found, submissions=whole, unopened=unopened)


def report(state: State, command: Reported) -> None:
    number, status = command.server, command.status
    if not presence.is_accepted(state, command):
        return
    is_new = status.incarnation != state.servers[number].incarnation and not status.incomplete
    if is_new and replaced_machines.took_over_unknown(state, command):
        presence.ask_a_successor(state, command)
        return
    if is_new:
        late_evidence.note_records(state, number, status)
    if gap := state.servers[number].gap if is_new else None:
        if not (gap.is_awaited or gap.is_late) and _ran_before_the_restore(state, command):
            first = state.ledger.recovery.first_added or 0
            adoption.await_added(state, range(first, len(state.servers)))
        _take_in(state, command, gap := replace(gap, is_awaited=True))
        if status.next_page:
            server = replace(state.servers[number], gap=replace(gap, since=status.next_page))
            state.put_server(number, server)
            return
    for each in (*status.tasks, *status.released) if state.ledger.restored_s else ():
        arrays.recorded(state, each.job)
    if state.servers[number].spared:
        _note_ends_of_the_spared(state, command)
    if is_new:
        releases.note_released(state, number, status)
    before = state.servers[number]
    presence.report(state, command)
    if gap and gap.is_late and before.fenced is not None:
        _spare_only_what_is_found(state, number)
    if is_new:
        _end_what_has_finished(state, number, status)
        unopened_tickets.ask_again(state, number)
        late_evidence.await_no_more(state, number)
        late_tickets.forget_if_all_have_told(state)


def _note_ends_of_the_spared(state: State, command: Reported) -> None:
    number, status = command.server, command.status
    for task in status.tasks:
        if task.exit:
            adoption.note_exit(state, number, _sighting(state, command, task))
    server, listed = state.servers[number], {task.job for task in status.tasks}
    is_silent = server.replica is None
    gone_s = server.heard_after_s if is_silent else state.ledger.uptime_s - status.age_s
    for job_id in () if status.incomplete else server.spared:
        if job_id not in listed:
            adoption.note_dropped(state, number, job_id, gone_s)


def _ran_before_the_restore(state: State, command: Reported) -> bool:
    """So it is no new server, and nor may the others be that were added with it."""
    restored_s = state.ledger.restored_s
    return any(it.server == command.server and it.placed_s < restored_s for it in command.tickets)


def _spare_only_what_is_found(state: State, number: int) -> None:
    """The log has taken a fenced server's other tasks for gone, and may have run them again."""
    server = state.servers[number]
    spared = tuple(
        it for it in server.spared if it in state.jobs and state.jobs[it].recovered.found
    )
    state.put_server(number, replace(server, spared=spared))


def _end_what_has_finished(state: State, number: int, status: Status) -> None:
    """Runs that a forgotten release began, of jobs that had finished by this later backup."""
    server = state.servers[number]
    released = {task.job for task in status.tasks if task.attempt > RELEASED_ATTEMPTS}
    if over := [job for job in server.spared if job in released and _has_finished(state, job)]:
        spared = tuple(job for job in server.spared if job not in over)
        state.put_server(number, replace(server, spared=spared))
        where = f"{words.listing(over)} on {state.server_name(number)}"
        state.changes.notes.append(f"Ending {where}, which the backup has as finished.")


def _has_finished(state: State, job_id: str) -> bool:
    if job := state.jobs.get(job_id):
        return job.is_finished
    name, ledger = split_id(job_id)[0], state.ledger
    return name.isdecimal() and int(name) < ledger.next_job and not ledger.recovery.lacks(int(name))


def _take_in(state: State, command: Reported, gap: Gap) -> None:
    number, status = command.server, command.status
    state.put_server(number, replace(state.servers[number], gap=gap))
    numbers = _numbers_of(state, number)
    for each in numbers:
        state.put_server(each, replace(state.servers[each], connected_s=state.ledger.uptime_s))
    unopened_tickets.note(state, command, gap)
    for shown, submission in command.submissions:
        if shown.server in numbers and (
            arrays.recorded(state, shown.job) or revival.revive(state, shown, gap)
        ):
            revival.make_whole(state, submission)
    own = {(it.job, it.attempt): it for it in command.tickets if it.server in numbers}
    for seen in (*status.ended, *status.tasks):
        if ticket := own.get((seen.job, seen.attempt)):
            _note_ticket(
                state, ticket, replace(_sighting(state, command, seen), seat=ticket.seat), gap
            )
    for each, seen in product(numbers, (*status.ended, *status.tasks)):
        task = state.servers[each].task_of(seen.job)
        if task and seen.exit and task.attempt == seen.attempt:
            if (sighting := _sighting(state, command, seen)).may_be_fenced:
                job = state.jobs[task.job]
                unheard = job.recovered.is_unconfirmed or sighting.task.unconfirmed
                state.put_job(job.with_recovered(may_be_fenced=True, is_unconfirmed=unheard))
            if seen in status.ended:
                presence.note_task(state, task, seen, status.age_s, sighting.consumed)


def _numbers_of(state: State, number: int) -> list[int]:
    """A server that is moved gets a new number, and keeps its disk."""
    numbers = [number]
    while (former := state.servers[numbers[-1]].former) is not None:
        numbers.append(former)
    return numbers


def _note_ticket(state: State, ticket: Ticket, sighting: Sighting, gap: Gap) -> None:
    late_tickets.note(state, ticket, sighting)
    job = arrays.recorded(state, ticket.job) or revival.revive(state, ticket, gap)
    if job is None or job.is_finished or (job.user, job.key) != (ticket.user, ticket.key):
        return
    if job.is_placed and job.attempt == ticket.attempt:
        adoption.catch_up(state, job, ticket)
        if gap.is_late and sighting.task.exit and _was_fenced(job, ticket.server):
            adoption.note_found(state, state.jobs[job.id], ticket, sighting, gap)
    elif (job.restored or job.may_have_run) and _is_news(job, ticket, sighting):
        adoption.note_found(state, job, ticket, sighting, gap)


def _was_fenced(job: Job, number: int) -> bool:
    rows = map(job.latest.rows.__getitem__, job.latest.lost_peers)
    return any(row.server == number for row in rows)


def _is_news(job: Job, ticket: Ticket, sighting: Sighting) -> bool:
    told = job.recovered.told
    was_guessed = told is not None and ticket.server not in told and bool(sighting.task.exit)
    return job.attempt < ticket.attempt or (job.attempt == ticket.attempt and was_guessed)


def _sighting(state: State, command: Reported, task: TaskStatus) -> Sighting:
    """A server must be off to be fenced, and then has a new launch table."""
    status, server = command.status, state.servers[command.server]
    has_rebooted = server.unheard and server.backup_table != status.launch_table
    uptime_s = state.ledger.uptime_s - status.age_s
    if has_rebooted and task.exit and task in status.tasks:  # so it is no kept end
        task = replace(task, unconfirmed=True)
    may_be_fenced, consumed = has_rebooted or task.unconfirmed, presence.consumed_by(status, task)
    at_s = state.ledger.at_s - status.age_s
    return Sighting(task, uptime_s, may_be_fenced=may_be_fenced, consumed=consumed, at_s=at_s)
