"""A starting replica's planner is briefed by another process, while the snapshot is loaded."""

import asyncio
from contextlib import asynccontextmanager
from unittest.mock import Mock

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from hocket.model.api import PoolSettings
from hocket.model.planning import Fact
from hocket.model.spec import JobSpec
from hocket.scheduler import timeouts
from hocket.scheduler.core.state import commands, snapshot
from hocket.scheduler.planning import briefer, driver, early_briefing, views
from hocket.scheduler.planning.columns import in_columns
from hocket.scheduler.planning.feed import Feed
from hocket.scheduler.planning.planner_host import PlannerHost
from hocket.scheduler.planning.planner_process import PlannerFailed
from hocket.scheduler.replication.log import ENTRIES_SPARED, Log
from hocket.store.layout import seal_chunk
from tests.scheduler.core.driver import OK, Driver
from tests.scheduler.generated.site import GeneratedSite
from tests.scheduler.invariants import loaded
from tests.scheduler.planning.knowledge import assert_knows, play
from tests.scheduler.served import Served
from tests.waiting import eventually

PATIENCE_S = 200.0


@pytest.fixture(autouse=True)
def viewed(monkeypatch) -> list[str]:
    """The jobs of which this process has made a view. Any snapshot is large enough."""

    def job_view(name, *arguments):
        names.append(name)
        return real(name, *arguments)

    real, names = views.job_view, []
    monkeypatch.setattr(views, "job_view", job_view)
    monkeypatch.setattr(early_briefing, "LEAST_BYTES", 0)
    return names


class Follower:
    """A follower's driver, which starts from the site's snapshot."""

    def __init__(self, site: Driver) -> None:
        self.site, self.host, self.briefings = site, PlannerHost("hocket"), 0
        self.is_loading = self.dies = False
        self.log = Mock(state=Driver().state, position=0)
        self.log.state.servers.clear()
        flows = Mock(take_all=list, take_news=list)
        self.planning = driver.Planning(self._play, self.log, Mock(leading=False), Mock(), flows)

    async def _play(self, round_):
        await asyncio.sleep(0)
        if self.dies and round_.facts:
            self.host, self.dies = PlannerHost("hocket"), False
            raise PlannerFailed("it died")
        self.briefings += bool(round_.cluster)
        return replace(play(self.host, round_), is_loading=self.is_loading)

    def load(self) -> None:
        self.site.state = loaded(snapshot.encode(self.site.state))
        self.log.state, self.log.position = self.site.state, self.site.state.ledger.position
        self.planning.changed(None)

    def applied(self) -> None:
        self.log.position = self.site.state.ledger.position
        self.planning.changed(self.site.state.changes)

    async def until_told(self) -> None:
        def is_told():
            return self.planning._is_briefed() and not self.planning._feed.is_behind

        assert await timeouts.until(is_told, PATIENCE_S)
        await asyncio.sleep(2 * timeouts.FOLLOWING_S)


@asynccontextmanager
async def starting(site, **settings):
    vars(follower := Follower(site)).update(settings)
    chunks = list(map(seal_chunk, snapshot.encode(site.state)))
    async with asyncio.TaskGroup() as tasks:
        running = tasks.create_task(follower.planning.run())
        await follower.planning.begin_early(site.state.ledger.position, chunks)
        process = follower.planning._early._process
        yield follower
        running.cancel()
    follower.planning.drop_early()
    await process.wait()


def busy_site(waiting: int = 3) -> Driver:
    site = Driver()
    site.run(JobSpec(("train",), 8, stoppable=True), 0)
    site.run(JobSpec(("sweep",), 8, borrow=True), 1)
    for _ in range(waiting):
        site.submit(JobSpec(("wait",), 8))
    return site


@pytest.mark.parametrize("waiting", [10, 100])
def test_the_replica_views_only_what_has_changed_since_the_snapshot(viewed, waiting):
    async def story():
        async with starting(site := busy_site(waiting)) as follower:
            viewed.clear()
            assert await timeouts.until(lambda: follower.briefings, PATIENCE_S)
            follower.load()
            site.report(0, "1", OK)
            follower.applied()
            new = site.submit(JobSpec(("new",), 8))
            follower.applied()
            await follower.until_told()
            assert set(viewed) == {"1", new} and follower.briefings == 1
            assert_knows(follower.host, site.state)

    asyncio.run(story())


def test_it_waits_for_a_planner_that_loads_more_slowly_than_the_state(viewed):
    async def story():
        async with starting(site := busy_site(), is_loading=True) as follower:
            viewed.clear()
            follower.load()
            site.epoch += 1
            site.do(commands.Cancel("3", "alice"))
            follower.applied()
            follower.is_loading = False
            await follower.until_told()
            assert set(viewed) == {"3"} and follower.briefings == 1
            assert_knows(follower.host, site.state)

    asyncio.run(story())


def another_snapshot(follower):
    follower.site.submit(JobSpec(("new",), 8))
    follower.load()


def test_a_snapshot_of_another_past_at_the_same_position_replaces_the_first(viewed):
    async def story():
        async with starting(busy_site()) as follower:
            assert await timeouts.until(lambda: follower.briefings, PATIENCE_S)
            follower.site = site = busy_site(2)
            site.submit(JobSpec(("other",), 16))
            chunks = list(map(seal_chunk, snapshot.encode(site.state)))
            assert site.state.ledger.position == follower.planning._early._position
            await follower.planning.begin_early(site.state.ledger.position, chunks)
            viewed.clear()
            follower.load()
            await follower.until_told()
            assert not viewed
            assert_knows(follower.host, site.state)

    asyncio.run(story())


def a_second_snapshot(follower):
    follower.load()
    another_snapshot(follower)


def a_new_setting(follower):
    follower.load()
    pool = follower.site.state.ledger.cluster.pools[0].name
    follower.site.do(commands.SetPool(pool, PoolSettings(memory_gib=80.0)))
    follower.applied()


def a_dead_briefer(follower):
    follower.planning._early._process.kill()
    follower.load()


def a_dead_planner(follower):
    follower.dies = True
    follower.load()


@pytest.mark.parametrize(
    "upset", [another_snapshot, a_second_snapshot, a_new_setting, a_dead_briefer, a_dead_planner]
)
def test_after_anything_unusual_the_planner_is_briefed_as_ever(viewed, upset):
    async def story():
        async with starting(site := busy_site()) as follower:
            viewed.clear()
            upset(follower)
            await follower.until_told()
            assert set(viewed) == set(site.state.jobs)
            assert_knows(follower.host, site.state)

    asyncio.run(story())


@pytest.mark.parametrize("seed", range(6))
def test_an_outline_gives_the_briefing_that_the_whole_state_does(seed):
    def check(site):
        if site.state.ledger.position % 10 == 0:
            chunks = list(snapshot.encode(site.state))
            cluster, *rounds, _ = (piece for _, piece in briefer.pieces(chunks))
            told = [fact for it in rounds for fact in msgpack.decode(it, type=list[Fact])]
            whole = loaded(chunks)
            due = msgpack.encode(list(filter(None, in_columns(Feed(whole).take(whole)))))
            assert told == msgpack.decode(due, type=list[Fact])
            assert cluster == msgpack.encode(whole.ledger.cluster)
            checked.append(len(whole.jobs))

    checked = []
    GeneratedSite(seed, check).play()
    assert any(checked)


def test_a_real_replica_starts_jobs_with_it(tmp_path, monkeypatch, caplog):
    monkeypatch.setattr("hocket.scheduler.replication.compaction.LEAST_LOG_BYTES", 1)
    caplog.set_level("INFO")
    with Served(tmp_path, 1) as served:
        job = served.client("alice").submit(JobSpec(("train",), 8)).job
        position = served.store.truth.ledger.position
        eventually(lambda: _saved(served) > position + ENTRIES_SPARED + 1)
    with served.again():
        eventually(lambda: "beside the loading" in caplog.text)
        served.agent(0)
        eventually(lambda: served.store.truth.jobs[job].is_placed)


def _saved(served) -> int:
    return asyncio.run(Log(served.store).manifest()).position
