"""Renewed credentials are copied over a replica's, whose key may have been rotated."""

import shutil
from unittest.mock import MagicMock

import pytest

from hocket.cli import site as commands
from hocket.client.errors import Refused, Unavailable
from hocket.scheduler.core.state.sealing import Keys
from hocket.site.create import export_site
from hocket.site.identity import Identity
from tests.agent.rig import make_site
from tests.known_bugs import known_bug, the_bug

ONLY_THERE = known_bug("with the store down, nothing shows that only the replicas have a key")


@pytest.mark.parametrize("is_in_the_site_folder", [True, pytest.param(False, marks=ONLY_THERE)])
def test_a_renewal_keeps_a_rotated_key_while_the_store_is_down(tmp_path, is_in_the_site_folder):
    site, new = make_site(tmp_path / "site"), bytes(range(32))
    replica = export_site(site, Identity.replica(0), tmp_path / "replica")
    for each in [replica, *[site] * is_in_the_site_folder]:
        shutil.copy(each.token_key_file, each.token_key_file.with_name("former.key"))
        each.token_key_file.write_bytes(new)
    renewed = export_site(site, Identity.replica(0), tmp_path / "renewed")
    shutil.copytree(renewed.credentials_folder, replica.credentials_folder, dirs_exist_ok=True)
    with the_bug():
        assert new in replica.read_keys()


@pytest.mark.parametrize("is_present", [True, False])
def test_a_renewal_overwrites_no_key_that_only_the_replicas_have(tmp_path, monkeypatch, is_present):
    site, own = make_site(tmp_path / "site"), bytes(range(32))
    replica = export_site(site, Identity.replica(0), tmp_path / "replica")
    site.token_key_file.with_name("former.key").write_bytes(b"another")
    former = replica.token_key_file.with_name("former.key")
    former.write_bytes(replica.token_key_file.read_bytes() if is_present else own)
    if is_present:
        replica.token_key_file.write_bytes(own)
    before, client = replica.read_keys(), MagicMock()
    client.for_site().__enter__().cluster().keys = Keys(before).names
    monkeypatch.setattr(commands, "Client", client)
    monkeypatch.setattr(commands, "_is_listening", lambda _: True)
    commands.issue("replica", ["0"], tmp_path / "out", site=site.folder)
    renewed = tmp_path / "out/replica-0/credentials"
    shutil.copytree(renewed, replica.credentials_folder, dirs_exist_ok=True)
    assert replica.read_keys()[0] == before[0] and set(replica.read_keys()) >= set(before)
    assert (renewed / "tokens.key").exists() != is_present


@pytest.mark.parametrize(
    "error", [Refused("unauthenticated", "revoked"), Unavailable("unavailable", "no quorum")]
)
def test_a_renewal_that_is_turned_away_overwrites_no_key(tmp_path, monkeypatch, capsys, error):
    """But with no quorum, a new replica must still get all that it needs."""
    site, client = make_site(tmp_path / "site"), MagicMock()
    client.for_site.side_effect = error
    monkeypatch.setattr(commands, "Client", client)
    monkeypatch.setattr(commands, "_is_listening", lambda _: True)
    commands.issue("replica", ["0"], tmp_path / "out", site=site.folder)
    (key,) = (tmp_path / "out/replica-0/credentials").glob("*.key")
    assert (key.name == "tokens.key") == isinstance(error, Unavailable)
    assert str(error) in capsys.readouterr().err
