"""A range of sizes: the numbers of accelerators with which a job may start.

A spec describes the job at its most. A smaller size has fewer replicas and the same work, so its
time limit is longer in proportion.
"""

import math

from hocket.model import parallelism
from hocket.model.mesh import replicas_at
from hocket.model.spec import JobSpec


def has_range(spec: JobSpec) -> bool:
    return spec.min_accelerators not in (None, spec.accelerators)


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
