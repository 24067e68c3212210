"""The lab and the jobs that every part shares."""

import sysconfig
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from bench.lab import open_lab
from bench.torch import JOB_VARIABLES
from hocket.client import Client
from hocket.lab.lab import Lab, lab_cluster
from hocket.model.planning import Policy
from hocket.model.spec import to_spec
from hocket.model.tap_api import TapTrial
from hocket.slurm.batch import job_fields, options_of

TRAIN = Path(__file__).with_name("train.py")
SPINES = 2
LINK_GBPS = 0.05
WARM_UP_STEPS = 3
SCRIPT = """#!/bin/bash
#SBATCH --nodes={servers} --gpus-per-node={gpus} --ntasks-per-node=1 --output=/dev/null
export {variables} PYTHONSAFEPATH=1
head=$(scontrol show hostnames "$SLURM_JOB_NODELIST" | head -n 1)
srun {torchrun} --nnodes {servers} --nproc-per-node {gpus} \\
    --rdzv-id $SLURM_JOB_ID --rdzv-backend c10d --rdzv-endpoint $head:29400 {command}
"""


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


def tap_gloo(client: Client, holding: bool) -> None:
    """As a site does once `hocket doctor --gloo` has passed."""
    client.record_tap_trial(TapTrial(library="gloo"))
    client.switch_tap(holding=holding)


def submit(client: Client, servers: int, options: str) -> str:
    """Submits an ordinary batch script, which declares nothing."""
    pools = client.cluster().pools
    script = SCRIPT.format(
        servers=servers,
        gpus=pools[0].accelerators_per_server,
        variables=" ".join(map("=".join, JOB_VARIABLES.items())),
        torchrun=Path(sysconfig.get_path("scripts"), "torchrun"),
        command=f"{TRAIN} {options}",
    )
    fields = job_fields(script, ["train.sbatch"], options_of(script, {}), pools)
    return client.submit(to_spec(fields)).job
