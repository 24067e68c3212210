"""A start does not wait for what can be recomputed, such as the planner's compiled code."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager
from pathlib import Path
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from hocket.model.cluster import Cluster
from hocket.model.job import Profile
from hocket.model.plan import Plan, Turns
from hocket.model.planning import Replan, SiteView, Standing
from hocket.model.spec import JobSpec
from hocket.planner.warm import warm_up_the_stand_in
from hocket.scheduler import timeouts
from hocket.scheduler.core.state import snapshot
from hocket.scheduler.core.state.commands import Command
from hocket.scheduler.planning import driver, planner_process, views
from hocket.scheduler.planning.planner_host import PlannerHost
from hocket.scheduler.planning.planner_process import PlannerProcess, PlannerReply, Round
from tests.known_bugs import known_bug, the_bug
from tests.scheduler.core.driver import START_S, Driver
from tests.scheduler.invariants import loaded

PATIENCE_S = 200.0

# The real process, whose compiler is busy until a file appears.
SLOW_HOST = """
import pathlib, runpy, time
from numba.core.compiler_lock import global_compiler_lock
from hocket.planner import warm
from hocket.planner.code_cache import CodeCache

def warm_up():
    CodeCache(warm_up).load_overload((), None)
    with global_compiler_lock:
        while not pathlib.Path(__file__).with_name("compiled").exists():
            time.sleep(0.05)

warm.warm_up = warm_up
runpy.run_module("hocket.scheduler.planning.planner_host", run_name="__main__")
"""

# The real process, whose first try at loading meets an error that passes.
FAILING_HOST = """
import pathlib, runpy
from hocket.planner import warm
from hocket.scheduler import timeouts

def warm_up():
    if not (mark := pathlib.Path(__file__).with_name("failed")).exists():
        mark.touch()
        raise MemoryError

warm.warm_up, timeouts.LOAD_AGAIN_S = warm_up, 0.0
runpy.run_module("hocket.scheduler.planning.planner_host", run_name="__main__")
"""

# The real process, whose first try hangs in an import.
HANGING_HOST = """
import os, pathlib, runpy, signal

if not (mark := pathlib.Path(__file__).with_name("hung")).exists():
    mark.write_text(str(os.getpid()))
    signal.pause()
runpy.run_module("hocket.scheduler.planning.planner_host", run_name="__main__")
"""


class SlowPlanner:
    def __init__(self) -> None:
        self.is_loading, self.rounds, self._host = True, list[Round](), PlannerHost("hocket")

    async def play(self, round_: Round) -> PlannerReply:
        assert round_.plainly or not (round_.cluster and self.is_loading)
        self.rounds.append(round_)
        await asyncio.sleep(0)
        return replace(self._host.play(round_), is_loading=self.is_loading)


@asynccontextmanager
async def leading(
    site: Driver, play: Callable[[Round], Awaitable[PlannerReply]]
) -> AsyncIterator[driver.Planning]:
    def propose(command: Command, _: None) -> Awaitable[None]:
        site.do(command)
        planning.changed(site.state.changes)
        (done := asyncio.Future[None]()).set_result(None)
        return done

    follower, leadership = Mock(state=site.state), Mock(uptime_s=site.now_s)
    no_flows = Mock(take_all=list, take_news=list)
    planning = driver.Planning(play, follower, leadership, Mock(propose=propose), no_flows)
    async with asyncio.TaskGroup() as tasks:
        running = tasks.create_task(planning.run())
        planning.changed(None)
        yield planning
        running.cancel()


async def until(holds: Callable[[], object]) -> None:
    assert await timeouts.until(holds, PATIENCE_S)


@pytest.fixture
def impatient(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(driver, "LOADING_BORNE_S", 0.0)


@pytest.mark.timeout(300)
def test_no_job_waits_for_a_planner_that_has_to_compile(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(driver, "LOADING_BORNE_S", 2 * PATIENCE_S)
    (tmp_path / "slow_host.py").write_text(SLOW_HOST)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
    monkeypatch.setattr(planner_process, "HOST", "slow_host")
    site, planner = Driver(), PlannerProcess("hocket")
    job = site.submit(JobSpec(("train",)))
    borrower = site.submit(JobSpec(("train",), 16, borrow=True))

    async def lead() -> None:
        try:
            async with leading(site, planner.play) as planning:
                await until(lambda: site.state_of(job) == site.state_of(borrower) == "starting")
                site.submit(JobSpec(("train",), 24))
                planning.changed(site.state.changes)
                await until(lambda: site.state.jobs[borrower].stop_cause)
                assert planning.plainly
                (tmp_path / "compiled").touch()
                await until(lambda: not planning.plainly)
        finally:
            await planner.close()

    asyncio.run(lead())


def test_a_job_waits_for_the_load_well_under_the_15_s_that_a_start_may_take() -> None:
    warm_up_the_stand_in()
    site, planner = Driver(), SlowPlanner()
    job = site.submit(JobSpec(("train",)))

    async def lead() -> None:
        async with leading(site, planner.play):
            assert await timeouts.until(lambda: site.state_of(job) == "starting", 15.0)

    asyncio.run(lead())


@pytest.mark.timeout(300)
def test_a_planner_that_fails_to_load_is_started_again(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (tmp_path / "failing_host.py").write_text(FAILING_HOST)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
    monkeypatch.setattr(planner_process, "HOST", "failing_host")
    site, planner = Driver(), PlannerProcess("hocket")
    job = site.submit(JobSpec(("train",)))

    async def lead() -> None:
        try:
            async with leading(site, planner.play) as planning:
                await until(lambda: site.state_of(job) == "starting" and not planning.plainly)
        finally:
            await planner.close()

    asyncio.run(lead())
    assert (tmp_path / "failed").exists()


@pytest.mark.usefixtures("impatient")
def test_a_replica_that_has_lost_the_lead_does_not_say_that_best_fit_stands_in() -> None:
    site, planner = Driver(), SlowPlanner()
    site.submit(JobSpec(("train",)))

    async def lead() -> None:
        async with leading(site, planner.play) as planning:
            await until(lambda: planning.plainly)
            planning._leadership = Mock(leading=False)
            await until(lambda: not planning.plainly)

    asyncio.run(lead())


def test_an_ordinary_load_is_waited_for(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(driver, "LOADING_BORNE_S", 2 * PATIENCE_S)
    site, planner = Driver(), SlowPlanner()
    job = site.submit(JobSpec(("train",)))

    async def lead() -> None:
        async with leading(site, planner.play):
            await until(lambda: len(planner.rounds) > 5)
            planner.is_loading = False
            await until(lambda: site.state_of(job) == "starting")

    asyncio.run(lead())
    assert not any(each.plainly for each in planner.rounds)


@pytest.mark.usefixtures("impatient")
def test_the_stand_in_keeps_a_latest_start_and_the_plans_of_running_jobs() -> None:
    site, planner = Driver(), SlowPlanner()
    running = site.run(JobSpec(("train",), 16, time_limit_s=600), 0, 2)
    site.decide(Replan(running, Plan(Turns(500.0, 100.0, 50.0)), Profile(480, 0.3, 100)))
    first = site.submit(JobSpec(("train",), 32))
    site.decide(Standing(first, first_s=START_S - 60, latest_start_s=START_S + 700))
    long, brief = (site.submit(JobSpec(("train",), 8, time_limit_s=s)) for s in (9000, 60))
    before = [site.state.jobs[job] for job in (running, first)]

    async def lead() -> None:
        async with leading(site, planner.play):
            await until(lambda: site.state_of(brief) == "starting")

    asyncio.run(lead())
    assert site.state_of(long) == "queued"
    assert [site.state.jobs[job] for job in (running, first)] == before


@pytest.mark.usefixtures("impatient")
def test_jobs_that_it_started_take_turns_once_the_planner_has_loaded() -> None:
    site, planner = Driver(Cluster.regular(2, 2, spines=1, oversubscription=2)), SlowPlanner()
    spec = JobSpec(("train",), 16, declared=Profile(500.0, 0.45, 400.0))
    jobs = [
        site.submit(replace(spec, exclude=exclude))
        for exclude in ("server0,server2", "server1,server3")
    ]

    async def lead() -> None:
        async with leading(site, planner.play):
            await until(lambda: all(site.state_of(job) == "starting" for job in jobs))
            planner.is_loading = False
            await until(lambda: all(site.state.jobs[job].plan.turns for job in jobs))

    asyncio.run(lead())


@pytest.mark.usefixtures("impatient")
def test_so_do_they_under_the_next_leader() -> None:
    site, planner = Driver(Cluster.regular(2, 2, spines=1, oversubscription=2)), SlowPlanner()
    spec = JobSpec(("train",), 16, declared=Profile(500.0, 0.45, 400.0))
    jobs = [
        site.submit(replace(spec, exclude=exclude))
        for exclude in ("server0,server2", "server1,server3")
    ]

    async def lead() -> None:
        async with leading(site, planner.play):
            await until(lambda: all(site.state_of(job) == "starting" for job in jobs))
        site.state, site.epoch = loaded(snapshot.encode(site.state)), site.epoch + 1
        site.do()
        planner.is_loading, planner.rounds = False, []
        async with leading(site, planner.play):
            await until(lambda: sum(each.decide_at_s is not None for each in planner.rounds) > 2)

    asyncio.run(lead())
    assert all(site.state.jobs[job].plan.turns for job in jobs)
    assert views.stale_plans(site.state) == SiteView()


@pytest.mark.timeout(300)
def test_a_planner_that_hangs_in_its_imports_is_overtaken(tmp_path, monkeypatch) -> None:
    (tmp_path / "hanging_host.py").write_text(HANGING_HOST)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
    monkeypatch.setattr(planner_process, "HOST", "hanging_host")
    monkeypatch.setattr(planner_process, "FIRST_ROUND_S", 2 * PATIENCE_S)
    site, planner, mark = Driver(), PlannerProcess("best-fit"), tmp_path / "hung"
    job = site.submit(JobSpec(("train",)))

    async def lead() -> None:
        try:
            await planner.start()
            await until(lambda: mark.exists() and mark.read_text())
            async with leading(site, planner.play):
                await until(lambda: site.state_of(job) == "starting")
                await until(lambda: not Path("/proc", mark.read_text()).exists())
        finally:
            await planner.close()

    asyncio.run(lead())


@pytest.mark.slow
@known_bug("the stand-in is in that process")
def test_a_job_is_placed_even_while_the_planner_s_process_is_importing() -> None:
    site = Driver()
    job = site.submit(JobSpec(("train",)))

    async def never_answer(_: Round) -> PlannerReply:
        return await asyncio.Future[PlannerReply]()

    async def is_placed() -> bool:
        async with leading(site, never_answer):
            return await timeouts.until(lambda: site.state_of(job) == "starting", 15.0)

    with the_bug():
        assert asyncio.run(is_placed())
