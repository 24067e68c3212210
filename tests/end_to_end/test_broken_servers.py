"""Servers that fail their health check or stop answering, with nobody watching."""

from pathlib import Path

from hocket.cli import doctor
from hocket.client import JobSpec
from hocket.lab import power
from hocket.lab.lab import Lab, lab_cluster
from tests.waiting import eventually


def test_a_sick_server_is_drained_and_a_silent_one_is_switched_off(tmp_path: Path) -> None:
    lab = Lab(lab_cluster(1, 2), tmp_path / "site", policy="best-fit", loopback=True, replicas=1)
    power.enable_fencing(lab.site, lab.cluster, silent_s=12)
    check = f"sh -c '! cat {tmp_path}/fault-$HOCKET_SERVER-of-$HOCKET_ACCELERATORS 2>/dev/null'"
    for agent in lab.agents:
        agent.command += f"--health-check={check}", "--health-every=1"
    with lab, lab.client() as client:
        assert [found.level for found in doctor._fencing(lab.site)] == ["ok"]
        breaks = f"echo GPU 3 is lost > {tmp_path}/fault-$HOCKET_SERVER-of-8"
        breaker = client.wait(client.submit(JobSpec(("sh", "-c", breaks))).job).job
        sick = client.status(breaker).tasks[0].server
        view = client.servers()[sick]
        assert (view.state, view.reason) == ("unready", "health check: GPU 3 is lost")

        job = client.submit(JobSpec(("sleep", "600"), restarts=1)).job
        eventually(lambda: client.status(job).state == "running")
        (silent,) = (task.server for task in client.status(job).tasks)
        assert silent != sick
        lab.agents[silent].kill()
        eventually(lambda: client.servers()[silent].state == "silent")
        assert [found.level for found in doctor._cluster(lab.site)].count("problem") == 1
        waiting = client.submit(JobSpec(("true",))).job
        assert "No server can take a job" in " ".join(client.why(waiting).words)
        client.cancel(waiting)
        (tmp_path / f"fault-{sick}-of-8").unlink()
        eventually(lambda: client.servers()[silent].state == "fenced")
        assert not power.processes_of(lab.folder, silent)
        eventually(lambda: client.status(job).tasks[0].server == sick)
