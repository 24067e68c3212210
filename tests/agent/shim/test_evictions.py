"""An evicted batch job gets its own `--signal`, and its script still does not go on."""

import pytest

from hocket.model.batch import Batch, Notice
from tests.agent.shim.ends import TRAIN

ON_USR1 = f"HOCKET_SIGNAL=SIGUSR1 {TRAIN}"


def batch_job(start, text, to_script=False):
    batch = Batch(f"#!/bin/bash\n{text}\ntouch published", notice=Notice("SIGUSR1", 90, to_script))
    return start("", stoppable=False, batch=batch, process_per="job")


def evict(job):
    job.order(stop=True, evicted=True)
    assert not job.end().is_success


@pytest.mark.parametrize("trainer", [ON_USR1, TRAIN], ids=["on that signal", "on TERM"])
def test_a_trainer_gets_the_signal_on_which_it_saves(start, trainer):
    evict(job := batch_job(start, trainer))
    assert job.has("saves")


@pytest.mark.parametrize("waits", ["& wait", ""])
def test_a_script_that_has_asked_for_it_runs_that_trap(start, waits):
    text = f"trap 'touch kept' USR1; {TRAIN} {waits}"
    evict(job := batch_job(start, text, to_script=True))
    assert job.has("kept"), job.end()


def test_a_cancellation_sends_it_to_nobody(start):
    job = batch_job(start, f"trap 'touch kept' USR1; {ON_USR1}", to_script=True)
    job.cancel()
    assert not (job.has("saves") or job.has("kept"))
