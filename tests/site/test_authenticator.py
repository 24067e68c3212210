import time
from pathlib import Path

import pytest

from hocket.model.cluster import Cluster
from hocket.site import authenticator
from hocket.site.authority import issue
from hocket.site.create import create_site, local_replicas
from hocket.site.identity import Credential, Identity


def test_a_revocation_outlasts_a_file_that_is_half_copied(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(authenticator, "REREAD_S", -1.0)
    site = create_site(tmp_path / "site", Cluster.regular(1, 1), local_replicas(1))
    bob, entrance = Credential(Identity("user", "bob"), 0, 2**40), authenticator.Authenticator(site)
    assert entrance.admits(bob, time.time())
    authenticator.revoke(site, [bob.identity])
    assert not entrance.admits(bob, time.time())
    site.revoked_file.write_text("")
    assert not entrance.admits(bob, time.time())


def test_the_file_that_names_a_person_may_come_from_notepad(tmp_path, monkeypatch) -> None:
    monkeypatch.delenv("HOCKET_USER", raising=False)
    site = create_site(tmp_path / "site", Cluster.regular(1, 1), local_replicas(1))
    issue(site, [bob := Identity("user", "bob")])
    site.person_file.write_bytes(b"\xef\xbb\xbfbob\r\n")
    assert site.person() == bob
