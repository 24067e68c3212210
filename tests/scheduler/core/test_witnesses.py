"""Only a job's own servers are witnesses of a fault, so its exits alone give its outcome."""

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from hocket.model.batch import Batch
from hocket.model.messages import Exit, Gap
from hocket.model.spec import JobSpec
from hocket.scheduler.core.state import commands
from tests.scheduler.core.driver import Driver

FAILED_S = 1000.0
PLAIN = JobSpec(("train",), restarts=2)
SCRIPT = replace(PLAIN, process_per="job", batch=Batch("#!/bin/sh\n", only_if_lost=True))
CRASH = Exit("exited", 3, "RANK 0 exited with 3", rank=0, failed_s=FAILED_S)
TOLD = Exit("exited", 143, cut_short="told", ended_by=0)
FENCED = None  # in place of an exit
OWN, FREE = ("queued", 1), ("queued", 0)


def gap(peer, since_s=-2.0, until_s=2.0):
    return Gap(peer, FAILED_S + since_s, FAILED_S + until_s)


def saw(end, *gaps, seen=(), **more):
    last_seen = tuple((rank, FAILED_S + at_s) for rank, at_s in seen or [(0, -2.0)])
    return replace(end, gaps=gaps, last_seen=last_seen, **more)


def after(ends, spec=PLAIN, order=None, meanwhile=lambda site, job, unheard: None):
    site, servers = Driver(), range(len(ends))
    job = site.run(replace(spec, accelerators=8 * len(ends)), *servers)
    site.wait(100)
    for count, server in enumerate(order := order or servers):
        meanwhile(site, job, order[count:])
        if ends[server] is FENCED:
            site.fence(server)
        else:
            site.report(server, job, ends[server])
    return site.state.jobs[job]


def fate(job):
    return job.state, job.restarts_used


GAPS = st.builds(
    gap,
    st.none() | st.integers(0, 3),
    st.sampled_from([-30.0, -6.0, -0.5, 0.5]),
    st.sampled_from([-5.0, 0.6, 30.0]),
)
SIGHTINGS = st.tuples(st.integers(0, 3), st.sampled_from([FAILED_S - 9, FAILED_S + 1]))
ENDS = st.just(FENCED) | st.builds(
    replace,
    st.sampled_from(
        [
            CRASH,
            replace(CRASH, code=5, rank=8, failed_s=FAILED_S + 1, quiet_s=0.0),
            replace(CRASH, rank=None),
            TOLD,
            Exit("exited", 0),
            Exit("lost", detail="its shim got SIGTERM"),
        ]
    ),
    gaps=st.lists(GAPS, max_size=2).map(tuple),
    last_seen=st.lists(SIGHTINGS, max_size=2).map(tuple),
    losses=st.sampled_from([None, None, None, gap(None)]),
    pause=st.sampled_from([None, None, None, gap(None)]),
)


@settings(max_examples=400, deadline=None)
@given(st.sampled_from([PLAIN, SCRIPT]), st.lists(ENDS, min_size=1, max_size=4), st.data())
def test_the_same_exits_give_the_same_outcome_whatever_was_heard_and_when(spec, ends, data):
    def meanwhile(site, job, unheard):
        servers = st.lists(st.sampled_from(unheard), unique=True)
        for _ in range(data.draw(st.integers(0, 2))):
            site.epoch += data.draw(st.booleans())
            site.do(commands.Detached(0, tuple(data.draw(servers))))
            site.wait(data.draw(st.sampled_from([0.1, 5.0, 40.0])))
            for server in data.draw(servers):
                site.report(server, job)

    order = data.draw(st.permutations(range(len(ends))))
    jobs = after(ends, spec), after(ends, spec, order, meanwhile)
    plain, troubled = ((fate(it), it.latest.outcome, it.exit_code, it.backoff.avoid) for it in jobs)
    assert troubled == plain


@pytest.mark.parametrize(
    ("ends", "expected", "blamed"),
    [
        ([saw(CRASH), saw(CRASH)], OWN, None),
        ([saw(CRASH, gap(1)), saw(TOLD, gap(0))], FREE, None),
        ([saw(CRASH, gap(1)), saw(TOLD, gap(0), gap(None))], FREE, 1),
        ([saw(CRASH, gap(2)), saw(TOLD, gap(2)), saw(TOLD, gap(0), gap(1))], FREE, 2),
        ([saw(CRASH), saw(TOLD, gap(2)), saw(TOLD), saw(TOLD)], FREE, None),
        ([saw(CRASH, gap(1, 0.1)), saw(TOLD, gap(0, 0.1))], OWN, None),
        ([saw(CRASH, gap(1, -9, -5)), saw(TOLD)], OWN, None),
        ([saw(CRASH), saw(TOLD, losses=gap(None))], FREE, None),
        ([saw(CRASH), saw(TOLD, losses=gap(None, 1))], OWN, None),
        ([saw(CRASH), saw(TOLD, pause=gap(None))], FREE, 1),
        ([saw(CRASH), saw(TOLD, gap(None, -60))], OWN, None),  # only the way to the scheduler
        ([saw(CRASH, gap(None, -60)), saw(TOLD, gap(None, -60))], FREE, 0),
        ([saw(CRASH, gap(None, -60)), Exit("exited", 0)], FREE, 0),
        ([replace(CRASH, gaps=(gap(None, -15, 10),))], FREE, 0),
        ([replace(CRASH, gaps=(gap(None),))], OWN, None),
        ([replace(CRASH, gaps=(gap(None, 1, 60),))], OWN, None),
        ([CRASH, replace(TOLD, gaps=(gap(None),))], FREE, 1),  # shims of 0.4 watch nobody
        ([CRASH, TOLD], OWN, None),
        ([CRASH, FENCED], FREE, 1),
        ([saw(CRASH, seen=[(1, -0.5)]), FENCED], FREE, 1),
        ([saw(CRASH, seen=[(1, 0.3)]), FENCED], OWN, None),
        ([saw(CRASH, seen=[(1, 0.3)], rank=None), FENCED], FREE, 1),  # it had lost a peer
        ([saw(CRASH, seen=[(1, 0.3)]), saw(Exit("lost"))], FREE, 1),  # a shutdown
        ([saw(CRASH, seen=[(1, 0.3)], unhealthy=True), FENCED], FREE, None),
    ],
)
def test_the_hardware_is_blamed_only_for_what_began_before_the_failure(ends, expected, blamed):
    job = after(ends)
    assert (fate(job), job.latest.outcome.lost) == (expected, blamed)


@pytest.mark.parametrize(
    ("ended_s", "quiet_s", "expected"),
    [
        (0.0, None, FREE),
        (-10.0, 0.0, OWN),
        (-10.0, None, ("failed", 0)),  # no step has failed
        (-600.0, 590.0, OWN),
        (-600.0, 300.0, ("failed", 0)),
    ],
)
def test_a_script_runs_again_if_its_step_has_stood_still_since_a_cut(ended_s, quiet_s, expected):
    ends = [saw(CRASH, gap(1, ended_s - 5, ended_s), quiet_s=quiet_s), saw(TOLD)]
    assert fate(after(ends, SCRIPT)) == expected


@pytest.mark.parametrize(("seen_s", "state"), [(-30.0, "queued"), (0.3, "failed")])
def test_a_time_limit_comes_first_if_the_lost_server_was_there_until_then(seen_s, state):
    at_limit = saw(Exit("time_limit", 143, failed_s=FAILED_S), seen=[(1, seen_s)])
    for order in (0, 1), (1, 0):
        assert after([at_limit, FENCED], replace(PLAIN, time_limit_s=99), order).state == state


@pytest.mark.parametrize(
    ("gaps", "outcome"), [((gap(1, -20, -10),), "lost"), ((gap(1, -900, -800),), "killed")]
)
def test_a_save_that_a_cut_held_up_is_not_the_job_s_fault(site, gaps, outcome):
    job = site.run(JobSpec(("train",), 16, stoppable=True, checkpoint="/run"), 0, 1)
    site.requeue(job)
    site.report(0, job, saw(Exit("exited", 137, save="too_late"), *gaps, seen=[(1, 0.0)]))
    site.report(1, job, Exit("exited", 0, save="in_time", checkpoint_changed=True))
    assert site.state.jobs[job].stops[-1].outcome == outcome


def test_the_history_keeps_no_blame_that_a_later_exit_refutes():
    job = after([saw(CRASH, seen=[(1, 0.3)]), FENCED], order=(1, 0))
    assert fate(job) == OWN and not any("was lost" in event.what for event in job.history)


def test_the_reason_names_every_rank_that_failed_at_about_the_same_time():
    later = [replace(CRASH, rank=8 * n, failed_s=FAILED_S + 2 * n) for n in (1, 2)]
    job = after([replace(CRASH, also_failed=(3,)), *later], JobSpec(("train",)))
    assert job.reason.endswith("on server0; RANK 3 and RANK 8 failed within 3 s, so any may be why")
