"""Ends this server's jobs before a shutdown signals their processes, and while it has its network.

`deploy/hocket-jobs.service` runs it. Each shim then ends its job in order with the job's other
servers: see `agent.shim.peers`. Give it agents' data folders, to end only those agents' jobs.
"""

import select
import signal
import sys
from pathlib import Path

from hocket.agent.executor.orders import agent_tags
from hocket.agent.executor.shims import find_shims


def main() -> None:
    tags = [agent_tags(Path(folder)) for folder in sys.argv[1:]]
    shims = list(find_shims(lambda tag: not tags or any(tag in each for each in tags)))
    for shim in shims:
        shim.send(signal.SIGTERM)
        shim.send(signal.SIGCONT)
    for shim in shims:
        (poll := select.poll()).register(shim.process, select.POLLIN)
        poll.poll()


if __name__ == "__main__":
    main()
