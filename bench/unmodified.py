"""What the tap for gloo gains and costs real PyTorch jobs to which no line was added.

Each kind of job has a lab with flows unseen, and these jobs, all of two servers:

    tapped   two that share the link between two racks, and differ by 9% in compute
    by hand  the same two with `take_turns` or a gate, untapped, between two other racks
    alone    three alike, each within a rack: one is watched, and two untapped ones show the noise

They run timed, free for two spells, and timed again. A gain is a job's mean free step over its mean
timed step, by its own clock. Its weights are compared with those of a run outside Hocket.
"""

import argparse
import os
import re
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from importlib.util import find_spec
from statistics import fmean, median
from typing import Any

from bench.lab import Figures, open_lab, print_parts
from bench.mesh.jobs import TRAIN, tap_gloo
from bench.tiny import add_tiny
from bench.torch import JOB_VARIABLES, POLL_S, SPELLS, describe, next_steps_ms, use_only
from bench.torch import steps_ms as steps_ms_of
from hocket.client import Client, JobSpec
from hocket.lab.lab import lab_cluster

KINDS = {  # processes on a server, and options. Alone, a job sends for about 40% of a step
    "ddp": (1, "--width=336"),
    "hsdp": (2, "--width=336"),
    "pipeline": (2, "--width=236 --strided"),
    "deepspeed": (1, "--width=272"),
    "megatron": (1, "--width=336"),
    "fsdp": (1, "--width=192 --backward-share=0.66"),  # it sends all the time
}
BY_HAND = "ddp", "hsdp", "pipeline", "megatron"
COMPUTES_MS = 450, 490
CORES_FOR_A_KIND = 4
LEARNING_STEPS, MOST_LEARNING_STEPS, SETTLING_STEPS = 24, 300, 4
STALL = 4  # times the usual step. No hold or collision lasts so long, so it is left out


def command(kind: str, digest_at: int, *more: str) -> tuple[str, ...]:
    shape = "--layers=8", "--backward-share=0.1", *KINDS[kind][1].split()
    return str(TRAIN), kind, *shape, f"--digest-at={digest_at}", *more


def plain_weights(kind: str, digest_at: int) -> list[str]:
    launcher = "-m", "torch.distributed.run", "--standalone", "--local-addr=127.0.0.1"
    job = command(kind, digest_at, "--unmodified", "--compute-ms=0", f"--steps={digest_at + 1}")
    words = sys.executable, *launcher, f"--nproc-per-node={2 * KINDS[kind][0]}", *job
    variables = os.environ | JOB_VARIABLES | {"PYTHONSAFEPATH": "1"}
    return weights_in(subprocess.run(words, env=variables, capture_output=True, check=True).stdout)


def weights_in(log: bytes) -> list[str]:
    return re.findall(r"^weights (\w+)", log.decode(), re.MULTILINE)


def log_of(client: Client, job: str) -> bytes:
    return b"".join(page.data for page in client.read_log(job))


def usual_mean(steps_ms: list[float]) -> float:
    longest_ms = STALL * median(steps_ms)
    return fmean(ms for ms in steps_ms if ms <= longest_ms)


def run(kind: str, seed: int, steps: int) -> Figures:
    digest_at, processes = LEARNING_STEPS + steps, KINDS[kind][0]
    cluster = lab_cluster(7, 2, accelerators_per_server=processes, flows_seen=False)
    plain = plain_weights(kind, digest_at)
    with open_lab(cluster, "hocket") as lab, lab.client() as client:
        tap_gloo(client, holding=True)

        def submit(servers: tuple[int, int], which: int, option: str, **fields: Any) -> str:
            use_only(client, cluster, servers)
            pace = f"--compute-ms={COMPUTES_MS[which]}", f"--seed={2 * seed + which}"
            words = sys.executable, *command(kind, digest_at, option, *pace)
            variables = JOB_VARIABLES | {"PYTHONSAFEPATH": "1"}
            job = client.submit(JobSpec(words, 2 * processes, env=variables, **fields)).job
            while client.status(job).state == "queued":
                time.sleep(0.05)
            return job

        arms = {"tapped": [submit((at, at + 2), at, "--unmodified") for at in range(2)]}
        if kind in BY_HAND:
            arms["by_hand"] = [submit((at + 4, at + 6), at, "--gate", tap=False) for at in range(2)]
        watched = submit((8, 9), 0, "--unmodified", timing=False)
        untapped = [submit((at, at + 1), 0, "--unmodified", tap=False) for at in (10, 12)]
        jobs = [job for pair in arms.values() for job in pair]
        gains = timed_and_free(client, kind, jobs, steps)
        figures = {f"{arm}_gain": fmean(gains[job] for job in pair) for arm, pair in arms.items()}
        figures["least_gain"] = min(gains[job] for job in arms["tapped"])
        loops = [loop for job in arms["tapped"] for loop in client.loops(job)]
        figures["longest_hold_ms"] = max((loop.hold_ms for loop in loops), default=0.0)
        seen, *unseen = (log_of(client, job) for job in (watched, *untapped))
        figures["watching_costs"] = fmean(cost(seen, each) for each in unseen)
        figures["its_noise"] = abs(cost(*unseen))
        tapped = [weights_in(log_of(client, job)) for job in (*arms["tapped"], watched)]
        figures["same_weights"] = float(bool(plain) and all(each == plain for each in tapped))
        return figures


def timed_and_free(client: Client, kind: str, jobs: list[str], steps: int) -> dict[str, float]:
    while not all(client.status(job).profile for job in jobs):
        if len(steps_ms_of(client, jobs[0])) > MOST_LEARNING_STEPS:
            sys.exit(f"No loop was learned of one of the {kind} jobs.")
        time.sleep(POLL_S)
    print(f"{kind}: learned after {len(steps_ms_of(client, jobs[0]))} steps", flush=True)
    steps_ms = {(job, timed): list[float]() for job in jobs for timed in (True, False)}
    for timed in SPELLS:
        client.set_timing(timed)
        for job, spell in zip(
            jobs, next_steps_ms(client, jobs, SETTLING_STEPS + steps), strict=True
        ):
            steps_ms[job, timed] += spell[SETTLING_STEPS:]
            how = f"{'timed' if timed else 'free'} {fmean(spell[SETTLING_STEPS:]):.0f} ms"
            print(f"{kind} job {job}: {how}; {describe(client.status(job))}", flush=True)
    return {job: usual_mean(steps_ms[job, False]) / usual_mean(steps_ms[job, True]) for job in jobs}


def cost(watched: bytes, untapped: bytes) -> float:
    """The two draw the same compute for each step, so those are compared one by one."""
    steps_ms = (
        re.findall(rb"^step .* ms (\S+)\n", log, re.MULTILINE) for log in (watched, untapped)
    )
    return median(float(a) / float(b) for a, b in zip(*steps_ms, strict=False)) - 1


def headlines(results: dict[str, Figures]) -> Figures:
    kinds = results.values()
    behind = [it["by_hand_gain"] - it["tapped_gain"] for it in kinds if "by_hand_gain" in it]
    return {
        "same_weights": min(it["same_weights"] for it in kinds),
        "least_gain": min(it["least_gain"] for it in kinds),
        "most_behind_by_hand": max(behind, default=0.0),
        "watching_costs": max(it["watching_costs"] for it in kinds),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--steps", type=int, default=50, help="in each spell")
    parser.add_argument("--kinds", nargs="+", choices=KINDS, default=list(KINDS))
    add_tiny(parser, steps=1, kinds=["ddp"])
    options = parser.parse_args()
    if not find_spec("torch") or ("deepspeed" in options.kinds and not find_spec("deepspeed")):
        sys.exit("This needs PyTorch, and `pip install deepspeed` or `--kinds` without it.")
    one = partial(run, seed=options.seed, steps=options.steps)
    with ThreadPoolExecutor(max(1, len(os.sched_getaffinity(0)) // CORES_FOR_A_KIND)) as pool:
        results = dict(zip(options.kinds, pool.map(one, options.kinds), strict=True))
    print_parts(results, headlines, options.seed)
    if not all(each["same_weights"] for each in results.values()):
        sys.exit("A tapped job's weights differ from a plain run's.")


if __name__ == "__main__":
    main()
