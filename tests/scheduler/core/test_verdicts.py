"""From the facts of its tasks' exits to what becomes of a job."""

import re
from pathlib import Path

import pytest
from msgspec.structs import replace

from hocket.model.batch import Batch
from hocket.model.messages import Exit
from hocket.model.spec import JobSpec
from hocket.scheduler.core.attempts.verdicts import VERDICTS
from hocket.scheduler.core.servers import presence
from tests.scheduler.core.driver import OK, Driver

SCRIPT = JobSpec(("job.sh",), 16, time_limit_s=1000, batch=Batch("srun x", only_if_lost=True))
STOPPABLE = replace(SCRIPT, stoppable=True, requeue_at_limit=True)

LOST = Exit("lost")
TOLD = replace(OK, cut_short="told")
LEFT_STEPS = replace(OK, left_steps=True)
STEP_LOST = replace(OK, cut_short="step_lost", lost_peer=1)
REFUSED = replace(OK, cut_short="step_refused")
UNREADY = Exit("time_limit", save="too_late", fault="none of its processes handles SIGTERM")


def leave(site: Driver, job: str, *ends: Exit) -> None:
    for server, end in enumerate(ends):
        site.report(server, job, end, attempt=site.state.jobs[job].attempt)


def test_the_documents_have_the_same_table() -> None:
    page = (Path(__file__).parents[3] / "docs/outcomes.md").read_text()
    rows = re.findall(r"^\| \d+ \|.*?\| `([a-z ]+)` \|", page, re.MULTILINE)
    assert rows == [verdict for _, verdict in VERDICTS]


@pytest.mark.parametrize(
    ("first", "second", "state"),
    [
        (OK, LOST, "succeeded"),
        (LEFT_STEPS, TOLD, "succeeded"),
        (LEFT_STEPS, LOST, "queued"),
        (OK, replace(LOST, cut_short="told"), "queued"),
        (OK, Exit("time_limit"), "failed"),
        (OK, Exit("exited", 125, "its container failed"), "queued"),
        (STEP_LOST, OK, "queued"),
        (replace(STEP_LOST, code=1, rank=0), OK, "queued"),
        (REFUSED, OK, "queued"),
        (TOLD, OK, "queued"),
    ],
)
def test_a_script_s_exit_code_counts_only_if_nothing_cut_its_work_short(
    site: Driver, first: Exit, second: Exit, state: str
) -> None:
    job = site.run(replace(SCRIPT, restarts=1), 0, 1)
    leave(site, job, first, second)
    assert site.state_of(job) == state


def test_a_server_that_is_lost_before_its_after_save_has_run_costs_the_success(site):
    leave(site, job := site.run(replace(SCRIPT, after_save="cp a b"), 0, 1), OK, LOST)
    assert site.state_of(job) == "failed"


def test_a_lost_step_is_blamed_on_its_own_server(site: Driver) -> None:
    job = site.run(SCRIPT, 0, 1)
    leave(site, job, STEP_LOST, LOST)
    ended = site.state.jobs[job]
    assert (ended.state, ended.reason) == ("failed", "its step on server1 was lost")
    assert (ended.exit_code, ended.backoff.avoid) == (None, (1,))


@pytest.mark.parametrize(
    ("first", "second", "outcome", "state"),
    [
        (OK, LOST, "finished", "succeeded"),
        (LEFT_STEPS, LOST, "lost", "queued"),
        (STEP_LOST, OK, "lost", "queued"),
        (REFUSED, OK, "unstarted", "queued"),
        (replace(REFUSED, save="failed"), OK, "unstarted", "queued"),
        (replace(OK, requeue=True), OK, "finished", "queued"),
        (Exit("exited", 143, requeue=True), OK, "finished", "queued"),
    ],
)
def test_a_stop_ends_in_success_only_if_the_script_had_finished(
    site: Driver, first: Exit, second: Exit, outcome: str, state: str
) -> None:
    job = site.run(STOPPABLE, 0, 1)
    site.requeue(job)
    leave(site, job, first, second)
    assert (site.state.jobs[job].stops[-1].outcome, site.state_of(job)) == (outcome, state)
    assert not site.state.ledger.failed_saves


def test_a_job_whose_limit_always_comes_before_its_step_does_not_go_round_for_ever(
    site: Driver,
) -> None:
    job, seen = site.submit(STOPPABLE), []
    for _ in range(2):
        site.place(job, 0, 1)
        site.wait(1001)
        leave(site, job, Exit("time_limit", save="failed", cut_short="step_refused"), OK)
        seen.append(site.state_of(job))
    assert seen == ["queued", "failed"]


def test_a_job_that_a_stop_left_no_time_to_start_gets_one_whole_limit(site: Driver) -> None:
    job, seen = site.run(replace(STOPPABLE, save_limit_s=5, checkpoint="/shared/run"), 0, 1), []
    site.wait(999)
    site.requeue(job)
    leave(site, job, replace(OK, save="in_time", checkpoint_changed=True), OK)
    for limit_s in 6, 1000:
        site.place(job, 0, 1)
        assert site.state.jobs[job].time_left_s == limit_s
        site.wait(limit_s + 5)
        leave(site, job, UNREADY, OK)
        seen.append(site.state_of(job))
    assert seen == ["queued", "failed"]


def test_a_step_that_is_refused_beside_a_sound_save_does_not_spoil_it(site: Driver) -> None:
    """As when a script's trap, or a loop that it has in the background, calls `srun`."""
    job = site.submit(replace(STOPPABLE, checkpoint="/shared/run"))
    saved = Exit("time_limit", save="in_time", checkpoint_changed=True)
    for _ in range(2):
        site.place(job, 0, 1)
        site.wait(1001)
        leave(site, job, replace(saved, cut_short="step_refused"), saved)
        assert (site.state.jobs[job].stops[-1].outcome, site.state_of(job)) == ("saved", "queued")


def test_what_a_finished_script_has_left_running_is_not_told_to_save(site: Driver) -> None:
    job = site.run(STOPPABLE, 0, 1)
    site.requeue(job)
    leave(site, job, LEFT_STEPS)
    [launch] = presence.desired(site.state, 1).launches
    assert launch.stop and not launch.save
    site.report(1, job, TOLD, attempt=1)
    assert site.state_of(job) == "succeeded"


def test_a_script_that_ends_because_its_step_has_saved_runs_again(site: Driver) -> None:
    job = site.run(STOPPABLE, 0, 1)
    site.requeue(job)
    leave(site, job, OK, replace(OK, save="in_time"))
    assert site.state_of(job) == "queued"


def test_a_requeue_that_is_part_of_a_save_is_only_a_stop(site: Driver) -> None:
    job = site.run(STOPPABLE, 0, 1)
    site.requeue(job)
    leave(site, job, replace(OK, save="in_time", requeue=True))
    assert site.state.jobs[job].stop_cause == "checkpoint"


@pytest.mark.parametrize("servers", [1, 2])
@pytest.mark.parametrize(("renews", "state"), [(True, "queued"), (False, "failed")])
def test_a_save_at_the_limit_that_a_shutdown_cuts_short_is_lost_and_not_failed(
    site: Driver, servers: int, renews: bool, state: str
) -> None:
    spec = JobSpec(("train",), 8 * servers, time_limit_s=1000, stoppable=True, checkpoint="/run")
    job = site.run(replace(spec, requeue_at_limit=renews), *range(servers))
    site.wait(1001)
    leave(site, job, *[replace(LOST, save="too_late")] * servers)
    assert site.state_of(job) == state
    assert [stop.outcome for stop in site.state.jobs[job].stops] == ["lost"] * renews
    assert not site.state.ledger.failed_saves
