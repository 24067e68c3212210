"""A supervisor's rounds of gossip."""

import asyncio
from pathlib import Path

import aiohttp

from hocket.model.cluster import Cluster
from hocket.site.config import ReplicaAddress
from hocket.site.create import create_site
from hocket.store.managed.gossip import Gossip
from hocket.store.managed.peers import SupervisorReport, Supervisors
from hocket.store.managed.rules import Busy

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
