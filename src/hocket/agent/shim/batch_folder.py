"""The folder that a batch job gets in its /dev/shm.

It has the job's script, a link for each of Slurm's commands, a file that its sruns share, one to
which `scontrol requeue` writes, and one in which `srun` notes a step that it refused. So a job
needs neither credentials nor a scheduler for those. The job owns the files, but cannot change the
folder, so root can safely look into it and remove it.
"""

import os
from contextlib import suppress
from pathlib import Path
from typing import BinaryIO, TypedDict

SCRIPT_FILE, STEPS_FILE, REQUEUE_FILE, COMMANDS_FOLDER = "script", "steps", "requeue", "bin"
REFUSALS_FILE = "refusals"
TASK_GPUS_VARIABLE = "HOCKET_TASK_GPUS"  # from srun: which of the job's GPUs, counted from 0
DEPUTY_OPTION = "--for-login-node"  # the first word of an srun that acts for one there
_MOST_REFUSAL_BYTES = 200

# A part of what each bash of a job reads first. Slurm's own commands outlast a new PATH, since they
# are in /usr/bin. So ours return to it after a profile or any sourced file, and are found without.
KEEPING_COMMANDS = r"""
    _hocket_commands=${HOCKET_SRUN_FILE:+${HOCKET_SRUN_FILE%/*}/bin}
    if [[ $_hocket_commands && -x $_hocket_commands/srun ]]; then
        command_not_found_handle() {
            { set +x; } 2>/dev/null
            [[ ! -f $_hocket_commands/$1 ]] || exec "$_hocket_commands/$1" "${@:2}"
            echo "${BASH_SOURCE[1]:-$0}: line ${BASH_LINENO[0]}: $1: command not found" >&2
            return 127
        }
        _hocket_mend_path() {  # the script's own folders stay ahead, as they would of /usr/bin
            set -- "${PATH:+:$PATH}"
            set -- "${1%%:/usr/*}:$_hocket_commands${1#"${1%%:/usr/*}"}"
            export PATH="${1#:}" || :
        }
        ! shopt -q login_shell || export PATH="$_hocket_commands${PATH:+:$PATH}" || :
        [[ ${BASH_EXECUTION_STRING+given} ]] || trap '{
            [[ :${PATH-}: == *":$_hocket_commands:"* ]] || _hocket_mend_path; } 2>/dev/null' RETURN
    fi
"""


class NoticeOrders(TypedDict):
    signal: int
    before_s: float  # the time limit
    to_script: bool  # and not to the job's steps


class BatchOrders(TypedDict):
    folder: str
    script: str
    commands: dict[str, str]  # from the name of each link to its target
    notice: NoticeOrders | None
    no_kill: bool
    may_requeue: bool


def make_batch_folder(batch: BatchOrders, owner: tuple[int, int] | None) -> None:
    folder = Path(batch["folder"])
    for each in folder, folder / COMMANDS_FOLDER:
        each.mkdir(0o755)
        each.chmod(0o755)  # whatever the agent's umask
    for name, target in batch["commands"].items():
        (folder / COMMANDS_FOLDER / name).symlink_to(target)
    files = {SCRIPT_FILE: batch["script"], STEPS_FILE: "", REQUEUE_FILE: "", REFUSALS_FILE: ""}
    for name, text in files.items():
        (folder / name).touch(0o700)
        (folder / name).write_text(text, "utf-8")
        if owner:
            os.chown(folder / name, *owner)


def with_commands(path: str, folder: Path) -> str:
    """A PATH that has the commands of this batch folder."""
    commands = str(folder / COMMANDS_FOLDER)
    return path if commands in path.split(os.pathsep) else os.pathsep.join([commands, path])


def task_devices(variables: dict[str, str], of_the_job: dict[str, str]) -> dict[str, str]:
    """The CUDA_VISIBLE_DEVICES of a task of srun, which cannot know another server's UUIDs."""
    if TASK_GPUS_VARIABLE not in variables:
        return {}
    names = of_the_job.get("CUDA_VISIBLE_DEVICES", "").split(",")
    by_place = {str(place): name for place, name in enumerate(names)}
    own = map(by_place.get, variables[TASK_GPUS_VARIABLE].split(","))
    return {"CUDA_VISIBLE_DEVICES": ",".join(filter(None, own))}


def asks_for_requeue(batch: BatchOrders | None) -> bool:
    with suppress(OSError):
        if batch and batch["may_requeue"]:
            return Path(batch["folder"], REQUEUE_FILE).lstat().st_size > 0
    return False


def has_had_a_step(batch: BatchOrders) -> bool:
    """Or may have had, if that cannot be seen."""
    with suppress(OSError):
        return Path(batch["folder"], STEPS_FILE).lstat().st_size > 0
    return True


def count_a_step(batch: BatchOrders | None) -> int | None:
    """The number of the job's next step, for an srun on another server."""
    if not batch:
        return None
    with Path(batch["folder"], STEPS_FILE).open("ab", buffering=0) as file:
        return next_step(file)


def next_step(steps_file: BinaryIO) -> int:
    steps_file.write(b".")  # so its size counts the steps
    return steps_file.tell() - 1


def refused_step(batch: BatchOrders | None) -> str:
    """Why `srun` first refused a step of this job, or else the empty string."""
    with suppress(OSError):
        if batch and batch["script"]:  # in a shell, the user saw the refusal
            with Path(batch["folder"], REFUSALS_FILE).open("rb") as file:
                return file.readline(_MOST_REFUSAL_BYTES).decode(errors="replace").strip()
    return ""
