"""A revocation outlives old disks, restarts, restores and other revocations."""

import re
import shutil
import time
from pathlib import Path

import pytest

from hocket.cli.main import run
from hocket.model import api, routes
from hocket.model.spec import JobSpec
from hocket.scheduler.core.state import commands, snapshot
from hocket.site.authenticator import read_revoked, revoke
from hocket.site.authority import issue
from hocket.site.create import export_site
from hocket.site.identity import Identity
from hocket.store.gateway import OutcomeUnknown
from tests.scheduler.core.driver import Driver
from tests.scheduler.invariants import loaded
from tests.scheduler.served import Served, request
from tests.waiting import eventually

ALICE, BOB = Identity("user", "alice"), Identity("user", "bob")


def answer_to(served: Served, who: Identity, path: str = routes.JOBS.path) -> int:
    return request(served.http(who), "GET", path)[0]


def hocket(served: Served, line: str) -> int:
    return run([*line.split(), "--site", str(served.site.folder)])


def test_a_replica_with_an_old_disk_does_not_serve_the_revoked(tmp_path: Path) -> None:
    with Served(tmp_path, 1) as served:
        revoke(served.site, [BOB])
        eventually(lambda: str(BOB) in served.store.truth.ledger.revoked_ms)
    served.site.revoked_file.unlink()
    with served.again() as served:
        assert (answer_to(served, BOB), answer_to(served, ALICE)) == (401, 200)


def test_a_job_is_held_by_the_credentials_that_submitted_it(tmp_path: Path) -> None:
    def submit() -> str:
        return served.client("bob").submit(JobSpec(("train",))).job

    with Served(tmp_path, 1) as served:
        old = submit()
        revoke(served.site, [BOB])
        issue(served.site, [BOB])
        new = submit()
        eventually(lambda: served.store.truth.jobs[old].holds == ("revocation",))
        assert served.store.truth.jobs[new].state == "queued"
        assert served.store.truth.jobs[new].credentials.at_ms > read_revoked(served.site)[str(BOB)]


def test_a_replica_serves_nobody_before_it_has_read_the_log(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def no_quorum(*_: object) -> None:
        raise OutcomeUnknown("no quorum")

    served = Served(tmp_path, 1)
    monkeypatch.setattr(served.store, "transact", no_quorum)
    monkeypatch.setattr(served, "_is_ready", lambda _: True)

    def answer() -> int | None:
        try:
            return answer_to(served, BOB, routes.WHOAMI.path)
        except OSError:
            return None

    with served:
        assert eventually(answer) == 503


def test_a_log_that_has_forgotten_a_revocation_is_told_again(tmp_path: Path) -> None:
    with Served(tmp_path, 1) as served:
        revoke(served.site, [BOB])
        ledger = served.store.truth.ledger
        eventually(lambda: ledger.revoked_ms)
    served.store = type(served.store)()
    with served.again() as served:
        assert eventually(lambda: served.store.truth.ledger.revoked_ms) == ledger.revoked_ms


def test_a_later_list_takes_nothing_from_an_earlier_one() -> None:
    site = Driver()
    site.do(commands.Revoke({"user-bob": 9}), commands.Revoke({"user-bob": 5, "user-eve": 7}))
    assert loaded(snapshot.encode(site.state)).ledger.revoked_ms == {"user-bob": 9, "user-eve": 7}


def test_only_the_folder_with_the_whole_list_can_revoke(tmp_path: Path) -> None:
    site = Served(tmp_path / "site", 1).site
    carols = export_site(site, Identity("operator", "admin"), tmp_path / "carol")
    shutil.copy(site.credentials_file(BOB), carols.credentials_folder)
    assert run(["revoke", "user", "bob", "--site", str(carols.folder)]) == 1
    assert not carols.revoked_file.exists()


@pytest.mark.parametrize("whom", ["user admin", "user bob bbo", "operator bob", "server 900"])
def test_a_revocation_that_names_nobody_is_refused(tmp_path: Path, whom: str) -> None:
    served = Served(tmp_path, 1)
    assert hocket(served, f"revoke {whom}") == 1
    assert not read_revoked(served.site)


def test_a_servers_name_means_the_server_that_has_it_now(tmp_path: Path) -> None:
    with Served(tmp_path, 1) as served:
        admin = served.client()
        name, count = admin.servers()[1].name, len(admin.servers())
        admin.call(routes.DRAIN, api.Reason("broken"), server=name)
        assert hocket(served, f"server remove {name}") == 0
        assert hocket(served, f"server add {name} --rack 0") == 0
        assert hocket(served, f"issue server {count}") == 0
        assert hocket(served, f"revoke server {name}") == 0
        assert list(read_revoked(served.site)) == [f"server-{count}"]


def test_so_it_does_when_credentials_are_issued(tmp_path: Path) -> None:
    with Served(tmp_path, 1) as served:
        admin = served.client()
        name, count = admin.servers()[1].name, len(admin.servers())
        admin.call(routes.DRAIN, api.Reason("broken"), server=name)
        assert hocket(served, f"server remove {name}") == 0
        assert hocket(served, f"server add {name} --rack 0") == 0
        assert hocket(served, f"issue server {name}") == 0
        assert served.site.credentials_file(Identity.server(count)).exists()


def test_a_revocation_by_a_clock_that_was_ahead_shuts_nobody_out_for_good(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    with Served(tmp_path, 1) as served:
        with monkeypatch.context() as clock:
            clock.setattr(time, "time_ns", lambda: 4 * 10**18)
            revoke(served.site, [BOB])
        eventually(lambda: answer_to(served, BOB) == 401)
        issue(served.site, [BOB])
        assert answer_to(served, BOB) == 200
        revoke(served.site, [BOB])
        eventually(lambda: answer_to(served, BOB) == 401)


def test_a_replica_that_has_not_read_the_log_tells_no_more_than_it_would_a_stranger(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def no_quorum(*_: object) -> None:
        raise OutcomeUnknown("no quorum")

    served = Served(tmp_path, 1)
    monkeypatch.setattr(served.store, "transact", no_quorum)
    monkeypatch.setattr(served, "_is_ready", lambda _: True)

    def answer() -> bytes | None:
        try:
            return request(served.http(BOB), "GET", "/metrics")[1]
        except OSError:
            return None

    with served:
        metrics = eventually(answer)
        assert request(served.http(BOB), "GET", "/openapi.json")[0] == 503
        assert request(served.http(None), "GET", "/readyz")[0] == 503
    assert re.findall(rb"(?m)^[^#\n].*", metrics) == [b"hocket_ready 0.0"]
