"""Ways in which a job was once kept waiting, or could have been. The referee watches each."""

from collections.abc import Callable
from random import Random

import pytest
from msgspec.structs import replace

from hocket.model.cluster import Cluster
from hocket.model.job import Profile
from hocket.model.job_control import JobUpdate
from hocket.model.planning import Decision, Start
from hocket.model.spec import JobSpec
from hocket.planner.packing.window import DEPTH
from hocket.scheduler.core.state import commands
from tests.scheduler.queueing.referee import SLACK_S, Referee
from tests.scheduler.queueing.site import DAY_S, HOUR_S, Conduct, Site

MAX_DELAY_S = 2 * HOUR_S


def site_of(racks: int, servers_per_rack: int, max_delay_s: float = MAX_DELAY_S) -> Site:
    cluster = Cluster.regular(racks, servers_per_rack, oversubscription=8)
    site = Site(replace(cluster, max_delay_s=max_delay_s))
    Referee(site)
    return site


def submit(
    site: Site, servers: int, limit_s: float, conduct: Conduct | None = None, **spec: object
) -> str:
    """Unless it is said otherwise, the job runs to its limit and has no grace."""
    plain = JobSpec(("train",), 8 * servers, time_limit_s=limit_s, grace_s=0, save_limit_s=60)
    job = site.submit(replace(plain, **spec), conduct or Conduct(limit_s))
    site.settle()
    return job


def wait_s(site: Site, job: str, each_minute: Callable[[], object] = lambda: None) -> float:
    def has_started() -> bool:
        each_minute()
        return job in site.started_s

    site.run(2 * DAY_S, until=has_started)
    return site.started_s.get(job, site.now_s) - site.state.jobs[job].queued_uptime_s


def small_jobs(site: Site, every_s: float, run_s: float) -> Callable[[], None]:
    random, next_s = Random(1), site.now_s

    def submit_if_due() -> None:
        nonlocal next_s
        if site.now_s >= next_s:
            next_s += every_s
            submit(site, 1, 2 * run_s, Conduct(random.uniform(0.5, 1.5) * run_s))

    return submit_if_due


def hand_back(site: Site, job: str) -> None:
    """The next time that it is placed."""
    watch, done = site.before_commit, False

    def blink(decision: Decision) -> None:
        nonlocal done
        watch(decision)
        if isinstance(decision, Start) and decision.job == job and not done:
            done = True
            site.blink(decision.placement.servers[0])

    site.before_commit = blink


@pytest.mark.parametrize("short_runs", [0, 8])
def test_a_long_job_takes_no_server_that_the_first_needs_whatever_its_recipe_says(
    short_runs: int,
) -> None:
    site = site_of(1, 8)
    for _ in range(short_runs):
        submit(site, 1, 30 * DAY_S, Conduct(1))
        site.run(2)
    submit(site, 7, 4 * HOUR_S, command=("other",))
    large = submit(site, 8, HOUR_S)
    submit(site, 1, 30 * DAY_S)
    assert wait_s(site, large) == 4 * HOUR_S


def test_a_long_job_waits_for_a_better_place_no_longer_than_the_maximum_delay() -> None:
    site = site_of(4, 8)
    for _ in range(4):
        submit(site, 5, 60 * DAY_S)
    site.run(3 * HOUR_S, until=(stream := small_jobs(site, 300, HOUR_S)))
    job = submit(site, 8, 30 * DAY_S, pattern="all_to_all")
    assert wait_s(site, job, stream) <= 3 * HOUR_S + MAX_DELAY_S


def test_a_large_job_that_is_handed_back_waits_no_longer_for_that() -> None:
    def waits_s(handed_back: bool) -> float:
        site = site_of(1, 16)
        site.run(4 * HOUR_S, until=(stream := small_jobs(site, 300, 2 * HOUR_S)))
        job = submit(site, 8, HOUR_S)
        if handed_back:
            hand_back(site, job)
        return wait_s(site, job, stream)

    assert waits_s(True) == waits_s(False) > HOUR_S


def test_a_job_that_is_handed_back_as_soon_as_it_is_first_stays_first() -> None:
    site = site_of(1, 2, max_delay_s=0)
    one, _ = (site.submit(JobSpec(("train",), 16), Conduct(HOUR_S)) for _ in range(2))
    hand_back(site, one)
    site.settle()
    assert list(site.started_s) == [one]


@pytest.mark.parametrize(
    ("overtime", "kind"),
    [
        ("grace_s", {}),
        ("save_limit_s", {"stoppable": True}),
        ("save_limit_s", {"after_save": "cp a b"}),
    ],
)
@pytest.mark.parametrize(("seconds", "fits"), [(1, True), (3600, False)])
def test_backfill_counts_the_time_that_a_job_has_after_its_limit(
    overtime: str, kind: dict[str, object], seconds: float, fits: bool
) -> None:
    site = site_of(1, 2)
    submit(site, 1, 600)
    urgent = submit(site, 2, 60, priority=10)
    spec = {overtime: seconds, **kind}
    borrower = submit(site, 1, 5, Conduct(DAY_S, stubborn=True), **spec)
    assert (borrower in site.started_s) == fits
    assert wait_s(site, urgent) == 600


def test_a_priority_does_not_wait_for_a_job_that_is_stopping_on_a_dead_server() -> None:
    site = site_of(1, 4)
    jobs = [submit(site, 1, 30 * DAY_S, stoppable=True, checkpoint="/run") for _ in range(4)]
    site.run(HOUR_S)
    site.silence(site.state.jobs[jobs[0]].placement.servers[0])
    site.do(commands.Cancel(jobs[0], "alice"))
    assert wait_s(site, submit(site, 1, HOUR_S, priority=10)) <= SLACK_S


def test_a_job_cannot_shed_its_limit_by_ending_one_of_its_tasks() -> None:
    site = site_of(1, 2)
    submit(site, 2, HOUR_S, Conduct(HOUR_S, uneven=True))
    large = submit(site, 2, HOUR_S)
    submit(site, 1, 30 * DAY_S)
    assert wait_s(site, large) == HOUR_S


def test_older_jobs_that_come_back_to_the_queue_do_not_hide_the_first() -> None:
    site = site_of(1, 5)
    older = [
        submit(site, 0, DAY_S, accelerators=1, stoppable=True, checkpoint="/run") for _ in range(40)
    ]
    first = submit(site, 0, HOUR_S, accelerators=1)
    for job in older[: DEPTH + 1]:
        site.do(commands.Requeue(job, "alice"))
    decisions: list[Decision] = []
    site.before_commit = decisions.append
    site.run(60)
    assert next(each.job for each in decisions if isinstance(each, Start)) == first


def test_a_job_that_its_quota_held_back_does_not_take_the_place_of_the_next_first() -> None:
    site = site_of(1, 3)
    site.do(commands.SetQuota("vision", 24))
    submit(site, 2, 5 * HOUR_S)
    submit(site, 3, 30 * DAY_S, tenant="vision")
    other = submit(site, 3, HOUR_S)
    submit(site, 1, HOUR_S, tenant="vision", priority=1)
    assert wait_s(site, other) == 5 * HOUR_S


@pytest.mark.parametrize("servers", [3, 4])
def test_a_server_that_reconnects_costs_the_first_job_nothing(servers: int) -> None:
    site = site_of(1, 4)
    submit(site, 1, HOUR_S if servers == 4 else 40 * DAY_S)
    ending = submit(site, 1, HOUR_S)
    large = submit(site, servers, HOUR_S)
    submit(site, 1, 30 * DAY_S)
    site.silence(server := site.state.jobs[ending].placement.servers[0])
    site.run(10)
    site.hear(server)
    assert wait_s(site, large) == HOUR_S


def test_a_first_job_that_needs_a_dead_server_holds_others_up_only_briefly() -> None:
    site = site_of(1, 3)
    ending = submit(site, 1, HOUR_S)
    submit(site, 3, HOUR_S)
    long = submit(site, 1, 30 * DAY_S)
    site.after_round = lambda: None  # the promise is void
    site.silence(site.state.jobs[ending].placement.servers[0])
    assert wait_s(site, long) <= SLACK_S


def test_no_room_is_kept_from_the_first_job_past_its_latest_start() -> None:
    site = site_of(1, 3, max_delay_s=0)
    slow = Conduct(DAY_S, stubborn=True)
    submit(site, 1, DAY_S)
    submit(site, 1, DAY_S, slow, stoppable=True, checkpoint="/run", save_limit_s=1500)
    site.run(HOUR_S)
    gathering = submit(site, 2, DAY_S)
    assert site.state.jobs[gathering].room
    assert wait_s(site, submit(site, 1, 60, priority=1)) == 0


def test_a_promise_outlasts_a_rise_of_the_maximum_delay() -> None:
    site = site_of(2, 4, max_delay_s=600)
    for _ in range(2):
        submit(site, 3, 30 * DAY_S)
    heavy = JobSpec(("train",), 16, declared=Profile(300, 0.8, 400), time_limit_s=30 * DAY_S)
    job = site.submit(heavy, Conduct(DAY_S))
    submit(site, 8, HOUR_S)  # so that there is not room for all
    assert job not in site.started_s
    site.do(commands.SetMaxDelay(DAY_S))
    assert wait_s(site, job) <= 600 + SLACK_S


@pytest.mark.parametrize("new_leader", [False, True])
def test_a_job_that_a_silence_made_late_counts_from_its_launch(new_leader: bool) -> None:
    site = site_of(1, 2, max_delay_s=0.0)
    site.silent.add(0)  # which the log does not know yet
    late = submit(site, 1, 2 * HOUR_S)
    assert site.state.jobs[late].placement.servers == (0,)
    site.silence(0)
    site.run(HOUR_S)
    site.hear(0)
    site.settle()
    if new_leader:
        site.elect()
    first = submit(site, 2, HOUR_S)
    assert site.first() == (first, site.now_s + 2 * HOUR_S)


def before_the_start_of(site: Site, job: str, command: commands.Command) -> None:
    """Gets a command into the log between the planner's decision and that decision's entry."""
    watch = site.before_commit

    def race(decision: Decision) -> None:
        watch(decision)
        if isinstance(decision, Start) and decision.job == job:
            site.do(command)

    site.before_commit = race


@pytest.mark.parametrize("new_leader", [False, True])
def test_a_promise_does_not_go_on_counting_a_start_that_came_to_nothing(new_leader: bool) -> None:
    site = Site(replace(Cluster.regular(1, 2), max_delay_s=0.0))
    submit(site, 1, HOUR_S)
    month = JobSpec(("train",), 8, time_limit_s=30 * DAY_S)
    doomed = site.submit(month, Conduct(DAY_S))
    first = site.submit(replace(month, accelerators=16), Conduct(DAY_S))
    before_the_start_of(site, doomed, commands.Cancel(doomed, "alice"))
    site.after_round = site.elect if new_leader else site.after_round
    site.settle()
    assert site.first() == (first, site.now_s + HOUR_S)
    submit(site, 1, DAY_S)
    assert wait_s(site, first) == HOUR_S


def test_a_limit_that_was_shortened_just_before_the_start_is_the_one_that_counts() -> None:
    site = Site(replace(Cluster.regular(1, 1), max_delay_s=0.0))
    job = site.submit(JobSpec(("train",), 8, time_limit_s=30 * DAY_S, grace_s=0), Conduct(DAY_S))
    before_the_start_of(site, job, commands.Update(job, "alice", JobUpdate(time_limit_s=HOUR_S)))
    site.settle()
    first = submit(site, 1, HOUR_S)
    assert site.first() == (first, site.now_s + HOUR_S)


@pytest.mark.parametrize("logged", [0, 1, 2])
def test_a_leader_that_dies_within_a_round_spends_the_maximum_delay_once(logged) -> None:
    """The round promises a latest start, and backfills a job that only this promise allows."""
    site = Site(replace(Cluster.regular(1, 2), max_delay_s=12 * HOUR_S))
    submit(site, 1, HOUR_S)
    latest_s = site.now_s + 13 * HOUR_S
    wide = site.submit(JobSpec(("train",), 16, time_limit_s=DAY_S), Conduct(DAY_S))
    small = site.submit(JobSpec(("train",), 8, time_limit_s=10 * HOUR_S), Conduct(DAY_S))
    site._tell_planner()
    decisions = site.planner.decide(site.now_s)
    assert {it.job for it in decisions} == {wide, small}
    for decision in decisions[:logged]:
        site.do(commands.Decided(site.state.ledger.generation, decision))
    site.elect()
    site.settle()
    assert site.first() == (wide, pytest.approx(latest_s, abs=1))
