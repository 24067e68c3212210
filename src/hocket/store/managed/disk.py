"""A member's folders. Each time that it joins or is bootstrapped, a member begins a new *life*.

Each life has its own folder, which appears whole or not at all.

    member-000007/   the present life: life.json, etcd's data, etcd.log, any seed, and stay-X
    member-000006/   the last life before it that had all the data, kept only for an operator
    promised-N       the highest generation that it has promised to bootstrap
    restoring-X/     a backup that it has been told to restore
    scratch/         unfinished work
"""

import contextlib
import os
import shutil
import tempfile
import zlib
from collections.abc import Iterable
from pathlib import Path

import msgspec
from msgspec import Struct, structs

from hocket.store.layout import Damaged
from hocket.store.managed import database, wal
from hocket.store.managed.maintenance import QUOTA_BYTES
from hocket.store.managed.rules import Position

DATA = "etcd"
DATABASE = f"{DATA}/member/snap/db"
WAL = f"{DATA}/member/wal"
SEED = "seed.db"
LOG = "etcd.log"
MOST_LOG_BYTES = 2**24
_LIFE = "life.json"
_MEMBERS = "member-" + "[0-9]" * 9  # and not an operator's copy of one
_FORGOTTEN = "holds-forgotten-writes"  # while a life has this file, it is never deleted
_CRASHES = "panic: ", "fatal error: ", "runtime: ", "runtime/cgo: "


class Life(Struct, frozen=True, forbid_unknown_fields=True):
    generation: int
    peer_url: str
    proposal: str | None = None  # the one that it was bootstrapped from
    joined_at: int = 0  # or else the index that it must reach before it votes
    quota_bytes: int = QUOTA_BYTES  # its etcd's, whatever the replica that adopts it was told
    marked: bool = False  # its generation began with a mark, as all do from format 2 on
    caught_up: bool = True  # false until a learner may ask to vote
    origins: tuple[Position, ...] = ()  # as in `Running`
    authority: str = ""  # a digest of its site's authority for the store; none in format 1
    checksum: int | None = None  # none in format 1

    @property
    def mark(self) -> int | None:
        """The generation that its database must name, if any."""
        return self.generation if self.marked else None

    def sealed(self) -> "Life":
        checksum = zlib.crc32(msgspec.json.encode(structs.replace(self, checksum=None)))
        return structs.replace(self, checksum=checksum)


class MemberDisk:
    def __init__(self, folder: Path) -> None:
        self.folder = folder.resolve()

    def current(self) -> Path | None:
        return max(self.folder.glob(_MEMBERS), default=None)

    def life(self) -> Life | None:
        current = self.current()
        return _life_in(current) if current else None

    def position(self) -> Position | None:
        """How far a stopped member's log goes; none if the disk is empty. Raises `Damaged`."""
        return self.examine()[0]

    def examine(self) -> tuple[Position | None, str]:
        """Its position, and why the end of its log is doubtful, if it is."""
        current, life = self.current(), self.life()
        if current is None:
            return None, ""
        if life is None:
            raise Damaged(f"{current / _LIFE} cannot be read")
        try:
            end = _end_of_log(current)
        except Damaged:
            if life.caught_up:
                raise
            end = wal.End(0, 0, "")  # it never voted, so nothing rests on its log
        return Position(life.generation, end.term, end.index), end.doubt if life.caught_up else ""

    def check_stay(self, stay: str) -> None:
        """Raises `Damaged` if its data is of an earlier stay in the site (`site.stays`)."""
        if stay and (current := self.current()) and not (current / f"stay-{stay}").exists():
            cure = "if it never left, see --same-disk in `hocket issue --help`"
            raise Damaged(f"it is from before this machine left the site or was renamed ({cure})")

    def index_so_far(self) -> int:
        """Of a member that is running."""
        current = self.current()
        return wal.last_entry(current / WAL)[1] if current else 0

    def is_installing(self) -> bool:
        """Whether a running member has been sent a database that is not yet in use."""
        current = self.current()
        return current is not None and any((current / DATABASE).parent.glob("*.snap.db"))

    def keep_if_committed_past(self, origins: Iterable[Position]) -> None:
        """Sets the present life aside, if it proves that one of these seeds lacked writes."""
        current, life = self.current(), self.life()
        origin = next((one for one in origins if life and one.generation == life.generation), None)
        if not (current and origin):
            return
        with contextlib.suppress(Damaged):
            if wal.commit_index(current / WAL) > origin.index:
                (current / _FORGOTTEN).touch()
                sync(current)

    def set_aside(self) -> list[Path]:
        return sorted(file.parent for file in self.folder.glob(f"{_MEMBERS}/{_FORGOTTEN}"))

    def stamp(self) -> object:
        """A value that changes if the disk is mounted, swapped, wiped or mended."""
        stamps = []
        for pattern in _LIFE, f"{WAL}/*.wal", f"{DATA}/member/snap/*":
            for file in sorted(self.folder.glob(f"{_MEMBERS}/{pattern}")):
                with contextlib.suppress(OSError):
                    stamps.append((file, (facts := file.stat()).st_ino, facts.st_ctime_ns))
        return stamps

    def trim_log(self) -> None:
        with contextlib.suppress(OSError):
            if (current := self.current()) and (current / LOG).stat().st_size > MOST_LOG_BYTES:
                os.truncate(current / LOG, 0)

    def next_generation(self) -> int:
        """A number above every generation that this disk knows of. No clock has a part in it."""
        life = self.life()
        names = (file.name.removeprefix("promised-") for file in self.folder.glob("promised-*"))
        return max([life.generation if life else 0, *map(int, filter(str.isdecimal, names))]) + 1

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
        self.clear_scratch()
        scratch = self.folder / "scratch"
        scratch.mkdir(mode=0o700, parents=True, exist_ok=True)
        return Path(tempfile.mkdtemp(dir=scratch))

    def begin(self, life: Life, scratch: Path) -> Path:
        """Make a scratch folder the member's present one, durably."""
        (scratch / _LIFE).write_bytes(msgspec.json.encode(life.sealed()))
        for path in (*scratch.rglob("*"), scratch):
            sync(path)
        earlier = sorted(self.folder.glob(_MEMBERS))
        number = int(earlier[-1].name.removeprefix("member-")) + 1 if earlier else 1
        current = scratch.rename(self.folder / f"member-{number:09}")
        self._sync_folder(current)
        whole = [one for one in earlier if (was := _life_in(one)) is None or was.caught_up]
        for folder in set(earlier) - {*whole[-1:], *self.set_aside()}:
            shutil.rmtree(folder, ignore_errors=True)
        return current

    def amend(self, life: Life) -> None:
        """Replace the present life's record, durably."""
        current = self.current()
        assert current
        draft = current / f"{_LIFE}.new"
        draft.write_bytes(msgspec.json.encode(life.sealed()))
        sync(draft)
        draft.rename(current / _LIFE)
        sync(current)

    def clear_scratch(self) -> None:
        shutil.rmtree(self.folder / "scratch", ignore_errors=True)

    def _sync_folder(self, entry: Path) -> None:
        for path in (entry, self.folder, self.folder.parent):
            sync(path)


def note_stay(folder: Path, stay: str) -> None:
    if stay:
        (folder / f"stay-{stay}").touch()
        sync(folder)


def _end_of_log(folder: Path) -> wal.End:
    applied, end = database.applied_index(folder / DATABASE), wal.verified_end(folder / WAL)
    if applied > end.index:
        raise Damaged(f"its log ends at entry {end.index}, but its database has applied {applied}")
    return end


def _life_in(folder: Path) -> Life | None:
    try:
        with wal.reading():
            life = msgspec.json.decode((folder / _LIFE).read_bytes(), type=Life)
    except (Damaged, ValueError):
        return None
    return life if life.checksum is None or life == life.sealed() else None


def last_words(folder: Path) -> str:
    try:
        return gist((folder / LOG).read_text(errors="replace"))
    except OSError:
        return "nothing"


def gist(said: str) -> str:
    """What etcd or one of its tools said last, but for the trace that follows a crash."""
    lines = said.strip().splitlines() or ["nothing"]
    crashes = (line for line in lines if line.startswith(_CRASHES))
    return next(crashes, lines[-1])[:600]


def sync(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
