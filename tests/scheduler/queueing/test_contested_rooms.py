"""Who has a server that a failed job keeps, when a start is turned down or two jobs keep it."""

from itertools import permutations

import pytest
from msgspec.structs import replace

from hocket.model.cluster import Cluster
from hocket.model.messages import Exit
from hocket.model.planning import Start
from hocket.model.spec import JobSpec
from hocket.scheduler.core.state import commands
from hocket.scheduler.planning.feed import Feed
from tests.scheduler.queueing.site import DAY_S, HOUR_S, Conduct, Site

CRASH, LOOPING = Exit("exited", 1, rank=0), Conduct(DAY_S, loops=True)
ONE, GANG = JobSpec(("train",), 8, restarts=1), JobSpec(("train",), 16, restarts=1, segment=2)


def crash(site, job):
    site.end_task(site.state.jobs[job].placement.servers[0], job, CRASH)
    site.settle()


@pytest.mark.parametrize("is_turned_down", [False, True])
def test_the_servers_that_a_job_leaves_go_to_no_other_until_its_start_is_taken(is_turned_down):
    site = Site(Cluster.regular(2, 2))
    gang = site.submit(GANG, LOOPING)
    site.run(60)
    sound, broken = site.state.jobs[gang].placement.servers
    crash(site, gang)
    site.do(commands.Drain(broken, "broken"))
    site.now_s += 2
    other = site.submit(ONE, LOOPING, "bob")
    elsewhere = list[int]()

    def before_commit(decision):
        if isinstance(decision, Start) and decision.job == gang and not elsewhere:
            elsewhere.extend(decision.placement.servers)
            for number in elsewhere if is_turned_down else ():
                site.do(commands.Drain(number, "broken"))

    site.before_commit = before_commit
    site.settle()
    assert elsewhere and sound not in elsewhere
    if is_turned_down:
        assert sound in site.state.jobs[gang].room and other not in site.started_s
    else:
        assert site.state.jobs[other].placement.servers == (sound,)


@pytest.mark.parametrize("stands_in", [False, True])
@pytest.mark.parametrize("order", list(permutations(range(3))))
def test_of_the_jobs_that_keep_one_server_the_last_to_run_there_restarts(
    monkeypatch, order, stands_in
):
    site, jobs, rooms = Site(Cluster.regular(1, 1)), [], []
    for user in "alice", "carol", "dave":
        jobs.append(job := site.submit(replace(ONE, time_limit_s=HOUR_S), LOOPING, user))
        site.run(60)
        crash(site, job)
        rooms.append(site.state.jobs[job])
        site.state.put_job(replace(rooms[-1], room=()))  # so that the next job can have it
        site.do(commands.PutOnHold(job, user))
        site.elect()
    for job in rooms:
        site.state.put_job(job)
    outsider = site.submit(ONE, LOOPING, "bob")
    views = Feed._job_views

    def in_that_order(feed, told, *more):
        rank = dict(zip(jobs, order, strict=True))
        return views(feed, sorted(told, key=lambda it: rank.get(it[0], 3)), *more)

    monkeypatch.setattr(Feed, "_job_views", in_that_order)
    site.now_s += 2
    site.stands_in = stands_in
    site.elect()
    site.run(60)
    assert [site.state.jobs[job].state for job in jobs] == ["queued", "queued", "running"]
    assert outsider not in site.started_s
