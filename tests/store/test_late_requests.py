"""A request to change etcd's list of members may arrive at any time after it was decided."""

import asyncio
from contextlib import suppress
from pathlib import Path

from hocket.store.gateway import OutcomeUnknown
from hocket.store.managed import joining
from hocket.store.managed.joining import AddLearner, AddPlaceholder, Member, Ready, Remove
from hocket.store.managed.membership import Membership
from tests.known_bugs import known_bug, the_bug
from tests.store.members import DEADLINE_S, running_members
from tests.store.model import World

A, B, C = range(3)
MOST_ADDED = 5

Listed = frozenset[Member]
Request = Member | tuple[str, int]  # one to add, or one to remove or promote


def test_a_late_learner_costs_no_voter_though_another_replica_has_stopped(tmp_path: Path) -> None:
    async def story() -> None:
        async with running_members(tmp_path) as members, asyncio.timeout(2 * DEADLINE_S):
            membership = Membership(members.gateway, members.site, B)
            urls = list[str]()
            while not urls:
                with suppress(OutcomeUnknown):
                    urls.append(await membership.learner_url(C))
            await members.kill(C)
            await members.start(C)
            await members.until_voting(A, B, C)
            voter = members.pid(C)
            await members.kill(A)
            await members.stop_replica(C)  # so that it does not clear up
            while True:
                with suppress(OutcomeUnknown):
                    if any(member.learner for member in await membership._members()):
                        break
                    await membership._call("add", {"peerURLs": urls, "isLearner": True})
                await asyncio.sleep(0.05)
            await members.start(A)
            await members.until_voting(A, B)
            assert members.pid(C) == voter

    asyncio.run(story())


@known_bug("etcd cannot make the adding of a voter depend on anything")
def test_a_late_placeholder_costs_no_quorum() -> None:
    world = World(0, 3)
    world.calm = True
    world.reboot(A, stays_off=True)
    life = world.members[C].disk
    assert life
    world._change(life.generation, AddPlaceholder(Member(99, C, learner=True)))()
    world.run(3000)
    with the_bug():
        assert world.serves(B)


def test_in_no_order_of_requests_is_a_replica_left_with_no_voter_and_no_learner() -> None:
    """Every run of one replica's members, until so many have been added."""
    start = frozenset({Member(1, A)}), frozenset[Request](), 2
    seen, unexplored = {start}, [start]
    while unexplored:
        listed, sent, fresh = unexplored.pop()
        assert listed, "the lock is free, and yet the replica has no voter"
        following = [(_arrive(listed, request), sent - {request}, fresh) for request in sent]
        following += [
            (listed, sent | {request}, fresh + isinstance(request, Member))
            for request in _decide(listed, fresh)
            if not isinstance(request, Member) or fresh < 2 + MOST_ADDED
        ]
        for state in set(following) - seen:
            seen.add(state)
            unexplored.append(state)


def _decide(listed: Listed, fresh: int) -> set[Request]:
    requests = set[Request]()
    learner = next((member.id for member in listed if member.learner), None)
    members = sorted(listed, key=lambda member: member.id)
    for added in None, learner:
        match joining.next_step(members, A, added, may_undo=True):
            case AddLearner():
                requests.add(Member(fresh, A, True, replaces=joining.old_voter(members, A)))
            case AddPlaceholder(one):
                requests.add(Member(fresh, A, stands_in_for=one.id))
            case Remove(one):
                requests.add(("remove", one.id))
            case Ready() if added:
                requests.add(("promote", added))
    return requests


def _arrive(listed: Listed, request: Request) -> Listed:
    if isinstance(request, Member):
        is_refused = any(
            one.learner if request.learner else one.stands_in_for == request.stands_in_for
            for one in listed
        )
        return listed if is_refused else listed | {request}
    verb, number = request
    others = frozenset(member for member in listed if member.id != number)
    return others | {Member(number, A)} if verb == "promote" and others != listed else others
