"""The calendar, while the replicas' clocks disagree."""

from hocket.model.calendar import Reservation
from hocket.model.cluster import Cluster
from hocket.model.job import Request
from hocket.model.planning import SiteView
from tests.planner.driver import Driver
from tests.planner.views import queued


def test_a_reservation_that_is_on_by_another_clock_only_is_not_closed_to_its_own_job():
    site = Driver(Cluster.regular(1, 2))
    ours = Reservation("ours", -7200.0, -3600.0, "0-1", users=("alice",), clocks_s=(0.0, -5000.0))
    jobs = (Request(user, 8, user=user, reservation="ours") for user in ("bob", "alice"))
    site.tell(SiteView(calendar=(ours,)), *map(queued, jobs))
    assert set(site.placements) == {"alice"}
