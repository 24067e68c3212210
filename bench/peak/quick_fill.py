"""`hocket`, with a best-fit that takes servers in order, and leaves out a tenth at random.

Borrowers get the last servers that are left, so the wide job has idle ones near it, and restarts
with no eviction. The real policies would take a quarter of an hour to fill the site. As a replica
this module names itself as the planner's program, which is given only its policy.
"""

import itertools
import logging
import random
import runpy
import sys
from collections import defaultdict
from collections.abc import Iterator
from typing import Any

from bench.scale.wide import VICTIM
from hocket.entry_points import hocket
from hocket.model.job import Request
from hocket.scheduler.planning import planner_process

LEFT_OUT = 0.1


def _plan() -> None:
    from hocket.planner.lending.lender import Lender
    from hocket.planner.policies.baselines import BestFit

    orders = defaultdict[str, Iterator[int]](  # by pool
        lambda: (n for n in itertools.count() if n == VICTIM or random.random() > LEFT_OUT)
    )
    usual = BestFit.choose

    def choose(self: BestFit, request: Request) -> list[int]:
        if (shared := self.slots.fullest_shared(request.accelerators)) is not None:
            return [shared]
        order = orders[self.cluster.pool(None).name]
        servers = list(itertools.islice(order, self.cluster.servers_for(request.accelerators)))
        return servers if servers[-1] < self.cluster.servers else usual(self, request)

    def lend(self: Lender, jobs: list[Request], *given: Any) -> Any:
        for request in jobs:
            if len(given) == 2:  # as release 0.5 calls it
                is_offered, room = given[0], given[1] * ~given[0]
            else:
                is_offered = (room := given[0].but(self._closed_to(request))).is_offered
            if job := self._join(request, room):
                return job
            wanted = self._slots.servers_for(request.accelerators)
            if len(servers := is_offered.nonzero()[0][-wanted:].tolist()) == wanted:
                return self._start(request, servers)
        return None

    BestFit.choose, Lender._start_one = choose, lend  # type: ignore[method-assign]
    runpy.run_module(planner_process.HOST, run_name="__main__")


if __name__ == "__main__":
    if sys.argv[1] == "scheduler":
        logging.disable(logging.INFO)
        planner_process.HOST = "bench.peak.quick_fill"
        hocket()
    else:
        _plan()
