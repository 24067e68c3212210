"""The submitter's environment is kept once, and only while a job that has it can run."""

import pytest

from hocket.model.spec import JobSpec
from hocket.scheduler.core.state import commands, snapshot
from hocket.scheduler.core.state.elements import spec_to_run

LOGIN = {f"EBROOT{number}": "/apps/software" for number in range(600)} | {"TOKEN": "hunter2"}


def stored(state):
    return b"".join(snapshot.encode(state))


@pytest.mark.parametrize("array", [None, "0-9999"])
def test_a_login_is_kept_once_and_dropped_with_its_last_job(site, array):
    jobs = [site.submit(JobSpec(("train",), array=array, login_env=LOGIN)) for _ in range(2)]
    for job in jobs:
        assert stored(site.state).count(b"hunter2") == 1
        site.do(commands.Cancel(job, "alice"))
        site.wait(1)
    assert b"hunter2" not in stored(site.state)
    assert site.state.active_bytes == 0


def test_a_sweep_over_one_variable_shares_the_others_and_each_job_gets_its_own(site):
    logins = [LOGIN | {"SEED": f"seed-{number}"} for number in range(5)]
    first = site.submit(JobSpec(("train",), login_env=logins[0]))
    first_bytes = site.state.active_bytes
    later = [site.submit(JobSpec(("train",), login_env=login)) for login in logins[1:]]
    assert site.state.active_bytes < 2 * first_bytes
    site.do(commands.Cancel(first, "alice"))
    assert b"seed-0" not in stored(site.state)

    loader = snapshot.Loader()
    loader.feed(stored(site.state))
    loaded = loader.finish()
    assert loaded.active_bytes == site.state.active_bytes
    assert [spec_to_run(loaded, loaded.jobs[job]).login_env for job in later] == logins[1:]
