import math
import subprocess
import sys
from collections.abc import Callable, Sequence
from pathlib import Path

import pytest

from hocket.gate import Gate, Loop, Timing
from hocket.gate.channel import (
    CHANNEL_BYTES,
    CHANNEL_VARIABLE,
    LOOP_BYTES,
    RING_OFFSET,
    pack_timing,
    ring_of,
    unpack_loop,
    write_loop,
)
from hocket.gate.rule import FORGET_EVERY_TURNS

GRID = Timing(version=1, period_ms=100, shift_ms=20, slip_ms=15)


class Host:
    """A gate on a clock that only the test moves."""

    def __init__(self, step_ms: float = 0) -> None:
        self.now_ms = 1_000_000.0
        self.step_ms = step_ms
        self.on_wake: Callable[[], object] = lambda: None
        self.gate = Gate(self)

    def time(self) -> float:
        return (self.now_ms + self.step_ms) / 1000

    def monotonic(self) -> float:
        return self.now_ms / 1000

    def sleep(self, seconds: float) -> None:
        self.now_ms += seconds * 1000
        self.on_wake()

    def loop(self, compute_ms: float = 50, burst_ms: float = 40) -> Loop:
        self.now_ms += compute_ms
        with self.gate.burst(sent_bytes=7):
            self.now_ms += burst_ms
        assert self.gate.last_loop is not None
        return self.gate.last_loop


@pytest.fixture
def channel(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Path:
    path = tmp_path / "channel"
    path.write_bytes(pack_timing(GRID).ljust(CHANNEL_BYTES, b"\0"))
    monkeypatch.setenv(CHANNEL_VARIABLE, str(path))
    return path


def publish(channel: Path, record: bytes) -> None:
    with channel.open("r+b") as file:
        file.write(record)


def test_outside_hocket_it_never_holds() -> None:
    host = Host()
    assert [host.loop().hold_ms for _ in range(3)] == [0, 0, 0]


def test_it_needs_only_the_standard_library() -> None:
    source = str(Path(__file__).parents[2] / "src")
    program = f"import sys; sys.path.append({source!r}); import hocket.gate"
    subprocess.run([sys.executable, "-I", "-S", "-c", program], check=True)


def test_a_missing_channel_warns_and_runs_free(channel: Path) -> None:
    channel.unlink()
    with pytest.warns(UserWarning, match="untimed"):
        assert Host().loop().hold_ms == 0


def test_it_measures_early_late_and_skipped_loops(channel: Path) -> None:
    host = Host()
    host.loop()
    assert host.loop() == pytest.approx(Loop(1, 1, 1_000_220, 50, 10, 40, 0, 0, 7), abs=1e-6)
    assert host.loop(70) == pytest.approx(Loop(2, 1, 1_000_330, 70, 0, 40, 10, 0, 7), abs=1e-6)
    assert host.loop(70) == pytest.approx(Loop(3, 1, 1_000_520, 70, 80, 40, 0, 1, 7), abs=1e-6)
    skipped = host.gate.last_loop
    host.gate.begin_burst()
    assert unpack_loop(channel.read_bytes()[RING_OFFSET + 3 * LOOP_BYTES :][:LOOP_BYTES]) == skipped


def test_it_keeps_its_plan_against_older_torn_and_missing_ones(channel: Path) -> None:
    host = Host()
    newest = GRID._replace(version=5, shift_ms=60)
    torn = pack_timing(Timing(version=9))[:12]
    for record in pack_timing(newest), pack_timing(GRID), torn:
        publish(channel, record)
        assert host.loop().began_ms % 100 == pytest.approx(60)
    channel.unlink()
    assert host.loop().began_ms % 100 == pytest.approx(60)
    assert host.gate.timing == newest


def test_a_plan_without_a_period_sets_it_free(channel: Path) -> None:
    host = Host()
    assert host.loop().hold_ms > 0
    late = host.loop(compute_ms=170)
    assert late.skips and late.drift_ms
    publish(channel, pack_timing(Timing(version=2)))
    free = host.loop()
    assert (free.hold_ms, free.drift_ms, free.skips) == (0, 0, 0)


@pytest.mark.parametrize("late_ms", range(0, 100, 7))
def test_a_late_loop_never_waits_a_whole_period_at_once(channel: Path, late_ms: float) -> None:
    publish(channel, pack_timing(Timing(2, 92, 20, 10, loop_ms=90, burst_ms=40)))
    host = Host()
    for _ in range(4):
        host.loop()
    loops = [host.loop(compute_ms=50 + late_ms), *(host.loop() for _ in range(4))]
    assert max(loop.hold_ms for loop in loops) <= 0.55 * 92
    assert sum(loop.skips for loop in loops) == (late_ms > 12)
    assert loops[-1].drift_ms <= 10


def test_it_never_holds_for_more_than_three_of_its_own_loops(channel: Path) -> None:
    publish(channel, pack_timing(Timing(2, period_ms=167 * 86_400_000)))
    host = Host()
    assert [host.loop().hold_ms for _ in range(3)] == [0, 0, 0]


def test_a_stream_of_new_plans_cannot_renew_a_hold(channel: Path) -> None:
    host = Host()
    host.loop()

    def put_off() -> None:
        version = host.gate.timing.version + 1
        publish(channel, pack_timing(Timing(version, 1000, shift_ms=(host.now_ms + 120) % 1000)))

    host.on_wake = put_off
    put_off()
    assert 0 < host.loop().hold_ms <= 3 * 90


def test_a_held_gate_obeys_a_new_plan_within_100_ms(channel: Path) -> None:
    publish(channel, pack_timing(Timing(2, period_ms=20_000)))
    host = Host()
    host.on_wake = lambda: publish(channel, pack_timing(Timing(3)))
    loop = host.loop(compute_ms=10_000)
    assert 0 < loop.hold_ms <= 100
    assert (loop.version, loop.took_turn) == (3, False)


@pytest.mark.parametrize("period_ms", [94, 95, 100, 125, 200, 89, 61])
@pytest.mark.parametrize("loops_a_plan", [3, 10_000])
def test_no_plan_costs_a_job_that_meets_nobody_over_5_points(
    channel: Path, period_ms: float, loops_a_plan: int
) -> None:
    host = Host()
    began_ms = host.now_ms
    for number in range(1500):
        if number % loops_a_plan == 0:
            publish(channel, pack_timing(Timing(2 + number, period_ms, 37 * number, 5, 90, 40)))
        host.loop()
    assert 1 - 1500 * 90 / (host.now_ms - began_ms) < 0.05


@pytest.mark.parametrize(
    ("period_ms", "stalls"),
    [(200, [30]), (200, [30, 31]), (200, [1, 2, 3]), (120, range(3, 1500, 10))],
)
def test_one_hosts_checkpoints_do_not_pass_for_the_cost_of_running_free(
    channel: Path, period_ms: float, stalls: Sequence[int]
) -> None:
    publish(channel, pack_timing(Timing(2)))
    hosts = Host(), Host()
    began_ms = hosts[0].now_ms
    for number in range(1500):
        if number == 8:
            publish(channel, pack_timing(Timing(3, period_ms, 20, 15, 100, 40)))
        hosts[0].now_ms += (number in stalls) * 20_000 / len(stalls)
        for host in hosts:
            host.now_ms += 60
            host.gate.begin_burst()
        ended_ms = max(host.now_ms for host in hosts) + 40
        for host in hosts:
            host.now_ms = ended_ms
            host.gate.end_burst()
    assert 1 - (1500 * 100 + 20_000) / (ended_ms - began_ms) < 0.05


def test_it_bears_more_only_while_running_free_is_seen_to_cost_more(channel: Path) -> None:
    publish(channel, pack_timing(Timing(2, 100, 20, 15, 90, 40)))
    host = Host()

    def turns_taken(loops: int, free_burst_ms: float) -> int:
        taken = 0
        for _ in range(loops):
            host.now_ms += 50
            with host.gate.burst():
                on_grid = abs(math.remainder(host.now_ms - 20, 100)) < 1e-3
                host.now_ms += 40 if on_grid else free_burst_ms
            taken += bool(host.gate.last_loop and host.gate.last_loop.took_turn)
        return taken

    assert turns_taken(200, free_burst_ms=63) > 180
    turns_taken(FORGET_EVERY_TURNS, free_burst_ms=40)
    assert turns_taken(200, free_burst_ms=40) == 0


def test_a_loop_that_is_half_written_or_not_finite_is_ignored() -> None:
    def record(loop: Loop) -> bytes:
        channel = bytearray(CHANNEL_BYTES)
        write_loop(ring_of(channel), loop)
        return bytes(channel[RING_OFFSET:][:LOOP_BYTES])

    old = Loop(0, 1, 1.8e12, 50.1, 9.2, 40.3, 0.1, 0, 7)
    new = Loop(128, 2, 1.8e12 + 25_600, 50.2, 9.1, 40.4, 0.2, 1, 8)
    assert unpack_loop(record(new)) == new
    for cut in range(8, LOOP_BYTES, 8):
        assert unpack_loop(record(new)[:cut] + record(old)[cut:]) is None
    assert unpack_loop(record(old._replace(hold_ms=math.inf))) is None
    assert unpack_loop(bytes(LOOP_BYTES)) is None


@pytest.mark.usefixtures("channel")
@pytest.mark.parametrize("step_ms", [-3_600_037, -250, -95, -30, 30, 3_600_037])
def test_a_clock_step_holds_it_for_a_period_at_most(step_ms: float) -> None:
    host = Host()
    host.loop()
    host.step_ms = step_ms
    loops = [host.loop() for _ in range(4)]
    assert max(loop.hold_ms for loop in loops) <= 101
    assert loops[-1].began_ms % 100 == pytest.approx(20)


@pytest.mark.usefixtures("channel")
def test_hosts_that_disagree_about_a_skip_agree_on_the_next_loop() -> None:
    hosts = Host(), Host(step_ms=2)

    def loop_together(compute_ms: float) -> list[float]:
        for host in hosts:
            host.now_ms += compute_ms
            host.gate.begin_burst()
        began_ms = [host.now_ms for host in hosts]
        for host in hosts:
            host.now_ms = max(began_ms) + 40
            host.gate.end_burst()
        return began_ms

    loop_together(50)
    assert loop_together(74) == pytest.approx([1_000_234, 1_000_318], abs=1e-6)
    assert loop_together(50) == pytest.approx([1_000_420, 1_000_418], abs=1e-6)
    assert loop_together(50) == pytest.approx([1_000_520, 1_000_518], abs=1e-6)
