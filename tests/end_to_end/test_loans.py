"""Evictions of real processes."""

import sys
import time

from hocket.client import JobSpec
from tests.end_to_end.test_peers import ONLOOKER, WRAPPED, Pair, client, lab, paused
from tests.waiting import eventually

__all__ = ["client", "lab"]

OWNER = JobSpec(("true",))
AWAITS_GO = "import os, time\nwhile not os.path.exists('go'): time.sleep(0.05)"
SAVES_ONCE = """import time
from hocket.gate.stops import Stops
stops = Stops(any_of=bool)
stops.note_saved()
time.sleep(600)
"""
SAVES_IF_ASKED = """import pathlib, time
from hocket.gate.stops import Stops
stops = Stops(any_of=bool)
while True:
    stops.save_if_asked(pathlib.Path("last").touch)
    pathlib.Path("ready").touch()
    time.sleep(0.05)
"""


def test_a_borrower_s_silent_server_keeps_no_owner_off_its_other_one(lab, client, tmp_path):
    """Any other job would wait for that server for its save limit."""
    script = f"{ONLOOKER} {WRAPPED}"
    job = Pair(lab, client, tmp_path, script, borrow=True, grace_s=1.0, save_limit_s=3600)
    job.await_training()
    with paused(job.agents[0], job.shim(0)):
        owner = client.submit(OWNER).job
        eventually(lambda: client.status(owner).state == "succeeded")
        client.cancel(job.id)
    assert (job.end().state, job.has_published) == ("cancelled", False)


def test_what_a_borrower_had_saved_is_not_counted_as_lost(client, tmp_path):
    (tmp_path / "train.py").write_text(SAVES_ONCE)
    spec = JobSpec((sys.executable, "train.py"), 2, workdir=str(tmp_path), borrow=True, grace_s=1)
    job = client.submit(spec).job
    eventually(lambda: client.status(job).saved_run_s)
    client.submit(OWNER)
    evicted = eventually(lambda: (shown := client.status(job)).evictions and shown)
    client.cancel(job)
    assert evicted.evicted_accelerator_s < evicted.accelerator_s


def test_nor_is_what_it_saves_as_it_leaves_though_it_is_not_stoppable(client, tmp_path):
    (tmp_path / "train.py").write_text(SAVES_IF_ASKED)
    command = sys.executable, "train.py"
    spec = JobSpec(command, 2, workdir=str(tmp_path), borrow=True, grace_s=60, process_per="server")
    job = client.submit(spec).job
    eventually((tmp_path / "ready").exists)
    client.submit(OWNER)
    evicted = eventually(lambda: (shown := client.status(job)).evictions and shown)
    client.cancel(job)
    assert (tmp_path / "last").exists() and evicted.evicted_accelerator_s == 0


def test_a_borrower_that_finishes_in_its_grace_gets_no_longer_for_its_copy(client, tmp_path):
    command = sys.executable, "-c", AWAITS_GO
    saves = {"stoppable": True, "checkpoint": "last", "after_save": "sleep 3600"}
    spec = JobSpec(command, 2, workdir=str(tmp_path), borrow=True, grace_s=4, **saves)
    job = client.submit(spec).job
    eventually(lambda: client.status(job).state == "running")
    owner = client.submit(OWNER).job
    eventually(lambda: client.status(job).state == "stopping")
    time.sleep(1)  # nothing shows that its shim has the order
    (tmp_path / "go").touch()
    eventually(lambda: client.status(owner).state == "succeeded")
    assert client.status(job).evictions == 1
    client.cancel(job)
