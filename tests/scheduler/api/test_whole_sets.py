"""A set is never taken for fewer parts than it has."""

import asyncio
from types import SimpleNamespace

import msgspec
import pytest

from hocket.model.dependencies import parse_dependencies
from hocket.model.spec import JobSpec
from hocket.scheduler.api import sets
from hocket.scheduler.core.state.commands import Refused
from tests.scheduler.core.test_sets import ONE, running


@pytest.mark.parametrize("stored", ["1", "2"])
def test_a_part_whose_history_is_out_of_reach_is_not_left_out(stored, monkeypatch):
    async def out_of_reach(*_):
        raise Refused("unavailable", "no replica has that part of the history")

    monkeypatch.setattr(sets.recall, "find", out_of_reach)
    state = running(ONE, ONE).state
    job = state.jobs.pop(stored)
    replica = SimpleNamespace(state=state, history=None, read=lambda: asyncio.sleep(0))
    with pytest.raises(Refused, match="no replica"):
        if stored == "1":
            asyncio.run(sets.on_whole_sets(replica, "afterok:1"))
        else:
            asyncio.run(sets.parts_of(replica, job))


def test_the_longest_dependency_still_has_room_for_the_other_parts_of_a_set():
    state = running(ONE, ONE).state
    replica = SimpleNamespace(state=state, history=None, read=lambda: asyncio.sleep(0))
    given = "singleton,afterok:1" + ":1" * 4086
    whole = asyncio.run(sets.on_whole_sets(replica, given))
    msgspec.convert({"command": ["train"], "dependency": whole}, JobSpec)
    assert [one.job for one in parse_dependencies(whole)] == ["1", "2"]
    assert "singleton" in whole.split(",")
