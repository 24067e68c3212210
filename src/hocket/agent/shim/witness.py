"""What a shim sees of the network between its job's servers, for `scheduler.core.attempts.cuts`.

The servers form a ring by node rank, which any cut between them crosses. Each shim probes its two
neighbours once a second. It records the gaps in their kernels' answers, when their shims were last
there, and whether it stood still itself. It judges nothing.

A task that ends also asks here whether the servers that do not answer it can be reached at all.
"""

import math
import threading
import time
from collections import deque
from collections.abc import Callable
from contextlib import closing
from dataclasses import dataclass, field

from hocket.agent.shim.orders import Orders
from hocket.agent.shim.outcome import ExitRecord, Witnessed
from hocket.agent.shim.probes import MOST_AT_ONCE, Address, Answer, Prober, addresses_of
from hocket.agent.shim.step import in_thread
from hocket.agent.shim.stopwatch import Stopwatch
from hocket.agent.timeouts import (
    LAST_PROBE_AFTER_S,
    LAST_PROBES_S,
    PEER_PROBE_S,
    PROBE_PEERS_EVERY_S,
)

MOST_KEPT = 8  # of each kind, to fit a `model.messages.Exit`
ROUNDS_OF_A_GAP = 3  # unanswered in a row. All but the first try several paths
_MOST_SOUGHT = 64  # beside the neighbours; each takes several sockets
_LEAST_PAUSE_S = 4 * PROBE_PEERS_EVERY_S


@dataclass
class Neighbour:
    """Its times are by the monotonic clock, and are those at which probes were sent."""

    addresses: list[Address] = field(default_factory=list)
    open_s: float = 0.0  # when its shim's port last was open; 0: never
    gaps: deque[tuple[float, float]] = field(default_factory=lambda: deque(maxlen=MOST_KEPT))
    missed: int = 0  # rounds in a row
    _answered_s: float = 0.0
    _since_s: float = 0.0

    @property
    def is_in_doubt(self) -> bool:
        return 0 < self.missed < ROUNDS_OF_A_GAP

    def to_probe(self) -> list[Address]:
        count = MOST_AT_ONCE // 2 if self.missed else max(1, len(self.addresses))
        return (self.addresses * count)[: min(count, MOST_AT_ONCE // 2)]

    def note(self, sent_s: float, answers: list[tuple[Address, Answer]]) -> None:
        heard = {answer: address for address, answer in answers}
        if "open" in heard:
            self.addresses, self.open_s = [heard["open"]], sent_s
        if "open" in heard or "closed" in heard:
            self.missed, self._answered_s = 0, sent_s
        elif "silent" in heard:
            if not self.missed:  # this shim may have been paused since the last answer
                self._since_s = max(self._answered_s, sent_s - PROBE_PEERS_EVERY_S)
            self.missed += 1
            if self.missed > ROUNDS_OF_A_GAP:
                self.gaps.pop()
            if self.missed >= ROUNDS_OF_A_GAP:
                self.gaps.append((self._since_s, sent_s))


class Witness:
    def __init__(self, orders: Orders, is_gone: Callable[[int], bool]) -> None:
        self._orders, self._is_gone = orders, is_gone
        self._neighbours: dict[int, Neighbour] = {}  # by node rank; also those that have gone
        self._lock = threading.Lock()
        self._hurry, self._has_ended = threading.Event(), threading.Event()
        self._work_ended_s, self._last_probe_s = 0.0, math.inf
        self._is_watching = False
        self._pause_s: tuple[float, float] | None = None
        self._sought: set[int] = set()

    def begin(self) -> None:
        self._is_watching = bool(self._orders["peers"]) and in_thread(self._watch)

    def note_end_of_work(self) -> None:
        """A probe at once shows whether a cut came before a failure, or only soon after."""
        self._work_ended_s = time.monotonic()
        self._hurry.set()

    def are_out_of_reach(self, servers: int) -> bool:
        """Whether no kernel of this set of `roll` answers. They are probed from the first call on.

        A shim that has never reached any other may be behind a firewall, and so knows nothing.
        """
        if servers.bit_count() > _MOST_SOUGHT:
            return False
        with self._lock:
            self._sought = {rank for rank in range(servers.bit_length()) if servers >> rank & 1}
            known = self._neighbours
            return any(it.open_s for it in known.values()) and all(
                rank in known and known[rank].missed >= ROUNDS_OF_A_GAP for rank in self._sought
            )

    def record(self, end: ExitRecord, now_s: Callable[[], float]) -> Witnessed:
        """Ends the watch. After a failure it first finds out whether the neighbours are there.

        `now_s` is the job's clock. A port that was never open may be behind a firewall.
        """
        if not self._is_watching:
            return {}
        self._sought = set()
        has_failed = (end["cause"], end["code"]) != ("exited", 0) or "cut_short" in end
        has_failed |= end.get("save") == "too_late"
        self._last_probe_s = max(time.monotonic(), self._work_ended_s + LAST_PROBE_AFTER_S)
        self._hurry.set()
        self._has_ended.wait(LAST_PROBES_S if has_failed else 0.0)
        with self._lock:
            seen = sorted((it.open_s, rank) for rank, it in self._neighbours.items() if it.open_s)
            gaps = sorted((gap, rank) for _, rank in seen for gap in self._neighbours[rank].gaps)
        if not (has_failed or gaps or self._pause_s):
            return {}
        origin_s = now_s() - time.monotonic()
        found = Witnessed(
            gaps=[(rank, origin_s + a, origin_s + b) for (a, b), rank in gaps[-MOST_KEPT:]],
            last_seen=[(rank, origin_s + at_s) for at_s, rank in seen[-MOST_KEPT:]],
            began_s=max(0.0, origin_s + time.monotonic() - Stopwatch().read().ran_s),
        )
        if self._pause_s:
            found["pause"] = (None, origin_s + self._pause_s[0], origin_s + self._pause_s[1])
        return found

    def _watch(self) -> None:
        with closing(Prober(self._orders["enter_network"])) as prober:
            sent_s = math.inf
            while ranks := self._ring() | self._sought:
                before_s, sent_s = sent_s, self._probe(prober, ranks)
                if sent_s - before_s > _LEAST_PAUSE_S:
                    self._pause_s = before_s, sent_s - PROBE_PEERS_EVERY_S
                if any(self._neighbours[rank].is_in_doubt for rank in ranks):
                    time.sleep(max(0.0, sent_s + PEER_PROBE_S - time.monotonic()))  # if no route
                    continue
                if sent_s >= self._last_probe_s:
                    break
                next_s = min(sent_s + PROBE_PEERS_EVERY_S, self._last_probe_s)
                self._hurry.wait(max(0.0, next_s - time.monotonic()))
                self._hurry.clear()
        self._has_ended.set()

    def _ring(self) -> set[int]:
        """The nearest server on each side whose task is not known to be gone."""
        own, servers = self._orders["node_rank"], len(self._orders["peers"])
        sides = (((own + way * steps) % servers for steps in range(1, servers)) for way in (1, -1))
        nearest = (next((it for it in side if not self._is_gone(it)), None) for side in sides)
        return {rank for rank in nearest if rank is not None}

    def _probe(self, prober: Prober, ranks: set[int]) -> float:
        with self._lock:
            neighbours = {rank: self._neighbours.setdefault(rank, Neighbour()) for rank in ranks}
        for rank, it in neighbours.items():
            it.addresses = it.addresses or addresses_of(*self._orders["peers"][rank])
        probes = [(it, address) for it in neighbours.values() for address in it.to_probe()]
        sent_s = time.monotonic()
        answers = list(zip(probes, prober.probe([address for _, address in probes]), strict=True))
        with self._lock:
            for it in neighbours.values():
                it.note(sent_s, [(to, answer) for (of, to), answer in answers if of is it])
        return sent_s
