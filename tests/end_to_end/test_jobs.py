"""Jobs on one running lab, through the command line. Each test leaves the cluster empty."""

import os
import signal
from collections.abc import Iterator
from pathlib import Path

import psutil
import pytest

from tests.end_to_end.terminal import Terminal
from tests.waiting import eventually

PROFILE = "--comm-fraction 0.4 --gbps 0.02 --iteration-ms"


@pytest.fixture(scope="module")
def lab(namespaces: None, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Terminal]:
    terminal = Terminal(tmp_path_factory.mktemp("lab"))
    terminal.run("up --detach --racks 3 --servers-per-rack 2 --spines 1 --link-mbps 20")
    processes = terminal.lab_processes()
    yield terminal
    terminal.run("down")
    terminal.await_nothing_left_of(processes)


@pytest.fixture
def hocket(lab: Terminal) -> Iterator[Terminal]:
    yield lab
    if active := [job["job"] for job in lab.json("jobs")]:
        lab.run("cancel", *active)
        eventually(lambda: not lab.json("jobs"))


def test_a_job_runs_on_every_accelerator_and_keeps_its_logs(hocket: Terminal) -> None:
    job = hocket.script("-n 16", "echo $RANK of $WORLD_SIZE on $CUDA_VISIBLE_DEVICES")
    hocket.run(f"wait {job}")
    for server in (0, 1):
        lines = hocket.run(f"logs {job} --node-rank {server}").splitlines()
        assert len(lines) == 8
        for rank in range(8 * server, 8 * server + 8):
            assert any(line.endswith(f"{rank} of 16 on 0,1,2,3,4,5,6,7") for line in lines)
    assert hocket.json(f"status {job}")["state"] == "succeeded"


def test_a_job_that_sends_across_racks_is_followed_to_its_end(hocket: Terminal) -> None:
    job = f"hocket-emulate --loops 3 --pattern all_to_all {PROFILE} 100"
    assert "loop 3: " in hocket.run(
        f"submit -n 32 --mesh ep=32 --process-per server --follow -- {job}"
    )


def test_a_key_makes_one_job(hocket: Terminal, tmp_path: Path) -> None:
    script = f"echo ran >> {tmp_path}/runs"
    job = hocket.script("--key once", script)
    hocket.run(f"wait {job}")
    assert hocket.script("--key once", script) == job
    assert hocket.attempt("submit --key once -- true").returncode != 0
    assert (tmp_path / "runs").read_text() == "ran\n"


@pytest.mark.parametrize(
    "options",
    [
        "-n 56",
        "-n 12",
        "-n 16 --pattern grid --stages 3",
        "-n -1",
        "-n 0 --servers 56",
        "-n 16 --mesh tp=8,pp=4",
        "--mesh 8x4",
    ],
)
def test_an_impossible_job_is_refused_in_a_line(hocket: Terminal, options: str) -> None:
    before = hocket.json("jobs --all")
    result = hocket.attempt(f"submit {options} -- true")
    assert result.returncode != 0
    assert result.stderr.startswith("hocket: ")
    assert result.stderr.count("\n") == 1
    assert hocket.json("jobs --all") == before


def test_a_cancel_ends_a_jobs_children_and_lets_the_next_job_in(hocket: Terminal) -> None:
    first = hocket.script("-n 48 --process-per server", "setsid sleep 600 & echo $!; wait")
    child = int(eventually(lambda: hocket.run(f"logs {first}")))
    second = hocket.script("-n 8 --process-per server", f"! kill -0 {child}")
    assert hocket.json(f"status {second}")["state"] == "queued"
    hocket.run(f"cancel {first}")
    hocket.run(f"wait {second}")
    assert hocket.attempt(f"wait {first}").returncode != 0
    assert hocket.json(f"status {first}")["state"] == "cancelled"


def test_a_failing_rank_stops_the_others(hocket: Terminal, tmp_path: Path) -> None:
    pid = tmp_path / "pid"
    script = (
        f"if [ $RANK = 0 ]; then echo $$ > {pid}; exec sleep 600; fi; "
        f"until [ -s {pid} ]; do sleep 0.1; done; echo out of memory; exit 7"
    )
    job = hocket.script("-n 16 --process-per server", script)
    assert hocket.attempt(f"wait {job}").returncode == 7
    assert not psutil.pid_exists(int(pid.read_text()))
    assert hocket.run(f"logs {job} --node-rank 1") == "out of memory"


def test_a_job_that_arrives_takes_turns_with_one_that_runs(hocket: Terminal) -> None:
    """The loops are long, or a busy machine's delays are learned, and turns may no longer pay."""
    first = hocket.emulate(3, f"{PROFILE} 4000")
    hocket.await_loops(first, 2)
    second = hocket.emulate(3, f"{PROFILE} 4100")
    hocket.await_loops(second, 1)

    def plans_obeyed(job: str) -> set[tuple[int, float, float]]:
        loops = (loop for record in hocket.records(job) for loop in record.loops)
        return {(loop.version, loop.period_ms, loop.shift_ms) for loop in loops}

    def bursts_are_kept_apart() -> bool:
        return any(
            period_ms == other_ms >= 4100
            and 1600 <= (other_shift_ms - shift_ms) % period_ms <= period_ms - 1640
            for _, period_ms, shift_ms in plans_obeyed(first)
            for _, other_ms, other_shift_ms in plans_obeyed(second)
        )

    eventually(bursts_are_kept_apart)
    for job in (first, second):
        loops = [loop for record in hocket.records(job) for loop in record.loops]
        plans = {(loop.version, loop.planned_period_ms, loop.shift_ms) for loop in loops}
        assert len(plans) == len({version for version, _, _ in plans})
        assert all(loop.period_ms in (0, loop.planned_period_ms) for loop in loops)
        assert [record.exited for record in hocket.records(job)] == [None] * 3


def test_a_wrong_profile_is_learned(hocket: Terminal) -> None:
    wrong = "--comm-fraction 0.1 --gbps 0.002 --iteration-ms 5000"
    job = hocket.emulate(3, f"{PROFILE} 200", declared=wrong)

    def learned() -> bool:
        profile = hocket.json(f"status {job}")["profile"]
        return bool(profile["iteration_ms"] < 1000 and profile["gbps"] > 0.005)

    eventually(learned)


def test_jobs_run_on_when_the_leader_is_killed(hocket: Terminal) -> None:
    job = hocket.emulate(3, f"{PROFILE} 100")
    hocket.await_loops(job, 2)
    before = hocket.json("cluster")
    leader = [replica["leader"] for replica in before["replicas"]].index(True)
    os.kill(int((hocket.site / f"nodes/replica{leader}/pid").read_text()), signal.SIGKILL)

    hocket.run("wait", hocket.script("-n 1", "true"))
    assert hocket.json("cluster")["epoch"] > before["epoch"]
    hocket.await_loops(job, 2)
    assert [record.exited for record in hocket.records(job)] == [None] * 3
    assert hocket.json(f"status {job}")["state"] == "running"
    eventually(lambda: all(replica["reachable"] for replica in hocket.json("cluster")["replicas"]))
