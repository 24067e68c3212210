"""Whether the checkpoint that a job named has been written.

A file counts if it is newer than the newest that was there when the stop began, so no two clocks
must agree. If finding that one takes too long, the signal is not kept waiting. The file system's
clock is then read afterwards, from a file made for the purpose, and counted back. Logs do not
count, since a job writes those without saving.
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
# The file is named as a log, so that another server does not take it for a save.
_NOW = """PATH=/usr/bin:/bin; export LC_ALL=C; exec 2>/dev/null
[ -d "$0" ] && folder=$0 || folder=$(dirname -- "$0")
file=$(mktemp -p "$folder" .hocket-XXXXXXXX.log) || exit
echo "now: $(find "$file" -printf '%C@' -delete)"
"""
_ANSWER = re.compile(r"^(?:newest|now): ([0-9]{1,12}(\.[0-9]{1,9})?)", re.MULTILINE)


class CheckpointPath:
    def __init__(self, job: Orders, limit_s: float) -> None:
        """Make it before any process of the job is signalled."""
        self._job = job
        self._began_s = time.monotonic()
        self._since = self._look(_NEWEST, min(limit_s, CHECKPOINT_SCAN_S))

    def has_changed(self, limit_s: float) -> bool:
        since, end_s = self._since, time.monotonic() + limit_s
        if since is None and (now := self._look(_NOW, limit_s)):
            since = f"{float(now) - (time.monotonic() - self._began_s):.6f}"
        script = _NEWER.replace("{when}", f"-newerct @{since}")
        return bool(since and self._look(script, end_s - time.monotonic()))

    def _look(self, script: str, limit_s: float) -> str | None:
        job = self._job
        if not (path := job["checkpoint"]):
            return None
        outputs = {file["path"] for files in job["output_files"].values() for file in files}
        logs = [word for name in LOG_NAMES for word in ("!", "-name", name)]
        logs += [word for output in sorted(outputs) for word in ("!", "-path", output)]
        answer = ask(job, [*job["launcher"], "/bin/sh", "-c", script, path, *logs], limit_s)
        return found[1] if (found := _ANSWER.search(answer or "")) else None
