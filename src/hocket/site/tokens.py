"""Short-lived tokens that let a browser act as the person who asked for one."""

import hmac

from hocket.site.config import Site
from hocket.site.identity import Identity


class Tokens:
    def __init__(self, site: Site) -> None:
        self._key = site.token_key_file.read_bytes()

    def sign(self, identity: Identity, expires_s: float) -> str:
        claim = f"{identity}~{int(expires_s)}"
        return f"{claim}~{self._signature(claim)}"

    def verify(self, token: str, now_s: float) -> Identity | None:
        claim, _, signature = token.rpartition("~")
        if not token.isascii() or not hmac.compare_digest(signature, self._signature(claim)):
            return None
        identity, _, expires_s = claim.partition("~")
        return Identity.parse(identity) if now_s < int(expires_s) else None

    def _signature(self, claim: str) -> str:
        return hmac.new(self._key, claim.encode(), "sha256").hexdigest()
