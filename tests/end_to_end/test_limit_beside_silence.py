"""A wrapped trainer that meets its time limit while another of its servers is silent.

The other server's trainer could follow it into a save and exit with 0, here through their shared
folder. So it is warned only if the script over there is sure to be frozen.
"""

import subprocess
from contextlib import contextmanager

import pytest

from hocket.lab.lab import Lab, lab_cluster
from tests.end_to_end.test_peers import ONLOOKER, TRAIN, WRAPPED, Pair, paused
from tests.waiting import eventually

LIMIT_S = 40.0  # by then the job must have started and been cut off, even on a full machine
SAVES = {"stoppable": True, "checkpoint": "run", "time_limit_s": LIMIT_S}
ALONE = """import os, signal, time
signal.signal(signal.SIGTERM, lambda *_: (open("saved-" + rank, "w"), os._exit(0)))
open("training-" + (rank := os.environ["NODE_RANK"]), "w")
time.sleep(600)
"""


@pytest.fixture(scope="module")
def lab(namespaces, tmp_path_factory):
    cluster = lab_cluster(1, 2, accelerators_per_server=1)
    with Lab(cluster, tmp_path_factory.mktemp("lab") / "site", replicas=1) as lab:
        yield lab


@contextmanager
def cut_off(lab, job, node_rank):
    """From its peers, and from the scheduler."""
    server = job.client.status(job.id).tasks[node_rank].server
    rule = [*lab.fabric.enter(f"server{server}"), "ip", "rule"]
    with paused(job.agents[node_rank]):
        subprocess.check_call([*rule, "add", "blackhole", "prio", "0"])
        try:
            yield
        finally:
            subprocess.check_call([*rule, "del", "blackhole", "prio", "0"])


def await_probes(lab, job, node_rank):
    """A shim that has never reached its neighbour may be behind a firewall."""
    enter = lab.fabric.enter(f"server{job.client.status(job.id).tasks[node_rank].server}")

    def connections():
        lines = subprocess.check_output([*enter, "cat", "/proc/net/snmp"], text=True).splitlines()
        names, counts = (line.split() for line in lines if line.startswith("Tcp:"))
        return int(counts[names.index("ActiveOpens")])

    before = connections()
    eventually(lambda: connections() >= before + 3 or job.saves)


@pytest.mark.parametrize("stoppable", [True, False])
def test_it_saves_though_that_server_cannot_be_reached(lab, tmp_path, stoppable):
    (tmp_path / "alone.py").write_text(ALONE)
    script = f"{ONLOOKER} {TRAIN.replace('train.py', 'alone.py')} && touch published"
    options = SAVES | {"save_limit_s": 40.0} if stoppable else {"time_limit_s": LIMIT_S}
    with lab.client() as client:
        job = Pair(lab, client, tmp_path, script, grace_s=20.0, **options)
        job.await_training()
        await_probes(lab, job, 1)
        with cut_off(lab, job, 0):
            job.await_no_processes(1)
        job.end()
    assert (tmp_path / "saved-1").exists() and not job.has_published


def test_no_script_goes_on_behind_a_shim_that_stands_still(lab, tmp_path):
    with lab.client() as client:
        job = Pair(lab, client, tmp_path, f"{ONLOOKER} {WRAPPED}", save_limit_s=12.0, **SAVES)
        job.await_training()
        await_probes(lab, job, 1)
        with paused(job.agents[0], job.shim(0)):
            job.await_no_processes(1)
        job.end()
    assert not job.has_published


def test_nor_beside_a_server_that_has_missed_an_extension(lab, tmp_path):
    with lab.client() as client:
        options = SAVES | {"save_limit_s": 12.0, "grace_s": 1.0}
        job = Pair(lab, client, tmp_path, f"{ONLOOKER} {WRAPPED}", **options)
        job.await_training()
        await_probes(lab, job, 1)
        with cut_off(lab, job, 1):
            client.update(job.id, time_limit_s=3600.0)
            job.await_no_processes(1)
            client.cancel(job.id)
            job.await_no_processes(0)
        job.end()
    assert not job.has_published
