"""The followers of one job, with real tap files and gate files, on made-up time."""

import json
import os
import threading
import time
from contextlib import contextmanager
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from hocket.agent.core.events import TaskId
from hocket.agent.network.reports import TrafficReports
from hocket.agent.shim import absent_ranks, follower
from hocket.agent.telemetry.loops import LoopReader, Progress, summarise, tapped_progress
from hocket.gate import channel
from hocket.gate.channel import Loop, Timing
from hocket.gate.tap_file import Communicator, Transfer
from hocket.gate.tap_writer import TapWriter
from hocket.scheduler.telemetry.slowest import Merger
from hocket.scheduler.telemetry.stragglers import Stragglers
from tests.gate.made_up_traffic import ALL_THE_TIME, DDP, START_US

WORLD, PAIRS = 1001, 2000
PLAN = Timing(1, 610.0, 0.0, 30.0, 595.0, 195.0)


class Server:
    def __init__(self, job, node_rank, holds):
        (folder := job.folder / str(node_rank)).mkdir()
        self.path = folder / "gate"
        self.path.write_bytes(bytes(channel.CHANNEL_BYTES))
        self.file = self.path.open("r+b", buffering=0)
        orders = {
            "node_rank": node_rank,
            "peers": [None] * job.size,
            "account": None,
            "environment": {"HOCKET_SERVER": str(10 + node_rank)},
        }
        clock = SimpleNamespace(now_s=time.time, is_over=threading.Event())
        tap = {"folder": str(folder), "holds": holds}
        self.follower = follower.Follower(orders, tap, clock, self.file.fileno())
        self.tap, self.reader, self.loops = TapWriter(str(folder)), LoopReader(), []
        self.rank = (node_rank * 7) % job.size  # the launcher numbers them in its own order
        self.tap.describe(Communicator(WORLD, self.rank, job.size, 0, 1))
        self.is_cut_off = False

    def look(self):
        self.follower._traffic.give(self.follower._follow())
        self.follower._look_around()
        self.follower._talk()
        self.loops += self.reader.new_loops(self.path.read_bytes())

    def measured(self):
        reader = self.reader
        return summarise(TaskId("1", 1), self.loops[-48:], reader.may_hold, reader.is_tapped)

    @property
    def is_held(self):
        return any(end for _, end in self.tap._order().windows)


class Job:
    def __init__(self, folder, monkeypatch, size, holds=True):
        self.folder, self.size, self.now_us, self.calls = folder, size, START_US, 0
        monkeypatch.setattr(time, "time", lambda: self.now_us / 1e6)
        monkeypatch.setattr(time, "time_ns", lambda: self.now_us * 1000)
        monkeypatch.setattr(time, "monotonic", lambda: (self.now_us - START_US) / 1e6 + 1000)
        monkeypatch.setattr(follower, "calling", self.calling)
        monkeypatch.setattr(absent_ranks, "wake_main_thread", lambda: None)
        self.servers = [Server(self, node_rank, holds) for node_rank in range(size)]

    @contextmanager
    def calling(self, orders, verb, wait_s):
        def call(ranks, body):
            self.calls += len(ranks)
            if self.servers[orders["node_rank"]].is_cut_off:
                return {}
            reached = (rank for rank in ranks if not self.servers[rank].is_cut_off)
            body = json.loads(json.dumps(body))
            return {
                it: json.loads(json.dumps(self.servers[it].follower.hear(body))) for it in reached
            }

        yield call

    def run(self, loops, shape=DDP, key_of=lambda node_rank, key: key, late_ms=()):
        for _ in range(loops):
            for at, (pause_ms, key, sent_bytes, length_ms) in enumerate(shape):
                ready_us = self.now_us + 1000 * pause_ms
                lates_us = [1000 * ms * (at == 0) for ms in late_ms or [0] * self.size]
                self.now_us = ready_us + 1000 * length_ms + max(lates_us)
                for node_rank, it in enumerate(self.servers):
                    ends = WORLD, it.rank, (it.rank + 1) % self.size
                    times = ready_us + lates_us[node_rank], 0, self.now_us
                    it.tap.write(Transfer(key_of(node_rank, key), 0, *ends, sent_bytes, *times))
            self.wait(0)

    def wait(self, seconds):
        for _ in range(max(1, seconds)):
            self.now_us += 10**6 * bool(seconds)
            for server in self.servers:
                server.look()

    def give(self, timing):
        for server in self.servers:
            os.pwrite(server.file.fileno(), channel.pack_timing(timing), 0)

    def numbers_agree(self):
        ends = [
            {it.number: round(it.began_ms + it.burst_ms) for it in each.loops}
            for each in self.servers
        ]
        return all(len(each) > 5 and each.items() <= ends[0].items() for each in ends)


@pytest.fixture
def job_of(tmp_path, monkeypatch):
    return lambda size, **options: Job(tmp_path, monkeypatch, size, **options)


def test_all_servers_agree_on_loops_and_peers_and_then_fall_nearly_silent(job_of):
    job = job_of(20)  # so the tree has two levels
    job.run(8)
    peers = SimpleNamespace(peers=[SimpleNamespace(server=at) for at in range(20)], node_rank=3)
    reports = TrafficReports(peers, job.servers[3].path.read_bytes)
    reports.survey()
    job.run(20)
    assert job.numbers_agree()
    assert {to: size for to, size in reports.survey().items() if size} == {6: 20 * 8 * 10**6}
    assert reports.loop_bytes() == 8 * 10**6
    job.run(50)
    job.calls = 0
    job.run(100)
    assert job.calls <= 19


def test_a_server_that_was_cut_off_joins_with_the_same_numbers(job_of):
    job = job_of(3)
    job.servers[2].is_cut_off = True
    job.give(PLAN)
    job.run(30)
    assert [it.is_held for it in job.servers] == [True, True, False]
    job.servers[2].is_cut_off = False
    job.run(60)
    assert job.numbers_agree() and job.servers[2].is_held


def test_numbers_agree_after_the_same_marker_s_loop_has_become_much_shorter(job_of):
    job = job_of(3)
    job.run(25, [(900, 5, 10**6, 50)])
    for server in job.servers:
        server.loops.clear()
    job.run(300, [(350, 5, 10**6, 50)])
    assert job.numbers_agree()


def test_a_stage_with_other_transfers_has_a_marker_of_its_own(job_of):
    job = job_of(3)
    job.run(25, key_of=lambda node_rank, key: key + node_rank)
    assert job.numbers_agree()


def test_the_late_server_is_named_even_if_the_job_is_only_watched(job_of):
    job, merger = job_of(3, holds=False), Merger(3)
    job.give(PLAN)
    job.run(60, late_ms=[0, 0, 60])
    for node_rank, server in enumerate(job.servers):
        measured = server.measured()
        assert not (measured.report.gated or server.is_held)
        merger.add(replace(measured, node_rank=node_rank))
    (stragglers := Stragglers(merger.servers)).extend(merger.take_loops())
    assert stragglers.find() == (2, pytest.approx(0.15))


@pytest.mark.parametrize("optimizer_ms", [0, 130, 400])
@pytest.mark.parametrize("backward_ms", [40, 60])
def test_no_stage_of_a_sound_pipeline_is_named_as_late(job_of, backward_ms, optimizer_ms):
    """One stage sends in the forward pass and the other in the backward pass, which is longer."""
    job, merger = job_of(2), Merger(2)
    for _ in range(70):
        for server, pass_ms in zip(job.servers, (20, backward_ms), strict=True):
            for _ in range(4):
                job.now_us += 1000 * pass_ms
                ends = WORLD, server.rank, 1 - server.rank
                server.tap.write(Transfer(5, 0, *ends, 10**6, job.now_us - 500, 0, job.now_us))
        job.now_us += 1000 * (backward_ms + optimizer_ms)
        job.wait(0)
    for node_rank, server in enumerate(job.servers):
        assert len(server.loops) >= 48
        merger.add(replace(server.measured(), node_rank=node_rank))
    (stragglers := Stragglers(merger.servers)).extend(merger.take_loops())
    assert stragglers.find() is None


def test_a_job_that_sends_all_the_time_is_never_held(job_of):
    job = job_of(3)
    job.give(PLAN._replace(period_ms=1280.0, loop_ms=1260.0))
    job.run(20, ALL_THE_TIME)
    assert job.numbers_agree()
    assert not any(it.is_held or it.reader.may_hold for it in job.servers)


def test_a_job_s_own_gate_replaces_the_follower(job_of):
    job = job_of(3)
    job.give(PLAN)
    job.run(25)
    server, own = job.servers[1], Loop(1, 1, 5.0, 1.0, 0.0, 1.0, 0.0, 0, 0.0)
    assert server.is_held
    channel.write_loop(channel.ring_of(contents := bytearray(server.path.read_bytes())), own)
    os.pwrite(server.file.fileno(), contents, 0)
    server.loops.clear()
    job.run(3)
    assert (server.loops, server.is_held, server.reader.may_hold) == ([own], False, True)


def test_any_transfer_is_progress_and_a_silent_shim_shows_no_stall(job_of):
    job = job_of(3)

    def progress():
        return tapped_progress(
            job.servers[0].path.read_bytes(), Progress(0, False), time.monotonic()
        )

    job.run(25)
    before = progress()
    job.run(1, [(100, 77, 4, 1)])
    after = progress()
    job.wait(10)
    assert before.is_habit and before != after == progress()
    job.now_us += 60 * 10**6
    assert progress() is None


def test_the_rank_that_holds_up_the_others_is_named_until_the_job_goes_on(job_of):
    """The second server waits for the third in their pair, so it is behind in the world too."""
    job = job_of(3)
    job.run(25)
    for server, issued in zip(job.servers, (9, 8, 8), strict=True):
        server.tap.describe(Communicator(WORLD, server.rank, 3, issued, 1))
    job.servers[1].tap.describe(Communicator(PAIRS, 0, 2, 5, 1))
    job.servers[2].tap.describe(Communicator(PAIRS, 1, 2, 4, 1))
    job.wait(40)
    named = "rank 2 of 3, on server 12, has not begun a collective in which other ranks wait"
    assert [it.follower.absent.warning for it in job.servers] == [None, None, named]
    job.run(1)
    assert job.servers[2].follower.absent.warning == ""


def test_loops_go_on_after_the_clock_steps_back(job_of, monkeypatch):
    job = job_of(3)
    job.run(25)
    monotonic = time.monotonic
    monkeypatch.setattr(time, "monotonic", lambda: monotonic() + 3600)
    job.now_us -= 3600 * 10**6
    for server in job.servers:
        server.loops.clear()
    job.run(25)
    assert job.numbers_agree()


def test_what_follows_the_tapped_program_is_not_judged_by_its_loop(job_of):
    job = job_of(3)
    job.run(25)
    del (server := job.servers[0]).tap
    job.wait(10)
    assert tapped_progress(server.path.read_bytes(), Progress(0, False), time.monotonic()) is None
    assert [path.name for path in server.path.parent.iterdir()] == ["gate"]
