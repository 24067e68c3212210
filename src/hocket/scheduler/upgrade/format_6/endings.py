"""Format 6's rules for how attempts end."""

from collections.abc import Iterable

from hocket.scheduler.core.attempts import forgotten_jobs, hardware, holds, outcome, transitions
from hocket.scheduler.core.attempts.verdicts import EndedTask
from hocket.scheduler.core.jobs import dependencies, history, updates
from hocket.scheduler.core.state.costs import Cost
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.replaceable import Rules
from hocket.scheduler.core.state.state import State
from hocket.scheduler.upgrade.format_6 import calendar


class _Evidence(outcome.Evidence):
    unnoticed_s = 0.0

    @property
    def has_finished(self) -> bool:
        return super().has_finished and not self.attempt.order("hang")

    def ended_s(self, task: EndedTask) -> float:
        return task.row.gone_s

    def missed_an_extension(self, task: EndedTask) -> bool:
        return False


def _evidence_of(state: State, job: Job, node_ranks: Iterable[int]) -> outcome.Evidence:
    return _Evidence(job, node_ranks, state.server_name)


def _cost_without_cores(state: State, job: Job) -> Cost:
    return Cost(job.latest.accelerator_s(state.ledger.uptime_s), 0.0)


RULES: Rules = {
    **calendar.RULES,
    outcome.evidence_of: _evidence_of,
    transitions.evict: lambda state, job, reason: transitions.stop(state, job, "requeue", reason),
    transitions.was_asked_to_go_on: lambda state, job: False,
    dependencies.check_renaming: lambda state, job, name, by: None,
    updates.limit_spent_s: lambda state, job: state.ledger.uptime_s - job.latest.placed_uptime_s,
    updates.may_have_another_limit: lambda state, job: False,
    dependencies.may_have_a_forgotten_namesake: lambda state, job: False,
    holds.why_it_may_repeat: lambda state, job: holds.FOR_ITS_KEY,
    forgotten_jobs.is_forgotten: lambda state, job_id: False,
    history.cost_so_far: _cost_without_cores,
    history.put_off_reading: lambda state: None,
    history.note_fork: lambda state: None,
    hardware.with_dead_time: lambda state, job: job,
    hardware.has_ended_soundly: lambda state, job: False,
}
