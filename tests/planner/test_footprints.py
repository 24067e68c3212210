"""What a piece of a job is taken to cost the jobs that come later."""

import numpy as np

from hocket.model.cluster import Cluster
from hocket.model.job import Request
from hocket.planner.estimation.estimator import Estimator
from hocket.planner.network.senders import Network
from hocket.planner.placement.footprints import Footprints

CLUSTER = Cluster.regular(8, 4, oversubscription=2, routing="sprayed")
STRANGER = Request("", 48)


def footprint_beside(scattered_jobs: int) -> list[float]:
    """Of a stranger, by servers taken, beside jobs that each have one server in every rack."""
    network = Network(CLUSTER)
    estimator = Estimator(CLUSTER, network.fabric)
    stranger = estimator.features(STRANGER), estimator.belief(STRANGER)
    footprints = Footprints(network.fabric, *stranger)
    for number in range(scattered_jobs):
        request = Request(str(number), 64)
        job, belief = estimator.features(request), estimator.belief(request)
        paths = network.router.expected(
            job.gbps, belief, np.arange(number, 32, 4), network.fabric.flows_per_pair, {}
        )
        network.add(request.name, job, belief, paths, None)
    footprints.review(network.loads)
    return list(footprints.of(*stranger))


def test_a_piece_costs_more_the_more_jobs_have_scattered() -> None:
    empty, some, many = (footprint_beside(jobs)[2] for jobs in (0, 2, 3))
    assert empty < some < many


def test_a_piece_that_fills_its_rack_costs_later_jobs_nothing() -> None:
    assert footprint_beside(3)[4] == 0
