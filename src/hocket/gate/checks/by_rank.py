"""What the script saves by itself, where a rank's differs from the first's.

The frameworks write only the first rank's, and every rank loads that.

Others may share an object, and it may be vast. So only an attribute's outline is saved, with a name
for each object in it. A resume first finds one object for each name, among those that the script
has made: see `matching`. Only then does it write, so no object gets another's attributes.

An attribute that neither training nor the load has changed is each attempt's own, like a path.
"""

import pickle
import sys
import zlib
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable
from contextlib import suppress
from pathlib import PurePath
from typing import Any, NamedTuple

from torch import distributed

from hocket.gate.checks.kept import of_first_rank
from hocket.gate.checks.matching import Links, Matching
from hocket.gate.checks.outlines import load_outline
from hocket.gate.checks.places import Owners, Place, Places
from hocket.gate.checks.snapshot import Snapshot, bookkeeping_of

_FEW_BYTES = 1024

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

    def __init__(self) -> None:
        self._contents: dict[tuple[int, str], tuple[int, list[int]]] = {}
        self.objects: dict[str, Any] = {}  # those that their first values tell apart

    def note(self, places: Collection[Place]) -> None:
        if not self._contents:
            self._contents = {it.address: it.content for it in places}
            objects = {id(it): it for place in places for it in place.objects}
            marked = [
                (f"{type(it).__qualname__} {_sum(_plain(it))}", it) for it in objects.values()
            ]
            counts = Counter(mark for mark, _ in marked)
            self.objects = {mark: it for mark, it in marked if counts[mark] == 1}

    def has(self, place: Place) -> bool:
        return self._contents.get(place.address) == place.content


class ByRank:
    def __init__(self) -> None:
        self._owners: Owners = {}
        self.made = Made()

    def add(self, name: str, owner: Any, words: Iterable[str]) -> None:
        """`words` are the attributes that its save and its load name, at any depth."""
        known = self._owners.setdefault(name, (owner, set()))[1]
        known.update(set(words) - bookkeeping_of(type(owner)))

    def as_made(self, restored: Collection[Any]) -> Collection[Place]:
        places = Places(self._owners if _has_peers() else {}, restored, ())
        return places.walk(only_named=True).values()

    def state(self, restored: Collection[Any], watched: Snapshot) -> dict[str, Any]:
        """Every rank calls it. It leaves alone the objects that are `restored`.

        What is large and `watched` for changes is data. It is saved only if the hooks name it.
        """
        if not _has_peers():
            return {}
        places = Places(self._owners, restored, watched.things()).walk()
        names = {id(it): name for name, (it, _) in self._owners.items()}
        own = {name: _describe(name, it, names) for name, it in places.items()}
        lasting = _by_member(self._lasting(places, watched, own), names)
        views = {
            name: (it.sum, _sum([(each, lasting.get(each)) for each in it.members]), _sum(it.kinds))
            for name, it in own.items()
        }
        values = defaultdict(set)
        for place in places.values():
            values[_field(place)].add(place.sum)
        holders = {it.holder: places[name].holder for name, it in own.items()}
        plain = {name: _plain(it) for name, it in holders.items()}
        first, first_views, first_values, first_plain = of_first_rank((own, views, values, plain))
        differing = defaultdict[str, set[int]](set)  # each one's kinds
        for each in _of_all_ranks(dict(views.items() - first_views.items())):
            for name, view in each.items():
                differing[name].update((view[2], first_views.get(name, view)[2]))
        if not (tops := _joined(places, {places[it].top for it in differing if it in places})):
            return {}
        saved = {name: it for name, it in own.items() if places[name].top in tops}
        for name, it in saved.items():
            # If any rank differs all save, since the first may load a sum of theirs.
            differs = (place := places[name]).is_named and name in differing
            if not differs and first_values[_field(place)] <= {place.sum}:
                continue
            outline, copies = place.outline(), None
            if it.members and (len(differing.get(name, ())) > 1 or name not in first):
                copies = place.copies()
            # One that is alike in all ranks is needed only if its object takes another's place.
            if name in differing or len(outline or b"") < _FEW_BYTES:
                saved[name] = _Saved(*it[:6], differs, self.made.has(place), outline, copies)
        marks = _by_member(self.made.objects, names)
        members = {each for it in saved.values() for each in it.members}
        starts = tuple(f"{it}." for it in tops)
        return {
            "own": {name: tuple(it) for name, it in saved.items()},
            "first": {name: it[:6] for name, it in first.items() if f"{name}.".startswith(starts)},
            "lasting": {it: marks.get(it, []) + lasting.get(it, []) for it in members},
            "plain": {it.holder: plain[it.holder] for it in saved.values()},
            "first_plain": first_plain,
        }

    def restore(self, state: dict[str, Any], restored: Collection[Any], watched: Snapshot) -> None:
        if not state:
            return
        own, first = (
            {name: _Saved(*it) for name, it in state[part].items() if it[0] in self._owners}
            for part in ("own", "first")
        )
        now = (places := Places(self._owners, restored, watched.things())).walk()
        roots = {name: it for name, (it, _) in self._owners.items()}
        loaded = {id(it): it for place in now.values() for it in place.objects}
        lasting = self._lasting(now, watched, own)
        lasting |= {mark: it for mark, it in self.made.objects.items() if id(it) in loaded}
        resume = _Resume(places, roots, loaded, lasting)
        resume.match_first(first)
        resume.match_own(own, state["lasting"], state["plain"])
        lost = [name for name, it in own.items() if not resume.put_back(name, it, self.made)]
        if lost := lost + resume.still_the_first_s(state["plain"], state["first_plain"]):
            print(
                f"hocket: this rank now has the first rank's {', '.join(lost[:8])}, and not its "
                "own. Have the script gather and save those of all ranks",
                file=sys.stderr,
            )

    def _lasting(
        self, places: dict[str, Place], watched: Snapshot, own: dict[str, _Saved]
    ) -> dict[str, Any]:
        """The objects that every attempt has under the same names."""
        kinds = {kind for each in (places, own) for it in each.values() for kind in it.kinds}
        found = watched.named(kinds) if kinds else {}
        for name, place in places.items():
            if name == place.top and self.made.has(place):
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


def _describe(name: str, place: Place, names: dict[int, str]) -> _Saved:
    """Its objects are added to `names`."""
    members = [names.setdefault(id(it), f"{name}.{at}") for at, it in enumerate(place.objects)]
    return _Saved(place.owner, names[id(place.holder)], place.key, place.sum, place.kinds, members)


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


def _joined(places: dict[str, Place], tops: set[str]) -> set[str]:
    """These attributes of the owners, and those that share objects with them."""
    holders = defaultdict(set)
    for place in places.values():
        for it in place.objects:
            holders[id(it)].add(place.top)
    groups = set(map(frozenset, holders.values()))
    while more := {top for group in groups if group & tops for top in group} - tops:
        tops = tops | more
    return tops


def _by_member(named: dict[str, Any], members: dict[int, str]) -> dict[str, list[str]]:
    found: dict[str, list[str]] = {}
    for name, it in named.items():
        if id(it) in members:
            found.setdefault(members[id(it)], []).append(name)
    return found


def _field(place: Place) -> tuple[str, str]:
    return type(place.holder).__qualname__, place.key


def _plain(thing: Any) -> _Plain:
    values = getattr(thing, "__dict__", {}).items()
    return {str(key): _sum(it) for key, it in values if isinstance(it, (int, float, str, PurePath))}


def _of_all_ranks(own: Any) -> list[Any]:
    distributed.all_gather_object(found := [own] * distributed.get_world_size(), own)
    return found


def _has_peers() -> bool:
    return bool(distributed.is_initialized() and distributed.get_world_size() > 1)


def _sum(plain: object) -> int:
    return zlib.crc32(ascii(plain).encode())
