"""The stops that the planner makes by itself, of PyTorch jobs on two racks of two servers."""

import re
import sys
from pathlib import Path

import pytest

from hocket.client import Client
from hocket.model.api import FINISHED
from hocket.model.cluster import EARLY_STOP_S
from hocket.planner.planner import TICK_S
from hocket.planner.stops.mover import RETRY_S
from tests.end_to_end.terminal import Terminal
from tests.end_to_end.test_frameworks import CLUSTER, EXAMPLES
from tests.end_to_end.test_size_ranges import log
from tests.installed import needs
from tests.waiting import eventually

pytestmark = [pytest.mark.slow, pytest.mark.timeout(600), needs("torch")]

TRAIN = f"{sys.executable} {EXAMPLES}/train_any_size.py --steps 100000 --pause 0.3"
PAIRED = f"{sys.executable} {Path(__file__).with_name('paired_training.py')}"
STOPPABLE = "--stoppable --time-limit 99h -e OMP_NUM_THREADS=1 --process-per server"


@pytest.fixture(scope="module")
def hocket(namespaces, tmp_path_factory):
    folder = tmp_path_factory.mktemp("lab")
    (folder / "cluster.toml").write_text(CLUSTER.replace("per_rack = 1", "per_rack = 2"))
    terminal = Terminal(folder)
    terminal.run("up --detach --cluster cluster.toml")
    yield terminal
    terminal.run("down")


@pytest.fixture
def client(hocket):
    hocket.run("stops on --min-run 30m")
    hocket.run("quota default 99")
    with Client.for_site(hocket.site) as client:
        yield client
        for job in client.jobs().jobs:
            if job.state not in FINISHED:
                client.cancel(job.job)
        eventually(lambda: all(job.state in FINISHED for job in client.jobs().jobs))


def await_steps(client, job, attempt, due_in_s=0):
    """Returns on how many processes it trains. No step may have been lost or repeated."""

    def trains():
        status = client.status(job)
        assert status.state not in FINISHED, log(client, job)
        return (status.attempt, status.state) == (attempt, "running") and "step" in log(client, job)

    eventually(trains, due_in_s)
    said = "".join(log(client, job, attempt=each + 1) for each in range(attempt))
    steps, processes = zip(*re.findall(r"step (\d+) on (\d+) ", said), strict=True)
    assert list(map(int, steps)) == list(range(1, len(steps) + 1))
    return int(processes[-1])


def assert_saved_once(client, job, reason):
    (stop,) = client.status(job).stops
    assert stop.outcome == "saved"
    assert reason in stop.reason


def test_a_job_that_was_placed_on_a_wrong_guess_is_moved_early(hocket, client, tmp_path):
    hocket.run("stops on --early")
    job = hocket.run(f"submit -n 8 {STOPPABLE} --workdir {tmp_path} --checkpoint run -- {PAIRED}")
    await_steps(client, job, 1)
    await_steps(client, job, 2, EARLY_STOP_S + TICK_S)
    assert_saved_once(client, job, "less time to the network")


def test_a_shrunk_job_grows_once_servers_are_idle(hocket, client, tmp_path):
    hocket.run("quota default 6")
    other = hocket.run("submit -n 4 --time-limit 999h -- sleep 9999")
    options = f"-n 2-8 --resizable {STOPPABLE} --workdir {tmp_path} --checkpoint last.pt"
    job = hocket.run(f"submit {options} -- {TRAIN}")
    assert await_steps(client, job, 1) == 1
    client.cancel(other)
    client.wait(other)
    hocket.run("stops on --min-run 1s")
    assert await_steps(client, job, 2, RETRY_S + TICK_S) == 3
    assert_saved_once(client, job, "more of the servers")


def test_a_server_is_emptied_and_its_job_goes_on_at_once(hocket, client, tmp_path):
    sleep = "--time-limit 999h -- sleep 9999"
    job = hocket.run(
        f"submit -n 1 {STOPPABLE} --workdir {tmp_path} --checkpoint last.pt -- {TRAIN}"
    )
    beside, *_ = (hocket.run(f"submit -n {size} {sleep}") for size in (1, 1, 4))
    await_steps(client, job, 1)
    before = client.status(job).tasks[0].server
    client.cancel(beside)
    client.wait(beside)
    hocket.run(f"submit -n 8 {sleep}")
    hocket.run("stops on --min-run 1s")
    await_steps(client, job, 2, RETRY_S + TICK_S)
    assert_saved_once(client, job, "fits on another server")
    assert client.status(job).tasks[0].server != before
