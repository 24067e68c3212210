"""Jobs are admitted to a pool and placed only there, and operators add pools and their servers."""

import pytest

from hocket.model.api import NewServer, PoolSettings, Problem
from hocket.model.planning import RoomKept
from hocket.model.pool import MOST_POOLS, Pool
from hocket.model.spec import JobSpec
from hocket.scheduler.core.servers.presence import desired
from hocket.scheduler.core.state import commands
from tests.scheduler.core.driver import FOUR_SERVERS, Driver
from tests.scheduler.pooled_jobs import POOLS

TRAIN = ("train",)
FOUR = (0, 1, 2, 3)


@pytest.fixture
def site() -> Driver:
    return Driver(FOUR_SERVERS.with_pools(POOLS, [0, 1, 1, 1]))


@pytest.mark.parametrize(
    ("spec", "message"),
    [
        (JobSpec(TRAIN, 16), "needs 16 accelerators and the pool big has 8"),
        (JobSpec(TRAIN, 6, pool="small"), "must take whole servers of 4"),
        (JobSpec(TRAIN, pool="tiny"), "no pool tiny, only big and small"),
        (JobSpec(TRAIN, 12, pool="small", exclude="server[0-1]"), "8 without the 1 server that"),
        (JobSpec(TRAIN, exclude="server[1-4]"), "there is no server server4"),
        (JobSpec(TRAIN, exclude="a[0-999][0-999]"), "more than 1,024 names"),
        (JobSpec(TRAIN, exclude="server[1-"), "is not a host name"),
    ],
)
def test_a_job_that_could_never_run_is_refused(site: Driver, spec: JobSpec, message: str) -> None:
    answer = site.do(commands.Submit("alice", "key", spec))
    assert isinstance(answer, Problem) and message in answer.message


@pytest.mark.parametrize(
    ("servers", "slots", "state"),
    [
        ((1, 3), FOUR, "starting"),
        ((0, 1), FOUR, "queued"),
        ((1, 2), FOUR, "queued"),
        ((1, 3), (4, 5, 6, 7), "queued"),
        ((1,), tuple(range(8)), "queued"),
    ],
)
def test_the_validator_checks_pool_exclusions_and_width(
    site: Driver, servers: tuple[int, ...], slots: tuple[int, ...], state: str
) -> None:
    job = site.submit(JobSpec(TRAIN, 8, pool="small", exclude="server2"))
    site.place(job, *servers, slots=slots)
    assert site.state_of(job) == state


def test_no_room_is_kept_on_a_server_that_the_job_may_not_use(site: Driver) -> None:
    job = site.submit(JobSpec(TRAIN, 4, pool="small", exclude="server2"))
    for server, kept in (1, (1,)), (0, ()), (2, ()):
        site.decide(RoomKept(job, (server,)))
        assert site.state.jobs[job].room == kept
    assert not site.view(job).room


def test_an_exclusion_holds_for_a_new_server_of_the_same_name(site: Driver) -> None:
    job = site.submit(JobSpec(TRAIN, 4, pool="small", exclude="server2"))
    site.do(commands.RemoveServer(2))
    site.submit(JobSpec(TRAIN, 8, pool="small", exclude="server2"))
    site.do(commands.AddServer(NewServer("server2", 1, pool="small")))
    site.report(4)
    site.place(job, 4, slots=FOUR)
    assert site.state.servers[4].usable and site.state_of(job) == "queued"


def test_a_pool_and_its_servers_are_added_to_a_site_that_had_one() -> None:
    site, spec = Driver(), JobSpec(TRAIN, 2, pool="l40")
    assert site.refusal(commands.AddServer(NewServer("new", 0, pool="l40"))) == "impossible"
    assert site.refusal(commands.SetPool("l40", PoolSettings(accelerator="L40S"))) == "conflict"
    site.do(commands.SetPool("l40", PoolSettings(2)))
    assert site.refusal(commands.Submit("alice", "early", spec)) == "impossible"
    site.do(commands.AddServer(NewServer("new", 0, pool="l40")))
    site.do(commands.SetPool("l40", PoolSettings(memory_gib=256)))
    assert site.refusal(commands.SetPool("l40", PoolSettings(4))) == "conflict"
    assert site.state.ledger.cluster.pool_of(4) == Pool("l40", 2, 400, memory_gib=256)
    assert [desired(site.state, server).accelerators for server in (3, 4)] == [8, 2]
    assert site.state.accelerators == 34 and site.submit(spec)


def test_pools_are_bounded(site: Driver) -> None:
    refusals = [site.refusal(commands.SetPool(f"p{n}", PoolSettings(1))) for n in range(MOST_POOLS)]
    assert refusals[-3:] == [None, "conflict", "conflict"]
