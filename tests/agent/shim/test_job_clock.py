import time
from unittest.mock import patch

from hocket.agent.shim import job_clock


def test_a_failure_at_a_jobs_start_awaits_the_first_measurement():
    clock = job_clock.JobClock({"node_rank": 1, "peers": [None, None]})
    clock.is_over.set()

    def measure(_):
        clock.measure(lambda: {"now_s": time.time() - 3600, "error_s": 0.0})

    with patch.object(job_clock, "PEER_ANSWERS_S", 600), patch.object(time, "sleep", measure):
        clock.keep_in_step()
        assert clock.now_s() < time.time() - 3000
