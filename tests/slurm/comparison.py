"""Gives the same options to Hocket and to a real Slurm, and lists where they differ.

`python -m tests.slurm.comparison COUNT SEED` tries many generated combinations.
"""

import os
import random
import re
import shlex
import sys
import tempfile
from pathlib import Path
from unittest.mock import patch

from hocket.model.batch import GPUS_VARIABLE
from hocket.model.errors import HocketError
from hocket.model.pool import Pool
from hocket.model.spec import to_spec
from hocket.slurm.batch import job_fields
from hocket.slurm.commands import SRUN
from hocket.slurm.components import Component
from hocket.slurm.layout import lay_out, with_variables
from hocket.slurm.script import options_of
from hocket.slurm.shape import in_full
from tests.slurm.real_slurm import NEWEST

POOL = Pool("gpu", 8, 400, cores_per_server=96, memory_gib=960)
CHOICES = (
    ("", "", "-N1", "-N2", "--nodes 3"),
    ("", "", "-n1", "-n4", "-n 12", "--ntasks=16", "-n192", "--ntasks-per-node=1", "--tasks=8"),
    ("", "--gres=gpu:2", "--gres gpu:8", "--gpus-per-node=4", "-G4", "-G12", "--gpus-per-task=1"),
    ("", "", "-c4", "--cpus-per-t=12", "-c 40", "--cpus-per-gpu=6", "--mincpus=24"),
    ("", "", "--mem=64G", "--mem-per-cpu=4G", "--mem-per-cpu=20G", "--mem-per-gpu=1500"),
    ("", "", "--exclusive"),
)
COMPARED = (
    *("JOB_NUM_NODES", "NTASKS", "NTASKS_PER_NODE", "NTASKS_PER_GPU", "CPUS_PER_TASK", "JOB_NAME"),
    *("CPUS_PER_GPU", "GPUS", "GPUS_PER_NODE", "GPUS_PER_TASK", "GPU_BIND", "DISTRIBUTION"),
    *("MEM_PER_NODE", "MEM_PER_CPU", "MEM_PER_GPU", "OVERCOMMIT", "OPEN_MODE", "DIST_PLANESIZE"),
)
COUNT_GPUS = r"scontrol -d show job $SLURM_JOB_ID | grep -oP 'JOB_GRES=gpu:\K\d+'"
TASK = "sh -c 'echo $SLURM_PROCID:$SLURMD_NODENAME:$SLURM_LOCALID:$CUDA_VISIBLE_DEVICES'"


def generated(count, seed):
    draw = random.Random(seed)
    return [" ".join(filter(None, map(draw.choice, CHOICES))) for _ in range(count)]


def job_variables(line):
    """Those that Hocket gives a script with this #SBATCH line, or None if it is refused."""
    script = f"#SBATCH -J job\n#SBATCH {line}\ntrue"
    try:
        spec = to_spec(job_fields(script, ["job"], options_of(script, {}), [POOL]))
    except HocketError:
        return None
    if (spec.memory_gib or 0) > POOL.memory_gib or spec.accelerators > 32 or spec.servers > 4:
        return None  # the scheduler refuses it
    nodes = range(1, (POOL.servers_for(spec.accelerators) or spec.servers) + 1)
    return spec.env | {
        "SLURM_JOB_NAME": spec.name,
        "SLURM_JOB_NUM_NODES": str(len(nodes)),
        "SLURM_JOB_GPUS": ",".join(map(str, range(spec.batch.gpus))),
        "HOCKET_ADDRESSES": ",".join(f"n{node}" for node in nodes),
        "HOCKET_SERVERS": ",".join(map(str, nodes)),
        "HOCKET_SERVER": "1",
        "HOCKET_SLOTS": "0,1,2,3,4,5,6,7",
    }


def _allocation(slurm, line, variables):
    """Cores and GPUs are summed, since Slurm's split depends on what is free."""
    if variables is None:
        return None
    found = {name: variables.get(f"SLURM_{name}") for name in COMPARED}
    if found["MEM_PER_CPU"] == "1":  # the real Slurm's default
        del found["MEM_PER_CPU"]
    if slurm == NEWEST:  # it has SLURM_TRES_PER_TASK and SLURM_TRES_BIND for these
        del found["GPUS_PER_TASK"], found["GPU_BIND"]
    found["cores"] = sum(in_full(variables["SLURM_JOB_CPUS_PER_NODE"]))
    if any(word in line for word in ("--gres", "--gpus", "-G", "--exclusive", "tasks-per-gpu")):
        found["gpus"] = sum(in_full(variables[GPUS_VARIABLE]))
    return {name: value for name, value in found.items() if value}


def allocations_that_differ(slurm, lines, folder):
    """From each such line to what Slurm and Hocket give."""
    body = f"env; echo {GPUS_VARIABLE}=$({COUNT_GPUS})"
    printed = slurm.outputs([f"#SBATCH -J job\n#SBATCH {line}\n{body}" for line in lines], folder)
    pairs = {}
    for line, text in zip(lines, printed, strict=True):
        real = text and dict(each.split("=", 1) for each in text.splitlines())
        pairs[line] = _allocation(slurm, line, real), _allocation(slurm, line, job_variables(line))
    return {line: pair for line, pair in pairs.items() if pair[0] != pair[1]}


# srun may exit before Slurm has freed its step's node, and the next step would then take another.
SETTLE = "while squeue --noheader --steps --format=%i | grep -q '[.][0-9]'; do sleep 0.05; done"


def _with_any_nodes(step, tasks):
    """Numbers the nodes as they appear, unless the step names them."""
    if "-w " in step or "HOSTFILE" in step:
        return tasks
    nodes = {}
    return re.sub(r":n\d:", lambda it: f":n{nodes.setdefault(it[0], len(nodes) + 1)}:", tasks)


def steps_that_differ(slurm, jobs, folder):
    """`jobs` has the srun commands for each #SBATCH line."""
    scripts = [
        f"#SBATCH {line}\n"
        + "\n".join(f"echo $({step} {TASK} | sort -n); {SETTLE}" for step in steps)
        for line, steps in jobs.items()
    ]
    pairs = {
        (line, step): (real, _tasks(line, step))
        for (line, steps), text in zip(jobs.items(), slurm.outputs(scripts, folder), strict=True)
        for step, real in zip(steps, text.splitlines(), strict=True)
    }
    if slurm == NEWEST:  # it gives each step the nodes after those of the last
        pairs = {
            case: (_with_any_nodes(case[1], real), ours) for case, (real, ours) in pairs.items()
        }
    return {case: pair for case, pair in pairs.items() if pair[0] != pair[1]}


def _tasks(line, step):
    assignments, _, arguments = step.partition("srun")
    variables = job_variables(line) | dict(each.split("=", 1) for each in assignments.split())
    with (
        patch.dict(os.environ, variables, clear=True),
        patch("hocket.slurm.layout.Rendezvous.variables", return_value={}),  # it looks names up
        tempfile.TemporaryFile() as shared,
    ):
        try:
            options = with_variables(SRUN.parse(shlex.split(arguments))[0], Component())
            tasks = lay_out(options, Component(), shared, False)
        except HocketError:
            return ""
    form = "{SLURM_PROCID}:{SLURMD_NODENAME}:{SLURM_LOCALID}:{CUDA_VISIBLE_DEVICES}"
    return " ".join(form.format_map(task.variables) for task in sorted(tasks))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        differences = allocations_that_differ(
            NEWEST, generated(*map(int, sys.argv[1:])), Path(folder)
        )
    for line, (real, ours) in differences.items():
        print(f"{line}\n  Slurm:  {real}\n  Hocket: {ours}")
    sys.exit(bool(differences))
