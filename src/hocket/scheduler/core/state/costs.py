"""What a placed job's attempt has cost. The accounts, the readings and the views all ask here."""

from typing import NamedTuple

from hocket.scheduler.core.state.job import Job


class Cost(NamedTuple):
    accelerator_s: float
    core_s: float  # of a CPU job


def cost_of(job: Job, uptime_s: float) -> Cost:
    attempt = job.latest
    core_s = attempt.freed_core_s + job.held_cores * attempt.held_s(uptime_s)
    return Cost(attempt.accelerator_s(uptime_s), core_s)
