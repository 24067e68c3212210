"""A node's disk: a file system of its own in memory, which can be filled or swapped for another."""

import shutil
import subprocess
from pathlib import Path

ROOM_BYTES = 4 << 30


class Disk:
    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._copy, self._spare = folder.with_name("old-data"), folder.with_name("next-data")
        _mount_empty(self._folder)
        _mount_empty(self._copy)

    def remember(self) -> None:
        """Copies the disk.

        Its writer must be paused or dead, or the copy is of no single moment.
        """
        _run("umount", self._copy)
        _mount_empty(self._copy)
        # An agent's shims are not paused with it, so a file may go while it is being copied.
        subprocess.run(["cp", "-a", f"{self._folder}/.", self._copy], check=False)

    def swap(self, for_old: bool) -> None:
        """Swaps the disk for an old or empty one, in one step, since the node may be running."""
        _mount_empty(self._spare)
        if for_old:
            _run("cp", "-a", f"{self._copy}/.", self._spare)
        _run("umount", "--lazy", self._folder)
        _run("mount", "--move", self._spare, self._folder)

    def fill(self) -> None:
        while not self._resize(max(shutil.disk_usage(self._folder).used, 1)):
            pass  # it grew meanwhile

    def make_room(self) -> None:
        self._resize(ROOM_BYTES)

    def _resize(self, size_bytes: int) -> bool:
        command = ["mount", "--options-mode=ignore", "-o", f"remount,size={size_bytes}"]
        return not subprocess.run([*command, self._folder], capture_output=True).returncode


def _mount_empty(folder: Path) -> None:
    folder.mkdir(exist_ok=True)
    _run("mount", "-t", "tmpfs", "-o", f"size={ROOM_BYTES}", "tmpfs", folder)


def _run(*command: str | Path) -> None:
    subprocess.run(command, check=True)
