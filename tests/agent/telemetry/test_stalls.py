"""When an agent says that a task has stopped looping."""

import os
import sys
import time
from collections.abc import Iterator
from pathlib import Path
from subprocess import PIPE, Popen

import pytest
from msgspec.structs import replace

from hocket.agent.core.events import TaskId, TaskLooped, TaskStalled
from hocket.agent.network.counters import received_by_socket
from hocket.agent.shim.launch_table import LaunchEntry, LaunchTable, StallNote, write_entry
from hocket.agent.telemetry.loops import Progress
from hocket.agent.telemetry.stalls import Stalls
from hocket.gate import channel
from hocket.gate.channel import CHANNEL_BYTES, Loop, ring_of, write_loop
from tests.agent.launches import launch
from tests.known_bugs import known_bug, the_bug


class Server:
    """One task with a real launch table, under an agent that looks every 2 s."""

    def __init__(self, table: LaunchTable) -> None:
        self.launch = launch()
        self.traffic: Progress | None = None
        self._table, self._entry = table, LaunchEntry("1", 1, [0], 7, None)
        self._memory = bytearray(CHANNEL_BYTES)
        self._loops = self.said_looped = 0
        self.saves, self.is_connected = False, True
        self.processes: set[int] = set()
        self._now_s = 0.0
        self.restart_agent()

    def restart_agent(self) -> None:
        write_entry(self._table.descriptor, self._entry)
        self._stalls = Stalls(self, lambda _: self.traffic, self._now_s, received_by_socket)

    def gate_file(self, name: TaskId) -> bytes:
        return bytes(self._memory)

    def is_saving(self, name: TaskId) -> bool:
        return self.saves

    def pids(self, name: TaskId) -> set[int]:
        return self.processes

    def stall_note(self, name: TaskId) -> StallNote | None:
        return self._table.stall_note(self._entry)

    def keep_stall_note(self, name: TaskId, note: StallNote) -> None:
        self._table.keep_stall_note(self._entry, note)

    def loop(self, times: int = 20, compute_ms: float = 90.0) -> list[float]:
        for _ in range(times):
            self._loops += 1
            loop = Loop(self._loops, 1, 0.0, compute_ms, 0.0, 10.0, 0.0, 0, 0.0)
            write_loop(ring_of(self._memory), loop)
        return self.wait(2)

    def tap(self, transfers: int, age_s: float = 0.0) -> list[float]:
        """Its shim has found a loop, and last wrote this long ago."""
        part = bytearray(channel.FOLLOWER_BYTES)
        loop = Loop(20, 1, 0.0, 90.0, 0.0, 10.0, 0.0, 0, 0.0)
        write_loop(memoryview(part)[channel.FOLLOWER_RING].cast("d"), loop)
        news = channel.Followed(time.monotonic() - age_s, transfers, False)
        part[channel.FOLLOWER_NEWS] = channel.pack_followed(news)
        self._memory[CHANNEL_BYTES:] = part
        return self.wait(2)

    def wait(self, seconds: int) -> list[float]:
        """What the agent says meanwhile."""
        said: list[TaskStalled] = []
        for _ in range(seconds // 2):
            self._now_s += 2
            said += self._stalls.look([self.launch], self._now_s, self.is_connected)
            for reading in (*self._stalls._loading.values(), *self._stalls._gates.values()):
                if reading._reader:
                    reading._reader.join()
        assert all(event.task == TaskId("1", 1) for event in said)
        self.said_looped += sum(isinstance(event, TaskLooped) for event in said)
        return [event.stalled_s for event in said if isinstance(event, TaskStalled)]

    def look_away(self, seconds: int) -> None:
        self._now_s += seconds


@pytest.fixture
def server(tmp_path: Path) -> Iterator[Server]:
    table = LaunchTable(tmp_path / "table", "site")
    yield Server(table)
    os.close(table.descriptor)


def test_a_steady_loop_stalls_after_40_s_and_may_go_on(server: Server) -> None:
    assert server.wait(600) + server.loop() + server.loop() + server.wait(40) == []
    assert server.wait(2) == [40]
    assert server.wait(600) + server.loop() == [0]


def test_each_agent_says_once_that_a_task_has_looped(server: Server) -> None:
    server.loop(5)
    assert server.said_looped == 0
    server.loop()
    server.loop()
    assert server.said_looped == 1
    server.restart_agent()
    server.wait(10)
    assert server.said_looped == 2


def test_a_restart_that_keeps_reading_is_loading_and_not_stalled(server: Server) -> None:
    server.launch = replace(server.launch, first_loops_within_s=80)
    program = "while True: input(); open('/dev/zero', 'rb').read(64 << 20); print()"
    with Popen([sys.executable, "-uc", program], stdin=PIPE, stdout=PIPE, bufsize=0) as loader:
        server.processes = {loader.pid}
        for _ in range(20):
            loader.stdin.write(b"\n")
            loader.stdout.readline()
            assert server.wait(30) == []
        assert server.wait(120) == [80]
        loader.kill()


@pytest.mark.parametrize(
    ("goes_on", "said"),
    [
        ("True", [80]),
        pytest.param(
            "turns < 10**10",
            [],
            marks=known_bug("it looks the same"),
        ),
    ],
)
def test_a_restart_that_spins_stalls_and_one_that_computes_does_not(server, goes_on, said) -> None:
    server.launch = replace(server.launch, first_loops_within_s=80)
    program = f"print(turns := 0)\nwhile {goes_on}: turns += 1"
    with Popen([sys.executable, "-uc", program], stdout=PIPE) as busy:
        server.processes = {busy.pid}
        busy.stdout.readline()
        heard = server.wait(700)
        busy.kill()
    with the_bug():
        assert heard == said


def test_a_save_is_no_stall_and_excuses_no_later_one(server: Server) -> None:
    assert server.loop() + server.loop() == []
    server.saves = True
    assert server.wait(200) == []
    server.saves = False
    assert server.wait(6) + server.loop() + server.wait(40) == []
    assert server.wait(2) == [40]


def test_a_job_that_has_hardly_looped_never_stalls(server: Server) -> None:
    assert server.loop(3) + server.wait(3600) == []


def test_a_user_may_ask_for_more_patience(server: Server) -> None:
    server.launch = launch(hung_after_s=600)
    assert server.loop() + server.wait(600) == []
    assert server.wait(2) == [600]


def test_the_longest_pause_sets_the_limit_for_the_next_agent_too(server: Server) -> None:
    assert server.loop() + server.wait(28) + server.loop() == []
    server.restart_agent()
    assert server.wait(120) == []
    assert server.wait(2) == [120]


@pytest.mark.parametrize("traffic", [None, Progress(7, is_habit=True)])
def test_a_pause_is_learned_whole_while_the_scheduler_is_away(server: Server, traffic) -> None:
    def advance() -> list[float]:
        server.traffic = traffic and traffic._replace(token=server.traffic.token + 1)
        return server.wait(2) if traffic else server.loop()

    server.traffic = traffic
    assert advance() + server.wait(10) == []
    server.is_connected = False
    assert server.wait(88) + advance() == []
    assert not any(advance() for _ in range(300))  # a long outage, which is no pause
    server.is_connected = True
    assert advance() + server.wait(400) == []
    assert server.wait(2) == [400]


@pytest.mark.parametrize("restarts", [False, True])
def test_a_pause_that_no_agent_saw_is_learned_from_the_gate(server: Server, restarts) -> None:
    assert server.loop() + server.wait(10) == []
    server.look_away(3600)
    if restarts:
        server.restart_agent()
    assert server.loop(1, compute_ms=99_990.0) + server.wait(400) == []
    assert server.wait(2) == [400]


@pytest.mark.parametrize("traffic", [None, Progress(7, is_habit=True)])
def test_a_tapped_task_stays_stalled_under_a_new_agent(server, monkeypatch, traffic) -> None:
    monkeypatch.setattr(time, "monotonic", lambda: 1000.0)
    server.traffic = traffic
    assert server.tap(100) + server.wait(42) == [40]
    server.traffic = traffic and Progress(0, is_habit=False)
    server.restart_agent()
    assert server.wait(600) == []
    assert server.tap(101) == [0]


def test_a_pause_of_a_tapped_task_s_shim_is_no_progress(server, monkeypatch) -> None:
    monkeypatch.setattr(time, "monotonic", lambda: 1000.0)
    server.traffic = Progress(7, is_habit=True)
    assert server.tap(100) + server.wait(42) == [40]
    assert server.tap(100, age_s=60) + server.tap(100) + server.wait(600) == []


def test_a_new_agent_counts_on_from_where_the_last_one_was(server: Server) -> None:
    assert server.loop() == []
    for _ in range(4):
        assert server.wait(10) == []
        server.look_away(60)
        server.restart_agent()
    assert server.wait(2) == [40]
    server.restart_agent()
    assert server.wait(10) + server.loop() == [0]


def test_a_new_agent_counts_on_for_a_job_with_no_gate(server: Server) -> None:
    server.traffic = Progress(500, is_habit=True)
    assert server.wait(32) == []
    server.restart_agent()
    server.traffic = None
    assert server.wait(2) == []
    server.traffic = Progress(0, is_habit=False)
    assert server.wait(10) == [40]


def test_a_new_agent_that_is_cut_off_gives_the_full_time_again(server: Server) -> None:
    assert server.loop() + server.wait(38) == []
    server.restart_agent()
    server.look_away(60)
    assert server.wait(40) == []


def test_time_in_which_the_agent_was_away_does_not_count(server: Server) -> None:
    assert server.loop() + server.wait(30) == []
    server.look_away(3600)
    assert server.wait(40) == []
    assert server.wait(4) == [40]
    server.look_away(3600)
    assert server.wait(10) == []  # what it had seen is still true


def test_traffic_stands_in_for_a_gate_while_it_can_be_seen(server: Server) -> None:
    server.traffic = Progress(1, is_habit=True)
    assert server.wait(44) == [40]
    server.traffic = None
    assert server.wait(600) == [0]


def test_a_restart_that_never_loops_stalls_if_the_last_attempt_looped(server: Server) -> None:
    server.launch = replace(server.launch, first_loops_within_s=100.0)
    assert server.wait(100) == []
    assert server.wait(4) == [100] and not server.said_looped
    assert server.loop() + server.wait(44) == [0, 40]
