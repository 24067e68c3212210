"""The gate bounds a plan's cost from the job's own loops, whatever the plan says of them."""

from collections.abc import Sequence
from pathlib import Path
from random import Random

import pytest

from hocket.gate import Timing
from hocket.gate.channel import pack_timing
from tests.gate.test_gate import Host, channel, publish

__all__ = ["channel"]


class Job:
    """Hosts that wait for each other in every burst, and meet nobody else."""

    def __init__(self, hosts: int, jitter: float = 0.0) -> None:
        self._hosts, self._jitter, self._random = [Host() for _ in range(hosts)], jitter, Random(0)
        self.turns_taken = 0  # by any host
        self.turns_taken_by_all = 0

    def lost_ms(self, loops: int, computes_ms: Sequence[float], burst_ms: float) -> float:
        """Beyond what these loops would take running free."""
        hosts, began_ms, free_ms = self._hosts, self._hosts[0].now_ms, 0.0
        for _ in range(loops):
            own_ms = [each * self._random.gauss(1, self._jitter) for each in computes_ms]
            free_ms += max(own_ms) + burst_ms
            for host, compute_ms in zip(hosts, own_ms, strict=True):
                host.now_ms += compute_ms
                host.gate.begin_burst()
            ended_ms = max(host.now_ms for host in hosts) + burst_ms
            for host in hosts:
                host.now_ms = ended_ms
                host.gate.end_burst()
            took = [host.gate.last_loop and host.gate.last_loop.took_turn for host in hosts]
            self.turns_taken += any(took)
            self.turns_taken_by_all += all(took)
        return max(host.now_ms for host in hosts) - began_ms - free_ms

    def is_within_budget(self, loops: int, computes_ms: Sequence[float], burst_ms: float) -> bool:
        """5% of its time, give or take ten loops."""
        loop_ms = max(computes_ms) + burst_ms
        lost_ms = self.lost_ms(loops, computes_ms, burst_ms)
        return lost_ms - 10 * loop_ms < 0.05 * (loops * loop_ms + lost_ms)


@pytest.mark.parametrize("period_ms", [215, 240, 280, 500])
@pytest.mark.parametrize("computes_ms", [[130], [130, 130, 130], [130, 60]])
@pytest.mark.parametrize("free_loops", [0, 100])
@pytest.mark.parametrize("jitter", [0.0, 0.02])
def test_a_plan_that_overrates_the_loop_is_set_aside(
    channel: Path, period_ms: float, computes_ms: list[float], free_loops: int, jitter: float
) -> None:
    publish(channel, pack_timing(Timing(2)))
    job = Job(len(computes_ms), jitter)
    job.lost_ms(free_loops, computes_ms, 70)
    publish(channel, pack_timing(Timing(3, period_ms, 20, 15, period_ms - 2, period_ms - 132)))
    assert job.is_within_budget(1000, computes_ms, 70)


@pytest.mark.parametrize(("compute_ms", "burst_ms"), [(20, 80), (250, 10), (215, 80), (250, 45)])
@pytest.mark.parametrize("hosts", [1, 3])
@pytest.mark.parametrize("loops_before", [3, 300])
@pytest.mark.parametrize("planned_ms", [330, 100])
def test_a_plan_is_set_aside_once_the_loop_gets_shorter(
    channel: Path,
    compute_ms: float,
    burst_ms: float,
    hosts: int,
    loops_before: int,
    planned_ms: float,
) -> None:
    publish(channel, pack_timing(Timing(2)))
    job = Job(hosts, jitter=0.005)
    job.lost_ms(100, [250] * hosts, 80)
    publish(channel, pack_timing(Timing(3, 335, 20, 15, planned_ms, 80)))
    job.lost_ms(loops_before, [250] * hosts, 80)
    assert job.turns_taken
    assert job.is_within_budget(500, [compute_ms] * hosts, burst_ms)


@pytest.mark.parametrize("compute_ms", [60, 200, 222])
def test_so_is_one_that_was_made_for_a_slow_host_that_has_recovered(
    channel: Path, compute_ms: float
) -> None:
    """The other host's loops do not change, and it must still let go."""
    publish(channel, pack_timing(Timing(2, 335, 20, 15, 330, 80)))
    job = Job(2, jitter=0.005)
    job.lost_ms(300, [250, compute_ms], 80)
    assert job.is_within_budget(1000, [compute_ms] * 2, 80)


@pytest.mark.parametrize("computes_ms", [[250], [250] * 4, [250, 100]])
def test_a_sound_plan_is_followed(channel: Path, computes_ms: list[float]) -> None:
    publish(channel, pack_timing(Timing(2, 343, 20, 15, 335, 80)))
    job = Job(len(computes_ms), jitter=0.015)
    job.lost_ms(3000, computes_ms, 80)
    assert job.turns_taken > 2900


@pytest.mark.parametrize("computes_ms", [[250, 100], [250, 200, 100], [250, 250, 140, 90]])
@pytest.mark.parametrize("jitter", [0.005, 0.03])
def test_by_fast_hosts_too(channel: Path, computes_ms: list[float], jitter: float) -> None:
    """They wait in their bursts until they are on the grid, and then in their holds instead."""
    publish(channel, pack_timing(Timing(2, 340, 20, 40, 330, 80)))
    job = Job(len(computes_ms), jitter)
    job.lost_ms(2000, computes_ms, 80)
    assert job.turns_taken_by_all > 1600  # they measure running free for 16 turns in 128


@pytest.mark.parametrize("compute_ms", [240, 236])
def test_a_plan_on_trust_is_set_aside_when_a_slightly_slow_host_recovers(
    channel: Path, compute_ms: float
) -> None:
    """The plan's padding and its error are each within bounds, but not the two together."""
    publish(channel, pack_timing(Timing(2, 344, 20, 40, 330, 80)))
    job = Job(2, jitter=0.005)
    job.lost_ms(300, [250, compute_ms], 80)
    assert job.is_within_budget(1000, [compute_ms] * 2, 80)


@pytest.mark.parametrize(("jitter", "long_ms"), [(0.02, 140), (0.15, 88)])
@pytest.mark.parametrize("error_ms", [0, 20_000])
def test_no_host_takes_another_s_holds_for_the_cost_of_running_free(
    channel: Path, jitter: float, long_ms: float, error_ms: float
) -> None:
    publish(channel, pack_timing(Timing(2, 208, 20, 15, 200, 90)))
    job = Job(8, jitter)
    job._hosts[0].step_ms = error_ms
    began_ms = job._hosts[0].now_ms
    lost_ms = sum(job.lost_ms(1, [110] * 8, each) for each in [88, 88, 88, 88, long_ms] * 100)
    assert job.turns_taken
    assert lost_ms - 10 * 200 < 0.05 * (job._hosts[0].now_ms - began_ms)


def test_a_short_loop_after_a_slow_one_is_held_for_a_period_at_most(channel: Path) -> None:
    publish(channel, pack_timing(Timing(2, 1020, 0, 50, 1000, 450)))
    host = Host()
    for compute_ms in [550] * 4 + [1770, 50, 550]:
        host.now_ms = came_ms = host.now_ms + compute_ms
        with host.gate.burst():
            assert host.now_ms - came_ms <= 1020
            host.now_ms += 450


def test_hosts_whose_clocks_disagree_keep_to_the_budget(channel: Path) -> None:
    publish(channel, pack_timing(Timing(2, 208, 20, 15, 200, 90)))
    job = Job(8, jitter=0.02)
    for number, host in enumerate(job._hosts):
        host.step_ms = 156 * (number % 8)
    is_within_budget = job.is_within_budget(400, [110] * 8, 88)
    assert job.turns_taken
    assert is_within_budget
