"""A stop during which `srun` gets no processor time."""

import time

import psutil

from bench.shims.__main__ import Life
from hocket.agent.timeouts import STEP_READ_S
from hocket.lab.lab import Lab, lab_cluster
from hocket.site.prctl import STEP_CLIENT_TITLE
from tests.waiting import eventually


def test_a_stop_counts_as_saved_though_its_srun_stalls(tmp_path):
    cluster = lab_cluster(1, 2, accelerators_per_server=1)
    with Lab(cluster, tmp_path / "site", loopback=True, replicas=1) as lab, lab.client() as client:
        Life(client, folder := tmp_path / "job", 2, with_srun=True).start()
        (srun,) = (
            it
            for it in psutil.process_iter(["cwd", "name"])
            if it.info == {"cwd": str(folder), "name": STEP_CLIENT_TITLE}
        )
        srun.suspend()
        time.sleep(2 * STEP_READ_S)  # or its last request would bring it the step's end
        client.requeue("1")
        eventually(lambda: client.status("1").tasks[1].state == "gone")
        srun.resume()
        eventually(lambda: client.status("1").attempt == 2)
        assert [stop.outcome for stop in client.status("1").stops] == ["saved"]
