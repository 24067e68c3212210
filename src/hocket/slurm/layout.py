"""Where the tasks of an `srun` go, and the variables that tell each of them so."""

import os
from contextlib import suppress
from typing import BinaryIO, NamedTuple

from hocket.agent.shim.steps import MOST_PROCESSES, MOST_STEPS
from hocket.client.logins import given_by_hocket
from hocket.model import file_patterns, hostlist
from hocket.model.batch import TORCHRUN_VARIABLE
from hocket.model.errors import HocketError
from hocket.model.rendezvous import rendezvous_variables
from hocket.slurm.options import Options, number
from hocket.slurm.shape import (
    GPU_OPTIONS,
    Shape,
    gpus_on_each,
    gpus_per_task,
    in_full,
    in_short,
    most_nodes,
    shape_of,
)
from hocket.slurm.shares import Share, Shares, Taken


class Task(NamedTuple):
    """A task as Slurm means it: one process."""

    rank: int
    node_rank: int  # in the job
    host: str
    variables: dict[str, str]
    claims: tuple[str, ...] = ()  # the GPUs there whose locks its srun holds

    def pattern_values(self) -> dict[str, object]:
        known = os.environ | self.variables
        job = known["HOCKET_JOB"], known.get("SLURM_JOB_NAME", ""), known.get("SLURM_JOB_USER", "")
        step = {"s": known["SLURM_STEP_ID"], "J": f"{job[0]}.{known['SLURM_STEP_ID']}"}
        return file_patterns.values_of(*job, self.host, self.node_rank, self.rank) | step


def lay_out(options: Options, shared: BinaryIO, has_input: bool) -> list[Task]:
    """The step's tasks in order of rank. `shared` is the file that the job's sruns all open."""
    hosts = os.environ["HOCKET_ADDRESSES"].split(",")
    devices = os.environ["SLURM_JOB_GPUS"].split(",")
    candidates = _candidates(options, hosts)
    asked = _inherited(options, len(candidates), len(hosts)) | options
    shape = shape_of(asked, len(devices), len(candidates))
    if (nodes := len(shape.tasks)) > len(candidates):
        raise HocketError(f"it asks for {nodes} nodes, and can have {len(candidates)}")
    each = gpus_per_task(asked)
    if each * shape.tasks[0] > shape.gpus:
        raise HocketError(f"{shape.tasks[0]} tasks of {each} GPUs need more than {shape.gpus}")
    is_on_first = os.environ["HOCKET_SERVERS"].startswith(os.environ["HOCKET_SERVER"] + ",")
    counts_gpus = shape.gpus and options.keys() & GPU_OPTIONS and "overlap" not in options
    if len(hosts) > 1 and counts_gpus and not is_on_first:
        raise HocketError("only on the job's first node can a step get its own GPUs; add --overlap")
    shares = Shares(shared, _wholes(len(hosts), len(devices)))
    if (packed := _packed(options, len(devices), has_input)) and len(packed.tasks) < nodes:
        shapes = sorted([shape, packed], key=lambda it: it.gpus * len(it.tasks))
        taken = shares.wait_for(candidates, *(_needs(asked, it, has_input) for it in shapes))
        shape, nodes = shape if len(taken) == nodes else packed, len(taken)
    else:
        taken = _take(options, _needs(asked, shape, has_input), candidates, shares, len(devices))
    shared.write(b".")  # so its size counts the steps
    step_hosts = [hosts[node] for node in taken]
    common = _variables(options, shape, step_hosts, shared.tell() - 1)
    tasks: list[Task] = []
    for node_id, node in enumerate(taken):
        places = taken[node] or range(shape.gpus or len(devices))
        claims = tuple(f"{os.environ['HOCKET_SERVER']}-{place}" for place in taken[node])
        for_torchrun = _for_torchrun(step_hosts, node_id) if nodes > 1 else {}
        for local in range(shape.tasks[node_id]):
            own = places[local * each : (local + 1) * each] if each else places
            variables = {
                "SLURM_PROCID": str(len(tasks)),
                "SLURM_LOCALID": str(local),
                "SLURM_NODEID": str(node_id),
                "SLURMD_NODENAME": hosts[node],
                "SLURM_GPUS_ON_NODE": str(len(places)),
                "CUDA_VISIBLE_DEVICES": ",".join(devices[place] for place in own),
            }
            variables |= for_torchrun
            for_torchrun.pop("PET_RDZV_CONF", None)  # only one process can be the host
            tasks.append(Task(len(tasks), node, hosts[node], common | variables, claims))
    if "RANK" in given_by_hocket():
        port = _port(tasks[0].node_rank, min(taken[tasks[0].node_rank], default=0))
        for task in tasks:
            task.variables.update(_as_a_job(task, tasks[0], shape, port))
    return tasks


def _candidates(options: Options, hosts: list[str]) -> list[int]:
    """The node ranks on which the step may run."""
    try:
        wanted = hostlist.expand(options["nodelist"]) if options.get("nodelist") else hosts
        excluded = hostlist.expand(options["exclude"]) if options.get("exclude") else []
    except ValueError as error:
        raise HocketError(str(error)) from None
    if strangers := sorted(set(wanted) - set(hosts)):
        raise HocketError(f"{strangers[0]} is not one of this job's nodes")
    allowed, first = set(wanted) - set(excluded), number(options, "relative", 0) or 0
    if not (found := [node for node in range(first, len(hosts)) if hosts[node] in allowed]):
        raise HocketError("none of this job's nodes is left for it")
    return found


def _inherited(options: Options, nodes: int, job_nodes: int) -> Options:
    """What a step that may use so many `nodes` takes from its job, unless its options differ.

    On fewer nodes it still has all the job's tasks, unless the job counted those by the node.
    """
    inherited: dict[str, str | None] = {}
    if not options.keys() & {"ntasks", "ntasks-per-node"}:
        inherited = {"ntasks": os.environ.get("SLURM_NTASKS"), "nodes": str(nodes)}
        is_on_all = options.get("nodes", str(nodes)).partition("-")[0] == str(job_nodes)
        if not is_on_all and (on_each := os.environ.get("SLURM_NTASKS_PER_NODE")):
            inherited = {"ntasks-per-node": on_each, "nodes": str(nodes)}
    if not options.keys() & GPU_OPTIONS:
        inherited["gpus-per-task"] = os.environ.get("SLURM_GPUS_PER_TASK")
    if options.get("nodelist"):
        inherited["nodes"] = str(nodes)
    elif not options.keys() >= {"ntasks", "ntasks-per-node"}:
        inherited.setdefault("nodes", str(min(nodes, most_nodes(options))))
    return {name: value for name, value in inherited.items() if value}


def _packed(options: Options, width: int, has_input: bool) -> Shape | None:
    """A step that counts its tasks and GPUs but not its nodes, on the fewest that hold it.

    It goes there rather than wait for other steps, which may be waiting for it, or spread unevenly.
    """
    if "ntasks" not in options or options.keys() & {"nodes", "nodelist"}:
        return None
    if not options.keys() & {"gpus", "gpus-per-task"}:
        return None
    with suppress(HocketError):
        shape = shape_of(options, width)
        _needs(options, shape, has_input)
        if gpus_per_task(options) * shape.tasks[0] <= shape.gpus and shape.gpus:
            return shape
    return None


def _wholes(nodes: int, width: int) -> list[Share]:
    """A job that has its servers to itself counts no CPUs."""
    cpus = in_full(os.environ.get("SLURM_JOB_CPUS_PER_NODE", "")) + [0] * nodes
    return [Share(width, each, MOST_STEPS, MOST_PROCESSES) for each in cpus[:nodes]]


def _needs(options: Options, shape: Shape, has_input: bool) -> list[Share]:
    """On each of the step's nodes. A step that counts its GPUs is held back by those alone."""
    if has_input and shape.tasks[0] > MOST_STEPS:
        raise HocketError(f"only {MOST_STEPS} tasks on a node can have input; add `</dev/null`")
    gpus, cpus = gpus_on_each(options, shape), 0
    if "overlap" in options:
        gpus = [0] * len(gpus)
    elif not shape.gpus and options.keys() & {"exclusive", "exact"}:
        usual = {"cpus-per-task": os.environ.get("SLURM_CPUS_PER_TASK") or "1"}
        cpus = number(usual | options, "cpus-per-task") or 1
    return [
        Share(own, cpus * tasks, tasks if has_input else 1, tasks)
        for own, tasks in zip(gpus, shape.tasks, strict=True)
    ]


def _take(
    options: Options, needs: list[Share], candidates: list[int], shares: Shares, width: int
) -> Taken:
    """A step waits for what it needs. One that names no GPUs prefers nodes that no step has."""
    taken = None
    if not (needs[0].gpus or options.keys() & {"overlap", *GPU_OPTIONS}):
        taken = shares.take(candidates, [need._replace(gpus=width) for need in needs])
    return taken or shares.wait_for(candidates, needs)


def _for_torchrun(hosts: list[str], node_id: int) -> dict[str, str]:
    """Default options for torchrun's c10d rendezvous, on one of a step's `hosts`."""
    defaults = rendezvous_variables(hosts, node_id)
    given = given_by_hocket()
    defaults = {
        name: it for name, it in defaults.items() if name in given or name not in os.environ
    }
    return defaults | {TORCHRUN_VARIABLE: ",".join(dict.fromkeys([*given, *defaults]))}


def _port(node: int, place: int) -> str:
    """A job has a port for each of its slots, and a step meets at that of its first GPU."""
    slots = [int(each) for each in os.environ["HOCKET_SLOTS"].split(",")]
    port = str(int(os.environ["HOCKET_PORTS"].split(",")[node]) + slots[place] - min(slots))
    if node == place == 0:  # there the job has a port that no later one gets while it lives
        return os.environ.get("MASTER_PORT", port)
    return port


def _as_a_job(task: Task, first: Task, shape: Shape, port: str) -> dict[str, str]:
    """Torchrun's variables for a task of a shell, which would otherwise get those of the shell."""
    own = task.variables
    variables = {
        "RANK": task.rank,
        "LOCAL_RANK": own["SLURM_LOCALID"],
        "WORLD_SIZE": sum(shape.tasks),
        "LOCAL_WORLD_SIZE": shape.tasks[int(own["SLURM_NODEID"])],
        "PET_NPROC_PER_NODE": len(own["CUDA_VISIBLE_DEVICES"].split(",")),
        **dict.fromkeys(["GROUP_RANK", "NODE_RANK", "PET_NODE_RANK"], own["SLURM_NODEID"]),
        **dict.fromkeys(["GROUP_WORLD_SIZE", "PET_NNODES"], len(shape.tasks)),
        **dict.fromkeys(["MASTER_ADDR", "PET_MASTER_ADDR"], first.host),
        **dict.fromkeys(["MASTER_PORT", "PET_MASTER_PORT"], port),
    }
    return {name: str(value) for name, value in variables.items()}


def _variables(options: Options, shape: Shape, hosts: list[str], step: int) -> dict[str, str]:
    variables = {
        **dict.fromkeys(["SLURM_STEP_ID", "SLURM_STEPID"], step),
        **dict.fromkeys(["SLURM_NTASKS", "SLURM_NPROCS", "SLURM_STEP_NUM_TASKS"], sum(shape.tasks)),
        **dict.fromkeys(["SLURM_NNODES", "SLURM_STEP_NUM_NODES"], len(hosts)),
        **dict.fromkeys(
            ["SLURM_TASKS_PER_NODE", "SLURM_STEP_TASKS_PER_NODE"], in_short(shape.tasks)
        ),
        "SLURM_NTASKS_PER_NODE": shape.tasks[0],
        "SLURM_CPUS_PER_TASK": number(options, "cpus-per-task"),
        "SLURM_JOB_NAME": options.get("job-name"),
        "SLURM_LAUNCH_NODE_IPADDR": os.environ["HOCKET_ADDRESSES"].partition(",")[0],
        "SLURM_STEP_NODELIST": ",".join(hosts),
    }
    return {name: str(value) for name, value in variables.items() if value is not None}
