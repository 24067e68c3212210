"""A cgroup (version 2) for each task: the kernel's own list of the task's processes.

A process is born in its parent's cgroup, and needs root's permission to leave it. So the list is
right whatever the job does, and whatever becomes of its shim, the agent or the disk. A task's
limits belong on its cgroup too, and any process that joins it is ended with the task.

Where one of our controllers is still mounted as version 1, its limits go on a *twin*: a
cgroup of the same name in that controller's hierarchy, which is joined and removed with this one.
"""

import errno
import math
import os
import re
import signal
from contextlib import suppress
from functools import cache
from pathlib import Path

_TWINNED = ("memory", "cpuset", "cpu", "pids")
_LAST_REQUEST_BYTES = 8 * os.sysconf("SC_PAGE_SIZE")  # the kernel kills for no larger one


class Cgroup:
    """A cgroup. One that does not exist counts as empty, since systemd removes empty ones."""

    def __init__(self, folder: str | Path) -> None:
        self.folder = Path(folder)

    @property
    def parent(self) -> "Cgroup":
        return Cgroup(self.folder.parent)

    @property
    def held(self) -> "Cgroup":
        """The frozen child in which `freezer` keeps some of a task's processes."""
        return Cgroup(self.folder / "hocket-held")

    def twins(self) -> dict[str, "Cgroup"]:
        """By controller. Each exists only if it has been given a limit."""
        return {name: Cgroup(own / self.folder.name) for name, own in _own_of_version_1().items()}

    def create(self) -> None:
        self.folder.mkdir(0o755, exist_ok=True)

    def join(self) -> None:
        """Moves the calling process in."""
        twins = [twin for twin in self.twins().values() if twin.folder.exists()]
        for cgroup in self, *twins:
            cgroup.write("cgroup.procs", "0")

    def pids(self) -> set[int]:
        return {int(pid) for it in (self, self.held) for pid in it.read("cgroup.procs").split()}

    def is_empty(self) -> bool:
        return "populated 1" not in self.read("cgroup.events")

    def memory_bytes(self) -> tuple[int, int]:
        """The private and the shared memory, which the kernel cannot take back. 0 if unknown."""
        twin, counts = self.twins().get("memory"), dict[str, str]()
        with suppress(OSError):
            counts.update(re.findall(r"(\w+) (\d+)", (twin or self).read("memory.stat")))
        private, shared = ("total_rss", "total_shmem") if twin else ("anon", "shmem")
        return int(counts.get(private, 0)), int(counts.get(shared, 0))

    def has_run_out_of_memory(self) -> bool:
        """Whether the kernel has killed any process of it for lack of memory."""
        twin = self.twins().get("memory")
        with suppress(OSError):
            counts = twin.read("memory.oom_control") if twin else self.read("memory.events")
            return bool(re.search(r"^oom_kill [1-9]", counts, re.MULTILINE))
        return False

    def has_reached_memory_limit(self) -> bool:
        """If it has not, any such kill was for the whole machine's lack of memory."""
        if twin := self.twins().get("memory"):
            with suppress(OSError, ValueError):  # new kernels count no failure at this limit
                peak_bytes = int(twin.read("memory.memsw.max_usage_in_bytes"))
                if peak_bytes + _LAST_REQUEST_BYTES >= self.memory_limit_gib() * (1 << 30):
                    return True
            counts = twin.folder.glob("memory*.failcnt")
            return any(twin.read(count.name).strip() not in ("", "0") for count in counts)
        return bool(re.search(r"^oom [1-9]", self.read("memory.events"), re.MULTILINE))

    def memory_limit_gib(self) -> float:
        twin = self.twins().get("memory")
        with suppress(OSError, ValueError):
            text = twin.read("memory.limit_in_bytes") if twin else self.read("memory.max")
            return int(text) / (1 << 30)
        return math.inf

    def memory_around_gib(self) -> float:
        """The least limit of any cgroup above it."""
        twin, limits = self.twins().get("memory"), [math.inf]
        name = "memory.limit_in_bytes" if twin else "memory.max"
        for folder in (twin or self).folder.parents:
            with suppress(OSError, ValueError):
                limits.append(int((folder / name).read_text()) / (1 << 30))
        return min(limits)

    def reached_memory_limit_gib(self) -> float:
        """0 if it has reached none."""
        limit_gib = self.memory_limit_gib()
        return limit_gib if limit_gib < math.inf and self.has_reached_memory_limit() else 0.0

    def kill(self) -> bool:
        """Kills every process in it. True if there was none."""
        if self.is_empty():
            return True
        try:
            self.write("cgroup.kill", "1")
        except OSError:  # before Linux 5.14
            self._freeze_and_kill()
        return False

    def remove(self) -> None:
        """Removes it, if it is empty."""
        for cgroup in *self.twins().values(), self.held, self:
            with suppress(OSError):
                cgroup.folder.rmdir()

    def destroy(self) -> bool:
        """Kills what is in it, and removes it. True if none was, and none joined meanwhile."""
        if not self.kill():
            return False
        self.remove()
        return self.is_empty()

    def read(self, name: str) -> str:
        try:
            return (self.folder / name).read_text()
        except OSError as error:
            is_going = name.startswith("cgroup.") and error.errno in (errno.ENOENT, errno.ENODEV)
            if not is_going and self.folder.exists():
                raise
            return ""

    def write(self, name: str, text: str) -> None:
        with (self.folder / name).open("r+b", buffering=0) as file:
            file.write(text.encode())

    def _freeze_and_kill(self) -> None:
        """Freezes and then kills, so that no process can fork, or exit and have its id reused."""
        with suppress(OSError):
            self.write("cgroup.freeze", "1")
        for pid in self.pids() - {0}:  # which stands for those of another PID namespace
            with suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)


def own_cgroup() -> Path:
    """The folder of this process's cgroup, whether or not version 1 is mounted as well."""
    return folder_of(_own_paths().get("", ""))


def folder_of(path: str, controller: str = "") -> Path:
    """The folder of a cgroup such as /system.slice. With a controller, that of version 1."""
    for line in Path("/proc/self/mountinfo").read_text().splitlines():
        _, _, _, root, mount_point, *_, kind, _, options = line.split(" ")
        is_old = kind == "cgroup" and controller in options.split(",")
        if (is_old if controller else kind == "cgroup2") and Path(path).is_relative_to(root):
            return mount_point / Path(path).relative_to(root)
    raise OSError(f"cgroup {controller or 'version 2'} is not mounted")


def _own_paths() -> dict[str, str]:
    """This process's cgroups, by controller. That of version 2 has an empty name."""
    lines = (line.split(":", 2) for line in Path("/proc/self/cgroup").read_text().splitlines())
    return {name: path for _, names, path in lines for name in names.split(",")}


@cache
def _own_of_version_1() -> dict[str, Path]:
    paths, folders = _own_paths(), {}
    for controller in paths.keys() & _TWINNED:
        with suppress(OSError):
            folders[controller] = folder_of(paths[controller], controller)
    return folders
