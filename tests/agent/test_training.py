"""Training loops under a real agent: plans reach their gates, and their loops are reported."""

import re
import subprocess
import sys
from pathlib import Path

import pytest
from msgspec.structs import replace

from hocket.model.messages import Exit, Peer
from hocket.model.plan import Plan, Turns
from hocket.site.create import local_replicas
from tests.agent.launches import launch
from tests.agent.rig import AgentProcess, Scheduler
from tests.installed import needs
from tests.waiting import eventually

EXAMPLES = Path(__file__).parents[2] / "examples"
TRAIN = (str(EXAMPLES / "train.py"), "--steps=20", "--batch=64", "--accumulate=2", "--width=64")
TORCHRUN = (sys.executable, "-m", "torch.distributed.run")


@pytest.fixture
def peers() -> tuple[Peer, ...]:
    return (Peer(0, "127.0.0.1", local_replicas(1)[0].api_port),)


def losses(log: str) -> list[float]:
    return [float(loss) for loss in re.findall(r"loss (\S+)", log)]


def test_a_job_follows_its_plans_with_or_without_an_agent(
    agent: AgentProcess, scheduler: Scheduler, tmp_path: Path
) -> None:
    program = f"""import time, hocket.gate
gate = hocket.gate.Gate()
with open({str(tmp_path / "loops")!r}, "w", buffering=1) as loops:
    for _ in range(10_000):
        with gate.burst(1000): time.sleep(0.01)
        print(gate.timing.version, gate.timing.period_ms, file=loops)"""
    job = launch(command=(sys.executable, "-c", program), plan=Plan(Turns(30, 5, 3)))
    scheduler.desire(job)
    eventually(lambda: any(each.report.hold_ms for each in scheduler.measurements))
    measurement = scheduler.measurements[-1]
    assert (measurement.version, measurement.report.sent_bytes) == (1, 1000)
    assert measurement.report.burst_ms >= 10

    agent.kill()
    loops = (tmp_path / "loops").read_text
    before = len(loops())
    eventually(lambda: "1 30.0\n" * 3 in loops()[before:])

    scheduler.desire(replace(job, version=4, plan=Plan(Turns(40, 5, 3))))
    agent.start(scheduler)
    eventually(lambda: scheduler.measurements[-1].version == 4)
    assert list(dict.fromkeys(loops().splitlines())) == ["1 30.0", "4 40.0"]


@pytest.mark.usefixtures("agent")
def test_the_example_without_a_framework_runs(scheduler: Scheduler) -> None:
    scheduler.desire(launch(command=(sys.executable, str(EXAMPLES / "any_loop.py")), version=3))
    assert scheduler.exit_of("1") == Exit("exited", 0)
    assert scheduler.log("1").endswith("step 19 under plan 3\n")


@needs("torch")
@pytest.mark.usefixtures("agent")
def test_a_pytorch_job_takes_turns_and_reports_its_slowest_rank(
    scheduler: Scheduler, peers: tuple[Peer, ...]
) -> None:
    program = """import time, torch
from hocket.gate.pytorch import take_turns
torch.distributed.init_process_group("gloo")
model = take_turns(torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(64, 64)))
for _ in range(10_000):
    time.sleep(0.12 * (torch.distributed.get_rank() == 1))  # neither the first nor the last
    model(torch.ones(64)).sum().backward()"""
    command, plan = (sys.executable, "-c", program), Plan(Turns(200, 0, 5))
    scheduler.desire(launch(command=command, slots=(0, 1, 2), peers=peers, plan=plan))
    eventually(lambda: any(each.report.hold_ms for each in scheduler.measurements))
    report = scheduler.measurements[-1].report
    assert report.compute_ms >= 120


@needs("torch")
@pytest.mark.usefixtures("agent")
def test_taking_turns_reports_what_all_of_a_servers_processes_send(
    scheduler: Scheduler, peers: tuple[Peer, ...]
) -> None:
    """The other server is pretended. Each process has a group of its own with one there."""
    program = """import os, time, torch, torch.testing._internal.distributed.fake_pg as fake
from hocket.gate.pytorch import take_turns
rank = int(os.environ["RANK"])
store = torch.distributed.HashStore()
torch.distributed.init_process_group("fake", store=store, rank=rank, world_size=4)
group, net = torch.distributed.new_group([rank, rank + 2]), torch.nn.Linear(64, 64)
model = torch.nn.parallel.DistributedDataParallel(net, process_group=group, init_sync=False)
def hook(_, bucket):  # a pretended group's futures are empty
    torch.distributed.all_reduce(bucket.buffer(), group=group)
    (done := torch.futures.Future()).set_result(bucket.buffer())
    return done
take_turns(model).register_comm_hook(None, hook)
while not time.sleep(0.02):
    model(torch.ones(64)).sum().backward()"""
    both = (*peers, Peer(9, "127.0.0.1", 1))
    scheduler.desire(launch(command=(sys.executable, "-c", program), slots=(0, 1), peers=both))
    assert eventually(lambda: scheduler.flows).outflows.destinations == (9,)
    loop_bytes = pytest.approx(2 * 4 * 65 * 64, rel=0.01)
    eventually(lambda: any(m.report.sent_bytes == loop_bytes for m in scheduler.measurements))


@needs("torch")
@pytest.mark.usefixtures("agent")
def test_the_example_learns_the_same_under_hocket_and_outside(
    scheduler: Scheduler, peers: tuple[Peer, ...]
) -> None:
    command = (*TORCHRUN, *TRAIN)
    scheduler.desire(launch(command=command, slots=(0, 1), process_per="server", peers=peers))
    assert scheduler.exit_of("1") == Exit("exited", 0), scheduler.log("1")
    options = ["--nproc-per-node=2", f"--master-port={peers[0].port}"]
    outside = losses(subprocess.check_output([*TORCHRUN, *options, *TRAIN], text=True))
    assert losses(scheduler.log("1")) == outside
    assert len(outside) == 20 and outside[-1] < 0.8 * outside[0]


@pytest.mark.usefixtures("agent")
def test_a_script_that_runs_on_after_its_trainer_stalls_until_the_next_one_loops(
    scheduler: Scheduler, tmp_path: Path
) -> None:
    """Its upload may be stuck, which nothing tells from one that is slow."""
    (tmp_path / "train.py").write_text("""import os, sys, time, hocket.gate
gate, loops = hocket.gate.Gate(), 0
while (loops := loops + 1) < 20 or not os.path.exists(sys.argv[1]):
    with gate.burst(1000): time.sleep(0.01)""")
    train = f"{sys.executable} train.py"
    script = f"{train} . && echo trained; until [ -e go ]; do sleep 0.1; done; {train} never"
    scheduler.desire(launch("1", script, workdir=str(tmp_path), hung_after_s=1.0))
    eventually(lambda: "trained" in scheduler.log("1"))
    eventually(lambda: (task := scheduler.task("1")) and task.stalled_s)
    (tmp_path / "go").touch()
    eventually(lambda: (task := scheduler.task("1")) and not (task.stalled_s or task.exit))
