"""The lab and the jobs that every part shares."""

import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from bench.lab import open_lab
from bench.torch import JOB_VARIABLES
from hocket.client import Client, JobSpec
from hocket.lab.lab import Lab, lab_cluster
from hocket.model.planning import Policy

TRAIN = Path(__file__).with_name("train.py")
SPINES = 2
LINK_GBPS = 0.05
WARM_UP_STEPS = 3


@contextmanager
def unseen_lab(
    racks: int, servers_per_rack: int, policy: Policy = "hocket", accelerators: int = 1
) -> Iterator[tuple[Lab, Client]]:
    cluster = lab_cluster(
        racks,
        servers_per_rack,
        spines=SPINES,
        link_gbps=LINK_GBPS,
        accelerators_per_server=accelerators,
        flows_per_pair=8,
        flows_seen=False,
    )
    with open_lab(cluster, policy) as lab, lab.client() as client:
        assert lab.fabric
        lab.fabric.limit_servers()
        yield lab, client


def submit(client: Client, accelerators: int, options: str) -> str:
    """Submits a job that declares nothing."""
    command = (sys.executable, "-P", str(TRAIN), *options.split())
    return client.submit(JobSpec(command, accelerators=accelerators, env=JOB_VARIABLES)).job
