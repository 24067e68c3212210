"""Shows a job's `srun` and its kin in /usr/bin, where Slurm has its own, to that job alone.

A script that sets its PATH anew counts on that, and so do the programs that it starts. The folder
is then read-only, which matters only to root. So a job that runs as root gets it if its own text
sets the PATH, and any other also if it runs a file that may. It needs an agent that runs as root.
"""

from contextlib import suppress
from pathlib import Path

from hocket.agent.shim.batch_folder import COMMANDS_FOLDER, BatchOrders
from hocket.agent.shim.shm import lay_beneath, own_mounts
from hocket.model.script_cues import HAS_SRUN, RUNS_A_FILE, SETS_PATH_ANEW

_USR_BIN = Path("/usr/bin")


def show_commands(batch: BatchOrders, has_own_mounts: bool, has_an_account: bool) -> None:
    """For the thread that forks the job."""
    sets_its_path = HAS_SRUN.search(batch["script"]) and SETS_PATH_ANEW.search(batch["script"])
    is_needed = sets_its_path or (has_an_account and RUNS_A_FILE.search(batch["script"]))
    if is_needed and not (_USR_BIN / "srun").exists():
        with suppress(OSError):
            if not has_own_mounts:
                own_mounts()
            lay_beneath(_USR_BIN, Path(batch["folder"], COMMANDS_FOLDER))
