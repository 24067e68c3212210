"""A job whose bursts vary by themselves, as DeepSpeed's do over gloo."""

from hocket.model.job import BYTES_PER_GBIT_MS, Report
from hocket.model.planning import JobMeasured
from tests.known_bugs import known_bug, the_bug
from tests.planner.driver import LINK_GBPS, Driver, one_spine

COMPUTE_MS, MEAN_BURST_MS, FASTEST_BURST_MS = 450.0, 388.0, 325.0


@known_bug("a job is planned by its fastest burst")
def test_a_job_is_given_no_period_that_is_shorter_than_its_mean_loop():
    driver, sent_bytes = Driver(one_spine(2, 2)), LINK_GBPS * FASTEST_BURST_MS * BYTES_PER_GBIT_MS
    driver.adopt("one", (0, 2), None)
    driver.adopt("other", (1, 3), None)
    bursts = MEAN_BURST_MS, FASTEST_BURST_MS, sent_bytes
    report = Report(12, COMPUTE_MS, 9.0, *bursts, free_loops=12, overlaps=True)
    driver.tell(JobMeasured("one", report), JobMeasured("other", report))
    assert all(job.profile for job in driver.planner.running.values())
    turns = driver.plans["one"].turns
    with the_bug():
        assert turns is None or turns.period_ms >= COMPUTE_MS + MEAN_BURST_MS
