"""A node's disk: a file system of its own in memory, which can be filled or swapped for another."""

import fcntl
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

ROOM_BYTES = 4 << 30
EXT4_IOC_SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2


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

    def lose_power(self) -> None:
        """Memory keeps every write."""

    def regain_power(self) -> None:
        """Call it once the node's processes are dead."""

    def fill(self) -> None:
        while not self._resize(max(shutil.disk_usage(self._folder).used, 1)):
            pass  # it grew meanwhile

    def make_room(self) -> None:
        self._resize(ROOM_BYTES)

    def set_writable(self, writable: bool) -> None:
        mode = "rw" if writable else "ro"
        _run("mount", "--options-mode=ignore", "-o", f"remount,bind,{mode}", self._folder)

    def _resize(self, size_bytes: int) -> bool:
        command = ["mount", "--options-mode=ignore", "-o", f"remount,size={size_bytes}"]
        return not subprocess.run([*command, self._folder], capture_output=True).returncode


class LossyDisk(Disk):
    """Ext4 on a loop device, where a power cut loses whatever was not synced. It needs root.

    It cannot be filled, or swapped for another.
    """

    def __init__(self, folder: Path) -> None:
        super().__init__(folder)
        self._image = folder.with_name("disk-image")
        self._image.touch()
        _run("mkfs.ext4", "-q", self._image, "1G")
        self._mount()

    def lose_power(self) -> None:
        root = os.open(self._folder, os.O_RDONLY)
        try:
            fcntl.ioctl(root, EXT4_IOC_SHUTDOWN, NO_LOG_FLUSH.to_bytes(4, sys.byteorder))
        finally:
            os.close(root)

    def regain_power(self) -> None:
        """It boots from a copy, since other servers' jobs have the dead one among their mounts."""
        copy = self._image.with_suffix(".next")
        _run("cp", "--sparse=always", self._image, copy)
        _run("umount", "--lazy", self._folder)
        copy.replace(self._image)
        self._mount()

    def _mount(self) -> None:
        # Left to itself, ext4 commits every 5 s, and syncs a file that is renamed over another.
        _run("mount", "-o", "loop,commit=3600,noauto_da_alloc", self._image, self._folder)


def why_no_lossy_disks() -> str:
    with tempfile.TemporaryDirectory() as scratch:
        script = "mkfs.ext4 -q image 8M && mkdir disk && mount -o loop image disk"
        command = ["unshare", "--mount", "sh", "-c", script]
        trial = subprocess.run(command, cwd=scratch, capture_output=True, text=True)
    why = trial.stderr.strip()
    return f"it needs root, loop devices and mkfs.ext4 ({why})" if trial.returncode else ""


def _mount_empty(folder: Path) -> None:
    folder.mkdir(exist_ok=True)
    _run("mount", "-t", "tmpfs", "-o", f"size={ROOM_BYTES}", "tmpfs", folder)


def _run(*command: str | Path) -> None:
    subprocess.run(command, check=True)
