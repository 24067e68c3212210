"""A report that waited through an outage does not make a dead server look alive."""

import asyncio
from contextlib import closing
from functools import partial
from unittest.mock import AsyncMock, MagicMock, Mock, patch

import pytest
from msgspec import Raw, msgpack
from msgspec.structs import replace

from hocket.model.bitmaps import Bitmap
from hocket.model.messages import Status, TaskStatus
from hocket.model.plan import Placement, Plan
from hocket.model.planning import Start
from hocket.model.relays import FIRST_RELAY
from hocket.model.spec import JobSpec
from hocket.scheduler.agents.relay_messages import Roll
from hocket.scheduler.agents.relays import Relays
from hocket.scheduler.agents.roll_call import RollCall
from hocket.scheduler.agents.sessions import Sessions
from hocket.scheduler.core.servers.in_bulk import digest_of
from hocket.scheduler.core.state import commands
from hocket.scheduler.core.state.commands import Command, Proposal
from hocket.scheduler.core.state.times import Downtime
from hocket.scheduler.replica import Replica
from hocket.scheduler.replication.leadership import Leadership
from hocket.scheduler.replication.log import Log
from hocket.scheduler.replication.peers import Forward, Peers
from hocket.scheduler.timeouts import ROLL_CALL_S
from hocket.store.gateway import OutcomeUnknown
from tests.scheduler.core.driver import FOUR_SERVERS, WHOLE, Driver
from tests.scheduler.planning.test_warm_followers import Site
from tests.scheduler.simulation.world import World

ALIVE = Status("boot", "boot", "host0", 9000)
OUTAGE = Downtime(60.0, 50.0)


def leader_of(site: Driver, links=None) -> Leadership:
    leadership = Leadership(FOUR_SERVERS, Mock(), Mock(state=site.state), Mock(me=0), Mock())
    leadership._claimed_epoch = site.epoch
    leadership.outage.call_the_roll = partial(RollCall, links)
    return leadership


def begin(leadership: Leadership, site: Driver, *waiting: Command) -> None:
    """All replicas have restarted, and the log has the first leader's election."""
    site.epoch = leadership._claimed_epoch = site.epoch + 1
    site.clock_error_s += OUTAGE.missed_s
    site.wait(OUTAGE.lasted_s - OUTAGE.missed_s)
    take_over(leadership, site, *waiting)


def take_over(leadership: Leadership, site: Driver, *waiting: Command) -> None:
    leadership.receive(
        Forward(site.epoch, [Raw(msgpack.encode(Proposal(1, it))) for it in waiting])
    )
    leadership.outage.notice(site.state, leadership._inbox)


def append_all(leadership: Leadership, site: Driver) -> None:
    while batch := leadership._take_batch():
        site.do(*(msgpack.decode(raw, type=Proposal).command for raw in batch))


def end_outage(site: Driver, *waiting: Command) -> None:
    async def lead() -> None:
        begin(leadership := leader_of(site), site, *waiting)
        append_all(leadership, site)
        assert not leadership._inbox

    asyncio.run(lead())


@pytest.mark.parametrize("is_deposed", [False, True])
def test_after_an_outage_jobs_wait_for_the_relays_and_go_only_where_they_vouch(is_deposed) -> None:
    """Relay 0 has lost server 1. Relay 1 only repeats an old answer. Server 3 has no relay."""
    site = Driver()
    for server, relay in (0, 0), (1, 0), (2, 1):
        status = replace(ALIVE, address=f"host{server}")
        site.do(commands.Reported(server, FIRST_RELAY + relay, status))
    jobs = [site.submit(JobSpec(("train",), 8)) for _ in range(4)]
    starts = [Start(job, Placement((n,), WHOLE), Plan(), None) for n, job in enumerate(jobs)]
    decided = [commands.Decided(site.state.ledger.generation + 1, start) for start in starts]
    links = {0: Mock(roll=None), 1: Mock(roll=Roll(-1.0, Bitmap.of([2])))}

    async def lead() -> None:
        (loop := asyncio.get_running_loop()).time = lambda: 0.0
        begin(leadership := leader_of(site, links), site, *decided)
        append_all(leadership, site)
        if is_deposed:
            take_over(leadership := leader_of(site, links), site, *decided)
            append_all(leadership, site)
        links[0].roll = Roll(links[0].put.call_args.args[0].asked_s, Bitmap.of([0, 2, 3]))
        append_all(leadership, site)
        assert not any(site.busy_slots) and site.state.silent == {3}
        loop.time = lambda: ROLL_CALL_S
        append_all(leadership, site)

    asyncio.run(lead())
    assert site.busy_slots == [8, 0, 0, 0] and site.state.silent == {1, 2, 3}
    assert {site.state.servers[n].found_silent_after for n in (1, 2, 3)} == {OUTAGE}


@pytest.mark.parametrize("relays", [0, 2])
def test_only_marks_that_a_next_leader_would_repeat_are_split(monkeypatch, relays: int) -> None:
    monkeypatch.setattr("hocket.scheduler.replication.leadership.MARKS_BYTES", 1)
    site = Driver()
    for server in range(4):
        holder = FIRST_RELAY + server if server < relays else server % 2
        site.do(commands.Reported(server, holder, replace(ALIVE, address=f"host{server}")))

    async def lead() -> list[int]:
        (loop := asyncio.get_running_loop()).time = lambda: 0.0
        begin(leadership := leader_of(site, {}), site)
        silent = []
        for now_s in 0.0, ROLL_CALL_S:
            loop.time = partial(float, now_s)
            while batch := leadership._take_batch():
                site.do(*(msgpack.decode(raw, type=Proposal).command for raw in batch))
                silent.append(len(site.state.silent))
                assert silent[-1] == 4 or site.state.ledger.roll_due_after
        return silent

    assert asyncio.run(lead()) == ([2, 3, 4, 4] if relays else [4, 4])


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
    end_outage(site, report, commands.Decided(site.state.ledger.generation + 1, start))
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


def test_a_second_leader_knows_of_an_outage_though_the_first_only_won_its_election() -> None:
    async def lead() -> None:
        begin(leader_of(site), site)
        site.epoch += 1
        site.wait(1)
        take_over(second := leader_of(site), site)
        append_all(second, site)

    site = Driver()
    asyncio.run(lead())
    assert [it.found_silent_after for it in site.state.servers] == [OUTAGE] * 4
    assert site.state.ledger.roll_due_after is None


@pytest.mark.parametrize(
    ("counted_s", "missed_s", "is_elected", "outage"),
    [
        (4.5, 0.0, False, None),  # as when the store loses every answer, while entries get in
        (4.5, 0.0, True, None),
        (0.1, 3600.0, False, None),  # the leader's clock has stepped
        (14.0, 0.0, False, Downtime(14.0)),
        (14.0, -3600.0, True, Downtime(14.0)),
        (1.0, 13.0, True, Downtime(14.0, 13.0)),  # the new leader read the last entry late
    ],
)
def test_an_outage_is_a_gap_between_two_entries(counted_s, missed_s, is_elected, outage) -> None:
    site = Driver()
    site.epoch += is_elected
    site.clock_error_s += missed_s
    site.wait(counted_s)
    assert site.state.ledger.roll_due_after == outage


def test_nothing_that_waited_goes_into_the_entry_that_shows_an_outage() -> None:
    async def lead() -> None:
        leader = leader_of(site)
        leader._log_follower.configure_mock(spare_bytes=1, divergence="", failure="")
        leader._commit = commit
        take_over(leader, site, commands.Reported(0, 0, ALIVE))
        for gap_s in 20.0, 1.0:
            with patch.object(Leadership, "uptime_s", site.state.ledger.uptime_s + gap_s):
                await leader._lead()

    site, commit = Driver(), AsyncMock()
    asyncio.run(lead())
    assert [len(call.args[1]) for call in commit.call_args_list] == [0, 1]


def test_a_store_that_loses_every_answer_is_no_outage_while_entries_get_in(monkeypatch) -> None:
    """Or each entry would begin a roll call anew, and no request would ever be appended."""
    honest, outages, waits_s = Log.append, set(), {"before": 0.0}

    async def append(*given) -> bool:
        await asyncio.sleep(waits_s["before"])
        await honest(*given)
        await asyncio.sleep(2.0)
        raise OutcomeUnknown("the answer was lost")

    with closing(World(seed=0)) as world:
        site = Site(world)
        world.checks.on_applied = lambda *_: outages.add(site.state.ledger.roll_due_after)
        monkeypatch.setattr(Log, "append", append)
        site.wait(5.0)
        site.submit("key", 8)
        site.wait(15.0)
        assert outages == {None} and "1" in site.state.jobs
        waits_s["before"] = 12.0
        site.wait(5.0)
        waits_s["before"] = 0.0
        site.wait(20.0)
        assert outages - {None}
