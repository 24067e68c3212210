"""Ends a gang of two with every pair of exits, and records the state between them.

It runs in release 0.2's checkout, and is passed a file: see `bench/upgrade.py`.
"""

import lzma
import sys
from itertools import product
from pathlib import Path

from msgspec import msgpack
from msgspec.structs import replace

from hocket.model.batch import Batch
from hocket.model.messages import Exit
from hocket.model.spec import JobSpec
from hocket.scheduler.core import commands, snapshot
from tests.scheduler.core.driver import OK, Driver
from tests.scheduler.invariants import loaded

OF_ANY_JOB = [
    OK,
    replace(OK, cut_short="told"),
    Exit("exited", 3, "RANK 0 exited with 3", rank=0, failed_s=1.0),
    Exit("exited", 5, "RANK 8 exited with 5", rank=8, failed_s=2.0),
    Exit("exited", 137, rank=9, failed_s=3.0, out_of_memory_gib=4.0),
    Exit("exited", 143, cut_short="told"),
    Exit("exited", 143, cut_short="told", ended_by=0),
    Exit("time_limit", 143),
    Exit("spawn_failed", detail="no such program"),
    Exit("lost"),
    Exit("lost", cut_short="told"),
]
OF_SCRIPTS = [
    replace(OK, left_steps=True),
    replace(OK, requeue=True),
    replace(OK, cut_short="step_refused"),
    replace(OK, cut_short="step_lost", lost_peer=1),
    replace(OK, out_of_memory_gib=4.0),
]
SAVES = [
    replace(OK, save="in_time", checkpoint_changed=True, ran_s=90.0),
    replace(OK, save="in_time"),
    replace(OK, save="no_trainer"),
    Exit("exited", 1, save="failed", fault="it exited with code 1"),
    Exit("time_limit", 0, save="in_time", checkpoint_changed=True),
    Exit("time_limit", 137, save="too_late"),
]
PLAIN = JobSpec(("train",), 16, time_limit_s=1000, restarts=1)
SCRIPT = replace(PLAIN, process_per="job", batch=Batch("srun a", only_if_lost=True, requeue=True))
STOPPABLE = {"stoppable": True, "checkpoint": "/run", "requeue_at_limit": True}


def half_ended(spec, moment):
    site = Driver()
    job = site.run(spec, 0, 1)
    site.wait(1020 if moment == "past its limit" else 100)
    if moment == "requeued":
        site.do(commands.Requeue(job, "alice"))
    before = b"".join(snapshot.encode(site.state))
    ends = OF_ANY_JOB + OF_SCRIPTS * bool(spec.batch)
    ends += SAVES * (spec.stoppable and moment != "running")
    ends = [end for end in ends if moment == "past its limit" or end.cause != "time_limit"]
    for first, server in product(ends, (0, 1)):
        site.state = loaded([before])
        site.report(server, job, first)
        entry, between, sequels = site.entries[-1], b"".join(snapshot.encode(site.state)), []
        for second in ends:
            site.state = loaded([between])
            site.report(1 - server, job, second)
            ended = site.state.jobs[job]
            stops = [stop.outcome for stop in ended.stops]
            sequels.append((second, (ended.state, ended.restarts_used, stops)))
        yield before, entry, between, sequels


if __name__ == "__main__":
    specs = PLAIN, SCRIPT, replace(PLAIN, **STOPPABLE), replace(SCRIPT, **STOPPABLE)
    moments = "running", "past its limit", "requeued"
    cases = [case for pair in product(specs, moments) for case in half_ended(*pair)]
    Path(sys.argv[1]).write_bytes(lzma.compress(msgpack.encode(cases)))
