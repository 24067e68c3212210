"""One pool's servers, indexed by what the filters of `fit` ask about.

Many jobs get the same answer, which may be most of a site. So they share it until a server changes.
"""

from bisect import bisect_left, insort
from collections.abc import Callable, Iterable
from functools import cached_property, lru_cache

from hocket.model import hostlist
from hocket.model.resources import ServerSize

EXCLUSIONS_KEPT = 6000  # more than the front of the queue and a forecast have: each is slow to read
SETS_KEPT = 256

Servers = frozenset[int]
NO_SERVERS = Servers()


class Fleet:
    def __init__(self) -> None:
        self._numbers: dict[str, int] = {}  # by name
        self._found: dict[int, tuple[int, float]] = {}  # by server: cores and memory, or zeros
        self._by_amount = _ByAmount(), _ByAmount()  # likewise
        self._without_runtime: set[int] = set()
        self.named = lru_cache(EXCLUSIONS_KEPT)(self._named)
        self.union = lru_cache(SETS_KEPT)(NO_SERVERS.union)
        self.all_but = lru_cache(SETS_KEPT)(self._all_but)

    def __len__(self) -> int:
        return len(self._found)

    def __contains__(self, number: int) -> bool:
        return number in self._found

    def add(self, servers: Iterable[tuple[int, str]]) -> None:
        """By number and name. Nothing is known of their equipment yet."""
        names = dict(servers)
        self._numbers.update(zip(names.values(), names, strict=True))
        self._found.update(dict.fromkeys(names, (0, 0.0)))
        self._without_runtime.update(names)
        self._forget_answers()

    def remove(self, number: int) -> None:
        self.equip(number, 0, 0.0, has_runtime=True)
        del self._found[number]
        self._forget_answers()

    def equip(self, number: int, cores: int, memory_gib: float, has_runtime: bool) -> bool:
        """Notes what a server's agent has found, and returns whether that is news."""
        before, lacking = self._found[number], self._without_runtime
        if (found := (cores, memory_gib)) == before and has_runtime != (number in lacking):
            return False
        self._found[number] = found
        for index, old, new in zip(self._by_amount, before, found, strict=True):
            index.move(number, old, new)
        (lacking.discard if has_runtime else lacking.add)(number)
        vars(self).pop("without_runtime", None)
        return True

    @cached_property
    def without_runtime(self) -> Servers:
        return Servers(self._without_runtime)

    def smaller_than(self, declared: ServerSize, cores: int, memory_gib: float) -> Servers:
        """A server has what its pool declares, or less if its agent has found less."""
        if not declared.holds(cores, memory_gib):
            return self.all_but(NO_SERVERS)
        slots, (by_cores, by_memory) = declared.slots, self._by_amount
        return self.union(
            by_cores.below(lambda has: has >= cores),
            by_memory.below(lambda has: ServerSize(slots, 0, has).holds(0, memory_gib)),
        )

    def _named(self, hosts: str | None) -> Servers:
        names = hostlist.excluded(hosts) if hosts else ()
        return Servers(self._numbers[name] for name in names if name in self._numbers)

    def _all_but(self, servers: Servers) -> Servers:
        return Servers(self._found.keys() - servers)

    def _forget_answers(self) -> None:
        self.named.cache_clear()
        self.all_but.cache_clear()
        vars(self).pop("without_runtime", None)


class _ByAmount:
    """Servers by how much they have of one thing, where that is known."""

    def __init__(self) -> None:
        self._amounts: list[float] = []  # in order
        self._servers: dict[float, set[int]] = {}
        self._below: dict[int, Servers] = {}  # by how many amounts are too little

    def move(self, server: int, old: float, new: float) -> None:
        if old == new:
            return
        self._below.clear()
        if old:
            self._servers[old].remove(server)
            if not self._servers[old]:
                del self._servers[old], self._amounts[bisect_left(self._amounts, old)]
        if new:
            if new not in self._servers:
                insort(self._amounts, new)
            self._servers.setdefault(new, set()).add(server)

    def below(self, is_enough: Callable[[float], bool]) -> Servers:
        if (short := bisect_left(self._amounts, True, key=is_enough)) not in self._below:
            groups = map(self._servers.__getitem__, self._amounts[:short])
            self._below[short] = NO_SERVERS.union(*groups)
        return self._below[short]
