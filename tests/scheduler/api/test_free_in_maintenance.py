"""A pool's free accelerators are those that a job could have."""

from hocket.scheduler.api.cluster_views import _pool
from tests.known_bugs import known_bug, the_bug
from tests.scheduler.core.driver import Driver
from tests.scheduler.core.test_calendar import maintenance


@known_bug("the counters know nothing of the calendar")
def test_servers_in_maintenance_are_not_free():
    site = Driver()
    site.do(maintenance(0, servers="server0"))
    with the_bug():
        assert _pool(site.state, site.state.ledger.cluster.pools[0]).free_accelerators == 24
