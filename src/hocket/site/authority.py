"""Issuing credentials. This is the only module that needs the `cryptography` package."""

import ipaddress
import secrets
from collections.abc import Iterable, Sequence
from contextlib import suppress
from datetime import UTC, datetime, timedelta
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from hocket.site.authenticator import first_valid_ms, read_revoked
from hocket.site.config import Site
from hocket.site.files import BadFile, write_secret
from hocket.site.identity import SERIAL_RANDOM_BITS, Identity
from hocket.site.stays import note_stays

AUTHORITY_DAYS = 20 * 365
CREDENTIALS_DAYS = 2 * 365
CLOCK_SLACK = timedelta(days=2)

_OWN_HOSTS = "localhost", "127.0.0.1"


def create_authorities(site: Site) -> None:
    for certificate_file in (site.ca_file, site.callers_ca_file, site.store_ca_file):
        key = ec.generate_private_key(ec.SECP256R1())
        certificate = _draft_authority(certificate_file, key).sign(key, hashes.SHA256())
        write_secret(_key_file(certificate_file), _key_pem(key))
        certificate_file.write_bytes(certificate.public_bytes(serialization.Encoding.PEM))


def issue(site: Site, identities: Iterable[Identity], days: int = CREDENTIALS_DAYS) -> None:
    """Write new credentials into the site folder. A replica also gets its store credentials."""
    callers, revoked_ms = _Authority(site.callers_ca_file), read_revoked(site)
    for identity in identities:
        authority, hosts = callers, []
        if is_replica := identity.role == "replica":
            authority = _Authority(site.ca_file)
            hosts = [site.replicas[identity.number].host, *_OWN_HOSTS]
            note_stays(site, () if site.stays_file.exists() else _at_their_last_host(site))
        elif identity.role == "relay":
            hosts = [site.relays[identity.number].host]
        earliest_ms = max(first_valid_ms(revoked_ms, str(identity)), latest_ms(site, identity) + 1)
        signed = authority.sign(str(identity), hosts, days, earliest_ms)
        write_secret(site.credentials_file(identity), signed)
        if is_replica and not site.store_endpoints:
            credentials = _Authority(site.store_ca_file).sign(str(identity), hosts, days)
            write_secret(site.store_credentials_file(identity.number), credentials)
        if is_replica:
            all_hosts = [*(replica.host for replica in site.replicas), *_OWN_HOSTS]
            site.browser_ca_file.write_bytes(authority.only_for(all_hosts))


def _at_their_last_host(site: Site) -> list[int]:
    """The replicas whose last credentials were issued for the host that they have now."""
    found = []
    for number, replica in enumerate(site.replicas):
        with suppress(BadFile, OSError):
            extensions = _certificate(site.credentials_file(Identity.replica(number))).extensions
            host, *_ = extensions.get_extension_for_class(x509.SubjectAlternativeName).value
            if host == _host(replica.host):
                found.append(number)
    return found


def shared_credentials(secret: bytes) -> str:
    """A private key and its own certificate, the same for all who have these 32 bytes."""
    key, name = Ed25519PrivateKey.from_private_bytes(secret), _name("Hocket steps")
    always = datetime(2000, 1, 1, tzinfo=UTC), datetime(9999, 1, 1, tzinfo=UTC)
    certificate = x509.CertificateBuilder(name, name, key.public_key(), 1, *always).sign(key, None)
    return (_key_pem(key) + certificate.public_bytes(serialization.Encoding.PEM)).decode()


def expires_s(file: Path) -> float:
    return _certificate(file).not_valid_after_utc.timestamp()


def issued_ms(file: Path) -> int:
    return _certificate(file).serial_number >> SERIAL_RANDOM_BITS


def latest_ms(site: Site, identity: Identity) -> int:
    """The date of the last credentials that were issued here, or 0. None is later, by any clock."""
    try:
        return issued_ms(site.credentials_file(identity))
    except (BadFile, OSError):
        return 0


def _certificate(file: Path) -> x509.Certificate:
    try:
        return x509.load_pem_x509_certificate(file.read_bytes())
    except ValueError:
        raise BadFile(f"{file}: it holds no certificate") from None


class _Authority:
    def __init__(self, certificate_file: Path) -> None:
        key_file = _key_file(certificate_file)
        try:
            key = serialization.load_pem_private_key(key_file.read_bytes(), password=None)
        except OSError as error:
            raise BadFile(
                f"{key_file}: {error.strerror}; credentials are issued where `hocket init` ran"
            ) from None
        assert isinstance(key, ec.EllipticCurvePrivateKey)
        self._file, self._key = certificate_file, key
        self._key_id = x509.AuthorityKeyIdentifier.from_issuer_public_key(key.public_key())
        self._subject = x509.load_pem_x509_certificate(certificate_file.read_bytes()).subject

    def only_for(self, hosts: Sequence[str]) -> bytes:
        """Its certificate for browsers, which would otherwise let it vouch for any web site."""
        names = [
            x509.IPAddress(ipaddress.ip_network(name.value))
            if isinstance(name, x509.IPAddress)
            else name
            for name in map(_host, dict.fromkeys(hosts))
        ]
        draft = _draft_authority(self._file, self._key)
        draft = draft.add_extension(x509.NameConstraints(names, None), critical=True)
        return draft.sign(self._key, hashes.SHA256()).public_bytes(serialization.Encoding.PEM)

    def sign(self, name: str, hosts: Sequence[str], days: int, earliest_ms: int = 0) -> bytes:
        """A new key and its certificate, which is good for serving only if it has hosts."""
        key = ec.generate_private_key(ec.SECP256R1())
        draft = _draft(name, key, days, earliest_ms).issuer_name(self._subject)
        uses = [ExtendedKeyUsageOID.CLIENT_AUTH]
        if hosts:
            uses.append(ExtendedKeyUsageOID.SERVER_AUTH)
            draft = draft.add_extension(x509.SubjectAlternativeName(map(_host, hosts)), False)
        certificate = (
            draft.add_extension(x509.ExtendedKeyUsage(uses), critical=True)
            .add_extension(x509.BasicConstraints(ca=False, path_length=None), critical=True)
            .add_extension(self._key_id, critical=False)
            .sign(self._key, hashes.SHA256())
        )
        return _key_pem(key) + certificate.public_bytes(serialization.Encoding.PEM)


def _draft_authority(file: Path, key: ec.EllipticCurvePrivateKey) -> x509.CertificateBuilder:
    name = f"Hocket {file.stem}"
    only_signs = x509.KeyUsage(
        False, False, False, False, False, True, crl_sign=True,
        encipher_only=False, decipher_only=False,
    )  # fmt: skip
    return (
        _draft(name, key, AUTHORITY_DAYS)
        .issuer_name(_name(name))
        .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        .add_extension(only_signs, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), False)
    )


def _draft(
    name: str, key: ec.EllipticCurvePrivateKey, days: int, earliest_ms: int = 0
) -> x509.CertificateBuilder:
    now = datetime.now(UTC)
    now_ms = max(int(1000 * now.timestamp()), earliest_ms)
    return x509.CertificateBuilder(
        subject_name=_name(name),
        public_key=key.public_key(),
        serial_number=now_ms << SERIAL_RANDOM_BITS | secrets.randbits(SERIAL_RANDOM_BITS),
        not_valid_before=(now - CLOCK_SLACK).replace(tzinfo=None),
        not_valid_after=(now + timedelta(days=days)).replace(tzinfo=None),
    )


def _name(name: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, name)])


def _host(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)


def _key_file(certificate_file: Path) -> Path:
    return certificate_file.parent / "authority" / f"{certificate_file.stem}.key"


def _key_pem(key: ec.EllipticCurvePrivateKey | Ed25519PrivateKey) -> bytes:
    return key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )
