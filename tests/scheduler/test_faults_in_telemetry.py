"""Measurements can be made again, so a fault in handling them ends no replica and stops no job."""

from contextlib import closing

import pytest

from hocket.scheduler.core.state.commands import Cancel
from hocket.scheduler.telemetry.flows import MeasuredFlows
from hocket.scheduler.telemetry.links import LinkWatch
from hocket.scheduler.telemetry.loops import LoopTelemetry
from hocket.scheduler.telemetry.polling import Collectors
from hocket.scheduler.telemetry.summaries import Summaries
from hocket.scheduler.telemetry.trends import TrendRecorder
from hocket.scheduler.telemetry.uses import JobUses
from hocket.site.containment import contained
from tests.scheduler.planning.test_warm_followers import Site
from tests.scheduler.simulation.world import World


def fail(*_):
    raise KeyError("planted")


@pytest.mark.parametrize(
    "kind", [MeasuredFlows, LinkWatch, LoopTelemetry, TrendRecorder, JobUses, Summaries, Collectors]
)
def test_a_job_runs_and_ends_though_every_call_raises(kind, monkeypatch):
    for name, method in vars(kind).items():
        if callable(method) and not name.startswith("_"):
            monkeypatch.setattr(kind, name, fail)
    with closing(World(seed=0)) as world:
        site = Site(world)
        epoch = site.state.ledger.epoch
        site.submit("key", 16)
        site.wait(10.0)
        assert site.state.jobs["1"].state == "running"
        site.write(Cancel("1", "alice"))
        site.wait(20.0)
        assert not list(site.state.placed())
        assert site.state.ledger.epoch == epoch


def test_a_fault_that_lasts_is_logged_ever_more_rarely(caplog):
    for _ in range(100):
        contained("pass this test")(fail)()
    assert caplog.text.count("KeyError: 'planted'") == len([1, 2, 4, 8, 16, 32, 64])
