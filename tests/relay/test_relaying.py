"""A relay and replicas' ends of its links, joined in memory, on a clock that the test moves."""

import asyncio
import random
from collections import Counter
from unittest import TestCase
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from hocket.model.formats import AGENT_PROTOCOL
from hocket.model.frames import FrameReader, frame
from hocket.model.job import Outflows, Report
from hocket.model.messages import (
    AGENT_SILENT_S,
    TO_AGENT,
    BulkySpec,
    Desired,
    DoorFound,
    Exit,
    Flows,
    Homeless,
    Measurement,
    NewEpoch,
    PeerList,
    Ping,
    Pong,
    Status,
    TaskStatus,
    Telemetry,
)
from hocket.model.peer_lists import PeerListReceiver
from hocket.model.relays import FIRST_RELAY, RelayAddress, relays_of
from hocket.model.spec import JobSpec
from hocket.relay.callers import MOST_HANDSHAKES, Doorway, FromAnAgent
from hocket.relay.relay import Relay
from hocket.scheduler import timeouts
from hocket.scheduler.agents import relay_messages
from hocket.scheduler.agents.relay_messages import LISTS_KEPT, RecentLists
from hocket.scheduler.agents.relays import Relays
from hocket.scheduler.agents.roll_call import RollCall
from hocket.scheduler.agents.sessions import Sessions
from hocket.scheduler.core.attempts import departures
from hocket.scheduler.core.state import commands
from hocket.scheduler.replication.peers import Peers
from hocket.scheduler.telemetry.loops import LoopTelemetry
from hocket.scheduler.telemetry.summaries import Summaries
from hocket.scheduler.telemetry.uses import JobUses
from hocket.scheduler.transport.relay_link import RelayLink
from hocket.site.identity import Credential, Identity
from tests.scheduler.core.driver import Driver

STEP_S = 0.05


class Wire(asyncio.Transport):
    """What is written waits until the test carries it."""

    def __init__(self, other: Identity) -> None:
        super().__init__({"credential": Credential(other, 0, 0)})
        self.data, self.closed = b"", False

    def write(self, data):
        self.data += data

    def take(self):
        data, self.data = self.data, b""
        return data

    def abort(self):
        self.closed = True

    def is_closing(self):
        return self.closed

    def get_write_buffer_size(self):
        return 0


class Host:
    def __init__(self, relay, server, status=None):
        self.status = status or Status("boot", "boot", f"host{server}", 9000)
        self.pings, self.heard, self.has_another_door = True, [], False
        self.wire, self.end = Wire(Identity.server(server)), FromAnAgent(relay)
        self.reader, self.lists = FrameReader(TO_AGENT, 2**20), PeerListReceiver()
        self.end.connection_made(self.wire)
        self.say(self.status)

    def say(self, message):
        self.end.data_received(frame(message, AGENT_PROTOCOL))

    def got(self, kind):
        self.heard += self.lists.join(self.reader.feed(self.wire.take()))
        return [message for message in self.heard if isinstance(message, kind)]


class Home:
    def __init__(self, scene, number, site):
        self.paused, self.commands, self.revoked = False, [], set()

        def propose(command, _):
            self.commands.append(command)
            result = scene.loop.create_future()
            scene.loop.call_soon(lambda: result.set_result(scene.do(command)))
            return result

        follower, peers = Mock(state=site.state, failure=""), Peers(number, 3, Mock())
        self.telemetry = LoopTelemetry(follower, Mock())
        self.uses = JobUses(follower, self.telemetry.looping)
        self.summaries = Summaries(follower, peers, self.telemetry, self.uses)
        self.collectors = self.summaries.collectors
        self.sessions = Sessions(
            number, follower, Mock(propose=propose), self.telemetry, Mock(), float
        )
        self.relays = Relays([RelayAddress("here", last_server=2)], peers, self.sessions)
        self.state, self.ready, self.clock = site.state, True, float
        self.authenticator = Mock(revocations_learned=0, secret_for=lambda *_: b"secret")
        self.authenticator.admits = lambda credential, _: credential.identity not in self.revoked
        self.link, self.uplink = RelayLink(self, self.authenticator), scene.relay.new_link(number)
        self.down, self.up = Wire(Identity.relay(0)), Wire(Identity.replica(number))
        self.link.connection_made(self.down)
        self.uplink.connection_made(self.up)

    def step(self):
        if self.uplink.is_dead() or self.down.closed:
            self.uplink.close()
        if self.paused:
            return
        if self.up.closed:
            self.link.connection_lost(None)
        self.link.data_received(self.up.take())
        self.relays.tend(self.ready)
        self.sessions.sweep()
        self.collectors.poll(None)
        self.uplink.data_received(self.down.take())


class Scene:
    def __init__(self):
        self.loop, self.steps = asyncio.get_running_loop(), 0
        self.loop.time = lambda: 1000 + self.steps * STEP_S
        self.site, self.relay = Driver(), Relay(0, relays=1, replicas=3)
        self.homes, self.hosts = [Home(self, n, self.site) for n in range(2)], []
        self.running = asyncio.create_task(self.relay.run())

    def do(self, command):
        self.site.do(command)
        for home in self.homes:
            home.sessions.changed(self.site.state.changes)

    def changed(self):
        for home in self.homes:
            home.sessions.changed(None)

    def holders(self):
        return [server.replica for server in self.site.state.servers[:3]]

    async def wait(self, seconds):
        for _ in range(round(seconds / STEP_S)):
            self.steps += 1
            for host in self.hosts:
                if host.pings and self.steps % 40 == 0:
                    host.say(Ping(self.loop.time(), 0.0))
                if host.has_another_door and Homeless(is_scout=True) in host.got(Homeless):
                    host.say(DoorFound())
            for home in self.homes:
                home.step()
            for _ in range(3):
                await asyncio.sleep(0)


def in_a_scene(story):
    async def play():
        scene = Scene()
        await scene.wait(0.5)
        scene.hosts += [Host(scene.relay, server) for server in range(3)]
        await scene.wait(5)
        assert scene.holders() == [FIRST_RELAY] * 3
        scene.homes[0].commands.clear()
        await story(scene)
        assert not scene.running.done()

    return lambda: asyncio.run(play())


@in_a_scene
async def test_a_new_home_costs_no_connection_and_no_entry(scene):
    scene.homes[0].link.close()
    scene.site.state.ledger.epoch += 1
    await scene.wait(10)
    assert len(scene.homes[1].sessions) == 3
    assert scene.homes[0].commands == scene.homes[1].commands == []
    for host in scene.hosts:
        assert not host.wire.closed
        assert host.got(NewEpoch) == [NewEpoch(scene.site.state.ledger.epoch)]
        assert host.got(Pong)[-1].epoch == scene.site.state.ledger.epoch


@pytest.mark.parametrize("ends", [True, False])
def test_a_relay_does_not_move_back_during_a_wide_start_unless_that_never_ends(ends, monkeypatch):
    monkeypatch.setattr(timeouts, "RELAY_PUT_OFF_S", 2 * timeouts.RELAY_CALM_S)
    monkeypatch.setattr(departures, "WIDE_START", 2)

    @in_a_scene
    async def story(scene):
        scene.homes[0].link.close()
        await scene.wait(5)
        scene.site.place(job := scene.site.submit(JobSpec(("train",), 16)), 0, 1)
        scene.homes[0] = back = Home(scene, 0, scene.site)
        await scene.wait(timeouts.RELAY_CALM_S + 5)
        assert (len(back.sessions), len(scene.homes[1].sessions)) == (0, 3)
        if ends:
            for number in 0, 1:
                scene.hosts[number].say(
                    replace(scene.hosts[number].status, tasks=(TaskStatus(job, 1),))
                )
        await scene.wait(10 if ends else timeouts.RELAY_CALM_S)
        assert len(back.sessions) == 3

    story()


@in_a_scene
async def test_an_exit_that_a_paused_home_has_swallowed_reaches_the_next(scene):
    job, host = scene.site.run(JobSpec(("true",), 8), 0), scene.hosts[0]
    scene.homes[0].paused = True
    host.say(replace(host.status, tasks=(TaskStatus(job, 1, Exit("exited", 0)),)))
    await scene.wait(timeouts.OUT_OF_TOUCH_S)
    assert scene.site.state.jobs[job].state == "succeeded"
    scene.homes[0].paused = False
    await scene.wait(2)
    assert scene.holders() == [FIRST_RELAY] * 3 and not host.wire.closed


@in_a_scene
async def test_a_replica_that_is_behind_is_no_home_until_it_has_caught_up(scene):
    for home in scene.homes:
        home.link.close()
    scene.homes.append(behind := Home(scene, 2, Driver()))
    await scene.wait(3)
    assert not behind.link.is_home
    behind.state.ledger.position = scene.site.state.ledger.position
    await scene.wait(0.5)
    assert behind.link.is_home


@in_a_scene
async def test_a_server_that_dies_as_its_relay_moves_becomes_silent(scene):
    scene.hosts[1].pings = False
    await scene.wait(3)
    scene.homes[0].link.close()
    await scene.wait(AGENT_SILENT_S)
    assert scene.holders() == [FIRST_RELAY, None, FIRST_RELAY]


@in_a_scene
async def test_of_servers_that_the_log_doubts_only_those_that_speak_come_back(scene):
    scene.hosts[1].pings = False
    await scene.wait(2)
    scene.do(commands.Detached(FIRST_RELAY, (0, 1, 2)))
    await scene.wait(2.5)
    assert scene.holders() == [FIRST_RELAY, None, FIRST_RELAY]


@in_a_scene
async def test_a_relay_that_is_cut_off_lets_its_agents_go_and_takes_none(scene):
    scene.hosts[2].has_another_door = True
    for home in scene.homes:
        home.paused = True
    await scene.wait(timeouts.OUT_OF_TOUCH_S + 0.2)
    assert all(host.wire.closed for host in [*scene.hosts, Host(scene.relay, 0)])


async def outage(scene, seconds):
    for home in scene.homes:
        home.link.close()
    await scene.wait(0.1)
    scene.homes.clear()
    await scene.wait(seconds)


@in_a_scene
async def test_a_relay_keeps_its_agents_through_an_outage_and_brings_their_news(scene):
    job, host = scene.site.run(JobSpec(("true",), 8), 0), scene.hosts[0]
    await outage(scene, 60)
    pongs = len(host.got(Pong))
    host.say(replace(host.status, tasks=(TaskStatus(job, 1, Exit("exited", 0)),)))
    await scene.wait(60)
    assert len(host.got(Pong)) == pongs and Homeless() in host.got(Homeless)
    scene.homes.append(home := Home(scene, 0, scene.site))
    await scene.wait(3)
    assert scene.site.state.jobs[job].state == "succeeded" and len(home.commands) == 1
    assert len(host.got(Pong)) > pongs and not any(it.wire.closed for it in scene.hosts)


@in_a_scene
async def test_a_relay_that_cannot_reach_the_replicas_when_they_return_lets_go(scene):
    await outage(scene, 60)
    for host in scene.hosts:
        host.got(Homeless)
        host.heard, host.has_another_door = [], True
    await scene.wait(timeouts.RELAY_HAIL_S + timeouts.CUT_OFF_S + 0.2)
    assert all(host.wire.closed for host in scene.hosts)


@in_a_scene
async def test_agents_that_come_in_an_outage_wait_at_the_relay_and_join_at_the_homes_pace(scene):
    for host in scene.hosts:
        host.end.connection_lost(None)
    await outage(scene, 10)
    scene.hosts = [Host(scene.relay, server) for server in range(3)]
    await scene.wait(30)
    assert all(host.got(Homeless) and not host.got(Desired) for host in scene.hosts)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr("hocket.scheduler.agents.relays.JOINS_A_SLICE", 1)
        patch.setattr("hocket.scheduler.agents.relays.JOIN_SLOWLY_S", 3.0)
        scene.homes.append(home := Home(scene, 0, scene.site))
        home.relays.must_spare_the_thread = lambda: True
        for joined in 1, 2, 3:
            await scene.wait(2.9)
            assert len(home.sessions) == joined
    assert scene.holders() == [FIRST_RELAY] * 3 and all(it.got(Desired) for it in scene.hosts)


@in_a_scene
async def test_a_relay_turns_callers_away_while_too_many_shake_hands(scene):
    doorway = Doorway(scene.relay)
    assert all(doorway.welcome() for _ in range(MOST_HANDSHAKES)) and not doorway.welcome()
    await scene.wait(timeouts.RELAY_SILENT_S + STEP_S)
    assert doorway.welcome()


@in_a_scene
async def test_servers_between_those_that_miss_a_ping_are_doubted_until_they_speak(scene):
    """The hosts ping together, next in half a second. The middle one also speaks in between."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr("hocket.relay.blackouts.LEAST_LATE", 2)
        for host in scene.hosts:
            host.pings = False
        scene.hosts[1].say(Ping(0.0, 0.0))
        await scene.wait(1.8)
        assert scene.holders() == [None] * 3 and not scene.hosts[1].wire.closed
        scene.hosts[1].say(Ping(0.0, 0.0))
        await scene.wait(0.3)
        assert scene.holders() == [None, FIRST_RELAY, None]


@in_a_scene
async def test_a_scout_that_is_quicker_than_its_relay_sends_nobody_away(scene):
    await outage(scene, 60)
    scene.hosts[0].say(DoorFound())
    await scene.wait(1)
    scene.homes.append(Home(scene, 0, scene.site))
    await scene.wait(5)
    await outage(scene, 20)
    assert not any(host.wire.closed for host in scene.hosts)


@in_a_scene
async def test_a_relay_vouches_only_for_agents_that_it_hears_and_that_have_no_news(scene):
    await scene.wait(timeouts.SETTLED_S)
    await outage(scene, 30)
    scene.hosts[1].say(replace(scene.hosts[1].status, problem="too hot"))
    await scene.wait(20)
    scene.hosts[2].pings = False
    await scene.wait(3)
    scene.homes.append(home := Home(scene, 0, scene.site))
    await scene.wait(0.1)
    roll_call = RollCall(home.relays.links, [FIRST_RELAY], 53.0)
    assert not roll_call.is_over()
    await scene.wait(0.3)
    assert roll_call.is_over() and list(roll_call.vouched[FIRST_RELAY]) == [0]


@in_a_scene
async def test_a_word_from_an_earlier_roll_call_brings_no_dead_server_back(scene):
    await scene.wait(timeouts.SETTLED_S)
    assert list(scene.relay.agents.vouch(timeouts.SETTLED_S)) == [0, 1, 2]
    await outage(scene, 30.4)
    scene.hosts[2].pings = False
    await scene.wait(4)
    scene.homes.append(Home(scene, 0, scene.site))
    await scene.wait(0.5)
    assert list(scene.relay.agents.vouch(timeouts.SETTLED_S)) == [0, 1]
    scene.do(commands.Detached(FIRST_RELAY, (2,)))
    await scene.wait(0.3)
    assert scene.holders() == [FIRST_RELAY, FIRST_RELAY, None]


@in_a_scene
async def test_the_flows_of_an_agent_that_came_in_an_outage_reach_the_new_home(scene):
    """It tells them once on a connection, and then not for ten minutes."""
    job = scene.site.run(JobSpec(("train",), 16), 0, 1)
    scene.hosts[0].end.connection_lost(None)
    await outage(scene, 10)
    flows = Flows(job, 1, Outflows(0, (1,), (1.0,), (-1,)))
    scene.hosts[0] = Host(scene.relay, 0, flows)  # its status only answers a replica's orders
    scene.homes.append(home := Home(scene, 0, scene.site))
    await scene.wait(3)
    home.sessions._flows.from_agent.assert_called_once_with(0, flows)


@in_a_scene
async def test_a_new_home_tells_at_once_only_the_agents_that_may_be_waiting(scene):
    site, hosts = scene.site, scene.hosts
    jobs = [site.run(JobSpec(("train",), 8), server) for server in (0, 1)]
    for host, job in zip(hosts, jobs, strict=False):
        host.say(replace(host.status, tasks=(TaskStatus(job, 1),)))
    await outage(scene, 10)
    site.do(commands.Cancel(jobs[1], "alice"))
    site.place(site.submit(JobSpec(("train",), 8)), 2)
    before = [len(host.got(Desired)) for host in hosts]
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr("hocket.scheduler.agents.sessions.RETELL_EVERY_S", 5.0)
        scene.homes.append(Home(scene, 0, site))
    for wait_s, told in (1, [0, 1, 1]), (5, [1, 1, 1]):
        await scene.wait(wait_s)
        assert [len(it.got(Desired)) - n for it, n in zip(hosts, before, strict=True)] == told


@in_a_scene
async def test_agents_hear_of_the_peers_that_were_lost_while_their_relay_had_no_home(scene):
    site, host = scene.site, scene.hosts[0]
    job = site.run(JobSpec(("train",), 24), 0, 1, 2)
    host.say(replace(host.status, tasks=(TaskStatus(job, 1),)))
    await outage(scene, 1)
    del scene.hosts[1:]
    await scene.wait(10)
    scene.do(commands.Detached(FIRST_RELAY, (1, 2)))
    site.fence(2)
    scene.homes.append(home := Home(scene, 0, site))
    await scene.wait(0.5)
    assert host.got(Desired)[-1].launches[0].lost_peers == (2,)
    site.fence(1)
    home.sessions.changed(site.state.changes)
    await scene.wait(0.5)
    assert host.got(Desired)[-1].launches[0].lost_peers == (1, 2)


@in_a_scene
async def test_a_relay_that_wakes_passes_on_nothing_that_has_waited(scene):
    scene.steps += round(timeouts.OUT_OF_TOUCH_S / STEP_S)
    scene.hosts[0].say(replace(scene.hosts[0].status, problem="long ago"))
    await scene.wait(1)
    assert scene.hosts[0].wire.closed and not scene.site.state.servers[0].problem


@in_a_scene
async def test_a_relay_speaks_for_no_other_server_and_for_none_that_is_revoked(scene):
    stranger, home = Host(scene.relay, 3), scene.homes[0]
    home.revoked.add(Identity.server(2))
    home.authenticator.revocations_learned += 1
    await scene.wait(0.3)
    assert stranger.wire.closed and not stranger.got(Desired)
    assert scene.hosts[2].wire.closed and scene.holders() == [FIRST_RELAY, FIRST_RELAY, None]


@in_a_scene
async def test_a_servers_twin_ends_no_job_though_it_is_first_at_a_new_home(scene):
    host = scene.hosts[0]
    host.status = replace(host.status, incarnation="own", launch_table="own")
    host.say(host.status)
    await scene.wait(1)
    job = scene.site.run(JobSpec(("true",), 8), 0)
    host.say(replace(host.status, tasks=(TaskStatus(job, 1),)))
    host.pings = False
    await scene.wait(3)
    scene.homes[0].link.close()
    twin = Host(scene.relay, 0, Status("twin", "own", "elsewhere", 9000, launch_table="other"))
    await scene.wait(0.5)
    host.pings = True
    await scene.wait(10)
    assert twin.wire.closed and not host.wire.closed
    assert scene.holders()[0] == FIRST_RELAY and scene.site.state.jobs[job].state == "running"


@in_a_scene
async def test_a_revoked_relay_is_not_heard_and_lets_its_agents_go(scene):
    for home in scene.homes:
        home.revoked.add(Identity.relay(0))
    scene.hosts[1].has_another_door = True
    scene.hosts[0].say(replace(scene.hosts[0].status, problem="made up"))
    await scene.wait(timeouts.OUT_OF_TOUCH_S + 0.2)
    assert all(host.wire.closed for host in scene.hosts)
    assert not scene.site.state.servers[0].problem


def call(home, relay):
    link, uplink = RelayLink(home, home.authenticator), relay.new_link(0)
    link.connection_made(Wire(Identity.relay(0)))
    uplink.connection_made(up := Wire(Identity.replica(0)))
    uplink.flush()
    link.data_received(up.take())


@in_a_scene
async def test_a_relay_is_named_if_it_runs_twice_and_not_if_it_calls_or_starts_again(scene):
    home, second = scene.homes[0], Relay(0, relays=1, replicas=3)
    with TestCase().assertNoLogs("hocket", "WARNING"):
        call(home, scene.relay)
        call(home, second)
    with TestCase().assertLogs("hocket", "WARNING") as logs:
        call(home, scene.relay)
    assert "Relay 0 runs twice" in logs.output[0]


@in_a_scene
async def test_a_relay_merges_a_wide_jobs_loops_and_every_replica_can_ask_for_them(scene):
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr("hocket.model.peer_lists.MOST_INLINE_PEERS", 1)
        job = scene.site.run(JobSpec(("train",), 16), 0, 1)
        scene.changed()
        await scene.wait(1)
    assert len(scene.hosts[1].got(Desired)[-1].launches[0].peers) == 2
    for first in range(0, 60, 5):
        for server, host in enumerate(scene.hosts):  # the third has no part in the job
            compute_ms = 300.0 + 40 * server
            report = Report(5, compute_ms, 0.0, 400 - compute_ms, 400 - compute_ms, 1e6)
            loops = (compute_ms,) * 5, (400 - compute_ms,) * 5
            one = Measurement(job, 1, 1, report, first * 0.4 + compute_ms / 1000, 0, first, *loops)
            host.say(Telemetry((one,)))
        await scene.wait(0.2)
    await scene.wait(1)
    for home in scene.homes:
        samples, _ = await asyncio.gather(home.summaries.samples(job), scene.wait(0.4))
        assert [(it.compute_ms, it.burst_ms) for it in samples] == [(340, 60)] * 12
        assert home.telemetry.straggler(job) == (1, pytest.approx(40 / 300))


@in_a_scene
async def test_a_gang_s_environment_crosses_to_the_relay_once(scene):
    spec, crossed = JobSpec(("train",), 16, env={"LARGE": "x" * 30_000}), []
    for home in scene.homes:
        home.link.write = Mock(wraps=home.link.write)
    scene.site.run(spec, 0, 1)
    scene.changed()
    await scene.wait(1)
    for host in scene.hosts[:2]:
        assert [it.spec.env for it in host.got(BulkySpec)] == [spec.env]
    for home in scene.homes:
        crossed += [len(call.args[0]) for call in home.link.write.mock_calls]
    assert 30_000 < sum(crossed) < 60_000


@in_a_scene
async def test_a_large_submission_reaches_the_servers_that_keep_it_for_a_restore(scene):
    scene.site.run(JobSpec(("train",), 8, env={"LARGE": "x" * 30_000}, restarts=1), 0)
    scene.changed()
    await scene.wait(1)
    assert [len(it.submission) > 30_000 for it in scene.hosts[0].got(BulkySpec)] == [True]


@in_a_scene
async def test_a_replica_that_is_just_back_leaves_agents_to_their_relays_for_a_moment(scene):
    home = scene.homes[1]
    home.relays.tend(is_ready=False)
    assert [home.relays.go_first_for(server) for server in (2, 3)] == [True, False]
    await scene.wait(timeouts.RELAYS_FIRST_S + STEP_S)
    assert not home.relays.go_first_for(2)


@in_a_scene
async def test_a_relay_gets_time_to_find_a_home_before_its_servers_are_doubted(scene):
    relays = scene.homes[1].relays
    assert relays.lost([0, 1, FIRST_RELAY]) == [0]
    await scene.wait(timeouts.RELAY_LOST_S + STEP_S)
    assert relays.lost([0, 1, FIRST_RELAY]) == [0, FIRST_RELAY]


@in_a_scene
async def test_agents_hear_of_a_second_lost_peer_though_it_changes_none_of_their_records(scene):
    site = scene.site
    site.run(JobSpec(("train",), 24), 0, 1, 2)
    for server in 2, 1:
        scene.hosts.pop().end.connection_lost(None)
        await scene.wait(1)
        it = site.state.servers[server]
        site.do(commands.Fence(server, it.incarnation, "off", it.silent_since_s))
        scene.homes[0].sessions.changed(site.state.changes)
        await scene.wait(3)
    assert scene.hosts[0].got(Desired)[-1].launches[0].lost_peers == (1, 2)


def test_the_log_names_the_relay_that_no_longer_hears_a_server():
    site, status = Driver(), Status("boot", "boot", "host0", 9000)
    site.do(commands.Reported(0, FIRST_RELAY + 6, status), commands.Detached(FIRST_RELAY + 6, (0,)))
    assert "because relay-6 no longer hears" in site.state.changes.notes[-1]


def test_a_dead_relays_agents_spread_evenly_over_the_others():
    relays = [RelayAddress(f"relay{n}") for n in range(5)]
    pairs = Counter(tuple(relays_of(server, relays)) for server in range(2000))
    assert len(pairs) == 20 and set(pairs.values()) == {100}


def test_both_ends_forget_the_same_lists_of_peers(monkeypatch):
    monkeypatch.setattr(relay_messages, "LISTS_BYTES", 0)
    sender, receiver, draws = RecentLists(), RecentLists(), random.Random(0)
    for _ in range(2000):
        peers = PeerList(str(draws.randrange(2 * LISTS_KEPT)), 1, draws.choice([b"old", b"new"]))
        assert receiver.restored(sender.shortened(peers)) == peers
        assert not sender.shortened(peers).packed
