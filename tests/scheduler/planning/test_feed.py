"""The feed tells a planner what has changed, and looks at nothing else."""

from msgspec.structs import replace

from hocket.model.api import NewServer
from hocket.model.cluster import Cluster
from hocket.model.job import Request
from hocket.model.plan import Placement, Plan
from hocket.model.planning import (
    Columns,
    JobView,
    Placed,
    RunningJobs,
    ServerView,
    SiteView,
    Standing,
    Start,
    WaitingJobs,
)
from hocket.model.spec import JobSpec
from hocket.scheduler.core.state import commands
from hocket.scheduler.planning import views
from hocket.scheduler.planning.columns import in_columns, size_of
from hocket.scheduler.planning.driver import FACTS_A_ROUND
from hocket.scheduler.planning.feed import Feed
from tests.scheduler.core.driver import FOUR_SERVERS, OK, WHOLE, Driver

ONE = JobSpec(("train",), 8)


class Fed(Driver):
    feed = None

    def do(self, *some, **how):
        result = super().do(*some, **how)
        if self.feed:
            self.feed.note(self.state.changes)
        return result

    def brief(self):
        self.feed = Feed(self.state)
        self.take()
        return self

    def take(self):
        return list(filter(None, self.feed.take(self.state)))


def test_its_work_does_not_grow_with_the_site():
    steps = []
    for racks in 1, 10:
        site = Fed(Cluster.regular(racks, 4))
        for server in range(1, 4 * racks):
            site.run(ONE, server), site.submit(ONE)
        site.brief().run(ONE, 0)
        steps.append(len(list(site.feed.take(site.state))))
    assert steps[0] == steps[1] < 4


def test_changes_that_cancel_out_are_not_told():
    site = Fed().brief()
    site.do(commands.Drain(0, "fan"), commands.Drain(1, "fan"), commands.SetQuota("a", 8))
    site.do(commands.Drain(0, None), commands.SetQuota("a", None))
    site.do(commands.Cancel(site.submit(ONE), "alice"))
    assert site.take() == [ServerView((1,), usable=False)]


def test_a_decision_that_changed_nothing_is_undone():
    site = Fed()
    site.run(ONE, 0)
    job = site.submit(ONE)
    site.brief().decide(start := Start(job, Placement((0,), WHOLE), Plan(), None))
    site.feed.decided([start])
    assert [view.waiting.name for view in site.take()] == [job]
    assert site.take() == []


def test_a_slot_is_given_back_before_another_job_is_told_to_have_it():
    site = Fed()
    waiting, running = site.submit(ONE), site.run(ONE, 0)
    site.brief().do(commands.SwitchTiming(waiting, False))
    site.report(0, running, OK)
    site.place(waiting, 0)
    assert [(view.job, bool(view.placed)) for view in site.take()] == [
        (running, False),
        (waiting, True),
    ]


def test_a_link_that_a_new_rack_numbers_anew_is_no_news():
    site = Fed(replace(FOUR_SERVERS, server_names=tuple("abcd")).with_pods((0, 1), 2, 100.0))
    site.do(commands.SetLink("pod1>core0", 10.0))
    site.brief().do(commands.AddServer(NewServer("e", 2, pod=0)))
    (view,) = site.take()
    assert view == SiteView(view.cluster)
    assert view.cluster.link_gbps[view.cluster.topology.named("pod1>core0")] == 10.0


def test_a_job_that_is_cancelled_or_stopped_has_no_request_made_for_comparison(monkeypatch):
    site, made = Fed(), []
    running, waiting = site.run(ONE, 0), [site.submit(ONE) for _ in range(5)]
    site.report(0, running)
    site.brief()
    for job in running, *waiting:
        site.do(commands.Cancel(job, "alice"))
    honest = views._request
    monkeypatch.setattr(views, "_request", lambda *given: made.append(0) or honest(*given))
    assert [view.job for view in site.take()] == [running, *waiting]
    assert len(made) == 1


def test_a_briefing_has_the_jobs_that_only_wait_or_borrow_in_columns():
    site = Fed()
    borrower = site.run(replace(ONE, borrow=True), 0)
    first, standing, last = (site.submit(ONE) for _ in range(3))
    site.decide(Standing(standing, first_s=1.0))
    facts = filter(None, in_columns(Feed(site.state).take(site.state)))
    jobs = [it for it in facts if isinstance(it, JobView | Columns)]
    assert [(type(it), getattr(it, "job", None) or it.requests[0].name) for it in jobs] == [
        (WaitingJobs, first),
        (JobView, standing),
        (WaitingJobs, last),
        (RunningJobs, borrower),
    ]


def test_a_wide_job_counts_for_as_much_of_a_round_as_it_costs():
    wide = Placed(Placement(tuple(range(16_000)), WHOLE), 0.0)
    assert size_of(JobView("1", Request("1", 128_000), wide)) > FACTS_A_ROUND
