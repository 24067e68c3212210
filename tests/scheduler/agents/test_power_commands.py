"""Automatic fencing with power commands that lie or hang, on a clock of the test's own."""

import asyncio
from collections.abc import Callable
from unittest.mock import AsyncMock, Mock, patch

import pytest

from hocket.model.api import Problem
from hocket.model.cluster import Cluster
from hocket.model.spec import JobSpec
from hocket.scheduler.agents import fencing, power_inquiries
from hocket.scheduler.core.servers import survey
from hocket.scheduler.core.state import commands
from hocket.scheduler.core.state.server import Server
from hocket.site.power import Feeds, Power, limits_of
from hocket.site.programs import ProgramResult
from tests.scheduler.core.driver import Driver

ON, BROKEN, OFF, HANGS = 0, 1, 2, None
WITH_FEEDS = Power(("any",), feeds=Feeds(("any",)))


def leader(site: Driver, power: Power) -> fencing.Fencing:
    async def write(command: commands.Command) -> None:
        if isinstance(result := site.do(command), Problem):
            raise commands.Refused(result.code, result.message)

    tasks = Mock(create_task=asyncio.create_task)
    return fencing.Fencing(power, Mock(me=0, replicas=1), Mock(lasted_s=lambda _: 60), write, tasks)


def lead(
    site: Driver, status: Callable[[str], int | None], sweeps: int = 3, power: Power = WITH_FEEDS
) -> list[str]:
    """Returns the names that were asked about. `off` succeeds, and changes nothing."""
    asked = []

    async def run(_: Power, action: str, name: str) -> ProgramResult:
        asked.append(name)
        code = status(name) if action == "status" else 0
        return await asyncio.Future() if code is HANGS else ProgramResult(code, "")

    async def scene() -> None:
        it = leader(site, power)
        for sweep in range(sweeps):
            with patch.object(fencing, "now_s", Mock(return_value=20.0 * sweep)):
                it.sweep(site.state, leading=True)
                for _ in range(50):
                    await asyncio.sleep(0)

    with patch.object(Power, "_run", run):
        asyncio.run(scene())
    return asked


def with_silent(*numbers: int, cluster: Cluster | None = None) -> Driver:
    site = Driver(cluster or Cluster.regular(2, 2))
    site.run(JobSpec(("train",), 8 * len(numbers)), *numbers)
    site.do(commands.Detached(0, numbers))
    return site


@pytest.mark.parametrize(
    ("of_the_heard", "state", "counted"),
    [(ON, "fenced", 0), (BROKEN, "fenced", 1), (OFF, "silent", 0)],
)
def test_the_word_for_off_is_tested_for_a_lone_server_too(
    of_the_heard: int, state: str, counted: int
) -> None:
    """A fence agent that takes a server for off also succeeds in `off`, without doing anything."""
    site = with_silent(0)
    lead(site, lambda name: OFF if name == "server0" else of_the_heard)
    assert (site.state.servers[0].state, len(site.state.ledger.power_offs)) == (state, counted)


@pytest.mark.parametrize(("own", "state"), [(ON, "silent"), (BROKEN, "fenced"), (HANGS, "fenced")])
def test_a_feed_is_not_believed_against_a_servers_own_controller(own: int, state: str) -> None:
    site = with_silent(0, 1)
    with patch.object(power_inquiries, "CONTROLLER_S", 0 if own is HANGS else 600):
        lead(site, lambda name: {"rack0": OFF, "server0": BROKEN, "server1": own}.get(name, ON))
    assert [server.state for server in site.state.servers[:2]] == [state] * 2


def test_nor_when_an_operator_fences_the_rack() -> None:
    async def scene() -> None:
        await leader(Driver(), WITH_FEEDS).check_not_on({"server0": Server()}, "rack0")

    is_off = AsyncMock(side_effect=lambda name: name == "rack0")
    with patch.object(Power, "is_off", is_off), pytest.raises(commands.Refused, match="it is on"):
        asyncio.run(scene())


def test_a_crowd_is_asked_about_in_turns_that_leave_none_out() -> None:
    site, power = with_silent(*range(80), cluster=Cluster.regular(4, 20)), Power(("any",))
    assert len(lead(site, lambda _: ON, 1, power)) == power_inquiries.MOST_AT_ONCE
    assert len(set(lead(site, lambda _: ON, 2, power))) == 80


def test_the_silences_are_read_once_a_sweep_though_all_are_drained() -> None:
    site = with_silent(*range(20), cluster=Cluster.regular(4, 5))
    site.do(*(commands.Drain(number, "new switches") for number in range(20)))
    with patch.object(survey, "unexplained_silences", wraps=survey.unexplained_silences) as reads:
        lead(site, lambda _: ON, 1, Power(("any",), feeds=Feeds(("any",)), when_stalled=True))
    assert reads.call_count == 1


def test_a_large_sites_unrelated_faults_stay_within_the_limits() -> None:
    """100,000 servers have about 18 an hour, and three within two minutes are common."""
    assert limits_of(Power(("any",)), 10_000) == (2, 6)
    assert limits_of(Power(("any",)), 100_000) == (10, 50)
    assert limits_of(Power(("any",), most_at_once=1, most_an_hour=3), 100_000) == (1, 3)


def test_a_slow_word_for_off_is_kept_for_a_caller_who_seldom_asks_again():
    async def scene():
        inquiries = power_inquiries.PowerInquiries(Mock(create_task=asyncio.create_task))
        answer, servers = asyncio.Future(), {"gpu1": Server()}
        power = Mock(timeout_s=60, is_off=lambda _: answer)
        with patch.object(power_inquiries, "POWER_STATUS_S", 0):
            with pytest.raises(commands.Refused, match="yet to say"):
                await inquiries.check_none_on(power, servers, "")
            answer.set_result(True)
            await asyncio.gather(*asyncio.all_tasks() - {asyncio.current_task()})
            answer = asyncio.Future()
            with patch.object(power_inquiries, "now_s", return_value=fencing.now_s() + 60):
                await inquiries.check_none_on(power, servers, "")

    asyncio.run(scene())
