"""Renewed credentials are copied over a replica's, whose key may have been rotated."""

import shutil

import pytest

from hocket.site.create import export_site
from hocket.site.identity import Identity
from tests.agent.rig import make_site
from tests.known_bugs import known_bug, the_bug

ONLY_THERE = known_bug("a renewal overwrites a key that was rotated only on the replicas")


@pytest.mark.parametrize("is_in_the_site_folder", [True, pytest.param(False, marks=ONLY_THERE)])
def test_a_renewal_keeps_a_rotated_key(tmp_path, is_in_the_site_folder):
    site, new = make_site(tmp_path / "site"), bytes(range(32))
    replica = export_site(site, Identity.replica(0), tmp_path / "replica")
    for each in [replica, *[site] * is_in_the_site_folder]:
        shutil.copy(each.token_key_file, each.token_key_file.with_name("former.key"))
        each.token_key_file.write_bytes(new)
    renewed = export_site(site, Identity.replica(0), tmp_path / "renewed")
    shutil.copytree(renewed.credentials_folder, replica.credentials_folder, dirs_exist_ok=True)
    with the_bug():
        assert new in replica.read_keys()
