"""The commands of Slurm's that Hocket has. Each is a link to the `hocket` program."""

import os
import shutil
import sysconfig
from pathlib import Path

from hocket.model.errors import HocketError

SLURM_COMMANDS = "sbatch", "srun", "sacct", "scancel", "scontrol"


def command_links() -> dict[str, str]:
    """The target of each link, by its name."""
    folders = os.pathsep.join([sysconfig.get_path("scripts"), *os.get_exec_path()])
    if (program := shutil.which("hocket", path=folders)) is None:
        raise HocketError("the `hocket` program is neither beside this Python nor on the PATH")
    return dict.fromkeys(SLURM_COMMANDS, str(Path(program).absolute()))
