"""A job with an image gets only servers that have a container runtime."""

from typing import get_args

import pytest
from msgspec.structs import replace

from hocket.model.cluster import Cluster
from hocket.model.planning import Policy
from hocket.planner.cpu.planner import WithCpuJobs
from tests.scheduler.queueing.test_features_together import servers_of, submit
from tests.scheduler.queueing.test_shrunken_servers import WHOLE, Shrinking

EQUIPPED = replace(WHOLE, container_runtime="podman")


class BothKinds(Shrinking):
    def _new_planner(self):
        return WithCpuJobs(super()._new_planner(), self.state.ledger.cluster)


@pytest.mark.parametrize("policy", get_args(Policy))
@pytest.mark.parametrize(("accelerators", "servers"), [(16, 1), (0, 2)])
@pytest.mark.parametrize("elects", [False, True])
def test_it_waits_until_enough_have_one(policy, accelerators, servers, elects):
    site = BothKinds(Cluster.regular(2, 2), policy)
    site.resize(EQUIPPED, 3)
    if elects:
        site.elect()
    job = submit(site, "alice", accelerators, 600, image="train.sif", servers=servers)
    site.run(60)
    assert not site.started_s
    site.resize(EQUIPPED, 1)
    site.run(1)
    assert set(servers_of(site, job)) == {1, 3}
