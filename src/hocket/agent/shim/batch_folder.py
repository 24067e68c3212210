"""The folder that a batch job gets in its /dev/shm. Standard library only, for the shim.

It has the job's script, a file that its sruns share, and a link for each of Slurm's commands. The
job owns the two files, and cannot change the folder, so it is safe for root to remove.
"""

import os
from pathlib import Path
from typing import TypedDict

SCRIPT_FILE, STEPS_FILE, COMMANDS_FOLDER = "script", "steps", "bin"


class NoticeOrders(TypedDict):
    signal: int
    before_s: float  # the time limit
    to_script: bool  # and not to the job's steps


class BatchOrders(TypedDict):
    folder: str
    script: str
    commands: dict[str, str]  # from the name of each link to its target
    notice: NoticeOrders | None


def make_batch_folder(batch: BatchOrders, owner: tuple[int, int] | None) -> None:
    folder = Path(batch["folder"])
    for each in folder, folder / COMMANDS_FOLDER:
        each.mkdir(0o755)
        each.chmod(0o755)  # whatever the agent's umask
    for name, target in batch["commands"].items():
        (folder / COMMANDS_FOLDER / name).symlink_to(target)
    for name, text, mode in (SCRIPT_FILE, batch["script"], 0o500), (STEPS_FILE, "", 0o600):
        (folder / name).touch(0o600)
        (folder / name).write_text(text, "utf-8")
        (folder / name).chmod(mode)
        if owner:
            os.chown(folder / name, *owner)
