"""Resumes a checkpoint in which release 0.4 saved the attributes that differ between ranks.

Every rank loads the first's parts. Each attribute's outline was saved, with a name for each object
in it. A resume first finds one object for each name, among those that the script has made: see
`matching`. Only then does it write, so no object gets another's attributes.

An attribute that neither training nor the load has changed is each attempt's own, like a path.
"""

import pickle
import zlib
from collections import Counter, defaultdict
from collections.abc import Collection
from contextlib import suppress
from pathlib import PurePath
from typing import Any, NamedTuple

from hocket.gate.checks.snapshot import Snapshot
from hocket.gate.old_formats.by_rank.matching import Links, Matching
from hocket.gate.old_formats.by_rank.outlines import load_outline
from hocket.gate.old_formats.by_rank.places import Owners, Place, Places
from hocket.gate.printing import say

_Plain = dict[str, int]  # the checksums of an object's numbers, strings and paths


class _Saved(NamedTuple):
    owner: str
    holder: str  # the name of the object that has this attribute
    key: str
    sum: int
    kinds: list[str]  # of the objects in it
    members: list[str]  # their names
    differs: bool = False  # in any rank
    was_as_made: bool = False
    outline: bytes | None = None
    copies: bytes | None = None  # of the objects, if another rank has other kinds


class Made:
    """The attributes as they were before the load."""

    def __init__(self, owners: Owners, restored: Collection[Any]) -> None:
        places = Places(owners, restored, ()).walk(only_named=True).values()
        self._contents = {it.address: it.content for it in places}
        objects = {id(it): it for place in places for it in place.objects}
        marked = [(f"{type(it).__qualname__} {_sum(_plain(it))}", it) for it in objects.values()]
        counts = Counter(mark for mark, _ in marked)
        self.objects = {mark: it for mark, it in marked if counts[mark] == 1}  # told apart

    def has(self, place: Place) -> bool:
        return self._contents.get(place.address) == place.content


def restore(watch: Any, state: dict[str, Any], made: Made | None) -> None:
    owners, watched, model = watch.hooked.owners, watch.snapshot, watch.model
    restored = [*watched.left_out(), *model.modules(), *model.parameters(), *watch.optimizers]
    made = made or Made({}, ())
    own, first = (
        {name: _Saved(*it) for name, it in state[part].items() if it[0] in owners}
        for part in ("own", "first")
    )
    now = (places := Places(owners, restored, watched.things())).walk()
    roots = {name: it for name, (it, _) in owners.items()}
    loaded = {id(it): it for place in now.values() for it in place.objects}
    lasting = _lasting(now, watched, own, made)
    lasting |= {mark: it for mark, it in made.objects.items() if id(it) in loaded}
    resume = _Resume(places, roots, loaded, lasting)
    resume.match_first(first)
    resume.match_own(own, state["lasting"], state["plain"])
    lost = [name for name, it in own.items() if not resume.put_back(name, it, made)]
    if lost := lost + resume.still_the_first_s(state["plain"], state["first_plain"]):
        say(
            f"this rank now has the first rank's {', '.join(lost[:8])}, and not its own, "
            "which release 0.4 did not save"
        )


def _lasting(
    places: dict[str, Place], watched: Snapshot, own: dict[str, _Saved], made: Made
) -> dict[str, Any]:
    """The objects that every attempt has under the same names."""
    kinds = {kind for each in (places, own) for it in each.values() for kind in it.kinds}
    found = watched.named(kinds) if kinds else {}
    for name, place in places.items():
        if name == place.top and made.has(place):
            found |= {f"{name}.{at}": it for at, it in enumerate(place.objects)}
    return found


class _Resume:
    def __init__(
        self, places: Places, roots: dict[str, Any], loaded: dict[int, Any], lasting: dict[str, Any]
    ) -> None:
        self._places, self._roots, self._loaded, self._lasting = places, roots, loaded, lasting
        self._lasting_ids = set(map(id, (*lasting.values(), *roots.values())))

    def match_first(self, first: dict[str, _Saved]) -> None:
        """Finds out where the load would have put each of the first rank's values."""

        def offered(name: str, holder: Any) -> list[Any]:
            saved = first[name]
            return _aligned(saved.kinds, self._places.at(saved.owner, holder, saved.key))

        found = Matching(self._roots, {}, self._loaded).run(_links(first), offered, lambda _: None)
        self._first, self._first_names = first, {id(it): name for name, it in found.items()}
        self._first_sums = {(id(found.get(it.holder)), it.key): it.sum for it in first.values()}

    def match_own(
        self, own: dict[str, _Saved], lasting_names: dict[str, list[str]], plain: dict[str, _Plain]
    ) -> None:
        kinds = {a: b for it in own.values() for a, b in zip(it.members, it.kinds, strict=True)}
        known = {
            member: self._lasting[name]
            for member, names in lasting_names.items()
            for name in reversed(names)
            if type(self._lasting.get(name)).__qualname__ == kinds.get(member)
        }

        def offered(name: str, holder: Any) -> list[Any]:
            place = self._places.at((saved := own[name]).owner, holder, saved.key)
            objects = _by_value(
                [plain.get(it) for it in saved.members], _aligned(saved.kinds, place)
            )
            is_other = not place or (place.kinds != saved.kinds and self._is_first_s(name, place))
            if is_other and saved.copies:
                objects = pickle.loads(saved.copies)
            if place and not self._lasting_ids.issuperset(map(id, place.objects)):
                return objects  # what the load has made anew may hold more than what lasts
            return [
                known.get(member, it) for member, it in zip(saved.members, objects, strict=True)
            ]

        matching = Matching(self._roots, known, self._loaded)
        self._found = matching.run(_links(own), offered, self._places.copy)

    def put_back(self, name: str, saved: _Saved, made: Made) -> bool:
        """False if it stays the first rank's."""
        if (holder := self._found.get(saved.holder)) is None:
            return True  # the attribute above it answers for that
        objects = [self._found[it] for it in saved.members if it in self._found]
        has_all = len(objects) == len(saved.members)
        if not (place := self._places.at(saved.owner, holder, saved.key)):
            is_missing = saved.holder in self._roots and saved.key not in vars(holder)
            if is_missing and saved.differs and saved.outline and has_all:  # training makes it
                vars(holder)[saved.key] = load_outline(saved.outline, objects)
            return True
        if place.content == (saved.sum, list(map(id, objects))):
            return True
        fits, outline = place.kinds == saved.kinds, saved.outline
        is_untouched = saved.was_as_made and made.has(place)
        is_due = saved.differs and not is_untouched and (fits or bool(objects and has_all))
        is_copy = id(holder) not in self._loaded and id(holder) not in self._lasting_ids
        if not (is_due or (place.sum != saved.sum and (is_copy or self._is_first_s(name, place)))):
            if place.sum != saved.sum:
                return True
            outline = outline or place.outline()  # only objects move
        if not (outline and has_all):
            return False
        place.put(outline, objects)
        return True

    def still_the_first_s(self, own: dict[str, _Plain], first: dict[str, _Plain]) -> list[str]:
        """As what the load has derived from the first rank's values is."""
        lost = []
        for name in sorted(own.keys() & self._found.keys()):
            it = self._found[name]
            theirs = first.get(self._first_names.get(id(it), name), {})
            others = (_plain(it).items() & theirs.items()) - own[name].items()
            lost += [f"{name}.{key}" for key, _ in sorted(others)]
        return lost

    def _is_first_s(self, name: str, place: Place) -> bool:
        by_name = self._first[name].sum if name in self._first else None
        return place.sum == self._first_sums.get(place.address, by_name)


def _links(saved: dict[str, _Saved]) -> Links:
    return {name: (it.holder, it.members) for name, it in saved.items() if it.members}


def _aligned(kinds: list[str], place: Place | None) -> list[Any]:
    """Its objects in the order of `kinds`, with None for a kind of which it has another number."""
    found, counts = defaultdict(list), Counter(kinds)
    for it in reversed(place.objects if place else []):
        found[type(it).__qualname__].append(it)
    alike = {kind: it for kind, it in found.items() if len(it) == counts[kind]}
    return [alike[kind].pop() if kind in alike else None for kind in kinds]


def _by_value(wanted: list[_Plain | None], objects: list[Any]) -> list[Any]:
    """In the wanted order, if the load has made these very values in another."""
    found = defaultdict(list)
    for it in reversed(objects):
        found[type(it), frozenset(_plain(it).items())].append(it)
    with suppress(IndexError):
        pairs = zip(objects, wanted, strict=True)
        return [found[type(it), frozenset((own or _plain(it)).items())].pop() for it, own in pairs]
    return objects


def _plain(thing: Any) -> _Plain:
    values = getattr(thing, "__dict__", {}).items()
    return {str(key): _sum(it) for key, it in values if isinstance(it, (int, float, str, PurePath))}


def _sum(plain: object) -> int:
    return zlib.crc32(ascii(plain).encode())
