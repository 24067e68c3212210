"""A real PyTorch job over more flows, on the kernel's ECMP. It is DDP on Gloo, from a batch script.

`gain`: a job of two servers lies across four spines, each link a quarter as fast as a server. It is
the job's mean step with one flow a pair, over that with the flows which the planner chose. Each
start draws new ports, and the two kinds alternate.

`cost_per_doubling`: the same job on one spine, where more flows can remove no collision, with 1 and
with 16 flows by its own setting. It is what each doubling adds to the part of a step that is not
compute, as a share of that: the cluster file's `flow_cost`.
"""

import argparse
import sys
from collections import defaultdict
from importlib.util import find_spec
from statistics import fmean, median

from msgspec.structs import replace

from bench.lab import Figures, open_lab, print_parts
from bench.mesh.jobs import LINK_GBPS, TRAIN, WARM_UP_STEPS, submit
from bench.tiny import add_tiny
from bench.torch import JOB_VARIABLES, next_steps_ms
from hocket.client import Client
from hocket.lab.lab import lab_cluster
from hocket.lab.wiring import SERVER_INTERFACE
from hocket.model import api, routes
from hocket.model.flow_settings import INTERFACES
from hocket.model.spec import JobSpec
from tests.lab.planner import await_planner

PARTS = ("gain", "cost")
SPINES, DOUBLINGS = 4, 4
MOST_FLOWS = 2**DOUBLINGS
COMPUTE_MS = 200
JOB = f"ddp --layers=16 --width=256 --compute-ms={COMPUTE_MS} --backward-share=0.05"


def step_ms(client: Client, job: str, steps: int) -> float:
    """Ends the job."""
    steps_ms = next_steps_ms(client, [job], WARM_UP_STEPS + steps)[0][WARM_UP_STEPS:]
    client.cancel(job)
    client.wait(job)
    return median(steps_ms)


def gain(starts: int, steps: int) -> Figures:
    cluster = lab_cluster(2, 1, spines=SPINES, link_gbps=LINK_GBPS, accelerators_per_server=1)
    cluster = replace(cluster, server_gbps=SPINES * LINK_GBPS)
    runs: dict[str, list[float]] = defaultdict(list)
    with open_lab(cluster, "hocket") as lab, lab.client() as client:
        assert lab.fabric
        lab.fabric.limit_servers()
        for name, most in starts * [("chosen", MOST_FLOWS), ("one", 1)]:
            client.call(routes.MAX_FLOWS, api.MaxFlows(most))
            await_planner(lab)
            job = submit(client, 2, JOB)
            runs[f"{name}_ms"].append(step_ms(client, job, steps))
            runs[f"{name}_flows"].append(client.status(job).flows_per_pair or 1)
    print(dict(runs), flush=True)
    return {name: fmean(each) for name, each in runs.items()}


def cost(starts: int, steps: int, link_gbps: float) -> Figures:
    cluster = lab_cluster(2, 1, link_gbps=link_gbps, accelerators_per_server=1)
    command = sys.executable, "-P", str(TRAIN), *JOB.split()
    runs: dict[str, list[float]] = defaultdict(list)
    with open_lab(cluster, "hocket") as lab, lab.client() as client:
        for flows in starts * [1, 4, MOST_FLOWS]:
            variables = JOB_VARIABLES | {INTERFACES: ",".join([SERVER_INTERFACE] * flows)}
            job = client.submit(JobSpec(command, accelerators=2, env=variables)).job
            runs[f"burst_with_{flows}_ms"].append(step_ms(client, job, steps) - COMPUTE_MS)
    print(dict(runs), flush=True)
    return {name: median(each) for name, each in runs.items()}


def headlines(results: dict[str, Figures]) -> Figures:
    figures = {}
    if runs := results.get("gain"):
        figures |= {"gain": runs["one_ms"] / runs["chosen_ms"], "flows": runs["chosen_flows"]}
    if runs := results.get("cost"):
        ratio = runs[f"burst_with_{MOST_FLOWS}_ms"] / runs["burst_with_1_ms"]
        figures["cost_per_doubling"] = (ratio - 1) / DOUBLINGS
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--starts", type=int, default=3, help="of each kind")
    parser.add_argument("--steps", type=int, default=15)
    parser.add_argument("--link-gbps", type=float, default=SPINES * LINK_GBPS, help="for the cost")
    parser.add_argument("--parts", nargs="+", choices=PARTS, default=PARTS)
    add_tiny(parser, starts=1, steps=2, parts=["gain"])
    options = parser.parse_args()
    if not find_spec("torch"):
        sys.exit("This needs PyTorch: see docs/pytorch.md.")
    results = {}
    if "gain" in options.parts:
        results["gain"] = gain(options.starts, options.steps)
    if "cost" in options.parts:
        results["cost"] = cost(options.starts, options.steps, options.link_gbps)
    print_parts(results, headlines, seed=0)


if __name__ == "__main__":
    main()
