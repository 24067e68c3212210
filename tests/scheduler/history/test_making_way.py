"""While jobs end by the thousand, the writing of their records waits, but not for long."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from hocket.model.spec import JobSpec
from hocket.scheduler.core.jobs import admission
from hocket.scheduler.core.state import commands
from hocket.scheduler.history import keeper
from hocket.scheduler.replication import rush
from hocket.scheduler.replication.peers import HistoryHeld
from tests.scheduler.growth.site import Site


class Scene:
    def __init__(self, monkeypatch) -> None:
        self.site, self.now_s = Site(1), 0.0
        for module in keeper, rush:
            monkeypatch.setattr(module, "now_s", lambda: self.now_s)
        monkeypatch.setattr(keeper, "RECENT_BYTES", 0)
        self.keeper = keeper.Keeper(
            Mock(), SimpleNamespace(state=self.site.state), *[Mock()] * 2, 0
        )
        self.keeper.changed()

    def cancel(self, count: int) -> None:
        first, *others = (self.site.submit(JobSpec(("train",))) for _ in range(count))
        self.site.do(commands.Cancel(first, "alice", None, tuple(others)))
        self.keeper.changed()

    @property
    def writes(self) -> bool:
        return bool(self.keeper._due(HistoryHeld()))


@pytest.fixture
def scene(monkeypatch) -> Scene:
    return Scene(monkeypatch)


def test_it_waits_only_until_the_rush_is_over(scene):
    scene.cancel(10)
    assert scene.writes
    scene.cancel(1000)
    assert not scene.writes
    scene.now_s += rush.RUSH_LINGERS_S
    assert scene.writes


def test_it_keeps_up_with_a_rush_that_lasts(scene, monkeypatch):
    monkeypatch.setattr(keeper, "HISTORY_MAKES_WAY_S", 2.5)
    seen = []
    for _ in range(6):
        scene.cancel(600)
        seen.append(scene.writes)
        scene.now_s += 0.6
    assert seen == [False] * 5 + [True]


def test_it_does_not_wait_if_finished_jobs_would_take_the_queues_room(scene, monkeypatch):
    monkeypatch.setattr(admission, "MOST_JOB_BYTES", admission.ACTIVE_BYTES + 100_000)
    scene.cancel(1000)
    assert scene.writes
