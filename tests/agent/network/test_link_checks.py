"""What rounds of probes show, and a real job on a link that slows down."""

import asyncio
import math
import subprocess
import sys
from unittest.mock import Mock

import pytest

from hocket.agent.network.link_checks import FOLLOW_UP_S, LinkChecks, sightings
from hocket.agent.network.probes import SPINE_HOP, Answer
from hocket.lab.fabric import tool
from hocket.lab.lab import Lab, lab_cluster
from hocket.lab.trial import Emulation, Trial
from hocket.model.job import Profile
from hocket.model.spec import JobSpec
from tests.lab.planner import await_planner
from tests.waiting import eventually

QUICK, QUEUED, LOST = 0.0001, 0.05, math.inf
SPINE, OTHER, CORE = (1, False), (0, False), (5, True)


def seen(**by_cable):
    cables = {"spine": SPINE, "other": OTHER, "core": CORE}
    columns = {cables[name]: times for name, times in ({"other": [QUICK] * 50} | by_cable).items()}
    rounds = [{cable: times[n] for cable, times in columns.items()} for n in range(50)]
    return {(each.upper, each.is_core): (each.blocked, each.lost) for each in sightings(rounds, 4)}


def test_a_standing_queue_and_outages_are_seen():
    assert seen(spine=[QUEUED] * 50) == {SPINE: (1, 0)}
    assert seen(spine=[LOST] * 10 + [QUICK] * 40) == {SPINE: (0.2, 0.2)}


def test_a_brief_queue_single_losses_and_what_hits_all_cables_are_not():
    assert not seen(spine=([QUEUED] + [QUICK] * 4) * 10)
    assert not seen(spine=([LOST] + [QUICK] * 4) * 10)
    assert not seen(spine=[LOST] * 50, other=[LOST] * 50)
    assert not seen(spine=[QUEUED] * 50, other=[QUEUED] * 50)


def test_switches_that_limit_their_answers_or_give_none_are_not_taken_for_bad_links():
    in_turn = [{(s, False): QUICK if n % 4 == s else LOST for s in range(4)} for n in range(50)]
    assert not sightings(in_turn, 4)
    assert not seen(spine=[None] * 50)
    assert seen(spine=[LOST] * 50, core=[None] * 50) == {SPINE: (1, 1)}


@pytest.mark.parametrize("is_dead", [False, True])
def test_a_probe_is_lost_only_if_the_next_switch_does_not_answer_either(is_dead):
    async def probe(protocol, ends, hops, within_s):
        if hops == SPINE_HOP or is_dead:
            return await asyncio.sleep(2 * FOLLOW_UP_S)
        return Answer(b"leaf", False, QUICK)

    switches = Mock(prober=Mock(probe=probe))
    checks = LinkChecks(Mock(peers=[Mock()], node_rank=0), {}, switches, Mock())
    assert asyncio.run(checks._time(Mock(is_core=False), Mock())) == (LOST if is_dead else None)


def test_a_core_is_not_blamed_for_the_spine_before_it():
    assert list(seen(spine=[QUEUED] * 50, core=[QUEUED] * 50)) == [SPINE]
    assert list(seen(spine=[QUICK] * 50, core=[QUEUED] * 50)) == [CORE]


@pytest.mark.usefixtures("nftables")
def test_a_dead_link_is_named_and_the_next_job_keeps_off_it_both_ways(tmp_path):
    cluster = lab_cluster(2, 2, spines=2, routing="probed", link_gbps=0.05)
    first, second = (Emulation(name, 4, Profile(200, 0.3, 0.02), 1) for name in ("a", "b"))
    with Lab(cluster, tmp_path / "lab", replicas=1) as lab, lab.client() as client:
        await_planner(lab)
        trial = Trial(lab)
        trial.start([first])
        eventually(lambda: trial.status(first).measured)
        queue = [tool("tc"), "qdisc", "replace", "dev", "spine1", "root", "pfifo", "limit", "0"]
        subprocess.run([*lab.fabric.enter("rack1"), *queue], check=True)
        named = eventually(lambda: [link.name for link in client.links() if link.fault])
        assert named == ["rack1>spine1", "spine1>rack1"]
        client.cancel(trial.ids[first])
        trial.start([second])
        eventually(lambda: trial.status(second).measured)


IN_STEP = """
import os, socket, threading, time
def crash():
    while not os.path.exists("crash"): time.sleep(0.1)
    os._exit(int(os.environ["HOCKET_ATTEMPT"] == "1"))
threading.Thread(target=crash).start()
where = os.environ["MASTER_ADDR"], int(os.environ["MASTER_PORT"])
if is_first := os.environ["RANK"] == "0":
    listener = socket.create_server(("", where[1]))
    flows = [listener.accept()[0] for _ in range(16)]
else:
    flows = [socket.socket() for _ in range(16)]
    for flow in flows:
        while flow.connect_ex(where): time.sleep(0.1)
while True:
    for flow in flows: flow.sendall(bytes(8000))
    for flow in flows: flow.recv(8000, socket.MSG_WAITALL)
    open("sending", "w").close()
    time.sleep(0.1)
"""


@pytest.mark.slow
@pytest.mark.usefixtures("nftables")
def test_a_crash_behind_a_dead_link_uses_no_restart(tmp_path):
    cluster = lab_cluster(2, 1, spines=2, routing="hashed", link_gbps=0.05)
    command, everything = (
        (sys.executable, "-c", IN_STEP),
        2 * cluster.pools[0].accelerators_per_server,
    )
    spec = JobSpec(command, everything, process_per="server", workdir=str(tmp_path), restarts=1)
    with Lab(cluster, tmp_path / "lab", replicas=1) as lab, lab.client() as client:
        job = client.submit(spec).job
        eventually((tmp_path / "sending").exists)
        eventually(lambda: client.flows(job).outflows)
        queue = [tool("tc"), "qdisc", "replace", "dev", "spine1", "root", "pfifo", "limit", "0"]
        subprocess.run([*lab.fabric.enter("rack1"), *queue], check=True)
        eventually(lambda: any(link.fault for link in client.links()))
        (tmp_path / "crash").touch()
        eventually(lambda: "is queued" in str(client.status(job).history))
        assert "no restart used" in str(told := client.status(job).history), told
