"""Admission: which submissions become jobs.

Every submission has an idempotency *key*, which makes at most one job, ever. While the job is in
the state, its key finds it. Most keys begin with their date. When a job leaves, only that date is
kept, as its user's *horizon*. An unknown key dated before the horizon is refused, unless a replica
has looked for it in the history, and that goes back far enough. A key with no date is kept for good
instead. So is one dated far ahead, since such a horizon would refuse the user's next keys. No clock
has to be right for any of this.
"""

from collections.abc import Iterable, Mapping

from msgspec import msgpack
from msgspec.structs import replace

from hocket.model import size_range, words
from hocket.model.api import Acknowledgement, Problem
from hocket.model.arrays import parse_array
from hocket.model.batch import KILL_WAIT_S
from hocket.model.file_patterns import tells_elements_apart
from hocket.model.job_control import JobUpdate
from hocket.model.launchers import READ_VARIABLE
from hocket.model.other_jobs import MEETS_VARIABLE
from hocket.model.spec import DEFAULT_TENANT, JobSpec, key_date_s, key_restored_s
from hocket.scheduler.core.attempts import holds, resources
from hocket.scheduler.core.jobs import dependencies, forgotten_keys, pacing, set_admission
from hocket.scheduler.core.state import (
    array_index,
    calendar,
    elements,
    logins,
    pools,
    rights,
    scripts,
    tickets,
)
from hocket.scheduler.core.state.array_index import element_bytes
from hocket.scheduler.core.state.array_progress import Progress
from hocket.scheduler.core.state.commands import Refused, Shared, Submit
from hocket.scheduler.core.state.job import Issued, Job
from hocket.scheduler.core.state.ledger import Account
from hocket.scheduler.core.state.recipes import recipe_of
from hocket.scheduler.core.state.sealing import PUBLIC_KEYS, Keys
from hocket.scheduler.core.state.sizes import STRING_BYTES, text_bytes
from hocket.scheduler.core.state.spent import Spent
from hocket.scheduler.core.state.state import State

ACTIVE_BYTES = 600_000_000
MOST_JOB_BYTES = 700_000_000  # in the state, finished or not; the store must hold two snapshots
JOB_BYTES = 1_200
PART_BYTES = 300  # of each dependency, and each further range of an array
SMALL_SPEC_BYTES = 1_000

USUAL_GRACE_S = JobSpec(("any",)).grace_s
LONGEST_LOAN_GRACE_S = 600.0  # for so long a borrower can keep another job waiting
KEY_AHEAD_S = 3600.0
KEPT_KEYS = 300_000
TENANTS_OF_A_USER = 100

LACKS_SHARED = Problem("retry_later", "the job's script and environment must be sent again")


def has_room(held: int, wanted: int, all_held: int, capacity: int) -> bool:
    """Whether a user may take more of a shared capacity.

    Nobody may hold more than is then left free, so one user's flood always leaves room for others.
    """
    return held + wanted <= capacity - all_held - wanted


def submit(state: State, command: Submit) -> Acknowledgement:
    user, key, ledger = command.user, command.key, state.ledger
    spec, shared = split(command)
    if known := state.by_key[user].get(key):
        first = state.jobs[known]
        first = replace(first, stored_spec=state.scripts.whole(first.spec))
        return duplicate(state, first, command)

    account = ledger.accounts.get(user) or Account()
    _check_key(state, account, key, command.recalled.serial)
    spec = _under_tenant(state, user, spec)
    size_bytes, script = size_of(state, spec), scripts.name_in(spec)
    shared_bytes = shared_by_elements(state, spec, size_bytes)
    _check_shared(state, command, script)
    others = [_under_tenant(state, user, each) for each in command.parts]
    set_admission.check([spec, *others])
    spare_slots, of_cores = _check_spec(state, command, spec)
    sizes = [it.accelerators + _check_spec(state, command, it)[0] for it in others]
    of_set = set_admission.check_size(
        state, user, [spec, *others], [spec.accelerators + spare_slots, *sizes]
    )
    if spec.tenant not in account.spent and len(account.spent) >= TENANTS_OF_A_USER:
        raise Refused("conflict", f"{user} has already used {TENANTS_OF_A_USER} tenants")
    if spec.array or spec.dependency:
        pacing.check(state, user, by=user)
        pacing.charge(state, user, len(dependencies.of(spec)))
        dependencies.check(state, spec, user if command.limited else None, command.recalled)
    namesakes = dependencies.namesakes(state, user, spec)
    size_bytes += PART_BYTES * len(namesakes)
    text = shared.script or state.scripts.texts.get(script, b"")
    new_bytes = state.logins.new_bytes(shared.pieces) + state.scripts.new_bytes(script, text)
    new_bytes += size_bytes + _elements_bytes(state, spec, size_bytes, shared_bytes)
    new_bytes += _records_bytes(state, [it.job for it in dependencies.of(spec)])
    check_room(state, user, new_bytes + sum(size_of(state, each) for each in others))

    ledger.accounts[user] = account
    account.spent.setdefault(spec.tenant, Spent())
    if rights.tenants_of(state, user) == [spec.tenant]:
        account.usual_tenant = spec.tenant
    if is_kept_for_good(state, key):
        account.kept_keys.add(key)
    job_id = str(ledger.next_job)
    ledger.next_job += 1
    job = Job(job_id, user, key, spec, size_bytes, ledger.at_s, spec.timing, profile=spec.declared)
    recipe = command.recipe or recipe_of(scripts.joined(spec, text))
    job = replace(job, recipe=recipe, spare_slots=spare_slots, queued_uptime_s=ledger.uptime_s)
    for_its_key = forgotten_keys.may_repeat(ledger, key)
    for_its_name = dependencies.may_have_a_forgotten_namesake(state, job)
    job = replace(job, may_repeat=for_its_key or for_its_name, login=shared.login)
    job = _with_what_follows(state, job)
    state.logins.pieces.update(shared.pieces)
    if text:
        state.scripts.texts.setdefault(script, text)
    if command.issued_ms is not None:
        role = "user" if command.limited else "operator"
        job = replace(job, credentials=Issued(role, command.issued_ms))
    if spec.array or spec.dependency or spec.hold or job.may_repeat or rights.bars(state, job):
        _begin_held(state, replace(job, awaits=dependencies.of(spec) + namesakes), shared_bytes)
    else:
        state.put_job(job)
    for each in others:
        _add_part(state, job, each)
    # Last, since it may end the job, and drop the environment that its other parts share.
    dependencies.begin(state, state.jobs[job.id], command.recalled)
    of_name = "It is held for an operator, since a restore may have forgotten a running namesake."
    notices = [calendar.notice(state, job), of_name * for_its_name, of_cores, of_set]
    notices += _of_quota(state, job), _of_saving(spec), _of_sharing(spec)
    return Acknowledgement(job_id, False, spare_slots, for_its_key, " ".join(filter(None, notices)))


def _check_spec(state: State, command: Submit, spec: JobSpec) -> tuple[int, str]:
    """Refuses what the site does not allow. Returns its spare slots, and a notice on its cores."""
    pools.check_fit(state, spec)
    calendar.check_fit(state, spec, command.user)
    check_time_limit(state, spec, spec.time_limit_s)
    resources.check_image(state, spec)
    found = resources.spare_slots(state, spec), resources.check_margin(state, spec)
    _check_time_to_leave(state, spec)
    if command.limited:
        check_priority(state, spec.tenant, spec.priority)
    return found


def _with_what_follows(state: State, job: Job) -> Job:
    """From the spec of a new job."""
    job = _with_a_time_limit(state, job)
    if resources.keeps_to_margin(state, job.spec):
        job = job.with_backoff(keeps_to_margin=True)
    return job.with_backoff(starts_with=job.spec.part.count) if job.spec.part else job


def _add_part(state: State, first: Job, spec: JobSpec) -> None:
    """It cannot start without the first, so it shares no hold but a restore's.

    That one is for its own forgotten twin, which may outlive the first part's.
    """
    assert spec.part
    ledger, key = state.ledger, f"{first.key}#{spec.part.index}"  # which no user can give
    job = Job(
        str(ledger.next_job), first.user, key, spec, size_of(state, spec), ledger.at_s, spec.timing
    )
    ledger.next_job += 1
    job = replace(job, login=first.login, credentials=first.credentials, profile=spec.declared)
    job = replace(job, recipe=recipe_of(spec), spare_slots=resources.spare_slots(state, spec))
    job = replace(job, queued_uptime_s=ledger.uptime_s, may_repeat=first.may_repeat)
    job = _with_what_follows(state, job)
    if job.may_repeat:
        _begin_held(state, job, 0)
    elif rights.bars(state, job := state.put_job(job)):
        holds.hold_barred(state, job)


def _of_saving(spec: JobSpec) -> str:
    if not (spec.stoppable and spec.time_to_save_s < spec.save_limit_s):
        return ""
    return f"It borrows, so it has only its --grace of {words.duration(spec.grace_s)} to save."


def _of_sharing(spec: JobSpec) -> str:
    if not (spec.array and spec.checkpoint) or tells_elements_apart(spec.checkpoint):
        return ""
    return "Its elements share one --checkpoint, so only `save_if_asked` can prove a save; add %a."


def _of_quota(state: State, job: Job) -> str:
    ledger, verb = state.ledger, "borrow" if job.spec.borrow else "hold"
    limits = ledger.borrow_limits if job.spec.borrow else ledger.quotas
    quota = limits.get(tenant := job.spec.tenant)
    if quota is None or job.sizes(state.ledger.cluster)[-1] <= quota:
        return ""
    return (
        f"The tenant {tenant} may {verb} only {words.count(quota, 'accelerator')}, so job "
        f"{job.id} cannot start until an operator raises that."
    )


def duplicate(state: State, job: Job, command: Submit) -> Acknowledgement:
    """The answer to a key that has made this job, whose spec has its script or the name of it."""
    first, spec = job.submitted_spec.without_secrets(), command.spec.without_secrets()
    if job.recovered.from_ticket:
        return _duplicate_of_a_ticket(job, spec)
    if command.shared and scripts.name_in(first) != scripts.name_in(spec):
        first, _ = scripts.split(job.user, first)
    first, spec = _without_guesses(first), _without_guesses(spec)
    usual_graces_s = USUAL_GRACE_S, min(KILL_WAIT_S, state.ledger.most_grace_s)
    if spec.batch and (first.grace_s, spec.grace_s) == usual_graces_s:  # of 0.3's client, and ours
        spec = replace(spec, grace_s=first.grace_s)
    if spec not in (first, replace(first, tenant=DEFAULT_TENANT)):
        raise Refused("conflict", f"the key {job.key} already made job {job.id}, which differs")
    _check_same_parts(state, job, command)
    for_its_key = job.may_repeat and job.state == "held" and key_restored_s(job.key) is None
    return Acknowledgement(job.id, True, job.spare_slots, for_its_key)


def _check_same_parts(state: State, first: Job, command: Submit) -> None:
    """Those that the state still has."""
    names = first.spec.part.jobs(first.id)[1:] if first.spec.part else ()
    for job, spec in zip(map(state.jobs.get, names), command.parts, strict=False):
        if job and not job.recovered.from_ticket:
            known = _without_guesses(job.submitted_spec)
            if _without_guesses(spec) not in (known, replace(known, tenant=DEFAULT_TENANT)):
                made = f"the key {first.key} already made job {job.id}"
                raise Refused("conflict", f"{made}, which differs")


def _duplicate_of_a_ticket(job: Job, spec: JobSpec) -> Acknowledgement:
    """Its spec may have been abridged or updated, so a difference proves nothing."""
    if tickets.abridged(replace(spec, tenant=job.spec.tenant)) != tickets.abridged(job.spec):
        raise Refused("key_expired", f"the key {job.key} made job {job.id}, before a restore")
    return Acknowledgement(job.id, True, job.spare_slots)


def _without_guesses(spec: JobSpec) -> JobSpec:
    """A client takes these from its environment and from files, which may differ between tries.

    The last two only repeat its options, and a job that release 0.4 stored lacks them.
    """
    guessed = {READ_VARIABLE, MEETS_VARIABLE, "SLURM_JOB_EXCLUSIVE", "SLURM_JOB_OVERSUBSCRIBE"}
    env = {name: spec.env[name] for name in spec.env.keys() - guessed}
    return replace(spec, env=env, flow_factor=0, sorted_ranks=False)


def check_time_limit(state: State, spec: JobSpec, limit_s: float | None) -> None:
    pool = state.ledger.cluster.pool(spec.pool)
    scale = size_range.least_scale(spec, pool.accelerators_per_server)
    if limit_s and 0 < pool.longest_limit_s < round(limit_s / scale, 3):
        most, wanted = words.duration(pool.longest_limit_s), words.duration(limit_s / scale)
        allows = f"allows a time limit of {most}, and not {wanted}"
        allows += ", which the job would have at its least size" * (scale < 1)
        raise Refused("forbidden", f"the pool {pool.name} {allows}")


def _with_a_time_limit(state: State, job: Job) -> Job:
    spec, pool = job.spec, state.ledger.cluster.pool(job.spec.pool)
    if spec.time_limit_s or not (limit_s := pool.limit_if_none_s):
        return job
    scale = size_range.least_scale(spec, pool.accelerators_per_server)
    limit_s = min(limit_s, pool.longest_limit_s * scale or limit_s)
    first = JobUpdate(spec.priority, None, spec.name, spec.trainer)
    return replace(
        job, stored_spec=replace(spec, time_limit_s=max(1.0, limit_s)), as_submitted=first
    )


def _begin_held(state: State, job: Job, shared_bytes: int) -> None:
    spec = job.spec
    job = replace(job, state="held")
    job = replace(job, holds=("user",) * spec.hold + ("restore",) * job.may_repeat)
    if spec.array:
        indices = parse_array(spec.array).indices
        job = replace(job, array=Progress(indices, shared_bytes=shared_bytes))
    holds.reconsider(state, state.put_job(job))


def _under_tenant(state: State, user: str, spec: JobSpec) -> JobSpec:
    """The spec with the tenant that it will be charged to. Refuses one that the user may not use.

    Otherwise anyone could escape a quota or a share by naming another tenant, or mistyping one.
    """
    settings = _tenant_settings(state)
    is_known = spec.tenant == DEFAULT_TENANT or any(spec.tenant in each for each in settings)
    is_known |= spec.tenant in state.ledger.lifted_tenants
    if (any(settings) or state.ledger.fair_share.on) and not is_known:
        lists = "`hocket usage` and `hocket shares` list them"
        raise Refused("forbidden", f"there is no tenant {spec.tenant}; {lists}")
    own = rights.tenants_of(state, user)
    if own and spec.tenant == DEFAULT_TENANT and DEFAULT_TENANT not in own:
        spec = replace(spec, tenant=_usual_tenant(state, user, own))
    rights.check_tenant(state, user, spec)
    return spec


def _usual_tenant(state: State, user: str, own: list[str]) -> str:
    """A further tenant leaves it alone, as a further account does under Slurm."""
    account = state.ledger.accounts.get(user)
    if account and account.usual_tenant in own:
        return account.usual_tenant
    if own[1:]:
        advice = "say which pays, with --tenant or sbatch's --account"
        raise Refused("forbidden", f"{user} is a member of {words.listing(sorted(own))}; {advice}")
    return own[0]


def tenants_open_to(state: State, user: str) -> tuple[str, ...]:
    """Empty where any name will do."""
    found, settings = set[str](), _tenant_settings(state)
    if any(settings) or state.ledger.fair_share.on:
        own = set(rights.tenants_of(state, user))
        found = own or {DEFAULT_TENANT, *state.ledger.tenants}.difference(state.ledger.members)
    return tuple(sorted(found))


def _tenant_settings(state: State) -> tuple[Mapping[str, object], ...]:
    ledger = state.ledger
    limits = ledger.quotas, ledger.borrow_limits, ledger.priority_limits
    return ledger.members, *limits, ledger.fair_share.shares


def _check_shared(state: State, command: Submit, script: str) -> None:
    if shared := command.shared:
        has_script = shared.script or not script or script in state.scripts.texts
        if not (has_script and state.logins.has_the_rest(shared.login, shared.pieces)):
            raise Refused(LACKS_SHARED.code, LACKS_SHARED.message)


def _elements_bytes(state: State, spec: JobSpec, size_bytes: int, shared_bytes: int) -> int:
    """An array takes room for the records of its first few elements, whatever its size."""
    if not spec.array:
        return 0
    elements_bytes = (size_bytes - shared_bytes) * min(
        array_index.ROOM_KEPT, parse_array(spec.array).indices.count
    )
    if not has_room(0, size_bytes + elements_bytes, 0, capacity_bytes(state)):
        advice = "shorten its command and variables"
        raise Refused("too_large", f"the queue could never hold this array; {advice}")
    return elements_bytes


def check_room(state: State, user: str, size_bytes: int) -> None:
    held_bytes, capacity = state.active_bytes_of[user], capacity_bytes(state)
    if not has_room(0, size_bytes, state.active_bytes - held_bytes, capacity):
        raise Refused("retry_later", "other users' jobs fill the queue, so it has no room for this")
    if not has_room(held_bytes, size_bytes, state.active_bytes, capacity):
        raise Refused("retry_later", f"{user} has as many jobs waiting as the queue has room for")


def with_a_record(state: State, job_id: str) -> Job:
    """Any job, for a change to it alone. An unmade element needs room."""
    if size_bytes := _records_bytes(state, [job_id]):
        check_room(state, elements.shown(state, job_id).user, size_bytes)
    return elements.find(state, job_id)


def _records_bytes(state: State, job_ids: Iterable[str]) -> int:
    """What those of these jobs that are unmade elements would cost."""
    unmade = (elements.known(state, job) for job in job_ids if job not in state.jobs)
    return sum(job.size_bytes for job in unmade if job and not job.is_finished)


def has_room_for_an_element(state: State, array: Job) -> bool:
    """If not, it tries again when one of its elements moves on, or the history takes some jobs."""
    if is_history_behind(state) and state.active_bytes + state.finished_bytes > MOST_JOB_BYTES:
        return False
    held_bytes, capacity = state.active_bytes_of[array.user], capacity_bytes(state)
    is_kept = state.arrays[array.id].room_kept(array) > 0
    return is_kept or has_room(held_bytes, element_bytes(array), state.active_bytes, capacity)


def is_history_behind(state: State) -> bool:
    return state.finished_bytes > MOST_JOB_BYTES - ACTIVE_BYTES


def _check_key(state: State, account: Account, key: str, recalled: int) -> None:
    if key in account.kept_keys:
        raise Refused("key_expired", f"the key {key} made a job that finished long ago")
    forgotten_keys.check(state, key)
    if (date_s := key_date_s(key)) is not None and _may_be_used(state, account, date_s, recalled):
        raise Refused("key_expired", f"the key {key} is too old to tell whether it made a job")
    if credible_date_s(state, key) is None:
        all_held = sum(len(other.kept_keys) for other in state.ledger.accounts.values())
        if not has_room(len(account.kept_keys), 1, all_held, KEPT_KEYS):
            raise Refused("conflict", "no more keys can be kept for good; use ones dated now")


def _may_be_used(state: State, account: Account, date_s: float, recalled: int) -> bool:
    """Of a key that is not in the history up to the serial `recalled`."""
    marks = state.ledger.history
    may_be_gone = marks.expired.keys.covers(date_s) or marks.lost_keys.covers(date_s)
    is_unsure = may_be_gone or recalled < account.last_stored
    return date_s <= account.forgotten_until_s or (date_s <= account.stored_until_s and is_unsure)


def is_kept_for_good(state: State, key: str) -> bool:
    return credible_date_s(state, key) is None


def credible_date_s(state: State, key: str) -> float | None:
    date_s = key_date_s(key)
    return date_s if date_s is not None and date_s <= state.ledger.at_s + KEY_AHEAD_S else None


def _check_time_to_leave(state: State, spec: JobSpec) -> None:
    """Refuses a grace period or a save limit above the site's maximum.

    It is not shortened silently, since a job that got less than it needs would lose its work.
    """
    for option, wanted_s, most_s in (
        ("--grace", spec.grace_s, state.ledger.most_grace_s),
        ("--save-limit", spec.time_to_save_s * spec.stoppable, state.ledger.most_save_limit_s),
        ("borrower's --grace", spec.grace_s * spec.borrow, LONGEST_LOAN_GRACE_S),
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


def split(command: Submit, keys: Keys = PUBLIC_KEYS) -> tuple[JobSpec, Shared]:
    """A replica does this with its own keys, before the submission enters the log."""
    if command.shared:
        return command.spec, command.shared
    spec, script = scripts.split(command.user, command.spec.without_secrets())
    pieces = logins.split(command.user, command.spec.login_env or {}, keys)
    return spec, Shared(b"".join(pieces), pieces, script)


def shared_by_elements(state: State, spec: JobSpec, size_bytes: int) -> int:
    """An element pays only for its record, which in a snapshot has room for a small spec."""
    if not spec.array:
        return 0
    return max(0, size_bytes - JOB_BYTES - max(0, len(msgpack.encode(spec)) - SMALL_SPEC_BYTES))


def capacity_bytes(state: State) -> int:
    return ACTIVE_BYTES


def size_of(state: State, spec: JobSpec) -> int:
    """A small spec is kept packed while its job is not placed. See `packed_specs`."""
    is_plain = not (spec.array or spec.dependency)
    if is_plain and (packed_bytes := len(msgpack.encode(spec))) <= SMALL_SPEC_BYTES:
        return JOB_BYTES + packed_bytes
    return unpacked_size_of(state, spec)


def unpacked_size_of(state: State, spec: JobSpec) -> int:
    env = spec.whole_env
    strings = (*spec.command, *env, *env.values(), *spec.pass_env, spec.workdir or "")
    strings += tuple(
        filter(None, (spec.output, spec.error, spec.batch.script if spec.batch else None))
    )
    others = spec.name, spec.exclude, spec.image, spec.mesh, spec.checkpoint, spec.array
    if spec.container:
        strings += spec.container.mounts or "", spec.container.workdir or ""
    size_bytes = JOB_BYTES + STRING_BYTES * len(strings)
    size_bytes += sum(map(text_bytes, filter(None, (*strings, *others, spec.after_save))))
    if spec.array or spec.dependency:
        size_bytes += PART_BYTES * ((spec.array or "").count(",") + len(dependencies.of(spec)))
        size_bytes += len(spec.dependency or "")  # which may name one job many times
    return size_bytes
