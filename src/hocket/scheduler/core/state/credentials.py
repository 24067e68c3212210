"""Whether the credentials with which a job was submitted have been revoked.

An array's record answers for all its elements, so that one release frees them all.
"""

from msgspec.structs import replace

from hocket.scheduler.core.state import elements
from hocket.scheduler.core.state.job import Issued, Job
from hocket.scheduler.core.state.state import State


def revoked_ms(state: State, role: str, name: str) -> int:
    return state.ledger.revoked_ms.get(f"{role}-{name}", -1)


def is_revoked(state: State, job: Job) -> bool:
    if not state.ledger.revoked_ms:
        return False
    return bool(_revoked_role(state, elements.array_of(state, job) if job.is_element else job))


def approved(state: State, job: Job) -> Job:
    """The job as if its credentials were new. The next revocation holds it again."""
    if role := _revoked_role(state, job):
        return replace(job, credentials=Issued(role, revoked_ms(state, role, job.user) + 1))
    return job


def _revoked_role(state: State, job: Job) -> str | None:
    """Credentials that were not recorded may be of either role, and are older than the job."""
    unknown = (Issued(role, int(1000 * job.submitted_s)) for role in ("user", "operator"))
    for each in [job.credentials] if job.credentials else unknown:
        if each.at_ms <= revoked_ms(state, each.role, job.user):
            return each.role
    return None
