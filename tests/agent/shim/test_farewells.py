"""Whom shims call as they leave. Their calls are carried in rounds, with no messenger."""

from hocket.agent.shim.peers import Peers
from hocket.agent.shim.roll import Roll
from tests.known_bugs import known_bug, the_bug

SERVERS, NEIGHBOURS = 100, 8


class Shim(Peers):
    def __init__(self, rank):
        super().__init__({"peers": [None] * SERVERS, "node_rank": rank, "awaits_peers": False})
        self.calls, self.called = [], set()

    def _call(self, ranks, roll, *_):
        self.calls += [(rank, roll) for rank in ranks]
        self.called |= ranks


def carry_calls(shims, caller):
    while caller.calls:
        rank, roll = caller.calls.pop()
        caller._take_answer(rank, shims[rank].hear(roll.to_json()))


def talk(shims, callers):
    while not all([shim.spread() for shim in callers]):  # noqa: C419, since each must call
        for shim in callers:
            carry_calls(shims, shim)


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


@known_bug("docs/known-issues.md: all call one that outlasts them")
def test_a_task_that_outlasts_all_others_is_called_by_few():
    leave_the_first_behind(shims := list(map(Shim, range(SERVERS))))
    with the_bug():
        assert sum(0 in shim.called for shim in shims) <= 2 * NEIGHBOURS


def test_a_shim_that_missed_its_neighbours_farewells_hears_from_one_that_is_left():
    shims = list(map(Shim, range(SERVERS)))
    slowest, cut_off, others = shims[0], shims[50], shims[:50] + shims[51:]

    def go_on(callers):
        for shim in 10 * callers:
            shim.spread()
            carry_calls(shims, shim)

    for shim in shims:
        shim.note_held()
    shims[49].hear(Roll(held=1 << 50).to_json())
    cut_off.hear = lambda _: "silent"
    go_on(others)
    for rank in set(range(SERVERS)) - {0, 50}:
        shims[rank].hear(Roll(gone=1 << rank).to_json())
    go_on(others)
    for shim in others[1:]:
        shim.hear = lambda _: "closed"
    del cut_off.hear
    go_on([slowest, cut_off])
    assert not cut_off.unheld
