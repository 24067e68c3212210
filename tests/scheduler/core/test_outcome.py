"""An outcome is a function of the exits, whatever the order in which they are reported."""

import re
from itertools import product
from pathlib import Path

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from hocket.model.batch import Batch
from hocket.model.messages import Exit, Gap, Status, TaskStatus
from hocket.model.spec import JobSpec
from hocket.scheduler.core.attempts.outcome import RULES
from hocket.scheduler.core.servers import presence
from hocket.scheduler.core.state import commands, snapshot
from tests.scheduler.core.driver import OK, Driver
from tests.scheduler.invariants import loaded

EXITS = [
    OK,
    replace(OK, left_steps=True),
    replace(OK, requeue=True),
    replace(OK, out_of_memory_gib=4.0),
    replace(OK, cut_short="told"),
    replace(OK, cut_short="step_refused"),
    replace(OK, cut_short="step_lost", lost_peer=1),
    replace(OK, save="in_time", checkpoint_changed=True, ran_s=90.0),
    replace(OK, save="no_trainer"),
    Exit("exited", 3, rank=0, failed_s=1.0),
    Exit("exited", 5, rank=8, failed_s=2.0),
    Exit("exited", 7, rank=1, failed_s=4.0, gaps=(Gap(1, 3.0, 6.0),)),
    Exit("exited", 9, rank=2, failed_s=5.0, last_seen=((0, 6.0), (1, 6.0))),
    Exit("exited", 125, "its container failed"),
    Exit("exited", 137, rank=9, failed_s=3.0, out_of_memory_gib=4.0),
    Exit("exited", 143, cut_short="told"),
    Exit("exited", 143, cut_short="told", ended_by=0),
    Exit("exited", 1, save="failed", fault="it exited with code 1", output="No space left"),
    Exit("time_limit", 143),
    Exit("time_limit", 0, save="in_time", checkpoint_changed=True),
    Exit("spawn_failed", detail="no such program"),
    Exit("unstarted"),
    Exit("lost"),
    Exit("lost", cut_short="told"),
    Exit("lost", save="too_late"),
    replace(OK, signalled="SIGTERM"),
]
PLAIN = JobSpec(("train",), time_limit_s=1000, restarts=1)
SCRIPT = replace(PLAIN, batch=Batch("srun train", only_if_lost=True, requeue=True))
SAVES = {"stoppable": True, "checkpoint": "/run", "requeue_at_limit": True}
SPECS = {
    "plain": PLAIN,
    "script": SCRIPT,
    "stoppable": replace(PLAIN, **SAVES),
    "stoppable script": replace(SCRIPT, **SAVES),
}
MOMENTS = {
    "starting": lambda site, job: None,
    "running": lambda site, job: site.wait(100),
    "past its limit": lambda site, job: site.wait(1020),
    "requeued": lambda site, job: site.do(commands.Requeue(job, "alice")),
    "cancelled": lambda site, job: site.do(commands.Cancel(job, "alice")),
    "a server is silent": lambda site, job: (site.do(commands.Detached(0, (1,))), site.wait(60)),
}


def before_the_exits(kind, moment, width):
    site = Driver()
    site.place(job := site.submit(replace(SPECS[kind], accelerators=8 * width)), *range(width))
    site.ready(job, *range(width))
    for server in range(0 if moment == "starting" else width):
        site.report(server, job)
    MOMENTS[moment](site, job)
    return list(snapshot.encode(site.state))


def fate(before, ends, order):
    """All that the exits leave behind, but for the history of how the news came in."""
    state = loaded(before)
    for server in order:
        status = Status("boot", "", f"host{server}", 9000, (TaskStatus("1", 1, ends[server]),))
        presence.report(state, commands.Reported(server, 0, status))
    job = state.jobs["1"]
    assert not job.is_placed
    if job.state == "succeeded":
        job = job.with_attempt(stopped_uptime_s=0.0, stopped_s=0.0)
    job = replace(job, history=(), size_bytes=0, event_bytes=0, stored_spec=job.spec)
    return job, state.servers, state.ledger.accounts, state.ledger.failed_saves


@pytest.mark.parametrize("moment", MOMENTS)
@pytest.mark.parametrize("kind", SPECS)
def test_every_pair_of_exits_has_one_outcome(kind, moment):
    before = before_the_exits(kind, moment, 2)
    for ends in product(EXITS, repeat=2):
        assert fate(before, ends, (0, 1)) == fate(before, ends, (1, 0)), ends


ANY_EXIT = st.sampled_from(EXITS) | st.builds(
    Exit,
    cause=st.sampled_from(["exited", "time_limit", "spawn_failed", "unstarted", "lost"]),
    code=st.sampled_from([0, None, 1, 143]),
    rank=st.none() | st.integers(0, 31),
    failed_s=st.sampled_from([0.0, 1.0, 2.0]),
    out_of_memory_gib=st.sampled_from([None, None, 0.0, 4.0]),
    cut_short=st.sampled_from([None, "told", "step_refused", "step_lost"]),
    gaps=st.sampled_from([(), (Gap(1, 0.5, 3.0),), (Gap(5, 1.5, 3.0), Gap(None, 0.5, 30.0))]),
    last_seen=st.sampled_from([(), ((0, 1.5), (2, 9.0))]),
    quiet_s=st.sampled_from([None, 0.0]),
    lost_peer=st.integers(0, 5),
    ended_by=st.none() | st.integers(0, 5),
    save=st.sampled_from([None, None, "in_time", "failed", "too_late"]),
    checkpoint_changed=st.booleans(),
)


@settings(max_examples=500, deadline=None)
@given(
    st.sampled_from(list(SPECS)),
    st.sampled_from(list(MOMENTS)),
    st.lists(ANY_EXIT, min_size=3, max_size=4),
    st.data(),
)
def test_so_have_any_more(kind, moment, ends, data):
    before, servers = before_the_exits(kind, moment, len(ends)), range(len(ends))
    order = data.draw(st.permutations(servers))
    assert fate(before, ends, order) == fate(before, ends, servers[::-1])


def test_the_documents_have_the_same_rules():
    page = (Path(__file__).parents[3] / "docs/outcomes.md").read_text()
    assert re.findall(r"^\| \*\*([a-z ]+)\*\*", page, re.MULTILINE) == [name for name, _ in RULES]


def test_a_signal_to_end_fails_a_job_only_once_every_server_has_had_time_to_save():
    site = Driver()
    site.place(job := site.submit(JobSpec(("train",), 16)), 0, 1)
    site.ready(job, 0, 1)
    for server in 0, 1:
        site.report(server, job)
    site.report(1, job, replace(OK, signalled="SIGTERM"))
    assert site.state.jobs[job].state == "running"
    site.report(0, job, OK)
    assert site.state.jobs[job].state == "failed" and "SIGTERM" in site.state.jobs[job].reason


def test_a_script_has_not_succeeded_if_a_step_that_it_awaited_was_cut_short():
    job, *_ = fate(before_the_exits("script", "running", 2), [OK, EXITS[4]], (0, 1))
    assert (job.state, job.restarts_used) == ("queued", 1)


@pytest.mark.parametrize(
    ("end", "progress"),
    [
        (OK, "ran"),
        (Exit("time_limit", 143), "ran"),
        (Exit("lost"), "may have run"),
        (Exit("spawn_failed"), "never ran"),
        (Exit("unstarted"), "never ran"),
    ],
)
def test_a_task_whose_start_was_never_reported_may_still_have_a_log(site, end, progress):
    site.place(job := site.submit(JobSpec(("train",), 16)), 0, 1)
    site.ready(job, 0, 1)
    site.report(1, job, end)
    assert site.state.jobs[job].latest.progress(1) == progress
    site.report(0, job, Exit("unstarted"))
    assert list(map(site.state.jobs[job].latest.progress, (0, 1))) == ["never ran", progress]


def test_the_reason_says_what_a_forced_end_left_out(site):
    site.do(commands.Cancel(job := site.run(JobSpec(("train",), 16), 0, 1), "alice"))
    for server in 1, 0:
        site.report(server, job, Exit("exited", 143, cut_short="told", fault="a trap was not run"))
    assert site.state.jobs[job].reason.endswith("; on server0, a trap was not run")


@pytest.mark.parametrize("kind", ["stoppable", "stoppable script"])
def test_a_stop_makes_no_success_of_work_that_another_server_cut_short(kind):
    ends = OK, Exit("exited", 143, cut_short="told", ended_by=0)
    job, *_ = fate(before_the_exits(kind, "requeued", 2), ends, (0, 1))
    assert (job.state, job.restarts_used, job.stops[0].outcome) == ("queued", 0, "failed")
