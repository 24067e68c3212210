"""A supervisor's rounds of gossip."""

import asyncio
from pathlib import Path
from unittest.mock import patch

import aiohttp

from hocket.model.cluster import Cluster
from hocket.site.config import ReplicaAddress
from hocket.site.create import create_site
from hocket.store.managed.gossip import Gossip, Heard
from hocket.store.managed.peers import SupervisorReport, Supervisors
from hocket.store.managed.rules import Busy
from hocket.store.operator import operate

REPORT = SupervisorReport(Busy(), "", 0.0, Gossip())


def test_a_member_that_did_not_answer_holds_up_no_round_and_is_heard_again(tmp_path: Path) -> None:
    site = create_site(tmp_path, Cluster.regular(1, 2), [ReplicaAddress(host) for host in "abc"])
    answers: asyncio.Queue[SupervisorReport | None] = asyncio.Queue()

    class Patchy(Supervisors):
        async def report(self, member: int) -> SupervisorReport | None:
            return await answers.get() if member == 2 else REPORT

    async def story() -> None:
        async with aiohttp.ClientSession() as session, asyncio.timeout(20):
            peers = Patchy(session, site)
            answers.put_nowait(None)
            for _ in range(3):
                assert (await peers.gossip(0)).heard.keys() == {1}
            answers.put_nowait(REPORT)
            assert (await peers.gossip(0)).heard.keys() == {1, 2}
            asyncio.get_running_loop().call_later(0.2, answers.put_nowait, REPORT)
            assert (await peers.gossip(0)).heard.keys() == {1, 2}  # it is waited for again

    asyncio.run(story())


def test_an_error_in_asking_one_member_spoils_no_round(tmp_path: Path) -> None:
    site = create_site(tmp_path, Cluster.regular(1, 2), [ReplicaAddress(host) for host in "abc"])
    errors = [RecursionError()]

    class Erring(Supervisors):
        async def report(self, member: int) -> SupervisorReport | None:
            if member == 2 and errors:
                raise errors.pop()
            return REPORT

    async def story() -> None:
        async with aiohttp.ClientSession() as session, asyncio.timeout(20):
            peers = Erring(session, site)
            assert (await peers.gossip(0)).heard.keys() == {1}
            while (await peers.gossip(0)).heard.keys() != {1, 2}:
                pass

    asyncio.run(story())


def test_a_member_that_is_only_heard_of_after_its_death_is_absent(tmp_path: Path) -> None:
    """Or else `hocket store recover` would wait for it, and never be carried out."""
    site = create_site(tmp_path, Cluster.regular(1, 2), [ReplicaAddress(host) for host in "abc"])
    hearsay = {2: Heard(Busy(), through=(1,))}

    async def report(_: Supervisors, member: int) -> SupervisorReport | None:
        return None if member == 2 else SupervisorReport(Busy(), "", 0.0, Gossip(dict(hearsay)))

    async def story() -> None:
        async with operate(site) as operator:
            with (
                patch.object(Supervisors, "report", report),
                patch("asyncio.sleep", side_effect=lambda _: hearsay.clear()),
            ):
                assert await operator.absent() == {2}

    asyncio.run(story())
