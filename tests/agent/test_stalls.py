"""When an agent says that a rank has stopped looping."""

import os
from collections.abc import Iterator

import pytest

from hocket.agent.events import RankId, RankStalled
from hocket.agent.loops import Progress
from hocket.agent.stalls import Stalls
from hocket.gate.channel import CHANNEL_BYTES, Loop, ring_of, write_loop
from tests.agent.launches import launch


class Server:
    """One rank with a real channel, under an agent that looks every 2 s."""

    def __init__(self, channel: int) -> None:
        self.launch = launch()
        self.traffic: Progress | None = None
        self._channel = channel
        self._loops = 0
        self._now_s = 0.0
        self.restart_agent()

    def restart_agent(self) -> None:
        self._stalls = Stalls(lambda _: self._channel, lambda _: self.traffic)

    def loop(self, times: int = 20) -> list[float]:
        memory = bytearray(os.pread(self._channel, CHANNEL_BYTES, 0))
        for _ in range(times):
            self._loops += 1
            write_loop(ring_of(memory), Loop(self._loops, 1, 0.0, 90.0, 0.0, 10.0, 0.0, 0, 0.0))
        os.pwrite(self._channel, memory, 0)
        return self.wait(2)

    def wait(self, seconds: int) -> list[float]:
        """What the agent says meanwhile."""
        said: list[RankStalled] = []
        for _ in range(seconds // 2):
            self._now_s += 2
            said += self._stalls.look([self.launch], self._now_s)
        assert all(event.rank == RankId("1", 1) for event in said)
        return [event.stalled_s for event in said]

    def look_away(self, seconds: int) -> None:
        self._now_s += seconds


@pytest.fixture
def server() -> Iterator[Server]:
    channel = os.memfd_create("channel")
    os.ftruncate(channel, CHANNEL_BYTES)
    yield Server(channel)
    os.close(channel)


def test_a_steady_loop_stalls_after_40_s_and_may_go_on(server: Server) -> None:
    assert server.wait(600) + server.loop() + server.loop() + server.wait(40) == []
    assert server.wait(2) == [40]
    assert server.wait(600) + server.loop() == [0]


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
    assert server.wait(4) == [120]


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
