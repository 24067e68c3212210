"""The trial claims only what it has shown."""

import os
import sysconfig
import time
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from hocket.cli.main import run
from hocket.guest import pair
from hocket.guest.pair import ALONE, PLACED, TIMED, UNTIMED, Arm, Loop, choose
from hocket.guest.report import Report
from hocket.lab.lab import Lab, lab_cluster
from hocket.model.api import FINISHED
from hocket.model.calendar_api import NewReservation
from hocket.model.errors import HocketError


def arm(name, rounds_ms, racks=(2, 2), is_timed=False):
    return Arm(name, [*racks], [[Loop(1, 100, 1e6, ms, 50, 0, is_timed)] for ms in rounds_ms])


def text(*arms, gpu=""):
    software = {"torch": "2.9", "gpu": gpu, "nccl": "2.28"}
    return Report("", software, arms=[arm(ALONE, [200] * 3), *arms]).text()


def test_a_difference_must_hold_in_every_round():
    untimed, placed = arm(UNTIMED, [300, 310, 290]), arm(PLACED, [150] * 3, (1, 1))
    clear = text(untimed, arm(TIMED, [200, 210, 190], is_timed=True), placed)
    assert "Timed, they ran **1.50 times as fast**" in clear
    assert "Placed by Hocket, they ran **2.00 times as fast**" in clear
    noisy = text(untimed, arm(TIMED, [200, 210, 295], is_timed=True))
    assert "Timed, they ran no faster or slower" in noisy
    assert "Timed, they ran **0.75" in text(untimed, arm(TIMED, [400] * 3, is_timed=True))


def test_luck_is_not_credited_to_what_was_not_tried():
    report = text(arm(UNTIMED, [300] * 3), arm(TIMED, [200] * 3), arm(PLACED, [200] * 3))
    assert "Timing was not tried" in report
    assert "Placing was not tried" in report


def test_it_says_whether_a_gpu_was_used():
    assert "No GPU was used" in text()
    assert "No GPU" not in text(gpu="H100")


@pytest.mark.parametrize(
    ("racks", "chosen"),
    [("0", "0"), ("001", "001"), ("00001", "0001"), ("0101", "0011"), ("2001110", "0011")],
)
def test_it_chooses_servers_on_which_jobs_can_share_a_link(racks, chosen):
    servers = [SimpleNamespace(rack=rack) for rack in racks]
    assert "".join(server.rack for server in choose(servers)) == chosen


def test_with_no_site_it_leaves_no_report(tmp_path, capfd):
    assert run(["trial", "--wait=0", f"--site={tmp_path}", f"--report={tmp_path}/report"]) == 1
    assert "no trial was run" in capfd.readouterr().err
    assert not (tmp_path / "report").exists()


def test_its_jobs_start_in_a_short_allocation_and_a_crash_still_ends_it(tmp_path, monkeypatch):
    once = f"if not os.path.exists(ran := '{tmp_path}/ran'): os.mkdir(ran); sys.exit('no luck')"
    (script := tmp_path / "job.py").write_text(f"import os, sys\n{once}\nprint('trial: []')")
    monkeypatch.setattr(pair, "SCRIPT", script)
    with (
        Lab(lab_cluster(1, 1), tmp_path / "site", loopback=True, replicas=1) as lab,
        lab.client() as client,
    ):
        trial = pair.Pair(client, client.pools()[0], 8, print)
        end = NewReservation("end", time.time() + 400, None, 9000, "server0", maintenance=True)
        client.reserve(replace(end, ends_allocation=True))
        with pytest.raises(HocketError, match="failed: no luck"):
            trial.probe()


@pytest.mark.slow
def test_real_jobs_run_scattered_and_then_placed(tmp_path, monkeypatch):
    pytest.importorskip("torch")

    def no_tap(*_):
        raise HocketError("it is tested elsewhere")

    monkeypatch.setattr("hocket.cli.tap_trial.run_trial", no_tap)
    for name in "ROUNDS", "WARM_LOOPS", "SETTLING_LOOPS", "LEAST_LOOPS":
        monkeypatch.setattr(pair, name, 1)
    monkeypatch.setenv("PATH", sysconfig.get_path("scripts"), prepend=os.pathsep)
    report = tmp_path / "report"
    with Lab(lab_cluster(2, 2), tmp_path / "site", loopback=True, replicas=1) as lab:
        assert run(["trial", "--seconds=1", f"--site={lab.folder}", f"--report={report}"]) == 1
        with lab.client() as client:
            assert [job.state in FINISHED for job in client.jobs().jobs] == [True] * 6
    written = report.read_text()
    assert "showed nothing: it is tested elsewhere" in written
    assert "ended early" not in written
    for row in f"| {ALONE} | 2 |", f"| {UNTIMED} | 2, 2 |", f"| {TIMED} | 2, 2 |", f"| {PLACED} |":
        assert row in written
