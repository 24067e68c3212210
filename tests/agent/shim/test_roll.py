import json
import random
import socket

import pytest

from hocket.agent.shim.roll import Roll
from hocket.model.messages import Peer
from hocket.model.steps import PORT_OFFSET
from hocket.site.create import local_replicas
from tests.agent.launches import launch

DEAF = "trap 'while sleep 0.1; do echo tick; done' TERM; sleep 600 & wait"


@pytest.mark.usefixtures("agent")
def test_a_silent_server_takes_nothing_but_a_part_of_the_grace_at_a_time_limit(scheduler):
    """Had the wait come on top of the grace, the warning would be followed by all of that."""
    port, grace_s = local_replicas(1)[0].api_port, 4.0
    peers = tuple(Peer(it, f"127.0.0.{it + 1}", port - PORT_OFFSET) for it in range(2))
    job = launch("1", DEAF, peers=peers, step_secret=bytes(32), time_limit_s=1.0, grace_s=grace_s)
    with socket.create_server((peers[1].address, port)):
        scheduler.desire(job)
        assert scheduler.exit_of("1").cause == "time_limit"
    assert 0 < scheduler.log("1").count("tick") <= 10 * (grace_s - 0.5)


@pytest.mark.usefixtures("agent")
def test_a_task_that_fails_takes_no_mute_shim_for_a_cut(scheduler):
    port = local_replicas(1)[0].api_port
    peers = tuple(Peer(it, f"127.0.0.{it + 1}", port - PORT_OFFSET) for it in range(2))
    with socket.create_server((peers[1].address, port)):
        scheduler.desire(launch("1", "exit 3", peers=peers, step_secret=bytes(32), grace_s=0))
        end = scheduler.exit_of("1")
    assert end.gaps == () and dict(end.last_seen)[1] > end.failed_s > end.began_s > 0


def rounds_to_agree(servers, silent=frozenset(), gone=frozenset()):
    """One server ends the job. In each round, all that have heard tell their neighbours."""
    alive = [rank for rank in range(servers) if rank not in silent and rank not in gone]
    start = Roll(gone=sum(1 << rank for rank in gone))
    rolls = dict.fromkeys(alive, start) | {alive[0]: start._replace(ended_by=alive[0])}
    neighbours = {rank: start.neighbours(rank, servers) - silent for rank in alive}
    assert max(map(len, neighbours.values())) <= 14
    everyone = sum(1 << rank for rank in alive)
    for rounds in range(100):
        if all(roll.held == everyone for roll in rolls.values()):
            return rounds
        ending = [rank for rank in alive if rolls[rank].ended_by is not None]
        rolls |= {rank: rolls[rank].merged(Roll(held=1 << rank)) for rank in ending}
        before = dict(rolls)
        for rank in ending:
            for other in neighbours[rank]:
                rolls[other] = rolls[other].merged(before[rank])
    raise AssertionError("they never agree")


@pytest.mark.parametrize("servers", [2, 3, 17, 1000, pytest.param(16_384, marks=pytest.mark.slow)])
def test_any_number_of_shims_agree_in_few_rounds_and_with_few_connections(servers):
    assert rounds_to_agree(servers) <= 2 * servers.bit_length()


def test_news_finds_its_way_around_servers_that_are_silent_or_gone():
    ranks = random.Random(1).sample(range(500), 450)
    assert rounds_to_agree(500, silent=frozenset(ranks[:50])) <= 20
    assert rounds_to_agree(500, gone=frozenset(ranks)) <= 20


def test_a_roll_survives_its_journey_and_names_no_stranger():
    roll = Roll(1 << 16_383, 5, 2, 7, True, copiers=7, judged=3, copied=1, is_torn=True)
    assert Roll.from_json(json.loads(json.dumps(roll.to_json())), 16_384) == roll
    with pytest.raises(ValueError, match="out of bounds"):
        Roll.from_json(roll.to_json(), 4)
