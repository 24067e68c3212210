from pathlib import Path

from hocket.cli.doctor import _credentials
from hocket.model.cluster import Cluster
from hocket.site.create import create_site, local_replicas


def test_revocations_that_cannot_be_read_are_a_problem(tmp_path: Path) -> None:
    site = create_site(tmp_path / "site", Cluster.regular(1, 2), local_replicas(1))
    assert [finding.level for finding in _credentials(site)] == ["ok"]
    site.revoked_file.mkdir()
    assert any(it.level == "problem" and "revoked.toml" in it.what for it in _credentials(site))
