"""From a launch to a keeper's orders: what this server adds to what the scheduler says."""

import hashlib
import os
import signal
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

from hocket.agent.accounts import Accounts
from hocket.agent.cgroups import Cgroup
from hocket.agent.disk import Disk
from hocket.agent.environment import (
    default_variables,
    job_command,
    job_variables,
    process_variables,
)
from hocket.agent.events import RankId
from hocket.agent.keeper import Orders
from hocket.agent.launch_table import LaunchTable
from hocket.agent.launcher import through_launcher
from hocket.agent.marks import channel_path, mark_in, marks_of, name_glob, name_of
from hocket.gate.channel import CHANNEL_VARIABLE
from hocket.model.messages import Launch

INHERITED = ("PATH", "LANG", "HOME", "USER", "LOGNAME")


def agent_marks(data_folder: Path) -> range:
    """From the folder's path alone, which neither a new site nor an empty disk changes."""
    return marks_of(hashlib.sha256(os.fsencode(data_folder.absolute())).digest())


@dataclass(frozen=True)
class Host:
    disk: Disk
    marks: range
    table: LaunchTable
    cgroups: Path | None = None  # where the ranks' cgroups are made; none: they get none
    private_shm: bool = False
    accounts: Accounts | None = None  # none: every job runs under the agent's own account
    launcher: Sequence[str] = ()  # put before every job's command

    def cgroup_of(self, rank: RankId, mark: int) -> str | None:
        name = f"{name_of(mark)}-job-{rank.job}.{rank.attempt}"
        return str(self.cgroups / name) if self.cgroups else None

    def existing_cgroups(self) -> Iterator[tuple[int, Cgroup]]:
        for folder in self.cgroups.glob(f"{name_glob(self.marks)}-*") if self.cgroups else ():
            yield mark_in(folder.name), Cgroup(folder)

    def orders_for(self, launch: Launch, mark: int) -> Orders:
        rank, spec = RankId(launch.job, launch.attempt), launch.spec
        account, login = self.accounts.find(launch.user) if self.accounts else (None, {})
        inherited = {name: os.environ[name] for name in INHERITED if name in os.environ}
        fixed = job_variables(launch) | {CHANNEL_VARIABLE: str(channel_path(mark))}
        processes = process_variables(launch)
        chosen = {name: spec.env[name] for name in spec.env if name not in fixed | processes[0]}
        command, workdir = job_command(launch), spec.workdir or str(self.disk.work_folder(rank))
        if self.launcher:
            command, chosen = through_launcher(self.launcher, command, workdir, chosen)
        return Orders(
            job=launch.job,
            attempt=launch.attempt,
            slots=list(launch.slots),
            command=command,
            workdir=workdir,
            makes_workdir=not spec.workdir,
            has_launcher=bool(self.launcher),
            cgroup=self.cgroup_of(rank, mark),
            private_shm=self.private_shm,
            table=self.table.id,
            account=account,
            environment=inherited | login | default_variables(launch) | chosen | fixed,
            processes=processes,
            log_folder=str(self.disk.log_folder(rank)),
            record_file=str(self.disk.record_file(mark)),
            time_limit_s=spec.time_limit_s,
            warning_signal=signal.Signals[spec.warning_signal].value,
            grace_s=spec.grace_s,
            save_limit_s=spec.save_limit_s if spec.stoppable else None,
            checkpoint=spec.checkpoint and str(Path("/", workdir, spec.checkpoint)),
        )
