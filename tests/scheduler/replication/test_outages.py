"""A report that waited through an outage does not make a dead server look alive."""

import asyncio
from unittest.mock import MagicMock, Mock, patch

import pytest
from msgspec import Raw, msgpack
from msgspec.structs import replace

from hocket.model.bitmaps import Bitmap
from hocket.model.messages import Status, TaskStatus
from hocket.model.plan import Placement, Plan
from hocket.model.planning import Start
from hocket.model.spec import JobSpec
from hocket.scheduler.agents.relays import Relays
from hocket.scheduler.agents.sessions import Sessions
from hocket.scheduler.core.servers.in_bulk import digest_of
from hocket.scheduler.core.state import commands
from hocket.scheduler.core.state.commands import Command, Proposal
from hocket.scheduler.replica import Replica
from hocket.scheduler.replication.leadership import Leadership
from hocket.scheduler.replication.peers import Forward, Peers
from tests.scheduler.core.driver import FOUR_SERVERS, WHOLE, Driver

ALIVE = Status("boot", "boot", "host0", 9000)


def end_outage(site: Driver, *waiting: Command) -> None:
    async def first_entry() -> list[Raw]:
        leadership = Leadership(FOUR_SERVERS, Mock(), Mock(state=site.state), Mock(me=0), Mock())
        leadership._claimed_epoch = site.epoch
        proposals = [Raw(msgpack.encode(Proposal(1, command))) for command in waiting]
        leadership.receive(Forward(site.epoch, proposals))
        leadership._mark_all_servers_silent(commands.NO_DOWNTIME)
        return leadership._take_batch()

    site.do(*(msgpack.decode(raw, type=Proposal).command for raw in asyncio.run(first_entry())))


def test_an_agent_that_leaves_with_a_report_under_way_is_detached_behind_it() -> None:
    site, inbox = Driver(), list[Command]()
    site.do(commands.Detached(0, (0,)))

    def propose(command: Command, _: float) -> Mock:
        inbox.append(command)
        return Mock()

    async def connect_and_die() -> None:
        others = Mock(state=site.state, failure=""), Mock(propose=propose), Mock(), Mock(), Mock()
        sessions = Sessions(0, *others)
        session = sessions.open(0, Mock())
        assert session
        sessions.receive(session, ALIVE)
        await asyncio.sleep(0)
        assert inbox
        sessions.close(session)
        await asyncio.sleep(0)

    asyncio.run(connect_and_die())
    site.do(*inbox)
    assert site.state.servers[0].state == "silent"


@pytest.mark.parametrize(
    "report",
    [commands.Reported(0, 0, ALIVE), commands.Attached(0, Bitmap.of([0]), digest_of(["boot"]))],
)
def test_after_an_outage_no_earlier_report_lets_a_job_be_placed(report: Command) -> None:
    site = Driver()
    job = site.submit(JobSpec(("train",), 8))
    site.do(commands.Detached(0, (0,)))
    start = Start(job, Placement((0,), WHOLE), Plan(), None)
    end_outage(site, report, commands.Decided(site.state.ledger.generation, start))
    assert (site.state_of(job), site.state.silent) == ("queued", {0, 1, 2, 3})


def test_after_an_outage_no_earlier_report_lets_a_gang_start() -> None:
    site = Driver()
    site.place(job := site.submit(JobSpec(("train",), 16)), 0, 1)
    site.ready(job, 1)
    end_outage(site, commands.Reported(0, 0, replace(ALIVE, ready=(TaskStatus(job, 1),))))
    site.ready(job, 1)
    assert site.state.jobs[job].latest.standby


@pytest.mark.parametrize("is_the_same", [False, True])
def test_only_a_server_s_own_machine_disconnects_its_agent(
    monkeypatch: pytest.MonkeyPatch, is_the_same: bool
) -> None:
    for module in "sessions", "reporter":
        monkeypatch.setattr(f"hocket.scheduler.agents.{module}.now_s", lambda: 0.0)
    site = Driver()
    site.run(JobSpec(("train",), 8), 0)
    site.state.put_server(0, server := replace(site.state.servers[0], launch_table="table"))
    proposals, first, second = Mock(), Mock(), Mock()
    sessions = Sessions(0, Mock(state=site.state, failure=""), proposals, Mock(), Mock(), Mock())
    sessions.open(0, first)
    newcomer = sessions.open(0, second)
    assert newcomer and second.send.called and not first.close.called
    address = server.address if is_the_same else "elsewhere"
    sessions.receive(newcomer, Status("new", server.incarnation, address, 9000, launch_table="new"))
    assert (first.close.called, second.close.called) == (is_the_same, not is_the_same)
    assert proposals.propose.called == is_the_same and len(sessions) == 1


def test_the_servers_of_a_replica_that_has_left_the_site_become_silent() -> None:
    """The site had five replicas, and the first leader since was deposed before it said so."""
    site = Driver()
    site.do(commands.Reported(0, 4, ALIVE))
    replica = MagicMock(state=site.state, peers=Peers(0, 3, Mock()))
    with (
        patch("hocket.scheduler.replica.now_s"),
        patch(f"{Peers.__module__}.now_s", lambda: 0.0),
        patch(f"{Relays.__module__}.now_s", lambda: 0.0),
    ):
        replica.relays = Relays((), replica.peers, replica.sessions)
        replica._watchdog.overdue.return_value = []
        Replica._sweep(replica)
    assert 4 in replica._watchdog.overdue.call_args.args[1]
