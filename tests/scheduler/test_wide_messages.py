"""What a replica sends to the servers of a wide job, and in how many turns."""

import asyncio

import pytest
from msgspec.structs import replace

from hocket.agent.connection import Connection
from hocket.model.formats import AGENT_PROTOCOL
from hocket.model.frames import frame
from hocket.model.messages import MAX_LOST_PEERS, PartList, PeerList, PlacedPart
from hocket.model.peer_lists import PeerListSender
from hocket.scheduler.agents.fan_out import NEW_LAUNCH, SERVERS_A_TURN, WORK_A_TURN, FanOut
from hocket.scheduler.core.servers.presence import desired
from hocket.scheduler.turns import next_slice
from tests.scheduler.core.wide_jobs import ENDS, Site


def life(width, end):
    """Each desired state of the job's last server."""
    site = Site(width, width)
    told = [desired(site.state, width - 1)]
    for entry in site.reports(end):
        site.apply(entry)
        if (new := desired(site.state, width - 1)).launches != told[-1].launches:
            told.append(new)
    return told


def split(told):
    sender = PeerListSender()
    return [message for each in told for message in sender.split(each)]


def hear(messages):
    """What an agent's connection passes on, and why it closed."""

    async def run():
        heard = []
        connection = Connection(lambda _, message: heard.append(message))
        for message in messages:
            connection.data_received(frame(message, AGENT_PROTOCOL))
        return heard, connection.closed.result() if connection.closed.done() else ""

    return asyncio.run(run())


@pytest.mark.parametrize("end", ENDS)
def test_only_one_list_of_peers_grows_with_the_job(end):
    told = life(1024, end)
    first, *rest = sent = split(told)
    assert isinstance(first, PeerList) and len(first.packed) < 3 * 1024
    assert len(rest) > 3 and max(len(frame(each)) for each in rest) < 1024
    assert hear(sent) == (told, "")


def test_only_so_many_lost_peers_are_named():
    launches = [launch for each in life(128, "reboot") for launch in each.launches]
    assert launches[-1].lost_peers == tuple(range(MAX_LOST_PEERS))


def test_a_list_is_sent_again_if_it_was_forgotten_or_differs():
    first = desired(Site(64, 64).state, 0)
    [launch] = first.launches
    other = replace(first, launches=(replace(launch, peers=launch.peers[::-1]),))
    sent = split(told := [first, first, replace(first, launches=()), first, other])
    assert sum(isinstance(each, PeerList) for each in sent) == 3
    assert hear(sent) == (told, "")


def test_an_agent_hangs_up_on_a_list_that_is_missing_or_damaged():
    peers, bare = split([desired(Site(64, 64).state, 0)])
    assert hear([bare]) == ([], "it sent nonsense: job 1 came without its list of peers")
    heard, why = hear([replace(peers, packed=peers.packed[:-1]), bare])
    assert not heard and "a list of peers cannot be read" in why


def test_many_servers_are_told_in_slices_and_a_few_at_once():
    async def run():
        told = []
        fan_out = FanOut(lambda server: told.append(server) or NEW_LAUNCH)
        fan_out.add(range(3 * SERVERS_A_TURN))
        fan_out.add([9000])
        assert told.pop() == 9000
        for turns in 1, 2, 3, 3:
            assert told == list(range(turns * SERVERS_A_TURN))
            await next_slice()

    asyncio.run(run())


def test_more_servers_are_told_in_a_turn_if_they_are_sent_little():
    async def run():
        told = []
        FanOut(lambda server: told.append(server) or 1).add(range(20 * SERVERS_A_TURN))
        await next_slice()
        assert told == list(range(SERVERS_A_TURN + WORK_A_TURN))

    asyncio.run(run())


def test_a_large_sets_parts_go_once_and_again_if_they_were_forgotten_or_differ():
    first = desired(Site(16, 16).state, 0)
    [launch] = first.launches
    parts = tuple(PlacedPart(n, "", str(n), "key", 1, (0,), launch.peers[:1]) for n in range(20))

    def with_parts(*lists):
        own = (replace(launch, job=str(n), parts=it) for n, it in enumerate(lists))
        return replace(first, launches=tuple(own))

    told = [with_parts(parts, parts), with_parts((*parts,)), with_parts(()), with_parts(parts)]
    sent = split(told := [*told, with_parts(parts[1:], parts)])
    assert sum(isinstance(each, PartList) for each in sent) == 3
    assert hear(sent) == (told, "")
    assert hear(sent[1:]) == ([], "it sent nonsense: job 0 came without its list of parts")
