"""`hocket issue` does not guess a server's number while a scheduler could say it."""

from pathlib import Path
from unittest.mock import AsyncMock

import pytest

from hocket.cli.main import run
from hocket.scheduler.core.state.commands import Refused
from hocket.scheduler.replica import Replica
from hocket.site.authenticator import revoke
from hocket.site.cluster_file import format_cluster
from hocket.site.create import local_replicas
from hocket.site.identity import Identity
from tests.scheduler.served import CLUSTER, Served


def test_not_even_if_that_refuses_the_operator(tmp_path: Path) -> None:
    served = Served(tmp_path / "site", replicas=1)
    revoke(served.site, [Identity("operator", "admin")])
    with served:
        assert run(["issue", "server", CLUSTER.server_name(0), f"--site={served.site.folder}"])


def test_nor_if_it_only_cannot_answer_now(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    with Served(tmp_path / "site", replicas=1) as served:
        refusal = Refused("unavailable", "there is no leader")
        monkeypatch.setattr(Replica, "read", AsyncMock(side_effect=refusal))
        assert run(["issue", "server", CLUSTER.server_name(0), f"--site={served.site.folder}"])


def test_nor_if_every_replica_of_a_site_that_has_run_is_down(tmp_path: Path) -> None:
    with Served(tmp_path / "site", replicas=1) as served:
        pass
    assert run(["issue", "server", CLUSTER.server_name(0), f"--site={served.site.folder}"])


def test_nor_if_the_folder_does_not_say_who_asks(tmp_path: Path) -> None:
    with Served(tmp_path / "site", replicas=1) as served:
        served.site.person_file.unlink()  # as in a folder of the first release
        assert run(["issue", "server", CLUSTER.server_name(0), f"--site={served.site.folder}"])


def test_a_new_site_s_servers_can_be_named_once(tmp_path: Path, capsys) -> None:
    (tmp_path / "cluster.toml").write_text(format_cluster(CLUSTER))
    site, settings = f"--site={tmp_path}/site", tmp_path / "site/site.toml"
    assert not run(["init", f"--cluster={tmp_path}/cluster.toml", "--replicas=127.0.0.1", site])
    settings.write_text(settings.read_text().replace("7460", str(local_replicas(1)[0].api_port)))
    assert not run(["issue", "server", "0", site])
    assert not run(["issue", "server", CLUSTER.server_name(1), site])
    assert "server-1.pem" in capsys.readouterr().out
    assert run(["issue", "server", CLUSTER.server_name(1), site])
    assert "give servers' numbers" in capsys.readouterr().err
