"""A cgroup (version 2) for each task: the kernel's own list of the task's processes.

A process is born in its parent's cgroup, and needs root's permission to leave it. So the list is
right whatever the job does, and whatever becomes of its shim, the agent or the disk. A task's
limits belong on its cgroup too, and any process that joins it is ended with the task.
Standard library only, for the shim.
"""

import os
import signal
from contextlib import suppress
from pathlib import Path


class Cgroup:
    """A cgroup. One that does not exist counts as empty, since systemd removes empty ones."""

    def __init__(self, folder: str | Path) -> None:
        self.folder = Path(folder)

    def create(self) -> None:
        self.folder.mkdir(0o755, exist_ok=True)

    def join(self) -> None:
        """Moves the calling process in."""
        self._write("cgroup.procs", "0")

    def pids(self) -> set[int]:
        return {int(pid) for pid in self._read("cgroup.procs").split()}

    def is_empty(self) -> bool:
        return "populated 1" not in self._read("cgroup.events")

    def kill(self) -> bool:
        """Kills every process in it. True if there was none."""
        if self.is_empty():
            return True
        try:
            self._write("cgroup.kill", "1")
        except OSError:  # before Linux 5.14
            self._freeze_and_kill()
        return False

    def remove(self) -> None:
        """Removes it, if it is empty."""
        with suppress(OSError):
            self.folder.rmdir()

    def destroy(self) -> bool:
        """Kills what is in it, and removes it. True if none was, and none joined meanwhile."""
        if not self.kill():
            return False
        self.remove()
        return self.is_empty()

    def _freeze_and_kill(self) -> None:
        """Freezes and then kills, so that no process can fork, or exit and have its id reused."""
        with suppress(OSError):
            self._write("cgroup.freeze", "1")
        for pid in self.pids() - {0}:  # which stands for those of another PID namespace
            with suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)

    def _read(self, name: str) -> str:
        try:
            return (self.folder / name).read_text()
        except OSError:
            if self.folder.exists():
                raise
            return ""

    def _write(self, name: str, text: str) -> None:
        with (self.folder / name).open("r+b", buffering=0) as file:
            file.write(text.encode())


def own_cgroup() -> Path:
    """The folder of this process's cgroup, whether or not version 1 is mounted as well."""
    lines = Path("/proc/self/cgroup").read_text().splitlines()
    own = [Path(line.removeprefix("0::")) for line in lines if line.startswith("0::")]
    for line in Path("/proc/self/mountinfo").read_text().splitlines():
        _, _, _, root, mount_point, *_ = line.split()
        if " - cgroup2 " in line and own and own[0].is_relative_to(root):
            return mount_point / own[0].relative_to(root)
    raise OSError("cgroup version 2 is not mounted")
