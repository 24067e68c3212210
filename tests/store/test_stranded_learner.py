"""Only etcd's leader feeds a learner, so a broken link between the two must move the lead."""

import asyncio
from contextlib import suppress
from pathlib import Path
from unittest.mock import patch

from hocket.store.gateway import OutcomeUnknown
from hocket.store.managed.disk import Life
from hocket.store.managed.gossip import Gossip, merge
from hocket.store.managed.peers import Supervisors
from hocket.store.managed.rules import Running, strands_a_learner
from hocket.store.managed.supervisor import Supervisor
from tests.store.members import Members, running_members

A, B, C = range(3)


async def leads(members: Members, member: int) -> bool:
    with suppress(OutcomeUnknown):
        status = await members._ask(member, "maintenance/status", {})
        return bool(status["leader"] == status["header"]["member_id"])
    return False


def test_the_lead_moves_to_a_member_that_the_learner_reaches(tmp_path: Path) -> None:
    """The link between A and C is cut for the supervisors, and C is fed only while B leads."""
    has_caught_up = Supervisor._has_caught_up

    async def gossip(peers: Supervisors, me: int) -> Gossip:
        others = {A, B, C} - {me}
        reports = {n: None if {me, n} == {A, C} else await peers.report(n) for n in others}
        return merge(me, {n: (r.status, r.gossip) if r else None for n, r in reports.items()})

    async def story() -> None:
        async def is_fed(supervisor: Supervisor, life: Life) -> bool:
            return await leads(members, B) and await has_caught_up(supervisor, life)

        async with running_members(tmp_path) as members:
            await members.kill(C)
            await members.make_leader(A)
            with (
                patch.object(Supervisors, "gossip", gossip),
                patch.object(Supervisor, "_has_caught_up", is_fed),
            ):
                await members.start(C)
                await members.until_voting(A, B, C)

    asyncio.run(story())


def test_the_lead_stays_for_a_voter_or_a_learner_that_is_reached() -> None:
    led, learner = Running(1, led=True), Running(1, standing="behind")
    assert strands_a_learner(A, [led, led, learner], {C})
    assert not strands_a_learner(A, [led, led, learner], {B})
    assert not strands_a_learner(A, [led, led, Running(1)], {C})
