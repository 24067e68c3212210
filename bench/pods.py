"""Real PyTorch jobs in a lab with pods and a thin core. They are DDP, and declare nothing.

`placed_gain`: jobs of 2, 4, 4 and 2 servers come in that order to three pods of four servers. It is
their mean gain in step time over Hocket on the same cables when it is told only of racks. The order
is one in which filling racks by number splits both larger jobs; in others it splits none.
`gain_over_best_fit` is the same against `best-fit`, which is told of the pods.

`timed_gain`: two jobs in four racks share only the one core link of each pod. They run timed, then
free for two spells, and then timed again. `timed_gain_on_ecmp` is the same with two spines and two
cores, over which the kernel hashes 8 flows a pair. Their compute differs by 3 to 6%, so that
running free they pass through every phase. Equal jobs would keep the offset that timing left them.
"""

import argparse
import random
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from importlib.util import find_spec
from pathlib import Path
from statistics import fmean

from bench.lab import Figures, print_parts, side_by_side
from bench.mesh.jobs import LINK_GBPS, WARM_UP_STEPS, submit
from bench.mesh.turns import LAYERS, timed_and_free
from bench.tiny import add_tiny
from bench.torch import next_steps_ms, use_only
from hocket.client import Client
from hocket.lab.lab import Lab, lab_cluster
from hocket.model.cluster import Cluster
from hocket.model.planning import Policy
from tests.lab.planner import await_planner

PARTS = ("placing", "turns")
SIZES = 2, 4, 4, 2
CORE_OVERSUBSCRIPTION = 4  # what a pod's racks can send, over what its core links carry
COMPUTE_MS = 400
GRADIENT_BYTES = 1_600_000  # alone on a core link, a job of 2 then sends for 40% of its loop


@contextmanager
def open_lab(real: Cluster, told: Cluster, policy: Policy = "hocket") -> Iterator[Client]:
    folder = Path(tempfile.mkdtemp(prefix="hocket-bench-"))
    with (
        Lab(told, folder, policy=policy, replicas=1, cabled_as=real) as lab,
        lab.client() as client,
    ):
        await_planner(lab)
        assert lab.fabric
        lab.fabric.limit_servers()
        yield client


def start(client: Client, servers: int, pace: float, draws: random.Random) -> str:
    shape = f"--layers={LAYERS} --width={round((GRADIENT_BYTES / LAYERS / 4) ** 0.5)}"
    compute = f"--compute-ms={COMPUTE_MS * pace:.0f} --backward-share=0.05"
    job = submit(client, servers, f"ddp {shape} {compute} --seed={draws.getrandbits(30)}")
    while client.status(job).state == "queued":
        time.sleep(0.05)
    return job


def placing(policy: Policy, knows_pods: bool, seed: int, steps: int) -> Figures:
    """Each job's mean step, and the share of the jobs that are within a pod."""
    rack_gbps = CORE_OVERSUBSCRIPTION * LINK_GBPS / 2
    flat = lab_cluster(6, 2, link_gbps=rack_gbps, accelerators_per_server=1, flows_per_pair=8)
    real = flat.with_pods((0, 0, 1, 1, 2, 2), 1, 2 * rack_gbps / CORE_OVERSUBSCRIPTION)
    draws = random.Random(seed)
    with open_lab(real, real if knows_pods else flat, policy) as client:
        jobs = [start(client, size, draws.uniform(0.97, 1.03), draws) for size in SIZES]
        next_steps_ms(client, jobs, WARM_UP_STEPS)
        steps_ms = next_steps_ms(client, jobs, steps)
        pods = [real.pods_of(task.server for task in client.status(job).tasks) for job in jobs]
    figures = {f"job{index}_ms": fmean(each) for index, each in enumerate(steps_ms)}
    return figures | {"within_pods": fmean(len(each) == 1 for each in pods)}


def turns(cores: int, seed: int, steps: int) -> Figures:
    cluster = lab_cluster(
        4,
        1,
        spines=cores,
        link_gbps=CORE_OVERSUBSCRIPTION * LINK_GBPS / 2 / cores,
        accelerators_per_server=1,
        flows_per_pair=8,
        racks_per_pod=2,
        core_link_gbps=LINK_GBPS / cores,
    )
    draws, jobs = random.Random(seed), []
    with open_lab(cluster, cluster) as client:
        apart = draws.uniform(0.015, 0.03)
        for servers, pace in ((0, 2), 1 - apart), ((1, 3), 1 + apart):
            use_only(client, cluster, servers)
            jobs.append(start(client, 2, pace, draws))
        return timed_and_free(client, jobs, steps)


def runs_for(part: str, seed: int, steps: int) -> dict[str, Callable[[], Figures]]:
    if part == "turns":
        return {
            "turns": partial(turns, 1, seed, 3 * steps),
            "on_ecmp": partial(turns, 2, seed, 3 * steps),
        }
    return {
        "hocket": partial(placing, "hocket", True, seed, steps),
        "no_pods": partial(placing, "hocket", False, seed, steps),
        "best_fit": partial(placing, "best-fit", True, seed, steps),
    }


def headlines(results: dict[str, Figures]) -> Figures:
    figures = {}
    if own := results.get("hocket"):
        jobs = [key for key in own if key.endswith("_ms")]
        figures["within_pods"] = own["within_pods"]
        for name, other in ("placed_gain", "no_pods"), ("gain_over_best_fit", "best_fit"):
            figures[name] = fmean(results[other][job] / own[job] for job in jobs)
    if "turns" in results:
        figures["timed_gain"] = results["turns"]["gain"]
        figures["timed_gain_on_ecmp"] = results["on_ecmp"]["gain"]
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--steps", type=int, default=40, help="a run; thrice that in each spell")
    parser.add_argument("--parts", nargs="+", choices=PARTS, default=PARTS)
    add_tiny(parser, steps=2)
    options = parser.parse_args()
    if not find_spec("torch"):
        sys.exit("This needs PyTorch: see docs/pytorch.md.")
    results: dict[str, Figures] = {}
    for part in options.parts:  # in turn, or starting the placed jobs would slow one timed spell
        runs = runs_for(part, options.seed, options.steps)
        results |= zip(runs, side_by_side(*runs.values()), strict=True)
    print_parts(results, headlines, options.seed)


if __name__ == "__main__":
    main()
