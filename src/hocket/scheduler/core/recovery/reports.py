"""What an agent tells after a restore, before it registers.

The server's `Gap` goes to its agent, which answers with the exits that it has kept since then, a
page at a time, and with the tasks that it still has. Each comes with its ticket, and with its job's
submission if the backup lacks that. The last page is the registration, so a server counts as
unheard until it has told everything.

    a task's attempt is        then
    placed in the log          it gets the exit, and any orders to stop that were forgotten
    later than the log's       it is *found*, and `adoption` makes it the job's latest
    of no job in the log       `revival` first makes that job, if the backup was too early for it
    any other                  the log knows how its job ended, and ends it if it was released since

A live task with no ticket, as release 0.4 started them, remains an orphan. It is spared, and its
server takes nothing new until it has ended.
"""

from msgspec.structs import replace

from hocket.model import words
from hocket.model.arrays import split_id
from hocket.model.messages import RELEASED_ATTEMPTS, Status, TaskStatus
from hocket.scheduler.core.jobs import arrays
from hocket.scheduler.core.recovery import adoption, releases, revival
from hocket.scheduler.core.servers import presence, replaced_machines
from hocket.scheduler.core.state import tickets
from hocket.scheduler.core.state.commands import Reported
from hocket.scheduler.core.state.recovery import Gap
from hocket.scheduler.core.state.sealing import Keys
from hocket.scheduler.core.state.state import State
from hocket.scheduler.core.state.tickets import Sighting, Ticket


def with_tickets_opened(command: Reported, keys: Keys) -> Reported:
    """A replica does this before the report enters the log. It drops those that it cannot open."""
    status = command.status
    sealed = (task.ticket for task in (*status.ended, *status.tasks) if task.ticket)
    found = tuple(filter(None, (tickets.opened(each, keys) for each in sealed)))
    live, ended = (
        tuple(replace(it, ticket=b"") for it in some) for some in (status.tasks, status.ended)
    )
    pairs = (
        (tickets.opened(a, keys), tickets.opened_submission(b, keys)) for a, b in status.submissions
    )
    whole = tuple((ticket, submission) for ticket, submission in pairs if ticket and submission)
    emptied = ((b"", b""),) * len(whole)  # `why_a_rival` asks whether there were any
    status = replace(status, tasks=live, ended=ended, submissions=emptied)
    return replace(command, status=status, tickets=found, submissions=whole)


def report(state: State, command: Reported) -> None:
    number, status = command.server, command.status
    if not presence.is_accepted(state, command):
        return
    is_new = status.incarnation != state.servers[number].incarnation and not status.incomplete
    if is_new and replaced_machines.took_over_unknown(state, command):
        state.put_server(number, replace(state.servers[number], gap=state.ledger.recovery.gap))
    if is_new and (gap := state.servers[number].gap):
        _take_in(state, command, gap)
        if status.next_page:
            server = replace(state.servers[number], gap=replace(gap, since=status.next_page))
            state.put_server(number, server)
            return
    for each in (*status.tasks, *status.released) if state.ledger.restored_s else ():
        arrays.recorded(state, each.job)
    for task in status.tasks if state.servers[number].spared else ():
        if task.exit:
            adoption.note_exit(state, number, _sighting(state, command, task))
    if is_new:
        releases.note_released(state, number, status)
    presence.report(state, command)
    if is_new:
        _end_what_has_finished(state, number, status)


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
    if not name.isdecimal() or int(name) >= ledger.next_job:
        return False
    return not any(first <= int(name) < end for first, end in ledger.recovery.skipped)


def _take_in(state: State, command: Reported, gap: Gap) -> None:
    number, status = command.server, command.status
    state.put_server(number, replace(state.servers[number], connected_s=state.ledger.uptime_s))
    for shown, submission in command.submissions:
        if shown.server == number and (
            arrays.recorded(state, shown.job) or revival.revive(state, shown, gap)
        ):
            revival.make_whole(state, submission)
    own = {(it.job, it.attempt): it for it in command.tickets if it.server == number}
    for seen in (*status.ended, *status.tasks):
        if ticket := own.get((seen.job, seen.attempt)):
            _note_ticket(
                state, ticket, replace(_sighting(state, command, seen), seat=ticket.seat), gap
            )
    for seen in status.ended:
        task = state.servers[number].task_of(seen.job)
        if task and seen.exit and task.attempt == seen.attempt:
            presence.note_task(state, task, seen, status.age_s)


def _note_ticket(state: State, ticket: Ticket, sighting: Sighting, gap: Gap) -> None:
    job = arrays.recorded(state, ticket.job) or revival.revive(state, ticket, gap)
    if job is None or job.is_finished or (job.user, job.key) != (ticket.user, ticket.key):
        return
    if job.is_placed and job.attempt == ticket.attempt:
        if sighting.has_rebooted:
            job = state.put_job(job.with_recovered(has_rebooted=True))
        adoption.give_orders(state, job, ticket)
    elif (job.restored or job.may_have_run) and job.attempt < ticket.attempt:
        adoption.note_found(state, job, ticket, sighting)


def _sighting(state: State, command: Reported, task: TaskStatus) -> Sighting:
    status, server = command.status, state.servers[command.server]
    has_rebooted = server.unheard and server.backup_table != status.launch_table
    return Sighting(task, state.ledger.uptime_s - status.age_s, has_rebooted=has_rebooted)
