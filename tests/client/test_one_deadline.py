"""A submission is several calls, which have the time of one. The clock here is made up."""

import threading
import time
from pathlib import Path

import msgspec
import pytest

from hocket.cli.main import run
from hocket.client import Client, JobSpec, Unavailable, caller
from hocket.client.endpoint import Endpoint
from hocket.client.timeouts import LONGEST_PAUSE_S, WITHIN_S
from hocket.model import api, routes
from hocket.model.cluster import Cluster
from hocket.site.create import create_site, local_replicas
from hocket.slurm import main as slurm
from tests.scheduler.served import Served

SLOW_S = 2.0


class Clock(threading.local):
    """Each thread has its own, since a client that an earlier test left behind may still sleep."""

    now_s = 0.0

    def monotonic(self) -> float:
        return self.now_s

    def sleep(self, for_s: float) -> None:
        self.now_s += for_s
        if threading.current_thread() is not threading.main_thread():
            time.sleep(for_s)


@pytest.fixture
def clock(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Clock:
    """Reads are slow, and changes are not served."""
    with Served(tmp_path / "served", replicas=1) as served:
        answers = {
            routes.CLUSTER.path: served.client().cluster(),
            routes.POOLS.path: served.client().call(routes.POOLS, api.Input()),
            routes.WHOAMI.path: api.Caller("alice", operator=False),
        }
    clock = Clock()

    def ask(_: Endpoint, method: str, target: str, *__: object) -> bytes | api.Problem:
        if method != "GET":
            return api.Problem("unavailable", "there is no quorum")
        clock.sleep(SLOW_S)
        return msgspec.json.encode(answers[target.partition("?")[0]])

    site = create_site(tmp_path / "site", Cluster.regular(1, 1), local_replicas(3))
    monkeypatch.setenv("HOCKET_SITE", str(site.folder))
    monkeypatch.setattr(caller, "time", clock)
    monkeypatch.setattr(Endpoint, "ask", ask)
    monkeypatch.chdir(tmp_path)
    Path("job.sbatch").write_text("#!/bin/sh\n#SBATCH --nodes=1\ntrue\n")
    return clock


def test_a_submission_has_the_time_of_one_call_and_the_next_has_its_own(clock: Clock) -> None:
    with Client.for_site() as client:
        for _ in range(2):
            clock.now_s = 0.0
            with pytest.raises(Unavailable, match="within 15 s"):
                client.submit(JobSpec(("true",)))
            assert WITHIN_S <= clock.now_s <= WITHIN_S + LONGEST_PAUSE_S


@pytest.mark.parametrize("line", ["submit true", "submit job.sbatch", "shell", "sbatch job.sbatch"])
def test_so_has_a_command_that_submits(clock: Clock, line: str) -> None:
    name, *rest = line.split()
    code = slurm.run(name, rest) if name == "sbatch" else run([name, *rest])
    assert code == Unavailable.exit_code
    assert WITHIN_S <= clock.now_s <= WITHIN_S + LONGEST_PAUSE_S
