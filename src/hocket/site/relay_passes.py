"""How an agent knows that a relay is not revoked.

An agent cannot be told of a revocation, since the relay would withhold that. So a replica that
admits a relay keeps signing it a dated *pass*, and an agent hears a relay only while it has a fresh
one. If a clock is wrong, the agent goes to a replica instead.
"""

import functools
from contextlib import suppress
from pathlib import Path

from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from hocket.model.messages import RelayPass
from hocket.site.identity import Credential

RENEWED_S, VALID_S = 10, 30

_ALGORITHM = ec.ECDSA(hashes.SHA256())


class Signer:
    def __init__(self, credentials: Path) -> None:
        key = serialization.load_pem_private_key(pem := credentials.read_bytes(), password=None)
        assert isinstance(key, ec.EllipticCurvePrivateKey)
        self._key = key
        self._certificate = x509.load_pem_x509_certificate(pem)

    def sign(self, relay: Credential, now_s: float) -> RelayPass:
        signature = self._key.sign(_claim(relay, int(now_s)), _ALGORITHM)
        certificate = self._certificate.public_bytes(serialization.Encoding.DER)
        return RelayPass(int(now_s), certificate, signature)


@functools.lru_cache(maxsize=64)
def is_genuine(shown: RelayPass, relay: Credential, authorities: bytes) -> bool:
    """`authorities` are those of the replicas, as PEM."""
    for authority in x509.load_pem_x509_certificates(authorities):
        with suppress(InvalidSignature, ValueError):
            certificate = x509.load_der_x509_certificate(shown.certificate)
            certificate.verify_directly_issued_by(authority)
            if isinstance(key := certificate.public_key(), ec.EllipticCurvePublicKey):
                key.verify(shown.signature, _claim(relay, shown.at_s), _ALGORITHM)
                return True
    return False


def _claim(relay: Credential, at_s: int) -> bytes:
    return f"hocket relay pass~{relay.identity}~{relay.issued_ms}~{at_s}".encode()
