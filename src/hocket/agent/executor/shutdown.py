"""Ends this server's jobs before a shutdown signals their processes, and while it has its network.

`deploy/hocket-jobs.service` runs it. Each shim then ends its job in order with the job's other
servers: see `agent.shim.peers`. Give it agents' data folders, to end only those agents' jobs.

The agent has been stopped by then, so that no new job comes. It is therefore run once more, as it
was last run, to report the ends. That agent starts nothing, and leaves as soon as it is heard.
"""

import json
import os
import select
import signal
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

from hocket.agent.executor.orders import agent_tags
from hocket.agent.executor.shims import find_shims
from hocket.agent.timeouts import LAST_REPORT_S

_LAST_REPORT_VARIABLE = "HOCKET_LAST_REPORT"


def is_last_report() -> bool:
    return _LAST_REPORT_VARIABLE in os.environ


def note_how_to_run(table_file: Path) -> None:
    """For the agent. Only its own account can write to that folder."""
    flags = os.O_WRONLY | os.O_CREAT | os.O_TRUNC | os.O_NOFOLLOW
    with suppress(OSError), os.fdopen(os.open(_note_of(table_file), flags, 0o600), "w") as note:
        json.dump([[sys.executable, *sys.orig_argv[1:]], str(Path.cwd()), dict(os.environ)], note)


def _note_of(table_file: Path) -> Path:
    return table_file.with_suffix(".command")


def _report(table_file: Path) -> None:
    try:
        command, folder, variables = json.loads(_note_of(table_file).read_bytes())
        variables[_LAST_REPORT_VARIABLE] = "1"
        subprocess.run(command, cwd=folder, env=variables, timeout=LAST_REPORT_S)
    except (OSError, ValueError, subprocess.TimeoutExpired) as error:
        sys.stderr.write(f"The scheduler may not know that the jobs here have ended: {error}\n")


def main() -> None:
    tags = [agent_tags(Path(folder)) for folder in sys.argv[1:]]
    shims = list(find_shims(lambda tag: not tags or any(tag in each for each in tags)))
    for shim in shims:
        shim.send(signal.SIGTERM)
        shim.send(signal.SIGCONT)
    for shim in shims:
        (poll := select.poll()).register(shim.process, select.POLLIN)
        poll.poll()
    for table_file in {shim.read_record()[0].get("table_file") for shim in shims}:
        if table_file:
            _report(Path(table_file))


if __name__ == "__main__":
    main()
