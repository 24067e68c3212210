"""A server is switched off or fenced only on fresh grounds, and then gets no job."""

import asyncio
from unittest.mock import AsyncMock, Mock, patch

import pytest
from msgspec.structs import replace

from hocket.cli import doctor
from hocket.model.messages import Status
from hocket.scheduler import timeouts
from hocket.scheduler.agents import power_inquiries
from hocket.scheduler.core.state import commands
from hocket.scheduler.core.state.server import Server
from hocket.scheduler.replica import Replica
from hocket.scheduler.replication import peers
from hocket.site.power import Power, PowerFailed, load_power
from tests.scheduler.agents.test_power_commands import ON, lead, leader, with_silent
from tests.scheduler.core.driver import OK
from tests.scheduler.core.test_power_orders import order, rack_order, silence_racks, stall, wide_job
from tests.scheduler.served import Served


def test_a_fence_does_not_go_by_an_old_failure_of_the_power_command():
    async def scene():
        inquiries = power_inquiries.PowerInquiries(Mock(create_task=asyncio.create_task))
        answer, servers = asyncio.Future(), {"gpu1": Server()}
        power = Mock(timeout_s=60, is_off=lambda _: answer)
        with (
            patch.object(power_inquiries, "POWER_STATUS_S", 0),
            pytest.raises(commands.Refused, match="yet to say"),
        ):
            await inquiries.check_none_on(power, servers, "")
        answer.set_exception(PowerFailed("it timed out"))
        await asyncio.gather(*asyncio.all_tasks() - {asyncio.current_task()})
        power.is_off, loop = AsyncMock(return_value=False), asyncio.get_running_loop()
        with patch.object(loop, "time", return_value=loop.time() + 30):
            for _ in range(3):
                await asyncio.sleep(0)
            with pytest.raises(commands.Refused, match="says that it is on"):
                await inquiries.check_none_on(power, servers, "")

    asyncio.run(scene())


def test_a_server_that_returned_as_it_was_switched_off_takes_no_job():
    site = with_silent(0)

    async def switch_off(*_):
        site.do(commands.Reported(0, 0, Status("boot", "boot", "host0", 9000)))

    with patch.object(Power, "switch_off", switch_off):
        lead(site, lambda _: ON)
    assert site.state.servers[0].state == "unready"


@pytest.mark.parametrize(
    ("answers", "replica_unheard_s", "state"),
    [(True, 0, "silent"), (False, 3, "silent"), (False, 0, "fenced"), (False, 60, "fenced")],
)
def test_a_server_that_may_be_heard_is_not_switched_off(answers, replica_unheard_s, state):
    assert state_after_a_sweep(answers, replica_unheard_s) == state


def test_nor_is_one_that_would_refuse_the_leader_s_expired_credentials():
    assert state_after_a_sweep(False, 0, credentials_end_s=0) == "silent"


def state_after_a_sweep(answers, replica_unheard_s, credentials_end_s=1):
    site, others = with_silent(0), peers.Peers(0, 3, Mock())
    replica = Mock(peers=others, agent_answers=AsyncMock(return_value=answers))
    replica.clock, replica.credentials_end_s = float, credentials_end_s
    power = AsyncMock(silent_s=0, timeout_s=60, most_at_once=2, most_an_hour=6, of_racks=None)
    power.is_off.return_value = False

    async def scene():
        with patch.object(peers, "now_s", return_value=timeouts.now_s() + 30):
            others.greeted(1, Mock(date_s=0.0))
            peers.now_s.return_value += replica_unheard_s
            fencing = leader(site, power)
            fencing._may_be_heard = lambda server: Replica.may_be_heard(replica, server)
            fencing.sweep(site.state, leading=True)
            await asyncio.gather(*asyncio.all_tasks() - {asyncio.current_task()})

    asyncio.run(scene())
    return site.state.servers[0].state


def test_an_agent_s_call_is_no_failure_of_its_power_command():
    site, job = wide_job()
    silence_racks(site, 0)
    stall(site, job, *site.state.jobs[job].placement.servers[3:])
    site.do(commands.Unintelligible((0, 1, 2)))
    assert "has not failed" in rack_order(site, 0, 1, 2, is_off=False)


@pytest.mark.parametrize("code", [0, 1])
def test_a_rack_is_switched_off_once_its_job_has_crashed_everywhere_else(code):
    site, job = wide_job()
    silence_racks(site, 0)
    for server in site.state.jobs[job].placement.servers[3:]:
        site.report(server, job, replace(OK, code=code))
    assert order(site, 0, ground="stalled")  # it has its grace
    site.wait(11)
    assert bool(order(site, 0, ground="stalled")) == (code == 0)


def test_or_is_held_there_and_awaits_that_fence_to_warn_its_trainers():
    site, job = wide_job()
    silence_racks(site, 0)
    first, *others = site.state.jobs[job].placement.servers[3:]
    site.report(first, job, replace(OK, code=1))
    site.wait(11)
    assert order(site, 0, ground="stalled")
    for server in others:
        site.say(server, job, held=True)
    assert not order(site, 0, ground="stalled")


def test_tables_of_power_options_take_host_lists_and_must_name_servers(tmp_path):
    served = Served(tmp_path, replicas=1)
    with served:
        served.site.fencing_file.write_text(
            'command = ["true"]\nservers.server1.ip = "own"\n'
            'servers."server[0-1]".ip = "strip"\nservers.sever2.ip = "other"\n'
        )
        tables = load_power(served.site).servers
        assert (tables.get("server0"), tables["server1"]) == ({"ip": "strip"}, {"ip": "own"})
        assert "sever2" in str(list(doctor._fencing(served.site)))
