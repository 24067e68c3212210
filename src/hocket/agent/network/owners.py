"""Tells a job's TCP connections from those of other programs on its server.

Where the job has a cgroup, the kernel does that within the nftables rule. Where it has none, the
agent looks for the connection's socket among the open files of the job's processes.
"""

import asyncio
import os
import socket
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from hocket.agent.network.counters import inode_of
from hocket.agent.network.packets import Ends
from hocket.agent.shim.cgroups import Cgroup

_NFT_CGROUP_ROOT = "/sys/fs/cgroup"  # nft looks there, wherever version 2 is mounted


def cgroup_match(cgroup: Cgroup) -> str:
    """An nftables expression for the packets of sockets that were made in it, or below it."""
    device = cgroup.folder.stat().st_dev
    level = sum(parent.stat().st_dev == device for parent in cgroup.folder.parents)
    return f'socket cgroupv2 level {level} "{os.path.relpath(cgroup.folder, _NFT_CGROUP_ROOT)}"'


class OpenFiles:
    def __init__(self, sock_diag: socket.socket, pids: Callable[[], Iterable[int]]) -> None:
        self._sock_diag = sock_diag
        self._pids = pids
        self._thread = ThreadPoolExecutor(1)  # not a shared one, which a job could keep busy

    async def include(self, ends: Ends) -> bool:
        try:
            wanted = Path(f"socket:[{inode_of(self._sock_diag, ends)}]")
        except OSError:
            return False
        return await asyncio.wrap_future(self._thread.submit(self._search, wanted))

    def _search(self, wanted: Path) -> bool:
        for pid in self._pids():
            with suppress(OSError), os.scandir(f"/proc/{pid}/fd") as files:
                for file in files:
                    with suppress(OSError):
                        if Path(file).readlink() == wanted:
                            return True
        return False
