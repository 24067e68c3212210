"""What timing by rack gains: three jobs between each of two pairs of racks, with 8 flows a pair.

They are DDP jobs, because those keep all eight connections busy at once, as NCCL's queue pairs are.
On processors, FSDP waits for each collective, so it uses one connection at a time. They run timed
from their submission, then free for two spells, and then timed again, on the same connections.
"""

import random
import time
from statistics import fmean, median

from bench.mesh.jobs import WARM_UP_STEPS, submit, unseen_lab
from bench.torch import SPELLS, next_steps_ms, run_spell, use_only
from hocket.client import Client

COMPUTES_MS = (400, 520)  # one for each pair of racks
JOBS_A_PAIR = 3
BYTES_A_MS = 3200  # of compute: alone, a job then sends for about 30% of its loop
LAYERS = 16
STALL = 4  # times the usual step. No hold or collision lasts so long, so it is left out


def run(seed: int, steps: int) -> dict[str, float]:
    draws, jobs = random.Random(seed), []
    with unseen_lab(2 * len(COMPUTES_MS), JOBS_A_PAIR) as (lab, client):
        for pair, usual_ms in enumerate(COMPUTES_MS):
            width = round((BYTES_A_MS * usual_ms / LAYERS / 4) ** 0.5)
            for index in range(JOBS_A_PAIR):
                servers = [rack * JOBS_A_PAIR + index for rack in (2 * pair, 2 * pair + 1)]
                use_only(client, lab.cluster, servers)
                shape = f"--layers={LAYERS} --width={width} --backward-share=0.05"
                compute = f"--compute-ms={usual_ms * draws.uniform(0.97, 1.03):.0f}"
                jobs.append(
                    submit(client, 2, f"ddp {shape} {compute} --seed={draws.getrandbits(30)}")
                )
                while client.status(jobs[-1]).state == "queued":
                    time.sleep(0.05)
        return timed_and_free(client, jobs, steps)


def timed_and_free(client: Client, jobs: list[str], steps: int) -> dict[str, float]:
    """The mean, the least and the most that timing gains these running jobs."""
    next_steps_ms(client, jobs, WARM_UP_STEPS)
    spells = [(timed, run_spell(client, jobs, timed, steps)) for timed in SPELLS]

    def mean_ms(job: int, timed: bool) -> float:
        steps_ms = [ms for is_timed, spell in spells if is_timed == timed for ms in spell[job]]
        longest_ms = STALL * median(steps_ms)
        if stalls := [round(ms) for ms in steps_ms if ms > longest_ms]:
            print(f"job {jobs[job]} stalled while {'timed' if timed else 'free'}: {stalls} ms")
        return fmean(ms for ms in steps_ms if ms <= longest_ms)

    gains = [mean_ms(job, False) / mean_ms(job, True) for job in range(len(jobs))]
    return {"gain": fmean(gains), "least_gain": min(gains), "most_gain": max(gains)}
