"""What a placed job's attempt has cost. The accounts, the readings and the views all ask here."""

from typing import NamedTuple

from hocket.scheduler.core.state.job import Job


class Cost(NamedTuple):
    accelerator_s: float
    core_s: float  # of a CPU job


def cost_of(job: Job, uptime_s: float) -> Cost:
    attempt = job.latest
    return Cost(attempt.accelerator_s(uptime_s), job.cores * attempt.held_s(uptime_s))
