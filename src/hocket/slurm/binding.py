"""Which node each rank of a step goes to, and which of the step's GPUs there it sees."""

import os
import re
import socket
from collections.abc import Iterable, Sequence
from pathlib import Path

from hocket.model import hostlist
from hocket.model.errors import HocketError
from hocket.model.job_hosts import host_rows
from hocket.slurm.options import Options, number
from hocket.slurm.shape import gpu_counts


def hosts_in(text: str) -> list[str]:
    """Reads a list of hosts or, if it has a slash, a file of them, where `n1*4` repeats n1."""
    try:
        if "/" not in text:
            return hostlist.expand(",".join(text.split()))
        words = re.sub(r"#.*", "", Path(text).read_text("utf-8-sig")).split()
        parts = (word.strip(",").partition("*") for word in words)
        return [
            host
            for hosts, _, times in parts
            for host in hostlist.expand(hosts)
            for _ in range(int(times or 1))
        ]
    except (OSError, ValueError) as error:
        raise HocketError(f"cannot read the hosts in {text[:80]}: {error}") from None


def nodes_in(text: str, of_the_job: Iterable[str]) -> list[str]:
    """As `hosts_in`. A host name stands for its node, though the job may know that by address."""
    nodes = set(of_the_job)
    named = _names_of(nodes) | {socket.gethostname(): os.environ.get("SLURMD_NODENAME")}
    return [host if host in nodes else named.get(host) or host for host in hosts_in(text)]


def _names_of(addresses: set[str]) -> dict[str, str]:
    """No name server is asked, since --exclude may list thousands of other hosts."""
    try:
        rows = reversed(host_rows("/etc/hosts"))
    except OSError:
        return {}
    return {name: row[0] for row in rows for name in row[1:] if row[0] in addresses}


def listed_hosts(options: Options, of_the_job: Sequence[str]) -> tuple[list[str], bool]:
    """The hosts that a step names, and whether they are those of its tasks, in order of rank."""
    is_arbitrary = options.get("distribution", "").lower().startswith("arbitrary")
    if listed := options.get("nodelist"):
        hosts = nodes_in(listed, of_the_job)
    elif path := options.get("nodefile") or os.environ.get("SLURM_HOSTFILE"):
        hosts = nodes_in(str(Path(path).absolute()), of_the_job)
        is_arbitrary |= "nodefile" not in options
    else:
        hosts = []
    if not is_arbitrary:
        return hosts, False
    if len(hosts) < (tasks := number(options, "ntasks") or len(hosts) or 1):
        raise HocketError("--distribution=arbitrary needs a list with a host for each task")
    return hosts[:tasks], True


def nodes_by_rank(options: Options, counts: Sequence[int]) -> list[int]:
    """Deals ranks to nodes that take so many tasks, as --distribution says."""
    kind, _, size = options.get("distribution", "").lower().partition(":")[0].partition("=")
    at_once = 1 if kind == "cyclic" else max(counts)
    if kind == "plane":
        plane = {"distribution=plane": size or os.environ.get("SLURM_DIST_PLANESIZE", "")}
        at_once = number(plane, "distribution=plane") or 1
    return [
        node
        for dealt in range(0, max(counts), at_once)
        for node, count in enumerate(counts)
        for _ in range(min(at_once, count - dealt))
    ]


def gpus_of_task(options: Options, gpus: Sequence[int], local_rank: int) -> Sequence[int]:
    """Those of the step's `gpus` on a node that --gpu-bind, or what implies it, gives to a task."""
    implied = "none"
    if per_task := gpu_counts(options).per_task:
        implied = f"per_task:{per_task}"
    elif per_gpu := number(options, "ntasks-per-gpu"):
        implied = f"single:{per_gpu}"
    asked = options.get("gpu-bind", "").lower().removeprefix("verbose").lstrip(",")
    kind, _, value = (asked or implied).partition(":")
    if not (gpus and value):  # no task is bound to cores, so all GPUs are the `closest`
        return gpus
    if kind == "single":
        return [gpus[local_rank // int(value) % len(gpus)]]
    if kind == "per_task":
        count = min(int(value), len(gpus))
        return [gpus[(local_rank * count + each) % len(gpus)] for each in range(count)]
    parts = (item.partition("*") for item in value.split(","))
    items = [item for item, _, times in parts for _ in range(int(times or 1))]
    own = items[local_rank % len(items)]
    mask = int(own, 16) if kind == "mask_gpu" else 1 << int(own)
    if not 0 < mask < 1 << len(gpus):
        raise HocketError(f"--gpu-bind names {own}, and the step has {len(gpus)} GPUs on a node")
    return [gpu for place, gpu in enumerate(gpus) if mask >> place & 1]
