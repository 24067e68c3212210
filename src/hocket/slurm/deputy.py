"""How an `srun` on a login node comes to mean what it would in the job.

Only a process on the job's first server can lock the job's GPUs and reach its shims. So the login
node's `srun` has a deputy there, to which it describes itself at the start of its input. The deputy
takes on that environment, folder and umask in place of its own, and from then on is a job's `srun`.
Nothing of the caller's passes through a shell or is laid over anything, and each option is applied
once, by the same code as in a batch script.
"""

import json
import os
from pathlib import Path
from typing import NamedTuple

from hocket.agent.shim.launcher import PID_VARIABLE, apply_umask
from hocket.agent.shim.ulimits import apply_limits, limit_variables
from hocket.client.logins import (
    NOT_TEXT,
    SITE_VARIABLES,
    given_by_hocket,
    login_variables,
    own_variables,
)
from hocket.model.batch import REFUSALS_VARIABLE, TORCHRUN_VARIABLE
from hocket.model.errors import HocketError
from hocket.slurm.environment import umask_variable
from hocket.slurm.options import Options
from hocket.slurm.task_input import passes_input

OF_A_NODE = {"SLURM_PROCID", "SLURM_LOCALID", "SLURM_GTIDS", "SLURM_NODEID", "SLURM_JOB_GPUS"}
OF_A_NODE |= {PID_VARIABLE}

_LENGTH_BYTES = 4


class Caller(NamedTuple):
    variables: dict[str, str]
    folder: str
    has_input: bool
    has_terminal: bool  # then it starts its one task itself, where the deputy says
    is_under_salloc: bool  # so it has Slurm's variables of the job, unless it has unset them
    has_new_job: bool  # so any that it has are of another job

    def encoded(self) -> bytes:
        text = json.dumps(self).encode()
        return len(text).to_bytes(_LENGTH_BYTES) + text


def this_caller(options: Options, has_terminal: bool) -> Caller:
    is_under_salloc = "jobid" in options and options["jobid"] == os.environ.get("SLURM_JOBID")
    own = own_variables() if is_under_salloc else login_variables()
    variables = {name: it for name, it in own.items() if not NOT_TEXT.search(name + it)}
    variables |= umask_variable() | (limit_variables() if "propagate" in options else {})
    has_input = not has_terminal and passes_input(options)
    return Caller(
        variables, str(Path.cwd()), has_input, has_terminal, is_under_salloc, "jobid" not in options
    )


def become_caller(options: Options) -> Caller:
    caller = Caller(*json.loads(_take(int.from_bytes(_take(_LENGTH_BYTES)))))
    variables = (of_job := _of_the_job(caller)) | caller.variables
    if caller.has_new_job:
        variables |= {name: it for name, it in of_job.items() if name.startswith("SLURM_")}
    defaults = (name for name in given_by_hocket() if name not in caller.variables)
    variables[TORCHRUN_VARIABLE] = ",".join(defaults)
    variables.pop(REFUSALS_VARIABLE, None)  # the caller sees a refusal, and the job goes on
    os.environ.clear()
    os.environ.update(variables)
    apply_umask(caller.variables)
    apply_limits(caller.variables)
    needs_folder = "chdir" not in options or options.keys() & {"output", "error"}
    if needs_folder or Path(caller.folder).is_dir():
        os.chdir(caller.folder)
    return caller


def _of_the_job(caller: Caller) -> dict[str, str]:
    """The deputy's variables that describe the job and this server."""
    submitted = own_variables().keys()
    kinds = ("HOCKET_",) if caller.is_under_salloc else ("HOCKET_", "SLURM_")
    return {"BASH_ENV": ""} | {  # or else the shim's would be unset
        name: value
        for name, value in os.environ.items()
        if name not in SITE_VARIABLES
        if name not in submitted or name in OF_A_NODE or name.startswith(kinds)
    }


def _take(size_bytes: int) -> bytes:
    """No more, since the rest is the tasks' input."""
    data = b""
    while len(data) < size_bytes:
        if not (more := os.read(0, size_bytes - len(data))):
            raise HocketError("the srun on the login node has gone")
        data += more
    return data
