import pytest

from hocket.model.api import NewServer
from hocket.model.messages import Exit, Peer
from hocket.model.plan import Placement, Plan, Turns
from hocket.model.planning import (
    Replan,
    ServerView,
    Start,
)
from hocket.model.spec import JobSpec
from hocket.scheduler.core.servers.presence import desired
from hocket.scheduler.core.servers.watchdog import Watchdog
from hocket.scheduler.core.state import commands
from hocket.scheduler.core.state.ledger import Spent
from tests.scheduler.core.driver import OK, START_S, WHOLE, Driver, briefing, dated_key

PAIR = JobSpec(("train",), 16)
RESTARTING = JobSpec(("train",), 16, restarts=1)
TIMED = Plan(Turns(500.0, 20.0, 50.0))


def test_a_job_runs_and_is_charged(site: Driver) -> None:
    job = site.submit(PAIR)
    site.place(job, 2, 0)
    (launch,) = desired(site.state, 0).launches
    assert (launch.node_rank, launch.peers) == (
        1,
        (Peer(2, "host2", 9000, 1), Peer(0, "host0", 9000)),
    )
    site.report(0, job)
    assert site.state_of(job) == "starting"
    site.report(2, job)
    assert site.state_of(job) == "running"
    site.now_s += 100
    site.report(0, job, OK)
    assert (site.state_of(job), site.busy_slots) == ("running", [0, 0, 8, 0])
    site.report(2, job, OK)
    assert (site.state_of(job), site.state.jobs[job].exit_code) == ("succeeded", 0)
    assert site.state.ledger.accounts["alice"].spent == {"default": Spent(1600.0)}


@pytest.mark.parametrize(
    "placement",
    [
        Placement((0, 1), WHOLE),  # taken
        Placement((1, 3), WHOLE),  # drained
        Placement((1, 1), WHOLE),
        Placement((1,), WHOLE),
        Placement((1, 9), WHOLE),
        Placement((1, -2), WHOLE),
        Placement((1, 2), WHOLE[1:]),
        Placement((1, 2), (*WHOLE[1:], 8)),
    ],
)
def test_a_bad_placement_goes_back_to_the_planner(site: Driver, placement: Placement) -> None:
    site.place(site.submit(JobSpec(("small",))), 0, slots=(5,))
    site.do(commands.Drain(3, "fan"))
    job = site.submit(PAIR)
    site.decide(Start(job, placement, Plan(), None))
    assert (site.state_of(job), site.busy_slots) == ("queued", [1, 0, 0, 0])
    assert site.view(job).waiting


def test_an_earlier_planner_is_ignored(site: Driver) -> None:
    job = site.submit(PAIR)
    start = Start(job, Placement((0, 1), WHOLE), Plan(), None)
    late = commands.Decided(site.state.ledger.generation, start)
    site.epoch += 1
    site.do(late)
    assert site.state_of(job) == "queued"


def test_only_a_different_plan_gets_a_version_and_a_new_planner_adopts_it(site: Driver) -> None:
    job = site.run(PAIR, 0, 1)
    for _ in range(2):
        site.decide(Replan(job, TIMED, None))
    assert [desired(site.state, n).launches[0].version for n in (0, 1)] == [2, 2]
    (adopted,) = briefing(site.state)
    assert adopted.placed.plan == TIMED


def test_a_restart_waits_until_the_last_attempt_is_gone(site: Driver) -> None:
    job = site.run(RESTARTING, 0, 1)
    site.report(0, job, Exit("exited", 3))
    assert site.state_of(job) == "stopping" and desired(site.state, 1).launches[0].stop
    site.report(1, job, Exit("exited", 143))
    assert site.state_of(job) == "queued"
    site.place(job, 1, 2)
    site.report(1, job, Exit("exited", 143))  # a late word of the first attempt
    assert (site.state_of(job), site.busy_slots) == ("starting", [0, 8, 8, 0])
    site.report(1, job, Exit("exited", 4), attempt=2)
    site.report(2, job, Exit("unstarted"), attempt=2)
    assert (site.state_of(job), site.state.jobs[job].exit_code) == ("failed", 4)


@pytest.mark.parametrize("cancelled", [False, True])
def test_neither_a_time_limit_nor_a_cancellation_restarts(site: Driver, cancelled: bool) -> None:
    job = site.run(RESTARTING, 0, 1)
    site.report(0, job, Exit("exited" if cancelled else "time_limit", 143))
    if cancelled:
        site.do(commands.Cancel(job, "alice"))
    site.report(1, job, OK)
    assert site.state_of(job) == ("cancelled" if cancelled else "failed")


def test_a_new_boot_adopts_what_it_has_and_loses_the_rest(site: Driver) -> None:
    job = site.run(PAIR, 0, 1)
    site.report(0, job, boot="second", replaces="boot")
    site.report(0, boot="dead", replaces="boot")
    assert site.state_of(job) == "running"
    site.report(1, boot="second", replaces="boot")
    assert (site.state_of(job), site.busy_slots) == ("stopping", [8, 0, 0, 0])


@pytest.mark.parametrize(("crash_s", "outcome"), [(101, "failed"), (50, "queued")])
def test_a_crash_that_a_peers_time_limit_caused_is_no_reason_to_restart(
    site: Driver, crash_s: float, outcome: str
) -> None:
    job = site.run(JobSpec(("train",), 16, restarts=1, time_limit_s=100), 0, 1)
    site.now_s += crash_s
    site.report(1, job, Exit("exited", 1))
    site.now_s = START_S + 110
    site.report(0, job, Exit("time_limit"))
    assert site.state_of(job) == outcome
    assert ("time limit" in site.state.jobs[job].reason) == (outcome == "failed")


def test_a_silent_server_keeps_its_slots_until_it_is_fenced(site: Driver) -> None:
    job = site.run(PAIR, 0, 1)
    site.do(commands.Detached(0, (1,)), commands.Cancel(job, "alice"))
    site.report(0, job, OK)
    watchdog = Watchdog()
    assert not watchdog.overdue(site.state, [], 0.0)
    site.do(*watchdog.overdue(site.state, [], 1.0))
    assert [(it.placed.still_on, it.ended.how) for it in site.news()] == [((1,), "failed")]
    assert (site.state_of(job), site.busy_slots) == ("stopping", [0, 8, 0, 0])
    assert site.refusal(commands.Fence(1, "earlier", "off")) == "conflict"
    site.fence(1)
    assert (site.state_of(job), site.busy_slots) == ("cancelled", [0, 0, 0, 0])


@pytest.mark.parametrize("noticed", ["before", "after"])
def test_the_healthy_peer_of_a_dead_server_is_not_blamed(site: Driver, noticed: str) -> None:
    job = site.run(RESTARTING, 0, 1)
    if noticed == "before":
        site.do(commands.Detached(0, (1,)))
    site.report(0, job, Exit("exited", 1))
    site.fence(1)
    *_, cause = (event.what for event in site.state.jobs[job].history if "because" in event.what)
    healthy, dead = map(site.state.server_name, (0, 1))
    assert cause.index(dead) < cause.index(healthy)
    assert site.state.jobs[job].backoff.avoid == (1,)
    assert not any(server.failures for server in site.state.servers)


def test_the_server_that_failed_first_is_blamed_if_its_peers_are_alive(site: Driver) -> None:
    job = site.run(RESTARTING, 0, 1)
    for server in 0, 1:
        site.report(server, job, Exit("exited", 1, rank=server, failed_s=2.0 - server))
    assert [len(server.failures) for server in site.state.servers] == [0, 1, 0, 0]


def test_a_job_that_goes_back_to_the_queue_has_a_new_version_without_turns(site: Driver) -> None:
    job = site.run(RESTARTING, 0, 1)
    site.decide(Replan(job, TIMED, None))
    for server in 0, 1:
        site.report(server, job, Exit("exited", 1))
    queued = site.state.jobs[job]
    assert (queued.state, queued.plan, queued.version) == ("queued", Plan(), 3)


def test_a_fence_holds_only_for_the_silence_that_it_was_meant_for(site: Driver) -> None:
    assert site.refusal(commands.Fence(1, "boot", "off")) == "conflict"
    site.do(commands.Detached(0, (1,)))
    late = commands.Fence(1, "boot", "off", site.state.servers[1].silent_since_s)
    site.report(1)
    assert site.refusal(late) == "conflict"
    site.now_s += 10
    site.do(commands.Detached(0, (1,)))
    assert site.refusal(late) == "conflict"


def test_a_server_that_returns_from_a_fence_is_used_once_its_orphans_are_gone(site: Driver) -> None:
    job = site.run(PAIR, 0, 1)
    site.fence(1)
    site.report(1, job)
    assert site.state.servers[1].state == "fenced"
    site.report(1, job, boot="second", replaces=desired(site.state, 1).incarnation)
    assert (site.state.servers[1].state, site.state.servers[1].usable) == ("up", False)
    site.report(1, job, OK, boot="second")
    assert not site.state.servers[1].usable  # until the agent has forgotten the orphan's exit
    site.report(1, boot="second")
    assert site.news() == [ServerView((1,), usable=True)]


def test_what_is_left_of_a_partly_released_gang_runs_free(site: Driver) -> None:
    job = site.run(PAIR, 0, 1)
    site.decide(Replan(job, TIMED, None))
    site.report(0, job, OK)
    site.do(commands.PartialRelease(job, 1))
    site.decide(Replan(job, TIMED, None))  # which was on its way
    (launch,) = desired(site.state, 1).launches
    assert (launch.plan.turns, launch.version) == (None, 3)


def test_the_schedulers_own_absence_does_not_count_against_a_gang(site: Driver) -> None:
    job = site.submit(PAIR)
    site.place(job, 0, 1)
    site.do(commands.Detached(0, (1,)))
    watchdog, looks_s = Watchdog(), [*range(10), *range(30, 50)]
    assert [now_s for now_s in looks_s if watchdog.overdue(site.state, [], now_s)] == [45]


def test_after_a_restore_nothing_runs_again_unasked(site: Driver) -> None:
    alive, vanished = site.run(PAIR, 0, 1), site.run(RESTARTING, 2, 3)
    queued = site.submit(PAIR)
    site.do(commands.Restored(int(START_S) + 60))
    site.now_s += 120
    for server, found in enumerate([alive, alive, "999", None]):
        site.report(server, found, boot="again", replaces=desired(site.state, server).incarnation)
    assert list(map(site.state_of, (alive, vanished, queued))) == ["running", "held", "held"]
    assert desired(site.state, 0).launches[0].version > 10**9
    assert desired(site.state, 2).spared == ("999",) and not site.state.servers[2].usable
    assert site.refusal(commands.Submit("alice", dated_key(START_S + 30), PAIR)) == "key_expired"
    assert int(site.submit(PAIR)) > 10**9
    site.do(commands.Release(queued, "admin"))
    jumped = 1000 * site.state.ledger.restored_s
    assert (site.state_of(queued), site.state.jobs[queued].attempt) == ("queued", jumped)


def come_back(site: Driver, server: int, job: str | None = None, attempt: int = 1) -> None:
    void = desired(site.state, server).incarnation
    site.report(server, job, boot="again", replaces=void, attempt=attempt)


def test_a_held_job_is_not_released_while_it_may_be_running(site: Driver) -> None:
    job = site.submit(PAIR)
    site.do(commands.Restored(int(START_S) + 60))
    for server, found in enumerate([None, None, job, None]):
        assert site.refusal(commands.Release(job, "admin")) == "conflict"
        come_back(site, server, found)
    assert site.refusal(commands.Release(job, "admin")) == "conflict"
    site.report(2, boot="again")
    assert site.refusal(commands.Release(job, "admin")) is None


@pytest.mark.parametrize("cancelled_first", [False, True])
def test_a_launch_may_have_been_withdrawn_and_run_elsewhere_since_the_backup(
    site: Driver, cancelled_first: bool
) -> None:
    site.place(job := site.submit(PAIR), 0, 1)
    site.do(commands.Restored(int(START_S) + 60))
    if cancelled_first:
        site.do(commands.Cancel(job, "alice"))
    for server, found in enumerate([None, None, job, job]):
        come_back(site, server, found, attempt=2)
    assert site.state_of(job) == "held"
    site.do(commands.Cancel(job, "alice"))
    assert (site.state_of(job), desired(site.state, 2).spared) == ("held", ())
    for server in 2, 3:
        site.report(server, boot="again")
    assert site.state_of(job) == "cancelled"


def test_a_job_has_new_attempt_numbers_after_each_restore_of_one_backup() -> None:
    attempts = set()
    for later_s in 60, 61:
        site = Driver()
        job = site.submit(PAIR)
        site.do(commands.Restored(int(START_S) + later_s))
        for server in range(4):
            come_back(site, server)
        site.do(commands.Release(job, "admin"))
        site.place(job, 0, 1)
        attempts.add(desired(site.state, 0).launches[0].attempt)
    assert len(attempts) == 2


def test_a_server_is_not_removed_while_anything_may_be_running_on_it(site: Driver) -> None:
    site.do(commands.Restored(int(START_S) + 60))
    assert site.refusal(commands.RemoveServer(3)) == "conflict"
    site.fence(3)
    assert site.refusal(commands.RemoveServer(3)) is None


def test_a_forgotten_job_may_finish_on_a_server_that_was_forgotten_too(site: Driver) -> None:
    site.do(commands.Restored(int(START_S) + 60), commands.AddServer(NewServer("late", 0)))
    come_back(site, 4, "999")
    assert desired(site.state, 4).spared == ("999",)


def test_a_held_job_that_is_cancelled_is_stopped_and_only_then_ends(site: Driver) -> None:
    running, idle, restarted = site.submit(PAIR), site.submit(PAIR), site.run(RESTARTING, 0, 1)
    jobs = running, idle, restarted
    site.do(commands.Restored(int(START_S) + 60), commands.Cancel(restarted, "alice"))
    come_back(site, 0, running)
    come_back(site, 1)
    come_back(site, 2, restarted, attempt=2)
    assert [desired(site.state, server).spared for server in (0, 2)] == [(running,), ()]
    site.do(commands.Cancel(running, "alice"), commands.Cancel(idle, "alice"))
    assert site.state.changes.servers == {0} and not desired(site.state, 0).spared
    assert list(map(site.state_of, jobs)) == ["held"] * 3
    site.fence(3)
    assert list(map(site.state_of, jobs)) == ["held", "cancelled", "held"]
    site.report(0, boot="again")
    site.report(2, boot="again")
    assert list(map(site.state_of, jobs)) == ["cancelled"] * 3
