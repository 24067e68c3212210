"""Every rank crashes at once. The core judges what the shims really say of each other."""

from functools import partial

import pytest

from hocket.agent.shim import peers
from hocket.model.messages import Exit
from hocket.model.spec import JobSpec
from hocket.scheduler.core.state import commands
from tests.known_bugs import known_bug, the_bug

RANKS = 0, 1, 2, 3


def unreached_as_all_leave(monkeypatch, is_overtaken):
    """The first shim leaves first. If it is overtaken, the others leave after its first call."""
    orders = {"peers": [("host", 9000)] * len(RANKS), "awaits_peers": False}
    shims, left = [peers.Peers(orders | {"node_rank": rank}) for rank in RANKS], {}

    def leave(ranks):
        for rank in ranks:
            if rank not in left:
                left[rank] = tuple(shims[rank].take_leave(600))

    def call(own, ranks, roll, neighbours):
        for rank in sorted(ranks):
            answer = "closed" if rank in left else shims[rank].hear(roll.to_json())
            shims[own]._take_answer(rank, answer)
            if is_overtaken and not own:
                leave(RANKS[1:])

    monkeypatch.setattr(peers, "wake_main_thread", lambda: None)
    for rank in RANKS:
        monkeypatch.setattr(shims[rank], "_call", partial(call, rank))
    leave(RANKS)
    return left


TAKEN_FOR_A_CUT = known_bug("a peer that has left is unreached, and a new leader finds all silent")


@pytest.mark.parametrize(
    ("is_overtaken", "has_new_leader"),
    [(False, True), (True, False), pytest.param(True, True, marks=TAKEN_FOR_A_CUT)],
)
def test_a_crash_of_every_rank_uses_a_restart(site, monkeypatch, is_overtaken, has_new_leader):
    job = site.run(JobSpec(("train",), 32, restarts=2), *RANKS)
    site.wait(10)
    unreached = unreached_as_all_leave(monkeypatch, is_overtaken)
    if has_new_leader:
        site.epoch += 1
        site.do(commands.Detached(0, RANKS))
    for rank in reversed(RANKS):
        site.wait(0.1)
        site.say(rank, job, exit=Exit("exited", 3, rank=rank, unreached=unreached[rank]))
    assert site.state_of(job) == "queued"
    with the_bug():
        assert site.state.jobs[job].restarts_used == 1, site.state.jobs[job].history[-2:]
