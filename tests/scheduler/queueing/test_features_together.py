"""Where pools, quotas, fair share, exclusions, priorities and stops meet, jobs still start."""

from itertools import product
from random import Random
from typing import Any

import pytest
from msgspec.structs import replace

from hocket.model.cluster import Cluster
from hocket.model.job import Profile
from hocket.model.messages import Exit, Launch
from hocket.model.planning import Waiting
from hocket.model.pool import Pool
from hocket.model.sharing import FairShareSettings
from hocket.model.spec import JobSpec
from hocket.scheduler.core.state import commands
from tests.scheduler.queueing.referee import Referee
from tests.scheduler.queueing.site import DAY_S, HOUR_S, Conduct, Site

FAIR = commands.SetFairShare(FairShareSettings(on=True))
TWINS = [Pool("one", 8, 400.0), Pool("other", 8, 200.0)]


def submit(site: Site, user: str, accelerators: int, run_s: float, **fields: Any) -> str:
    checkpoint = "/run" if fields.get("stoppable") else None
    spec = JobSpec((user,), accelerators, checkpoint=checkpoint, **fields)
    return site.submit(spec, Conduct(run_s), user)


def servers_of(site: Site, job: str) -> tuple[int, ...]:
    return site.state.jobs[job].placement.servers


def all_but(site: Site, *servers: int) -> str:
    others = (n for n in range(site.state.ledger.cluster.servers) if n not in servers)
    return ",".join(map(site.state.server_name, others))


def test_jobs_in_two_pools_do_not_wait_for_each_others_claim_on_a_quota() -> None:
    site = Site(Cluster.regular(2, 16).with_pools(TWINS, [0] * 16 + [1] * 16))
    site.do(FAIR, commands.SetQuota("vision", 64), commands.SetQuota("speech", 8))
    submit(site, "sam", 8, 30 * DAY_S, tenant="speech")
    submit(site, "sam", 8, HOUR_S, tenant="speech")
    submit(site, "vera", 64, 3 * HOUR_S, tenant="vision")
    site.run(HOUR_S)
    waiting = []
    for pool in "one", "other":
        waiting.append(submit(site, "vera", 64, 60, tenant="vision", pool=pool))
        site.run(60)
    submit(site, "sam", 8, HOUR_S, tenant="speech")
    site.run(3 * HOUR_S)
    assert all(job in site.started_s for job in waiting)


@pytest.mark.parametrize("pools", [1, 2])
def test_a_quota_does_not_void_the_maximum_wait(pools: int) -> None:
    site = Site(Cluster.regular(1, 6).with_pools(TWINS[:pools], [0] * 5 + [pools - 1]))
    site.do(commands.SetFairShare(FairShareSettings(True, max_wait_s=600)))
    submit(site, "alice", 40, 2 * HOUR_S)
    site.run(2 * HOUR_S + 60)
    site.do(commands.SetQuota("default", 8))
    submit(site, "alice", 16, 60)  # which the quota could never hold
    for _ in range(30):
        submit(site, "bob", 8, 300, time_limit_s=300)
    site.run(60)
    hers = submit(site, "alice", 8, 60)
    site.run(600 + 3 * 300)
    assert hers in site.started_s


def test_a_job_that_excludes_most_servers_takes_no_promise_from_a_lower_priority() -> None:
    site = Site(replace(Cluster.regular(2, 4), max_delay_s=HOUR_S))
    Referee(site)
    service = submit(site, "olga", 8, 300 * DAY_S)
    for _ in range(7):
        submit(site, "bob", 8, 1100, time_limit_s=1200)
        site.run(150)
    large = submit(site, "alice", 48, 60, time_limit_s=60)
    site.run(1)
    promised = site.first()
    choosy = submit(
        site, "olga", 8, 60, priority=1, exclude=all_but(site, *servers_of(site, service))
    )
    site.settle()
    assert promised and promised[0] == large and site.first() == promised
    for _ in range(50):
        submit(site, "bob", 8, 1100, time_limit_s=1200)
        site.run(120)
    assert site.started_s[large] <= (promised[1] or 0) + 60
    site.do(commands.Cancel(service, "olga"))
    site.run(60)
    assert choosy in site.started_s


@pytest.mark.parametrize("stoppable", [False, True])
def test_such_a_job_still_goes_before_a_lower_priority(stoppable: bool) -> None:
    site = Site(replace(Cluster.regular(1, 4), max_delay_s=0.0, min_run_s=60.0))
    low = submit(site, "bob", 8, DAY_S if stoppable else 700, stoppable=stoppable)
    submit(site, "bob", 24, DAY_S)
    site.run(600)
    submit(site, "alice", 32, 60)
    site.run(1)
    choosy = submit(
        site, "olga", 8, DAY_S, priority=1, exclude=all_but(site, *servers_of(site, low))
    )
    site.run(600)
    assert choosy in site.started_s


@pytest.mark.parametrize("time_limit_s", [HOUR_S, None])
@pytest.mark.parametrize("accelerators", [8, 4])
def test_a_stream_of_lower_priorities_does_not_starve_it(
    time_limit_s: float | None, accelerators: int
) -> None:
    """Its four servers never come free at the same moment."""
    site, random = Site(Cluster.regular(2, 5)), Random(0)
    Referee(site)
    for _ in range(400 // accelerators):
        submit(site, "bob", accelerators, random.uniform(1500, 3000), time_limit_s=time_limit_s)
    site.run(600)
    choosy = submit(site, "olga", 32, 60, priority=1, exclude=all_but(site, 0, 1, 2, 3))
    site.run(HOUR_S)
    assert choosy in site.started_s


def test_what_is_gathered_for_it_goes_to_a_first_job_that_is_overdue() -> None:
    site = Site(replace(Cluster.regular(1, 5), max_delay_s=HOUR_S))
    Referee(site)
    submit(site, "olga", 32, 300 * DAY_S, exclude="server0")
    site.run(60)
    choosy = submit(site, "olga", 16, 60, priority=1, exclude=all_but(site, 0, 1))
    brief = submit(site, "bob", 8, 60, time_limit_s=60)
    site.run(300)
    endless = submit(site, "bob", 8, DAY_S)
    site.run(300)
    why = site.planner.explain(endless)
    assert brief in site.started_s and isinstance(why, Waiting) and why.behind == choosy
    site.run(HOUR_S)
    assert endless in site.started_s


def test_such_a_job_keeps_no_idle_server_from_a_user_who_holds_much() -> None:
    site = Site(Cluster.regular(1, 6))
    site.do(FAIR)
    busy = submit(site, "bob", 40, DAY_S)
    site.run(HOUR_S)
    submit(site, "olga", 16, 60, priority=1, exclude=all_but(site, *servers_of(site, busy)[:2]))
    small = submit(site, "bob", 8, 60)
    site.run(600)
    assert small in site.started_s


class SlowSavers(Site):
    def _when_told(self, launch: Launch) -> tuple[float, Exit]:
        if launch.save and launch.spec.save_limit_s == HOUR_S:
            return self.now_s + 3500, Exit("exited", 0, save="in_time", checkpoint_changed=True)
        return super()._when_told(launch)


@pytest.mark.parametrize("elects", [False, True])
def test_a_room_is_kept_for_as_long_as_a_save_may_take(elects: bool) -> None:
    site = SlowSavers(Cluster.regular(1, 4))
    for save_limit_s in HOUR_S, 60:
        submit(
            site, "bob", 16, DAY_S, time_limit_s=DAY_S, stoppable=True, save_limit_s=save_limit_s
        )
    site.run(HOUR_S)
    urgent = submit(site, "alice", 32, HOUR_S, priority=5)
    site.run(120)
    submit(site, "dave", 16, DAY_S, priority=-5, time_limit_s=DAY_S / 2)
    site.run(2000)
    if elects:
        site.elect()
    site.run(1500)
    assert urgent in site.started_s


def badly_placed(site: Site, tenant: str) -> tuple[str, list[str]]:
    """A job of Bob's over two racks, and jobs that fill a third."""
    fillers = [submit(site, "bob", 8, 6 * DAY_S, time_limit_s=7 * DAY_S) for _ in range(24)]
    site.run(60)
    on = {servers_of(site, job)[0]: job for job in fillers}
    site.do(*(commands.Cancel(on[server], "bob") for server in (0, 1, 4, 5)))
    ring: dict[str, Any] = {"declared": Profile(500, 0.5, 400), "pattern": "ring"}
    job = submit(
        site, "bob", 32, 2 * DAY_S, stoppable=True, time_limit_s=3 * DAY_S, tenant=tenant, **ring
    )
    site.run(DAY_S, until=lambda: job in site.started_s)
    return job, [on[server] for server in range(8, 12)]


def test_a_job_that_is_moved_runs_again_though_its_user_holds_much() -> None:
    site = Site(Cluster.regular(6, 4, oversubscription=16))
    site.do(FAIR)
    job, in_the_way = badly_placed(site, "default")
    submit(site, "alice", 96, HOUR_S, time_limit_s=2 * HOUR_S)
    site.run(HOUR_S)
    site.do(*(commands.Cancel(each, "bob") for each in in_the_way))
    site.run(HOUR_S)
    assert (site.state.jobs[job].state, site.state.jobs[job].attempt) == ("running", 2)


@pytest.mark.parametrize("pool", ["one", "other"])
def test_a_job_is_not_moved_while_others_wait_for_its_quota(pool: str) -> None:
    cluster = Cluster.regular(7, 4, oversubscription=16).with_pools(TWINS, [0] * 24 + [1] * 4)
    site = Site(cluster)
    site.do(commands.SetQuota("lab", 32))
    job, in_the_way = badly_placed(site, "lab")
    submit(site, "alice", 8, DAY_S, tenant="lab", pool=pool)
    site.run(HOUR_S)
    site.do(*(commands.Cancel(each, "bob") for each in in_the_way))
    site.run(HOUR_S)
    assert (site.state.jobs[job].state, site.state.jobs[job].attempt) == ("running", 1)


@pytest.mark.parametrize("elects", [False, True])
def test_nor_does_it_lose_its_quota_to_a_job_that_comes_while_it_saves(elects: bool) -> None:
    site = Site(Cluster.regular(6, 4, oversubscription=16))
    site.do(FAIR, commands.SetQuota("lab", 32))
    job, in_the_way = badly_placed(site, "lab")
    site.run(HOUR_S)
    site.do(*(commands.Cancel(each, "bob") for each in in_the_way))
    site.run(HOUR_S, until=lambda: site.state.jobs[job].state == "stopping")
    submit(site, "alice", 8, DAY_S, tenant="lab")
    if elects:
        site.elect()
    site.run(600)
    assert (site.state.jobs[job].state, site.state.jobs[job].attempt) == ("running", 2)


def test_nor_if_the_leader_changes_just_as_it_has_saved() -> None:
    site = Site(Cluster.regular(6, 4, oversubscription=16))
    site.do(FAIR, commands.SetQuota("lab", 32))
    job, in_the_way = badly_placed(site, "lab")
    site.run(HOUR_S)
    site.do(*(commands.Cancel(each, "bob") for each in in_the_way))
    site.run(HOUR_S, until=lambda: site.state.jobs[job].state == "stopping")
    submit(site, "alice", 8, DAY_S, tenant="lab")
    site.now_s += 60
    for server in servers_of(site, job):
        site._report(server)
    assert site.state.jobs[job].state == "queued"
    site.elect()
    site.run(600)
    assert (site.state.jobs[job].state, site.state.jobs[job].attempt) == ("running", 2)


def test_why_names_the_job_for_which_the_only_idle_server_is_kept() -> None:
    site = Site(Cluster.regular(1, 6))
    site.do(FAIR)
    busy = [submit(site, "bob", 8, 2 * DAY_S, time_limit_s=3 * DAY_S) for _ in range(5)]
    site.run(60)
    exclude = ",".join(site.state.server_name(servers_of(site, job)[0]) for job in busy[:2])
    first = submit(site, "alice", 32, DAY_S, time_limit_s=20 * DAY_S, exclude=exclude)
    site.run(60)
    small = submit(site, "carol", 8, 5 * DAY_S, time_limit_s=6 * DAY_S)
    site.run(HOUR_S)
    assert site.planner.explain(small) == Waiting("behind", behind=first)


def test_why_blames_the_quota_in_the_order_of_fair_share() -> None:
    site = Site(Cluster.regular(1, 6))
    site.do(FAIR, commands.SetQuota("default", 16))
    submit(site, "alice", 8, DAY_S)
    site.run(HOUR_S)
    older, _ = submit(site, "alice", 8, 60), submit(site, "bob", 16, 60)
    site.run(600)
    assert site.planner.explain(older) == Waiting("quota")


def take_down(site: Site, *cables: tuple[int, int]) -> None:
    cluster = site.state.ledger.cluster
    for rack, spine in cables:
        for link in cluster.uplink(rack, spine), cluster.downlink(rack, spine):
            site.do(commands.SetLink(link, 0.0))


@pytest.mark.parametrize("policy", ["hocket", "best-fit", "first-fit", "cassini"])
@pytest.mark.parametrize("freed", [0, 1])
def test_a_job_is_put_only_on_racks_that_share_a_spine(policy: Any, freed: int) -> None:
    cluster = Cluster.regular(3, 2, spines=2, hash_known=False)
    site = Site(replace(cluster, max_delay_s=0.0), policy)
    others = [submit(site, "bob", 16, DAY_S, time_limit_s=DAY_S) for _ in range(3)]
    site.run(60)
    in_rack = {servers_of(site, job)[0] // 2: job for job in others}
    take_down(site, (0, 0), (1, 1))
    site.do(commands.Cancel(in_rack[0], "bob"), commands.Cancel(in_rack[1], "bob"))
    free = submit(site, "alice", 32, 60)
    job = submit(site, "alice", 32, HOUR_S, exclude=all_but(site, 2 * freed, 2 * freed + 1, 4, 5))
    site.run(6 * HOUR_S)
    assert job not in site.started_s and free not in site.started_s
    site.do(commands.Cancel(in_rack[2], "bob"))
    site.run(2 * HOUR_S)
    assert job in site.started_s and free in site.started_s


def test_a_job_whose_only_servers_are_in_a_rack_that_is_cut_off_has_a_latest_start() -> None:
    site = Site(Cluster.regular(2, 4))
    submit(site, "bob", 64, HOUR_S, time_limit_s=HOUR_S)
    site.run(60)
    take_down(site, (0, 0))
    job = submit(site, "alice", 24, 60, exclude="server4,server5")
    site.run(60)
    first = site.first()
    assert first and first[0] == job and first[1]


def test_the_first_job_keeps_nobody_from_a_rack_that_it_cannot_reach() -> None:
    site = Site(replace(Cluster.regular(3, 2), max_delay_s=0.0))
    take_down(site, (0, 0))
    submit(site, "bob", 32, HOUR_S, time_limit_s=HOUR_S)
    site.run(60)
    submit(site, "alice", 32, 60)
    small = submit(site, "carol", 8, DAY_S)
    site.run(60)
    assert small in site.started_s


@pytest.mark.parametrize("pool", ["one", "other"])
def test_a_job_that_waits_for_the_few_servers_it_allows_ties_up_no_quota(pool: str) -> None:
    site = Site(Cluster.regular(2, 4).with_pools(TWINS, [0] * 4 + [1] * 4))
    site.do(commands.SetQuota("lab", 8))
    service = submit(site, "olga", 8, 300 * DAY_S)
    site.run(60)
    exclude = all_but(site, *servers_of(site, service))
    choosy = submit(site, "bob", 8, 60, tenant="lab", priority=1, exclude=exclude)
    others = [submit(site, "alice", 8, 300, tenant="lab", pool=pool) for _ in range(9)]
    site.run(60)
    assert others[0] in site.started_s
    site.do(commands.Cancel(service, "olga"))
    site.run(300)
    assert choosy in site.started_s


def test_nor_does_it_wait_for_a_better_place_than_those() -> None:
    site = Site(Cluster.regular(3, 2, oversubscription=16))
    submit(site, "bob", 8, DAY_S, exclude=all_but(site, 5))
    site.run(60)
    ring: dict[str, Any] = {"declared": Profile(500, 0.5, 400), "pattern": "ring"}
    choosy = submit(site, "alice", 16, DAY_S, exclude=all_but(site, 0, 2), **ring)
    site.do(commands.Drain(4, "so that there is no room for all"))
    submit(site, "bob", 48, DAY_S)
    site.run(60)
    assert choosy in site.started_s


def test_a_job_starts_on_any_racks_that_all_reach_each_other() -> None:
    """Each rack reaches only its neighbours in a ring."""
    for pair in range(4):
        site = Site(Cluster.regular(4, 1, spines=4, hash_known=False))
        take_down(site, *((rack, (rack + n) % 4) for rack in range(4) for n in (2, 3)))
        job = submit(site, "alice", 16, 60, exclude=all_but(site, pair, (pair + 1) % 4))
        site.run(600)
        assert job in site.started_s


def test_however_many_such_sets_there_are() -> None:
    """Seven pairs of racks, in each of which one has lost the four spines that the other has."""
    site = Site(Cluster.regular(14, 1, spines=8, hash_known=False))
    for pair in range(7):
        halves = ((((pair + 1) & spine).bit_count() % 2, spine) for spine in range(8))
        take_down(site, *((2 * pair + half, spine) for half, spine in halves))
    for servers in product(*((2 * pair, 2 * pair + 1) for pair in range(7))):
        job = submit(site, "alice", 56, 1, exclude=all_but(site, *servers))
        site.run(30)
        assert job in site.started_s
