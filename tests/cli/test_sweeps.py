"""Arrays, dependencies, holds, updates and filters, on a running cluster."""

import time
from pathlib import Path

from tests.cli.shell import Shell
from tests.waiting import eventually


def test_a_sweep_runs_within_its_limit_and_a_report_follows_it(hocket: Shell) -> None:
    hocket.become("alice")
    script = "mkdir busy && echo $HOCKET_ARRAY_INDEX/$HOCKET_ARRAY_COUNT | tee -a seen; rmdir busy"
    array = hocket.script("--array 1-5:2,9%1 --hold", script)
    report = hocket.script(f"--dependency afterok:{array}", "cat seen")
    rescue = hocket.script(f"-d afternotok:{array}", "true")
    assert len(hocket.json("jobs")) == 3 and "4 held" in hocket.run("jobs")
    assert f"waits for job {array} to succeed" in hocket.why(report)
    assert f"hocket release {array}" in hocket.why(array)
    hocket.run(f"release {array}")
    hocket.run(f"wait {array} {report}")
    assert hocket.run(f"logs {report}").split() == ["1/4", "3/4", "5/4", "9/4"]
    assert hocket.run(f"logs {array}_5") == "5/4"
    for line in f"logs -f {array}", f"requeue {array}", f"exec {array} true":
        assert f"such as {array}_1" in hocket.refused(line)
    assert f"never be met: job {array} succeeded" in hocket.refused(f"wait {rescue}")


def test_waiting_for_an_array_exits_as_its_first_failure(hocket: Shell) -> None:
    array = hocket.script("--array 0,7", "echo oh $HOCKET_JOB; exit $HOCKET_ARRAY_INDEX")
    result = hocket.attempt(f"wait {array}")
    assert result.code == 7 and f"job {array}_7 was the first" in result.err
    assert f"oh {array}_7" in result.err
    assert [job["job"] for job in hocket.json(f"jobs {array} --state failed")] == [f"{array}_7"]


def test_the_waiting_elements_of_a_large_array_are_listed_explained_and_cancelled(
    hocket: Shell,
) -> None:
    array = hocket.script("--array 0-9999%2", "exec sleep 600")
    eventually(lambda: "2 running" in hocket.run("jobs"))
    assert "runs only 2 at once" in hocket.why(f"{array}_9999")
    listed = [job["job"] for job in hocket.json(f"jobs {array} --limit 1500")]
    assert listed == [f"{array}_{index}" for index in range(9999, 8499, -1)]
    hocket.run(f"cancel {array} --state pending")
    assert hocket.json(f"status {array}")["array"] == {"running": 2, "cancelled": 9998}


def test_an_estimated_start_counts_the_whole_of_an_array_that_goes_first(hocket: Shell) -> None:
    array = hocket.script("--array 1-400 -n 16 -t 1h", "exec sleep 600")
    later = hocket.script("-n 16 -t 1h", "true")
    hocket.await_state(array, "running")

    def wait_s(job: str) -> float:
        return (
            float(eventually(lambda: hocket.json(f"why {job}")["estimated_start_s"])) - time.time()
        )

    assert wait_s(later) > 3 * wait_s(f"{array}_100")


def test_filters_reach_only_ones_own_jobs_unless_they_name_a_user(hocket: Shell) -> None:
    hocket.become("bob")
    theirs = hocket.script("--hold --name sweep --array 0-1", "true")
    hocket.become("alice")
    for line in f"jobs {theirs}", f"hold {theirs}_1", f"submit -d afterok:{theirs}_0 true":
        assert "another user's" in hocket.refused(line)
    hocket.become("admin")
    own, other = (hocket.script(f"--hold --name {name}", "true") for name in ("sweep", "other"))
    assert "give --state" in hocket.refused("cancel")
    hocket.run("cancel --name sweep")
    assert [hocket.state(job) for job in (own, other, theirs)] == ["cancelled", "held", "held"]
    assert hocket.attempt("wait --user bob --timeout 0.1s").code == 124
    hocket.run("cancel --user bob")
    assert hocket.state(theirs) == "cancelled"


def test_an_update_changes_the_order_and_the_limit_that_is_enforced(hocket: Shell) -> None:
    blocker = hocket.running("-n 16")
    hocket.become("alice")
    first = hocket.script("-n 16", "echo first >> order; exec sleep 600")
    second = hocket.script("-n 16", "echo second >> order")
    assert "priorities up to 0" in hocket.refused(f"update {second} --priority 1")
    assert "priority" in hocket.refused(f"update {second} --priority 5000")
    assert "give a priority" in hocket.refused(f"update {second}")
    hocket.run(f"update {first} --priority -1 --time-limit 2s --name last")
    hocket.become("admin")
    hocket.run(f"cancel {blocker}")
    assert "time limit" in hocket.refused(f"wait {first}")
    assert Path("order").read_text().split()[:2] == ["second", "second"]
    assert "only a waiting job" in hocket.refused(f"hold {first}")


def test_an_operators_hold_is_not_the_users_to_release(hocket: Shell) -> None:
    hocket.become("alice")
    job = hocket.script("--hold", "true")
    hocket.become("admin")
    hocket.run(f"hold {job}")
    hocket.become("alice")
    assert "an operator put it on hold" in hocket.run(f"release {job}")
    assert "only an operator" in hocket.refused(f"release {job}")
    hocket.become("admin")
    hocket.run(f"release {job}")
    hocket.run(f"wait {job}")
