"""Runs the site's prolog and epilog, when `core.hooks` says so.

A hook outlives its agent. Its parent is a shell that holds a lock on a file, and writes the hook's
exit code there. So any agent learns the result by waiting for that lock, and runs a hook only if it
finds no code. The files are beside the launch table, and so do not outlast a reboot.
"""

import fcntl
import json
import logging
import os
import shutil
import subprocess
import time
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from hocket.agent.core.events import Event, Hook, HookEnded, TaskId
from hocket.agent.executor.accounts import Accounts, MissingAccount
from hocket.agent.executor.batch import account_variables
from hocket.agent.executor.devices import Devices
from hocket.agent.executor.disk_calls import in_own_thread
from hocket.agent.executor.guests import apart_from_the_landlord
from hocket.gate.job_servers import fits
from hocket.model import hostlist
from hocket.model.arrays import split_id
from hocket.model.batch import CLUSTER_NAME, slurm_number
from hocket.model.errors import HocketError
from hocket.model.messages import Launch

TOLD_BYTES = 160  # of the end of its output, in the server's reason
LOGGED_BYTES = 4096

_PARENT = '(exec timeout --signal=KILL "$@" </dev/null 2>&1); echo $? >&0'
_KILLED = 137

log = logging.getLogger(__name__)


@dataclass(frozen=True)
class HookCommands:
    prolog: Sequence[str] = ()
    epilog: Sequence[str] = ()
    timeout_s: float = 300.0
    site: Path | None = None  # where their commands find the scheduler, unless the agent is told


class HookRunner:
    def __init__(
        self, commands: HookCommands, folder: Path, accounts: Accounts | None, devices: Devices
    ) -> None:
        self._commands = commands
        self._folder = folder
        self._accounts, self._devices = accounts, devices

    def found(self) -> dict[TaskId, Hook]:
        """The latest hook of each task whose epilog an earlier agent did not see to its end."""
        latest: dict[TaskId, Hook] = {}
        for file in self._folder.glob("*/variables"):
            job, _, attempt = file.parent.name.rpartition(".")
            has_epilog = file.with_name("epilog").exists()
            latest[TaskId(job, int(attempt))] = "epilog" if has_epilog else "prolog"
        return latest

    async def run(
        self, name: TaskId, hook: Hook, tell: Callable[[Event], None], launch: Launch | None = None
    ) -> None:
        """Without a launch, it has the variables of the task's prolog."""
        try:
            failure = await in_own_thread(partial(self._run, name, hook, launch))
        except Exception as error:
            failure = f"it could not be started: {error}"
        tell(HookEnded(name, failure))

    def forget(self, name: TaskId) -> None:
        with suppress(OSError):
            (self._folder_of(name) / "variables").unlink()
        shutil.rmtree(self._folder_of(name), ignore_errors=True)

    def _folder_of(self, name: TaskId) -> Path:
        return self._folder / f"{name.job}.{name.attempt}"

    def _run(self, name: TaskId, hook: Hook, launch: Launch | None) -> str:
        folder = self._folder_of(name)
        if launch:
            self.forget(name)
            folder.mkdir(0o700, parents=True)
            variables = None  # its job fails as it starts, and no hook may act on that account
            with suppress(HocketError):
                variables = hook_variables(launch, self._accounts, self._devices)
            (folder / "new").write_text(json.dumps(variables))
            (folder / "new").rename(folder / "variables")
        with (folder / hook).open("a+b", buffering=0) as result:
            fcntl.flock(result, fcntl.LOCK_EX)
            began_s, output = time.monotonic(), folder / f"{hook}.out"
            if not os.fstat(result.fileno()).st_size:
                variables = json.loads((folder / "variables").read_text())
                self._execute(hook, variables, result.fileno(), output)
            code = int(os.pread(result.fileno(), 16, 0) or _KILLED)
        if not code:
            return ""
        log.error("The %s of %s, failed: %s", hook, name, _end_of(output, LOGGED_BYTES))
        how = "it was killed" if code == _KILLED else f"it exited with code {code}"
        if code == _KILLED and time.monotonic() - began_s >= self._commands.timeout_s:
            how = f"it did not end within {self._commands.timeout_s:g} s"
        return f"{how} ({words})" if (words := _end_of(output, TOLD_BYTES)) else how

    def _execute(
        self, hook: Hook, variables: Mapping[str, str] | None, result: int, output: Path
    ) -> None:
        if variables is None or not (command := getattr(self._commands, hook)):
            os.write(result, b"0")
            return
        site = {"HOCKET_SITE": str(self._commands.site)} if self._commands.site else {}
        variables = {**variables, **apart_from_the_landlord(os.environ.get("PATH", os.defpath))}
        with output.open("wb") as printed:
            subprocess.run(
                ["sh", "-c", _PARENT, hook, f"{self._commands.timeout_s:f}", *command],
                stdin=result,
                stdout=printed,
                stderr=subprocess.DEVNULL,
                cwd="/",
                env={**site, **os.environ, **variables, "SLURM_SCRIPT_CONTEXT": f"{hook}_slurmd"},
                start_new_session=True,
            )


def hook_variables(launch: Launch, accounts: Accounts | None, devices: Devices) -> dict[str, str]:
    """Slurm's, and Hocket's own. A hook may run as root, so it gets none of the submitter's.

    Raises `HocketError` if the job may not use its account.
    """
    spec, here = launch.spec, launch.peers[launch.node_rank]
    hosts = hostlist.compress(peer.address for peer in launch.peers)
    array, index = split_id(launch.job)
    slots = ",".join(map(str, launch.accelerators))
    gpus = ",".join(devices.uuid(slot) or str(slot) for slot in launch.accelerators)
    variables = {
        "HOCKET_JOB": launch.job,
        "HOCKET_ATTEMPT": launch.attempt,
        "HOCKET_SERVER": here.server,
        **dict.fromkeys(["HOCKET_SLOTS", "SLURM_JOB_GPUS"], slots),
        "CUDA_VISIBLE_DEVICES": gpus,  # slots need not be in the order of nvidia-smi
        **dict.fromkeys(["SLURM_JOB_ID", "SLURM_JOBID"], slurm_number(launch.job)),
        **dict.fromkeys(["SLURM_JOB_NODELIST", "SLURM_NODELIST"], hosts),
        "SLURM_JOB_NUM_NODES": len(launch.peers),
        "SLURMD_NODENAME": here.address,
        "SLURM_CLUSTER_NAME": CLUSTER_NAME,
        "SLURM_JOB_NAME": spec.name,
        "SLURM_JOB_USER": accounts.name_of(launch.user) if accounts else launch.user,
        "SLURM_JOB_ACCOUNT": spec.tenant,
        "SLURM_JOB_PARTITION": spec.pool,
        "SLURM_JOB_WORK_DIR": spec.workdir,
        "SLURM_JOB_RESTART_COUNT": launch.earlier_runs,
        "SLURM_ARRAY_JOB_ID": None if index is None else array,
        "SLURM_ARRAY_TASK_ID": index,
    }
    with suppress(MissingAccount):
        variables |= account_variables(accounts.find(launch.user)[0] if accounts else None)
    texts = {name: str(value) for name, value in variables.items() if value is not None}
    return {name: text for name, text in texts.items() if fits(name, text)}


def _end_of(output: Path, most_bytes: int) -> str:
    with suppress(OSError), output.open("rb") as file:
        file.seek(max(0, file.seek(0, os.SEEK_END) - most_bytes))
        return " ".join(file.read(most_bytes).decode(errors="replace").split())
    return ""
