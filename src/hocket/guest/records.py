"""What a site's allocations tell each other, in its folder `guest`.

    landlord                 the command that says whether an allocation has ended, if not Slurm's
    made                     the store has served, so the site must never be made anew
    allocations/A/N.node     what node N of allocation A has
    allocations/A/N.server   its number, once its credentials are there
    allocations/A/N.ready    the term of A for which its keeper has offered to run a replica
    allocations/A/N.done     its agent has left, and needs the replicas no more
    allocations/A/leave      `hocket down` was run, or its steward cannot go on
    allocations/A/ended      the landlord's word, or that of its only machine
    locks/A@N                held by that node's `hocket up`
    pools/P                  the cores and memory that a steward last gave this pool
    terms/3                  the allocation that has the replicas in their third term
    terms/3.hosts            each replica's node, once site.toml and the credentials are there
    servers/7/claim          the allocation that has this server; beside it, its agent's files
    replicas/0/              a replica's disk and log

A file appears whole. Where several may want one, the first to link it has it. No node waits for
another's lock, so a node may die or stand still at any moment.
"""

import fcntl
import os
import shlex
import stat
import tempfile
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple, TypeVar

import msgspec
from msgspec import Struct

from hocket.guest.allocation import Node
from hocket.guest.landlord import ASK_SLURM, lease_of
from hocket.model import hostlist
from hocket.model.errors import HocketError
from hocket.site.config import GUEST_FOLDER
from hocket.site.files import read_json, read_text
from hocket.store.managed.disk import sync

T = TypeVar("T")


class Claim(Struct, frozen=True):
    allocation: str
    node: Node
    rack: int


class Term(NamedTuple):
    number: int = 0
    allocation: str = ""
    hosts: tuple[str, ...] = ()  # by replica; none until they may start


class Records:
    def __init__(self, site_folder: Path) -> None:
        self.site_folder = site_folder.absolute()
        self.folder = self.site_folder / GUEST_FOLDER
        self.landlord_file = self.folder / "landlord"

    def open(self) -> None:
        """Makes the folders, private before any key is in them."""
        site = self.site_folder
        site.mkdir(0o700, parents=True, exist_ok=True)
        if (names := _names(site)) and GUEST_FOLDER not in names:
            raise HocketError(f"{site}: a guest needs a new or empty folder; name one with --site")
        if site.stat().st_uid != os.geteuid():
            raise HocketError(f"{site} is another account's; name your own with --site")
        site.chmod(0o700)
        if stat.S_IMODE(site.stat().st_mode) & 0o077:
            raise HocketError(f"{site} cannot be kept private; name another with --site")
        (self.folder / "locks").mkdir(parents=True, exist_ok=True)

    def lock_of(self, allocation: str, node: str) -> Path:
        """One path for all stays of a machine, by whichever link it reaches the site."""
        return self.folder.resolve() / "locks" / f"{lease_of(allocation)}@{node}"

    def is_locked(self, allocation: str, node: str) -> bool:
        """Whether that node's `hocket up` may still run."""
        with self.lock_of(allocation, node).open("a") as lock, suppress(BlockingIOError):
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
            return False
        return True

    def landlord(self) -> list[str]:
        if not _exists(self.landlord_file):
            return list(ASK_SLURM)
        return split_command(read_text(self.landlord_file))

    def set_landlord(self, command: str) -> None:
        replace_file(self.landlord_file, f"{command}\n".encode())

    def is_made(self) -> bool:
        return _exists(self.folder / "made")

    def note_made(self) -> None:
        replace_file(self.folder / "made", b"")

    def allocations(self) -> list[str]:
        return _names(self.folder / "allocations")

    def nodes(self, allocation: str) -> list[Node]:
        folder = self._of(allocation)
        names = (name.removesuffix(".node") for name in _names(folder) if name.endswith(".node"))
        return [read_json(folder / f"{name}.node", Node) for name in hostlist.in_order(names)]

    def put_node(self, allocation: str, node: Node) -> None:
        replace_file(self._of(allocation) / f"{node.name}.node", msgspec.json.encode(node))

    def server_of(self, allocation: str, node: str) -> int | None:
        return _read(self._of(allocation) / f"{node}.server", int)

    def put_server(self, allocation: str, node: str, number: int) -> None:
        replace_file(self._of(allocation) / f"{node}.server", b"%d" % number)

    def is_ready(self, term: Term, node: str) -> bool:
        return _read(self._of(term.allocation) / f"{node}.ready", int) == term.number

    def note_ready(self, term: Term, node: str) -> None:
        replace_file(self._of(term.allocation) / f"{node}.ready", b"%d" % term.number)

    def are_all_done(self, allocation: str) -> bool:
        names = set(_names(self._of(allocation)))
        return all(f"{Path(it).stem}.done" in names for it in names if it.endswith(".server"))

    def note_done(self, allocation: str, node: str) -> None:
        replace_file(self._of(allocation) / f"{node}.done", b"")

    def size_of(self, pool: str) -> tuple[int, float] | None:
        return _read(self.folder / "pools" / pool, tuple[int, float])

    def note_size(self, pool: str, size: tuple[int, float]) -> None:
        replace_file(self.folder / "pools" / pool, msgspec.json.encode(size))

    def has_ended(self, allocation: str) -> bool:
        return _exists(self._of(allocation) / "ended")

    def note_ended(self, allocation: str) -> None:
        replace_file(self._of(allocation) / "ended", b"")

    def must_leave(self, allocation: str) -> bool:
        return not {"leave", "ended"}.isdisjoint(_names(self._of(allocation)))

    def tell_to_leave(self, allocation: str) -> None:
        replace_file(self._of(allocation) / "leave", b"")

    def term(self, number: int | None = None) -> Term:
        """The latest, by default."""
        folder = self.folder / "terms"
        if number is None:
            number = max(map(int, filter(str.isdecimal, _names(folder))), default=0)
        if not number:
            return Term()
        hosts = _read(folder / f"{number}.hosts", tuple[str, ...])
        return Term(number, read_json(folder / str(number), str), hosts or ())

    def claim_term(self, number: int, allocation: str) -> None:
        _create(self.folder / "terms" / str(number), msgspec.json.encode(allocation))

    def begin_term(self, number: int, hosts: list[str]) -> None:
        replace_file(self.folder / "terms" / f"{number}.hosts", msgspec.json.encode(hosts))

    def claim_of(self, server: int) -> Claim | None:
        return _read(self.server_folder(server) / "claim", Claim)

    def claim_server(self, server: int, claim: Claim) -> Claim:
        """Returns the one that holds, which may be another's."""
        _create(path := self.server_folder(server) / "claim", msgspec.json.encode(claim))
        return read_json(path, Claim)

    def server_folder(self, server: int) -> Path:
        return self.folder / "servers" / str(server)

    def replica_folder(self, replica: int) -> Path:
        return self.folder / "replicas" / str(replica)

    def _of(self, allocation: str) -> Path:
        return self.folder / "allocations" / allocation


def split_command(text: str) -> list[str]:
    try:
        if words := shlex.split(text):
            return words
    except ValueError as error:
        raise HocketError(f"cannot read the landlord's command: {error}") from None
    raise HocketError("the landlord's command is empty")


def replace_file(path: Path, content: bytes) -> None:
    _put(path, content, os.replace)


def _create(path: Path, content: bytes) -> None:
    with suppress(FileExistsError):
        _put(path, content, os.link)


def _put(path: Path, content: bytes, move: Callable[[str, Path], None]) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    descriptor, draft = tempfile.mkstemp(".draft", dir=path.parent)
    try:
        with os.fdopen(descriptor, "wb") as file:
            file.write(content)
        sync(Path(draft))
        move(draft, path)
    finally:
        Path(draft).unlink(missing_ok=True)
    sync(path.parent)
    sync(path.parent.parent)


def _read(path: Path, shape: type[T]) -> T | None:
    return read_json(path, shape) if _exists(path) else None


def _exists(path: Path) -> bool:
    """By a listing, since NFS remembers for up to a minute that a name was not there."""
    return path.name in _names(path.parent)


def _names(folder: Path) -> list[str]:
    try:
        return sorted(each.name for each in folder.iterdir())
    except FileNotFoundError:
        return []
