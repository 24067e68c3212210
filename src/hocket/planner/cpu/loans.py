"""A reservation's CPU jobs go before the borrowers of its servers, as its trainings do.

No borrower starts on a server where it could end such a job. One that waits, and would have room
but for borrowers, has them evicted, and its servers are not lent again meanwhile. A tentative
group of a set takes such a place at once, but evicts only when the whole set has its places.
"""

from collections.abc import Callable, Iterable, Sequence
from typing import NamedTuple

from hocket.model.calendar import Reservation
from hocket.planner.cpu.holder import Holder

Count = Callable[[Iterable[Holder], int], None]  # takes their room, or with -1 gives it back
Places = dict[str, list[int]]  # by part of a waiting job, its servers
Find = Callable[[], Places]  # where it would start, if anywhere


class Recall(NamedTuple):
    places: Places
    borrowers: list[Holder]  # that must first leave those


class Loans:
    """Of one pool, with the cluster's numbers for its servers."""

    def __init__(self) -> None:
        self.borrowers: dict[Holder, None] = {}
        self.has_news = False  # since `unlent` was last asked
        self._exposed: dict[Holder, None] = {}  # CPU jobs that name a reservation, and may be ended
        self._awaited: dict[str, Recall] = {}  # by waiting job

    @property
    def waiting(self) -> Iterable[str]:
        """The jobs for which borrowers are leaving."""
        return self._awaited.keys()

    def add(self, holder: Holder) -> None:
        request = holder.request
        if request.borrow:
            self.borrowers[holder] = None
        elif request.reservation and request.may_run_again:
            self._exposed[holder], self.has_news = None, True

    def remove(self, holder: Holder) -> None:
        self.has_news |= holder in self._exposed
        self._exposed.pop(holder, None)
        self.borrowers.pop(holder, None)

    def forget(self, name: str) -> None:
        self.has_news |= self._awaited.pop(name, None) is not None

    def unlent(self, calendar: Sequence[Reservation]) -> set[int]:
        self.has_news = False
        own = (it for it in self._exposed if any(each.is_meant_by(it.request) for each in calendar))
        awaited = (_all(it.places) for it in self._awaited.values())
        return set[int]().union(*(it.placement.servers for it in own), *awaited)

    def note(self, name: str, recall: Recall) -> None:
        self._awaited[name], self.has_news = recall, True

    def grace_s(self, name: str) -> float:
        """The longest of the borrowers that a job awaits."""
        recall = self._awaited.get(name, Recall({}, []))
        return max((it.request.grace_s for it in recall.borrowers), default=0.0)

    def take_back(self, name: str) -> list[Holder] | None:
        """The borrowers that have yet to be told to leave for a job. None once all have gone."""
        recall = self._awaited.get(name)
        there = [it for it in recall.borrowers if it in self.borrowers] if recall else []
        untold = [it for it in there if not it.is_leaving]
        for borrower in untold:
            borrower.is_leaving = True
        return untold if there else None


def recall_of(there: list[Holder], count: Count, find: Find) -> Recall | None:
    """Where a waiting job would start, once the fewest of these borrowers have left."""
    leaving, staying = ([it for it in there if it.is_leaving == so] for so in (True, False))
    count(leaving, -1)
    going = [] if find() else _fewest(staying, count, find)
    servers = _all(places := find())
    count([*leaving, *going], +1)
    near = [it for it in leaving if not servers.isdisjoint(it.placement.servers)]
    return Recall(places, [*near, *going]) if places else None


def _all(places: Places) -> set[int]:
    return set[int]().union(*places.values())


def _fewest(borrowers: list[Holder], count: Count, find: Find) -> list[Holder]:
    """Leaves those that it returns uncounted. Those that have run longest are spared first."""
    count(borrowers, -1)
    servers, going = _all(find()), list[Holder]()
    near = [it for it in borrowers if not servers.isdisjoint(it.placement.servers)]
    count((it for it in borrowers if servers.isdisjoint(it.placement.servers)), +1)
    for borrower in sorted(near, key=lambda it: it.started_s):
        count([borrower], +1)
        if not find():
            count([borrower], -1)
            going.append(borrower)
    return going
