"""What the planner takes for a start, an eviction and a very wide job, at 100,000 servers.

The site is filled at random with one-server jobs. Times are processor time.
"""

import argparse
import json
import random
import time
from itertools import chain

import numpy as np
from msgspec.structs import replace

from bench.runs import workload_for
from bench.tiny import add_tiny
from hocket.cli.output import print_table
from hocket.model.cluster import Cluster
from hocket.model.job import Request
from hocket.model.plan import Placement
from hocket.model.planning import JobView, Placed, SiteView, Start
from hocket.planner.planner import Planner
from hocket.planner.policies import make_planner
from hocket.planner.warm import warm_up

RACK, POD, CORES, CORE_OVERSUBSCRIPTION = 32, 16, 32, 7
BORROWED = 1, 1, 1, 1, 2, 4, 8, 32  # servers
WAITS_S = 1.0, 3600.0, 100_000.0  # after the last, a job takes any room


def site(servers: int, has_pods: bool) -> Cluster:
    racks, oversubscription = servers // RACK, 1 if has_pods else 4
    cluster = Cluster.regular(
        racks, RACK, spines=16, oversubscription=oversubscription, hash_known=False
    )
    if not has_pods:
        return cluster
    cluster = replace(cluster, pod_of=tuple(rack // POD for rack in range(racks)), cores=CORES)
    gbps = POD * RACK * cluster.server_gbps / CORE_OVERSUBSCRIPTION / CORES
    core_links = cluster.topology.links - len(cluster.link_gbps)
    return replace(cluster, link_gbps=cluster.link_gbps + (gbps,) * core_links)


def filled(cluster: Cluster, idle: int) -> Planner:
    planner, draw = make_planner("hocket", cluster), random.Random(0)
    for server in draw.sample(range(cluster.servers), cluster.servers - idle):
        request = Request(f"old{server}", 8, time_limit_s=draw.uniform(2e5, 1e6))
        placement = Placement((server,), tuple(range(8)))
        planner.tell(JobView(request.name, request, Placed(placement, -draw.uniform(0, 3600))))
    planner.decide(0.0)
    return planner


def decided(planner: Planner, now_s: float) -> tuple[int, float]:
    """The jobs that one call starts, and the time that it takes."""
    began_s = time.thread_time()
    starts = sum(isinstance(each, Start) for each in planner.decide(now_s))
    return starts, time.thread_time() - began_s


def stream(cluster: Cluster, queued: int) -> dict[str, float]:
    """The reference workload's jobs take the tenth of the site that is idle."""
    planner = filled(cluster, cluster.servers // 10)
    for job in workload_for("tallow-mesh", 0).jobs[:queued]:
        planner.tell(JobView(job.name, replace(job.request(cluster), submit_s=0.0)))
    calls = [decided(planner, 1.0)]
    while planner.busy:
        calls.append(decided(planner, 1.0 + len(calls) / 4))
    starts, took_s = zip(*calls, strict=True)
    return {"starts": sum(starts), "start_ms": 1000 * sum(took_s) / sum(starts)}


def lent(cluster: Cluster, jobs: int) -> dict[str, float]:
    """A third of the site is lent, and the rest is full. One job comes at a time.

    Each owner evicts borrowers. They wait, and start again on its servers once it has ended.
    """
    planner, draw = filled(cluster, cluster.servers // 3), random.Random(1)
    vacant = list(chain.from_iterable(planner.slots.idle))
    planner.tell(SiteView(quotas={"a": cluster.accelerators // 3}))
    while vacant:
        servers = tuple(vacant.pop() for _ in range(min(len(vacant), draw.choice(BORROWED))))
        request = Request(f"borrower{servers[0]}", 8 * len(servers), borrow=True, grace_s=120.0)
        placed = Placed(Placement(servers, tuple(range(8))), -draw.uniform(0, 3600))
        planner.tell(JobView(request.name, request, placed))
    planner.decide(now_s := 0.0)
    owners_ms, borrowers_ms, borrowers = [], [], planner.lender.borrowers
    for job in workload_for("tallow-mesh", 0).jobs[:jobs]:
        planner.tell(JobView(job.name, replace(job.request(cluster), submit_s=now_s, tenant="a")))
        starts, took_s = decided(planner, now_s := now_s + 1)
        owners_ms.append(1000 * took_s)
        if not starts:
            raise RuntimeError(f"{job.name} did not start")
        for evicted in borrowers.jobs_in(borrowers.rows_at(planner.running[job.name].placement)):
            planner.tell(JobView(evicted.request.name, evicted.request))
        planner.tell(JobView(job.name))
        while (call := decided(planner, now_s))[0]:
            borrowers_ms.append(1000 * call[1] / call[0])
    return {
        f"{whose}_{name}_ms": float(np.percentile(times_ms, rank))
        for whose, times_ms in (("evicting", owners_ms), ("lending", borrowers_ms))
        for name, rank in (("p50", 50), ("p99", 99))
    }


def wide_s(cluster: Cluster, width: int, idle: int) -> float:
    """The longest call, for a job that declares nothing."""
    planner, longest_s = filled(cluster, idle), 0.0
    planner.tell(JobView("wide", Request("wide", 8 * width)))
    for now_s in WAITS_S:
        started, took_s = decided(planner, now_s)
        longest_s = max(longest_s, took_s)
        if started:
            return longest_s
    raise RuntimeError("the wide job did not start")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--servers", type=int, default=100_000)
    parser.add_argument("--width", type=int, default=16_384)
    parser.add_argument("--queued", type=int, default=2000)
    add_tiny(parser, servers=1024, width=128, queued=20)
    options = parser.parse_args()
    warm_up()
    measured, width = {}, options.width
    for name in "two_tiers", "pods":
        cluster = site(options.servers, name == "pods")
        figures = stream(cluster, options.queued) | lent(cluster, options.queued // 10)
        figures["wide_scattered_s"] = wide_s(cluster, width, width * 5 // 4)
        figures["wide_empty_s"] = wide_s(cluster, width, cluster.servers)
        measured[name] = {key: round(value, 2) for key, value in figures.items()}
    rows = [[key, *(each[key] for each in measured.values())] for key in figures]
    print_table(["", *measured], rows)
    print(json.dumps(measured))


if __name__ == "__main__":
    main()
