"""Jobs that are moved in the lab, through the command line."""

import re
import shutil
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest

from tests.end_to_end.terminal import Terminal
from tests.installed import needs
from tests.waiting import eventually

TRAIN = f"{sys.executable} {Path(__file__).parents[2]}/examples/train.py --width=32 --accumulate=1"
PAIR = "--accelerators 16 --process-per server --env OMP_NUM_THREADS=1"


@pytest.fixture(scope="module")
def hocket(namespaces: None, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Terminal]:
    terminal = Terminal(tmp_path_factory.mktemp("lab"))
    terminal.run("up --detach --racks 2 --servers-per-rack 2 --spines 1")
    yield terminal
    terminal.run("down")


def move(hocket: Terminal, job: str, attempt: int, progress: str) -> list[str]:
    """Drains the servers of an attempt once it has got going, and waits until it has left them."""
    eventually(lambda: progress in hocket.attempt(f"logs {job} --attempt {attempt}").stdout)
    servers = [task["server_name"] for task in hocket.json(f"status {job}")["tasks"]]
    hocket.run("drain --move", *servers)
    eventually(lambda: hocket.json(f"status {job}")["stops"][-1]["took_s"] is not None)
    return servers


@needs("torch")
def test_a_pytorch_job_that_is_moved_twice_ends_with_the_same_weights(
    hocket: Terminal, tmp_path: Path
) -> None:
    import torch

    moved, unmoved, steps = tmp_path / "moved", tmp_path / "unmoved", tmp_path / "steps"
    steps.write_text("1000000")
    job = hocket.script(
        f"{PAIR} --stoppable", f"{TRAIN} --checkpoint={moved} --steps=$(cat {steps})"
    )
    first, second = (move(hocket, job, attempt, "loss") for attempt in (1, 2))
    saved_at = re.findall(r"saved at step (\d+)", hocket.run(f"logs {job} --attempt 2"))
    steps.write_text(str(int(saved_at[0]) + 20))
    hocket.run("undrain", *first, *second)
    other = hocket.script(PAIR, f"{TRAIN} --checkpoint={unmoved} --steps=$(cat {steps})")
    hocket.run(f"wait {job} {other}")

    assert hocket.run(f"logs {job}").count("loss") == 20
    (_, weights, _), (_, expected, _) = torch.load(moved), torch.load(unmoved)
    assert weights and all(torch.equal(weights[name], expected[name]) for name in expected)
    status = hocket.json(f"status {job}")
    assert (status["attempt"], status["restarts_used"]) == (3, 0)


def test_an_emulated_job_is_moved_and_each_view_shows_the_stop(
    hocket: Terminal, tmp_path: Path
) -> None:
    before = sum(row["stops"] for row in hocket.json("usage")["rows"])
    emulate = f"hocket-emulate --loops=-1 --iteration-ms 20 --gbps 0.001 --checkpoint {tmp_path}/at"
    options = f"--stoppable --checkpoint {tmp_path}/at --signal USR1"
    job = hocket.run(f"submit {PAIR} {options} -- {emulate}")
    servers = move(hocket, job, 1, "loop")
    assert f"saved after {(tmp_path / 'at').read_text()} " in hocket.run(f"logs {job} --attempt 1")
    for view in "status", "why":
        shown = " ".join(hocket.run(f"{view} {job}").split())
        assert f"because {servers[0]} is being drained. It saved and left after" in shown
    assert sum(row["stops"] for row in hocket.json("usage")["rows"]) == before + 1
    assert "stops no jobs" in hocket.run("stops off")
    assert "have run for 5m" in hocket.run("stops on --min-run 5m")
    hocket.run("undrain", *servers)
    hocket.run(f"cancel {job}")


def test_the_planner_stops_a_stoppable_job_for_an_urgent_one_and_no_other(
    hocket: Terminal, tmp_path: Path
) -> None:
    hocket.run("stops on --min-run 0s")
    saves = f"trap 'touch {tmp_path}/at; exit 0' TERM; while :; do sleep 0.1; done"
    marks = "", f" --stoppable --trainer sh --checkpoint {tmp_path}/at"
    unmarked, stoppable = (hocket.script(PAIR + mark, saves) for mark in marks)
    eventually(lambda: [job["state"] for job in hocket.json("jobs")] == ["running"] * 2)
    urgent = hocket.script(f"{PAIR} --priority 1", "true")
    hocket.run(f"wait {urgent}")
    eventually(lambda: hocket.json(f"status {stoppable}")["attempt"] == 2)
    assert f"job {urgent} has a higher priority" in hocket.run(f"status {stoppable}")
    assert hocket.json(f"status {unmarked}")["attempt"] == 1
    hocket.run("cancel", unmarked, stoppable)


def test_a_save_to_a_full_disk_is_shown_as_failed_until_another_succeeds(
    hocket: Terminal, tmp_path: Path
) -> None:
    (draft := tmp_path / "at.new").symlink_to("/dev/full")
    emulate = f"hocket-emulate --loops=-1 --iteration-ms 20 --gbps 0.001 --checkpoint {tmp_path}/at"
    job = hocket.script(f"--stoppable --checkpoint {tmp_path}/at", f"{emulate} 2>&1 | tee log")

    def requeue(attempt: int) -> Any:
        eventually(lambda: "loop" in hocket.attempt(f"logs {job} --attempt {attempt}").stdout)
        hocket.run(f"requeue {job}")
        eventually(lambda: hocket.json(f"status {job}")["attempt"] > attempt)
        return hocket.json(f"status {job}")

    assert requeue(1)["failed_save"] == job
    for view in "status", "why":
        shown = " ".join(hocket.run(f"{view} {job}").split())
        assert "It failed to save" in shown and "No space left on device" in shown
    draft.unlink()
    status = requeue(2)
    assert (status["stops"][-1]["outcome"], status["failed_save"]) == ("saved", None)
    hocket.run(f"cancel {job}")


def test_a_job_is_requeued_at_its_time_limit_until_it_is_done(
    hocket: Terminal, tmp_path: Path
) -> None:
    saves = f"trap 'touch {tmp_path}/at; exit 0' TERM; while :; do sleep 0.1; done"
    options = f"--stoppable --checkpoint {tmp_path}/at --time-limit 1s --requeue-at-limit"
    options += " --trainer sh"
    job = hocket.script(f"{PAIR} {options}", f"[ $HOCKET_ATTEMPT = 3 ] && exit 0; {saves}")
    hocket.run(f"wait {job}")
    assert [stop["outcome"] for stop in hocket.json(f"status {job}")["stops"]] == ["saved"] * 2


def test_a_job_that_cannot_show_a_save_is_told_so_or_refused(hocket: Terminal) -> None:
    made = hocket.attempt("submit --stoppable -- true")
    assert "names no --checkpoint" in made.stderr
    hocket.run(f"wait {made.stdout}")
    for options, why in (
        ("--time-limit 1h --requeue-at-limit", "needs --checkpoint"),
        ("--checkpoint /dev/shm/run", "would not find the checkpoint"),
    ):
        refused = hocket.attempt(f"submit --stoppable {options} -- true")
        assert refused.returncode and why in refused.stderr


def test_a_job_that_declines_says_why_in_advance_and_is_cured_by_an_update(
    hocket: Terminal, tmp_path: Path
) -> None:
    shutil.copytree(Path(__file__).parents[2] / "bench/stops", tmp_path, dirs_exist_ok=True)
    (tmp_path / "run").mkdir()
    options = f"--stoppable --checkpoint run --workdir {tmp_path} --env SAVE_S=0"
    job = hocket.run(f"submit {options} -- {sys.executable} driver.py relay")

    def outcome_of_a_requeue() -> str:
        hocket.run(f"requeue {job}")
        eventually(lambda: hocket.json(f"status {job}")["stops"][-1]["took_s"] is not None)
        return hocket.json(f"status {job}")["stops"][-1]["outcome"]

    eventually((tmp_path / "training-0").exists)
    eventually(lambda: "--trainer" in hocket.json(f"status {job}")["objection"])
    assert all("--trainer" in hocket.run(f"{view} {job}") for view in ("status", "why"))
    assert outcome_of_a_requeue() == "declined"
    hocket.run(f"update {job} --trainer ./train.py")
    eventually(lambda: not hocket.json(f"status {job}")["objection"])
    assert outcome_of_a_requeue() == "saved" and not (tmp_path / "published").exists()
    hocket.run(f"cancel {job}")


ADVISED = """
import os, time
from hocket.gate.stops import Stops

print("advised", os.environ["HOCKET_SAVE_EVERY_S"], os.environ["HOCKET_FAULT_EVERY_S"])
if os.environ["HOCKET_ATTEMPT"] == "1":
    os.environ["HOCKET_SAVE_EVERY_S"] = "0.1"  # and not hours
    stops = Stops()
    while not os.path.exists("crash"):
        time.sleep(0.1)
        stops.save_if_asked(lambda: (time.sleep(0.5), print("saved")))
    raise SystemExit(1)
"""


COUNTS_DOWN = """import time
from hocket.gate import pace
from hocket.gate.stops import Stops
pace.SHORTEST_S, stops, ends_s = 0.5, Stops(), time.monotonic() + 36_000
while True:
    stops.note_steps_left(ends_s - time.monotonic())
    time.sleep(0.1)
"""


def test_the_status_shows_when_a_trainer_s_steps_will_end(hocket: Terminal, tmp_path: Path) -> None:
    (tmp_path / "train.py").write_text(COUNTS_DOWN)
    job = hocket.run(f"submit --workdir {tmp_path} -- {sys.executable} train.py")
    eventually(lambda: 18_000 < hocket.json(f"status {job}").get("expected_left_s", 0) < 72_000)
    assert "Its steps end" in hocket.run(f"status {job}")
    hocket.run(f"cancel {job}")


def test_a_restart_is_advised_by_the_stall_that_the_library_measured(
    hocket: Terminal, tmp_path: Path
) -> None:
    (tmp_path / "train.py").write_text(ADVISED)
    options = f"--stoppable --restarts 1 --checkpoint at --workdir {tmp_path}"
    job = hocket.run(f"submit {options} -- {sys.executable} train.py")
    eventually(lambda: hocket.json(f"status {job}").get("save_stall_s"))
    stall_s = hocket.json(f"status {job}")["save_stall_s"]
    (tmp_path / "crash").touch()
    hocket.run(f"wait {job}")
    every_s, fault_every_s = map(int, hocket.run(f"logs {job}").split()[-2:])
    assert stall_s >= 0.5 and every_s == round((2 * stall_s * fault_every_s) ** 0.5)
    assert hocket.run(f"logs {job} --attempt 1").count("saved") == 1
