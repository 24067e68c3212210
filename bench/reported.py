"""What it is worth that every job reports who sends to whom, as jobs under the tap do.

Each site is run as a new one on RoCE would be: it steers no flow, and may open up to four times
the flows. It runs with flows unseen, with traffic reported, and with flows seen. A site's figure is
the mean of the seeds. `share_of_seeing` is what reports gain, divided by what seeing flows gains.
"""

import argparse
import json
from concurrent.futures import ProcessPoolExecutor
from statistics import mean, stdev

from msgspec.structs import replace

from bench.runs import adjusted_workload, parser, seeds_of, within
from hocket.cli.output import print_table
from hocket.sim.simulation import simulate
from hocket.site.cluster_file import with_usual_most_flows

KNOWLEDGE = "unseen", "reported", "seen"


def goodput(options: argparse.Namespace, name: str, knowledge: str, seed: int) -> float:
    workload = adjusted_workload(options, name, seed)
    cluster = replace(
        with_usual_most_flows(workload.cluster),
        routing="sprayed" if workload.cluster.routing == "sprayed" else "hashed",
        flows_seen=knowledge == "seen",
    )
    workload = replace(workload, cluster=cluster, traffic_reported=knowledge == "reported")
    stops = not options.no_stops
    result = simulate(workload, "hocket", seed=seed, stride=options.stride, stops=stops)
    return 100 * result.summary.goodput


def main() -> None:
    options = parser(__doc__, ["varied"], seeds=3).parse_args()
    names = [each for name in options.workloads for each in within(name)]
    with ProcessPoolExecutor(options.processes) as pool:
        runs = {
            (name, knowledge): [
                pool.submit(goodput, options, name, knowledge, seed) for seed in seeds_of(options)
            ]
            for name in names
            for knowledge in KNOWLEDGE
        }
    points = {key: mean(run.result() for run in by_seed) for key, by_seed in runs.items()}
    rows = [[name, *(f"{points[name, each]:.2f}" for each in KNOWLEDGE)] for name in names]
    print_table(["site", *KNOWLEDGE], rows)
    found = {each: mean(points[name, each] for name in names) for each in KNOWLEDGE}
    if seeing := found["seen"] - found["unseen"]:
        found["share_of_seeing"] = (found["reported"] - found["unseen"]) / seeing
    if len(names) > 1:
        gains = [points[name, "reported"] - points[name, "unseen"] for name in names]
        found |= {"gain_error": stdev(gains) / len(gains) ** 0.5, "worst_gain": min(gains)}
    print(json.dumps({key: round(value, 2) for key, value in found.items()}))


if __name__ == "__main__":
    main()
