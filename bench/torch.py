"""What timing gains for two real PyTorch jobs that share the links between two racks.

Both are examples/train.py over gloo, on one server in each rack, and declare no profile. Their
batches differ a little, as real jobs' loops do: jobs with equal loops slide apart by themselves.
They run timed from their submission, so learning their profiles is counted; then free; then each
alone. Every figure comes from the step times that the jobs print.
"""

import argparse
import json
import random
import re
import sys
import tempfile
import time
from importlib.util import find_spec
from pathlib import Path
from statistics import fmean, quantiles

from hocket.client import Client, JobSpec
from hocket.lab.lab import Lab, lab_cluster
from hocket.model import api, routes

CLUSTER = lab_cluster(racks=2, servers_per_rack=2, accelerators_per_server=1)
TRAIN = Path(__file__).parents[1] / "examples" / "train.py"
ALONE_STEPS = 40
WARM_UP_STEPS = 3
POLL_S = 1.0


def submit(client: Client, batch: int) -> str:
    command = (sys.executable, str(TRAIN), "--steps=1000000", f"--batch={batch}")
    job = client.submit(JobSpec(command, accelerators=2, env={"OMP_NUM_THREADS": "1"})).job
    while client.status(job).state == "queued":
        time.sleep(0.05)
    return job


def steps_ms(client: Client, job: str) -> list[float]:
    log = b"".join(page.data for page in client.read_log(job)).decode()
    if client.status(job).state in api.FINISHED:
        sys.exit(f"job {job} ended too soon:\n{log}")
    return [float(ms) for ms in re.findall(r"^step .* ms (\S+)\n", log, re.MULTILINE)]


def next_steps_ms(client: Client, jobs: list[str], steps: int) -> list[list[float]]:
    """Each job's steps from now until all have made that many."""
    before = {job: len(steps_ms(client, job)) for job in jobs}
    while True:
        time.sleep(POLL_S)
        new = [steps_ms(client, job)[before[job] :] for job in jobs]
        if min(map(len, new)) >= steps:
            return new


def alone_ms(client: Client, batch: int) -> float:
    job = submit(client, batch)
    (steps,) = next_steps_ms(client, [job], WARM_UP_STEPS + ALONE_STEPS)
    client.cancel(job)
    client.wait(job)
    return fmean(steps[WARM_UP_STEPS:])


def measure(client: Client, batches: list[int], steps: int) -> dict[str, object]:
    one_in_each_rack = 1, 3
    for server in one_in_each_rack:
        client.call(routes.DRAIN, api.Reason("so that a job must span the racks"), server=server)
    alone = [alone_ms(client, batch) for batch in batches]
    jobs = [submit(client, batches[0])]
    for server in one_in_each_rack:
        client.call(routes.UNDRAIN, api.Input(), server=server)
    jobs.append(submit(client, batches[1]))
    next_steps_ms(client, jobs, WARM_UP_STEPS)

    timed = next_steps_ms(client, jobs, steps)
    plans = [client.status(job).version for job in jobs]
    for job in jobs:
        print(client.status(job).profile, client.status(job).plan)
    client.set_timing(False)
    free = next_steps_ms(client, jobs, steps)

    timed_ms, free_ms = (fmean(map(fmean, run)) for run in (timed, free))
    timed_p99_ms, free_p99_ms = (quantiles(a + b, n=100)[-1] for a, b in (timed, free))
    return {
        "mean_gain": round(free_ms / timed_ms, 3),
        "p99_gain": round(free_p99_ms / timed_p99_ms, 3),
        "timed_ms": round(timed_ms, 1),
        "free_ms": round(free_ms, 1),
        "alone_ms": [round(ms, 1) for ms in alone],
        "batches": batches,
        "plans": plans,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--steps", type=int, default=400, help="of the slower job, in each run")
    options = parser.parse_args()
    if not find_spec("torch"):
        sys.exit("This needs PyTorch: see docs/pytorch.md.")
    draws = random.Random(options.seed)
    batch = draws.randrange(640, 768)
    batches = [batch, round(batch * draws.uniform(1.1, 1.2))]
    with (
        Lab(CLUSTER, Path(tempfile.mkdtemp(prefix="hocket-bench-"))) as lab,
        lab.client() as client,
    ):
        print(json.dumps(measure(client, batches, options.steps)))


if __name__ == "__main__":
    main()
