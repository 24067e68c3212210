"""Whether the checkpoint that a job named has been written. Standard library only, for the shim.

A file counts if it is newer than the newest that was there when the stop began, so no two clocks
must agree. If finding that one takes too long, the server's own clock stands in for it, so that
the signal is not kept waiting. Logs do not count, since a job writes those without saving.
"""

import re
import time

from hocket.agent.shim.errands import ask
from hocket.agent.shim.orders import Orders
from hocket.agent.timeouts import CHECKPOINT_SCAN_S

LOG_NAMES = "log", "log.txt", "*.log", "*.out", "*.err", "*.tfevents.*", "*.wandb", "metrics.csv"

_FILES = """PATH=/usr/bin:/bin; export LC_ALL=C; exec 2>/dev/null
[ -d "$0" ] || set --
files() {{ find -H "$0" -type f "$@"; }}
echo "newest: $({})"
"""
_NEWEST = _FILES.format("""{ echo 0; files "$@" -printf '%C@\\n'; } | sort -n | tail -n 1""")
_NEWER = _FILES.format("""files "$@" {when} -printf 1 -quit""")
_ANSWER = re.compile(r"^newest: ([0-9]{1,12}(\.[0-9]{1,9})?)", re.MULTILINE)


class CheckpointPath:
    def __init__(self, job: Orders, limit_s: float) -> None:
        """Make it before any process of the job is signalled."""
        self._job = job
        self._has_changed = False
        now = f"{time.time():.6f}"
        self._since = self._look(_NEWEST, min(limit_s, CHECKPOINT_SCAN_S)) or now

    def has_changed(self, limit_s: float, until_s: float | None = None) -> bool:
        """What was written after `until_s`, by this server's clock, does not count."""
        not_later = "" if until_s is None else f" ! -newerct @{until_s:.6f}"
        script = _NEWER.replace("{when}", f"-newerct @{self._since}{not_later}")
        self._has_changed = self._has_changed or bool(self._look(script, limit_s))
        return self._has_changed

    def _look(self, script: str, limit_s: float) -> str | None:
        job = self._job
        if not (path := job["checkpoint"]):
            return None
        outputs = {file["path"] for files in job["output_files"].values() for file in files}
        logs = [word for name in LOG_NAMES for word in ("!", "-name", name)]
        logs += [word for output in sorted(outputs) for word in ("!", "-path", output)]
        answer = ask(job, [*job["launcher"], "/bin/sh", "-c", script, path, *logs], limit_s)
        return found[1] if (found := _ANSWER.search(answer or "")) else None
