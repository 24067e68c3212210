"""A batch script, as Slurm's `sbatch` takes one: it runs once, and starts its work with `srun`."""

from collections.abc import Iterable, Sequence
from typing import Annotated, Literal

from msgspec import Meta, Struct

from hocket.model.arrays import HIGHEST_INDEX, split_id

MOST_SCRIPT_BYTES = 1 << 20
MOST_SHORT_LETTERS = 65_536  # the API gives a longer script only on request
_READ_LETTERS = 2 * MOST_SHORT_LETTERS
CLUSTER_NAME = "hocket"
KILL_WAIT_S = 30.0  # from SIGTERM to SIGKILL, for a job or a step, as in Slurm
# Shown in place of a finished job's script, if no replica has a sound copy. If it is run, it fails.
LOST_SCRIPT = "#!/bin/sh\necho 'The history has lost this script.' >&2\nexit 1\n"
SERVING_SCRIPT = "#!/bin/sh\nexec sleep 2147483647\n"  # of a component that only serves steps
UNSHOWN_SCRIPT = "#!/bin/sh\necho 'Too long: see scontrol write batch_script.' >&2\nexit 1\n"

REQUEUE_VARIABLE = "HOCKET_REQUEUE_FILE"  # the job writes to it, to go back to the queue
STEPS_VARIABLE = "HOCKET_SRUN_FILE"  # in which the job's sruns count their steps and lock GPUs
NO_KILL_VARIABLE = "HOCKET_NO_KILL"  # a lost step is only an error of its srun
REFUSALS_VARIABLE = "HOCKET_REFUSALS_FILE"  # srun notes a refused step there, which fails the job
GPUS_VARIABLE = "HOCKET_GPUS_PER_NODE"  # how many the job sees on each node, as in 8(x2),4
EXPORTED_VARIABLE = "HOCKET_EXPORTED"  # the names of the variables that were submitted
DEFAULTS_VARIABLE = "HOCKET_DEFAULTS"  # NAME=value words, for what Hocket set for want of a choice
TORCHRUN_VARIABLE = "HOCKET_TORCHRUN_NAMES"  # those of torchrun's that Hocket gave this process
OF_A_COMPONENT = "_HET_GROUP_"  # between a variable's name and the index of the part it describes

# Scripts do sums with SLURM_JOB_ID, and Lightning takes its port from the last four digits. So an
# array's element gets a number, whose end depends on both its array and its index.
_FIRST_ELEMENT_NUMBER = 10**12
_ARRAY_STRIDE = HIGHEST_INDEX + 1010
_MOST_ARRAYS = 10**11  # a restore gives numbers of 13 digits, and a shell's sums have 63 bits

WarningSignal = Literal["SIGTERM", "SIGINT", "SIGHUP", "SIGUSR1", "SIGUSR2"]


def slurm_number(job: str) -> str:
    """Its SLURM_JOB_ID."""
    array, index = split_id(job)
    if index is None:
        return job
    return str(_FIRST_ELEMENT_NUMBER + int(array) % _MOST_ARRAYS * _ARRAY_STRIDE + index)


def only_serves(script: str) -> bool:
    """Such a script may be followed by the cues of the real one, which are never run."""
    return script.startswith(SERVING_SCRIPT)


def through_env(options: Iterable[str], command: Sequence[str]) -> list[str]:
    """`env` would take a program such as lr=0.1/train for one more variable to set."""
    plain = ["/usr/bin/nice", "-n", "0", "--"] if "=" in command[0] else []
    return ["/usr/bin/env", *options, *plain, *command]


def check_size(script: str) -> None:
    if len(script.encode(errors="replace")) > MOST_SCRIPT_BYTES:
        raise ValueError(f"a batch script may have {MOST_SCRIPT_BYTES:,} bytes at most")


def beginning(script: str) -> str:
    """The whole lines that a submitter's checks read as shell code, which takes long."""
    return script if len(script) <= _READ_LETTERS else script[:_READ_LETTERS].rpartition("\n")[0]


class Script(Struct, frozen=True):
    text: str


class Notice(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True, gc=False):
    """A signal that tells the job that its time limit is near. It goes on running."""

    signal: WarningSignal
    before_s: Annotated[float, Meta(ge=0, le=366 * 86_400)]
    to_script: bool = False  # and not to the processes of its steps


class Batch(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True, gc=False):
    """A job that has this gets Slurm's variables and commands, and none of torchrun's variables.

    Its `command` is the script's name, which is only shown, and then its arguments.
    """

    script: Annotated[str, Meta(pattern=r"^[^\x00]+$", max_length=MOST_SCRIPT_BYTES)]
    gpus: Annotated[int, Meta(ge=0, le=1024)] | None = None  # seen on each server; none: all held
    append: bool = False  # or else the first attempt empties the job's output files
    requeue: bool = True  # it may be sent back to the queue while it runs, by itself or its user
    only_if_lost: bool = False  # it uses its restarts if a server is lost, but not if it fails
    notice: Notice | None = None
    needs_runtime: bool = False  # it is sure to start a step in a container
    no_kill: bool = False  # read it as `JobSpec.outlives_servers`
