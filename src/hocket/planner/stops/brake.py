"""For whom jobs are being stopped, and a brake on preempting for a job that then does not start.

Faults can make that happen a few times. More would be a loop, which is a bug, and this only limits
its harm: after each further round the job stops and evicts nobody for longer. The count is not in
the log, so a new planner begins it anew.
"""

import logging
import math
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass

from msgspec.structs import replace

from hocket.model.job import Request
from hocket.model.planning import JobView

FREE_ROUNDS = 3  # in vain, after which there is no pause
FIRST_PAUSE_S = 60.0  # and then fourfold
MOST_PAUSES = 5  # that make the next longer: the longest is 17 hours
JOBS_KEPT = 4096

log = logging.getLogger(__name__)


@dataclass(slots=True)
class _Account:
    rounds: int = 0  # in vain
    has_cost: bool = False  # the latest, which may yet bring a start
    until_s: float = -math.inf


class Brake:
    """One serves all pools."""

    def __init__(self) -> None:
        self._accounts: dict[str, _Account] = {}
        self._stopped_for: dict[str, str] = {}  # by job that is leaving
        self._awaiting = Counter[str]()  # how many of those, by the job that they leave for
        self._evicting: dict[str, bool] = {}  # owners, with whether the log has taken their starts

    def note_stops(self, name: str, stopped: Iterable[str]) -> None:
        for other in stopped:
            if other not in self._stopped_for:
                self._stopped_for[other] = name
                self._awaiting[name] += 1

    def note_evictions(self, name: str) -> None:
        self._evicting[name] = False

    def awaits_stops(self, name: str) -> bool:
        return name in self._awaiting

    def has_preempted(self, name: str) -> bool:
        """Whether a job has had others leave, since it last ran."""
        return name in self._awaiting or name in self._accounts

    def follow(self, view: JobView, now_s: float) -> None:
        name, placed = view.job, view.placed
        if name in self._stopped_for and not (placed and placed.stopping_s is not None):
            self._awaiting -= Counter([served := self._stopped_for.pop(name)])
            if view.ended:
                self._account(served).has_cost = True
        if view.ended:
            self._accounts.pop(name, None)
            self._evicting.pop(name, None)
        elif name in self._evicting and placed:
            self._evicting[name] = True
        elif self._evicting.pop(name, False):
            self._count_a_round(name, now_s)

    def lets_stop(self, name: str, now_s: float) -> bool:
        """For a job that still lacks room or quota."""
        if (account := self._accounts.get(name)) is None:
            return True
        if account.has_cost and not self.awaits_stops(name):
            self._count_a_round(name, now_s)
        return now_s >= account.until_s

    def on(self, request: Request) -> Request:
        account = self._accounts.get(request.name)
        if account is None or account.until_s <= request.spares_until_s:
            return request
        return replace(request, spares_until_s=account.until_s, is_braked=True)

    def _account(self, name: str) -> _Account:
        if name not in self._accounts and len(self._accounts) >= JOBS_KEPT:
            del self._accounts[next(iter(self._accounts))]
        return self._accounts.setdefault(name, _Account())

    def _count_a_round(self, name: str, now_s: float) -> None:
        account = self._account(name)
        account.rounds, account.has_cost = account.rounds + 1, False
        if account.rounds > FREE_ROUNDS:
            pause_s = FIRST_PAUSE_S * 4 ** min(account.rounds - FREE_ROUNDS - 1, MOST_PAUSES)
            account.until_s = now_s + pause_s
            text = "Job %s had others preempted %d times in vain, and preempts none for %.0f s."
            log.warning(text, name, account.rounds, pause_s)
