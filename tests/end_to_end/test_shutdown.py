"""A server that leaves in good order is not taken for one that has fallen silent."""

import subprocess
import sys

from hocket.lab.lab import Lab, lab_cluster
from hocket.model.spec import JobSpec
from tests.waiting import DEADLINE_S, eventually

FIRST_ATTEMPT_WAITS = "sh", "-c", "[ $HOCKET_ATTEMPT != 1 ] || exec sleep 600"


def test_its_jobs_run_again_elsewhere_though_its_agent_was_stopped_first(tmp_path):
    cluster = lab_cluster(1, 2)
    lab = Lab(cluster, tmp_path / "site", replicas=1, loopback=True)
    with lab, lab.client() as client:
        job = client.submit(JobSpec(FIRST_ATTEMPT_WAITS, 1, restarts=1)).job
        eventually(lambda: client.status(job).state == "running")
        agent = lab.agents[server := client.status(job).tasks[0].server]
        agent.process.terminate()
        eventually(lambda: not agent.alive)
        subprocess.check_call([sys.executable, "-m", "hocket.agent.executor.shutdown", agent.data])
        ended = client.wait(job, DEADLINE_S)
        assert (ended.state, ended.attempt, ended.tasks[0].server) == ("succeeded", 2, 1 - server)
        assert any("no restart used" in event.what for event in ended.history)
        eventually(lambda: client.servers()[server].state == "silent")
