"""A guest keeps to what it was lent, and its folder to its owner."""

import os
import socket
from contextlib import ExitStack

import pytest
from msgspec.structs import replace

from hocket.agent.checks import nvidia
from hocket.cli.main import run
from hocket.client import Client
from hocket.client.endpoint import Endpoint
from hocket.guest import allocation, replicas, runtime
from hocket.guest.records import Claim, Records
from hocket.guest.steward import pool_for
from hocket.model.api import Problem
from hocket.model.errors import HocketError
from hocket.site.config import load_site

STEP = {"SLURM_STEP_ID": "0", "SLURM_CPUS_ON_NODE": "1", "SLURM_MEM_PER_CPU": "2048"}


@pytest.fixture
def four_gpus(monkeypatch, tmp_path):
    """Their device files are not in the order of their buses."""

    async def survey(_):
        return {nvidia.Gpu(f"GPU-{n}", f"bus{n}", f"nvidia{3 - n}", "H100"): "" for n in range(4)}

    monkeypatch.setattr(nvidia, "survey", survey)
    monkeypatch.setattr("hocket.agent.executor.devices.DRIVER", tmp_path)


@pytest.fixture
def node(four_gpus):
    return allocation.survey("n1", STEP | {"CUDA_VISIBLE_DEVICES": "0,1"})


@pytest.mark.usefixtures("four_gpus")
@pytest.mark.parametrize(
    ("variables", "devices"),
    [
        (STEP | {"CUDA_VISIBLE_DEVICES": "2,3"}, ("nvidia1", "nvidia0")),
        (STEP | {"CUDA_VISIBLE_DEVICES": "GPU-1"}, ("nvidia2",)),
        (STEP, ()),
        ({}, ("nvidia3", "nvidia2", "nvidia1", "nvidia0")),
    ],
)
def test_it_takes_only_the_gpus_that_it_was_lent(variables, devices):
    node = allocation.survey("n1", variables)
    assert (node.devices, pool_for(node, []).accelerators_per_server) == (devices, len(devices))


@pytest.mark.usefixtures("four_gpus")
def test_a_node_that_was_lent_no_gpu_does_not_ask_the_driver(monkeypatch):
    monkeypatch.delattr(nvidia, "survey")
    assert allocation.survey("n1", STEP).accelerators == 0


def test_hidden_processes_do_not_show_that_the_fabric_manager_is_gone(tmp_path, monkeypatch):
    (tmp_path / "driver/nvidia-nvswitch/devices/0").mkdir(parents=True)
    monkeypatch.setattr(nvidia, "PROC", tmp_path)
    assert not nvidia._lacks_fabric_manager()
    (tmp_path / "2").mkdir()
    (tmp_path / "2/comm").write_text("kthreadd\n")
    assert nvidia._lacks_fabric_manager()


@pytest.mark.usefixtures("four_gpus")
def test_a_slice_of_a_gpu_is_refused():
    with pytest.raises(HocketError, match="no whole GPU"):
        allocation.survey("n1", STEP | {"CUDA_VISIBLE_DEVICES": "MIG-7"})


@pytest.mark.usefixtures("four_gpus")
def test_a_task_that_has_only_some_of_its_steps_gpus_is_refused():
    step = STEP | {"SLURM_GPUS_ON_NODE": "2"}
    assert allocation.survey("n1", step | {"CUDA_VISIBLE_DEVICES": "0,1"}).accelerators == 2
    with pytest.raises(HocketError, match=r"only 1 of its node's 2 GPUs.*--gpus-per-task=2"):
        allocation.survey("n1", step | {"CUDA_VISIBLE_DEVICES": "1"})


def test_it_takes_the_cores_of_all_its_nodes_tasks(monkeypatch):
    taken = []
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: {0, 1})
    monkeypatch.setattr(os, "sched_setaffinity", lambda _, cores: taken.append(cores))
    for kind in "", "mask_cpu:":
        bound = {"SLURM_CPU_BIND_TYPE": kind, "SLURM_CPU_BIND_LIST": "0x003,0xA00"}
        allocation.take_the_steps_cores(bound)
    assert taken == [{0, 1, 9, 11}]


@pytest.mark.parametrize(
    ("name", "address", "switch"),
    [
        ("n1.site", "top.a.n1.site", "top.a"),
        ("n1", "switch.2.1.switch.1.2.n1", "switch.2.1.switch.1.2"),
        ("n1", "b.n1", "b"),
        ("n1", "n1", ""),
    ],
)
def test_its_rack_cores_and_memory_are_slurms(four_gpus, name, address, switch):
    node = allocation.survey(name, STEP | {"SLURM_TOPOLOGY_ADDR": address})
    assert (node.switch, node.cores, node.memory_gib) == (switch, 1, 2)


def test_no_job_can_take_a_port_before_its_replica_does(node):
    address = "127.0.0.1", node.replicas[-1].supervisor_port
    with ExitStack() as stack:
        allocation.hold_replicas_ports(node, stack)
        with pytest.raises(OSError, match="in use"):
            socket.create_server(address)
    socket.create_server(address).close()


def test_each_kind_of_node_has_a_pool(node):
    first, bare = pool_for(node, []), replace(node, accelerators=0, model="")
    assert pool_for(replace(node, cores=64), [first]) == first
    assert pool_for(replace(node, accelerators=4), [first]).name == "h100-x4"
    assert pool_for(bare, [first]).name == "cpu"
    assert pool_for(bare, [emulated := pool_for(bare, [])]) == emulated
    assert (emulated.accelerators_per_server, emulated.accelerator) == (1, "emulated")


@pytest.mark.parametrize("more", [{"HOCKET_JOB": "1"}, {"SLURM_STEP_ID": "4294967290"}])
def test_hockets_own_srun_and_sallocs_shell_make_no_guest(more):
    assert allocation.is_under_srun(STEP)
    assert not allocation.is_under_srun(STEP | more)


def test_the_folder_is_made_private_and_another_site_is_left_alone(tmp_path):
    (folder := tmp_path / "site").mkdir()
    folder.chmod(0o777)
    Records(folder).open()
    assert folder.stat().st_mode & 0o777 == 0o700
    with pytest.raises(HocketError, match="new or empty folder"):
        Records(tmp_path).open()


def test_the_first_claim_holds(tmp_path, node):
    records = Records(tmp_path)
    for name in "ab":
        records.claim_term(1, name)
        assert records.claim_server(0, Claim(name, node, 0)).allocation == "a"
    assert records.term().allocation == "a"


def test_a_site_admits_its_owner_only_once_it_is_kept_and_moves_with_its_settings(tmp_path, node):
    records, nodes = Records(tmp_path), [replace(node, name=name) for name in "abcd"]
    for _ in range(2):
        assert replicas.make_site(records, nodes, pool_for(node, [])) == [*"abc"]
        with pytest.raises(HocketError, match="no credentials"):
            load_site(tmp_path).person()
    replicas.admit_owner(records)
    assert records.is_made()
    site_file = tmp_path / "site.toml"
    site_file.write_text(f'finished_job_command = ["tell"]\n{site_file.read_text()}')
    assert replicas.move_replicas(records, [other := allocation.survey("e", STEP)]) == [*"eee"]
    site = load_site(tmp_path)
    assert (site.replicas, site.finished_job_command) == (other.replicas, ("tell",))


@pytest.mark.parametrize(
    ("line", "complaint"),
    [
        ("up --allocation a", "needs a --landlord"),
        ("up --allocation ../a --landlord true", "--allocation takes"),
        ("up --allocation a --landlord '", "cannot read"),
        ("up --landlord true", "srun hocket up"),
        ("up --landlord true --racks 2", "--racks is for a lab"),
    ],
)
def test_a_mistake_makes_nothing(tmp_path, capfd, monkeypatch, line, complaint):
    monkeypatch.delenv("SLURM_STEP_ID", raising=False)
    assert run([*line.split(), f"--site={tmp_path / 'site'}"]) == 1
    assert complaint in capfd.readouterr().err
    assert not (tmp_path / "site").exists()


def test_a_waiting_client_follows_the_replicas(tmp_path, node, monkeypatch):
    records, other = Records(tmp_path), allocation.survey("e", STEP)
    replicas.make_site(records, [node], pool_for(node, []))
    replicas.admit_owner(records)

    def ask(endpoint, *_):
        if other.replicas[0].api_url.endswith(endpoint.address):
            return b'{"name": "me", "operator": true}'
        replicas.move_replicas(records, [other])
        return Problem("unavailable", "nothing is listening")

    monkeypatch.setattr(Endpoint, "ask", ask)
    with Client.for_site(tmp_path) as client:
        assert client.whoami().operator


@pytest.mark.parametrize("line", ["issue user bob", "store restore backup -y", "store recover -y"])
def test_what_a_guest_cannot_do_is_refused(tmp_path, node, capfd, line):
    replicas.make_site(records := Records(tmp_path), [node], pool_for(node, []))
    replicas.admit_owner(records)
    assert run([*line.split(), f"--site={tmp_path}"]) == 1
    assert "a guest's site cannot" in capfd.readouterr().err


def test_a_guest_deletes_what_a_killed_one_left_and_nothing_of_a_live_one(tmp_path, monkeypatch):
    monkeypatch.setattr(runtime, "PARENT", tmp_path)
    (tasks := tmp_path / f".hocket-{'d' * 16}" / "tasks").mkdir(parents=True)
    (tasks / "a.key").touch()
    with runtime.runtime_folder() as first, runtime.runtime_folder() as second:
        assert {*tmp_path.iterdir()} == {first, second}
    assert not any(tmp_path.iterdir())
