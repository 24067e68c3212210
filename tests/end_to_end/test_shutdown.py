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


def test_it_is_heard_while_a_job_saves_and_then_runs_the_epilog(tmp_path):
    saves = "trap 'until [ -e go ]; do sleep 0.1; done; exit' TERM; touch began; sleep 600 & wait"
    lab = Lab(lab_cluster(1, 1), tmp_path / "site", replicas=1, loopback=True)
    (agent,) = lab.agents
    agent.command.append(f"--epilog=sh -c 'sleep 1; touch {tmp_path}/cleared; exit 1'")
    with lab, lab.client() as client:
        spec = JobSpec(("bash", "-c", saves), 1, workdir=str(tmp_path), grace_s=600)
        job = client.submit(spec).job
        eventually((tmp_path / "began").exists)
        agent.process.terminate()
        eventually(lambda: not agent.alive)
        line = [sys.executable, "-m", "hocket.agent.executor.shutdown", agent.data]
        with subprocess.Popen(line) as unit:
            try:
                eventually(lambda: client.servers()[0].state == "unready")
                assert client.status(job).state == "running"
            finally:
                (tmp_path / "go").touch()
        assert (unit.returncode, (tmp_path / "cleared").exists()) == (0, True)
        assert client.wait(job, DEADLINE_S).state == "failed"
        agent.start()
        eventually(lambda: client.servers()[0].state == "up")
