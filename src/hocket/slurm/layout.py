"""Where the tasks of an `srun` go, and the variables that tell each of them so."""

import os
from collections import ChainMap, Counter
from collections.abc import Callable, Collection, Mapping, Sequence
from contextlib import suppress
from typing import BinaryIO, NamedTuple

from hocket.agent.shim.batch_folder import TASK_GPUS_VARIABLE
from hocket.agent.shim.steps import MOST_PROCESSES, MOST_STEPS
from hocket.client.logins import given_by_hocket, own_variables
from hocket.client.script_files import readers, with_its_scripts
from hocket.gate import job_servers
from hocket.model import file_patterns, hostlist
from hocket.model.batch import GPUS_VARIABLE, TORCHRUN_VARIABLE
from hocket.model.errors import HocketError
from hocket.model.launchers import SORTED_VARIABLE
from hocket.model.rendezvous import Rendezvous, meets_alone
from hocket.site.slurm_commands import LISTED_VARIABLE
from hocket.slurm.binding import gpus_of_task, listed_hosts, nodes_by_rank, nodes_in
from hocket.slurm.commands import SRUN, overridden
from hocket.slurm.components import Component
from hocket.slurm.environment import exported, is_in_a_later_component
from hocket.slurm.options import Options, number
from hocket.slurm.shape import (
    GPU_OPTIONS,
    Shape,
    gpu_counts,
    gpus_on_each,
    in_full,
    in_short,
    most_nodes,
    node_range,
    shape_of,
    wants_no_gpus,
)
from hocket.slurm.shares import Share, Shares, Taken

_COUNT_TASKS = "ntasks", "ntasks-per-node", "ntasks-per-gpu"

_ALONE = {
    **dict.fromkeys(["WORLD_SIZE", "LOCAL_WORLD_SIZE", "GROUP_WORLD_SIZE", "PET_NNODES"], "1"),
    **dict.fromkeys(["GROUP_RANK", "NODE_RANK", "PET_NODE_RANK"], "0"),
}


class Task(NamedTuple):
    """A task as Slurm means it: one process."""

    rank: int
    node_rank: int  # in the job
    host: str
    variables: dict[str, str]
    claims: tuple[str, ...] = ()  # the GPUs there whose locks its srun holds
    component: Component = Component()  # in which `node_rank` counts
    nodes_before: int = 0  # that the step has in earlier components

    @property
    def part(self) -> int:
        return self.component.part

    def pattern_values(self) -> dict[str, object]:
        known = ChainMap(self.variables, dict(self.component.own), os.environ)
        job = known["HOCKET_JOB"], known.get("SLURM_JOB_NAME", ""), known.get("SLURM_JOB_USER", "")
        step = {"s": known["SLURM_STEP_ID"], "J": f"{job[0]}.{known['SLURM_STEP_ID']}"}
        node = self.nodes_before + self.node_rank
        return file_patterns.values_of(*job, self.host, node, self.rank) | step


class TooFewNodesLeft(HocketError):
    """The step would have fitted, but for the servers that its job goes on without."""


class _Wish(NamedTuple):
    options: Options
    asked: Options  # with what it inherits
    shape: Shape
    candidates: list[int]  # node ranks
    listed: list[str]  # the hosts that it names
    is_arbitrary: bool


def with_variables(given: Options, where: Component) -> Options:
    """The step's options, with those that its input variables stand for.

    A count that only repeats the job's is no request of the step's. `_inherited` applies those.
    """
    found = SRUN.from_variables(where.variables, given)
    gpus = _widths(where)
    for name, job_has in ("gpus-per-node", max(gpus)), ("gpus", sum(gpus)):
        if name in found and max(gpu_counts({name: found[name]})) == job_has:
            del found[name]
    inherited = {"nodes", *_COUNT_TASKS, "gpus-per-task", "open-mode"}
    inherited |= {*GPU_OPTIONS} if given.keys() & GPU_OPTIONS else set()
    return overridden({name: found[name] for name in found.keys() - inherited}, given)


def uses_pmix(options: Options) -> bool:
    return options.get("mpi", "none").lower() != "none"


def lay_out(
    options: Options,
    where: Component,
    shared: BinaryIO,
    has_input: bool,
    only_first: bool = False,
    command: Sequence[str] = (),
    lost_nodes: Callable[[], Collection[int]] = tuple,
) -> list[Task]:
    """The step's tasks, node by node. `shared` is the file that the job's sruns all open.

    With `only_first`, as on a terminal, no other will start, so that task is a world of one.
    """
    hosts, slots = where.listed("HOCKET_ADDRESSES"), _slots(where.variables)
    wish, taken = _await_share(options, where, shared, has_input, lost_nodes)
    options, asked, shape, _, listed, is_arbitrary = wish
    step_hosts = [hosts[node] for node in taken]
    node_ids = {host: node_id for node_id, host in enumerate(step_hosts)}
    order = (
        [node_ids[host] for host in listed] if is_arbitrary else nodes_by_rank(asked, shape.tasks)
    )
    ranks: list[list[int]] = [[] for _ in taken]
    for rank, node_id in enumerate(order):
        ranks[node_id].append(rank)
    common, widths = _variables(options, shape, step_hosts), _widths(where)
    wholes, cpus_per_task = _wholes(where.variables, len(hosts)), number(asked, "cpus-per-task")
    if gpus_per_task := gpu_counts(asked).per_task:
        common["SLURM_GPUS_PER_TASK"] = str(gpus_per_task)
    rendezvous = Rendezvous(step_hosts, _needs_plain_addresses(options, command))
    # Only sruns that lock the same file may take each other's GPUs for abandoned.
    locker = where.variables["HOCKET_SERVER"] + "+" * is_in_a_later_component()
    tasks: list[Task] = []
    for node_id, node in enumerate(taken):
        most = 0 if wants_no_gpus(asked) else shape.gpus or widths[node]
        places = taken[node][:most] or range(most)
        claims = tuple(f"{locker}-{place}" for place in taken[node])
        meets = len(taken) > 1 and not only_first
        of_node = common | (_for_torchrun(rendezvous.variables(node_id)) if meets else {})
        of_node |= {
            "SLURM_NODEID": str(node_id),
            "SLURMD_NODENAME": hosts[node],
            "SLURM_GTIDS": ",".join(map(str, ranks[node_id])),
            "SLURM_GPUS_ON_NODE": str(len(places)),
            "SLURM_STEP_GPUS": ",".join(slots[place] for place in places),
        }
        if cpus := wholes[node].cpus:
            asked_cpus = (cpus_per_task or cpus) * len(ranks[node_id])
            of_node["SLURM_CPUS_ON_NODE"] = str(min(cpus, asked_cpus))
        of_node |= {"HOSTNAME": hosts[node]} if LISTED_VARIABLE in os.environ else {}
        for local, rank in enumerate(ranks[node_id]):
            own = gpus_of_task(asked, places, local)
            variables = of_node | {
                "SLURM_PROCID": str(rank),
                "SLURM_LOCALID": str(local),
                "CUDA_VISIBLE_DEVICES": ",".join(slots[place] for place in own),
                TASK_GPUS_VARIABLE: ",".join(map(str, own)),
            }
            of_node.pop("PET_RDZV_CONF", None)  # only one process can be the host
            tasks.append(Task(rank, node, hosts[node], variables, claims, where))
    if {"RANK", "LOCAL_RANK"} & {*given_by_hocket()}:
        inherited, _, assigned = exported(options.get("export", "ALL"), own_variables())
        chosen = inherited.keys() | assigned.keys()
        first = min(tasks, key=lambda task: task.rank)
        port = _port(first.node_rank, min(taken[first.node_rank], default=0))
        for task in tasks:
            defaults = _as_a_job(task, first, shape, port) | (_ALONE if only_first else {})
            task.variables.update({name: defaults[name] for name in defaults.keys() - chosen})
    return tasks


def _await_share(
    options: Options,
    where: Component,
    shared: BinaryIO,
    has_input: bool,
    lost_nodes: Callable[[], Collection[int]],
) -> tuple[_Wish, Taken]:
    """A lost node is the first to be free, so which are left is asked once a share is taken.

    A step that names its nodes is left to fail there.
    """
    wish, lost = _wish(options, where, ()), set[int]()
    wholes = _wholes(where.variables, len(where.listed("HOCKET_ADDRESSES")))
    spreads = not (wish.listed or "relative" in options)
    shares = Shares(shared, wholes, spreads, where.part, where.check_is_there)
    while True:
        if spreads and (lost := lost.union(lost_nodes())):
            try:
                wish = _wish(options, where, lost)
            except HocketError as error:
                raise TooFewNodesLeft(str(error)) from None
        shape, taken = _place(wish, shares, wholes[0].gpus, has_input)
        where.check_is_there()
        if not (spreads and (newly_lost := taken.keys() & lost_nodes())):
            return wish._replace(shape=shape), taken
        lost |= newly_lost
        shares.give_back()


def _wish(options: Options, where: Component, lost: Collection[int]) -> _Wish:
    hosts, variables = where.listed("HOCKET_ADDRESSES"), where.variables
    listed, is_arbitrary = listed_hosts(options, hosts)
    candidates = _candidates(options, listed, hosts, lost)
    counts = in_full(variables.get("SLURM_TASKS_PER_NODE", ""))
    if listed:
        options = {"nodes": str(len(candidates))} | options
    if is_arbitrary:
        times = Counter(listed)
        counts = [times[hosts[node]] for node in candidates]
        if sum(counts) != len(listed):
            raise HocketError("a host is both listed and excluded")
        options = options | {"nodes": str(len(counts)), "ntasks": str(len(listed))}
        options.pop("ntasks-per-node", None)
    asked = _inherited(options, variables, len(candidates), len(hosts)) | options
    shape = shape_of(asked, len(_slots(variables)), len(candidates), counts)
    _check(options, asked, shape, len(candidates))
    return _Wish(options, asked, shape, candidates, listed, is_arbitrary)


def as_one_step(parts: list[list[Task]], number: int) -> list[list[Task]]:
    """The tasks with their step's number. Ranks go on through the components."""
    for task in (task for own in parts for task in own):
        task.variables.update(dict.fromkeys(["SLURM_STEP_ID", "SLURM_STEPID"], str(number)))
    if len(parts) == 1:
        return parts
    by_node = Counter((task.part, task.node_rank, task.host) for own in parts for task in own)
    hosts, counts = [host for _, _, host in by_node], list(by_node.values())
    common = _sizes(counts, hosts)
    common["SLURM_JOB_NUM_NODES"] = str(len(hosts))
    common |= dict.fromkeys(["SLURM_JOB_NODELIST", "SLURM_NODELIST"], hostlist.compress(hosts))
    node_ids, joined = {node: str(n) for n, node in enumerate(by_node)}, list[list[Task]]()

    def renumbered(task: Task, before: int, nodes_before: int) -> Task:
        own = {name: it for name, it in task.variables.items() if not name.startswith("PET_")}
        own["SLURM_GTIDS"] = ",".join(str(int(it) + before) for it in own["SLURM_GTIDS"].split(","))
        own["SLURM_NODEID"] = node_ids[task.part, task.node_rank, task.host]
        own["SLURM_PROCID"] = str(rank := task.rank + before)
        return task._replace(rank=rank, variables=own | common, nodes_before=nodes_before)

    for own in parts:
        before = sum(map(len, joined)), sum(1 + it[-1].node_rank for it in joined)
        joined.append([renumbered(task, *before) for task in own])
    return joined


def _slots(variables: Mapping[str, str]) -> list[str]:
    """Those that the job sees. Snakemake unsets Slurm's variables before it calls srun."""
    if (seen := variables.get("SLURM_JOB_GPUS")) is not None:
        return seen.replace(",", " ").split()
    first_width = in_full(variables.get(GPUS_VARIABLE, "0"))[0]
    return variables.get("HOCKET_SLOTS", "").split(",")[:first_width]


def _widths(where: Component) -> list[int]:
    """How many GPUs the job sees on each of its nodes. A shell sees all that it holds."""
    nodes, variables = len(where.listed("HOCKET_SERVERS")), where.variables
    return in_full(variables.get(GPUS_VARIABLE, "")) or [len(_slots(variables))] * nodes


def is_on_first_server() -> bool:
    return job_servers.listed("HOCKET_SERVERS")[0] == os.environ["HOCKET_SERVER"]


def _check(options: Options, asked: Options, shape: Shape, candidates: int) -> None:
    if (nodes := len(shape.tasks)) > candidates:
        raise HocketError(f"it asks for {nodes} nodes, and can have {candidates}")
    if (each := gpu_counts(asked).per_task) * (tasks := max(shape.tasks)) > shape.gpus:
        raise HocketError(f"{tasks} tasks of {each} GPUs need more than {shape.gpus}")
    counts_gpus = shape.gpus and options.keys() & GPU_OPTIONS and "overlap" not in options
    if counts_gpus and (is_in_a_later_component() or not is_on_first_server()):
        raise HocketError("only on the job's first node can a step get its own GPUs; add --overlap")


def _place(wish: _Wish, shares: Shares, width: int, has_input: bool) -> tuple[Shape, Taken]:
    """Waits until the step has its share of the job, in its usual shape or on fewer nodes."""
    options, asked, shape, candidates, _, _ = wish
    if (packed := _packed(options, width, has_input)) and len(packed.tasks) < len(shape.tasks):
        shapes = sorted([shape, packed], key=lambda it: it.gpus * len(it.tasks))
        taken = shares.wait_for(candidates, *(_needs(asked, it, has_input) for it in shapes))
        return shape if len(taken) == len(shape.tasks) else packed, taken
    return shape, _take(options, _needs(asked, shape, has_input), candidates, shares, width)


def _candidates(
    options: Options, listed: list[str], hosts: list[str], lost: Collection[int]
) -> list[int]:
    """The node ranks on which the step may run."""
    wanted = listed or hosts
    excluded = nodes_in(options["exclude"], hosts) if options.get("exclude") else []
    excluded += [host for node, host in enumerate(hosts) if node in lost]
    if strangers := sorted(set(wanted) - set(hosts)):
        raise HocketError(f"{strangers[0]} is not one of this job's nodes")
    allowed, first = set(wanted) - set(excluded), number(options, "relative", 0) or 0
    if not (found := [node for node in range(first, len(hosts)) if hosts[node] in allowed]):
        raise HocketError("none of this job's nodes is left for it")
    return found


def _inherited(
    options: Options, variables: Mapping[str, str], nodes: int, job_nodes: int
) -> Options:
    """What a step that may use so many `nodes` takes from its job, unless its options differ.

    On fewer nodes it still has all the job's tasks, unless the job counted those by the node.
    """
    job = SRUN.from_variables(variables, options)
    nodes = min(nodes, (node_range(job) or (nodes, nodes))[1])
    inherited: dict[str, str | None] = {"ntasks-per-gpu": job.get("ntasks-per-gpu")}
    if not options.keys() & _COUNT_TASKS:
        is_on_all = min(nodes, (node_range(options) or (nodes, nodes))[1]) == job_nodes
        by_node = "ntasks-per-node" in job and not (is_on_all and "ntasks" in job)
        name = "ntasks-per-node" if by_node else "ntasks"
        inherited |= {name: job.get(name), "nodes": str(nodes)}
    if not options.keys() & GPU_OPTIONS:
        inherited["gpus-per-task"] = job.get("gpus-per-task")
    if not options.keys() >= {"ntasks", "ntasks-per-node"}:
        inherited.setdefault("nodes", str(min(nodes, most_nodes(options))))
    return {name: value for name, value in inherited.items() if value}


def _packed(options: Options, width: int, has_input: bool) -> Shape | None:
    """A step that counts its tasks and GPUs but not its nodes, on the fewest that hold it.

    It goes there rather than wait for other steps, which may be waiting for it, or spread unevenly.
    """
    if "ntasks" not in options or "nodes" in options:
        return None
    if not options.keys() & {"gpus", "gpus-per-task"}:
        return None
    with suppress(HocketError):
        shape = shape_of(options, width)
        _needs(options, shape, has_input)
        if gpu_counts(options).per_task * shape.tasks[0] <= shape.gpus and shape.gpus:
            return shape
    return None


def _wholes(variables: Mapping[str, str], nodes: int) -> list[Share]:
    width = len(_slots(variables))
    cpus = in_full(variables.get("SLURM_JOB_CPUS_PER_NODE", "")) + [0] * nodes
    return [Share(width, each, MOST_STEPS, MOST_PROCESSES) for each in cpus[:nodes]]


def _needs(options: Options, shape: Shape, has_input: bool) -> list[Share]:
    """On each of the step's nodes. A step that counts its GPUs is held back by those alone."""
    servers = int(uses_pmix(options))  # each is a step of one process
    if has_input and max(shape.tasks) > (most := MOST_STEPS - servers):
        raise HocketError(f"only {most} tasks on a node can have input; add `</dev/null`")
    if servers and max(shape.tasks) >= MOST_PROCESSES:
        raise HocketError(f"--mpi=pmix allows {MOST_PROCESSES - 1} tasks on a node")
    gpus, cpus = gpus_on_each(options, shape), 0
    if "overlap" in options:
        gpus = [0] * len(gpus)
    elif not shape.gpus and options.keys() & {"exclusive", "exact"}:
        cpus = number(options, "cpus-per-task") or 1
    return [
        Share(own, cpus * tasks, (tasks if has_input else 1) + servers, tasks + servers)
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


def _needs_plain_addresses(options: Options, command: Sequence[str]) -> bool:
    code = with_its_scripts(" ".join(command), readers(options.get("chdir"))[1])
    return SORTED_VARIABLE in os.environ or meets_alone(code)


def _for_torchrun(defaults: dict[str, str]) -> dict[str, str]:
    """Those of these default options that the script has not set itself."""
    given = given_by_hocket()
    defaults = {
        name: it for name, it in defaults.items() if name in given or name not in os.environ
    }
    return defaults | {TORCHRUN_VARIABLE: ",".join(dict.fromkeys([*given, *defaults]))}


def _port(node: int, place: int) -> str:
    """A job has a port for each of its slots, and a step meets at that of its first GPU."""
    slots = [int(each) for each in (os.environ["HOCKET_SLOTS"] or "0").split(",")]
    port = str(int(job_servers.listed("HOCKET_PORTS")[node]) + slots[place] - min(slots))
    if node == place == 0:  # there the job has a port that no later one gets while it lives
        return os.environ.get("MASTER_PORT", port)
    return port


def _as_a_job(task: Task, first: Task, shape: Shape, port: str) -> dict[str, str]:
    """Torchrun's variables for a task of a shell, which would otherwise get those of the shell."""
    own = task.variables
    variables = {
        "RANK": task.rank,
        "LOCAL_RANK": own["SLURM_LOCALID"],
        "WORLD_SIZE": own["SLURM_STEP_NUM_TASKS"],
        "LOCAL_WORLD_SIZE": shape.tasks[int(own["SLURM_NODEID"])],
        "PET_NPROC_PER_NODE": len(own["CUDA_VISIBLE_DEVICES"].split(",")),
        **dict.fromkeys(["GROUP_RANK", "NODE_RANK", "PET_NODE_RANK"], own["SLURM_NODEID"]),
        **dict.fromkeys(["GROUP_WORLD_SIZE", "PET_NNODES"], len(shape.tasks)),
        **dict.fromkeys(["MASTER_ADDR", "PET_MASTER_ADDR"], first.host),
        **dict.fromkeys(["MASTER_PORT", "PET_MASTER_PORT"], port),
    }
    return {name: str(value) for name, value in variables.items()}


def _sizes(tasks: list[int], hosts: list[str]) -> dict[str, str]:
    variables = {
        **dict.fromkeys(["SLURM_NTASKS", "SLURM_NPROCS", "SLURM_STEP_NUM_TASKS"], sum(tasks)),
        **dict.fromkeys(["SLURM_NNODES", "SLURM_STEP_NUM_NODES"], len(hosts)),
        **dict.fromkeys(["SLURM_TASKS_PER_NODE", "SLURM_STEP_TASKS_PER_NODE"], in_short(tasks)),
        "SLURM_STEP_NODELIST": hostlist.compress(hosts),
    }
    return {name: str(value) for name, value in variables.items()}


def _variables(options: Options, shape: Shape, hosts: list[str]) -> dict[str, str]:
    first = job_servers.listed("HOCKET_ADDRESSES")[0]
    variables = {
        **_sizes(shape.tasks, hosts),
        "SLURM_NTASKS_PER_NODE": max(shape.tasks),
        "SLURM_CPUS_PER_TASK": number(options, "cpus-per-task"),
        "SLURM_JOB_NAME": options.get("job-name"),
        **dict.fromkeys(["SLURM_LAUNCH_NODE_IPADDR", "SLURM_SRUN_COMM_HOST"], first),
    }
    if "preserve-env" in options:
        for name in "SLURM_NTASKS", "SLURM_NPROCS", "SLURM_NNODES", "SLURM_TASKS_PER_NODE":
            del variables[name]
    return {name: str(value) for name, value in variables.items() if value is not None}
