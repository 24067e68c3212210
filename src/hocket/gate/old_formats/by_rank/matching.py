"""Pairs the objects that a rank had with those that it has after a load, one to one.

Each attribute that held an object *offers* the one that it now holds in that position. They differ
where the load has followed the first rank's choices. The attribute with the most objects is then
believed, since the others only pick among those. Among equals, any choice will do that leaves
something for the other objects.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Mapping
from typing import Any

_MOST_MOVES = 100

# For each attribute: the name of the object that has it, and the names of the objects in it.
Links = Mapping[str, tuple[str, list[str]]]
_Offer = tuple[tuple[int, ...], Any]  # its weight, and the object


class Matching:
    def __init__(
        self, roots: dict[str, Any], reserved: dict[str, Any], loaded: Collection[int]
    ) -> None:
        """What is `reserved` goes to no other name. What is `loaded` is preferred to a copy."""
        self._found, self._loaded = dict(roots), loaded
        self._reserved = {id(it): name for name, it in (reserved | roots).items()}
        self._taken = dict(self._reserved)

    def run(
        self, links: Links, offered: Callable[[str, Any], list[Any]], spare: Callable[[Any], Any]
    ) -> dict[str, Any]:
        """`offered` gets an attribute's name and owner. `spare` copies an object, or gives None."""
        attributes, waits = defaultdict(list), Counter[str]()
        for attribute, (holder, members) in links.items():
            attributes[holder].append(attribute)
            waits.update(members)
        offers: dict[str, list[_Offer]] = {}
        settled = list(self._found)
        while settled:
            for attribute in (it for holder in settled for it in attributes.pop(holder, ())):
                holder, members = links[attribute]
                waits.subtract(members)
                if holder in self._found:
                    self._weigh(members, offered(attribute, self._found[holder]), offers)
            most = max((waits[it] for it in offers), default=0)  # where a cycle is broken
            settled = [it for it in offers if not waits[it]]
            settled = settled or [it for it in offers if waits[it] == most]
            self._settle({it: offers.pop(it) for it in settled}, spare)
        return self._found

    def _weigh(self, names: list[str], objects: list[Any], offers: dict[str, list[_Offer]]) -> None:
        size = min(len(set(names)), len(set(map(id, objects))))
        for name, it in zip(names, objects, strict=True):
            if it is not None and name not in self._found:
                is_its_own = self._reserved.get(id(it)) == name
                weight = is_its_own, size, -len(names), id(it) in self._loaded
                offers.setdefault(name, []).append((weight, it))

    def _settle(self, offers: dict[str, list[_Offer]], spare: Callable[[Any], Any]) -> None:
        best = {name: max(weight for weight, _ in each) for name, each in offers.items()}
        wishes = {name: [it for at, it in offers[name] if at == best[name]] for name in offers}
        for name in sorted(best, key=best.__getitem__, reverse=True):
            is_seated = self._seat(name, wishes, set())
            if not is_seated and (copy := spare(wishes[name][0])) is not None:
                self._found[name], self._taken[id(copy)] = copy, name

    def _seat(self, name: str, wishes: dict[str, list[Any]], tried: set[int]) -> bool:
        """It takes a free object, or one whose taker can move."""
        for it in sorted(wishes.get(name, ()), key=lambda it: id(it) in self._taken):
            if id(it) in tried or self._reserved.get(id(it), name) != name:
                continue
            tried.add(id(it))
            taker = self._taken.get(id(it), name)
            if taker == name or (len(tried) < _MOST_MOVES and self._seat(taker, wishes, tried)):
                self._found[name], self._taken[id(it)] = it, name
                return True
        return False
