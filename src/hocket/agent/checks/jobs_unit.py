"""An agent that systemd runs needs `hocket-jobs.service`, which ends jobs in order at a shutdown.

Without it systemd signals a trainer before the job's shim knows. The trainer saves and exits with
0, and its script goes on as if training were complete.
"""

import os
import subprocess
from pathlib import Path

from hocket.model.errors import HocketError

JOBS_UNIT = "hocket-jobs.service"
AGENT_UNIT = "hocket-agent.service"


def require_jobs_unit() -> None:
    if _is_a_service() and subprocess.call(["systemctl", "is-active", "--quiet", JOBS_UNIT]):
        raise HocketError(
            f"{JOBS_UNIT} is not running, so at a shutdown a job's script could take half a "
            f"training for a whole one; install deploy/{JOBS_UNIT}, and name it in `Wants=` and "
            "`After=` of the agent's unit"
        )


def _is_a_service() -> bool:
    """INVOCATION_ID alone is not enough, since terminals and CI runners inherit it."""
    return "INVOCATION_ID" in os.environ and (
        os.getppid() == 1 or f"/{AGENT_UNIT}" in Path("/proc/self/cgroup").read_text()
    )
