"""Submitters' environments, stored once however many jobs have them.

The variables are dealt by name into a few pieces, and a job lists its pieces' digests. So a sweep
that changes one variable for each job shares the other pieces. A piece holds secrets, so it is
sealed before it enters the log, opened only for a launch, and dropped with the last unfinished job
that has it. Only a ticket can still bring one in the clear, from release 0.4 or earlier.
"""

import hashlib
import zlib
from collections import Counter
from collections.abc import Iterator, Mapping

from msgspec import msgpack

from hocket.scheduler.core.state.sealing import Keys, key_name

PIECES = 8
DIGEST_BYTES = 12
PIECE_BYTES = 200  # that one costs beside its text

Pieces = dict[bytes, bytes]  # sealed MessagePack, by digest


def split(user: str, variables: Mapping[str, str], keys: Keys) -> Pieces:
    """Users share no piece, so each pays for their own and learns nothing of another's."""
    dealt: list[dict[str, str]] = [{} for _ in range(PIECES)]
    for name in sorted(variables):
        dealt[zlib.crc32(name.encode()) % PIECES][name] = variables[name]
    sealed = (keys.seal("environment", msgpack.encode(some)) for some in dealt if some)
    return {hashlib.sha256(msgpack.encode(user) + it).digest()[:DIGEST_BYTES]: it for it in sealed}


def sealed(pieces: Pieces, keys: Keys) -> Pieces:
    """Under the same digests, with those sealed that were in the clear."""
    clear = {digest: piece for digest, piece in pieces.items() if not key_name(piece)}
    return pieces | {digest: keys.seal("environment", piece) for digest, piece in clear.items()}


class Logins:
    """A *login* is the digests of a job's pieces, joined."""

    def __init__(self) -> None:
        self.pieces: Pieces = {}
        self._jobs: Counter[bytes] = Counter()  # that have each piece
        self.keys: Counter[str] = Counter()  # by name: how many pieces each has sealed

    def variables(self, login: bytes, keys: Keys) -> dict[str, str] | None:
        """None if it takes another key."""
        found: dict[str, str] = {}
        for piece in map(self.pieces.__getitem__, _digests(login)):
            if (text := keys.open("environment", piece) if key_name(piece) else piece) is None:
                return None
            found |= msgpack.decode(text)
        return found

    def pieces_of(self, login: bytes) -> Pieces:
        return {digest: self.pieces[digest] for digest in _digests(login)}

    def key_of(self, login: bytes) -> str:
        """Its name, or empty if it takes none. One key seals all the pieces of a login."""
        return key_name(self.pieces[login[:DIGEST_BYTES]]) if login else ""

    def seal_the_rest(self, keys: Keys) -> None:
        """For a copy that is only to be saved."""
        self.pieces = sealed(self.pieces, keys)

    def has_the_rest(self, login: bytes, pieces: Pieces) -> bool:
        return all(digest in pieces or digest in self.pieces for digest in _digests(login))

    def new_bytes(self, pieces: Pieces) -> int:
        return sum(PIECE_BYTES + len(pieces[each]) for each in pieces if each not in self.pieces)

    def count(self, login: bytes, sign: int) -> int:
        """Notes one job more or less with this login. Returns the bytes that this adds."""
        more_bytes = 0
        for digest in _digests(login):
            before = self._jobs[digest]
            self._jobs[digest] = after = before + sign
            if not (before and after):
                more_bytes += sign * (PIECE_BYTES + len(self.pieces[digest]))
                if name := key_name(self.pieces[digest]):
                    self.keys[name] += sign
                    if not self.keys[name]:
                        del self.keys[name]
            if not after:
                del self._jobs[digest], self.pieces[digest]
        return more_bytes


def _digests(login: bytes) -> Iterator[bytes]:
    return (login[first : first + DIGEST_BYTES] for first in range(0, len(login), DIGEST_BYTES))
