"""Format 6's rules for what a job is placed with."""

from hocket.scheduler.core.attempts import cpu_jobs, lifecycle
from hocket.scheduler.core.state.replaceable import Rules

RULES: Rules = {
    cpu_jobs.is_counted: lambda state, job: job.state != "stopping",
    lifecycle.is_unbegun: lambda state, job: False,
}
