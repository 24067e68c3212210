"""When the checkpoint that a job named was last written. Standard library only, for the shim."""

import subprocess
from collections.abc import Mapping
from contextlib import suppress
from typing import Any

from hocket.agent.timeouts import CHECKPOINT_SCAN_S

MOST_DEPTH = 4


def last_written(path: str, account: Mapping[str, Any] | None, limit_s: float) -> float | None:
    """The time of the newest file at or under the path, by its file system's own clock.

    It is 0 if there is no such file, and none if that was not found out in time. Another process
    looks, under the job's account: root may not read a shared file system, and a read may hang.
    """
    command = "find", "-H", path, "-maxdepth", str(MOST_DEPTH), "-type", "f", "-printf", "%C@\n"
    with suppress(OSError):
        finder = subprocess.Popen(
            command,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
            env={},
            start_new_session=True,
            user=account["uid"] if account else None,
            group=account["gid"] if account else None,
            extra_groups=account["groups"] if account else None,
        )
        try:
            times = finder.communicate(timeout=min(limit_s, CHECKPOINT_SCAN_S))[0]
            return max(map(float, times.split()), default=0.0)
        except (subprocess.TimeoutExpired, ValueError):
            finder.kill()
    return None
