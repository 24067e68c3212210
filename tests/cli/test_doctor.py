"""What `hocket doctor` finds on a replica's machine."""

import json
from pathlib import Path
from unittest import mock

import pytest

from hocket.cli import doctor
from hocket.cli.main import run
from hocket.model.api import ServerView
from hocket.scheduler import service
from hocket.scheduler.core.state.state import State
from hocket.scheduler.replica import Replica
from hocket.site.power import Power
from tests.scheduler.served import Served
from tests.waiting import eventually


def test_it_finds_a_replica_that_does_not_serve(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, capsys: pytest.CaptureFixture[str]
) -> None:
    for check in "_store", "_cluster":
        monkeypatch.setattr(doctor, check, lambda _: iter(()))
    served = Served(tmp_path / "site", replicas=1)

    def levels() -> list[str]:
        capsys.readouterr()
        run(["doctor", f"--site={served.site.folder}", "--json"])
        findings = json.loads(capsys.readouterr().out)
        return [each["level"] for each in findings if each["check"] == "replica"]

    assert levels() == ["problem"]
    with served:
        eventually(lambda: levels() == ["ok"])
        with monkeypatch.context() as patch:
            patch.setattr(Replica, "ready", False)
            assert levels() == ["problem"]


def test_it_names_a_server_that_holds_everything_up_since_a_restore(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    with Served(tmp_path / "site", replicas=1) as served:
        monkeypatch.setattr(State, "unheard_server", lambda _: "server 7, which the backup lacks")
        problems = [it.what for it in doctor._cluster(served.site) if it.level != "ok"]
    assert any("server 7" in each for each in problems)


def test_it_says_what_to_do_about_servers_that_have_not_reported_since_a_restore() -> None:
    def server(number, state, unreported):
        return ServerView(
            number, f"gpu{number}", 0, state, "", 0, [], 0, None, unreported=unreported
        )

    servers = [server(0, "silent", True), server(1, "fenced", True), server(2, "fenced", False)]
    (waiting,) = doctor._silent(servers)
    assert "in turns" in waiting.what and "switch them off" not in waiting.what
    (fenced,) = doctor._fenced_witnesses(mock.Mock(jobs={"held": 1}), servers)
    assert fenced.level == "problem" and "`hocket server remove`" in fenced.what
    assert "gpu1" in fenced.what and "gpu2" not in fenced.what


def test_a_leader_that_lacks_the_others_power_command_is_named(tmp_path: Path) -> None:
    served, power = Served(tmp_path / "site", replicas=3), Power(("true",), silent_s=3600)
    with mock.patch.object(service, "load_power", side_effect=[None, power, None]), served:

        def is_named() -> bool:
            found = [it.what for it in doctor._cluster(served.site) if it.check == "fencing"]
            return any("replica-0 and replica-2" in each for each in found)

        eventually(is_named)


def test_it_tries_the_power_command_on_the_servers_that_there_are_now(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(doctor, "POWER_SAMPLES", 1000)
    with Served(tmp_path / "site", replicas=1) as served:
        served.site.fencing_file.write_text("command = ['sh', '-c', '! grep -qx nodename=server0']")
        assert [found.level for found in doctor._fencing(served.site)] == ["problem"]
        assert run(["drain", "0", f"--site={served.site.folder}"]) == 0
        assert run(["server", "remove", "0", f"--site={served.site.folder}"]) == 0
        assert [found.level for found in doctor._fencing(served.site)] == ["ok"]
