"""A server's loops as a marker cuts them, and the gate's rule applied to them. It has no I/O.

A tap knows no rule, and cannot wait for the shim. So the rule is asked in advance: for which times
of arrival would it hold the next marker, and until when? Those are the *windows* of its order.
They rest on the loop that is under way, so they are worked out on a copy of the rule's state. The
next marker closes that loop, and it is then charged to the budget as it really went.

One thing differs from a gate. A tap cannot pause a job after its burst, so the whole wait for a
turn that was given up comes before the next burst.
"""

from bisect import bisect_left
from collections import deque
from collections.abc import Iterable
from copy import copy
from operator import attrgetter
from statistics import median
from typing import NamedTuple

from hocket.gate import rule
from hocket.gate.channel import Loop, Timing
from hocket.gate.finder import RUNS_KEPT, SAME_BYTES, Marker, Run, burst_end_us
from hocket.gate.rule import NO_TURN, Pacing
from hocket.gate.tap_file import MOST_HOLD_US, Order, Transfer

TURNS_ORDERED = 4  # after which a job whose shim is silent runs free

_LOOPS_JUDGED = 16
_LEAST_LIKE = 0.6  # of those must have the usual bytes, or the marker no longer fits
_UNHELD_KEPT = 32
_PLANS_KEPT = 8
_ON_TIME_MS = 2.0


class Arrival(NamedTuple):
    ready_us: int
    held_us: int
    process: int


class MarkedLoops:
    def __init__(self, marker: Marker, hides_holds: bool, earlier: "MarkedLoops | None") -> None:
        """`hides_holds` says that the job's compute goes on during a hold."""
        self.marker = marker
        self._hides_holds = hides_holds
        self._runs: list[Run] = []  # of the open loop
        self._arrivals: list[Arrival] = []  # of its transfers of the marker's kind
        self._pacing, self._timing = Pacing(), Timing()  # as of the latest closed loop
        self._plans = deque[tuple[int, Timing]](maxlen=_PLANS_KEPT)  # each from when it was ordered
        self._ended_us = 0  # that loop's burst
        self._burst_ms = 0.0
        self._loops = 0
        self._loop_bytes = deque[float](maxlen=_LOOPS_JUDGED)
        self._unheld = deque[Loop](maxlen=_UNHELD_KEPT)
        if earlier:  # a new marker forgives no debt
            new, old = self._pacing, earlier._pacing
            new.credit_periods, new.spell_turns = min(0.0, old.credit_periods), old.spell_turns
            new.free_until_ms = old.free_until_ms

    @property
    def loop_bytes(self) -> float:
        return median(self._loop_bytes or [self.marker.loop_bytes])

    @property
    def fits(self) -> bool:
        usual = self.loop_bytes
        like = sum(abs(each - usual) <= SAME_BYTES * usual for each in self._loop_bytes)
        return like >= _LEAST_LIKE * len(self._loop_bytes)

    def follow(self, timing: Timing, now_us: int) -> None:
        """Plans are followed in the order of their versions, and each as it was first seen."""
        if timing.version > (self._plans[-1][1].version if self._plans else 0):
            self._plans.append((now_us, timing))

    def add(self, runs: Iterable[Run], transfers: Iterable[tuple[int, Transfer]]) -> list[Loop]:
        """Takes new runs, and the transfers by process. Returns the loops that they close."""
        self._arrivals += (
            Arrival(it.ready_us, it.held_us, process)
            for process, it in transfers
            if it.key == self.marker.key and it.sent_bytes
        )
        self._runs += (run for run in runs if run.ready_us > self._ended_us)
        self._runs.sort(key=attrgetter("ready_us"))
        closed, first, done_us = [], None, 0
        for place, run in enumerate(self._runs):
            if run.key != self.marker.key:
                continue
            if first is None:
                first = place
            elif run.ready_us - done_us >= self.marker.quiet_us:
                closed += self._close(self._runs[first:place], run.ready_us)
                first = place
            done_us = run.done_us
        self._runs = [] if first is None else self._runs[first:][:RUNS_KEPT]
        del self._arrivals[RUNS_KEPT:]
        return closed

    def order(self) -> Order:
        """For the next marker, and a few later ones in case no other order comes in time."""
        key, quiet_us = self.marker.key, self.marker.quiet_us
        if not (self._runs and self._ended_us and self._plans and self.fits):
            return Order(key, quiet_us)
        pacing, timing = copy(self._pacing), self._plans[-1][1]
        loop = self._pass(pacing, self._runs, self.loop_bytes, self._runs[-1].done_us + quiet_us)
        if timing.version != loop.version:
            _follow(pacing, timing)
        if not rule.follows_plan(pacing):
            return Order(key, quiet_us)
        # A process that is late for the open loop's turn must not be held for the next.
        from_us = max(run.done_us for run in self._runs if run.key == key) + quiet_us
        windows = _windows(pacing, from_us, loop.began_ms)
        return Order(key, quiet_us, windows)

    def _close(self, runs: list[Run], next_us: int) -> list[Loop]:
        """The first has no burst before it, and is left out."""
        sent_bytes, is_first = sum(run.sent_bytes for run in runs), not self._ended_us
        loop = self._pass(self._pacing, runs, sent_bytes, next_us)
        self._timing = self._timing_at(loop.began_ms * 1000)
        self._arrivals = [each for each in self._arrivals if each.ready_us >= next_us]
        self._ended_us = self._end_us(runs, sent_bytes, next_us)
        self._burst_ms = loop.burst_ms
        if is_first:
            return []
        self._loops += 1
        self._loop_bytes.append(sent_bytes)
        if not loop.took_turn:
            self._unheld.append(loop)
        return [loop]

    def _timing_at(self, at_us: float) -> Timing:
        return max([self._timing, *(plan for since_us, plan in self._plans if since_us <= at_us)])

    def _end_us(self, runs: list[Run], sent_bytes: float, next_us: int) -> int:
        burst_bytes = self.marker.burst_share * min(sent_bytes, self.loop_bytes)
        return min(burst_end_us(runs, burst_bytes), next_us - 1)

    def _slowest(self, runs: list[Run], ended_us: int) -> Arrival:
        """The marker's arrival in the last of this server's processes to reach it."""
        firsts: dict[int, Arrival] = {}
        for each in sorted(self._arrivals, reverse=True):
            if runs[0].ready_us <= each.ready_us <= ended_us:
                firsts[each.process] = each
        if any(each.ready_us == runs[0].ready_us for each in firsts.values()):
            return max(firsts.values())
        return Arrival(runs[0].ready_us, 0, 0)  # it began before the marker was known

    def _hidden_ms(self, hold_ms: float, burst_ms: float) -> float:
        """How much of a hold cost nothing, since the compute within the burst went on.

        Such a burst seems shorter than any that was not held. One whose marker came late does too.
        """
        if not (self._hides_holds and hold_ms and self._unheld):
            return 0.0
        usual_ms = median(it.compute_ms for it in self._unheld)
        least_ms = min(it.burst_ms + max(0.0, it.compute_ms - usual_ms) for it in self._unheld)
        return min(hold_ms, max(0.0, least_ms - burst_ms))

    def _pass(self, pacing: Pacing, runs: list[Run], sent_bytes: float, next_us: int) -> Loop:
        """Takes the rule through one loop, as a gate would have."""
        ended_us = self._end_us(runs, sent_bytes, next_us)
        ready_us, held_us, _ = self._slowest(runs, ended_us)
        ready_ms, hold_ms, ended_ms = ready_us / 1000, held_us / 1000, ended_us / 1000
        began_ms, before_ms = ready_ms + hold_ms, min(self._ended_us, ready_us) / 1000
        compute_ms, burst_ms = ready_ms - before_ms, max(0.0, ended_ms - began_ms)
        if (timing := self._timing_at(ready_us + held_us)) != self._timing:
            _follow(pacing, timing)
        last_turn = pacing.last_turn
        go_ms = rule.release_ms(pacing, ready_ms, self._burst_ms + compute_ms)
        if hold_ms and pacing.period_ms:  # perhaps by an order that was out of date
            pacing.last_turn = int((began_ms + _ON_TIME_MS - pacing.shift_ms) // pacing.period_ms)
        elif go_ms > began_ms + _ON_TIME_MS:  # the order came too late
            pacing.last_turn = NO_TURN
        drift_ms, skips = rule.lateness(pacing, began_ms, last_turn)
        hidden_ms = self._hidden_ms(hold_ms, burst_ms)
        hold_ms, burst_ms = hold_ms - hidden_ms, burst_ms + hidden_ms
        if before_ms:
            rule.pause_ms(pacing, ended_ms, ended_ms - before_ms)
            rule.count_loop(pacing, ended_ms, ended_ms - before_ms, compute_ms, burst_ms)
        times_ms = ended_ms - burst_ms, compute_ms, hold_ms, burst_ms, drift_ms
        took_turn = pacing.last_turn != NO_TURN
        return Loop(self._loops, timing.version, *times_ms, max(0, skips), 0.0, took_turn, True)


def _follow(pacing: Pacing, timing: Timing) -> None:
    rule.follow(pacing, *timing[1:])


def _windows(pacing: Pacing, from_us: int, began_ms: float) -> tuple[tuple[int, int], ...]:
    """The rule holds for a turn from some moment on, which is found by halving."""
    taken, period_ms, windows = pacing.last_turn, pacing.period_ms, []

    def is_held(ready_us: int) -> bool:
        pacing.last_turn, ready_ms = taken, ready_us / 1000
        return ready_ms < rule.release_ms(pacing, ready_ms, ready_ms - began_ms) <= turn_ms

    first = int((from_us / 1000 - pacing.shift_ms) // period_ms) + 1
    for turn in range(first, first + TURNS_ORDERED):
        turn_ms = pacing.shift_ms + turn * period_ms
        until_us = int(turn_ms * 1000)
        times_us = range(max(from_us, until_us - MOST_HOLD_US), until_us, 100)
        if (place := bisect_left(times_us, True, key=is_held)) < len(times_us):
            windows.append((times_us[place], until_us))
        from_us = until_us + 1
    return tuple(windows)
