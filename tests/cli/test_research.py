"""What a researcher does, on a running cluster."""

import json
from pathlib import Path

import pytest

from hocket.lab.lab import Lab
from tests.cli.shell import Shell
from tests.waiting import eventually


def test_options_override_a_job_file(hocket: Shell, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("C", "passed on")
    Path("job.toml").write_text(
        """
        command = ["sh", "-c", "echo $A, $B, $C, in $PWD"]
        name = "from-file"
        env = { A = "file", B = "file" }
        """
    )
    printed = hocket.run("submit --file job.toml --env B=option --env C --follow")
    assert printed == f"file, option, passed on, in {Path.cwd()}"
    assert "from-file" in hocket.run("jobs --all")


def test_the_commands_own_options_are_left_to_it(hocket: Shell) -> None:
    assert hocket.run("submit --follow echo --name x --json") == "--name x --json"


def test_a_higher_priority_goes_first(hocket: Shell) -> None:
    blocker = hocket.running("-n 16")
    low = hocket.script("-n 16", "echo low >> order")
    high = hocket.script("-n 16 --priority 5", "echo high >> order")
    eventually(lambda: "needs 16 accelerators, and the cluster has 0 free" in hocket.why(high))
    hocket.run(f"cancel {blocker}")
    hocket.run(f"wait {low} {high}")
    assert Path("order").read_text().split() == ["high", "high", "low", "low"]


def test_a_time_limit_warns_and_then_stops(hocket: Shell) -> None:
    script = "trap 'echo saving; exit 1' USR1; while true; do sleep 0.1; done"
    job = hocket.script("--time-limit 3s --signal USR1 --grace 1m --restarts 1", script)
    assert "time limit" in hocket.refused(f"wait {job}")
    assert "saving" in hocket.run(f"logs {job}")
    assert hocket.json(f"status {job}")["attempt"] == 1


def test_restarts_are_followed_and_kept_in_the_history(hocket: Shell) -> None:
    job = hocket.script("--restarts 5", "echo try $HOCKET_ATTEMPT; [ $HOCKET_ATTEMPT = 3 ]")
    assert hocket.run(f"logs {job} --follow --attempt 1").split("\n") == ["try 1", "try 2", "try 3"]
    assert hocket.run(f"logs {job} --attempt 2") == "try 2"
    status = hocket.run(f"status {job}")
    assert "2 of 5 used" in status
    assert "is queued for restart 2 of 5" in status


def test_wait_exits_as_the_job_did_or_times_out(hocket: Shell) -> None:
    assert hocket.attempt(f"wait {hocket.script('', 'exit 42')}").code == 42
    assert hocket.attempt(f"wait {hocket.script('', 'kill -9 $$')}").code == 137
    assert hocket.attempt(f"wait {hocket.running('')} --timeout 0.1s").code == 124


def test_a_long_log_comes_whole_or_by_its_tail(hocket: Shell) -> None:
    job = hocket.script("", "seq 100000")
    numbers = [str(number) for number in range(1, 100_001)]
    assert hocket.run(f"logs {job} --follow").split() == numbers
    assert hocket.run(f"logs {job} --tail 2").split() == numbers[-2:]
    parts = map(json.loads, hocket.run(f"logs {job} --json").splitlines())
    assert "".join(part["text"] for part in parts).split() == numbers
    assert "no server of node rank 1" in hocket.refused(f"logs {job} --node-rank 1 --follow")


def test_a_user_touches_only_their_own_jobs(hocket: Shell) -> None:
    hocket.become("alice")
    job = hocket.running("--tenant speech")
    assert [row["held_accelerators"] for row in hocket.json("usage")["rows"]] == [1]
    hocket.become("bob")
    assert hocket.json("jobs") == hocket.json("usage")["rows"] == []
    for command in ("status", "why", "logs", "wait", "cancel", "timing off"):
        assert "another user's" in hocket.refused(f"{command} {job}")
    assert "only an operator" in hocket.refused("drain server0")
    hocket.become("alice")
    assert hocket.state(job) == "running"


def test_a_log_is_followed_past_a_server_that_is_lost(hocket: Shell, lab: Lab) -> None:
    script = "echo try $HOCKET_ATTEMPT; [ $HOCKET_ATTEMPT = 2 ] || exec sleep 600"
    job = hocket.script("--restarts 1", script)
    with lab.client(within_s=2) as hasty, lab.client() as client:
        pages = hasty.follow_log(job)
        assert next(pages).data == b"try 1\n"
        [task] = client.status(job).tasks
        lab.power_off(task.server)
        eventually(lambda: f"Nothing is heard from {task.server_name}" in hocket.why(job))
        hocket.run(f"fence {task.server_name}")
        assert [(page.data, page.missing) for page in pages] == [(b"", True), (b"try 2\n", False)]
    lab.start()
