"""Admission: which submissions become jobs, and when a finished job is forgotten.

Every submission has an idempotency *key*, which makes at most one job, ever. While the job is
remembered, its key finds it. Most keys begin with their date. When a job is forgotten, only that
date is kept, as its user's *horizon*, and any unknown key dated before the horizon is refused. A
key with no date is kept for good instead. So is one dated far ahead, since such a horizon would
refuse the user's next keys. No clock has to be right for any of this.
"""

from msgspec.structs import replace

from hocket.model import words
from hocket.model.api import Acknowledgement
from hocket.model.arrays import parse_array
from hocket.model.spec import DEFAULT_TENANT, JobSpec, key_date_s
from hocket.scheduler.core.attempts import holds, resources
from hocket.scheduler.core.jobs import dependencies, forgotten_keys, pacing
from hocket.scheduler.core.state import logins, pools
from hocket.scheduler.core.state.array_progress import Progress
from hocket.scheduler.core.state.commands import Refused, Submit
from hocket.scheduler.core.state.credentials import is_revoked
from hocket.scheduler.core.state.job import Issued, Job
from hocket.scheduler.core.state.job_facts import introduce
from hocket.scheduler.core.state.ledger import Account, Spent
from hocket.scheduler.core.state.recipes import recipe_of
from hocket.scheduler.core.state.replaceable import replaceable
from hocket.scheduler.core.state.sizes import STRING_BYTES, text_bytes
from hocket.scheduler.core.state.state import State

HISTORY_S = 7 * 86_400.0
HISTORY_BYTES = 150_000_000
ACTIVE_BYTES = 300_000_000
JOB_BYTES = 1_200
PART_BYTES = 300  # of each dependency, and each further range of an array

KEY_AHEAD_S = 3600.0
KEPT_KEYS = 300_000
TENANTS_OF_A_USER = 100


def has_room(held: int, wanted: int, all_held: int, capacity: int) -> bool:
    """Whether a user may take more of a shared capacity.

    Nobody may hold more than is then left free, so one user's flood always leaves room for others.
    """
    return held + wanted <= capacity - all_held - wanted


def submit(state: State, command: Submit) -> Acknowledgement:
    user, key, spec, ledger = command.user, command.key, command.spec, state.ledger
    if known := state.by_key[user].get(key):
        first = state.jobs[known].submitted_spec.without_secrets()
        if spec.without_secrets() not in (first, replace(first, tenant=DEFAULT_TENANT)):
            raise Refused("conflict", f"the key {key} already made job {known}, which differs")
        return Acknowledgement(known, duplicate=True, spare_slots=state.jobs[known].spare_slots)

    account = ledger.accounts.get(user) or Account()
    spec, pieces = split_login(state, user, _under_tenant(state, user, spec))
    size_bytes = size_of(state, spec)
    _check_key(state, account, key)
    pools.check_fit(state, spec)
    resources.check_image(state, spec)
    spare_slots = resources.spare_slots(state, spec)
    _check_time_to_leave(state, spec)
    if command.limited:
        check_priority(state, spec.tenant, spec.priority)
    if spec.tenant not in account.spent and len(account.spent) >= TENANTS_OF_A_USER:
        raise Refused("conflict", f"{user} has already used {TENANTS_OF_A_USER} tenants")
    if spec.array or spec.dependency:
        pacing.check(state, user, by=user)
        pacing.charge(state, user, len(dependencies.of(spec)))
        dependencies.check(state, spec, user if command.limited else None)
    _check_room(state, user, spec, size_bytes, state.logins.new_bytes(pieces))

    ledger.accounts[user] = account
    account.spent.setdefault(spec.tenant, Spent())
    if is_kept_for_good(state, key):
        account.kept_keys.add(key)
    job_id = str(ledger.next_job)
    ledger.next_job += 1
    job = Job(job_id, user, key, spec, size_bytes, ledger.at_s, spec.timing, profile=spec.declared)
    recipe = command.recipe or recipe_of(spec)
    job = replace(job, recipe=recipe, spare_slots=spare_slots, queued_uptime_s=ledger.uptime_s)
    job = replace(job, may_repeat=forgotten_keys.may_repeat(ledger, key), login=b"".join(pieces))
    state.logins.pieces.update(pieces)
    if command.issued_ms is not None:
        role = "user" if command.limited else "operator"
        job = replace(job, credentials=Issued(role, command.issued_ms))
    if spec.array or spec.dependency or spec.hold or job.may_repeat or is_revoked(state, job):
        _begin_held(state, job)
    else:
        state.changes.facts += introduce(state.put_job(job), ledger)
    return Acknowledgement(job_id, False, spare_slots, job.may_repeat)


def _begin_held(state: State, job: Job) -> None:
    spec = job.spec
    job = replace(job, state="held", awaits=dependencies.of(spec))
    job = replace(job, holds=("user",) * spec.hold + ("restore",) * job.may_repeat)
    if spec.array:
        job = replace(job, array=Progress(parse_array(spec.array).indices))
    holds.reconsider(state, state.put_job(job))
    dependencies.begin(state, state.jobs[job.id])


def forget_old_jobs(state: State) -> None:
    while (job := _next_to_forget(state)) and job.id not in state.dependents:
        state.forget(job)
        if job.is_element:  # its array has the key
            continue
        account = state.ledger.accounts[job.user]
        if (date_s := _credible_date_s(state, job.key)) is None:
            account.kept_keys.add(job.key)
        else:
            account.forgotten_until_s = max(account.forgotten_until_s, date_s)


def _next_to_forget(state: State) -> Job | None:
    """The finished job to forget now, if any.

    When the history is full, it is the oldest of the user who has most, so that one user's flood
    does not erase the others' jobs.
    """
    if not state.finished:
        return None
    oldest = state.jobs[next(iter(state.finished))]
    if oldest.finished_uptime_s <= state.ledger.uptime_s - HISTORY_S:
        return oldest
    if state.finished_bytes <= HISTORY_BYTES:
        return None
    _, user = max(zip(state.finished_bytes_of.values(), state.finished_bytes_of, strict=True))
    return state.jobs[next(iter(state.finished_of[user]))]


def _under_tenant(state: State, user: str, spec: JobSpec) -> JobSpec:
    """The spec with the tenant that it will be charged to. Refuses one that the user may not use.

    Otherwise anyone could escape a quota or a share by naming another tenant, or mistyping one.
    """
    members, fair_share = state.ledger.members, state.ledger.fair_share
    settings = members, state.ledger.quotas, state.ledger.priority_limits, fair_share.shares
    is_known = spec.tenant == DEFAULT_TENANT or any(spec.tenant in each for each in settings)
    if (any(settings) or fair_share.on) and not is_known:
        lists = "`hocket usage` and `hocket shares` list them"
        raise Refused("forbidden", f"there is no tenant {spec.tenant}; {lists}")
    own = [tenant for tenant, users in members.items() if user in users]
    if spec.tenant in own or not (own or spec.tenant in members):
        return spec
    if own and spec.tenant == DEFAULT_TENANT:
        return replace(spec, tenant=own[0])
    raise Refused("forbidden", f"{user} is not a member of the tenant {spec.tenant}")


def _check_room(state: State, user: str, spec: JobSpec, size_bytes: int, login_bytes: int) -> None:
    """An array takes the room of all its elements, though few have records yet."""
    if spec.array:
        size_bytes *= 1 + parse_array(spec.array).indices.count
        if not has_room(0, size_bytes, 0, ACTIVE_BYTES):
            advice = "split it, or shorten its command and variables"
            raise Refused("too_large", f"the queue could never hold this array; {advice}")
    check_room(state, user, size_bytes + login_bytes)


def check_room(state: State, user: str, size_bytes: int) -> None:
    if not has_room(state.active_bytes_of[user], size_bytes, state.active_bytes, ACTIVE_BYTES):
        raise Refused("retry_later", f"{user} has as many jobs waiting as the queue has room for")


def _check_key(state: State, account: Account, key: str) -> None:
    if key in account.kept_keys:
        raise Refused("key_expired", f"the key {key} made a job that finished long ago")
    forgotten_keys.check(state, key)
    if (date_s := key_date_s(key)) is not None and date_s <= account.forgotten_until_s:
        raise Refused("key_expired", f"the key {key} is too old to tell whether it made a job")
    if _credible_date_s(state, key) is None:
        all_held = sum(len(other.kept_keys) for other in state.ledger.accounts.values())
        if not has_room(len(account.kept_keys), 1, all_held, KEPT_KEYS):
            raise Refused("conflict", "no more keys can be kept for good; use ones dated now")


@replaceable
def is_kept_for_good(state: State, key: str) -> bool:
    return _credible_date_s(state, key) is None


def _credible_date_s(state: State, key: str) -> float | None:
    date_s = key_date_s(key)
    return date_s if date_s is not None and date_s <= state.ledger.at_s + KEY_AHEAD_S else None


def _check_time_to_leave(state: State, spec: JobSpec) -> None:
    """Refuses a grace period or a save limit above the site's maximum.

    It is not shortened silently, since a job that got less than it needs would lose its work.
    """
    for option, wanted_s, most_s in (
        ("--grace", spec.grace_s, state.ledger.most_grace_s),
        ("--save-limit", spec.save_limit_s * spec.stoppable, state.ledger.most_save_limit_s),
    ):
        if wanted_s > most_s:
            most, wanted = words.duration(most_s), words.duration(wanted_s)
            raise Refused("forbidden", f"this site allows a {option} of {most}, and not {wanted}")


def check_priority(state: State, tenant: str, priority: int) -> None:
    if priority > (limit := state.ledger.priority_limits.get(tenant, 0)):
        raise Refused(
            "forbidden",
            f"the tenant {tenant} allows priorities up to {limit}; "
            "an operator can raise that with `hocket priority-limit`",
        )


@replaceable
def split_login(state: State, user: str, spec: JobSpec) -> tuple[JobSpec, logins.Pieces]:
    return spec.without_secrets(), logins.split(user, spec.login_env or {})


@replaceable
def size_of(state: State, spec: JobSpec) -> int:
    env = spec.whole_env
    strings = (*spec.command, *env, *env.values(), *spec.pass_env, spec.workdir or "")
    strings += tuple(
        filter(None, (spec.output, spec.error, spec.batch.script if spec.batch else None))
    )
    others = spec.name, spec.exclude, spec.image, spec.mesh, spec.checkpoint, spec.array
    size_bytes = JOB_BYTES + STRING_BYTES * len(strings)
    size_bytes += sum(map(text_bytes, filter(None, (*strings, *others))))
    if spec.array or spec.dependency:
        size_bytes += PART_BYTES * ((spec.array or "").count(",") + len(dependencies.of(spec)))
        size_bytes += len(spec.dependency or "")  # which may name one job many times
    return size_bytes
