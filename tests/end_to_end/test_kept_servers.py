"""A checkpointing job with no restarts loses a server of a full cluster."""

import sys
from pathlib import Path

from msgspec.structs import replace

from hocket.client import JobSpec
from hocket.lab import power
from hocket.lab.lab import Lab, lab_cluster
from tests.waiting import eventually

EMULATE = str(Path(sys.executable).with_name("hocket-emulate"))


def training(checkpoint: Path, servers: int) -> JobSpec:
    options = "--loops=-1", "--iteration-ms=50", "--gbps=0.001", f"--checkpoint={checkpoint}"
    spec = JobSpec((EMULATE, *options), 8 * servers, process_per="server", grace_s=1)
    return replace(spec, stoppable=True, checkpoint=str(checkpoint))


def test_it_keeps_its_other_server_and_a_small_job_makes_way(tmp_path: Path) -> None:
    cluster = replace(lab_cluster(1, 3), min_run_s=0.0)
    lab = Lab(cluster, tmp_path / "site", loopback=True, replicas=1)
    power.enable_fencing(lab.site, cluster, silent_s=12)
    with lab, lab.client() as client:
        spec = replace(training(tmp_path / "large", 2), time_limit_s=3600, requeue_at_limit=True)
        job = client.submit(spec).job
        eventually(lambda: (seen := client.status(job).measured) and seen.loops > 10)
        small, waiting = (client.submit(training(tmp_path / name, 1)).job for name in "ab")
        eventually(lambda: client.status(small).measured)
        sound, lost = (task.server for task in client.status(job).tasks)
        (spare,) = client.status(small).tasks
        lab.power_off(lost)
        eventually(lambda: (client.status(job).attempt, client.status(job).state) == (2, "running"))
        assert [task.server for task in client.status(job).tasks] == [sound, spare.server]
        assert [stop.outcome for stop in client.status(small).stops] == ["saved"]
        assert client.status(waiting).attempt == client.status(job).restarts_used == 0
