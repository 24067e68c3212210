import pytest
from msgspec.structs import replace

from hocket.model.job import Request
from hocket.model.mesh import mesh_of
from hocket.planner.policies.baselines import StandIn
from tests.planner.driver import Driver, loop, one_spine
from tests.planner.views import (
    queued,
)

NAMES = tuple(f"gpu{number}" for number in range(7, 23))  # gpu10 sorts before gpu7


@pytest.mark.parametrize("servers", [4, 6, 16])
def test_a_job_that_sorts_its_servers_is_planned_in_the_order_of_their_names(servers):
    driver = Driver(replace(one_spine(4, 4), server_names=NAMES))
    ring = mesh_of("ring", servers)
    driver.tell(queued(Request("a", 8 * servers, 0, loop(500), mesh=ring, sorted_ranks=True)))
    names = [NAMES[server] for server in driver.placements["a"].servers]
    assert len(set(names)) == servers and names == sorted(names)


@pytest.mark.parametrize(("names", "order"), [((), (1, 2, 3)), (NAMES[:4], (3, 1, 2))])
def test_also_by_the_stand_in_for_a_planner_that_is_loading(names, order):
    planner = StandIn(replace(one_spine(2, 2), server_names=names))
    planner.tell(queued(Request("first", 8)))
    assert planner.decide(0)[0].placement.servers == (0,)
    planner.tell(queued(Request("a", 24, sorted_ranks=True)))
    assert planner.decide(0)[0].placement.servers == order
