"""At no end, in no state of a save, does `--after-save` spoil a checkpoint or feign a save.

The command is a plain `cp`, so only the choice of when to run it protects the checkpoint.
"""

import itertools
import shutil
import sys
from contextlib import suppress
from pathlib import Path

import pytest
from msgspec.structs import replace

from hocket.client import JobSpec
from hocket.client.errors import Refused
from hocket.lab.lab import Lab, lab_cluster
from hocket.slurm.batch import batch_job
from tests.end_to_end.test_peers import paused
from tests.waiting import eventually

WARNED = "stop", "eviction", "limit", "cancellation", "shutdown"
STATES = "none began", "under way", "failed", "whole"
CELLS = [
    *itertools.product([*WARNED, "crash", "finish"], STATES, [1, 2], ["library"]),
    *itertools.product(WARNED, STATES[1:], [1, 2], ["handler"]),
]
SCRIPT = f"""[ $HOCKET_ATTEMPT = 1 ] || exec sleep 600
mkdir disk-$NODE_RANK; echo half >disk-$NODE_RANK/shard-$NODE_RANK
if [ "$STATE" = "none began" ]; then
    touch ready-$NODE_RANK
    until [ -e finish ]; do [ ! -e crash ] || exit 1; sleep 0.05; done
    cp shared/shard-$NODE_RANK disk-$NODE_RANK
else
    {sys.executable} train.py || [ -e finish ]
fi"""


@pytest.fixture(scope="module")
def lab(tmp_path_factory):
    cluster = lab_cluster(1, 2, accelerators_per_server=1)
    with Lab(cluster, tmp_path_factory.mktemp("lab") / "site", loopback=True, replicas=1) as lab:
        yield lab


@pytest.fixture
def client(lab):
    with lab.client() as client:
        yield client


def strike(lab, client, job, end, folder):
    if end == "stop":
        client.requeue(job)
    elif end == "eviction":
        client.submit(JobSpec(("true",), 2, process_per="server"))
    elif end == "limit":
        for limit_s in range(1, 600):
            with suppress(Refused):  # it has passed
                return client.update(job, time_limit_s=limit_s)
    elif end == "cancellation":
        client.cancel(job)
    elif end == "shutdown":
        agent = lab.agents[client.status(job).tasks[-1].server].process
        next(shim for shim in agent.children() if shim.children()).terminate()
    else:
        (folder / end).touch()
    return None


def has_come_out(job):
    is_declined = job.stops and job.stops[0].outcome == "declined"
    return job.finished_s or job.attempt > 1 or job.state == "queued" or is_declined


@pytest.mark.parametrize(("end", "state", "servers", "trainer"), CELLS)
def test_a_whole_checkpoint_stays_and_saved_means_saved(
    lab, client, tmp_path, end, state, servers, trainer
):
    for name in "shared", "words":
        (tmp_path / name).mkdir()
    for rank in range(servers):
        (tmp_path / f"shared/shard-{rank}").write_text("step 0")
    shutil.copy(Path(__file__).with_name("copied_trainer.py"), tmp_path / "train.py")
    limit_s = 60.0 if state == "whole" or end == "finish" else 2.0
    spec = JobSpec(
        ("bash", "-c", SCRIPT),
        servers,
        process_per="server",
        workdir=str(tmp_path),
        env={"STATE": state, "RANKS": str(servers), "PARKS": "1" * (trainer == "library")},
        stoppable=True,
        borrow=end == "eviction",
        trainer="train.py",
        checkpoint="shared",
        after_save="cp -r disk-$NODE_RANK/. shared",
        save_limit_s=limit_s,
        grace_s=limit_s,
    )
    job = client.submit(spec).job
    try:
        eventually(lambda: len([*tmp_path.glob("ready-*")]) == servers)
        eventually(lambda: client.status(job).state == "running")
        strike(lab, client, job, end, tmp_path)
        eventually(lambda: has_come_out(client.status(job)))
        shown = client.status(job)
    finally:
        with suppress(Refused):
            client.cancel(job)
        eventually(lambda: client.status(job).finished_s)

    step = 0
    if end == "finish" and state in ("failed", "whole"):
        step = 3
    elif state == "whole":
        step = 1 if end == "crash" else 2
    assert [it.read_text() for it in tmp_path.glob("shared/*")] == [f"step {step}"] * servers
    is_saved = [stop.outcome for stop in shown.stops] == ["saved"]
    assert is_saved == (state == "whole" and end in ("stop", "eviction")), shown.stops
    assert (shown.state == "succeeded") == (end == "finish" and state != "under way"), shown.reason


def run_script(client, folder, script, **options):
    (folder / "job.sh").write_text(f"#!/bin/bash\n#SBATCH -N2 --gpus=2\n{script}")
    spec = replace(batch_job(folder / "job.sh", client.pools()), workdir=str(folder), **options)
    job = client.submit(spec).job
    eventually(lambda: client.status(job).finished_s)
    return client.status(job)


@pytest.mark.parametrize("script", ["srun true", "srun sh -c ': >left; sleep 600' & sleep 2"])
def test_every_server_of_a_finished_script_has_its_save_limit(client, tmp_path, script):
    keep = "sleep $((3 * SLURM_NODEID)); touch kept-$SLURM_NODEID"
    end = run_script(client, tmp_path, script, after_save=keep, grace_s=0.0)
    assert (end.state, len([*tmp_path.glob("kept-*")])) == ("succeeded", 2), end.reason


def test_no_server_copies_what_a_script_that_crashed_had_only_fetched(client, tmp_path):
    end = run_script(client, tmp_path, "srun false", after_save="touch kept")
    assert end.state == "failed" and "script exited" in end.reason
    assert not (tmp_path / "kept").exists()


def test_each_server_has_what_a_script_exported_however_briefly_it_ran(client, tmp_path):
    script = "export TO=step; srun true; export TO='its end'; exit 0"
    end = run_script(client, tmp_path, script, after_save='touch "$TO.$SLURM_NODEID.kept"')
    assert end.state == "succeeded"
    assert {it.stem for it in tmp_path.glob("*.kept")} == {"its end.0", "step.1"}


WAITS_FOR_ITS_PEER = """
import os, signal, sys, time
from pathlib import Path
from hocket.gate.shim_socket import connect
rank = os.environ["NODE_RANK"]
if rank == "1":  # so that it counts as a trainer, however soon it crashes
    (shim := connect()).send(state="handler")
shard = Path(f"disk-{rank}/shard-{rank}")
signal.signal(signal.SIGTERM, lambda *_: sys.argv[1] and shard.write_text(sys.argv[1]))
shard.parent.mkdir(), shard.write_text("step 1"), time.sleep(0.1), Path(f"ready-{rank}").touch()
while not (rank == "1" and Path("crash").exists()):
    time.sleep(0.02)
os._exit(1)
"""


@pytest.mark.parametrize(("writes", "kept"), [("", "step 1"), ("half", "step 0")])
@pytest.mark.parametrize("stoppable", [False, True])
def test_a_server_that_crashed_copies_only_if_the_one_that_waits_for_it_does(
    client, tmp_path, writes, kept, stoppable
):
    (tmp_path / "shared").mkdir()
    for rank in range(2):
        (tmp_path / f"shared/shard-{rank}").write_text("step 0")
    (tmp_path / "train.py").write_text(WAITS_FOR_ITS_PEER)
    spec = JobSpec(
        (sys.executable, "train.py", writes),
        2,
        process_per="server",
        workdir=str(tmp_path),
        stoppable=stoppable,
        after_save="cp -r disk-$NODE_RANK/. shared",
        grace_s=3.0,
    )
    job = client.submit(spec).job
    eventually(lambda: len([*tmp_path.glob("ready-*")]) == 2)
    (tmp_path / "crash").touch()
    eventually(lambda: client.status(job).finished_s)
    assert [it.read_text() for it in tmp_path.glob("shared/*")] == [kept] * 2


def two_disks(client, folder, script, servers, **options):
    """A job whose script has written `ready-N` on each server."""
    (folder / "shared").mkdir()
    for rank in range(servers):
        (folder / f"shared/shard-{rank}").write_text("step 0")
    options = {"after_save": "cp -r disk-$NODE_RANK/. shared", "grace_s": 60.0} | options
    first = "[ $HOCKET_ATTEMPT = 1 ] || exec sleep 600; mkdir disk-$NODE_RANK"
    command = "bash", "-c", f"{first}; {script}"
    job = client.submit(
        JobSpec(command, servers, process_per="server", workdir=str(folder), **options)
    ).job
    eventually(lambda: len([*folder.glob("ready-*")]) == servers)
    eventually(lambda: client.status(job).state == "running")
    return job


@pytest.mark.parametrize("servers", [1, 2])
@pytest.mark.parametrize("end", ["eviction", "limit", "cancellation", "shutdown"])
def test_half_a_fetch_is_not_copied_beside_a_monitor(lab, client, tmp_path, end, servers):
    (tmp_path / "monitor.py").write_text(
        "import os, signal, sys, time\nsignal.signal(15, lambda *_: sys.exit())\n"
        "open('ready-' + os.environ['NODE_RANK'], 'w'), time.sleep(600)"
    )
    fetch = "echo half >disk-$NODE_RANK/shard-$NODE_RANK; sleep 600"
    script = f"{{ {fetch}; }} & {sys.executable} monitor.py & sleep 600; :"
    job = two_disks(client, tmp_path, script, servers, borrow=end == "eviction")
    strike(lab, client, job, end, tmp_path)
    eventually(lambda: has_come_out(client.status(job)))
    with suppress(Refused):
        client.cancel(job)
    eventually(lambda: client.status(job).finished_s)
    assert [it.read_text() for it in tmp_path.glob("shared/*")] == ["step 0"] * servers


@pytest.mark.parametrize(("name", "is_copied"), [("shard-$NODE_RANK", False), ("whole", True)])
def test_beside_a_silent_server_no_shard_is_copied_but_a_whole_checkpoint_is(
    lab, client, tmp_path, name, is_copied
):
    (tmp_path / "train.py").write_text(
        "import pathlib, sys, time\n"
        "for it in sys.argv[1:]: time.sleep(0.1), pathlib.Path(it).write_text('step 1')\n"
        "time.sleep(600)"
    )
    script = f"exec {sys.executable} train.py disk-$NODE_RANK/{name} ready-$NODE_RANK"
    job = two_disks(client, tmp_path, script, 2, save_limit_s=1.0)
    agents = [lab.agents[it.server].process for it in client.status(job).tasks]
    with paused(agents[1], *agents[1].children()):
        client.cancel(job)
        eventually(lambda: client.status(job).tasks[0].state == "gone")
        kept = sorted(it.read_text() for it in tmp_path.glob("shared/*"))
    eventually(lambda: client.status(job).finished_s)
    assert kept == ["step 0", "step 0"] + ["step 1"] * is_copied
