"""The last day's goodput and queue."""

from contextlib import closing
from unittest.mock import Mock

import pytest

from hocket.model.api import Goodput
from hocket.model.job import Report
from hocket.model.messages import Measurement
from hocket.model.spec import JobSpec
from hocket.scheduler.core.state import commands
from hocket.scheduler.telemetry.looping import Looping
from hocket.scheduler.telemetry.trends import INTERVAL_S, TrendRecorder, goodput
from tests.scheduler.core.driver import Driver
from tests.scheduler.simulation.nodes import Node
from tests.scheduler.simulation.world import CLUSTER, World
from tests.scheduler.telemetry.collected import Collected

DAY_S = 86_400


def test_it_keeps_means_for_a_day_and_leaves_out_what_it_did_not_see() -> None:
    site = Driver()
    telemetry = Mock(looping=Looping())
    telemetry.looping.note("1", 8, colliding=0.1, holding=0.3)
    telemetry.looping.note("1", 16, colliding=0.25, holding=0.0)
    recorder = TrendRecorder(Mock(state=site.state), Mock(), telemetry)
    site.run(JobSpec(("train",), 16), 0, 1)
    for _ in range(2):
        recorder.sample()
        site.submit(JobSpec(("train",)))
    site.wait(10)
    (first,) = recorder.view().intervals
    assert (first.queued_jobs, first.goodput.training, first.goodput.idle) == (0.5, 12 / 32, 0.5)
    assert (first.from_s, first.to_s) == (site.now_s - 10, site.now_s)

    for _ in range(1000):
        site.wait(2 * INTERVAL_S)
        recorder.sample()
    intervals = recorder.view().intervals
    assert len(intervals) == DAY_S // (2 * INTERVAL_S)
    assert intervals[-1].to_s - intervals[0].from_s == pytest.approx(DAY_S, abs=2 * INTERVAL_S)


def test_a_job_counts_as_training_only_while_it_is_seen_to_loop() -> None:
    site = Collected()
    job = site.run(JobSpec(("train",), 8), 0)
    loops = [Measurement(job, 1, 1, Report(10, 300, 1, 100, 100, 0), 1.0)]
    training, unseen = Goodput(0.25, 0, 0, 0.75, 0, 0), Goodput(0, 0, 0, 0.75, 0, 0.25)

    def after(seconds: float) -> Goodput:
        site.pass_time(seconds)
        return goodput(site.state, site.loops)

    assert after(1) == unseen
    for seconds, expected in [(20, training)] * 4 + [(60, unseen), (1, training)]:
        site.tell(0, *loops)
        assert after(seconds) == expected
    site.say(0, job, stalled_s=100.0)
    assert site.state.hung and after(1) == unseen
    site.say(0, job)
    assert not site.state.hung and after(1) == training


def test_it_outlasts_a_restart_of_each_replica_in_turn() -> None:
    with closing(World(0)) as world:
        nodes, timeline = world.network.nodes, world.timeline
        submit = commands.Submit("alice", "key", JobSpec(("sleep", "1")))
        nodes[0].deliver(2.0, lambda replica: replica.proposals.propose(submit, None))
        timeline.run_until(INTERVAL_S + 10)
        for number in range(len(nodes)):
            nodes[number].crash()
            nodes[number] = Node(number, CLUSTER, world.network, world.store)
            timeline.run_until(timeline.now_s + 10)
        for node in nodes:
            assert node.replica
            queued = [each.queued_jobs for each in node.replica.trends.view().intervals]
            assert queued == pytest.approx([1, 1], abs=0.01)
