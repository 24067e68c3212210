"""An urgent job waits only for the saves of the jobs that were stopped for it."""

from hocket.model.cluster import Cluster
from hocket.model.spec import JobSpec
from tests.scheduler.queueing.site import DAY_S, HOUR_S, Conduct, Site


def second_urgent_job(first_save_is_slow):
    """Its state once its own victim has saved, on one server with the first urgent job's."""
    site = Site(Cluster.regular(1, 1))

    def training(gpus, is_slow):
        saving = {"stoppable": True, "checkpoint": f"/run{gpus}", "save_limit_s": 600}
        return site.submit(JobSpec((f"train{gpus}",), gpus, **saving), Conduct(DAY_S, is_slow))

    site.submit(JobSpec(("firm",), 1), Conduct(DAY_S))
    first_victim, second_victim = training(3, first_save_is_slow), training(4, False)
    site.run(HOUR_S)
    first = site.submit(JobSpec(("urgent",), 3, priority=10), Conduct(DAY_S))
    site.run(5)
    assert site.state.jobs[first_victim].state == "stopping"
    second = site.submit(JobSpec(("urgent",), 4, priority=10), Conduct(DAY_S), "bob")
    site.run(200)
    assert site.state.jobs[second_victim].state == "queued"
    state = site.state.jobs[second].state
    site.run(420)
    assert site.state.jobs[first].state == site.state.jobs[second].state == "running"
    return state


def test_two_urgent_jobs_start_on_one_server_once_both_victims_have_saved():
    assert second_urgent_job(first_save_is_slow=False) == "running"


def test_the_second_does_not_wait_for_the_slow_save_of_the_firsts_victim():
    assert second_urgent_job(first_save_is_slow=True) == "running"
