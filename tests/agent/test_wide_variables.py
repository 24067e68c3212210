"""A job of any width can start its processes and steps, and learn of all its servers."""

import os
import random
import subprocess
from unittest.mock import patch

import pytest
from msgspec import json

from hocket.agent.executor.environment import job_variables
from hocket.agent.shim.node_lists import NODE_LISTS, with_names
from hocket.gate import job_servers
from hocket.model import hostlist
from hocket.model.messages import Peer
from hocket.model.steps import StepSpec
from hocket.slurm import control, layout, srun
from tests.agent.launches import launch

SCATTERED = sorted(random.Random(0).sample(range(100_000), 16_384))
NAMES = {
    "long": "gpu{:05}.pod3.cluster.example.com".format,
    "address": lambda n: f"10.{n >> 16}.{n >> 8 & 255}.{n & 255}",
    "random": lambda n: f"i-{random.Random(n).getrandbits(64):x}z",
}


def test_a_very_wide_job_starts_and_finds_its_servers_in_a_file(agent, scheduler):
    peers = (Peer(0, "127.0.0.1", 29_500), *(Peer(n, NAMES["long"](n), 9) for n in SCATTERED[1:]))
    script = "echo ${HOCKET_ADDRESSES-unset} ${HOCKET_SERVERS##*,}; tail -1 $HOCKET_SERVERS_FILE"
    scheduler.desire(launch("1", script, peers=peers))
    assert scheduler.exit_of("1").code == 0
    last = peers[-1]
    assert scheduler.log("1") == f"unset {last.server}\n{last.server} {last.address} 9\n"


def test_a_variable_is_left_out_only_if_linux_refuses_it():
    def variables(letters):
        peers = Peer(0, "a", 1), Peer(1, "b" * letters, 1)
        return job_variables(launch(peers=peers))

    most = job_servers.MOST_VARIABLE_BYTES - len("HOCKET_ADDRESSES=a,\0")
    assert "HOCKET_ADDRESSES" in variables(most).keys() - variables(most + 1).keys()
    assert subprocess.call(["/bin/true"], env=variables(most)) == 0


@pytest.mark.parametrize("kind", NAMES)
def test_srun_sends_small_requests_and_scontrol_shows_every_host(kind, tmp_path, capsys):
    hosts = list(map(NAMES[kind], SCATTERED))
    text = job_servers.file_text(zip(SCATTERED, hosts, SCATTERED, strict=True))
    (path := tmp_path / "servers").write_text(text)
    of_job = {} if kind == "random" else dict.fromkeys(NODE_LISTS[:2], hostlist.compress(hosts))
    of_step = {"SLURM_STEP_NODELIST": hostlist.compress(hosts[1:])}
    task = layout.Task(0, 1, hosts[1], of_step | {"SLURM_STEP_ID": "0"}, ())
    variables = {job_servers.FILE_VARIABLE: str(path), "HOCKET_EXPORTED": ""} | of_job
    with patch.dict(os.environ, variables, clear=True):
        request = json.encode(srun._step_spec({}, ["true"], [task], False, of_job))
        control.scontrol(["show", "hostnames", of_job.get("SLURM_JOB_NODELIST", "")])
    assert len(request) < 1000
    given = with_names(json.decode(request, type=StepSpec).env, text)
    assert given == ({} if kind == "random" else of_job | of_step)
    assert subprocess.call(["/bin/true"], env=given) == 0
    assert capsys.readouterr().out.split() == hosts


def test_a_step_may_list_very_many_nodes_in_any_order():
    hosts = list(map(NAMES["address"], SCATTERED))
    listed = {"SLURM_STEP_NODELIST": hostlist.compress(random.Random(0).sample(hosts, 16_384))}
    task = layout.Task(0, 0, hosts[0], listed | {"SLURM_STEP_ID": "0"}, ())
    with patch.dict(os.environ, HOCKET_ADDRESSES=",".join(hosts), HOCKET_EXPORTED=""):
        request = json.encode(srun._step_spec({}, ["true"], [task], False, {}))
    assert len(request) < 6 * len(hosts)
    assert json.decode(request, type=StepSpec).env.keys() == listed.keys()
