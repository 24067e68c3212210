import asyncio

import pytest
from msgspec import Raw

from hocket.model.formats import AGENT_PROTOCOL
from hocket.model.messages import FROM_AGENT, Status
from hocket.model.spec import JobSpec
from hocket.scheduler.core.state.commands import HandOver, Note, Reported, Submit
from hocket.scheduler.core.state.state import Changes
from hocket.scheduler.replication.proposals import Proposals


def test_a_proposal_that_nobody_waits_for_is_not_sent_to_the_next_leader() -> None:
    forwarded: list[list[Raw]] = []

    async def propose_and_give_up() -> None:
        proposals = Proposals(1, forwarded.append)
        proposals.propose(HandOver(1), limit_s=60.0).cancel()
        await asyncio.sleep(0)
        forwarded.clear()
        proposals.changed(2, Changes())

    asyncio.run(propose_and_give_up())
    assert not forwarded


@pytest.mark.parametrize(
    ("command", "code"),
    [
        (Submit("alice", "key", JobSpec(("train",), name="x" * 10_000)), "malformed"),
        (Reported(0, 0, Status("boot", "", "host", 9000, age_s=2e10)), "malformed"),
        (HandOver(2**64), "malformed"),
        (Note("\ud800"), "malformed"),
        (Note("x" * 2_000_000), "too_large"),
    ],
    ids=["long text", "large float", "large integer", "no text", "many bytes"],
)
def test_a_command_that_the_log_could_not_hold_is_refused_and_sent_to_nobody(command, code):
    forwarded = []

    async def propose():
        return await Proposals(1, forwarded.append).propose(command, limit_s=0.0)

    assert asyncio.run(propose()).code == code
    assert not forwarded


def test_the_oldest_status_can_still_be_held_and_passed_on():
    held = Status("boot", "", "host", 9000, age_s=1e10).held_for(5.0)
    assert FROM_AGENT.decode(AGENT_PROTOCOL.encode(held)).age_s == 1e10
