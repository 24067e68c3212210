"""Format 6's rules for how attempts end."""

from collections.abc import Iterable

from hocket.scheduler.core.attempts import hardware, outcome, transitions
from hocket.scheduler.core.attempts.verdicts import EndedTask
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


def _evidence_of(state: State, job: Job, node_ranks: Iterable[int]) -> outcome.Evidence:
    return _Evidence(job, node_ranks, state.server_name)


RULES: Rules = {
    **calendar.RULES,
    outcome.evidence_of: _evidence_of,
    transitions.evict: lambda state, job, reason: transitions.stop(state, job, "requeue", reason),
    transitions.was_asked_to_go_on: lambda state, job: False,
    hardware.with_dead_time: lambda state, job: job,
    hardware.has_ended_soundly: lambda state, job: False,
}
