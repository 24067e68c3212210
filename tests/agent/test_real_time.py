"""A job that may have a real-time priority keeps it, and cannot use it against its shim."""

import os
import resource
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from hocket.agent.executor.limits import inherits_real_time
from hocket.site.config import Site
from tests.agent.launches import launch
from tests.agent.rig import AgentProcess, Scheduler, has_cgroups
from tests.agent.shared_server import shared_server
from tests.waiting import eventually

REAL_TIME = ["chrt", "--rr", "1"]


@pytest.fixture
def server(site: Site) -> Iterator[AgentProcess]:
    if not has_cgroups() or subprocess.run([*REAL_TIME, "true"], check=False).returncode:
        pytest.skip("it needs root, and the right to a real-time priority")
    with shared_server(site) as agent:
        yield agent


@pytest.mark.parametrize("how", ["inherited", "as root"])
def test_a_real_time_job_runs_and_cannot_starve_its_shim(
    server: AgentProcess, scheduler: Scheduler, how: str
) -> None:
    as_root = how == "as root"
    server.prefix = [*REAL_TIME * (not as_root), *server.prefix]
    server.start(scheduler, "--limits", single_user=as_root)
    script = "chrt --rr --pid 1 $$;" * as_root + "echo $PPID $$; exec sleep 600"
    scheduler.desire(launch("1", script))
    shim, job = map(int, eventually(lambda: scheduler.log("1")).split())
    assert os.sched_getscheduler(job) == os.SCHED_RR
    assert os.sched_getparam(job).sched_priority == 1
    if as_root:
        assert os.sched_getaffinity(shim) == os.sched_getaffinity(0)
    else:
        allowed = Path(f"/proc/{job}/limits").read_text().split("realtime priority")[1].split()[1]
        assert os.sched_getparam(shim).sched_priority > max(1, int(allowed))


def test_a_limit_that_allows_real_time_counts_too(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(os, "sched_getscheduler", lambda _: os.SCHED_OTHER)
    for most in 0, 1, resource.RLIM_INFINITY:
        monkeypatch.setattr(resource, "getrlimit", lambda _, most=most: (0, most))
        assert inherits_real_time() == bool(most)


def test_a_real_time_job_cannot_keep_its_shim_busy_on_its_neighbours_cores(
    server: AgentProcess, scheduler: Scheduler
) -> None:
    server.prefix = [*REAL_TIME, *server.prefix]
    server.start(scheduler, "--limits", single_user=False)
    scheduler.desire(launch("1", "echo $PPID $$; exec sleep 600"))
    shim, job = map(int, eventually(lambda: scheduler.log("1")).split())
    if (cores := os.sched_getaffinity(job)) == os.sched_getaffinity(0):
        pytest.skip("the job is not kept to some of the cores")
    assert os.sched_getaffinity(shim) == cores
