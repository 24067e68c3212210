"""Submitters' environments, stored once however many jobs have them.

The variables are dealt by name into a few pieces, and a job lists its pieces' digests. So a sweep
that changes one variable for each job shares the other pieces. A piece holds secrets, and is
dropped with the last unfinished job that has it.
"""

import hashlib
import zlib
from collections import Counter
from collections.abc import Iterator, Mapping

from msgspec import msgpack

PIECES = 8
DIGEST_BYTES = 12
PIECE_BYTES = 200  # that one costs beside its text

Pieces = dict[bytes, bytes]  # MessagePack, by digest


def split(user: str, variables: Mapping[str, str]) -> Pieces:
    """Users share no piece, so each pays for their own and learns nothing of another's."""
    dealt: list[dict[str, str]] = [{} for _ in range(PIECES)]
    for name in sorted(variables):
        dealt[zlib.crc32(name.encode()) % PIECES][name] = variables[name]
    return {
        hashlib.sha256(msgpack.encode(user) + piece).digest()[:DIGEST_BYTES]: piece
        for piece in map(msgpack.encode, filter(None, dealt))
    }


class Logins:
    """A *login* is the digests of a job's pieces, joined."""

    def __init__(self) -> None:
        self.pieces: Pieces = {}
        self._jobs: Counter[bytes] = Counter()  # that have each piece

    def variables(self, login: bytes) -> dict[str, str]:
        pieces = (msgpack.decode(self.pieces[digest]) for digest in _digests(login))
        return {name: value for piece in pieces for name, value in piece.items()}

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
            if not after:
                del self._jobs[digest], self.pieces[digest]
        return more_bytes


def _digests(login: bytes) -> Iterator[bytes]:
    return (login[first : first + DIGEST_BYTES] for first in range(0, len(login), DIGEST_BYTES))
