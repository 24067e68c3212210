"""A real agent's dealings with its replicas."""

import json
import shlex
import subprocess
from pathlib import Path

import pytest
from msgspec.structs import replace

from hocket.agent.clock import ClockError
from hocket.model.formats import Format
from hocket.model.messages import Peer
from hocket.model.plan import Pin, Plan
from tests.agent.launches import launch
from tests.agent.rig import AgentProcess, Scheduler
from tests.waiting import DEADLINE_S, eventually


def audits(agent: AgentProcess) -> list[tuple[str, int]]:
    lines = (agent.data / "audit.jsonl").read_text().split("\n")[:-1]
    return [(audit["verdict"], audit["epoch"]) for audit in map(json.loads, lines)]


def test_it_leaves_a_paused_replica_and_rejects_that_one_s_epoch(
    agent: AgentProcess, scheduler: Scheduler, tmp_path: Path
) -> None:
    deposed = replace(scheduler.desired, position=99, launches=(launch("1", f">{tmp_path}/ran"),))
    scheduler.paused.add(scheduler.replica)
    scheduler.desired = replace(scheduler.desired, epoch=2)
    eventually(lambda: scheduler.replica not in scheduler.paused and ("accept", 2) in audits(agent))

    scheduler.send(deposed)
    eventually(lambda: ("reject", 1) in audits(agent)[2:])
    scheduler.desire(launch("2"))
    scheduler.exit_of("2")
    assert not (tmp_path / "ran").exists()


def test_it_settles_on_one_replica_when_all_are_slow(
    unstarted: AgentProcess, scheduler: Scheduler
) -> None:
    scheduler.pong_after_s = 1.9
    unstarted.spawn()
    eventually(lambda: len(last := scheduler.pinged[-4:]) == 4 and len(set(last)) == 1)


def test_it_reports_its_clock_s_error(unstarted: AgentProcess, scheduler: Scheduler) -> None:
    scheduler.clock_ahead_s = 3600
    unstarted.start(scheduler)
    error_ms = eventually(lambda: scheduler.ping.clock_error_ms if scheduler.ping else None)
    assert error_ms == pytest.approx(-3_600_000, rel=0.01)


def test_the_quickest_round_trip_sets_the_estimate() -> None:
    error = ClockError()
    for round_trip_s, own_now_s in (0.5, 10.9), (0.002, 10.031), (0.1, 10.0):
        error.observe(round_trip_s, own_now_s, replica_now_s=10)
    assert error.estimate_ms == pytest.approx(29)


@pytest.mark.parametrize(("own_now_s", "proven_ms"), [(10.0, 0), (10.02, 0), (9.993, -7)])
def test_a_slow_trip_is_not_taken_for_a_wrong_clock(own_now_s: float, proven_ms: float) -> None:
    error = ClockError()
    error.observe(0.02, own_now_s, replica_now_s=10)
    assert error.estimate_ms == pytest.approx(proven_ms, abs=1e-6)


def test_the_route_hook_hears_each_change_until_it_takes_it(
    unstarted: AgentProcess, scheduler: Scheduler, tmp_path: Path
) -> None:
    heard = tmp_path / "routes"
    hook = f"[ -e {heard} ] && cat >>{heard} && exit; touch {heard}; exit 1"
    unstarted.start(scheduler, "--route-hook", shlex.join(["sh", "-c", hook]))
    peers = Peer(0, "a", 1), Peer(5, "b", 1), Peer(6, "c", 1)
    job = launch(
        "1", "sleep 600", peers=peers, plan=Plan(pins=(Pin(0, 5, (2, 0)), Pin(5, 6, (1,))))
    )
    scheduler.desire(job)
    eventually(lambda: heard.exists() and heard.read_text() == "5 b 2,0\n6 c none\n")
    scheduler.desire(job := replace(job, version=2, plan=Plan(pins=(Pin(0, 6, (0,)),))))
    eventually(lambda: heard.read_text().splitlines()[2:] == ["5 b none", "6 c 0"])
    scheduler.desire(replace(job, stop=True))
    eventually(lambda: heard.read_text().splitlines()[4:] == ["6 c none"])


def test_it_obeys_no_replica_of_another_release(
    unstarted: AgentProcess,
    scheduler: Scheduler,
    monkeypatch: pytest.MonkeyPatch,
    capfd: pytest.CaptureFixture[str],
) -> None:
    monkeypatch.setattr("tests.agent.rig.AGENT_PROTOCOL", Format(99, ""))
    unstarted.spawn()
    eventually(lambda: "replica's message has format version 99" in capfd.readouterr().err)
    assert scheduler.status is None


@pytest.mark.parametrize("folder", ["data", "runtime"])
def test_it_does_not_start_on_the_files_of_another_release(
    agent: AgentProcess, folder: str
) -> None:
    agent.kill()
    (mark,) = getattr(agent, folder).glob("format-*")
    mark.rename(mark.with_name("format-99"))
    (record := agent.data / "held" / "5").write_text("what this release cannot read")
    command = [*agent.command, "--single-user"]
    ended = subprocess.run(command, capture_output=True, text=True, timeout=DEADLINE_S)
    (complaint,) = ended.stderr.splitlines()
    assert ended.returncode == 1 and f"{mark.parent} has format version 99" in complaint
    assert record.exists()
