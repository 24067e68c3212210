"""A range of sizes: the numbers of accelerators with which a job may start.

A spec describes the job at its most. A smaller size has fewer replicas and the same work, so its
time limit is longer in proportion.
"""

import math
import re

from msgspec.structs import replace

from hocket.model import parallelism, patterns
from hocket.model.batch import GPUS_VARIABLE
from hocket.model.errors import HocketError
from hocket.model.mesh import replicas_at
from hocket.model.spec import JobSpec

_TEXT = patterns.lazy(r"([0-9]{1,9})(?:-([0-9]{1,9})(?::([1-9][0-9]{0,8}))?)?")
# Slurm's variables that are fixed at the submission. The last number in each grows with the job.
_COUNTS = (
    *("SLURM_NTASKS", "SLURM_NPROCS", "SLURM_GPUS"),
    *("SLURM_TASKS_PER_NODE", "SLURM_JOB_CPUS_PER_NODE", GPUS_VARIABLE),
)
_LAST_NUMBER = patterns.lazy(r"[0-9]{1,12}(?=\)?$)")


def fields_of(text: str) -> dict[str, int | None]:
    """Those of a spec, from 64, 64-128 or 64-128:32. As in Slurm, steps count from the least."""
    if not (found := _TEXT.fullmatch(text.strip())) or int(found[2] or found[1]) < int(found[1]):
        raise HocketError(
            f"accelerators: {text!r} is not a number, or a range such as 64-128 or 64-128:32"
        )
    least, most, step = int(found[1]), int(found[2] or found[1]), int(found[3] or 0)
    return {
        "accelerators": most - (most - least) % (step or 1),
        "min_accelerators": least if found[2] else None,
        "size_step": step or None,
    }


def has_range(spec: JobSpec) -> bool:
    return spec.min_accelerators not in (None, spec.accelerators)


def least_scale(spec: JobSpec, accelerators_per_server: int) -> float:
    if not has_range(spec):
        return 1.0
    return sizes_of(spec, accelerators_per_server)[-1] / spec.accelerators


def only(accelerators: int) -> range:
    return range(accelerators, accelerators - 1, -1)


def sizes_of(spec: JobSpec, accelerators_per_server: int) -> range:
    """The most first. Raises `ValueError`, in words for the user."""
    most, least = spec.accelerators, spec.min_accelerators or spec.accelerators
    if least == most:
        return only(most)
    unit = _least_step(spec, accelerators_per_server)
    step = spec.size_step or unit
    reason = f"whole servers, segments and replicas come in steps of {unit} accelerators"
    if step % unit:
        raise ValueError(f"the step cannot be {step}, since {reason}")
    if spec.size_step and (most - least) % step:
        raise ValueError(f"steps of {step} do not lead from {least} to {most} accelerators")
    if most - step < least:
        raise ValueError(f"the range {least}-{most} holds only one size, since {reason}")
    return range(most, least - 1, -step)


def at_size(spec: JobSpec, accelerators: int) -> JobSpec:
    """The spec that the agents of one attempt are given."""

    def scaled(found: re.Match[str]) -> str:
        return str(int(found[0]) * accelerators // spec.accelerators)

    names = [name for name in _COUNTS if name in spec.env] if GPUS_VARIABLE in spec.env else []
    counts = {name: _LAST_NUMBER.sub(scaled, spec.env[name]).removesuffix("(x1)") for name in names}
    return replace(spec, accelerators=accelerators, env=spec.env | counts)


def as_text(spec: JobSpec) -> str:
    """As `--accelerators` takes it."""
    if not has_range(spec):
        return str(spec.accelerators)
    step = f":{spec.size_step}" if spec.size_step else ""
    return f"{spec.min_accelerators}-{spec.accelerators}{step}"


def _least_step(spec: JobSpec, width: int) -> int:
    mesh, replica = spec.mesh_between_servers(width), width
    if mesh and spec.mesh:
        parallelism.check_replicas(spec.mesh, spec.accelerators, width)
    if mesh:
        if (at := replicas_at(mesh)) is None:
            raise ValueError(f"the pattern {spec.pattern} has no replicas, and so only one size")
        replica = spec.accelerators // mesh[at].size
    return math.lcm(replica, spec.segment * width)
