"""An operator's fence is refused whenever anything that a replica can ask says that it is wrong."""

import asyncio
import socket
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import cast
from unittest.mock import AsyncMock, Mock, patch

import pytest

from hocket.agent.timeouts import LAST_LOOK_S, LONGEST_ANSWER_S, LONGEST_RETRY_S
from hocket.client import Refused
from hocket.model import api, messages, routes
from hocket.model.cluster import Cluster
from hocket.model.messages import PING_EVERY_S, Desired, LogChunk, Ping, ReadLog, Status
from hocket.model.spec import JobSpec
from hocket.scheduler import timeouts
from hocket.scheduler.agents import power_inquiries, sessions
from hocket.scheduler.agents.fencing import Fencing
from hocket.scheduler.agents.silences import Silences
from hocket.scheduler.api import site as site_routes
from hocket.scheduler.core.servers.watchdog import PATIENCE_S
from hocket.scheduler.core.state import commands
from hocket.scheduler.core.state.server import DEAD_REPLICA, PowerOrder, Server
from hocket.scheduler.replication.peers import Greeting, Peers, RackFindings
from hocket.site.config import ReplicaAddress, Site
from hocket.site.identity import Identity
from hocket.site.power import Power, PowerFailed
from tests.scheduler.core.driver import Driver
from tests.scheduler.served import Served, request
from tests.waiting import DEADLINE_S, eventually

ADMIN = Identity("operator", "admin")
FENCE = routes.FENCE.path.format(server=0)
UNACCOUNTED = Status("next", "boot", "host0", 9000, problem="job 1 runs here", incomplete=True)


def test_every_replica_is_asked_for_an_agent_that_cannot_register(
    served: Served, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(timeouts, "PROBE_S", 1e6)
    served.agent(0, replica=1).hang_up()
    eventually(lambda: served.client().servers()[0].state == "silent")
    agent = served.agent(0, replica=1, registers=False)
    eventually(lambda: served.client().servers()[0].reason)
    with ThreadPoolExecutor() as pool:
        asked = pool.submit(lambda: agent.expect(ReadLog))
        answer = pool.submit(request, served.http(ADMIN, 0), "POST", FENCE)
        eventually(lambda: asked.done() or answer.done())
        if asked.done():
            agent.send(LogChunk(asked.result().request, 0, b"", 0, missing=True))
        else:
            agent.send(Status("next", "", "", 0))  # at which the replica hangs up
    assert answer.result()[0] == 409


def test_a_silence_begins_anew_while_such_an_agent_is_heard() -> None:
    """So a replica that cannot ask the agent's own learns of it from the log."""
    site = Driver()
    site.run(JobSpec(("train",), 8), 0)
    site.do(commands.Detached(0, (0,)), commands.Reported(0, 0, UNACCOUNTED))
    proposals = Mock(propose=lambda command, _: site.do(command) or Mock())
    connected = sessions.Sessions(0, Mock(state=site.state), proposals, Mock(), Mock(), Mock())
    with patch.object(sessions, "now_s", lambda: site.now_s):
        session = connected.open(0, Mock())
        assert session
        connected.receive(session, UNACCOUNTED)
        for _ in range(5):
            site.wait(messages.PING_EVERY_S)
            connected.receive(session, Ping(0.0))
            connected.sweep()
        assert site.state.servers[0].silent_since_s == (last_heard_s := site.now_s)
        site.wait(messages.PING_EVERY_S)
        connected.sweep()
    assert site.state.servers[0].silent_since_s == last_heard_s


@contextmanager
def with_power_command(folder: Path, script: str) -> Iterator[Served]:
    """A site whose server 0 is silent, and holds a job."""
    served = Served(folder, replicas=1)
    write_fencing(served.site, script)
    with patch.object(site_routes, "RECONNECTING_S", 0.1), served:
        agent = served.agent(0)
        served.client("alice").submit(JobSpec(("train",)))
        agent.expect(Desired, lambda desired: desired.launches)
        agent.hang_up()
        eventually(lambda: served.client().servers()[0].state == "silent")
        yield served


def write_fencing(site: Site, script: str) -> None:
    site.fencing_file.write_text(f"command = ['sh', '-c', '{script}']\nsilent_s = 3600\n")


def verdict(served: Served) -> tuple[int, bytes]:
    def settled() -> tuple[int, bytes] | None:
        answer = request(served.http(ADMIN), "POST", FENCE)
        return answer if answer[0] in (200, 409) else None

    return eventually(settled)


@pytest.mark.parametrize("pause_s", [0, 3])
def test_a_server_is_not_fenced_while_its_power_command_says_that_it_is_on(
    tmp_path: Path, pause_s: int
) -> None:
    (status := tmp_path / "status").write_text("0")
    script = f"sleep {pause_s}; exit $(cat {status})"
    with with_power_command(tmp_path / "site", script) as served:
        code, body = verdict(served)
        assert (code, b"power command says that it is on" in body) == (409, True)
        status.write_text("2")
        assert verdict(served)[0] == 200


def test_a_rack_is_fenced_whole_or_not_at_all_and_its_servers_are_asked_at_once(
    tmp_path: Path,
) -> None:
    """Each status waits until both have been asked."""
    (on := tmp_path / "on").touch()
    both = f"until [ $(ls {tmp_path}/asked | wc -l) = 2 ]; do sleep 0.01; done"
    script = f"read name; touch {tmp_path}/asked/$name; {both}; grep -q $name {on} || exit 2"
    (tmp_path / "asked").mkdir()
    with with_power_command(tmp_path / "site", script) as served:
        admin, rack = served.client(), api.Fences(rack=0)
        on.write_text("nodename=server1")
        with pytest.raises(Refused, match="server1 is not fenced"):
            admin.call(routes.FENCE_ALL, rack)
        assert admin.servers()[0].state == "silent"
        on.write_text("")
        assert "server0 and server1 are fenced" in admin.call(routes.FENCE_ALL, rack).message
        assert [each.state == "fenced" for each in admin.servers()] == [True, True, False, False]
        for wrong in api.Fences(rack=9), api.Fences(servers=("server2", "gpu")), api.Fences():
            with pytest.raises(Refused, match=r"there is no|name some"):
                admin.call(routes.FENCE_ALL, wrong)


def test_a_silent_pod_is_not_judged_server_by_server_and_holds_up_no_operator() -> None:
    site, asked = Driver(Cluster.regular(4, 20)), []
    site.run(JobSpec(("train",), 8 * 80), *range(80))
    site.do(commands.Detached(0, tuple(range(80))))

    class Mute(Power, frozen=True):
        async def is_off(self, server: str) -> bool:
            asked.append(server)
            return server == "spare" or await asyncio.Future()

    async def scene() -> None:
        tasks, silences = Mock(create_task=asyncio.create_task), Mock(lasted_s=lambda _: 60)
        fencing = Fencing(Mute(("any",)), Mock(me=0), silences, AsyncMock(), tasks)
        with patch("hocket.scheduler.agents.fencing._ground", side_effect=AssertionError):
            fencing.sweep(site.state, leading=True)
            await fencing.check_not_on({"spare": Server()})

    asyncio.run(scene())
    assert len(asked) == power_inquiries.MOST_AT_ONCE + 1


def test_the_operators_word_stands_if_the_power_command_fails(tmp_path: Path) -> None:
    with with_power_command(tmp_path, "exit 1") as served:
        assert verdict(served)[0] == 200


@pytest.mark.parametrize(("failed_before", "orders_left"), [(False, 0), (True, 1)])
def test_a_power_order_ends_with_its_command_unless_an_earlier_one_may_still_act(
    failed_before: bool, orders_left: int
) -> None:
    """Or a replica that died in the next minute would keep the repaired server out of use."""
    site = Driver()
    site.run(JobSpec(("train",), 8), 0)
    site.do(commands.Detached(0, (0,)))
    power = AsyncMock(silent_s=0, timeout_s=60, most_at_once=2, most_an_hour=6, of_racks=None)
    power.is_off.return_value = False
    power.switch_off.side_effect = [*[PowerFailed("it timed out")] * failed_before, None]

    async def sweep() -> None:
        async with asyncio.TaskGroup() as tasks:
            peers, silences = Mock(me=0, replicas=3), Mock(lasted_s=lambda _: 60)
            fencing = Fencing(power, peers, silences, AsyncMock(side_effect=site.do), tasks)
            fencing.sweep(site.state, leading=True)

    for _ in range(1 + failed_before):
        asyncio.run(sweep())
    server = site.state.servers[0]
    assert (server.state, len(server.power_orders)) == ("fenced", orders_left)


def test_a_repaired_server_takes_jobs_though_the_replica_that_switched_it_off_is_dead() -> None:
    """But only on an operator's word, and once a command that it left has had its time."""
    site = Driver()
    site.run(JobSpec(("train",), 8), 0)
    site.do(commands.Detached(0, (0,)))
    dead = site.state.servers[0]
    site.do(commands.OrderPowerOff(0, dead.incarnation, dead.silent_since_s, 1, 2, 6))
    site.fence(0)
    site.report(0, boot="next", replaces=site.state.servers[0].incarnation)

    async def lead_at(*times_s: float) -> None:
        for now_s in times_s:
            async with asyncio.TaskGroup() as tasks:
                fencing._tasks = tasks
                with patch("hocket.scheduler.agents.fencing.now_s", Mock(return_value=now_s)):
                    fencing.sweep(site.state, leading=True)

    power, peers = AsyncMock(silent_s=30, timeout_s=60), Mock(me=0, replicas=3)
    fencing = Fencing(power, peers, Mock(), AsyncMock(side_effect=site.do), Mock())
    asyncio.run(lead_at(0, 86_400, 86_401))
    [order] = site.state.servers[0].power_orders
    assert site.refusal(commands.AbandonPowerOrder(0, PowerOrder(1, 0))) == "conflict"
    site.do(commands.AbandonPowerOrder(0, order))
    states = []
    for now_s in 90_000, 90_060, 90_061:
        asyncio.run(lead_at(now_s))
        states.append(site.state.servers[0].state)
    assert states == ["unready", "unready", "up"]


@pytest.mark.parametrize("replica_is", ["heard", "paused", "long paused", "dead", "another"])
def test_a_server_is_not_reclaimed_from_a_replica_that_shows_any_life(replica_is: str) -> None:
    site = Driver()
    site.run(JobSpec(("train",), 8), 0)
    site.do(commands.Detached(0, (0,)))
    silent = site.state.servers[0]
    site.do(commands.OrderPowerOff(0, silent.incarnation, silent.silent_since_s, 1, 2, 6))
    with (
        socket.socket() as port,
        socket.socket() as api_port,
        patch.object(site_routes, "POWER_STATUS_S", DEADLINE_S),
    ):
        port.bind(("127.0.0.1", 0))
        api_port.bind(("127.0.0.1", 0))
        if replica_is == "paused":
            port.listen()
        if replica_is == "long paused":  # the other replicas' calls have filled that port's queue
            api_port.listen()
        call = Mock(server=AsyncMock(return_value=0), change=AsyncMock(side_effect=site.do))
        call.input = api.Reclaim(2 if replica_is == "another" else 1)
        call.replica = Mock(state=site.state, peers=Mock(reaches=lambda _: replica_is == "heard"))
        ports = {"peer_port": port.getsockname()[1], "api_port": api_port.getsockname()[1]}
        call.services.addresses = [ReplicaAddress("127.0.0.1", **ports)] * 3

        async def reclaim() -> None:
            with suppress(commands.Refused):
                await site_routes.reclaim(call)

        asyncio.run(reclaim())
    [order] = site.state.servers[0].power_orders
    assert order.replica == (DEAD_REPLICA if replica_is == "dead" else 1)


def test_the_most_patient_agent_leaves_a_paused_replica_before_it_could_be_fenced() -> None:
    leaves_s = PING_EVERY_S + LONGEST_ANSWER_S + LAST_LOOK_S + LONGEST_RETRY_S
    marked_s = timeouts.PEER_SILENT_S - timeouts.HEARTBEAT_S + PATIENCE_S[commands.Detached]
    assert leaves_s < marked_s + timeouts.RECONNECTING_S


def test_a_replica_that_lacks_the_others_power_command_fences_nothing() -> None:
    async def scene() -> None:
        mine = Peers(0, 3, lambda *_: None)
        theirs = Peers(1, 3, lambda to, said: mine.greeted(1, cast(Greeting, said)))
        theirs.greeted(0, Greeting(0, (), (), {}))
        async with asyncio.TaskGroup() as tasks:
            fencing = Fencing(None, mine, Silences(), AsyncMock(), tasks)
            theirs.greet(0, {}, RackFindings(), True)
            await fencing.check_not_on({"gpu1": Server()})
            theirs.switches_off = True
            theirs.greet(0, {}, RackFindings(), True)
            with pytest.raises(commands.Refused, match="of replica 1"):
                await fencing.check_not_on({"gpu1": Server()})

    asyncio.run(scene())


@pytest.mark.parametrize("me", [0, 1])
def test_a_silent_server_is_not_said_to_be_switched_off_by_a_leader_that_cannot(me: int) -> None:
    site = Driver()
    site.run(JobSpec(("train",), 8), 0)
    site.do(commands.Detached(0, (0,)))
    site.state.ledger.leader = 0

    async def outlook() -> str:
        peers = Peers(me, 3, Mock())
        peers.switches_off = me == 1
        peers.greeted(1 - me, Greeting(0, (me,), (), {}, switches_off=me == 0))
        power = AsyncMock(silent_s=30, most_at_once=2, most_an_hour=6) if me else None
        return Fencing(power, peers, Silences(), AsyncMock(), Mock()).outlook(site.state, 0)

    assert "replica 0 leads, and has no fencing.toml" in asyncio.run(outlook())
