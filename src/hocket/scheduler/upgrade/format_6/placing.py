"""Format 6's rules for when a job starts, and with what."""

import re
from collections.abc import Collection

from hocket.scheduler.core.attempts import (
    cpu_jobs,
    holds,
    lifecycle,
    overdue_plans,
    resources,
    tasks,
)
from hocket.scheduler.core.jobs import dependencies, revocations
from hocket.scheduler.core.state import pools
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.replaceable import Rules, unreplaced
from hocket.scheduler.core.state.state import State


def _call_off(state: State, job: Job) -> bool:
    if not job.latest.rows.started:
        tasks.withdraw(state, job, holds.REVOKED)
    return not job.latest.rows.started


def _hosts_in(state: State, hosts: str, most: int) -> Collection[str]:
    names = unreplaced(pools.hosts_in)(state, hosts, most)
    if not all(re.fullmatch(r"[\w.-]{1,63}", name) for name in names):
        raise ValueError("that is not a host name")
    return names


RULES: Rules = {
    pools.hosts_in: _hosts_in,
    overdue_plans.tell: lambda state, fact: state.changes.facts.append(fact),
    resources.keeps_to_margin: lambda state, spec: False,
    tasks.date_of_news_s: lambda state: 0.0,
    tasks.expect_late_ends: lambda state, for_s: None,
    tasks.outage_s: lambda state, job: 0.0,
    dependencies.why_a_namesake_may_run: lambda state, job: None,
    revocations.call_off: _call_off,
    dependencies.renamed_elements: lambda state, user: (),
    cpu_jobs.is_counted: lambda state, job: job.state != "stopping",
    lifecycle.is_unbegun: lambda state, job: False,
}
