"""The follower: a gate for a job that has none, made from what its taps record.

It finds the job's loop, writes loops and traffic to its own part of the gate file, and gives the
taps their orders. The job never waits for it, and no error of its own can end the job: its last
order runs out, and the job runs free. One thread reads the taps, and another talks to other shims,
so that a silent server delays no order.
"""

import os
import threading
import time
import traceback
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path

from hocket.agent.shim.absent_ranks import AbsentRanks
from hocket.agent.shim.agreement import ENDS_TOLD, Agreement, End, children_of
from hocket.agent.shim.job_clock import JobClock
from hocket.agent.shim.marked_loops import MarkedLoops
from hocket.agent.shim.orders import Json, Orders, owner_of
from hocket.agent.shim.peers import calling
from hocket.agent.shim.rank_directory import RankDirectory, Requests, ask_homes
from hocket.agent.shim.tapped_traffic import TappedTraffic
from hocket.agent.shim.taps import TapOrders
from hocket.agent.timeouts import (
    FASTEST_TAP_LOOK_S,
    FIRST_WORD_S,
    MARKER_REVIEW_S,
    MARKER_SEARCH_S,
    PEER_ANSWERS_S,
    RAREST_WORD_S,
    TAP_LOOK_S,
)
from hocket.gate import channel
from hocket.gate.channel import Followed, Loop, Timing
from hocket.gate.finder import LEAST_LOOPS, SAME_LOOP, Marker, Runs, confirm_marker, find_marker
from hocket.gate.tap_file import Order

LOOKS_A_LOOP = 12

_SEARCH_SHARE = 0.01  # of a core, at most
_CLOCK_STEP_S = 0.05
_CALLS_AT_ONCE = 16  # each gets all their requests, which must fit in one line


class Follower:
    def __init__(self, orders: Orders, tap: TapOrders, clock: JobClock, gate_file: int) -> None:
        self._orders, self._holds, self._clock = orders, tap["holds"], clock
        self._gate_file = gate_file
        self._node_rank, self._servers = orders["node_rank"], len(orders["peers"])
        self._directory = RankDirectory(self._node_rank, self._servers)
        self.absent = AbsentRanks(f"server {orders['environment'].get('HOCKET_SERVER')}")
        owner = (owner_of(orders) or [os.geteuid()])[0]
        self._traffic = TappedTraffic(Path(tap["folder"]), owner, self._node_rank, self._directory)
        self._runs, self._part = Runs(), bytearray(channel.FOLLOWER_BYTES)
        self._loops: MarkedLoops | None = None
        self._recent = deque[Loop](maxlen=2 * ENDS_TOLD)  # of those, as it numbers them
        self._offset: int | None = None  # from those numbers to the job's, once it is known
        self._written_ms, self._next_number = 0.0, 1
        self._agreed: Agreement | None = None
        self._passed_on: Agreement | None = None
        self._has_burst = self._has_own_gate = False
        self._origin_s = time.time() - time.monotonic()
        self._searched: tuple[float, float, int] = 0.0, 0.0, 0  # when, how long, the transfers
        self._word_at_s, self._word_pause_s = 0.0, FIRST_WORD_S
        self._has_news = threading.Event()

    def start(self) -> None:
        for work in self._keep_following, self._keep_talking:
            threading.Thread(target=_contained, args=[work], daemon=True).start()

    def hear(self, body: Json) -> Json:
        """For another shim's request, on a thread of its own."""
        body = body[str(self._node_rank)]
        if "wanted" in body:
            return self._directory.hear(body)
        if "counts" in body:
            return self.absent.hear(body)
        word = Agreement.from_json(body["agreement"])
        if self._node_rank and word.serial > (self._agreed.serial if self._agreed else 0):
            self._agreed = word
            self._has_news.set()
        return {}

    def _keep_following(self) -> None:
        slow_s, pause_s = 0.0, TAP_LOOK_S
        try:
            while not self._clock.is_over.wait(pause_s):
                order = self._follow()
                self._traffic.give(order)
                if time.monotonic() >= slow_s:
                    slow_s = time.monotonic() + TAP_LOOK_S - FASTEST_TAP_LOOK_S
                    self._look_around()
                pause_s = TAP_LOOK_S
                if order.windows and self._loops:
                    look_s = self._loops.marker.loop_us / 1e6 / LOOKS_A_LOOP
                    pause_s = max(FASTEST_TAP_LOOK_S, min(look_s, TAP_LOOK_S))
        finally:
            self._traffic.give(Order())

    def _follow(self) -> Order:
        transfers = self._traffic.read()
        if abs((origin_s := time.time() - time.monotonic()) - self._origin_s) > _CLOCK_STEP_S:
            self._origin_s, self._runs, transfers = origin_s, Runs(), []
            self._begin(self._loops.marker if self._loops else None)
        new_runs = self._runs.add(it for _, it in transfers)
        if not (loops := self._loops):
            return Order()
        self._recent += loops.add(new_runs, transfers)
        self._write_loops()
        loops.follow(self._timing(), time.time_ns() // 1000)
        return loops.order() if self._may_hold() else Order()

    def _timing(self) -> Timing:
        return channel.unpack_timing(os.pread(self._gate_file, channel.TIMING_BYTES, 0)) or Timing()

    def _may_hold(self) -> bool:
        is_allowed = self._has_burst
        if self._node_rank:
            is_allowed = bool(self._agreed and self._agreed.may_hold)
        return is_allowed and self._holds and not self._has_own_gate

    def _look_around(self) -> None:
        self._traffic.look_for_taps()
        self._has_own_gate = channel.has_gate(os.pread(self._gate_file, channel.SENT_OFFSET, 0))
        self._search_if_due()
        if self._node_rank == 0 and self._loops and time.monotonic() >= self._word_at_s:
            self._give_word(self._loops.marker)
        if sent := self._traffic.sent(self._loops.loop_bytes if self._loops else 0.0):
            self._part[channel.FOLLOWER_SENT] = channel.pack_sent(sent)
        if transfers := self._traffic.transfers:
            if self._traffic.communicators:  # else its program has ended, and cannot be hung
                news = Followed(time.monotonic(), transfers, self._may_hold())
                self._part[channel.FOLLOWER_NEWS] = channel.pack_followed(news)
            with suppress(OSError):  # the job has filled its /dev/shm
                os.pwrite(self._gate_file, self._part, channel.CHANNEL_BYTES)
        if self._loops:
            loop_s = self._loops.marker.loop_us / 1e6
            self.absent.look(transfers, loop_s, self._traffic.communicators)
        if self._directory.is_due or self.absent.is_due:
            self._has_news.set()

    def _search_if_due(self) -> None:
        searched_s, took_s, transfers = self._searched
        pause_s = max(
            MARKER_REVIEW_S if self._is_settled() else MARKER_SEARCH_S, took_s / _SEARCH_SHARE
        )
        if transfers == self._traffic.transfers or time.monotonic() < searched_s + pause_s:
            return
        began_s, kept = time.thread_time(), self._loops.marker if self._loops else None
        found = self._search(kept)
        self._searched = time.monotonic(), time.thread_time() - began_s, self._traffic.transfers
        if found and not (kept and _is_the_same(found, kept)):
            self._begin(found)
        elif found and found.has_burst and not self._has_burst:
            self._has_burst, self._word_at_s = True, 0.0

    def _is_settled(self) -> bool:
        if not (self._loops and self._loops.fits and self._recent):
            return False
        marker, agreed = self._loops.marker, self._agreed
        is_current = time.time() * 1e6 - _ended_us(self._recent[-1]) < LEAST_LOOPS * marker.loop_us
        return is_current and (not self._node_rank or not agreed or _has_loop_of(marker, agreed))

    def _search(self, kept: Marker | None) -> Marker | None:
        """A server that lacks the first one's marker, as a later stage may, has one of its own."""
        if self._node_rank == 0:
            return find_marker(self._runs.in_order(), kept)
        if not (agreed := self._agreed):
            return None
        runs = self._runs.in_order()
        found = confirm_marker(runs, agreed.key, agreed.quiet_us) or find_marker(runs, kept)
        return found if found and _has_loop_of(found, agreed) else None

    def _begin(self, marker: Marker | None) -> None:
        """The latest loops are still in the runs. Those that were not reported are counted too."""
        if marker is None:
            return
        self._written_ms = min(self._written_ms, time.time() * 1000)
        since_us = max(
            time.time() * 1e6 - (ENDS_TOLD + 2) * marker.loop_us, 1000 * self._written_ms
        )
        runs = [run for run in self._runs.in_order() if run.ready_us > since_us]
        self._loops = MarkedLoops(marker, self._traffic.hides_holds, self._loops)
        self._loops.follow(self._timing(), 0)
        self._recent.clear()
        self._recent += self._loops.add(runs, ())
        self._offset = None
        self._has_burst, self._word_at_s, self._word_pause_s = marker.has_burst, 0.0, FIRST_WORD_S

    def _write_loops(self) -> None:
        new = [loop for loop in self._recent if loop.began_ms > self._written_ms]
        if new and self._node_rank == 0 and self._offset is None:
            self._offset = self._next_number - new[0].number
        elif new and self._node_rank and self._agreed:
            offset = self._agreed.offset(self._ends(0))
            self._offset = self._offset if offset is None else offset
        if self._offset is None:
            return
        for loop in new:
            self._next_number, self._written_ms = loop.number + self._offset + 1, loop.began_ms
            ring = memoryview(self._part)[channel.FOLLOWER_RING].cast("d")
            channel.write_loop(ring, loop._replace(number=loop.number + self._offset))

    def _ends(self, offset: int) -> list[End]:
        ahead_us = int((self._clock.now_s() - time.time()) * 1e6)
        return [(loop.number + offset, _ended_us(loop) + ahead_us) for loop in self._recent]

    def _give_word(self, marker: Marker) -> None:
        self._write_loops()
        if self._offset is None:
            return
        self._word_at_s = time.monotonic() + self._word_pause_s
        self._word_pause_s = min(4 * self._word_pause_s, RAREST_WORD_S)
        serial = self._agreed.serial + 1 if self._agreed else 1
        ends = tuple(self._ends(self._offset)[-ENDS_TOLD:])
        self._agreed = Agreement(serial, *marker[:3], self._may_hold(), ends)
        self._has_news.set()

    def _keep_talking(self) -> None:
        while self._has_news.wait() and not self._clock.is_over.is_set():
            self._has_news.clear()
            with suppress(Exception):  # the job has the key too, and may answer anything
                self._talk()

    def _talk(self) -> None:
        ask = partial(ask_homes, self._call, self._node_rank, self._servers)
        if (word := self._agreed) and word != self._passed_on:
            self._passed_on, children = word, children_of(self._node_rank, self._servers)
            self._call({child: {"agreement": word._asdict()} for child in children})
        if self._directory.is_due:
            self._directory.exchange(ask)
        if self.absent.is_due:
            self.absent.compare(ask)

    def _call(self, requests: Requests) -> dict[int, Json]:
        answers: dict[int, Json] = {}
        ranks = list(requests)
        for at in range(0, len(ranks), _CALLS_AT_ONCE):
            some = {rank: requests[rank] for rank in ranks[at : at + _CALLS_AT_ONCE]}
            with suppress(OSError), calling(self._orders, "tap", PEER_ANSWERS_S) as call:
                answers |= call(list(some), {str(rank): body for rank, body in some.items()})
        return answers


def _is_the_same(found: Marker, kept: Marker) -> bool:
    return (found.key, found.quiet_us) == (kept.key, kept.quiet_us)


def _has_loop_of(marker: Marker, agreed: Agreement) -> bool:
    is_as_long = agreed.loop_us / SAME_LOOP < marker.loop_us < agreed.loop_us * SAME_LOOP
    return is_as_long or (marker.key, marker.quiet_us) == (agreed.key, agreed.quiet_us)


def _ended_us(loop: Loop) -> int:
    return int((loop.began_ms + loop.burst_ms) * 1000)


def _contained(work: Callable[[], None]) -> None:
    try:
        work()
    except Exception:
        with suppress(OSError):
            traceback.print_exc()
