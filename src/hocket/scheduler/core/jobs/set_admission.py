"""What the parts of a set must have in common, and which features a set cannot have."""

from collections import defaultdict
from collections.abc import Sequence

from msgspec.structs import replace

from hocket.model import words
from hocket.model.parts import ONLY_OF_THE_FIRST, Part, packed
from hocket.model.pool import Pool
from hocket.model.spec import JobSpec
from hocket.scheduler.core.attempts import resources
from hocket.scheduler.core.state import calendar, pools
from hocket.scheduler.core.state.commands import Refused
from hocket.scheduler.core.state.state import State

# By field of a spec, the option that sets it.
REFUSED = {
    "min_accelerators": "a range of sizes",
    "stoppable": "--stoppable",
    "borrow": "--borrow",
    "array": "--array",
    "interactive": "a terminal",
}


def check(specs: Sequence[JobSpec]) -> None:
    """Of all that one submission has."""
    first, count = specs[0], len(specs)
    if count == 1 and not first.part:
        return
    fail_apart = bool(first.part and first.part.fail_apart)
    if [spec.part for spec in specs] != [Part(index, count, fail_apart) for index in range(count)]:
        raise Refused("malformed", "a set is submitted whole, and each `part` must give its place")
    for spec in specs:
        if found := [option for name, option in REFUSED.items() if getattr(spec, name)]:
            raise Refused("impossible", f"a part of a set cannot have {words.listing(found)}")
    if any(getattr(spec, name) for spec in specs[1:] for name in ONLY_OF_THE_FIRST):
        raise Refused("impossible", "give a set's dependencies and its hold in its first part")
    if fail_apart and any(spec.batch for spec in specs):
        raise Refused("impossible", "a batch script ends with any of its parts; none fails apart")
    may_save_elsewhere = any(spec.after_save or spec.accelerators for spec in specs[1:])
    if first.batch and may_save_elsewhere and any(spec.after_save for spec in specs):
        why = "it cannot keep what later components save; copy that in the script and its trap"
        raise Refused("impossible", f"this heterogeneous job cannot have --after-save, since {why}")
    _check_alike("one tenant", [spec.tenant for spec in specs])
    _check_alike("a batch script, or none", [spec.batch and spec.batch.requeue for spec in specs])
    if not fail_apart:
        _check_alike("the same restarts, unless they fail apart", [it.restarts for it in specs])


def _check_alike(what: str, values: list[object]) -> None:
    if len(set(values)) > 1:
        raise Refused("impossible", f"the parts of a set must all have {what}")


def check_size(state: State, user: str, specs: Sequence[JobSpec], sizes: Sequence[int]) -> str:
    """Refuses a set whose parts could never all fit, and says so if its quota is too small.

    `sizes` are the accelerators that they reserve.
    """
    if len(specs) == 1:
        return ""
    by_pool, total = defaultdict[Pool, list[tuple[JobSpec, int]]](list), 0
    for spec, accelerators in zip(specs, sizes, strict=True):
        by_pool[state.ledger.cluster.pool(spec.pool)].append((spec, accelerators))
    for pool, own in by_pool.items():
        total += _check_accelerators(state, user, pool, [it for it in own if it[1]])
        _check_cores(state, pool, [spec for spec, accelerators in own if not accelerators])
    if total <= (quota := state.ledger.quotas.get(tenant := specs[0].tenant, total)):
        return ""
    whole = ", in whole servers" * (total > sum(sizes))
    return (
        f"The set waits for {total} accelerators{whole}, and the tenant {tenant} may hold only "
        f"{quota}. It cannot start until an operator raises that."
    )


def _check_accelerators(state: State, user: str, pool: Pool, own: list[tuple[JobSpec, int]]) -> int:
    """A pool's parts are placed as one job. Returns its size."""
    if not own:
        return 0
    where = [(spec.exclude, spec.reservation, spec.segment) for spec, _ in own]
    _check_alike("the same --exclude, --reservation and --segment in one pool", [*where])
    needs = packed([size for _, size in own], pool.accelerators_per_server).accelerators
    exclude, reservation, segment = where[0]
    whole = JobSpec(own[0][0].command, needs, tenant=own[0][0].tenant, pool=pool.name)
    whole = replace(whole, exclude=exclude, reservation=reservation, segment=segment)
    try:
        pools.check_fit(state, whole)
        calendar.check_fit(state, whole, user)
    except Refused as refusal:
        raise Refused("impossible", str(refusal).replace("the job", "the set")) from None
    return needs


def _check_cores(state: State, pool: Pool, own: list[JobSpec]) -> None:
    """Those without accelerators are placed in their order, each beside the earlier ones."""
    if len(own) < 2:
        return
    servers = state.counters.of_pool[pool.name].by_state.total()
    jobs = ((spec.servers, spec.cores or 0, spec.memory_gib or 0.0) for spec in own)
    if not resources.smallest(state, pool).fit_side_by_side(servers, jobs):
        what = "the set's parts without accelerators need more cores or memory"
        raise Refused("impossible", f"{what} than the pool {pool.name} has for such jobs")
