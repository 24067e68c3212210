"""The rules of formats 1 and 5 that differ from format 6's, each beside the function it replaces.

It omits what can neither change a job's fate nor be seen by a client, such as the planner's facts.
"""

from collections.abc import Iterator

from msgspec.structs import replace

from hocket.model import words
from hocket.model.api import UNSAVED, Done, JobEvent
from hocket.model.messages import Status
from hocket.model.plan import Placement
from hocket.model.spec import JobSpec, key_date_s
from hocket.scheduler.core import restore
from hocket.scheduler.core.attempts import (
    earlier_servers,
    gang_ports,
    hardware,
    holds,
    lifecycle,
    outages,
    resources,
    save_advice,
    standby,
    stop_proposals,
    tasks,
    transitions,
    validator,
)
from hocket.scheduler.core.jobs import (
    admission,
    dependencies,
    forgotten_keys,
    history,
    revocations,
    updates,
)
from hocket.scheduler.core.servers import (
    operations,
    power_orders,
    presence,
    replaced_machines,
    survey,
)
from hocket.scheduler.core.state import commands, credentials
from hocket.scheduler.core.state.attempt import Attempt
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.replaceable import Rules, unreplaced
from hocket.scheduler.core.state.server import Task
from hocket.scheduler.core.state.sizes import STRING_BYTES
from hocket.scheduler.core.state.state import HISTORY_EVENTS, State
from hocket.scheduler.upgrade import exits, forgetting, stops
from hocket.scheduler.upgrade.format_6 import FORMAT_6


def _not_found(state: State, task: Task, was_unheard: bool) -> None:
    is_running = state.jobs[task.job].state == "running"
    unreplaced(tasks.not_found)(state, task, was_unheard and is_running)


def _ignore_pending_decisions(state: State) -> None:
    state.ledger.generation += 1


def _with_a_fixed_limit(state: State, job: Job, placement: Placement, untimed: bool) -> Attempt:
    attempt = unreplaced(validator.new_attempt)(state, job, placement, untimed)
    return replace(attempt, limit_version=0)


FORMAT_5: Rules = {
    **FORMAT_6,
    lifecycle.with_its_charge: lambda state, job: job,
    validator.new_attempt: _with_a_fixed_limit,
    operations.tell_of_growth: _ignore_pending_decisions,
    tasks.not_found: _not_found,
    tasks.unwithdrawn: lambda state, job: job,
    hardware.fault: lambda state, job: None,
    hardware.outlives_faults: lambda state, job: False,
    admission.split: lambda state, submit: (submit.spec, commands.Shared()),  # each had its own
    admission.size_of: admission.unpacked_size_of,
    admission.shared_by_elements: lambda state, spec, size_bytes: 0,
    admission.capacity_bytes: lambda state: forgetting.ACTIVE_BYTES,
    history.read_usage: lambda state: None,
    history.expire: forgetting.forget_old_jobs,
    transitions.judge: exits.judge_in_format_5,
    transitions.stop: stops.stop,
    stop_proposals.propose: stops.stop_to_save,
    stop_proposals.is_too_late: lambda state, job: bool(job.stop_cause or job.latest.rows.gone),
    lifecycle.conclude_stop: stops.conclude_in_format_5,
    credentials.is_revoked: lambda state, job: False,
    revocations.review_jobs: lambda state, user: None,
    replaced_machines.doubt: lambda state: None,
    replaced_machines.note_address: lambda state, number, host: None,
    gang_ports.usual_offsets: lambda state: gang_ports.in_turn(state, gang_ports.OFFSETS),
    outages.begin: lambda state, job: job,
    save_advice.advise: lambda state, job, servers: None,
    save_advice.count_time: lambda state, until_s: None,
    save_advice.count_fault: lambda state, job: None,
    presence.shows_a_start: lambda state, end: end.cause == "exited",
}


def _size_of(state: State, spec: JobSpec) -> int:
    env, script = spec.whole_env, spec.batch.script if spec.batch else None
    strings = [*spec.command, *env, *env.values(), spec.workdir or ""]
    strings += filter(None, (spec.output, spec.error, script))
    others = spec.exclude, spec.image, spec.mesh, spec.checkpoint, spec.dependency
    parts = (spec.array or "").count(",") + len(dependencies.of(spec))
    size_bytes = admission.JOB_BYTES + sum(STRING_BYTES + len(text.encode()) for text in strings)
    return size_bytes + sum(map(len, filter(None, others))) + admission.PART_BYTES * parts


def _with_event(state: State, job: Job, event: str) -> Job:
    history = (*job.history[-HISTORY_EVENTS:], JobEvent(state.ledger.at_s, event))
    return replace(job, history=history)


def _new_attempt(state: State, job: Job, placement: Placement, untimed: bool) -> Attempt:
    return replace(_with_a_fixed_limit(state, job, placement, untimed), standby=False, withdrawn=0)


def _abort_gang(state: State, command: commands.AbortGang) -> None:
    job = state.by_state["starting"].get(command.job)
    if not job or job.attempt != command.attempt:
        return
    for row in (row for row in job.latest.rows if not (row.started or row.exit)):
        server, name = state.servers[row.server], state.server_name(row.server)
        if server.replica is not None and server.problem:
            reason = f"{name} could not start its task ({server.problem})"
        elif server.replica is None and job.latest.rows.started:
            reason = f"{name} went silent before its task was seen to start"
        else:
            continue
        stops.stop(state, job, "failure" if job.latest.rows.started else "withdrawal", reason)
        return


def _requeue(state: State, command: commands.Requeue) -> Done:
    job = state.jobs.get(command.job)
    if job and job.state == "stopping" and job.stop_cause == "checkpoint":
        raise commands.Refused("conflict", f"job {job.id} {words.in_state(job.state)}")
    return unreplaced(lifecycle.requeue)(state, command)


def _ending(state: State, job: Job) -> transitions.Ending:
    if job.stop_cause == "time_limit":
        has_saved = job.spec.requeue_at_limit and job.stops[-1].outcome not in UNSAVED
        return "renew" if has_saved else "fail"
    if (rows := job.latest.rows).started:  # one task's start ruled out a withdrawal
        job = job.with_attempt(rows=replace(rows, started=job.latest.width))
    return unreplaced(transitions.ending)(state, job)


def _note_released(state: State, number: int, status: Status) -> None:
    if state.servers[number].restored:
        unreplaced(holds.note_released)(state, number, status)


def _begin_again(state: State, command: commands.Restored) -> None:
    unreplaced(restore.begin_again)(state, command)
    state.ledger.counts_quotas_anew = state.ledger.keys_in_doubt = False


def _unexplained_silences(state: State) -> Iterator[int]:
    return (number for number in state.silent if state.servers[number].drained is None)


def _power_obstacle(state: State, number: int, limits: survey.Survey) -> str | None:
    why = unreplaced(power_orders.obstacle)(state, number, limits)
    return None if why == power_orders.UNHEARD else why


FORMAT_1: Rules = {
    **FORMAT_5,
    transitions.judge: exits.judge_in_format_1,
    transitions.ending: _ending,
    lifecycle.conclude_stop: stops.conclude_in_format_1,
    lifecycle.requeue: _requeue,
    validator.is_stop_allowed: lambda state, job: state.ledger.stops and job.is_stoppable,
    # A job of several servers had no standby, and no port of its own.
    validator.new_attempt: _new_attempt,
    gang_ports.take: lambda state, job, server: 0,
    standby.abort_gang: _abort_gang,
    # A job's size was fixed at its submission.
    admission.size_of: _size_of,
    State.with_event: _with_event,
    updates.growth_bytes: lambda state, job, name: 0,
    earlier_servers.with_oldest_noted: lambda state, job: job,
    # So were its spare slots, and no server was too small.
    resources.is_too_small: lambda state, job, placement: False,
    resources.count_again: lambda state, job, placement: False,
    resources.with_fewest_slots: lambda state, job: job,
    resources.note_growth: lambda state: False,
    resources.undersized_sizes: lambda state, pool: set(),
    # Less was in doubt after a restore.
    restore.begin_again: _begin_again,
    admission.is_kept_for_good: lambda state, key: key_date_s(key) is None,
    forgotten_keys.is_before_the_restore: forgotten_keys.is_dated_before_the_restore,
    tasks.not_found: lambda state, task, _: unreplaced(tasks.not_found)(state, task, False),
    holds.note_released: _note_released,
    State.admitted: lambda state, array: state.arrays[array].admitted,
    presence.follow_up_arrays: lambda state, orphans: None,
    # And less stood in the way of registering, switching off or removing a server.
    presence.is_from_a_rival: lambda state, report: False,
    survey.unexplained_silences: _unexplained_silences,
    power_orders.obstacle: _power_obstacle,
    operations.may_be_switched_off: lambda state, server: False,
}
