"""What a placed job's attempt has cost. The accounts, the readings and the views all ask here."""

from typing import NamedTuple

from hocket.scheduler.core.state.job import Job


class Cost(NamedTuple):
    accelerator_s: float
    core_s: float  # of a CPU job


def cost_of(job: Job, billing_s: float) -> Cost:
    attempt = job.latest
    core_s = attempt.freed_core_s + job.held_cores * attempt.billed_s(billing_s)
    return Cost(attempt.accelerator_s(billing_s), core_s)
