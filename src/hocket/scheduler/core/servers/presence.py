"""What agents report and are told, and how a server becomes silent, comes back or is fenced.

A server is silent while its `replica` is None. `model.messages` has the theory.
"""

from collections.abc import Sequence

from msgspec.structs import replace

from hocket.model import words
from hocket.model.api import Done
from hocket.model.messages import (
    MAX_LOST_PEERS,
    Desired,
    Exit,
    Launch,
    Status,
    TaskStatus,
)
from hocket.model.relays import holder_name
from hocket.model.use import Consumed
from hocket.scheduler.core.attempts import (
    billing,
    expected_ends,
    hangs,
    measuring,
    save_advice,
    standby,
    stop_proposals,
    task_warnings,
    tasks,
)
from hocket.scheduler.core.servers import failed_hooks, replaced_machines
from hocket.scheduler.core.servers.launches import launch_of
from hocket.scheduler.core.state.attempt import Row
from hocket.scheduler.core.state.commands import (
    Detached,
    Fence,
    FenceAll,
    Refused,
    Reported,
    SilentServer,
    Unintelligible,
)
from hocket.scheduler.core.state.sealing import PUBLIC_KEYS, Keys
from hocket.scheduler.core.state.server import Server, Task
from hocket.scheduler.core.state.state import State
from hocket.scheduler.core.state.times import NO_DOWNTIME

NEW_GANG_S = 60.0  # its tasks may not have heard that all have begun


def desired(state: State, number: int, keys: Keys = PUBLIC_KEYS) -> Desired:
    server, ledger = state.servers[number], state.ledger
    launches = tuple(launch_of(state, task, keys) for task in server.tasks)
    spared = tuple(job for job in server.spared if _may_finish(state, job))
    width = ledger.cluster.pool_of(number).accelerators_per_server
    since, first_job = (server.gap.since, server.gap.first_job) if server.gap else (None, 0)
    noted_hook = server.problem if server.check == "hook" else ""
    stamp = ledger.epoch, ledger.position, number, server.incarnation
    return Desired(*stamp, launches, spared, width, since, first_job, noted_hook)


def _may_finish(state: State, job_id: str) -> bool:
    """Of an orphan that was spared."""
    job = state.jobs.get(job_id)
    return not (job and (job.cancelled or job.attempt >= 1000 * state.ledger.restored_s))


def why_a_rival(state: State, number: int, status: Status | None, issued_ms: int) -> str:
    """Why this agent may be on another machine than the server's, and so proves no task gone."""
    server = state.servers[number]
    if issued_ms < server.issued_ms:
        return "newer credentials are in use; if it is the right machine, issue new ones for it"
    if status is None or server.fenced is not None:
        return ""
    is_reissued = 0 < server.issued_ms < issued_ms and not server.unheard
    if server.address in ("", status.address) and not is_reissued:
        return ""
    if server.unheard:  # the log does not know its jobs, and one that runs any was given them
        runs_some = any(task.exit is None for task in status.tasks)
        told = replace(status, tasks=(*status.tasks, *status.ended))
        has_a_page = status.since and (status.ended or status.submissions)
        knows_some = has_a_page or any(seen for _, seen in pair(server, told))
        may_miss_some = not (runs_some or knows_some)  # other ends may be from long ago
    else:
        missed = (state.jobs[task.job] for task, seen in pair(server, status) if seen is None)
        misses_tasks = not all(job.latest.standby for job in missed)  # which no machine may begin
        misses_orphans = not _orphans(server, status) >= set(server.spared)
        is_another = server.launch_table not in ("", status.launch_table)
        may_miss_some = is_another and (misses_tasks or misses_orphans)
    if may_miss_some:
        return f"jobs may still run at {server.address}; if that machine is off, fence the server"
    return ""


def lacks_a_gone_peer(state: State, launch: Launch) -> bool:
    """`Changes` leaves this out, or a wide job's end would cost a message per pair of tasks."""
    if (job := state.jobs.get(launch.job)) is None:
        return False
    return len(launch.lost_peers) < min(len(job.latest.lost_peers), MAX_LOST_PEERS)


def may_lack_orders(state: State, server: Server, status: Status) -> bool:
    """Whether an agent with this status may be kept waiting, if it has missed its last orders."""
    is_registered = status.incarnation == status.replaces == server.incarnation
    is_waiting = status.ready or status.check == "hook"
    if not is_registered or is_waiting or len(status.tasks) != len(server.tasks):
        return True
    for task, seen in pair(server, status):
        attempt = (job := state.jobs[task.job]).latest
        if not seen or seen.exit or seen.answered_stop or job.state != "running":
            return True
        is_new = attempt.width > 1 and state.ledger.uptime_s < attempt.placed_uptime_s + NEW_GANG_S
        is_ending = attempt.proposal or attempt.rows.gone or attempt.rows.held
        if is_new or is_ending or attempt.limit_version > max(1, seen.limit_version):
            return True
    return False


def has_news(state: State, server: Server, replica: int, status: Status) -> bool:
    """Whether reporting this status would change the state."""
    if status.incarnation != server.incarnation:
        is_current = status.replaces == server.incarnation and not server.removed
        if status.since and status.since != (server.gap and server.gap.since):
            return False  # the log has that page
        return is_current and (not status.incomplete or status.problem != server.problem)
    progress = any(
        has_progressed(state, task, seen) or measuring.has_news(state, task, seen, status)
        for task, seen in pair(server, status)
        if seen
    )
    progress = progress or bool(standby.changed_readiness(state, server, status))
    orphans_gone = bool(server.orphans) and not _orphans(server, status).issuperset(server.orphans)
    orphans_gone |= bool(server.spared) and not _alive(status).issuperset(server.spared)
    has_new_health = (status.problem, status.sick) != (server.problem, server.sick)
    return server.replica != replica or progress or orphans_gone or has_new_health


def has_progressed(state: State, task: Task, seen: TaskStatus) -> bool:
    row = (job := state.jobs[task.job]).latest.rows[task.node_rank]
    if seen.exit or not row.started:
        return True
    report = job, task.node_rank, seen
    if (
        stop_proposals.has_news(*report)
        or save_advice.has_news(*report)
        or expected_ends.has_news(*report)
        or task_warnings.has_news(*report)
    ):
        return True
    if seen.limit_version > row.limit_version or (seen.success and not row.success):
        return True
    has_changed = row.stalled != bool(seen.stalled_s) or (seen.held and row.phase != "held")
    return has_changed or (seen.looped and not job.latest.looped)


def is_accepted(state: State, command: Reported) -> bool:
    server, status = state.servers[command.server], command.status
    is_new = has_news(state, server, command.replica, status)
    return is_new and not why_a_rival(state, command.server, status, command.issued_ms)


def report(state: State, command: Reported) -> None:
    """Applies an accepted status: registers a new agent, and notes which tasks began or ended."""
    number, status = command.server, command.status
    server = before = state.servers[number]
    if status.problem and status.problem != server.problem:
        state.changes.notes.append(f"{state.server_name(number)} takes no jobs: {status.problem}.")
    server = replace(server, problem=status.problem, sick=status.sick, incomplete=status.incomplete)
    server = replace(server, check=status.check)
    if status.incomplete:
        state.put_server(number, server)
        standby.note_readiness(state, number, None)
        return
    booted = status.incarnation != server.incarnation  # the agent is new; the machine may not be
    # With the same launch table as before, a task that is not listed never began, and still may.
    lists_all_begun = status.launch_table == server.launch_table != ""
    was_unheard = server.unheard
    if booted:
        _revoke_older_credentials(state, command)
        replaced_machines.note_address(state, number, status)
        server = replace(_register(state, number, status), issued_ms=command.issued_ms)
        server = replace(server, connected_s=state.ledger.uptime_s)
    server = heard_at(state, server, command.replica)
    orphans = tuple(filter(_orphans(server, status).__contains__, server.orphans))
    spared = tuple(job for job in server.spared if job in orphans and job in _alive(status))
    account_for(state, number, replace(server, orphans=orphans, spared=spared))
    for task, seen in pair(server, status):
        if seen:
            measuring.note_report(state, task, seen, status.age_s, before)
            loss, used = command.losses.get(task.job, 0.0), consumed_by(status, seen)
            note_progress(state, [(task, seen)], loss, [used] if used else [])
        elif booted and (state.row_of(task).started or not lists_all_begun):
            measuring.note_unmeasured_end(state, task, tasks.NOT_FOUND, before)
            tasks.not_found(state, task, was_unheard)
    if status.check == "hook" and status.problem != before.problem:
        failed_hooks.take_out(state, number, status)
    standby.note_readiness(state, number, status)


def ask_a_successor(state: State, command: Reported) -> None:
    """The machine that it replaced has answered in its place. This status has no kept ends yet."""
    number, status = command.server, command.status
    _revoke_older_credentials(state, command)
    replaced_machines.note_address(state, number, status)
    server = replace(disowned(state, state.servers[number]), gap=state.ledger.recovery.gap)
    server = replace(server, address=status.address, machine=status.machine)
    since_s = state.ledger.uptime_s
    state.put_server(number, replace(server, issued_ms=command.issued_ms, silent_since_s=since_s))


def heard_at(state: State, server: Server, holder: int) -> Server:
    if server.replica == holder:
        return server
    now_s = state.ledger.uptime_s
    heard = replace(server, replica=holder, connected_s=now_s, found_silent_after=NO_DOWNTIME)
    billing.note_presence(state, server, heard)
    return heard


def put_presence(state: State, number: int, server: Server) -> None:
    """Stores a server that has only fallen silent or been heard, which changes no orders."""
    has_new_orders = number in state.changes.servers
    state.put_server(number, server)
    if not has_new_orders:
        state.changes.servers.remove(number)


def consumed_by(status: Status, seen: TaskStatus) -> Consumed | None:
    totals = (it[2] for it in status.consumed if it[:2] == (seen.job, seen.attempt))
    return next(totals, None) if seen.exit else None


def _revoke_older_credentials(state: State, command: Reported) -> None:
    """They are turned away from now on in any case, but a revocation outlasts a restore."""
    is_newer = 0 < state.servers[command.server].issued_ms < command.issued_ms
    name, known = f"server-{command.server}", state.ledger.revoked_ms
    if is_newer:
        state.ledger.revoked_ms = known | {name: max(command.issued_ms - 1, known.get(name, -1))}


def note_task(
    state: State,
    task: Task,
    seen: TaskStatus,
    held_s: float = 0.0,
    consumed: Consumed | None = None,
) -> None:
    """What a server has told of one task, outside its usual reports."""
    measuring.note_report(state, task, seen, held_s, state.servers[state.row_of(task).server])
    note_progress(state, [(task, seen)], consumed=[consumed] if consumed else [])


def note_progress(
    state: State,
    reports: Sequence[tuple[Task, TaskStatus]],
    loss: float = 0.0,
    consumed: Sequence[Consumed] = (),
) -> None:
    """Of some tasks of one attempt."""
    rows = [state.row_of(task) for task, _ in reports]
    unstarted = (each for each, row in zip(reports, rows, strict=True) if not row.started)
    if begun := [task for task, seen in unstarted if has_begun(seen.exit)]:
        tasks.started(state, *begun)
    for (task, seen), row in zip(reports, rows, strict=True):
        if seen.limit_version > row.limit_version:
            job = state.jobs[task.job]
            state.put_job(job.with_row(task.node_rank, limit_version=seen.limit_version))
        if not seen.exit:
            _note_running(state, task, seen, row)
    if ends := [(task, seen.exit) for task, seen in reports if seen.exit]:
        tasks.all_gone(state, ends, loss, consumed)


def has_begun(end: Exit | None) -> bool:
    return end is None or bool(end.save) or end.cause in ("exited", "time_limit")


def _note_running(state: State, task: Task, seen: TaskStatus, row: Row) -> None:
    """`row` is as it was before the report."""
    if seen.success and not row.success:
        state.put_job(state.jobs[task.job].with_row(task.node_rank, success=seen.success))
    if seen.looped and not state.jobs[task.job].latest.looped:
        tasks.looped(state, task, seen.ungated)
    if row.started and row.stalled != bool(seen.stalled_s):
        hangs.task_stalled(state, task, seen.stalled_s)
    if seen.held and row.phase != "held":
        tasks.held(state, task)
    save_advice.note_report(state, task, seen)
    expected_ends.note_report(state, task, seen)
    task_warnings.note_report(state, task, seen)
    stop_proposals.note_report(state, task, seen)


def account_for(state: State, number: int, server: Server) -> None:
    """Stores a server that reported or was fenced, and notes what may have waited for that."""
    old = state.servers[number]
    state.put_server(number, server)
    if old.gap and not server.unheard:
        state.changes.heard.append(number)
    state.changes.doubted += set(old.orphans).difference(server.orphans)


def _register(state: State, number: int, status: Status) -> Server:
    server = state.servers[number]
    orphans = _orphans(server, status)
    state.changes.notes.append(
        f"The agent of {state.server_name(number)} registered as {status.incarnation}, "
        f"with {len(status.tasks)} tasks of which {len(orphans)} are orphans."
    )
    return replace(
        server,
        incarnation=status.incarnation,
        address=status.address,
        first_port=status.first_port,
        launch_table=status.launch_table,
        backup_table="",
        machine=status.machine,
        problem=status.problem,
        check=status.check,
        sick=status.sick,
        incomplete=False,
        orphans=tuple(sorted(orphans)),
        spared=tuple(sorted(orphans)) if server.gap else server.spared,
        gap=None,
        fenced=None,
    )


def pair(server: Server, status: Status) -> list[tuple[Task, TaskStatus | None]]:
    seen = {(task.job, task.attempt): task for task in status.tasks}
    return [(task, seen.get((task.job, task.attempt))) for task in server.tasks]


def _alive(status: Status) -> set[str]:
    return {task.job for task in status.tasks if not task.exit}


def _orphans(server: Server, status: Status) -> set[str]:
    """The jobs that the agent lists and the log does not.

    Ended ones count too, or job 1 of an earlier site could be taken for this site's job 1.
    """
    listed = {(task.job, task.attempt) for task in status.tasks}
    return {job for job, _ in listed - {(task.job, task.attempt) for task in server.unbooked}}


def detach(state: State, command: Detached) -> None:
    silent = [number for number in command.servers if number in state.attached[command.replica]]
    heard_after_s = measuring.heard_after_s(state)
    for number in silent:
        server = replace(
            state.servers[number],
            replica=None,
            silent_since_s=state.ledger.uptime_s,
            heard_after_s=heard_after_s,
            power_failure="",
            found_silent_after=command.after,
        )
        billing.note_presence(state, state.servers[number], server)
        put_presence(state, number, server)
        if state.by_state["starting"] or state.by_state["stopping"]:
            standby.note_readiness(state, number, None)
    state.changes.side_effects += len(silent)
    if silent:
        more = f" and {len(silent) - 1} more" if silent[1:] else ""
        state.changes.notes.append(
            f"Nothing will be placed on {state.server_name(silent[0])}{more} for now, "
            f"because {holder_name(command.replica)} no longer hears from there."
        )


def note_sign_of_life(state: State, command: Unintelligible) -> None:
    """A server whose agent connects is on. So its silence begins anew, which puts off a fence."""
    why = "not switched off, because its agent still connects; does it run another release?"
    for number in command.servers:
        if (server := state.servers[number]).state == "silent":
            since_s = state.ledger.uptime_s
            alive = replace(server, silent_since_s=since_s, power_failure=why)
            billing.note_presence(state, server, alive)
            state.put_server(number, alive)


def check_still_silent(state: State, number: int, incarnation: str, since_s: float) -> Server:
    server, name = state.servers[number], state.server_name(number)
    if server.incarnation != incarnation:
        raise Refused("conflict", f"{name} has just registered or been fenced; look again")
    if server.replica is not None or server.silent_since_s != since_s:
        raise Refused("conflict", f"{name} is not off, since its agent has just been heard")
    return server


def fence(state: State, command: Fence) -> Done:
    number, name = command.server, state.server_name(command.server)
    server = check_still_silent(state, number, command.incarnation, command.silent_since_s)
    if server.unheard:  # so the operator cannot have meant a machine that it replaced
        replaced_machines.forget_move(state, number)
    gap = server.gap and replace(server.gap, is_awaited=False, is_late=True)
    account_for(state, number, replace(disowned(state, server), fenced=command.reason, gap=gap))
    for task in server.tasks:
        tasks.lost(state, task, tasks.FENCED)
    return Done(f"{name} is fenced, and its {server.busy_slots} reserved slots are free.")


def silence_of(state: State, number: int) -> SilentServer:
    server = state.servers[number]
    return SilentServer(number, server.incarnation, server.silent_since_s)


def fence_all(state: State, command: FenceAll) -> Done:
    for one in command.servers:
        check_still_silent(state, one.server, one.incarnation, one.since_s)
    slots = sum(state.servers[one.server].busy_slots for one in command.servers)
    answers = [
        fence(state, Fence(one.server, one.incarnation, command.reason, one.since_s))
        for one in command.servers
    ]
    if len(answers) == 1:
        return answers[0]
    names = words.listing([state.server_name(one.server) for one in command.servers])
    return Done(f"{names} are fenced, and their {slots} reserved slots are free.")


def disowned(state: State, server: Server) -> Server:
    """The server under an incarnation that no agent has, so that earlier reports are ignored."""
    void = f"void {state.ledger.epoch} {state.ledger.position}"
    return replace(
        server,
        incarnation=void,
        launch_table="",
        replica=None,
        orphans=(),
        spared=(),
        gap=None,
    )
