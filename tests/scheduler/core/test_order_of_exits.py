"""What becomes of a job does not depend on which of its servers is heard first."""

from itertools import combinations_with_replacement, permutations

import pytest
from msgspec.structs import replace

from hocket.model.batch import Batch
from hocket.model.cluster import Cluster
from hocket.model.messages import Exit, Gap
from hocket.model.spec import JobSpec
from hocket.scheduler.core.state import commands
from hocket.scheduler.core.state.job import Job
from tests.scheduler.core.driver import OK, Driver

CRASH = Exit("exited", 3, "RANK 0 exited with 3", rank=0, failed_s=1.0)
LOST = Exit("lost", detail="its agent came back without it")
SHUT_DOWN = Exit("lost", detail="its shim got SIGTERM", cut_short="told")
OUT_OF_TIME = Exit("time_limit", detail="it reached its time limit")
ON_A_WORD = Exit("exited", 143, "RANK 8 ended by signal 15", cut_short="told", ended_by=0)
TOLD = Exit("exited", 143, "RANK 16 ended by signal 15", cut_short="told")
SAVES = [
    Exit("time_limit", save="in_time", checkpoint_changed=True),
    Exit("time_limit", save="failed", fault="it exited with code 1"),
    Exit("exited", 0, save="in_time", checkpoint_changed=True),  # before its own limit
    Exit("lost", detail="its shim got SIGTERM", save="too_late"),
]


def after_each_order(spec: JobSpec, ends: tuple[Exit, ...], ran_s: float) -> list[Job]:
    jobs = []
    for order in permutations(range(len(ends))):
        job = (site := Driver()).run(spec, *range(len(ends)))
        site.wait(ran_s)
        for server in order:
            site.report(server, job, ends[server])
        jobs.append(site.state.jobs[job])
    return jobs


@pytest.mark.parametrize("save", SAVES)
def test_at_a_time_limit_with_requeueing(save: Exit) -> None:
    spec = JobSpec(
        ("train",), 24, stoppable=True, checkpoint="/run", time_limit_s=1000, requeue_at_limit=True
    )
    for others in combinations_with_replacement([CRASH, LOST, ON_A_WORD, OK, *SAVES], 2):
        jobs = after_each_order(spec, ends := (save, *others), 1020)
        fates = {(job.state, *(stop.outcome for stop in job.stops)) for job in jobs}
        assert len(fates) == 1, (ends, fates)
        if any(end.cause == "lost" for end in ends):
            assert fates == {("queued", "lost")}, ends


@pytest.mark.parametrize("cause", [CRASH, SHUT_DOWN, OUT_OF_TIME])
def test_a_server_that_ended_on_another_s_word_is_never_the_cause(cause: Exit) -> None:
    spec = JobSpec(("train",), 24, time_limit_s=1000)
    for job in after_each_order(spec, (cause, ON_A_WORD, ON_A_WORD), 990):
        assert (job.state, job.exit_code) == ("failed", cause.code)
        assert cause.detail in job.reason


def test_nor_is_one_that_the_scheduler_then_told_to_end(site: Driver) -> None:
    job = site.run(JobSpec(("train",), 24), 0, 1, 2)
    for server, end in (1, ON_A_WORD), (2, TOLD), (0, CRASH):
        site.report(server, job, end)
    assert site.state.jobs[job].exit_code == 3


def test_a_job_that_was_ended_on_a_word_with_no_cause_has_not_succeeded() -> None:
    ends = OK, Exit("exited", 0, cut_short="told", ended_by=0)
    assert {job.state for job in after_each_order(JobSpec(("train",), 16), ends, 1)} == {"failed"}


@pytest.mark.parametrize("servers", [2, 3])
def test_the_first_to_fail_gets_the_blame_though_its_agent_was_away(servers: int) -> None:
    site = Driver()
    job = site.run(JobSpec(("train",), 8 * servers), *range(servers))
    site.do(commands.Detached(0, tuple(range(1, servers))))
    site.report(0, job, Exit("exited", 9, rank=0, failed_s=2.0))
    site.report(1, job, Exit("exited", 5, rank=8, failed_s=1.0))
    for server in range(2, servers):
        site.report(server, job, Exit("exited", 9, rank=16, failed_s=3.0))
    ended = site.state.jobs[job]
    assert (ended.state, ended.exit_code, ended.latest.outcome.failed_rank) == ("failed", 5, 8)
    assert "silent" not in ended.reason


def test_a_dead_server_keeps_the_blame_whichever_of_its_peers_crashed_first() -> None:
    site = Driver()
    job = site.run(JobSpec(("train",), 24), 0, 1, 2)
    site.do(commands.Detached(0, (2,)))
    site.report(0, job, Exit("exited", 9, rank=0, failed_s=2.0, gaps=(Gap(2, 0.5, 3.0),)))
    site.report(1, job, Exit("exited", 5, rank=8, failed_s=1.0, gaps=(Gap(2, 0.5, 3.0),)))
    site.fence(2)
    ended = site.state.jobs[job]
    assert (
        ended.reason.startswith("server2 went silent") and ended.latest.outcome.failed_rank is None
    )


def test_lack_of_memory_keeps_the_blame_after_a_silence_too() -> None:
    site = Driver()
    job = site.run(JobSpec(("train",), 24), 0, 1, 2)
    site.do(commands.Detached(0, (1,)))
    site.report(0, job, Exit("exited", 9, rank=0, failed_s=3.0))
    site.report(1, job, Exit("exited", 137, rank=8, failed_s=2.0, out_of_memory_gib=4.0))
    site.report(2, job, Exit("exited", 9, rank=16, failed_s=1.0))
    assert site.state.jobs[job].exit_code == 137


def fail_beside_a_silent_server(site: Driver) -> str:
    script = Batch("#!/bin/sh\n", only_if_lost=True)
    spec = JobSpec(("script",), 24, process_per="job", batch=script, restarts=3)
    job = site.run(spec, 0, 1, 2)
    site.do(commands.Detached(0, (2,)))
    site.report(0, job, CRASH)
    return job


@pytest.mark.parametrize("end", [OK, TOLD, Exit("exited", 9, rank=16, failed_s=2.0)])
def test_a_failure_is_the_job_s_own_if_the_silent_server_was_not_lost(
    site: Driver, end: Exit
) -> None:
    job = fail_beside_a_silent_server(site)
    site.report(1, job, TOLD)
    site.report(2, job, end)
    ended = site.state.jobs[job]
    assert (ended.state, ended.exit_code, ended.latest.outcome.failed_rank) == ("failed", 3, 0)
    assert "silent" not in ended.reason


@pytest.mark.parametrize("is_last", [False, True])
@pytest.mark.parametrize("end", [None, LOST, SHUT_DOWN])
def test_but_it_runs_again_if_that_was(site: Driver, end: Exit | None, is_last: bool) -> None:
    job = fail_beside_a_silent_server(site)
    steps = [
        lambda: site.report(2, job, end) if end else site.fence(2),
        lambda: site.report(1, job, TOLD),
    ]
    for step in steps[:: -1 if is_last else 1]:
        step()  # type: ignore[no-untyped-call]
    assert site.state_of(job) == "queued"


@pytest.mark.parametrize(("crashed_s", "state"), [(997.0, "queued"), (1000.1, "failed")])
def test_a_crash_just_before_a_peer_reaches_its_time_limit_uses_a_restart(crashed_s, state):
    """Unlike one just after, whichever of the two is heard first."""
    ends = replace(CRASH, failed_s=crashed_s), replace(OUT_OF_TIME, failed_s=1000.0)
    for first in 0, 1:
        job = (site := Driver()).run(JobSpec(("train",), 16, time_limit_s=1000, restarts=1), 0, 1)
        site.wait(997)
        site.report(first, job, ends[first])
        site.wait(4)
        site.report(1 - first, job, ends[1 - first])
        assert site.state_of(job) == state


@pytest.mark.parametrize("first", [0, 1])
def test_a_requeue_that_a_shutdown_overtakes_is_not_told_as_a_save(site: Driver, first) -> None:
    job = site.run(JobSpec(("train",), 16, stoppable=True, checkpoint="/run"), 0, 1)
    site.do(commands.Requeue(job, "alice"))
    for server in first, 1 - first:
        site.report(server, job, (SHUT_DOWN, ON_A_WORD)[server])
    ended = site.state.jobs[job]
    told = " ".join(each.what for each in ended.history)
    assert (ended.state, ended.stops[-1].outcome) == ("queued", "lost")
    assert "told to save" not in told and "before it had agreed" in told


@pytest.mark.parametrize(
    ("last", "reason"),
    [
        (Exit("time_limit", 143), "it reached its time limit"),
        (Exit("exited", 0, cut_short="told", ended_by=0), "it was ended on server1"),
    ],
)
def test_the_history_blames_a_peer_only_if_no_cause_is_ever_heard(site: Driver, last, reason):
    job = site.run(JobSpec(("train",), 16, time_limit_s=60), 0, 1)
    site.report(0, job, Exit("exited", 0, cut_short="told", ended_by=1))
    assert site.state_of(job) == "stopping"
    site.report(1, job, last)
    told = [each.what for each in site.state.jobs[job].history if "is stopping" in each.what]
    assert told == [f"is stopping, because {reason}"]


def test_a_wide_jobs_history_has_the_first_cause_of_a_stop_and_the_last() -> None:
    site = Driver(Cluster.regular(4, 16))
    job = site.run(JobSpec(("train",), 8 * 64), *range(64))
    for server in reversed(range(64)):
        site.report(server, job, Exit("exited", 1, f"RANK {server} failed", server, 1.0 + server))
    told = [each.what for each in site.state.jobs[job].history]
    first, last = (what for what in told if what.startswith("is stopping"))
    assert "RANK 63 " in first and "RANK 0 " in last and "is running" in told
