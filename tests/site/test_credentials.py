import contextlib
import ssl
import subprocess
import sys
from pathlib import Path

import pytest
from msgspec import structs

from hocket.model.cluster import Cluster
from hocket.site.authenticator import Authenticator
from hocket.site.authority import issue
from hocket.site.config import Site, load_site
from hocket.site.create import create_site, local_replicas
from hocket.site.files import BadFile
from hocket.site.identity import Credential, Identity, identity_of
from hocket.site.tls import client_context, peer_context, server_context

ALICE = Identity("user", "alice")


def make_site(folder: Path) -> Site:
    return create_site(folder, Cluster.regular(1, 2), local_replicas(3), users=["alice"])


@pytest.fixture
def site(tmp_path: Path) -> Site:
    return make_site(tmp_path / "site")


def shake_hands(client: ssl.SSLContext, server: ssl.SSLContext) -> Identity | None:
    """Whom the server takes the client for."""
    up, down = ssl.MemoryBIO(), ssl.MemoryBIO()
    ends = client.wrap_bio(down, up), server.wrap_bio(up, down, server_side=True)
    for end in ends * 3:
        with contextlib.suppress(ssl.SSLWantReadError):
            end.do_handshake()
    return identity_of(ends[1].getpeercert())


def anonymous(site: Site) -> ssl.SSLContext:
    context = ssl.create_default_context(cafile=site.ca_file)
    context.check_hostname = False
    return context


def test_a_new_site_loads_and_is_never_overwritten(site: Site) -> None:
    assert load_site(site.folder) == site
    assert site.person() == Identity("operator", "admin")
    assert site.person("alice") == ALICE
    with pytest.raises(BadFile):
        make_site(site.folder)


@pytest.mark.parametrize("host", ["bank.example", "192.0.2.7", "2001:db8::7"])
def test_a_browser_takes_the_site_s_word_for_its_replicas_alone(site: Site, host: str) -> None:
    def browse(authority: bytes) -> None:
        browser = ssl.create_default_context(cadata=authority.decode())
        browser.check_hostname = False
        shake_hands(browser, server_context(site, 0, browsers=True))

    browse(imported := site.browser_ca_file.read_bytes())
    moved = structs.replace(site, replicas=(structs.replace(site.replicas[0], host=host),))
    issue(moved, [Identity.replica(0)])
    with pytest.raises(ssl.SSLCertVerificationError, match="permitted subtree"):
        browse(imported)
    browse(site.browser_ca_file.read_bytes())


def test_only_the_owner_can_read_a_secret(site: Site) -> None:
    secrets = [*site.credentials_folder.iterdir(), *(site.folder / "authority").iterdir()]
    assert {file.stat().st_mode & 0o777 for file in secrets} == {0o600}


@pytest.mark.parametrize("identity", [ALICE, Identity.server(1)])
def test_a_replica_learns_who_is_calling(site: Site, identity: Identity) -> None:
    assert shake_hands(client_context(site, identity), server_context(site, 0)) == identity


def test_only_replicas_get_through_the_peers_port(site: Site) -> None:
    replica = Identity.replica(2)
    assert shake_hands(client_context(site, replica), peer_context(site, 0)) == replica
    for other in ALICE, Identity.server(1):
        with pytest.raises(ssl.SSLError):
            shake_hands(client_context(site, other), peer_context(site, 0))


def test_only_the_browsers_port_lets_in_a_client_with_no_certificate(site: Site) -> None:
    assert shake_hands(anonymous(site), server_context(site, 0, browsers=True)) is None
    with pytest.raises(ssl.SSLError):
        shake_hands(anonymous(site), server_context(site, 0))


def test_another_sites_credentials_are_refused(site: Site, tmp_path: Path) -> None:
    stranger = anonymous(site)
    stranger.load_cert_chain(make_site(tmp_path / "other").credentials_file(ALICE))
    with pytest.raises(ssl.SSLError):
        shake_hands(stranger, server_context(site, 0, browsers=True))


def test_expired_credentials_are_refused(site: Site) -> None:
    issue(site, [ALICE], days=-1)
    with pytest.raises(ssl.SSLError, match="expired"):
        shake_hands(client_context(site, ALICE), server_context(site, 0))


@pytest.mark.parametrize("impostor", [ALICE, Identity.server(0)])
def test_nobody_else_can_pose_as_a_replica(site: Site, impostor: Identity) -> None:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(site.credentials_file(impostor))
    with pytest.raises(ssl.SSLCertVerificationError):
        shake_hands(client_context(site, Identity.server(1)), context)


@pytest.mark.parametrize("text", ["user-../x", "user-", "server-01", "server-x", "root-0"])
def test_bad_identities(text: str) -> None:
    with pytest.raises(ValueError):
        Identity.parse(text)


def test_a_token_works_until_it_expires_and_cannot_be_changed(site: Site) -> None:
    authenticator, credential = Authenticator(site), Credential(ALICE, issued_ms=7, expires_s=100)
    token = authenticator.token_for(credential)
    assert authenticator.credential_in(token) == credential
    assert authenticator.admits(credential, now_s=99)
    assert not authenticator.admits(credential, now_s=100)
    for forged in (token.replace("user", "operator"), token.replace("~100", "~999"), "", "é~é"):
        assert authenticator.credential_in(forged) is None


def test_using_credentials_does_not_load_cryptography() -> None:
    modules = "hocket.site.tls, hocket.site.authenticator"
    program = f"import sys, {modules}; exit('cryptography' in sys.modules)"
    subprocess.run([sys.executable, "-c", program], check=True)
