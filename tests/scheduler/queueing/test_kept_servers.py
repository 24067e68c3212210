"""The planner restarts a failed job on its own servers, and replaces those that it has lost."""

import pytest
from msgspec.structs import replace

from hocket.lab.lab import lab_cluster
from hocket.model.calendar_api import NewReservation
from hocket.model.cluster import Cluster
from hocket.model.job import Profile
from hocket.model.job_control import JobUpdate
from hocket.model.messages import Exit, Status, TaskStatus
from hocket.model.planning import RoomKept
from hocket.model.spec import JobSpec
from hocket.scheduler.core.attempts import rooms
from hocket.scheduler.core.state import commands
from tests.scheduler.pooled_jobs import POOLS
from tests.scheduler.queueing.site import DAY_S, HOUR_S, Conduct, Site

TRAINING = JobSpec(("train",), 32, restarts=100, pattern="ring")
SMALL = JobSpec(("small",), 8)
SAVES = replace(SMALL, stoppable=True, checkpoint="/run")
LONG = Conduct(30 * DAY_S)


class Breaking(Site):
    def train(self, spec=TRAINING):
        self.job = self.submit(spec, LONG)
        self.run(60)
        return self.servers

    def fill(self, count, spec=SMALL):
        jobs = [self.submit(spec, LONG, "bob") for _ in range(count)]
        self.run(HOUR_S)
        return jobs

    @property
    def record(self):
        return self.state.jobs[self.job]

    @property
    def servers(self):
        return self.record.placement.servers

    def crash(self):
        self._say(self.servers[-1], looped=True)
        self._say(self.servers[-1], exit=Exit("exited", 1, rank=0))
        self.settle()

    def kill(self, *servers):
        self._say(servers[0], looped=True)
        for number in servers:
            self.silence(number)
            since_s = self.state.servers[number].silent_since_s
            self.do(commands.Fence(number, "boot", "it is off", since_s))
        self.settle()

    def _say(self, server, **news):
        tasks = (TaskStatus(self.job, self.record.attempt, **news),)
        self.do(commands.Reported(server, 0, Status("boot", "", "host", 9000, tasks)))


def changed(before, after):
    return [rank for rank, (old, new) in enumerate(zip(before, after, strict=True)) if old != new]


def test_a_new_leader_leaves_a_reservations_job_its_servers():
    site = Breaking(Cluster.regular(3, 2))
    site.has_true_clock = True
    site.do(commands.Reserve(NewReservation("paper", duration_s=DAY_S, users=("alice", "bob"))))
    before = site.train(replace(TRAINING, reservation="paper"))
    site.fill(5, replace(SMALL, reservation="paper"))
    site.kill(before[0])
    site.run(5)
    site.elect()
    site.run(2)
    assert site.record.room == before


@pytest.mark.parametrize("leader", ["the same", "a new one", "a stand-in"])
@pytest.mark.parametrize("limit_s", [None, 20 * HOUR_S])
def test_after_a_crash_it_restarts_in_place_ahead_of_the_queue(leader, limit_s):
    site = Breaking(Cluster.regular(3, 2))
    before = site.train(replace(TRAINING, time_limit_s=limit_s))
    site.fill(5, replace(SMALL, time_limit_s=limit_s))
    site.crash()
    if leader != "the same":
        site.stands_in = leader == "a stand-in"
        site.elect()
    site.run(2)
    assert (site.record.state, site.record.attempt, site.servers) == ("running", 2, before)


def test_it_keeps_its_part_of_a_quota_through_the_backoff():
    site = Breaking(Cluster.regular(3, 4).with_pools(POOLS, [0] * 8 + [1] * 4))
    site.do(commands.SetQuota("default", 32))
    before = site.train()
    site.fill(4)
    site.crash()
    site.run(2)
    assert (site.record.attempt, site.servers) == (2, before)


@pytest.mark.parametrize("stands_in", [False, True])
def test_an_idle_server_of_its_rack_takes_the_lost_rank(stands_in):
    site = Breaking(Cluster.regular(3, 5))
    before = site.train()
    site.stands_in = stands_in
    site.elect()
    site.kill(before[1])
    site.run(2)
    assert changed(before, site.servers) == [1]
    assert len(site.state.ledger.cluster.racks_of(site.servers)) == 1


def test_a_small_job_is_stopped_for_it_across_a_change_of_leader():
    site = Breaking(Cluster.regular(1, 6))
    before, others = site.train(), site.fill(5, SAVES)
    site.kill(before[2])
    site.run(2)
    kept = rooms.view(site.state, site.record)
    assert (kept.ready, kept.missing, len(kept.emptying)) == (3, (), 1)
    site.elect()
    site.run(31)
    assert changed(before, site.servers) == [2]
    assert sum(len(site.state.jobs[job].stops) for job in others) == 1


def test_it_gathers_servers_as_they_come_free():
    site = Breaking(Cluster.regular(1, 6))
    before, others = site.train(), site.fill(5)
    site.kill(*before[:2])
    for job in others[:2]:
        site.run(120)
        assert site.record.state == "queued"
        site.do(commands.Cancel(job, "bob"))
    site.run(1)
    assert changed(before, site.servers) == [0, 1]


def test_with_no_replacement_its_servers_go_to_others_in_the_end():
    site = Breaking(Cluster.regular(1, 6))
    before, others = site.train(), site.fill(5, replace(SMALL, time_limit_s=2 * HOUR_S))
    site.kill(before[0])
    site.run(rooms.KEEP_S - 10)
    assert others[2] not in site.started_s
    site.run(20)
    assert others[2] in site.started_s and not site.record.room


def test_it_is_placed_afresh_rather_than_straddle_a_thin_link():
    site = Breaking(Cluster.regular(2, 4, oversubscription=16))
    before = site.train(replace(TRAINING, declared=Profile(300, 0.8, 400)))
    site.kill(before[0])
    site.run(2)
    assert site.record.attempt == 2 and set(site.servers).isdisjoint(before)


def test_its_ranks_are_ordered_anew_if_swaps_would_send_its_ring_through_a_rack_twice():
    site = Breaking(lab_cluster(3, 2, spines=2))
    before = site.train(replace(TRAINING, pattern=None))
    for rank in 1, 3:
        site.kill(before[rank])
        site.run(5)
    racks = [site.state.ledger.cluster.rack_of[server] for server in site.servers]
    assert site.record.attempt == 3 and len(changed(racks, racks[1:] + racks[:1])) == 3


def test_a_segment_is_replaced_whole_if_its_rack_has_no_server_left():
    site = Breaking(Cluster.regular(3, 2))
    before = site.train(replace(TRAINING, segment=2))
    site.kill(before[3])
    site.run(2)
    assert changed(before, site.servers) == [2, 3]


def test_a_job_that_keeps_crashing_cannot_put_off_a_latest_start():
    site = Breaking(Cluster.regular(1, 5))
    site.train(replace(TRAINING, time_limit_s=5 * HOUR_S))
    (waiting,) = site.fill(1, JobSpec(("large",), 24, time_limit_s=HOUR_S))
    _, latest_s = site.first()
    while waiting not in site.started_s:
        assert site.now_s < latest_s
        site.crash()
        site.run(4 * HOUR_S, until=lambda: waiting in site.started_s)
    assert site.record.attempt > 2 and site.started_s[waiting] <= latest_s


def test_a_higher_priority_takes_its_servers():
    site = Breaking(Cluster.regular(1, 4))
    site.train()
    (urgent,) = site.fill(1, replace(SMALL, priority=1))
    site.crash()
    site.run(2)
    assert urgent in site.started_s


@pytest.mark.parametrize("stands_in", [False, True])
@pytest.mark.parametrize("busy", [0, 1])
@pytest.mark.parametrize("priority", [0, 1])
def test_also_while_it_lacks_one_whether_or_not_the_site_has_enough(stands_in, busy, priority):
    (site,) = gangs_that_fail_together(stands_in, TRAINING, spare=busy)
    site.kill(site.servers[0])
    site.run(30)
    other = site.submit(replace(SMALL, priority=priority), LONG, "bob")
    site.run(5)
    assert (other in site.started_s, bool(site.record.room)) == (bool(priority), not priority)


@pytest.mark.parametrize("stands_in", [False, True])
@pytest.mark.parametrize(
    "spec",
    [
        replace(TRAINING, min_accelerators=8, resizable=True),
        replace(TRAINING, accelerators=24, exclude="server4"),
    ],
)
def test_it_leaves_a_server_on_which_it_keeps_crashing_if_it_can_do_without(stands_in, spec):
    site = Breaking(Cluster.regular(1, 5))
    site.do(commands.Drain(4, "fan"))
    site.stands_in = stands_in
    site.elect()
    bad = site.train(spec)[-1]
    for _ in range(2):
        site.crash()
        site.run(5)
    assert (site.record.attempt, set(site.servers)) == (3, {0, 1, 2, 3} - {bad})


def test_a_short_job_with_a_range_shrinks_rather_than_wait_for_a_server():
    spec = replace(TRAINING, min_accelerators=8, resizable=True, time_limit_s=600)
    site = Breaking(Cluster.regular(1, 5))
    site.fill(1, replace(SMALL, time_limit_s=7 * DAY_S))
    site.kill(site.train(spec)[0])
    site.run(60)
    assert site.record.attempt == 2


def test_a_policy_that_keeps_no_servers_says_so():
    site = Breaking(Cluster.regular(1, 4), "best-fit")
    site.train()
    site.crash()
    assert site.record.state == "queued" and rooms.view(site.state, site.record) is None


@pytest.mark.parametrize(
    "command",
    [
        commands.Cancel("1", "alice"),
        commands.PutOnHold("1", "alice"),
        commands.Update("1", "alice", JobUpdate(time_limit_s=4 * HOUR_S)),
    ],
)
def test_a_cancellation_a_hold_or_a_longer_limit_frees_them_at_once(command):
    site = Breaking(Cluster.regular(1, 4))
    site.train(replace(TRAINING, time_limit_s=3 * HOUR_S))
    (waiting,) = site.fill(1)
    site.crash()
    site.do(command)
    site.settle()
    assert waiting in site.started_s


def test_a_promise_made_during_its_backoff_is_no_later_for_it():
    site = Breaking(Cluster.regular(1, 4))
    site.train(replace(TRAINING, time_limit_s=20 * DAY_S))
    site.crash()
    site.submit(SMALL, LONG, "bob")
    site.settle()
    assert site.first()[1] == site.now_s + site.state.ledger.cluster.max_delay_s


@pytest.mark.parametrize("is_new_leader", [False, True])
def test_of_two_that_want_one_spare_one_gets_it_and_the_other_what_comes_next(is_new_leader):
    site = Breaking(Cluster.regular(1, 10))
    first, other = site.train(), site.job
    second, spares = site.train(), site.fill(2)
    site.kill(second[0])
    jobs, site.job = [site.job, other], other
    site.kill(first[0])
    for running, spare in enumerate(spares, 1):
        site.elect() if is_new_leader else site.run(5)
        site.do(commands.Cancel(spare, "bob"))
        site.run(5)
        assert sum(site.state.jobs[job].state == "running" for job in jobs) == running


def gangs_that_fail_together(stands_in, *specs, spare=0):
    """They fill the site. Yields the site once for each, as its job, with no time in between."""
    site = Breaking(Cluster.regular(1, sum(spec.accelerators for spec in specs) // 8 + spare))
    jobs = [site.submit(spec, LONG, f"user{n}") for n, spec in enumerate(specs)]
    site.run(60)
    site.fill(spare, replace(SMALL, time_limit_s=3 * HOUR_S))
    site.stands_in = stands_in
    site.elect()
    for site.job in jobs:
        yield site


def states(site):
    return [job.state for _, job in sorted(site.state.jobs.items())]


@pytest.mark.parametrize("stands_in", [False, True])
def test_two_that_each_avoid_a_server_exchange_those(stands_in):
    gang = replace(TRAINING, accelerators=24)
    *_, site = gangs_that_fail_together(stands_in, gang, gang)
    site.submit(SMALL, LONG, "bob")
    before = {job.id: job.placement.servers for job in site.state.placed()}
    for _ in range(2):
        for site.job in before:
            site.crash()
        site.run(5)
    assert states(site) == ["running", "running", "queued"]
    for site.job, servers in before.items():
        assert (site.record.attempt, changed(servers, site.servers)) == (3, [2])


@pytest.mark.parametrize("stands_in", [False, True])
@pytest.mark.parametrize("gangs", [2, 3, 6])
def test_those_that_each_lack_a_server_do_not_wait_for_each_other(stands_in, gangs):
    for site in gangs_that_fail_together(stands_in, *[replace(TRAINING, accelerators=24)] * gangs):
        site.kill(site.servers[0])
    site.run(5)
    assert states(site).count("running") == 2 * gangs // 3
    site.elect()
    site.run(5)
    assert all(job.keeps_until_s for job in site.state.by_state["queued"].values())


@pytest.mark.parametrize("stands_in", [False, True])
@pytest.mark.parametrize(("priority", "state"), [(0, "running"), (1, "queued")])
@pytest.mark.parametrize("spare", [0, 2])
def test_one_that_cannot_be_made_whole_gives_way_but_not_to_a_lower_priority(
    stands_in, priority, state, spare
):
    specs = replace(TRAINING, priority=priority), replace(TRAINING, accelerators=16)
    for site in gangs_that_fail_together(stands_in, *specs, spare=spare):
        site.kill(*site.servers[: len(site.servers) // 2])
    site.run(5)
    assert states(site)[:2] == ["queued", state] and site.state.jobs["1"].keeps_until_s


@pytest.mark.parametrize("stands_in", [False, True])
def test_one_that_lacks_nothing_loses_nothing_to_one_that_does(stands_in):
    site, _ = gangs_that_fail_together(stands_in, TRAINING, TRAINING)
    site.kill(site.servers[0])
    site.run(5)
    site.job = "1"
    before = site.servers
    site.crash()
    site.run(5)
    assert (states(site), site.servers) == (["running", "queued"], before)


@pytest.mark.parametrize("stands_in", [False, True])
def test_one_that_took_another_s_server_keeps_it_through_its_next_crash(stands_in):
    for site in gangs_that_fail_together(stands_in, TRAINING, TRAINING):
        site.kill(site.servers[0])
    site.run(5)
    site.submit(SMALL, LONG, "bob")
    site.elect()
    site.run(5)
    ((site.job, _),) = site.state.by_state["running"].items()
    before = site.servers
    site.crash()
    site.run(5)
    assert (site.record.state, site.record.attempt, site.servers) == ("running", 3, before)
    site.do(commands.Cancel(site.job, "admin"))
    site.run(5)
    assert sorted(states(site)[:2]) == ["cancelled", "running"]


def test_no_exchange_gives_it_a_server_that_its_room_names_already():
    site = Breaking(Cluster.regular(1, 3))
    spec = replace(TRAINING, time_limit_s=HOUR_S)
    gang, small = (site.submit(replace(spec, accelerators=n), LONG) for n in (16, 8))
    site.run(60)
    (own, lost), (shared,) = (site.state.jobs[job].placement.servers for job in (gang, small))
    site.job = gang
    site.kill(lost)
    site.run(5)
    site.job = small
    site._say(shared, looped=True)
    site._say(shared, exit=Exit("exited", 1, rank=0))
    site.do(commands.Decided(site.state.ledger.generation, RoomKept(gang, (own, shared), True)))
    site.silence(shared)
    site.elect()
    site.run(5)
    assert site.servers == (own,)
    assert sorted(site.state.jobs[gang].room) == sorted((own, shared))
    site.hear(shared)
    site.do(commands.Cancel(small, "admin"))
    site.run(5)
    assert site.state.jobs[gang].state == "running"


@pytest.mark.parametrize("barred_by", ["exclude", "pool"])
def test_no_server_that_it_may_not_use_replaces_one(barred_by):
    cluster, spec = Cluster.regular(1, 6), replace(TRAINING, exclude="server4,server5")
    if barred_by == "pool":
        cluster, spec = cluster.with_pools(POOLS, [0] * 4 + [1] * 2), TRAINING
    site = Breaking(cluster)
    before = site.train(spec)
    site.fill(1, replace(SAVES, accelerators=4, pool=cluster.pools[-1].name))
    site.kill(before[0])
    site.run(HOUR_S)
    assert (site.record.state, site.record.attempt, site.record.room) == ("queued", 1, ())
    assert not any(job.stops for job in site.state.jobs.values())


def test_a_lower_quota_keeps_it_from_restarting_and_frees_them():
    site = Breaking(Cluster.regular(1, 4))
    site.train()
    (waiting,) = site.fill(1, replace(SMALL, tenant="vision"))
    site.do(commands.SetQuota("vision", 8), commands.SetQuota("default", 8))
    site.crash()
    site.run(5)
    assert site.record.attempt == 1 and waiting in site.started_s


def test_an_element_keeps_its_turn_within_its_array_s_limit():
    site = Breaking(Cluster.regular(1, 9))
    array = site.submit(replace(TRAINING, array="0-2%1"), LONG)
    site.job = f"{array}_0"
    site.run(60)
    site.kill(site.servers[0])
    site.run(60)
    assert list(site.started_s) == [site.job] and site.record.attempt == 2
