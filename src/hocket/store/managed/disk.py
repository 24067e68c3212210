"""A member's folders. Each time that it joins or is bootstrapped, a member begins a new *life*.

Each life has its own folder, which appears whole or not at all.

    member-000007/   the present life: life.json, etcd's data, etcd.log, and any seed
    member-000006/   the life before, kept only for an operator to look at
    promised-N       the highest generation that it has promised to bootstrap
    scratch/         unfinished work
"""

import contextlib
import os
import shutil
import tempfile
import time
from pathlib import Path

import msgspec
from msgspec import Struct

from hocket.store.managed import wal
from hocket.store.managed.maintenance import QUOTA_BYTES
from hocket.store.managed.rules import Position

DATA = "etcd"
SEED = "seed.db"
LOG = "etcd.log"
MOST_LOG_BYTES = 2**24
_LIFE = "life.json"


class Life(Struct, frozen=True):
    generation: int
    peer_url: str
    proposal: str | None = None  # the one that it was bootstrapped from
    joined_at: int = 0  # or else the index that it must reach before it votes
    quota_bytes: int = QUOTA_BYTES  # its etcd's, whatever the replica that adopts it was told


class MemberDisk:
    def __init__(self, folder: Path) -> None:
        self.folder = folder.resolve()

    def current(self) -> Path | None:
        return max(self.folder.glob("member-*"), default=None)

    def life(self) -> Life | None:
        if current := self.current():
            try:
                return msgspec.json.decode((current / _LIFE).read_bytes(), type=Life)
            except (FileNotFoundError, msgspec.DecodeError):
                pass
        return None

    def position(self) -> Position | None:
        current, life = self.current(), self.life()
        if current is None or life is None:
            return None
        return Position(life.generation, *wal.last_entry(current / DATA / "member" / "wal"))

    def stamp(self) -> object:
        """A value that changes if the disk is mounted, swapped or wiped."""
        files = sorted(self.folder.glob(f"member-*/{DATA}/member/wal/*.wal"))
        return [(file, (facts := file.stat()).st_ino, facts.st_ctime_ns) for file in files]

    def trim_log(self) -> None:
        with contextlib.suppress(OSError):
            if (current := self.current()) and (current / LOG).stat().st_size > MOST_LOG_BYTES:
                os.truncate(current / LOG, 0)

    def next_generation(self) -> int:
        """A number above every generation that this disk knows of.

        It is also no less than the time, which puts it above those of any disks that an operator's
        order has left out.
        """
        life = self.life()
        promised = (
            int(file.name.removeprefix("promised-")) for file in self.folder.glob("promised-*")
        )
        return max(int(time.time()), *promised, life.generation if life else 0) + 1

    def promise(self, generation: int) -> None:
        self.folder.mkdir(mode=0o700, parents=True, exist_ok=True)
        earlier = set(self.folder.glob("promised-*"))
        latest = self.folder / f"promised-{generation}"
        latest.touch()
        self._sync_folder(latest)
        for file in earlier - {latest}:
            file.unlink()

    def new_scratch(self) -> Path:
        """An empty folder that only we can enter. The one before it is deleted."""
        scratch = self.folder / "scratch"
        shutil.rmtree(scratch, ignore_errors=True)
        scratch.mkdir(mode=0o700, parents=True, exist_ok=True)
        return Path(tempfile.mkdtemp(dir=scratch))

    def begin(self, life: Life, scratch: Path) -> Path:
        """Make a scratch folder the member's present one, durably."""
        (scratch / _LIFE).write_bytes(msgspec.json.encode(life))
        for path in (*scratch.rglob("*"), scratch):
            sync(path)
        earlier = sorted(self.folder.glob("member-*"))
        number = int(earlier[-1].name.removeprefix("member-")) + 1 if earlier else 1
        current = scratch.rename(self.folder / f"member-{number:09}")
        self._sync_folder(current)
        for folder in earlier[:-1]:
            shutil.rmtree(folder, ignore_errors=True)
        return current

    def _sync_folder(self, entry: Path) -> None:
        for path in (entry, self.folder, self.folder.parent):
            sync(path)


def last_words(folder: Path) -> str:
    try:
        return (folder / LOG).read_text(errors="replace").splitlines()[-1][:600]
    except (OSError, IndexError):
        return "nothing"


def sync(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
