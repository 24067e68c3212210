"""Jobs that share a server each have their own 29500 and 29400, by this machine's real BPF."""

import itertools
import os
import subprocess
import sys
import sysconfig
from ipaddress import ip_network

import pytest
from msgspec.structs import replace

from hocket.agent.executor.ports import ports_of_others
from hocket.agent.executor.usual_ports import own_networks, own_ports, translate_ports
from hocket.agent.shim.cgroups import Cgroup, own_cgroup
from hocket.client.scripts import fit_to_launchers
from hocket.model.messages import Peer
from hocket.model.resources import SEATS
from tests.agent.launches import launch
from tests.agent.rig import has_cgroups
from tests.agent.shared_server import devices_option, shared_server
from tests.installed import needs
from tests.waiting import eventually

SERVES = """
import os, socket, time
for family, bound, hosts in (
    (socket.AF_INET, "", ["127.0.0.1", "127.0.1.1", "0.0.0.0"]),
    (socket.AF_INET6, "::", ["::1", "::ffff:127.0.0.1", "127.0.0.1"]),
):
    port = 29500 if bound else 29400
    server = socket.create_server((bound, port), family=family, dualstack_ipv6=bool(bound))
    server.settimeout(10)
    globals()[str(port)] = server
    assert server.getsockname()[1] == port
    for host in hosts:
        client = socket.create_connection((host, port))
        assert client.getpeername()[1] == port
        assert server.accept()[1][1] == client.getsockname()[1]
print("served", flush=True)
time.sleep(600)
"""
TRAINS = """
import os, pathlib, sys, time
import torch, torch.distributed as dist
dist.init_process_group("gloo")
pathlib.Path(f"met{sys.argv[1]}").touch()
while len([*pathlib.Path().glob("met*")]) < 2:  # so that both jobs hold their ports at once
    time.sleep(0.05)
dist.all_reduce(total := torch.tensor(int(sys.argv[1])))
assert total == 2 * int(sys.argv[1])
dist.destroy_process_group()
"""
HERE = "198.51.100.1"
ELSEWHERE = "198.51.100.2"


@pytest.fixture
def run_as_job(tmp_path):
    """In a network of the test's own, where the real ports are free."""
    if not has_cgroups():
        pytest.skip("cgroups need root")
    addresses = "".join(f"ip address add {it} dev lo; " for it in (HERE, ELSEWHERE))
    script = f"ip link set lo up; {addresses}echo; exec cat"
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    network = subprocess.Popen(["unshare", "--net", "sh", "-ec", script], **pipes)
    network.stdout.readline()
    started = {}

    def run(slot, *command):
        (cgroup := Cgroup(own_cgroup() / f"ports-{os.getpid()}-{slot}")).create()
        if slot is not None:
            job = launch(slots=(slot,), peers=(Peer(0, HERE, 29500 + slot),))
            translate_ports(cgroup.folder, own_ports(job), own_networks(HERE))
        joins = "sh", "-ec", f'echo $$ >{cgroup.folder}/cgroup.procs; exec "$@"', "sh"
        enters = "nsenter", f"--net=/proc/{network.pid}/ns/net"
        path = f"{sysconfig.get_path('scripts')}:{os.environ['PATH']}"
        env = os.environ | {"PATH": path, "GLOO_SOCKET_IFNAME": "lo", "OMP_NUM_THREADS": "1"}
        started[cgroup] = subprocess.Popen(
            [*joins, *enters, *command], cwd=tmp_path, env=env, stdout=subprocess.PIPE, text=True
        )
        return started[cgroup]

    with network:
        yield run
        for cgroup, process in started.items():
            eventually(cgroup.destroy)
            process.communicate()


def test_an_agent_gives_neighbours_the_same_ports(site, scheduler):
    if not has_cgroups():
        pytest.skip("cgroups need root")
    first_port = 22_000 + os.getpid() % 100 * 2
    common = {"command": ("/usr/bin/python3", "-c", SERVES), "workdir": "/"}
    places = [{"slots": (0,)}, {"slots": (1,)}, {"slots": (), "seat": SEATS[0], "accelerators": 0}]
    jobs = [launch(str(n), **common, **place) for n, place in enumerate(places, 1)]
    with shared_server(site) as agent:
        agent.start(scheduler, devices_option(agent), single_user=False)
        scheduler.desire(
            *(replace(it, peers=(Peer(0, "127.0.0.1", first_port + it.places[0]),)) for it in jobs)
        )
        eventually(lambda: all(scheduler.log(n).endswith("\n") for n in "123"))
        assert [scheduler.log(n) for n in "123"] == ["served\n"] * 3


def test_no_neighbour_may_bind_a_job_s_own_copies():
    places = [{"slots": (0,)}, {"slots": (1,)}, {"slots": (), "seat": SEATS[0], "accelerators": 0}]
    jobs = [launch(**place) for place in places]
    jobs = [replace(it, peers=(Peer(0, HERE, 29500 + it.places[0]),)) for it in jobs]
    for job, other in itertools.product(jobs, jobs):
        closed = set(own_ports(job).values()) & set(ports_of_others(other))
        assert len(closed) == (0 if other is job else 2)


def test_another_host_is_reached_at_the_real_port_and_this_one_is_not(run_as_job):
    serves = """import socket, sys
server = socket.create_server(("", 29400))
print(flush=True)
while True:
    server.accept()[0].sendall(sys.argv[1].encode())"""
    asks = f"""
import socket, threading
socket.setdefaulttimeout(30)
own = socket.create_server(("", 29400))
threading.Thread(target=lambda: own.accept()[0].sendall(b"own"), daemon=True).start()
for host in "{ELSEWHERE}", "{HERE}":
    print(socket.create_connection((host, 29400)).recv(9).decode())"""
    run_as_job(None, sys.executable, "-c", serves, "real").stdout.readline()
    assert run_as_job(0, sys.executable, "-c", asks).stdout.read().split() == ["real", "own"]


def test_a_server_is_known_by_each_of_its_addresses():
    listed = subprocess.check_output(["ip", "-oneline", "address", "show", "up"], text=True)
    addresses = {ip_network(line.split()[3].partition("/")[0]) for line in listed.splitlines()}
    assert addresses <= {*own_networks("a-name")}


@pytest.mark.slow
@needs("torch")
@pytest.mark.parametrize(
    "launcher",
    [
        "torchrun --nproc-per-node 2 --master-port 29500",
        "torchrun --nproc-per-node 2 --rdzv-backend c10d --local-addr localhost",
        "accelerate launch --multi_gpu --num_processes 2",
    ],
)
def test_two_real_launchers_run_at_once(run_as_job, tmp_path, launcher):
    (tmp_path / "train.py").write_text(TRAINS)
    jobs = [run_as_job(n, *launcher.split(), "train.py", str(n)) for n in (1, 2)]
    assert [job.wait(120) for job in jobs] == [0, 0]


@pytest.mark.parametrize(
    ("script", "meets_others"),
    [
        ("torchrun --rdzv-backend c10d a.py", False),
        ("torchrun --nnodes 1 a.py", False),
        ('srun torchrun --nnodes="$SLURM_NNODES" a.py', False),
        ("N=${N:-1}; accelerate launch --num_machines $N a.py", False),
        ("N=$SLURM_JOB_NUM_NODES; M=$N; torchrun --nnodes=${M} a.py", False),
        ("torchrun --nnodes=2 a.py", True),
        ("torchrun --nnodes 1:4 a.py", True),
        ("N=2; accelerate launch --num_machines $N a.py", True),
        ("torchrun --nnodes=$1 a.py", True),
        ("torchrun --nnodes=$(cat count) a.py", True),
        ("export PET_NNODES=2; torchrun a.py", True),
        ("export HOCKET_MEETS_OTHER_JOBS=1; python a.py", True),
    ],
)
def test_a_job_that_may_meet_others_keeps_the_real_ports(tmp_path, script, meets_others):
    assert bool(own_ports(launch(script=script))) != meets_others
    (tmp_path / "run.sh").write_text(script)
    job = launch(command=("bash", "run.sh"), workdir=str(tmp_path))
    assert bool(own_ports(replace(job, spec=fit_to_launchers(job.spec, lambda: 8)))) != meets_others


def test_so_does_one_that_says_so_or_has_a_whole_server_or_several():
    assert own_ports(job := launch())
    assert not own_ports(launch(env={"HOCKET_MEETS_OTHER_JOBS": "1"}))
    assert not own_ports(replace(job, slots=tuple(range(job.size.slots))))
    assert not own_ports(replace(job, peers=job.peers * 2))
