"""From a hang until the job loops again, on a running cluster with nobody watching.

One process of each job is frozen, so the others wait for it in their burst. The jobs are deaf to
their warning, as a stuck one often is, and so sit out their whole grace.
"""

import argparse
import json
import os
import random
import signal
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from bench.tiny import add_tiny
from hocket.client import JobSpec
from hocket.lab.emulated.record import read_records
from hocket.lab.lab import Lab, lab_cluster

LOOPS_BEFORE = 15
GIVE_UP_S = 240.0

# Servers, the loop in milliseconds, and whether the job has a gate.
JOBS = {
    "gang": (3, 300, True),
    "one_server": (1, 100, True),
    "long_loop": (2, 6000, True),
    "no_gate": (2, 500, False),
}


def measure_hangs(folder: Path, tiny: bool) -> dict[str, object]:
    jobs = ["one_server"] if tiny else list(JOBS)
    with Lab(lab_cluster(4, 2), folder / "site") as lab, ThreadPoolExecutor(len(JOBS)) as pool:
        times_s = list(pool.map(partial(_hang_s, lab, folder / "records"), jobs))
    return {"hang_s": max(times_s), "hang_s_by_job": dict(zip(jobs, times_s, strict=True))}


def _hang_s(lab: Lab, records: Path, name: str) -> float:
    servers, loop_ms, gated = JOBS[name]
    emulate = f"hocket-emulate --loops=-1 --iteration-ms={loop_ms} --gbps=0.03 --record={records}"
    script = f"trap '' TERM; {'' if gated else 'unset HOCKET_GATE;'} {emulate}; sleep 600"
    spec = JobSpec(
        ("sh", "-c", script), 8 * servers, name, "server", restarts=1, restart_if_hung=True
    )
    with lab.client() as client:
        job = client.submit(spec).job
    _await_loops(records, job, attempt=1, loops=LOOPS_BEFORE)
    time.sleep(random.uniform(10, 20))
    processes = [record.started for record in read_records(records, job)]
    assert all(process.attempt == 1 for process in processes), "it was restarted before it hung"
    os.kill(random.choice(processes).pid, signal.SIGSTOP)
    frozen_s = time.monotonic()
    _await_loops(records, job, attempt=2, loops=1)
    return round(time.monotonic() - frozen_s, 1)


def _await_loops(records: Path, job: str, attempt: int, loops: int) -> None:
    deadline_s = time.monotonic() + GIVE_UP_S
    while not any(
        record.started.attempt == attempt and len(record.loops) >= loops
        for record in read_records(records, job)
    ):
        if time.monotonic() > deadline_s:
            raise TimeoutError(f"attempt {attempt} of job {job} did not loop")
        time.sleep(0.2)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_tiny(parser)
    tiny = parser.parse_args().tiny
    with tempfile.TemporaryDirectory() as scratch:
        print(json.dumps(measure_hangs(Path(scratch), tiny)))


if __name__ == "__main__":
    main()
