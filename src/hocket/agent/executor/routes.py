"""Pinned spines, put into effect by a command of the site's own.

The command gets one line on its standard input for each destination whose spines have changed:
`SERVER ADDRESS SPINES`. That is a list with commas, which the flows to it should take in turn, or
`none` to leave them to the fabric's hash. For a server in another pod, the numbers are those of
cores. A new job names all its peers, pinned or not, which also clears whatever an earlier agent
left behind.
"""

import asyncio
import logging
import subprocess
from collections.abc import Sequence
from typing import NoReturn

from hocket.agent.core.events import TaskId
from hocket.agent.timeouts import ROUTE_HOOK_RETRY_S, ROUTE_HOOK_S
from hocket.model.job_hosts import for_the_agent
from hocket.model.messages import Launch

Table = dict[tuple[int, str], tuple[int, ...]]  # by destination server and address, the spines

log = logging.getLogger(__name__)


class Routes:
    def __init__(self, hook: Sequence[str]) -> None:
        self._hook = hook
        self._wanted: dict[TaskId, Table] = {}
        self._applied: Table = {}
        self._changed = asyncio.Event()

    def follow(self, launch: Launch) -> None:
        if not launch.slots:  # it must not undo the pins of a training on the same servers
            return
        here = launch.peers[launch.node_rank].server
        spines = {} if launch.steered else launch.planned_paths()
        if launch.detours and not launch.steered:  # acknowledgements must keep off them too
            spines = {peer.server: launch.open_paths(peer) for peer in launch.peers} | spines
        if spines and not self._hook:
            log.warning("Job %s has pinned spines, but no --route-hook applies them.", launch.job)
        self._wanted[TaskId(launch.job, launch.attempt)] = {
            (peer.server, for_the_agent(peer.address)): spines.get(peer.server, ())
            for peer in launch.peers
            if peer.server != here
        }
        self._changed.set()

    def drop(self, task: TaskId) -> None:
        if self._wanted.pop(task, None):
            self._changed.set()

    async def run(self) -> NoReturn:
        while True:
            await self._changed.wait()
            self._changed.clear()
            wanted = {to: table[to] for table in self._wanted.values() for to in table}
            unpinned = {to: () for to, spines in self._applied.items() if spines}
            changes = dict((unpinned | wanted).items() - self._applied.items())
            if not changes or not self._hook or await asyncio.to_thread(self._call, changes):
                self._applied = wanted
                continue
            self._applied |= dict.fromkeys(changes, (-1,))  # unknown, so unlike anything wanted
            await asyncio.sleep(ROUTE_HOOK_RETRY_S)
            self._changed.set()

    def _call(self, changes: Table) -> bool:
        lines = "".join(
            f"{server} {address} {','.join(map(str, spines)) or 'none'}\n"
            for (server, address), spines in sorted(changes.items())
        )
        try:
            subprocess.run(self._hook, input=lines.encode(), timeout=ROUTE_HOOK_S, check=True)
        except (OSError, subprocess.SubprocessError) as error:
            log.warning("The route hook failed, and will be tried again: %s", error)
            return False
        log.info("Set the spines towards %d servers, as their plans say.", len(changes))
        return True
