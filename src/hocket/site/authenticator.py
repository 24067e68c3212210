"""Which credentials a replica lets in: those that have not expired and are not revoked.

A token is a certificate's credential, signed by a replica so that a browser can show it. It keeps
the certificate's time of issue, so revoking the certificate revokes every token made from it.

A replica obeys every revocation that it has ever seen, in its file or in the log, and tells the log
of those that it lacks. So the log mends an old disk, and the files mend a restored log.
"""

import fcntl
import hmac
import logging
import math
import os
import time
from collections.abc import Mapping
from functools import lru_cache
from pathlib import Path
from typing import Annotated

from msgspec import Meta

from hocket.site.config import Site
from hocket.site.files import BadFile, read_toml
from hocket.site.identity import Credential, Identity

REREAD_S = 1.0

_Revoked = dict[Annotated[str, Meta(max_length=64)], Annotated[int, Meta(ge=0, le=2**53)]]

log = logging.getLogger(__name__)


@lru_cache(64)
def _secret(key: bytes, names: str) -> bytes:
    """Each server of a gang gets the same."""
    return hmac.digest(hmac.digest(key, b"secrets", "sha512"), names.encode(), "sha256")


class Authenticator:
    def __init__(self, site: Site) -> None:
        self.since_s: int | None = None  # the `restored_s` of the first log that it learned from
        self.revocations_learned = 0
        self._site = site
        self._key = site.token_key_file.read_bytes()
        self._revoked_ms = read_revoked(site)
        self._read_s = -math.inf

    def admits(self, credential: Credential, now_s: float) -> bool:
        self._reread()
        revoked_ms = self._revoked_ms.get(str(credential.identity), -1)
        return now_s < credential.expires_s and credential.issued_ms > revoked_ms

    def revoked_beyond(self, known_ms: Mapping[str, int]) -> dict[str, int]:
        self._reread()
        return {name: ms for name, ms in self._revoked_ms.items() if ms > known_ms.get(name, -1)}

    def token_for(self, credential: Credential) -> str:
        claim = f"{credential.identity}~{credential.issued_ms}~{credential.expires_s}"
        return f"{claim}~{self._signature(claim)}"

    def credential_in(self, token: str) -> Credential | None:
        claim, _, signature = token.rpartition("~")
        if not token.isascii() or not hmac.compare_digest(signature, self._signature(claim)):
            return None
        identity, issued_ms, expires_s = claim.split("~")
        return Credential(Identity.parse(identity), int(issued_ms), int(expires_s))

    def secret_for(self, key: bytes | None, *names: object) -> bytes:
        """32 bytes from these names and one of the site's keys, or else its present one."""
        return _secret(key or self._key, ascii(names))

    def learn(self, revoked_ms: Mapping[str, int]) -> None:
        """Adds to the known revocations.

        None is dropped, since a file may be read while half copied.
        """
        for name, at_ms in revoked_ms.items():
            if at_ms > self._revoked_ms.get(name, -math.inf):
                self._revoked_ms[name] = at_ms
                self.revocations_learned += 1

    def _reread(self) -> None:
        if time.monotonic() > self._read_s + REREAD_S:
            self._read_s = time.monotonic()
            try:
                self.learn(read_revoked(self._site))
            except (BadFile, OSError) as error:
                log.error("Keeping the revocations as they were, because of %s", error)

    def _signature(self, claim: str) -> str:
        return hmac.new(self._key, claim.encode(), "sha256").hexdigest()


def read_revoked(site: Site) -> dict[str, int]:
    return revoked_in(site.revoked_file)


def revoked_in(path: Path) -> dict[str, int]:
    return read_toml(path, _Revoked) if path.exists() else {}


def write_revoked(path: Path, revoked_ms: Mapping[str, int]) -> None:
    draft = path.with_suffix(".new")
    with draft.open("w") as file:
        file.write("# Credentials that were issued up to these times (Unix, in ms) are void.\n")
        file.writelines(f'"{name}" = {at_ms}\n' for name, at_ms in sorted(revoked_ms.items()))
        file.flush()
        os.fsync(file.fileno())
    draft.replace(path)


def revoke(
    site: Site, identities: list[Identity], issued_ms: Mapping[Identity, int] | None = None
) -> None:
    """Voids all credentials issued to these identities so far. New ones will work.

    `issued_ms` has the dates of their latest, which a clock that was ahead may have given them.
    """
    folder = os.open(site.folder, os.O_RDONLY | os.O_DIRECTORY)
    try:
        fcntl.flock(folder, fcntl.LOCK_EX)  # or one of two revocations at once would be lost
        revoked, now_ms = read_revoked(site), time.time_ns() // 10**6
        for identity in identities:
            name, latest_ms = str(identity), (issued_ms or {}).get(identity, 0)
            revoked[name] = max(now_ms, first_valid_ms(revoked, name), latest_ms)
        write_revoked(site.revoked_file, revoked)
        os.fsync(folder)
    finally:
        os.close(folder)


def first_valid_ms(revoked_ms: Mapping[str, int], name: str) -> int:
    """New credentials are dated no earlier, in case a clock that was ahead revoked the last."""
    return revoked_ms.get(name, -1) + 1
