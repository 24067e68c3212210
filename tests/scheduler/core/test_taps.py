"""No job is tapped until a trial has passed, and none is tapped again after it died of a signal."""

import pytest
from msgspec.structs import replace

from hocket.model.messages import Exit
from hocket.model.spec import JobSpec
from hocket.model.tap import TRIAL_VARIABLE, Tap
from hocket.model.tap_api import MOST_TRIALS, TapSwitches, TapTrial
from hocket.scheduler.core.state import commands
from hocket.slurm.batch import batch_job
from tests.scheduler.core.driver import Driver

GANG = JobSpec(("train",), 16, restarts=2)
WATCHED = Tap(("2.28.9",))


def record(site, library="2.28.9", *faults):
    site.do(commands.RecordTapTrial(TapTrial(library, faults), "root"))


@pytest.fixture
def site():
    record(site := Driver())
    return site


def tap_of(site, job):
    return site.state.jobs[job].latest.tap


def test_nothing_is_tapped_or_can_be_switched_on_before_a_trial_has_passed():
    record(site := Driver(), "2.28.9", "the weights differ")
    assert tap_of(site, site.run(GANG, 0, 1)) is None
    assert site.refusal(commands.SwitchTap(TapSwitches(holding=True))) == "conflict"


def test_a_trial_s_own_job_is_tapped_before_that():
    site = Driver()
    job = site.run(replace(GANG, env={TRIAL_VARIABLE: "any"}), 0, 1)
    assert tap_of(site, job) == Tap(("any",))


def test_holding_is_a_second_switch_for_later_attempts(site):
    earlier = site.run(GANG, 0, 1)
    site.do(commands.SwitchTap(TapSwitches(holding=True)))
    assert tap_of(site, site.run(GANG, 2, 3)) == replace(WATCHED, holds=True)
    assert tap_of(site, earlier) == WATCHED


def test_a_later_trial_replaces_its_own_version_s_and_overrules_no_operator(site):
    record(site, "2.32.7")
    record(site, "2.28.9", "the loop was not found")
    assert tap_of(site, site.run(GANG, 0, 1)) == Tap(("2.32.7",))
    site.do(commands.SwitchTap(TapSwitches(watching=False)))
    for patch in range(2 * MOST_TRIALS):
        record(site, f"2.33.{patch}")
    assert tap_of(site, site.run(GANG, 2, 3)) is None
    assert len(site.state.ledger.tap.trials) == MOST_TRIALS


def test_a_job_may_opt_out_and_one_of_a_single_server_has_no_need(site):
    assert tap_of(site, site.run(replace(GANG, tap=False), 0, 1)) is None
    assert tap_of(site, site.run(replace(GANG, accelerators=8), 2)) is None


@pytest.mark.parametrize(("line", "is_tapped"), [("#SBATCH --no-tap", False), ("", True)])
def test_a_batch_script_may_opt_out(site, tmp_path, line, is_tapped):
    (script := tmp_path / "job.sh").write_text(f"#!/bin/sh\n#SBATCH -G16\n{line}\nsrun train")
    assert batch_job(script, site.state.ledger.cluster.pools).tap == is_tapped


@pytest.mark.parametrize(
    ("end", "is_blamed"),
    [
        (Exit("exited", 139, rank=0), True),
        (Exit("exited", 1, rank=0, worker_signalled=True), True),
        (Exit("exited", 1, rank=0), False),
        (Exit("exited", 255, rank=0), False),
        (Exit("exited", 137, rank=0, out_of_memory_gib=4.0), False),
        (Exit("lost"), False),
    ],
)
def test_a_death_by_a_signal_is_told_and_its_restarts_are_untapped(site, end, is_blamed):
    job = site.run(GANG, 0, 1)
    site.say(0, job, exit=end)
    site.say(1, job, exit=Exit("exited", 143, cut_short="told"))
    told = [it for it in site.state.jobs[job].history if "while it was tapped" in it.what]
    site.wait(3600)
    site.place(job, 2, 3)
    assert (len(told), tap_of(site, job)) == ((1, None) if is_blamed else (0, WATCHED))


@pytest.mark.parametrize("is_tapped", [True, False])
def test_a_job_without_restarts_is_told_in_its_reason(site, is_tapped):
    job = site.run(replace(GANG, restarts=0, tap=is_tapped), 0, 1)
    for server in 0, 1:
        site.say(server, job, exit=Exit("exited", 139, rank=8 * server))
    assert site.state_of(job) == "failed"
    assert ("--no-tap" in site.state.jobs[job].reason) == is_tapped
