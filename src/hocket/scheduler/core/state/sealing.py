"""Sealing: what only a replica can read or make, by keys that are in no store and no backup.

AES-SIV needs no nonce. Equal texts give equal sealed ones, so these can be shared and compared, and
sealing is as pure as any other function here. A sealed text begins with a byte that MessagePack
never uses, and the name of its key.
"""

from collections.abc import Sequence
from typing import Literal

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESSIV
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF

Purpose = Literal["environment", "ticket", "submission"]

_MARK = b"\xc1"
_NAME_BYTES, _KEY_BYTES = 4, 64
_HEAD_BYTES = len(_MARK) + _NAME_BYTES


class Keys:
    def __init__(self, secrets: Sequence[bytes]) -> None:
        """The first seals. The others only open what they once sealed."""
        self._ciphers = dict(map(_derived, secrets))
        self.names = tuple(self._ciphers)
        self.by_name = dict(zip(self.names, dict.fromkeys(secrets), strict=True))
        self._heads = [_MARK + bytes.fromhex(name) for name in self.names]

    def seal(self, purpose: Purpose, text: bytes) -> bytes:
        return self._heads[0] + self._ciphers[self.names[0]].encrypt(text, [purpose.encode()])

    def open(self, purpose: Purpose, sealed: bytes) -> bytes | None:
        """None unless one of these keys sealed it, for this purpose."""
        if (cipher := self._ciphers.get(key_name(sealed))) is None:
            return None
        try:
            return cipher.decrypt(sealed[_HEAD_BYTES:], [purpose.encode()])
        except InvalidTag:
            return None


def key_name(sealed: bytes) -> str:
    """Empty if it is not sealed."""
    return sealed[len(_MARK) : _HEAD_BYTES].hex() if sealed.startswith(_MARK) else ""


def _derived(secret: bytes) -> tuple[str, AESSIV]:
    made = HKDF(SHA256(), _NAME_BYTES + _KEY_BYTES, None, b"hocket sealing").derive(secret)
    return made[:_NAME_BYTES].hex(), AESSIV(made[_NAME_BYTES:])


PUBLIC_KEYS = Keys([b"public"])  # for a state machine with no site, as in the simulator
