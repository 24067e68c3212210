"""The answer to an extension, from a real replica, agent and shim."""

from contextlib import suppress

import pytest

from hocket.client import JobSpec, OutcomeUnknown
from hocket.lab.lab import Lab, lab_cluster
from tests.waiting import eventually


def test_it_is_in_doubt_until_the_shim_has_the_limit(tmp_path):
    def is_confirmed(job):
        with suppress(OutcomeUnknown):
            return "the old limit" not in client.update(job, time_limit_s=3600).message
        return False

    lab = Lab(lab_cluster(1, 1), tmp_path / "site", policy="best-fit", loopback=True, replicas=1)
    with lab, lab.client() as client:
        specs = (JobSpec(("sleep", "600"), 1, time_limit_s=900, restarts=n) for n in (0, 1))
        once, again = jobs = [client.submit(spec).job for spec in specs]
        eventually(lambda: {client.status(job).state for job in jobs} == {"running"})
        lab.agents[0].pause()
        try:
            assert "the old limit" in client.update(again, time_limit_s=3600).message
            for limit_s in 7200, 3600:
                with lab.client(within_s=5.0) as hasty, pytest.raises(OutcomeUnknown):
                    hasty.update(once, time_limit_s=limit_s)
        finally:
            lab.agents[0].resume()
        eventually(lambda: all(map(is_confirmed, jobs)))
