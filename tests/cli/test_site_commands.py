import json
import time
from datetime import UTC, datetime, timedelta
from pathlib import Path
from unittest.mock import patch

import pytest

from hocket.cli.main import run
from hocket.site import config
from hocket.site.authenticator import read_revoked
from hocket.site.authority import issued_ms
from hocket.site.cluster_file import load_cluster
from hocket.site.config import load_site
from hocket.site.identity import Identity

TOPOLOGY = """\
# Three leaves; the last has lost its cable to spine b.
SwitchName=leaf1 Nodes=gpu[01-03]
switchname=leaf2 Nodes=gpu[04-05],\\
login LinkSpeed=900
SwitchName=leaf3 Nodes=gpu06,gpu01
SwitchName=a Switches=leaf[1-3]
SwitchName=b Switches=leaf[1-2]
"""

Output = pytest.CaptureFixture[str]


def hocket(line: str) -> int:
    return run(line.split())


def files_in(folder: Path) -> set[str]:
    return {file.name for file in folder.rglob("*") if file.is_file()}


@pytest.fixture(autouse=True)
def in_a_new_site(tmp_path: Path, monkeypatch: pytest.MonkeyPatch, capsys: Output) -> None:
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("HOCKET_SITE", "site")
    Path("topology.conf").write_text(TOPOLOGY)
    assert hocket("import-topology topology.conf --link-gbps 200") == 0
    Path("cluster.toml").write_text(capsys.readouterr().out)
    assert hocket("init --cluster cluster.toml --replicas 127.0.0.[1-3]") == 0


def test_the_site_has_slurms_topology_and_no_leave_to_empty_its_store() -> None:
    site = load_site(Path("site"))
    cluster = load_cluster(site.cluster_file)
    assert cluster.server_names == ("gpu01", "gpu02", "gpu03", "gpu04", "gpu05", "login", "gpu06")
    assert cluster.rack_of == (0, 0, 0, 1, 1, 1, 2)
    assert cluster.link_gbps == (200,) * 10 + (0, 0)
    assert not site.new_store_file.exists()


def test_rails_and_switches_that_are_left_out_are_named(capsys: Output) -> None:
    Path("rails.conf").write_text(
        "".join(
            f"SwitchName=a{rail} Nodes=gpu[1-4]\nSwitchName=b{rail} Nodes=gpu[5-8]\n"
            f"SwitchName=spine{rail} Switches=a{rail},b{rail}\n"
            for rail in range(2)
        )
    )
    capsys.readouterr()
    assert hocket("import-topology rails.conf --link-gbps 200") == 0
    rails, switches = capsys.readouterr().err.splitlines()
    assert "8 servers under several switches" in rails
    assert switches == "Left out 3 of 6 switches: a1, b1 and spine1."


def test_each_folder_holds_only_its_own_secrets() -> None:
    for whom in ("user alice", "server gpu[04-05] 900", "replica 1"):
        assert hocket(f"issue {whom} --out out") == 0
    public = {"site.toml", "ca.pem"}
    assert files_in(Path("out/user-alice")) == public | {"user-alice.pem", "browser-ca.pem"}
    assert load_site(Path("out/user-alice")).person() == Identity("user", "alice")
    for number in (3, 4, 900):
        assert files_in(Path(f"out/server-{number}")) == public | {f"server-{number}.pem"}
    assert files_in(Path("out/replica-1")) == public | {
        *("cluster.toml", "callers-ca.pem", "store-ca.pem", "stays.toml"),
        *("replica-1.pem", "store-1.pem", "tokens.key"),
    }
    assert hocket("issue operator alice --site out/user-alice") == 1


@pytest.mark.parametrize(
    ("line", "words"),
    [
        ("init --cluster cluster.toml --replicas a,b,c", "a site is here already"),
        ("init --cluster cluster.toml --replicas a,b --site two", "3 or 5"),
        ("issue user ../x", "not a valid name"),
        ("issue server gpu99", "no server 'gpu99'"),
        ("issue replica 3", "no replica 3"),
        ("import-topology cluster.toml --link-gbps 1", "cluster.toml:1: '[cluster]' is not"),
        ("store create", "start every replica first"),
        ("store vouch --yes", "needs most replicas"),
        ("store recover --yes", "does not answer"),
        ("store backup file", "no leader"),
        ("store backup nowhere/file", "no folder nowhere"),
    ],
)
def test_mistakes_get_one_line(line: str, words: str, capsys: Output) -> None:
    capsys.readouterr()
    assert hocket(line) == 1
    (complaint,) = capsys.readouterr().err.splitlines()
    assert words in complaint


def test_the_doctor_finds_an_exposed_key_an_expiry_and_a_missing_store(capsys: Output) -> None:
    assert hocket("issue replica 0 --days 3 --out out") == 0
    Path("out/replica-0/credentials/tokens.key").chmod(0o644)
    capsys.readouterr()
    assert hocket("doctor --json --site out/replica-0") == 1
    findings = {f["what"]: f["level"] for f in json.loads(capsys.readouterr().out)}
    for words, level in [
        ("chmod 600", "problem"),
        ("expires in 3 days", "warning"),
        ("start `hocket scheduler` there", "problem"),
    ]:
        assert any(words in what and found == level for what, found in findings.items())


def test_the_doctor_does_not_pass_a_site_whose_store_it_could_not_check(capsys: Output) -> None:
    assert hocket("issue server 0 --out out") == 0
    assert hocket("doctor --site out/server-0") == 3
    assert "not the whole check, without the store and cluster" in capsys.readouterr().err


def test_the_doctor_finds_the_machines_site_and_is_not_content_without_one(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, capsys: Output
) -> None:
    def levels() -> dict[str, str]:
        capsys.readouterr()
        assert hocket("doctor --json") == 1
        return {found["check"]: found["level"] for found in json.loads(capsys.readouterr().out)}

    assert hocket("issue replica 0 --out out") == 0
    monkeypatch.delenv("HOCKET_SITE")
    monkeypatch.setenv("HOME", str(tmp_path))
    monkeypatch.setattr(config, "MACHINE_SITE", tmp_path / "nowhere")
    assert levels()["site"] == "problem"
    monkeypatch.setattr(config, "MACHINE_SITE", tmp_path / "out" / "replica-0")
    assert levels().items() >= {("store", "problem"), ("cluster", "skipped")}


@pytest.mark.parametrize("is_renewed", [False, True])
def test_a_revocation_voids_what_was_issued_by_a_fast_clock(is_renewed: bool) -> None:
    site, eve = load_site(Path("site")), Identity.parse("operator-eve")
    with patch("hocket.site.authority.datetime") as clock:
        clock.now.return_value = datetime.now(UTC) + timedelta(minutes=10)
        assert hocket("issue operator eve") == 0
    stolen_ms = issued_ms(site.credentials_file(eve))
    assert stolen_ms > 1000 * (time.time() + 500)
    assert not is_renewed or hocket("issue operator eve") == 0
    assert hocket("revoke operator eve") == 0
    assert read_revoked(site)[str(eve)] >= stolen_ms
