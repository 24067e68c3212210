"""What it is worth that every job reports who sends to whom, as jobs under the tap do.

Each site is run as a new one on RoCE would be: it steers no flow, and may open up to four times
the flows. It runs with flows unseen, with traffic reported, and with flows seen. A site's figure is
the mean of the seeds. `share_of_seeing` is what reports gain, divided by what seeing flows gains.
Tuned Slurm may open as many flows, and runs on the first seed.
"""

import argparse
import json
from concurrent.futures import ProcessPoolExecutor
from statistics import mean, stdev

from msgspec.structs import replace

from bench.runs import adjusted_workload, parser, seeds_of, within
from hocket.cli.output import print_table
from hocket.sim import SimulatedPolicy
from hocket.sim.policies import settings_for, tuned_slurm
from hocket.sim.simulation import Summary, simulate
from hocket.sim.workload import Workload
from hocket.site.cluster_file import with_usual_most_flows

KNOWLEDGE = "unseen", "reported", "seen"


def new_site(options: argparse.Namespace, name: str, knowledge: str, seed: int) -> Workload:
    workload = adjusted_workload(options, name, seed)
    cluster = replace(
        with_usual_most_flows(workload.cluster),
        routing="sprayed" if workload.cluster.routing == "sprayed" else "hashed",
        flows_seen=knowledge == "seen",
    )
    return replace(workload, cluster=cluster, traffic_reported=knowledge == "reported")


def run_once(
    options: argparse.Namespace, name: str, knowledge: str, policy: SimulatedPolicy, seed: int
) -> Summary:
    workload, stops = new_site(options, name, knowledge, seed), not options.no_stops
    return simulate(workload, policy, seed=seed, stride=options.stride, stops=stops).summary


def goodputs(options: argparse.Namespace, names: list[str]) -> dict[tuple[str, str], float]:
    """In points, by site and by knowledge or `slurm`."""
    first = options.first_seed
    with ProcessPoolExecutor(options.processes) as pool:
        ours = {
            (name, knowledge): [
                pool.submit(run_once, options, name, knowledge, "hocket", seed)
                for seed in seeds_of(options)
            ]
            for name in names
            for knowledge in KNOWLEDGE
        }
        slurms = {
            name: {
                setting: pool.submit(run_once, options, name, "unseen", setting, first)
                for setting in settings_for(new_site(options, name, "unseen", first))
            }
            for name in names
        }
    points = {key: 100 * mean(run.result().goodput for run in runs) for key, runs in ours.items()}
    for name, runs in slurms.items():
        scores = {setting: run.result() for setting, run in runs.items()}
        points[name, "slurm"] = 100 * scores[tuned_slurm(scores, not options.no_stops)].goodput
    return points


def main() -> None:
    options = parser(__doc__, ["varied"], seeds=3).parse_args()
    names = [each for name in options.workloads for each in within(name)]
    points, columns = goodputs(options, names), ["slurm", *KNOWLEDGE]
    rows = [[name, *(f"{points[name, each]:.2f}" for each in columns)] for name in names]
    print_table(["site", *columns], rows)
    found = {each: mean(points[name, each] for name in names) for each in columns}
    if seeing := found["seen"] - found["unseen"]:
        found["share_of_seeing"] = (found["reported"] - found["unseen"]) / seeing
    if len(names) > 1:
        gains = [points[name, "reported"] - points[name, "unseen"] for name in names]
        found |= {"gain_error": stdev(gains) / len(gains) ** 0.5, "worst_gain": min(gains)}
    found["worst_lead"] = min(points[name, "unseen"] - points[name, "slurm"] for name in names)
    print(json.dumps({key: round(value, 2) for key, value in found.items()}))


if __name__ == "__main__":
    main()
