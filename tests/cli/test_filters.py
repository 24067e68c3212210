"""Filters choose what they say, and an exit code speaks for all that they chose."""

import pytest

from hocket.client import Client, JobSpec, Refused
from hocket.model.api import JobQuery
from tests.cli.shell import Shell


@pytest.mark.parametrize("option", ["--user", "--tenant", "--name"])
def test_an_empty_filter_is_refused(hocket: Shell, option: str) -> None:
    job = hocket.script("--hold", "true")
    for line in f"cancel {option} '' --state held", f"cancel {job} {option} ''":
        assert f"{option} is empty" in hocket.refused(line)
    assert hocket.state(job) == "held"


def test_waiting_by_name_counts_a_job_that_had_already_failed(hocket: Shell) -> None:
    hocket.await_state(hocket.script("--name typo", "exit 3"), "failed")
    assert hocket.attempt("wait --name typo").code == 3
    hocket.script("--name typo", "true")
    assert hocket.attempt("wait --name typo").code == 3
    assert hocket.attempt("wait --name typo --state active").code == 0


def test_a_wait_by_name_exits_as_the_first_job_to_fail(hocket: Shell) -> None:
    first = hocket.script("--name chain --hold", "exit 3")
    hocket.script(f"--name chain --dependency afterok:{first}", "true")
    hocket.script(f"--name chain --dependency afterany:{first}", "exit 4")
    assert hocket.attempt(f"release {first}").code == 0
    assert hocket.attempt("wait --name chain").code == 3


def test_waiting_for_a_name_that_no_job_has_is_no_success(hocket: Shell) -> None:
    assert "no job matches" in hocket.refused("wait --name misspelt")


def test_a_users_text_cannot_steer_the_operators_terminal(hocket: Shell) -> None:
    hostile = "x\x9b2K\x9d0;title\x9c\u202e"
    hocket.become("bob")
    job = hocket.script(f"--hold --name {hostile!s} --output {hostile!s}", "\x1b[8m")
    hocket.become("admin")
    for line in "jobs", f"status {job}", f"why {job}", "jobs --json", f"status {job} --json":
        assert hocket.run(line).replace("\n", "").isprintable(), line
    assert r"x\x9b2K" in hocket.run("jobs")
    assert hocket.json(f"status {job}")["name"] == hostile


def test_an_empty_key_is_refused(hocket: Shell) -> None:
    assert "key is empty" in hocket.refused("submit --hold --key '' true")
    with Client.for_site() as client, pytest.raises(Refused, match="key is empty"):
        client.submit(JobSpec(("true",), hold=True), "")


def test_a_name_finds_the_elements_that_kept_it(hocket: Shell) -> None:
    array = hocket.script("--name former --array 0-3%1", "exec sleep 600")
    hocket.await_state(f"{array}_0", "running")
    hocket.run(f"update {array} --name latter")
    assert hocket.attempt("wait --name former --state active --timeout 0.1s").code == 124
    hocket.run("cancel --name former")
    hocket.await_state(f"{array}_0", "cancelled")
    assert hocket.state(f"{array}_3") != "cancelled"
    assert f"Job {array} is cancelled" in hocket.run("cancel --name latter")


def test_an_element_s_name_does_not_list_its_whole_array(hocket: Shell) -> None:
    array = hocket.script("--hold --name whole --array 0-3", "true")
    hocket.run(f"update {array}_2 --name part")
    with Client.for_site() as client:
        assert array not in [job.job for job in client.all_jobs(JobQuery("active", name="part"))]
    hocket.run(f"cancel {array}")


def test_a_name_cancels_no_element_that_has_another(hocket: Shell) -> None:
    array = hocket.script("--hold --name mixed --array 0-3", "true")
    hocket.run(f"update {array}_2 --name keep")
    assert f"{array}_2" in hocket.refused("cancel --name mixed")
    assert hocket.state(f"{array}_2") == "held"
    hocket.run(f"cancel {array}")
