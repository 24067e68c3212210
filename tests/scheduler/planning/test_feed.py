"""The feed tells a planner what has changed, and looks at nothing else."""

from msgspec.structs import replace

from hocket.model.api import NewServer
from hocket.model.cluster import Cluster
from hocket.model.plan import Placement, Plan
from hocket.model.planning import ServerView, SiteView, Start
from hocket.model.spec import JobSpec
from hocket.scheduler.core.state import commands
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
