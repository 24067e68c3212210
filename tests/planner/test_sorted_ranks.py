import pytest
from msgspec.structs import replace

from hocket.model.job import Request
from hocket.model.mesh import mesh_of
from hocket.model.planning import JobQueued
from tests.planner.driver import Driver, loop, one_spine

NAMES = tuple(f"gpu{number}" for number in range(7, 23))  # gpu10 sorts before gpu7


@pytest.mark.parametrize("servers", [4, 6, 16])
def test_a_job_that_sorts_its_servers_is_planned_in_the_order_of_their_names(servers):
    driver = Driver(replace(one_spine(4, 4), server_names=NAMES))
    ring = mesh_of("ring", servers)
    driver.tell(JobQueued(Request("a", 8 * servers, 0, loop(500), mesh=ring, sorted_ranks=True)))
    names = [NAMES[server] for server in driver.placements["a"].servers]
    assert len(set(names)) == servers and names == sorted(names)
