"""Whether a user may run a job here, as things now stand.

Submission asks, and so does each way to a start: `holds.enqueue`, the `validator`, and the end of
`standby`. So when a right is taken away or given back, the jobs that wait can be held or freed a
few in each entry, from the `agenda`. Running jobs go on.
"""

from collections.abc import Iterable

from hocket.model.api import Hold
from hocket.model.spec import DEFAULT_TENANT, JobSpec
from hocket.scheduler.core.state.commands import Refused
from hocket.scheduler.core.state.credentials import is_revoked
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.state import State

ENDING_BY_THEMSELVES: tuple[Hold, ...] = ("tenant", "prolog")  # a revocation needs a release


def bars(state: State, job: Job) -> tuple[Hold, ...]:
    """The holds that a job must have, if it is waiting. With none it may start."""
    account = state.ledger.accounts.get(job.user)
    found: dict[Hold, object] = {
        "revocation": is_revoked(state, job),
        "tenant": _why_closed(state, job.user, job.spec),
        "prolog": account and account.prologs and account.prologs.is_barred,
    }
    return tuple(why for why, applies in found.items() if applies)


def in_words(job: Job, bar: Hold) -> str:
    if bar == "tenant":
        return f"{job.user} may no longer use the tenant {job.spec.tenant}"
    if bar == "prolog":
        return f"prologs or epilogs keep failing for {job.user}'s jobs"
    return "the credentials that submitted it were revoked"


def objection(state: State, job: Job) -> str:
    """Why a job may not start. Empty if it may."""
    return next((in_words(job, bar) for bar in bars(state, job)), "")


def check_tenant(state: State, user: str, spec: JobSpec) -> None:
    """A tenant's member may also submit to no open one, though earlier jobs there go on."""
    if spec.tenant not in state.ledger.members and tenants_of(state, user):
        raise Refused("forbidden", f"{user} is not a member of the tenant {spec.tenant}")
    if why := _why_closed(state, user, spec):
        raise Refused("forbidden", why)


def tenants_of(state: State, user: str) -> list[str]:
    return [tenant for tenant, users in state.ledger.members.items() if user in users]


def _why_closed(state: State, user: str, spec: JobSpec) -> str:
    """A quota of 0 closes the default tenant, also to the jobs that no quota holds back."""
    ledger, tenant = state.ledger, spec.tenant
    members = ledger.members.get(tenant)
    if members and user not in members:
        return f"{user} is not a member of the tenant {tenant}"
    if tenant != DEFAULT_TENANT or ledger.quotas.get(tenant) != 0:
        return ""
    is_limited = spec.accelerators and (not spec.borrow or tenant in ledger.borrow_limits)
    return "" if is_limited else f"the tenant {tenant} has a quota of 0; name your own"


def users_of(state: State, tenant: str) -> list[str]:
    """Those who have ever submitted a job under it."""
    return [user for user, account in state.ledger.accounts.items() if tenant in account.spent]


def review(state: State, users: Iterable[str]) -> None:
    """Their rights have changed. The agenda is worked from its end, so the oldest job goes last."""
    for user in sorted(users):
        if jobs := state.by_key.get(user):
            own = state.ledger.agenda.setdefault(user, {})
            own.update(dict.fromkeys(reversed(jobs.values())))
