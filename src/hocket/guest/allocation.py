"""What a node learns of its allocation, and of its own share of the machine."""

import asyncio
import os
import re
import socket
from collections.abc import Mapping
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import NamedTuple

import psutil
from msgspec import Struct
from msgspec.structs import astuple

from hocket.agent.checks import nvidia
from hocket.agent.executor import devices
from hocket.guest.landlord import Step
from hocket.model.errors import HocketError
from hocket.site.config import ReplicaAddress
from hocket.site.create import local_replicas

MOST_REPLICAS = 3
SURVEY_S = 30.0
FIRST_PORTS = 29_500, *range(26_500, 10_000, -3000)  # of the blocks that agents give to jobs

_LAST_STEP = 0xFFFFFFF0  # higher ones are a batch script, or the shell of `salloc`
_AMD_DRIVER = Path("/dev/kfd")


class Allocation(NamedTuple):
    name: str
    node: str  # this one
    nodes: int = 1
    is_first: bool = True
    is_named: bool = False  # by its user, and so no step of Slurm's


class Node(Struct, frozen=True):
    name: str
    host: str
    switch: str  # the way down to the nearest above it; empty if that is not known
    accelerators: int
    model: str  # empty if the machine has no GPU
    devices: tuple[str, ...]
    cores: int
    memory_gib: float
    replicas: tuple[ReplicaAddress, ...]  # where they could listen here


def is_under_srun(variables: Mapping[str, str]) -> bool:
    """Slurm's own, and not that of a job of Hocket's."""
    step = variables.get("SLURM_STEP_ID", "")
    return step.isdecimal() and int(step) < _LAST_STEP and "HOCKET_JOB" not in variables


def find_allocation(name: str | None, variables: Mapping[str, str]) -> Allocation:
    """One that is named has this machine alone."""
    if name is not None:
        if not re.fullmatch(r"\w[\w.+-]{0,99}", name, re.ASCII):
            raise HocketError("--allocation takes up to 100 letters, digits, dots and dashes")
        return Allocation(name, socket.gethostname().partition(".")[0], is_named=True)
    if not is_under_srun(variables):
        raise HocketError("run this as `srun hocket up`, or name this machine's --allocation")
    if "SLURM_HET_SIZE" in variables:
        raise HocketError("a heterogeneous job cannot hold a guest; submit each part by itself")
    return Allocation(
        Step.of(variables).name,
        variables["SLURMD_NODENAME"],
        int(variables["SLURM_STEP_NUM_NODES"]),
        variables["SLURM_NODEID"] == "0",
    )


def take_the_steps_cores(variables: Mapping[str, str]) -> None:
    """Slurm may bind each task of a node to a few, and one task runs the guest for them all."""
    if variables.get("SLURM_CPU_BIND_TYPE", "").startswith("mask_cpu"):
        texts = re.findall(r"0x\w+", variables.get("SLURM_CPU_BIND_LIST", ""))
        masks = [int(text, 16) for text in texts]
        cores = {n for mask in masks for n in range(mask.bit_length()) if mask >> n & 1}
        os.sched_setaffinity(0, cores | os.sched_getaffinity(0))


def survey(name: str, variables: Mapping[str, str]) -> Node:
    if _AMD_DRIVER.exists() and variables.get("ROCR_VISIBLE_DEVICES"):
        raise HocketError("a guest cannot keep jobs to its share of AMD's GPUs, only of NVIDIA's")
    has_gpus = devices.DRIVER.exists() or any(devices.DEV.glob("nvidia[0-9]*"))
    lent, own = lent_gpus(variables), []
    if lent is not None and len(lent) < (given := int(variables.get("SLURM_GPUS_ON_NODE", 0))):
        cure = f"run `srun --ntasks-per-node=1 --gpus-per-task={given} hocket up`"
        raise HocketError(f"this task may use only {len(lent)} of its node's {given} GPUs; {cure}")
    if has_gpus and lent != []:  # with none lent, nvidia-smi may see none and fail
        found = list(asyncio.run(nvidia.survey(SURVEY_S)))
        own = found if lent is None else [_gpu_named(each, found) for each in lent]
    accelerators = len(own or lent or ())
    cores = len(os.sched_getaffinity(0))
    cores = min(cores, given_cores := int(variables.get("SLURM_CPUS_ON_NODE", cores)))
    memory_mib = (
        int(variables.get("SLURM_MEM_PER_NODE", 0))
        or int(variables.get("SLURM_MEM_PER_CPU", 0)) * given_cores
        or int(variables.get("SLURM_MEM_PER_GPU", 0)) * accelerators
        or psutil.virtual_memory().total >> 20
    )
    return Node(
        name,
        host := socket.gethostname(),
        _switch(name, variables),
        accelerators,
        (own and own[0].model) or "NVIDIA" * has_gpus,
        tuple(gpu.file for gpu in own),
        cores,
        memory_mib / 1024,
        tuple(local_replicas(MOST_REPLICAS, host)),
    )


def lent_gpus(variables: Mapping[str, str]) -> list[str] | None:
    """As CUDA names them, or None for all. Slurm names none if it lends none."""
    if "CUDA_VISIBLE_DEVICES" not in variables and not is_under_srun(variables):
        return None
    names = variables.get("CUDA_VISIBLE_DEVICES", "").split(",")
    return [name for name in names if name not in ("", "-1", "NoDevFiles")]


def _gpu_named(name: str, found: list[nvidia.Gpu]) -> nvidia.Gpu:
    for number, gpu in enumerate(found):
        if name in (str(number), gpu.uuid):
            return gpu
    raise HocketError(f"the allocation has the GPU {name}, which is no whole GPU of nvidia-smi's")


def _switch(node: str, variables: Mapping[str, str]) -> str:
    """Slurm gives the way down to the node, such as spine.leaf3.gpu017. Any name may have dots."""
    return variables.get("SLURM_TOPOLOGY_ADDR", "").removesuffix(node).removesuffix(".")


def hold_replicas_ports(node: Node, stack: ExitStack) -> None:
    """Keeps jobs from them until the stack is closed."""
    for port in (port for replica in node.replicas for port in astuple(replica)[1:]):
        with suppress(OSError):
            stack.enter_context(socket.socket()).bind(("", port))


def claim_ports() -> tuple[int, socket.socket]:
    """The first of a block for jobs, which no other guest here takes while that socket is open."""
    claim = socket.socket(socket.AF_UNIX)
    for first in FIRST_PORTS:
        with suppress(OSError):
            claim.bind(f"\0hocket-guest-ports-{first}")
            return first, claim
    claim.close()
    raise HocketError(f"{len(FIRST_PORTS)} guests run on this machine already")
