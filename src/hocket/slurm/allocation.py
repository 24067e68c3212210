"""What a job's options give it on each node of a pool, and the variables that tell it so."""

from math import ceil
from typing import NamedTuple

from hocket.model.batch import GPUS_VARIABLE
from hocket.model.errors import HocketError
from hocket.model.pool import Pool
from hocket.slurm.options import Options, memory_mib, number
from hocket.slurm.shape import (
    GPU_OPTIONS,
    MOST_NODES,
    MOST_TASKS_ON_A_NODE,
    evenly,
    gpu_counts,
    in_short,
    node_range,
    wants_no_gpus,
)

LEAST_MEMORY_MIB = 16  # that a `JobSpec` can ask for

_COUNT_TASKS = {"ntasks", "ntasks-per-node", "ntasks-per-gpu", "gpus-per-task"}
_MEMORY = {"mem": "NODE", "mem-per-cpu": "CPU", "mem-per-gpu": "GPU"}
# Each of these comes back to the script as a variable of the same name.
_ECHOED = (
    *("ntasks-per-node", "ntasks-per-gpu", "ntasks-per-core", "ntasks-per-socket", "gpu-bind"),
    *(
        "cpus-per-task",
        "cpus-per-gpu",
        "threads-per-core",
        "gpus",
        "gpus-per-node",
        "gpus-per-task",
    ),
)


class Allocation(NamedTuple):
    """Each list has an entry for each node, and the first is the largest."""

    tasks: list[int]
    gpus: list[int]  # that it sees
    cpus: list[int]  # 0: all of a server whose size is not known
    accelerators: int  # that it holds in all
    cores: int | None  # this and the next: its limit on each server; none: its accelerators' share
    memory_gib: float | None


def allocate(options: Options, pool: Pool) -> Allocation:
    width, is_exclusive = pool.accelerators_per_server, "exclusive" in options
    if not width and any(gpu_counts(options)):
        raise HocketError(f"it asks for GPUs, and the pool {pool.name} has none")
    tasks, gpus = _tasks_and_gpus(options, pool)
    nodes = len(tasks)
    cpus = [_cpus(options, *each) for each in zip(tasks, gpus, strict=True)]
    if cpus[0] > (pool.cores_per_server or cpus[0]):
        has = pool.cores_per_server
        raise HocketError(f"it asks for {cpus[0]} cores on a node, and there are {has}")
    if is_exclusive:
        gpus = [0 if wants_no_gpus(options) else width] * nodes
        cpus = [pool.cores_per_server] * nodes
    memory = None
    for name, times in zip(_MEMORY, (1, cpus[0], gpus[0] or 1), strict=True):
        if (each := memory_mib(options, name)) is not None:
            memory = each * times  # 0 means all of it
    memory_gib = max(memory, LEAST_MEMORY_MIB) / 1024 if memory else None
    if not gpus[0]:
        if not (own := pool.cores_per_server if memory == 0 else cpus[0]):  # memory follows cores
            advice = "an operator can say so with `hocket pool`"
            raise HocketError(f"it asks for all of a node, whose size is not known; {advice}")
        if memory == 0 and width:  # there it stops at the margin
            memory_gib = pool.memory_gib or None
        return Allocation(tasks, gpus, cpus, 0, own, memory_gib)
    held = width if nodes > 1 or is_exclusive or memory == 0 else gpus[0]
    exceeds_share = 0 < pool.cores_per_server * held < cpus[0] * width
    has_cores = exceeds_share or options.keys() & {"cpus-per-task", "cpus-per-gpu"}
    cores = cpus[0] if has_cores and not is_exclusive else None
    return Allocation(tasks, gpus, cpus, nodes * held, cores, memory_gib)


def variables_of(options: Options, allocation: Allocation) -> dict[str, str]:
    """Those that are known before the job is placed. Its agent adds the rest."""
    tasks, cpus = allocation.tasks, allocation.cpus
    counts_tasks = options.keys() & _COUNT_TASKS
    room = [number(options, "ntasks-per-node") or each for each in tasks]
    if not counts_tasks:
        room = [each // (number(options, "cpus-per-task") or 1) or 1 for each in cpus]
    distribution, _, plane = options.get("distribution", "").partition("=")
    variables = {
        **{f"SLURM_{name.upper().replace('-', '_')}": options.get(name) for name in _ECHOED},
        **{f"SLURM_MEM_PER_{unit}": memory_mib(options, name) for name, unit in _MEMORY.items()},
        **dict.fromkeys(["SLURM_NTASKS", "SLURM_NPROCS"], counts_tasks and sum(tasks)),
        "SLURM_TASKS_PER_NODE": in_short(room),
        "SLURM_JOB_CPUS_PER_NODE": cpus[0] and in_short(cpus),
        "SLURM_CPUS_ON_NODE": cpus[0],
        "SLURM_OVERCOMMIT": int("overcommit" in options),
        "SLURM_JOB_EXCLUSIVE": "NODE" if "exclusive" in options else "NO",
        "SLURM_JOB_OVERSUBSCRIBE": "NO",  # as in a partition that does not allow it
        "SLURM_DISTRIBUTION": distribution,
        "SLURM_DIST_PLANESIZE": plane,
        "SLURM_JOB_QOS": options.get("qos"),
        "SLURM_JOB_DEPENDENCY": options.get("dependency"),
        GPUS_VARIABLE: in_short(allocation.gpus),
    }
    return {name: str(value) for name, value in variables.items() if value}


def _tasks_and_gpus(options: Options, pool: Pool) -> tuple[list[int], list[int]]:
    """On the fewest nodes that hold them. Those are filled in turn, unless --nodes is given."""
    tasks, per_node = number(options, "ntasks") or 0, number(options, "ntasks-per-node") or 0
    per_gpu = number(options, "ntasks-per-gpu") or 0
    gpus_per_node, gpus, per_task = gpu_counts(options)
    width = gpus_per_node or pool.accelerators_per_server
    if per_gpu and (per_task or not (tasks or options.keys() & GPU_OPTIONS)):
        raise HocketError(
            "--ntasks-per-gpu needs --ntasks, --gpus or --gres, and no --gpus-per-task"
        )
    if gpus and not (tasks or (per_node and "nodes" in options)):
        tasks = ceil(gpus / per_task) if per_task else gpus * per_gpu
    room = _most_tasks(options, pool, width)
    least, most, step = node_range(options) or (1, MOST_NODES, 1)
    needed = max(ceil(tasks / min(per_node or room, room)), ceil(gpus / (width or 1)))
    needed += (least - needed) % step
    if (nodes := min(max(least, needed), most, tasks or most)) > MOST_NODES:
        raise HocketError(f"{nodes} nodes are more than a job can have")
    if 0 < gpus < nodes:
        raise HocketError(f"--gpus={gpus} is less than one for each of its {nodes} nodes")
    tasks = tasks or nodes * (per_node or gpus_per_node * per_gpu or 1)
    fills = "nodes" not in options
    counts = _spread(tasks, nodes, room if fills and not per_node else 0)
    on_each = [each * per_task or (per_gpu and ceil(each / per_gpu)) for each in counts]
    if gpus_per_node or gpus > sum(on_each):
        on_each = _spread(max(gpus, gpus_per_node * nodes), nodes, width if fills else 0)
    if on_each[0] > (has := min(width, pool.accelerators_per_server)):
        raise HocketError(f"it asks for {on_each[0]} GPUs on a node, and there are {has}")
    if max(counts[0], per_node) > (fit := min(per_node or room, room)):
        raise HocketError(
            f"{tasks} tasks do not fit on {nodes} nodes, at {fit} on each "
            f"(a server has {pool.description})"
        )
    return counts, on_each


def _most_tasks(options: Options, pool: Pool, gpus: int) -> int:
    """That the cores, the memory and so many GPUs of one node can hold. At least 1."""
    bounds = [MOST_TASKS_ON_A_NODE]
    cpus = 0 if "overcommit" in options else number(options, "cpus-per-task") or 1
    gpus_per_task = gpu_counts(options).per_task
    for has, needs in (
        (pool.cores_per_server, cpus),
        (pool.cores_per_server, gpus_per_task * (number(options, "cpus-per-gpu") or 0)),
        (int(pool.memory_gib * 1024), cpus * (memory_mib(options, "mem-per-cpu") or 0)),
        (gpus, gpus_per_task),
        (gpus * (number(options, "ntasks-per-gpu") or 0), 1),
    ):
        if has and needs:
            bounds.append(has // needs)
    return max(1, min(bounds))


def _spread(total: int, nodes: int, full: int) -> list[int]:
    """All nodes but the last get `full`, if that leaves it a part. Otherwise all get alike."""
    last = total - full * (nodes - 1)
    return [full] * (nodes - 1) + [last] if 0 < last <= full else evenly(total, nodes)


def _cpus(options: Options, tasks: int, gpus: int) -> int:
    tasks = 1 if "overcommit" in options else number(options, "ntasks-per-node") or tasks
    return max(
        tasks * (number(options, "cpus-per-task") or 1),
        (gpus or 1) * (number(options, "cpus-per-gpu") or 0),
        number(options, "mincpus") or 0,
    )
