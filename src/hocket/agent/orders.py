"""From a launch to a keeper's orders: what this server adds to what the scheduler says."""

import os
import signal
from collections.abc import Sequence
from dataclasses import dataclass

from hocket.agent.accounts import Accounts
from hocket.agent.disk import Disk
from hocket.agent.environment import default_variables, job_variables, process_variables
from hocket.agent.events import RankId
from hocket.agent.keeper import Orders
from hocket.agent.marks import channel_path
from hocket.gate.channel import CHANNEL_VARIABLE
from hocket.model.messages import Launch

INHERITED = ("PATH", "LANG", "HOME", "USER", "LOGNAME")


@dataclass(frozen=True)
class Host:
    disk: Disk
    accounts: Accounts | None = None  # none: every job runs under the agent's own account
    launcher: Sequence[str] = ()  # put before every job's command

    def orders_for(self, launch: Launch, mark: int) -> Orders:
        rank, spec = RankId(launch.job, launch.attempt), launch.spec
        account, login = self.accounts.find(launch.user) if self.accounts else (None, {})
        inherited = {name: os.environ[name] for name in INHERITED if name in os.environ}
        chosen = inherited | login | default_variables(launch) | spec.env
        return Orders(
            job=launch.job,
            attempt=launch.attempt,
            slots=list(launch.slots),
            command=[*self.launcher, *spec.command],
            workdir=spec.workdir or str(self.disk.work_folder(rank)),
            account=account,
            environment=chosen
            | job_variables(launch)
            | {CHANNEL_VARIABLE: str(channel_path(mark))},
            processes=process_variables(launch),
            log_folder=str(self.disk.log_folder(rank)),
            record_file=str(self.disk.record_file(mark)),
            time_limit_s=spec.time_limit_s,
            warning_signal=signal.Signals[spec.warning_signal].value,
            grace_s=spec.grace_s,
        )
