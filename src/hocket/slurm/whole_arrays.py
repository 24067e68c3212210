"""To Slurm an array's number names every element. Hocket's own commands for it pass over some."""

from collections.abc import Callable

from hocket.client import Client
from hocket.client.errors import OutcomeUnknown, Refused
from hocket.client.several import for_each
from hocket.model.api import Done, JobQuery, JobSummary
from hocket.slurm.selection import JOBS_A_PAGE


def change_all_of(
    client: Client, job: str, change: Callable[[str], Done], needs_it: Callable[[JobSummary], bool]
) -> list[Done]:
    """Changes a job, or else an array and then each element that still `needs_it`."""
    if not (array := client.status(job)).array:
        return [change(job)]
    answers = [change(job)] if needs_it(array) else []
    try:
        elements = client.all_jobs(JobQuery("active", array=job, limit=JOBS_A_PAGE))
        answers += for_each([each.job for each in elements if needs_it(each)][::-1], change)
    except Refused as refusal:
        if answers:
            raise OutcomeUnknown(f"only a part of array {job} is changed: {refusal}") from None
        raise
    return answers or [change(job)]  # which says why there is nothing to do
