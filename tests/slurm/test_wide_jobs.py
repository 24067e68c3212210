"""Lists of hosts are written short, so that srun's requests stay small."""

import os
from unittest.mock import patch

import pytest
from msgspec.json import encode

from hocket.model import hostlist
from hocket.slurm import layout, srun
from hocket.slurm.components import Component


@pytest.mark.parametrize(
    "text", ["n[2,1,3]", "gpu[008-011],login,gpu7", "n[9-10,010]", "10.0.0.[1-3],10.0.1.1", "n,n1"]
)
def test_a_short_list_keeps_its_order(text: str) -> None:
    assert hostlist.compress(hostlist.expand(text)) == text


def test_a_request_does_not_name_every_server(tmp_path) -> None:
    hosts = [f"compute-permanent-node-{number}" for number in range(256)]
    variables = {
        "HOCKET_ADDRESSES": ",".join(hosts),
        "HOCKET_SERVERS": ",".join(map(str, range(256))),
        "HOCKET_SERVER": "0",
        "HOCKET_SLOTS": "0,1,2,3,4,5,6,7",
        "HOCKET_EXPORTED": "",
        "SLURM_JOB_NODELIST": hostlist.compress(hosts),
        "SLURM_JOB_GPUS": "0,1,2,3,4,5,6,7",
        "SLURM_NTASKS_PER_NODE": "8",
    }
    with (
        patch.dict(os.environ, variables, clear=True),
        patch("hocket.slurm.layout.Rendezvous.variables", return_value={}),  # it looks names up
        (tmp_path / "steps").open("ab", buffering=0) as shared,
    ):
        (tasks,) = layout.as_one_step([layout.lay_out({}, Component(), shared, False)], 0)
        request = encode(srun._step_spec({}, ["true"], tasks[:8], False, {}))
    assert len(tasks) == 2048 and len(request) < 3000
