"""Stops, probed spines, and what a planner is told, with planners that follow a script."""

from collections.abc import Mapping

import pytest
from msgspec.structs import replace

from hocket.model.cluster import Cluster
from hocket.model.job import Outflows, RecipeStats, Request
from hocket.model.mesh import mesh_of
from hocket.model.plan import Pin, Placement, Plan, Turns
from hocket.model.planning import (
    Decision,
    Ended,
    Fact,
    FlowsMeasured,
    JobMeasured,
    JobView,
    RecipeLearned,
    Replan,
    RoomKept,
    Start,
    Stop,
)
from hocket.planner.planner import Planner
from hocket.sim.events import Finished, Planned, Started, Stopped
from hocket.sim.playback import BadDecision
from hocket.sim.replay import replay
from hocket.sim.score import Stops, Wait
from hocket.sim.simulation import simulate
from hocket.sim.workload import JobSpec, Workload
from tests.planner.views import adopted, gone, queued, stopping

CLUSTER = Cluster.regular(2, 2, spines=4, oversubscription=0.5, routing="probed", hash_known=False)
JOB = JobSpec("a", 0, 16, 3000, 1000, 0.5, gbps=400, jitter=0, save_s=30, load_s=100)
WORKLOAD = Workload(CLUSTER, (JOB,), 0, 4000)
STOP = Stop("a", "placement")
PINS = (Pin(0, 2, (3,)),)


class Script(Planner):
    """Makes the decisions given for each moment, and keeps what it is told."""

    def __init__(self, script: Mapping[float, list[Decision]]) -> None:
        super().__init__(CLUSTER)
        self._script = dict(script)
        self.facts: list[Fact] = []

    def tell(self, fact: Fact) -> None:
        self.facts.append(fact)

    def decide(self, now_s: float) -> list[Decision]:
        return self._script.pop(now_s, [])


def start(*servers: int, job: str = "a", pins: tuple[Pin, ...] = ()) -> Start:
    return Start(job, Placement(servers, tuple(range(8))), Plan(None, pins), None)


def moved() -> Script:
    return Script({0: [start(0, 2)], 1800: [STOP, RoomKept("a", (0, 1))], 1860: [start(0, 1)]})


def test_a_stop_worked_out_by_hand() -> None:
    planner = moved()
    result = simulate(WORKLOAD, planner, stride=1)
    assert result.playback.events == [
        Started(0, "a", (0, 2)),
        Stopped(1800, "a"),
        Started(1860, "a", (0, 1)),
        Finished(1860 + 100 + 1200, "a"),
    ]
    again = replace(JOB.request(CLUSTER), ran_s=1800, stops=1, is_first_attempt=False)
    assert [fact for fact in planner.facts if isinstance(fact, JobView) and not fact.placed] == [
        queued(JOB.request(CLUSTER)),
        queued(again, room=(0, 1), ended=Ended("saved", 1830, 1800)),
        gone("a", 3160),
    ]
    replayed = replay(WORKLOAD, result.playback.events)
    assert replayed.finish_error.max == 0
    for score in (result.summary, replayed.score):
        assert score.goodput == pytest.approx(3000 / 8000)
        assert score.occupancy == pytest.approx(3130 / 8000)
        assert score.losses.stops == pytest.approx(130 / 8000)
        assert score.stops == Stops(1, 86_400 / 3130, 16 * 130 / 3600)
        assert score.wait == Wait(1, 160, 160)


@pytest.mark.parametrize(
    ("window", "waited_s"),
    [((9, 1820), None), ((9, 1850), 50), ((9, 1900), 100), ((9, 4000), 160), ((1870, 4000), None)],
)
def test_a_wait_counts_if_the_job_starts_in_the_window_or_is_queued_at_its_end(
    window: tuple[float, float], waited_s: float | None
) -> None:
    wait = simulate(Workload(CLUSTER, (JOB,), *window), moved(), stride=1).summary.wait
    assert wait == (Wait(0, 0, 0) if waited_s is None else Wait(1, waited_s, waited_s))


def test_a_stop_in_mid_burst_takes_the_job_off_its_links() -> None:
    thin = replace(CLUSTER, routing="sprayed", link_gbps=(100.0,) * 16)
    jobs = (replace(JOB, iteration_ms=700, comm_fraction=1), replace(JOB, name="b"))
    script = Script({0: [start(0, 2), start(1, 3, job="b")], 1800: [STOP], 1860: [start(0, 2)]})
    workload = Workload(thin, (replace(jobs[0], load_s=1000), jobs[1]), 1802, 2800)
    assert simulate(workload, script, stride=1).summary.slowdown_p99 == pytest.approx(1)


def test_checkpoint_times_can_be_overridden_or_taken_away() -> None:
    assert simulate(WORKLOAD.with_checkpoint_s(9), moved()).summary.wait.mean_s == 69
    with pytest.raises(BadDecision, match="cannot save a checkpoint"):
        simulate(WORKLOAD, moved(), stops=False)


@pytest.mark.parametrize(
    ("script", "told"),
    [
        ({1740: [STOP]}, "only 1740 s after its start"),
        ({1800: [STOP], 1860: [start(0, 1)], 2400: [STOP]}, "only 540 s after its start"),
        ({1800: [STOP, STOP]}, "not running"),
        ({1800: [STOP, start(1, 3)]}, "starts twice"),
        ({1800: [STOP, start(0, 1, job="b")]}, "does not fit on server 0"),
        ({3060: [start(0, 1)]}, "starts twice"),
        ({60: [Replan("a", Plan(), None)]}, "changes its probed spines"),
        ({60: [Replan("a", Plan(None, (Pin(0, 2, (1,)),)), None)]}, "changes its probed spines"),
        ({60: [start(1, 3, job="b", pins=PINS)]}, "servers that it does not hold"),
    ],
)
def test_what_the_rules_forbid_stops_the_run(
    script: dict[float, list[Decision]], told: str
) -> None:
    workload = replace(WORKLOAD, jobs=(JOB, replace(JOB, name="b")))
    with pytest.raises(BadDecision, match=told):
        simulate(workload, Script({0: [start(0, 2, pins=PINS)], **script}))


def test_probed_spines_are_named_at_a_start_and_repeated_in_each_plan() -> None:
    timed = Replan("a", Plan(Turns(1000, 0, 100), PINS), None)
    script = Script({0: [start(0, 2, pins=PINS)], 60: [timed]})
    events = simulate(WORKLOAD, script).playback.events
    assert [each.spines for each in events if isinstance(each, Planned)] == [{"0>2": 3}] * 2
    assert replay(WORKLOAD, events).score.goodput > 0
    with pytest.raises(BadDecision, match="changes its probed spines"):
        replay(WORKLOAD, [events[0], *events[2:]])


def test_flows_come_with_the_first_report_of_each_start_and_each_rerouting() -> None:
    job = replace(JOB, accelerators=24, pattern="all_to_all")
    workload = Workload(replace(CLUSTER, routing="pinned"), (job,), 0, 4000)
    rerouted = Replan("a", Plan(None, PINS), None)
    planner = Script({0: [start(0, 1, 2)], 600: [rerouted], 1800: [STOP], 1860: [start(3, 2, 1)]})
    simulate(workload, planner)
    hashed, pinned, again = (each for each in planner.facts if isinstance(each, FlowsMeasured))
    assert hashed.outflows[0] == Outflows(0, (1, 2), (0.5, 0.5), (-1, CLUSTER.hashed_spine(0, 2)))
    assert pinned.outflows[0].spines == (-1, 3) != hashed.outflows[0].spines
    assert [each.source for each in again.outflows] == [3, 2, 1]
    assert planner.facts[2] == hashed
    assert isinstance(planner.facts[3], JobMeasured)


def test_a_planner_is_told_only_what_a_scheduler_could_know() -> None:
    """Until they have run, jobs that differ only in what is hidden look exactly alike."""
    job = replace(JOB, accelerators=32, declared=None, pattern_declared=False, recipe="r")
    other = replace(
        job,
        iterations=10**6,
        iteration_ms=300,
        comm_fraction=0.3,
        gbps=90,
        pattern="grid",
        stages=2,
        jitter=0.1,
        save_s=5,
        load_s=6,
    )
    allowed = Request("a", 32, recipe="r", stoppable=True, save_limit_s=300)
    for each in (job, other):
        waiting, running = Script({}), Script({0: [start(0, 2, 1, 3)]})
        for planner in (waiting, running):
            simulate(replace(WORKLOAD, jobs=(each,), to_s=900), planner)
        assert waiting.facts == running.facts[:1] == [queued(allowed)]
        assert running.facts[1] == adopted(allowed, start(0, 2, 1, 3).placement, 0)
        assert {type(fact) for fact in running.facts[2:]} == {FlowsMeasured, JobMeasured}


def test_where_flows_cannot_be_seen_hosts_report_only_their_mean_bytes() -> None:
    job = replace(JOB, accelerators=32, mesh=mesh_of("chain", 4))
    planner = Script({0: [start(0, 2, 1, 3)]})
    simulate(Workload(replace(CLUSTER, flows_seen=False), (job,), 0, 900), planner)
    waiting, _, *measured = planner.facts
    assert waiting.request.mesh == job.mesh
    assert measured
    for fact in measured:
        assert isinstance(fact, JobMeasured)
        assert fact.report.sent_bytes == pytest.approx(400e9 / 8 * 0.5 * 3 / 4)


def test_a_job_that_reports_its_traffic_shows_its_peers_and_no_spine() -> None:
    job = replace(JOB, accelerators=32, mesh=mesh_of("chain", 4))
    told = {}
    for is_seen in False, True:
        planner, cluster = Script({0: [start(0, 2, 1, 3)]}), replace(CLUSTER, flows_seen=is_seen)
        simulate(Workload(cluster, (job,), 0, 900, traffic_reported=True), planner)
        (fact,) = (each for each in planner.facts if isinstance(each, FlowsMeasured))
        told[is_seen] = fact.outflows
    assert {spine for each in told[False] for spine in each.spines} == {-1}
    assert {spine for each in told[True] for spine in each.spines} != {-1}
    assert told[False] == tuple(replace(o, spines=(-1,) * len(o.spines)) for o in told[True])


def test_a_new_leader_is_told_what_the_log_holds_and_no_more() -> None:
    jobs = (JOB, replace(JOB, name="b"), replace(JOB, name="c"))
    learned = [RecipeLearned("ann", "r", RecipeStats(save_s=s)) for s in (1, 2)]
    plan, room = Plan(Turns(1000, 0, 100)), RoomKept("a", (0, 1))
    script: dict[float, list[Decision]] = {
        0: [start(1, 3, job="b"), learned[0], RoomKept("c", (0, 2))],
        60: [learned[1], room, RoomKept("c", ()), Replan("b", plan, JOB.profile)],
        1800: [Stop("b", "room")],
    }
    first, second = Script(script), Script({})
    workload = Workload(CLUSTER, jobs, 0, 2000)
    simulate(workload, iter([first, second]).__next__, new_leader_s=1810)
    a, b, c = (job.request(CLUSTER) for job in jobs)
    assert second.facts[:5] == [
        learned[1],
        queued(a, room=room.servers),
        queued(c),
        stopping(adopted(b, start(1, 3).placement, 0, plan, JOB.profile), 1800),
        next(fact for fact in first.facts if isinstance(fact, FlowsMeasured)),
    ]
    assert second.facts[5].ended == Ended("saved", 1830, 1800)
