"""How many nodes, tasks and GPUs Slurm's options ask for, and how a step spreads them."""

import re
from collections.abc import Sequence
from itertools import groupby, pairwise
from math import ceil
from typing import NamedTuple

from hocket.model.errors import HocketError
from hocket.slurm.options import Options, cannot_honour, number

GPU_OPTIONS = "gres", "gpus-per-node", "gpus", "gpus-per-task"
MOST_TASKS_ON_A_NODE = 256
MOST_NODES = 100_000


class Shape(NamedTuple):
    tasks: list[int]  # on each node
    gpus: int  # on each node; 0 if none were asked for


class NodeRange(NamedTuple):
    least: int
    most: int
    step: int = 1


class GpuCounts(NamedTuple):
    """0 stands for one that was not given."""

    per_node: int
    in_all: int
    per_task: int


def shape_of(
    options: Options, width: int, usual_nodes: int = 1, usual_tasks: Sequence[int] = ()
) -> Shape:
    """A step's. `width` is the GPUs that a node has.

    `usual_nodes` holds if the options imply no number, and `usual_tasks` if they fit it.
    """
    tasks, tasks_per_node = number(options, "ntasks"), number(options, "ntasks-per-node")
    gpus_per_node, gpus, gpus_per_task = gpu_counts(options)
    if gpus and gpus_per_task and not (tasks or (tasks_per_node and "nodes" in options)):
        tasks = ceil(gpus / gpus_per_task)
    if allowed := node_range(options):
        nodes = max(allowed[0], min(allowed[1], usual_nodes))
    elif tasks and tasks_per_node:
        nodes = ceil(tasks / tasks_per_node)
    elif in_all := gpus or gpus_per_task * (tasks or 0):
        nodes = ceil(in_all / (gpus_per_node or width or 1))
    else:
        nodes = usual_nodes
    by_gpu = (number(options, "ntasks-per-gpu") or 0) * (gpus or nodes * (gpus_per_node or width))
    tasks = tasks or nodes * (tasks_per_node or 0) or by_gpu or nodes
    if (nodes := min(nodes, tasks)) > MOST_NODES:
        raise HocketError(f"{nodes} nodes are more than a job can have")
    is_usual = (len(usual_tasks), sum(usual_tasks)) == (nodes, tasks) and not tasks_per_node
    counts = list(usual_tasks) if is_usual else evenly(tasks, nodes)
    if max(counts) > (most := min(tasks_per_node or tasks, MOST_TASKS_ON_A_NODE)):
        raise HocketError(f"{tasks} tasks do not fit on {nodes} nodes, at {most} on each")
    on_a_node = gpus_per_node or ceil(gpus / nodes) or gpus_per_task * max(counts)
    on_a_node = on_a_node or min(width, _gpus_for_tasks(options, max(counts)))
    if on_a_node > width:
        raise HocketError(f"it asks for {on_a_node} GPUs on a node, and there are {width}")
    return Shape(counts, on_a_node)


def evenly(total: int, nodes: int) -> list[int]:
    each, spare = divmod(total, nodes)
    return [each + (node < spare) for node in range(nodes)]


def node_range(options: Options) -> NodeRange | None:
    """The nodes that --nodes allows: 4, 2-8, 2-8:2, or a list in equal steps such as 2,4,6."""
    if (text := options.get("nodes")) is None:
        return None
    is_list = "," in text
    parts = text.split(",") if is_list else text.split("-", 1)
    if len(parts) == 2 and not is_list:
        parts[1:] = parts[1].split(":", 1)
    counts = [number({"nodes": part}, "nodes") or 1 for part in parts]
    if is_list:
        counts = sorted(set(counts))
        if len(steps := {b - a for a, b in pairwise(counts)}) > 1:
            raise cannot_honour(f"--nodes={text}", "sizes must rise in equal steps, as in 2-8:2")
        return NodeRange(counts[0], counts[-1], *steps)
    least, most, step = NodeRange(counts[0], *counts[1:] or counts)
    if most < least:
        raise HocketError(f"--nodes={text} is not a range such as 2-4")
    return NodeRange(least, most - (most - least) % step, step)


def gpu_counts(options: Options) -> GpuCounts:
    gres, per_node, in_all, per_task = (_gpus(options, name)[1] for name in GPU_OPTIONS)
    return GpuCounts(gres or per_node, in_all, per_task)


def wants_no_gpus(options: Options) -> bool:
    """As with --gres=none or --gpus=0."""
    return bool(options.keys() & GPU_OPTIONS) and not any(gpu_counts(options))


def gpus_on_each(options: Options, shape: Shape) -> list[int]:
    """What a step needs on each of its nodes, which is `shape.gpus` at most."""
    gpus_per_node, gpus, per_task = gpu_counts(options)
    if gpus_per_node:
        return [shape.gpus] * len(shape.tasks)
    return [
        max(share, per_task * tasks, min(shape.gpus, _gpus_for_tasks(options, tasks) or 1))
        for share, tasks in zip(evenly(gpus, len(shape.tasks)), shape.tasks, strict=True)
    ]


def _gpus_for_tasks(options: Options, tasks: int) -> int:
    """By --ntasks-per-gpu, if no other option counts them."""
    per_gpu = None if options.keys() & GPU_OPTIONS else number(options, "ntasks-per-gpu")
    return ceil(tasks / per_gpu) if per_gpu else 0


def most_nodes(options: Options) -> int:
    """Over how many nodes the GPUs of --gpus can be spread."""
    gpus_per_node, gpus, per_task = gpu_counts(options)
    on_each = gpus_per_node or per_task * (number(options, "ntasks-per-node") or 1) or 1
    return ceil(gpus / on_each) or MOST_NODES


def gpu_type(options: Options) -> str:
    """The a100 of --gres=gpu:a100:4, or else the empty string."""
    return next(filter(None, (_gpus(options, name)[0] for name in GPU_OPTIONS)), "")


def in_short(tasks: list[int]) -> str:
    """Writes the tasks on each node as Slurm does: `2(x3),1`."""
    runs = ((count, len(list(run))) for count, run in groupby(tasks))
    return ",".join(f"{count}(x{nodes})" if nodes > 1 else str(count) for count, nodes in runs)


def in_full(text: str) -> list[int]:
    """Reads what `in_short` writes."""
    runs = re.findall(r"([0-9]{1,12})(?:\(x([0-9]{1,6})\))?", text)
    return [int(count) for count, nodes in runs for _ in range(int(nodes or 1))]


def _gpus(options: Options, name: str) -> tuple[str, int]:
    if (text := options.get(name, "none")).lower() == "none":
        return "", 0
    kind = r"(?:gres[:/])?gpu(?::|$)" if name == "gres" else ""
    if not (found := re.fullmatch(rf"{kind}(?:([\w.+-]+?):)??([0-9]{{1,9}}|[\w.+-]*)", text)):
        raise HocketError(f"Hocket cannot honour --{name}={text}: it counts only GPUs, of one type")
    if found[2].isdecimal():
        return found[1] or "", int(found[2])
    if name != "gres" or found[1]:
        raise HocketError(f"--{name}={text} does not end with a number of GPUs")
    return found[2], 1
