"""`hocket issue` does not guess a server's number while a scheduler could say it."""

from pathlib import Path

from hocket.cli.main import run
from hocket.site.authenticator import revoke
from hocket.site.identity import Identity
from tests.scheduler.served import CLUSTER, Served


def test_not_even_if_that_refuses_the_operator(tmp_path: Path) -> None:
    served = Served(tmp_path / "site", replicas=1)
    revoke(served.site, [Identity("operator", "admin")])
    with served:
        assert run(["issue", "server", CLUSTER.server_name(0), f"--site={served.site.folder}"])
