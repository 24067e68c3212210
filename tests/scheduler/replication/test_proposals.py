import asyncio

from msgspec import Raw

from hocket.scheduler.core.state.commands import HandOver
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
