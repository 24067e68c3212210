"""TLS contexts for every connection that Hocket makes.

There are three certificate authorities. One signs for replicas alone, so whoever answers with its
certificate is a replica, at whatever address it was reached. Another signs for their callers:
people, agents and relays. With one for both, OpenSSL would check its own certificate and send the
issuer's along, which makes a handshake cost half as much again. The store has the third.
"""

import ssl
from contextlib import suppress
from pathlib import Path

from hocket.site.config import Site
from hocket.site.files import BadFile
from hocket.site.identity import Identity


def client_context(site: Site, identity: Identity) -> ssl.SSLContext:
    context = _context(ssl.PROTOCOL_TLS_CLIENT, site.ca_file, site.credentials_file(identity))
    context.check_hostname = False
    return context


def to_relay_context(site: Site, identity: Identity) -> ssl.SSLContext:
    """Of the callers' certificates, only a relay's is good for serving."""
    credentials = site.credentials_file(identity)
    context = _context(ssl.PROTOCOL_TLS_CLIENT, site.callers_ca_file, credentials)
    context.check_hostname = False
    return context


def relay_context(site: Site, relay: int) -> ssl.SSLContext:
    return _serving_context(site, Identity.relay(relay), site.callers_ca_file)


def token_context(site: Site) -> ssl.SSLContext:
    """For a client that shows a token, and no certificate."""
    context = _context(ssl.PROTOCOL_TLS_CLIENT, site.ca_file, None)
    context.check_hostname = False
    return context


def server_context(site: Site, replica: int, *, browsers: bool = False) -> ssl.SSLContext:
    """With `browsers`, a client may come with no certificate, and must then show a token."""
    context = _serving_context(site, Identity.replica(replica), site.callers_ca_file)
    if browsers:
        context.verify_mode = ssl.CERT_OPTIONAL
    return context


def peer_context(site: Site, replica: int) -> ssl.SSLContext:
    return _serving_context(site, Identity.replica(replica), site.ca_file)


def store_context(site: Site, replica: int) -> ssl.SSLContext:
    credentials = site.store_credentials_file(replica)
    # In TLS 1.2, which is all that some etcds have, the certificate's curve must be offered too.
    return _context(ssl.PROTOCOL_TLS_CLIENT, site.store_ca_file, credentials, any_curve=True)


def supervisor_context(site: Site, replica: int) -> ssl.SSLContext:
    credentials = site.store_credentials_file(replica)
    context = _context(ssl.PROTOCOL_TLS_SERVER, site.store_ca_file, credentials)
    context.verify_mode = ssl.CERT_REQUIRED
    return context


def _serving_context(site: Site, identity: Identity, authority: Path) -> ssl.SSLContext:
    credentials = site.credentials_file(identity)
    context = _context(ssl.PROTOCOL_TLS_SERVER, authority, credentials)
    context.verify_mode = ssl.CERT_REQUIRED
    context.num_tickets = 0
    context.minimum_version = ssl.TLSVersion.TLSv1_3  # in 1.2, asking to renegotiate can flood us
    return context


def _context(
    protocol: int, authority: Path, credentials: Path | None, *, any_curve: bool = False
) -> ssl.SSLContext:
    context = ssl.SSLContext(protocol)
    context.minimum_version = ssl.TLSVersion.TLSv1_2
    with suppress(ssl.SSLError):  # Debian 12's Python cannot name it, but prefers it anyway
        if not any_curve:
            context.set_ecdh_curve("X25519")
    try:
        context.load_verify_locations(authority)
    except OSError as error:
        raise BadFile(f"{authority}: {error.strerror}") from None
    try:
        if credentials:
            context.load_cert_chain(credentials)
    except OSError as error:
        raise BadFile(f"{credentials}: {error.strerror}") from None
    return context
