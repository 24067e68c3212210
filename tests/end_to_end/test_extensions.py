"""The answer to an extension, from a real replica, agent and shim."""

from hocket.client import JobSpec
from hocket.lab.lab import Lab, lab_cluster
from tests.waiting import eventually


def test_it_has_a_caveat_until_the_shim_has_the_limit(tmp_path):
    lab = Lab(lab_cluster(1, 1), tmp_path / "site", policy="best-fit", loopback=True, replicas=1)
    with lab, lab.client() as client:
        job = client.submit(JobSpec(("sleep", "600"), 1, time_limit_s=900)).job
        eventually(lambda: client.status(job).state == "running")
        lab.agents[0].pause()
        try:
            assert "the old limit" in client.update(job, time_limit_s=3600).message
        finally:
            lab.agents[0].resume()
        eventually(lambda: "the old limit" not in client.update(job, time_limit_s=3600).message)
