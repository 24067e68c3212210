"""The planner takes its starts as done, so it must hear of each that the simulator turns down."""

from hocket.model.cluster import Cluster
from hocket.model.job import Request
from hocket.model.plan import Placement, Plan
from hocket.model.planning import JobView, Start
from hocket.model.usage import FairShare
from hocket.scheduler.core.attempts import bad_servers
from hocket.sim.scheduler import Scheduler


def test_it_hears_even_if_the_server_is_no_longer_avoided_by_then(monkeypatch):
    monkeypatch.setattr(bad_servers, "avoided_by_until_s", lambda state, job, number: 10.0)
    scheduler = Scheduler(Cluster.regular(1, 2), FairShare())
    scheduler.submit(Request("a", 8))
    scheduler.briefing()
    assert scheduler.turns_down(Start("a", Placement((0,), tuple(range(8))), Plan(), None))
    scheduler.advance(60.0)
    (view,) = (fact for fact in scheduler.news() if isinstance(fact, JobView))
    assert view.waiting.name == "a" and not view.waiting.avoid
