"""A node's disk: a file system of its own in memory, which can be filled, wiped or rolled back."""

import shutil
import subprocess
from pathlib import Path

ROOM_BYTES = 4 << 30


class Disk:
    def __init__(self, folder: Path) -> None:
        self._folder, self._copy = folder, folder.with_name("old-data")
        for each in self._folder, self._copy:
            each.mkdir()
            _run("mount", "-t", "tmpfs", "-o", f"size={ROOM_BYTES}", "tmpfs", each)

    def remember(self) -> None:
        """Whoever writes to it must be paused or dead, or the copy is of no single moment."""
        _empty(self._copy)
        _run("cp", "-a", f"{self._folder}/.", self._copy)

    def roll_back(self) -> None:
        self.wipe()
        _run("cp", "-a", f"{self._copy}/.", self._folder)

    def wipe(self) -> None:
        _empty(self._folder)

    def fill(self) -> None:
        while not self._resize(max(shutil.disk_usage(self._folder).used, 1)):
            pass  # it grew meanwhile

    def make_room(self) -> None:
        self._resize(ROOM_BYTES)

    def _resize(self, size_bytes: int) -> bool:
        command = ["mount", "--options-mode=ignore", "-o", f"remount,size={size_bytes}"]
        return not subprocess.run([*command, self._folder], capture_output=True).returncode


def _empty(folder: Path) -> None:
    shutil.rmtree(folder, ignore_errors=True)  # all but the mount point itself


def _run(*command: str | Path) -> None:
    subprocess.run(command, check=True)
