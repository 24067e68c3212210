"""What `hocket why` says of a job that has no accelerators."""

from hocket.model import words
from hocket.model.api import JobDetail
from hocket.model.planning import Waiting


def amount(job: JobDetail) -> str:
    each = f" on each of {job.servers:,} servers" if job.servers > 1 else ""
    return words.resources(job.cores, job.memory_gib) + each


def waiting(job: JobDetail, why: Waiting) -> str:
    """The end of a sentence that says that the job waits."""
    needs = f"It needs {amount(job)}"
    match why.reason:
        case "behind":
            return f"behind job {why.behind}, for which the free cores are kept."
        case "trainings":
            return f"for room. {needs}, and trainings leave less on the servers that it may use."
        case "margin":
            return (
                f"for room. {needs}, within the eighth of a server that trainings leave. "
                "With --restarts, or sbatch's --requeue, it could use other memory that is free."
            )
    return f"for room. {needs}, which other jobs without accelerators hold."
