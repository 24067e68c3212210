"""Admitting a job that asks for cores, memory or an image. `model.resources` has the rule."""

from hocket.model import words
from hocket.model.pool import Pool
from hocket.model.resources import ServerSize
from hocket.model.spec import JobSpec
from hocket.scheduler.core.commands import Refused
from hocket.scheduler.core.state import State


def spare_slots(state: State, spec: JobSpec) -> int:
    """The slots that a job must reserve beyond its accelerators. Refuses one that cannot fit."""
    if not (spec.cores or spec.memory_gib):
        return 0
    pool = state.ledger.cluster.pool(spec.pool)
    size = smallest(state, pool)
    if (spec.cores and not size.cores) or (spec.memory_gib and not size.memory_gib):
        raise Refused(
            "impossible",
            "no job can ask for cores or memory, since it is not known how much a server has; "
            "an operator can say so with `hocket pool`",
        )
    if (slots := size.slots_for(spec)) > size.slots:
        wanted = words.resources(spec.cores, spec.memory_gib)
        has = words.resources(spec.cores and size.cores, spec.memory_gib and size.memory_gib)
        where = f" of the pool {pool.name}" if len(state.ledger.cluster.pools) > 1 else ""
        raise Refused(
            "impossible", f"the job needs {wanted} and a server{where} has {has} for jobs"
        )
    return max(0, slots - spec.accelerators)


def check_image(state: State, spec: JobSpec) -> None:
    if not spec.image:
        return
    if not state.counters.of_pool[state.ledger.cluster.pool(spec.pool).name].with_runtime:
        advice = "an operator names one in site.toml, as `container_runtime`"
        raise Refused("impossible", f"no server of its pool has a container runtime; {advice}")


def smallest(state: State, pool: Pool) -> ServerSize:
    """What every server of the pool has at least: as declared, unless an agent has found less."""
    size = ServerSize.of(pool)
    for cores, memory_gib in state.counters.of_pool[pool.name].by_size:
        size = size.capped(cores, memory_gib)
    return size
