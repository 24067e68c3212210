"""An operator's own credentials have expired, so no member would answer."""

from hocket.cli.main import run
from hocket.model.cluster import Cluster
from hocket.site.authority import issue
from hocket.site.create import create_site, local_replicas
from hocket.site.identity import Identity


def test_the_status_names_them_and_blames_no_replica(tmp_path, capsys):
    site = create_site(tmp_path, Cluster.regular(1, 1), local_replicas(1))
    issue(site, [Identity.replica(0)], days=0)
    assert run(["store", "status", f"--site={site.folder}"]) == 1
    assert "has expired" in capsys.readouterr().err
