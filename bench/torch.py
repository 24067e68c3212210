"""What timing gains for two real PyTorch jobs that share the links between two racks.

Both are examples/train.py over gloo, on one server in each rack, and declare no profile. A trial
job first finds the batch at which a burst is about 45% of a loop on this machine. The two batches
differ by 6 to 12%, because jobs with equal loops slide apart by themselves.

They run timed from their submission, so learning their profiles is counted, and then free. The
gain comes from the step times that the jobs print.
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
from statistics import fmean, median, quantiles

from hocket.client import Client, JobSpec
from hocket.lab.lab import Lab, lab_cluster
from hocket.model import api, routes

CLUSTER = lab_cluster(racks=2, servers_per_rack=2, accelerators_per_server=1)
TRAIN = Path(__file__).parents[1] / "examples" / "train.py"
TRIAL_BATCH = 640
TRIAL_STEPS = 30
BURST_SHARE = 0.45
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


def fitting_batch(client: Client) -> float:
    job = submit(client, TRIAL_BATCH)
    next_steps_ms(client, [job], TRIAL_STEPS)
    loops = client.loops(job)
    client.cancel(job)
    client.wait(job)
    wanted_ms = median(loop.burst_ms for loop in loops) * (1 - BURST_SHARE) / BURST_SHARE
    return TRIAL_BATCH * wanted_ms / median(loop.compute_ms for loop in loops)


def describe(job: api.JobDetail) -> str:
    if not (profile := job.profile):
        return "nothing was learned"
    period = f"{job.plan.turns.period_ms:.0f} ms" if job.plan and job.plan.turns else "free"
    return (
        f"learned {profile.iteration_ms:.0f} ms, burst {profile.comm_fraction:.0%}, jitter "
        f"{profile.jitter:.1%}; plan {job.version}: {period}"
    )


def measure(client: Client, batch_ratio: float, steps: int) -> dict[str, object]:
    one_in_each_rack = 1, 3
    for server in one_in_each_rack:
        client.call(routes.DRAIN, api.Reason("so that a job must span the racks"), server=server)
    batch = fitting_batch(client)
    batches = [round(batch * batch_ratio**power) for power in (-0.5, 0.5)]
    jobs = [submit(client, batches[0])]
    for server in one_in_each_rack:
        client.call(routes.UNDRAIN, api.Input(), server=server)
    jobs.append(submit(client, batches[1]))
    next_steps_ms(client, jobs, WARM_UP_STEPS)

    timed = next_steps_ms(client, jobs, steps)
    for job in jobs:
        print(describe(client.status(job)))
    client.set_timing(False)
    free = next_steps_ms(client, jobs, steps)

    timed_ms, free_ms = (fmean(map(fmean, run)) for run in (timed, free))
    timed_p99_ms, free_p99_ms = (quantiles(a + b, n=100)[-1] for a, b in (timed, free))
    return {
        "mean_gain": round(free_ms / timed_ms, 3),
        "p99_gain": round(free_p99_ms / timed_p99_ms, 3),
        "timed_ms": round(timed_ms, 1),
        "free_ms": round(free_ms, 1),
        "batches": batches,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--steps", type=int, default=400, help="of the slower job, in each run")
    options = parser.parse_args()
    if not find_spec("torch"):
        sys.exit("This needs PyTorch: see docs/pytorch.md.")
    batch_ratio = random.Random(options.seed).uniform(1.06, 1.12)
    with (
        Lab(CLUSTER, Path(tempfile.mkdtemp(prefix="hocket-bench-"))) as lab,
        lab.client() as client,
    ):
        print(json.dumps(measure(client, batch_ratio, options.steps)))


if __name__ == "__main__":
    main()
