"""What timing gains for two real PyTorch jobs that share the links between two racks.

Both are examples/train.py over gloo, on one server in each rack, and declare no profile. A trial
job first finds the batch at which a burst is the wanted share of a loop on this machine. The two
batches differ by 6 to 12%, because jobs with equal loops slide apart by themselves.

They run timed from their submission, so learning their profiles is counted, then free for two
spells, and then timed again, so that a machine that slows down or speeds up favours neither. The
gain comes from the step times that the jobs print.
"""

import argparse
import json
import os
import random
import re
import subprocess
import sys
import tempfile
import time
from collections.abc import Container, Iterator
from contextlib import ExitStack, contextmanager
from importlib.util import find_spec
from pathlib import Path
from statistics import fmean, median, quantiles

from bench.tiny import add_tiny
from hocket.client import Client, JobSpec
from hocket.lab.lab import Lab, lab_cluster
from hocket.model import api, routes
from hocket.model.cluster import Cluster

CLUSTER = lab_cluster(racks=2, servers_per_rack=2, accelerators_per_server=1)
TRAIN = Path(__file__).parents[1] / "examples" / "train.py"
TRIAL_BATCH = 640
TRIAL_STEPS = 30
SPELLS = True, False, False, True  # whether each is timed
WARM_UP_STEPS = 3
POLL_S = 1.0

# One thread, and memory that is kept from step to step, as an accelerator's allocator keeps it.
JOB_VARIABLES = {
    "OMP_NUM_THREADS": "1",
    "MALLOC_TRIM_THRESHOLD_": str(1 << 30),
    "MALLOC_MMAP_THRESHOLD_": str(32 << 20),
}
KEEP_AWAKE = ["chrt", "--idle", "0", "sh", "-c", "while kill -0 $PPID; do :; done"]


@contextmanager
def core_for_each_server(lab: Lab) -> Iterator[None]:
    """It stands for the accelerator. A virtual core that falls idle wakes up cold, and often
    beside a busy one, so each is kept awake by a loop that runs only when nothing else would."""
    with ExitStack() as stack:
        for agent, core in zip(lab.agents, sorted(os.sched_getaffinity(0)), strict=False):
            on_core = ["taskset", "--cpu-list", str(core)]
            agent.command[:0] = on_core
            stack.callback(stack.enter_context(subprocess.Popen([*on_core, *KEEP_AWAKE])).kill)
        yield


def use_only(client: Client, cluster: Cluster, servers: Container[int]) -> None:
    """So that the next job must span the racks, and has nothing better to wait for."""
    for server in range(cluster.servers):
        if server in servers:
            client.call(routes.UNDRAIN, api.Input(), server=server)
        else:
            client.call(routes.DRAIN, api.Reason("kept from the next job"), server=server)


def submit(client: Client, batch: int) -> str:
    command = (sys.executable, str(TRAIN), "--steps=1000000", f"--batch={batch}")
    job = client.submit(JobSpec(command, accelerators=2, env=JOB_VARIABLES)).job
    while client.status(job).state == "queued":
        time.sleep(0.05)
    return job


def steps_ms(client: Client, job: str, may_have_succeeded: bool = False) -> list[float]:
    state = client.status(job).state
    pages = () if state in ("queued", "starting") else client.read_log(job)
    log = b"".join(page.data for page in pages).decode()
    if state in api.FINISHED and not (may_have_succeeded and state == "succeeded"):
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


def fitting_batch(client: Client, burst_share: float) -> float:
    """The batch at which a burst is this share of a loop.

    A rank's burst includes its wait for a slower rank, so only the shortest is all network.
    """
    job = submit(client, TRIAL_BATCH)
    step_ms = median(next_steps_ms(client, [job], TRIAL_STEPS)[0])
    burst_ms = min(loop.burst_ms for loop in client.loops(job))
    client.cancel(job)
    client.wait(job)
    return TRIAL_BATCH * (burst_ms / burst_share - burst_ms) / (step_ms - burst_ms)


def describe(job: api.JobDetail) -> str:
    if not (profile := job.profile):
        return "nothing was learned"
    period = f"{job.plan.turns.period_ms:.0f} ms" if job.plan and job.plan.turns else "free"
    return (
        f"learned {profile.iteration_ms:.0f} ms, burst {profile.comm_fraction:.0%}, jitter "
        f"{profile.jitter:.1%}; plan {job.version}: {period}"
    )


def run_spell(client: Client, jobs: list[str], timed: bool, steps: int) -> list[list[float]]:
    client.set_timing(timed)
    began_s = time.time()
    spell = next_steps_ms(client, jobs, steps)
    for job, its_steps_ms in zip(jobs, spell, strict=True):
        loops = [loop for loop in client.loops(job) if loop.at_s > began_s]
        parts = ", ".join(
            f"{part} {fmean([getattr(loop, f'{part}_ms') for loop in loops] or [0]):.0f}"
            for part in ("compute", "hold", "burst")
        )
        print(
            f"{'timed' if timed else 'free'}: step {fmean(its_steps_ms):.0f} ms, {parts}, "
            f"{sum(loop.skips for loop in loops):.0f} skips; {describe(client.status(job))}"
        )
    return spell


def measure(
    client: Client, burst_share: float, batch_ratio: float, steps: int
) -> dict[str, object]:
    first_pair, second_pair = (0, 2), (1, 3)
    use_only(client, CLUSTER, first_pair)
    batch = fitting_batch(client, burst_share)
    batches = [round(batch * batch_ratio**power) for power in (-0.5, 0.5)]
    jobs = [submit(client, batches[0])]
    use_only(client, CLUSTER, second_pair)
    jobs.append(submit(client, batches[1]))
    next_steps_ms(client, jobs, WARM_UP_STEPS)

    timed: list[list[float]] = [[], []]
    free: list[list[float]] = [[], []]
    for is_timed in SPELLS:
        spell = run_spell(client, jobs, is_timed, steps // 2)
        for so_far, more in zip(timed if is_timed else free, spell, strict=True):
            so_far += more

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
    parser.add_argument("--steps", type=int, default=400, help="of the slower job, in each arm")
    parser.add_argument("--burst-share", type=float, default=0.45, help="of a loop with no rival")
    add_tiny(parser, steps=20)
    options = parser.parse_args()
    if not find_spec("torch"):
        sys.exit("This needs PyTorch: see docs/pytorch.md.")
    if len(os.sched_getaffinity(0)) < CLUSTER.servers and not options.tiny:
        sys.exit(f"This needs {CLUSTER.servers} cores: one for each server.")
    batch_ratio = random.Random(options.seed).uniform(1.06, 1.12)
    lab = Lab(CLUSTER, Path(tempfile.mkdtemp(prefix="hocket-bench-")))
    with core_for_each_server(lab), lab, lab.client() as client:
        print(json.dumps(measure(client, options.burst_share, batch_ratio, options.steps)))


if __name__ == "__main__":
    main()
