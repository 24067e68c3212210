import time

from msgspec.structs import replace

from hocket.cli import doctor
from hocket.client import Client
from hocket.model.cluster import Cluster
from hocket.site.authenticator import revoke
from hocket.site.authority import issue
from hocket.site.create import create_site, local_replicas
from hocket.site.identity import Identity
from tests.scheduler.served import Served

BEN, EVE = Identity("user", "ben"), Identity("user", "eve")


def test_expired_credentials_hide_no_warning_and_revoked_ones_need_no_renewal(tmp_path):
    site = create_site(tmp_path / "site", Cluster.regular(1, 1), local_replicas(1))
    issue(site, [BEN, EVE], days=0)
    issue(site, [Identity.server(0)], days=2)
    revoke(site, [BEN])
    found = {each.level: each.what for each in doctor._credentials(site)}
    assert "user-eve" in found["problem"]
    assert "server-0" in found["warning"]
    revoke(site, [EVE])
    assert [each.level for each in doctor._credentials(site)] == ["warning"]


def test_a_server_that_missed_its_new_credentials_is_named(tmp_path, monkeypatch):
    with Served(tmp_path / "site", replicas=1) as served:
        server = served.client().servers()[0]
        machine = replace(server.machine, credentials_end_s=int(time.time()) + 86_400)
        monkeypatch.setattr(Client, "servers", lambda _: [replace(server, machine=machine)])
        (found,) = (it for it in doctor._cluster(served.site) if it.check == "credentials")
    assert found.level == "warning"
    assert server.name in found.what
