"""Whom shims call as they leave. Their calls are carried in rounds, with no messenger."""

import pytest

from hocket.agent.shim.peers import Peers
from hocket.agent.shim.roll import Roll

SERVERS, NEIGHBOURS = 100, 8


class Shim(Peers):
    def __init__(self, rank):
        super().__init__({"peers": [None] * SERVERS, "node_rank": rank, "awaits_peers": False})
        self.calls, self.called = [], set()

    def _call(self, ranks, roll, *_):
        self.calls += [(rank, roll) for rank in ranks]
        self.called |= ranks


def talk(shims, callers):
    while not all([shim.spread() for shim in callers]):  # noqa: C419, since each must call
        for shim in callers:
            while shim.calls:
                rank, roll = shim.calls.pop()
                shim._take_answer(rank, shims[rank].hear(roll.to_json()))


def leave_the_first_behind(shims):
    for rank in range(1, SERVERS):
        shims[rank].hear(Roll(gone=1 << rank).to_json())
    talk(shims, shims[1:])
    assert not shims[0].unheld


def test_the_shims_of_a_stopped_job_call_no_new_neighbours_as_they_leave():
    shims = list(map(Shim, range(SERVERS)))
    for shim in shims:
        shim.note_held()
    talk(shims, shims)
    leave_the_first_behind(shims)
    assert {len(shim.called) for shim in shims} == {NEIGHBOURS}


def test_two_shims_that_are_left_far_apart_still_agree():
    shims = list(map(Shim, range(SERVERS)))
    for rank in set(range(SERVERS)) - {0, 50}:
        shims[rank].hear(Roll(gone=1 << rank).to_json())
        talk(shims, [shims[rank]])
    for shim in (left := [shims[0], shims[50]]):
        shim.note_held()
        shim.called.clear()
    talk(shims, left)
    assert [(shim.unheld, shim.called) for shim in left] == [(0, {50}), (0, {0})]


@pytest.mark.xfail(strict=True, reason="docs/known-issues.md: all call one that outlasts them")
def test_a_task_that_outlasts_all_others_is_called_by_few():
    leave_the_first_behind(shims := list(map(Shim, range(SERVERS))))
    assert sum(0 in shim.called for shim in shims) <= 2 * NEIGHBOURS
