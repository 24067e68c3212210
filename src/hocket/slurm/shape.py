"""How many nodes, tasks and GPUs Slurm's options ask for, in a job or in a step."""

import re
from math import ceil
from typing import NamedTuple

from hocket.model.errors import HocketError
from hocket.slurm.options import Options, number

SHAPE = "N,nodes= n,ntasks= ntasks-per-node= G,gpus= gpus-per-node= gpus-per-task= gres="
GPU_OPTIONS = "gres", "gpus-per-node", "gpus", "gpus-per-task"
MOST_TASKS_ON_A_NODE = 256
MOST_NODES = 100_000


class Shape(NamedTuple):
    tasks: list[int]  # on each node
    gpus: int  # on each node; 0 if none were asked for


def shape_of(options: Options, width: int, usual_nodes: int = 1) -> Shape:
    """`width` is the GPUs that a node has. `usual_nodes` holds if the options imply no number."""
    tasks, tasks_per_node = number(options, "ntasks"), number(options, "ntasks-per-node")
    gres, gpus_per_node, gpus, gpus_per_task = (_gpus(options, name)[1] for name in GPU_OPTIONS)
    if gpus and gpus_per_task and not (tasks or (tasks_per_node and "nodes" in options)):
        tasks = ceil(gpus / gpus_per_task)
    if "nodes" in options:
        nodes = number({"nodes": options["nodes"].partition("-")[0]}, "nodes") or 1
    elif tasks and tasks_per_node:
        nodes = ceil(tasks / tasks_per_node)
    elif in_all := gpus or gpus_per_task * (tasks or 0):
        nodes = ceil(in_all / (gres or gpus_per_node or width))
    else:
        nodes = usual_nodes
    tasks = tasks or nodes * (tasks_per_node or 1)
    if (nodes := min(nodes, tasks)) > MOST_NODES:
        raise HocketError(f"{nodes} nodes are more than a job can have")
    each, spare = divmod(tasks, nodes)
    counts = [each + (node < spare) for node in range(nodes)]
    if counts[0] > (most := min(tasks_per_node or tasks, MOST_TASKS_ON_A_NODE)):
        raise HocketError(f"{tasks} tasks do not fit on {nodes} nodes, at {most} on each")
    on_a_node = gres or gpus_per_node or ceil(gpus / nodes) or gpus_per_task * counts[0]
    if on_a_node > width:
        raise HocketError(f"it asks for {on_a_node} GPUs on a node, and there are {width}")
    return Shape(counts, on_a_node)


def gpus_per_task(options: Options) -> int:
    return _gpus(options, "gpus-per-task")[1]


def gpus_on_each(options: Options, shape: Shape) -> list[int]:
    """What a step needs on each of its nodes. The first needs `shape.gpus`, and others may less."""
    gres, gpus_per_node, gpus, per_task = (_gpus(options, name)[1] for name in GPU_OPTIONS)
    if gres or gpus_per_node:
        return [shape.gpus] * len(shape.tasks)
    each, spare = divmod(gpus, len(shape.tasks))
    return [
        max(each + (node < spare), per_task * tasks, min(1, shape.gpus))
        for node, tasks in enumerate(shape.tasks)
    ]


def most_nodes(options: Options) -> int:
    """Over how many nodes the GPUs of --gpus can be spread."""
    gres, gpus_per_node, gpus, per_task = (_gpus(options, name)[1] for name in GPU_OPTIONS)
    on_each = gres or gpus_per_node or per_task * (number(options, "ntasks-per-node") or 1) or 1
    return ceil(gpus / on_each) or MOST_NODES


def gpu_type(options: Options) -> str:
    """The a100 of --gres=gpu:a100:4, or else the empty string."""
    return next(filter(None, (_gpus(options, name)[0] for name in GPU_OPTIONS)), "")


def in_short(tasks: list[int]) -> str:
    """Writes the tasks on each node as Slurm does: `2(x3),1`."""
    runs = ((count, tasks.count(count)) for count in dict.fromkeys(tasks))
    return ",".join(f"{count}(x{nodes})" if nodes > 1 else str(count) for count, nodes in runs)


def in_full(text: str) -> list[int]:
    """Reads what `in_short` writes."""
    runs = re.findall(r"([0-9]{1,12})(?:\(x([0-9]{1,6})\))?", text)
    return [int(count) for count, nodes in runs for _ in range(int(nodes or 1))]


def _gpus(options: Options, name: str) -> tuple[str, int]:
    if (text := options.get(name, "none")) == "none":
        return "", 0
    kind = r"(?:gres[:/])?gpu(?::|$)" if name == "gres" else ""
    if not (found := re.fullmatch(rf"{kind}(?:([\w.+-]+?):)??([0-9]{{1,9}}|[\w.+-]*)", text)):
        raise HocketError(f"Hocket cannot honour --{name}={text}: it counts only GPUs, of one type")
    if found[2].isdecimal():
        return found[1] or "", int(found[2])
    if name != "gres" or found[1]:
        raise HocketError(f"--{name}={text} does not end with a number of GPUs")
    return found[2], 1
