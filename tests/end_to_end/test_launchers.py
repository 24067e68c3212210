"""Real launchers in a lab of two racks: one world, in the planned order, or a warning."""

import re
import shutil
import sysconfig

import pytest

from hocket.client import Client
from hocket.lab.wiring import address
from tests.end_to_end.terminal import Terminal
from tests.installed import needs
from tests.known_bugs import known_bug, the_bug
from tests.waiting import eventually

pytestmark = needs("torch")

CLUSTER = """[cluster]
racks = 2
servers_per_rack = 2
accelerators_per_server = 2
spines = 1
server_gbps = 0.4
link_gbps = 0.1
"""
WORKER = """import os, time
said = "rank {RANK} of {WORLD_SIZE} on {HOCKET_SERVER}\\n".format(**os.environ)
os.write(1, said.encode())
time.sleep(1)
"""
STRICT = """import ipaddress, os, socket
master = ipaddress.IPv4Address(os.environ["MASTER_ADDR"])
socket.create_connection((str(master), int(os.environ["MASTER_PORT"])))
"""
SHARD = """import os, socket, urllib.parse
store = urllib.parse.urlsplit("tcp://{MASTER_ADDR}:{MASTER_PORT}".format(**os.environ))
socket.socket().connect((store.hostname, store.port))
print("shard", os.environ["HOCKET_SERVER"])
"""
C10D = "torchrun --nproc-per-node 1 --rdzv-id 7 --rdzv-backend c10d"


@pytest.fixture(scope="module")
def hocket(namespaces, tmp_path_factory):
    terminal = Terminal(tmp_path_factory.mktemp("lab"))
    (terminal.folder / "cluster.toml").write_text(CLUSTER)
    (terminal.folder / "worker.py").write_text(WORKER)
    terminal.run("up --detach --cluster cluster.toml")
    yield terminal
    terminal.run("down")


def run(hocket, script, servers=2, batch=False):
    """The job's last status, and its log."""
    top = f"#SBATCH --nodes={servers} --gpus-per-node=2 --ntasks-per-node=1\n" * batch
    path = f"export PATH={sysconfig.get_path('scripts')}:$PATH"
    (hocket.folder / "job.sh").write_text(f"#!/bin/bash\n{top}set -e\n{path}\n{script}\n")
    job = hocket.run("submit job.sh" if batch else f"submit -n {2 * servers} -- bash job.sh")
    with Client.for_site(hocket.site) as client:
        status = client.wait(job)
        pages = (page for rank in range(servers) for page in client.read_log(job, rank))
        return status, "".join(page.data.decode() for page in pages)


def real_order(log):
    return [int(server) for _, server in sorted(re.findall(r"rank (\d) of \d on (\d)", log))]


@pytest.mark.parametrize("batch", [True, False], ids=["under srun", "on each server"])
def test_the_c10d_rendezvous_keeps_an_order_that_is_not_ascending(hocket, batch):
    head = "$(scontrol show hostnames | head -n 1)" if batch else "$MASTER_ADDR"
    script = f"{'srun ' * batch}{C10D} --nnodes 3 --rdzv-endpoint {head}:29400 strict.py"
    (hocket.folder / "strict.py").write_text(STRICT + WORKER)
    hocket.run("drain server0")  # so the larger piece, which comes first, is in the second rack
    status, log = run(hocket, script, servers=3, batch=batch)
    hocket.run("undrain server0")
    planned = [task.server for task in status.tasks]
    assert real_order(log) == planned != sorted(planned), log


def test_a_step_can_name_any_of_its_jobs_servers(hocket):
    script = """other=$(srun -r1 -N1 -n1 hostname)
        [ $(srun -w $other -n1 hostname) = $other ] &&
        [ $(srun -x $(hostname),$other -N1 -n1 hostname) != $other ]"""
    status, log = run(hocket, script, servers=3, batch=True)
    assert status.state == "succeeded", log


def test_the_first_node_is_listed_by_its_host_name(hocket):
    script = "[ $(hostname) = $(scontrol show hostnames | head -n 1) ]"
    assert run(hocket, script, batch=True)[0].state == "succeeded"


def test_each_server_has_a_name_that_all_can_look_up(hocket):
    script = """srun sh -c 'echo $(hostname -s) $(hostname --ip-address)' | sort >own
        srun -w $(hostname) -n1 hostname | grep -x $(hostname)
        srun getent hosts $(cut -d' ' -f1 own) $(scontrol show hostnames) >found
        awk '{print $2, $1}' found | sort -u | diff own - && cat own && wc -l <found"""
    status, log = run(hocket, script, batch=True)
    servers = sorted(task.server for task in status.tasks)
    assert log.splitlines()[1:] == [*(f"server{n} {address(n)}" for n in servers), "8"]


def test_a_job_with_its_own_local_address_is_planned_as_it_will_run(hocket):
    options = "--nnodes 3 --rdzv-endpoint $MASTER_ADDR:29400 --local-addr $(hostname)"
    hocket.run("drain server0")
    status, log = run(hocket, f"{C10D} {options} worker.py", servers=3)
    hocket.run("undrain server0")
    assert real_order(log) == [task.server for task in status.tasks] == [1, 2, 3], log


@pytest.mark.parametrize("batch", [True, False], ids=["under srun", "on each server"])
def test_a_script_that_says_one_node_in_a_variable_fails(hocket, batch):
    options = "--nnodes $NODES --node_rank 0 --master_addr localhost --master_port 6000"
    (hocket.folder / "same.py").write_text("import time; time.sleep(3)")
    status, log = run(hocket, f"NODES=1\n{'srun ' * batch}torchrun {options} same.py", 2, batch)
    assert status.state == "failed" and "separate copies" in status.reason, log


@pytest.mark.parametrize("batch", [True, False], ids=["under srun", "on each server"])
def test_it_is_only_warned_if_its_program_may_pick_a_shard_by_its_server(hocket, batch):
    options = "--nnodes $NODES --node_rank 0 --master_addr localhost --master_port 6000"
    status, log = run(hocket, f"NODES=1\n{'srun ' * batch}torchrun {options} worker.py", 2, batch)
    assert status.state == "succeeded" and status.warning, log


@pytest.mark.parametrize("batch", [True, False], ids=["under srun", "on each server"])
def test_a_shard_on_each_server_can_meet_at_the_address_that_it_is_given(hocket, batch):
    (hocket.folder / "shard.py").write_text(SHARD)
    (hocket.folder / "shard.sh").write_text("torchrun --standalone --nnodes 1 shard.py")
    hocket.run("drain server0")  # so that the order is not ascending
    status, log = run(hocket, "srun " * batch + "bash shard.sh", servers=3, batch=batch)
    hocket.run("undrain server0")
    assert status.state == "succeeded", log


def test_a_batch_script_can_export_that_copies_are_meant(hocket):
    script = "export HOCKET_SEPARATE_WORLDS=1\nsrun torchrun --standalone worker.py"
    status, _ = run(hocket, script, batch=True)
    assert (status.state, status.warning) == ("succeeded", "")


def test_copies_that_are_meant_succeed(hocket):
    command = f"{sysconfig.get_path('scripts')}/torchrun --standalone worker.py"
    job = hocket.run(f"submit -n 4 -e HOCKET_SEPARATE_WORLDS=1 -- {command}")
    with Client.for_site(hocket.site) as client:
        assert client.wait(job).state == "succeeded"


@known_bug("a sweep over seeds would look the same")
def test_copies_that_differ_by_a_random_number_fail(hocket):
    status, _ = run(hocket, "torchrun --standalone --nnodes 1 worker.py --save run-$(date +%N)")
    assert "separate worlds" in status.warning
    with the_bug():
        assert status.state == "failed"


def test_the_status_says_if_the_script_s_launcher_never_ran(hocket):
    status, _ = run(hocket, "if false; then torchrun worker.py; fi")
    assert status.state == "succeeded"
    assert "has torchrun, but none has been seen" in hocket.run(f"status {status.job}")
    assert "--process-per accelerator" in hocket.run(f"why {status.job}")


@needs("accelerate")
def test_and_while_accelerate_runs_another_number_of_processes_than_the_job_has(hocket):
    accelerate = f"{sysconfig.get_path('scripts')}/accelerate"
    (hocket.folder / "waits.py").write_text("import time; time.sleep(600)")
    (hocket.folder / "one.sh").write_text(f"{accelerate} launch --num_processes 1 waits.py")
    job = hocket.run("submit -n 4 -- bash one.sh")
    with Client.for_site(hocket.site) as client:
        warning = eventually(lambda: client.status(job).warning)
        assert "started 2 processes, and the job has 4 accelerators" in warning
        client.cancel(job)
        assert client.wait(job).warning == warning


@pytest.mark.slow
def test_a_script_that_meets_at_localhost_is_warned_and_waits_on(hocket):
    script = f"{sysconfig.get_path('scripts')}/{C10D} --rdzv-endpoint localhost:0 worker.py"
    (hocket.folder / "apart.sh").write_text(script)
    job = hocket.run("submit -n 4 -- bash apart.sh")
    with Client.for_site(hocket.site) as client:
        eventually(lambda: "not localhost" in client.status(job).warning, 180)
        client.cancel(job)
        assert client.wait(job).state == "cancelled"


@pytest.mark.skipif(not shutil.which("mpirun.openmpi"), reason="Open MPI is not installed")
def test_mpirun_spans_the_servers(hocket):
    say = "sh -c 'echo rank $RANK$OMPI_COMM_WORLD_RANK of ${WORLD_SIZE:-4} on $HOCKET_SERVER'"
    status, log = run(hocket, f"mpirun.openmpi --allow-run-as-root --bind-to none {say}")
    assert real_order(log) == [task.server for task in status.tasks for _ in range(2)], log
    assert not status.warning
