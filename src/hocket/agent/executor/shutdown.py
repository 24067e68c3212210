"""Ends this server's jobs before a shutdown signals their processes, and while it has its network.

`deploy/hocket-jobs.service` runs it. Each shim then ends its job in order with the job's other
servers: see `agent.shim.peers`. Give it agents' data folders, to end only those agents' jobs.

The agent has been stopped by then, so that no new job comes. It is therefore run once more, as it
was last run, while the jobs end. That agent starts nothing. It keeps the server from being fenced
as silent, reports each end as it comes, runs the epilogs, and leaves last.
"""

import json
import os
import select
import signal
import subprocess
import sys
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from hocket.agent.executor.orders import agent_tags
from hocket.agent.executor.shims import ShimHandle, find_shims

LAST_REPORT_VARIABLE = "HOCKET_LAST_REPORT"


def is_last_report() -> bool:
    return LAST_REPORT_VARIABLE in os.environ


def note_how_to_run(table_file: Path) -> None:
    """For the agent. Only its own account can write to that folder."""
    flags = os.O_WRONLY | os.O_CREAT | os.O_TRUNC | os.O_NOFOLLOW
    with suppress(OSError), os.fdopen(os.open(_note_of(table_file), flags, 0o600), "w") as note:
        json.dump([[sys.executable, *sys.orig_argv[1:]], str(Path.cwd()), dict(os.environ)], note)


def _note_of(table_file: Path) -> Path:
    return table_file.with_suffix(".command")


def warn_shims(data_folders: Sequence[Path]) -> list[ShimHandle]:
    """Those of these agents, or else all. Each ends its job, and believes no exit from then on."""
    tags = [agent_tags(folder) for folder in data_folders]
    shims = list(find_shims(lambda tag: not tags or any(tag in each for each in tags)))
    for shim in shims:
        shim.send(signal.SIGTERM)
        shim.send(signal.SIGCONT)
    return shims


def _start_last_agent(table_file: Path) -> subprocess.Popen[bytes] | None:
    try:
        command, folder, variables = json.loads(_note_of(table_file).read_bytes())
        return subprocess.Popen(command, cwd=folder, env=variables | {LAST_REPORT_VARIABLE: "1"})
    except (OSError, ValueError) as error:
        sys.stderr.write(f"The scheduler may not know that the jobs here have ended: {error}\n")
        return None


def main() -> None:
    shims = warn_shims([Path(folder) for folder in sys.argv[1:]])
    tables = {shim.read_orders().get("table_file") for shim in shims}
    agents = [_start_last_agent(Path(table)) for table in tables if table]
    for shim in shims:
        (poll := select.poll()).register(shim.process, select.POLLIN)
        poll.poll()
    for agent in filter(None, agents):
        agent.wait()


if __name__ == "__main__":
    main()
