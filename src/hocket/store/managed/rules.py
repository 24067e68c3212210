"""When a store member may run. These rules are pure; `supervisor` carries them out.

Raft is safe only while every voter remembers what it promised, and a disk that was rolled back
looks just like one that crashed. So a running process is trusted and a disk is not: **a member
that has stopped never starts again from its own disk.** It has two ways back.

*Joining.* While the others have a leader, it has them remove it, and comes back as a new learner
with an empty folder. It is promoted once it has caught up.

*Bootstrapping.* With no leader anywhere, the members that still run stop too, and all compare
disks. An acknowledged write is on a majority of them, and only a minority may have been rolled
back, so some disk has it; and by Raft's own argument, so has the disk whose log is furthest on.
That disk becomes the seed of a new *generation*: a new etcd cluster, which no older disk can take
part in. This needs every member, since the one that is missing may hold the only true copy.

*Vouching.* An operator, or the site in advance, may give their word that no disk was rolled back.
Then any majority of disks that are not empty has every acknowledged write, and is enough to
bootstrap. The missing members may even be running: a majority has stopped, so they can commit
nothing.

The members must agree on what they compared. Each stop has a name that is never used again, and a
*proposal* lists every member's stop. A stop is promised to one proposal at most, and a proposal is
bootstrapped only once all its stops are promised to it. So there was a moment when all were stopped
with just these disks. A promise is also saved, so that the next generation's number is higher even
if the only member that bootstrapped this one is missing, or has been rolled back and may yet be
rolled forward.

*Bad disks.* A disk that is found damaged counts as empty, and the one that is furthest on is
checked in full before it replaces the others. A member whose disk is full, read-only or hung says
so in place of its status (see `disk_watch`), so to these rules it is missing.

*Doubtful disks.* A log may end in a way that either a crash or a lost sector leaves (see `wal`).
What it still has is sound, so it may be the seed. But unless every member's disk is there, it does
not count towards the majority, since a missing disk may be the only other one with its last writes.
It does count if another is of a later generation, whose seed had all that was acknowledged.

*Orders.* A restore or a recovery may leave out every disk that knows the latest generation. So its
own generation is at least the time of the order, whose clock was checked. No other clock counts.

Links may be broken too. A member's view then has statuses that others *relayed* (see `gossip`).
They count like any other, but it can join, or fetch a seed, only through a member that it reaches.
"""

import hashlib
from collections.abc import Collection, Sequence
from typing import Literal

import msgspec
from msgspec import Struct

from hocket.store.timeouts import LEADERLESS_S, STUCK_S

MOST_ORIGINS = 64

Standing = Literal["behind", "caught up", "voter"]  # the first two are learners


class Position(Struct, frozen=True, order=True):
    """How far a member's log goes."""

    generation: int
    term: int
    index: int


class Order(Struct, frozen=True):
    """An operator's decision, for what the members cannot decide by themselves."""

    kind: Literal["create", "vouch", "recover", "restore"]
    without: frozenset[int] = frozenset()  # members that are off, and are not to be waited for
    backup: str = ""  # the copy that was taken by the supervisor that was given the order
    at_ms: int = 0  # the least number for its generation


class Stop(Struct, frozen=True):
    name: str
    next_generation: int  # above all that this disk has promised
    disk: Position | None  # none: it is empty, or damaged
    order: Order | None = None
    damage: str = ""
    foreign: bool = False  # the disk was written for a site with another authority
    origins: tuple[Position, ...] = ()  # of the disk's generation
    doubt: str = ""  # why the disk may lack its last writes

    def is_in_doubt(self, newest_generation: int) -> bool:
        return bool(self.doubt and self.disk and self.disk.generation >= newest_generation)


class BootstrapProposal(Struct, frozen=True):
    stops: tuple[Stop | None, ...]  # by member; none for one that is not waited for

    @property
    def name(self) -> str:
        return hashlib.sha256(msgspec.json.encode(self, order="sorted")).hexdigest()[:16]

    @property
    def present(self) -> dict[int, Stop]:
        return {member: stop for member, stop in enumerate(self.stops) if stop}

    @property
    def disks(self) -> dict[int, Position]:
        """Another site's count as empty, unless all are so, as when a site has been made anew."""
        disks = {member: stop.disk for member, stop in self.present.items() if stop.disk}
        return {m: disk for m, disk in disks.items() if not self.present[m].foreign} or disks

    @property
    def generation(self) -> int:
        stops = self.present.values()
        return max(max(s.next_generation, s.order.at_ms if s.order else 0) for s in stops)

    @property
    def damaged(self) -> dict[int, str]:
        return {member: stop.damage for member, stop in self.present.items() if stop.damage}

    @property
    def doubtful(self) -> dict[int, str]:
        """The disks that do not count, and why."""
        if len(self.disks) == len(self.stops):
            return {}
        newest = max((disk.generation for disk in self.disks.values()), default=0)
        return {m: self.present[m].doubt for m in self.disks if self.present[m].is_in_doubt(newest)}

    @property
    def furthest(self) -> int | None:
        """The member whose log is furthest on, unless that log was only just begun.

        Ties fall by chance, so that a member that fails to make the seed is not chosen for ever.
        """
        member = max(self.disks, key=lambda m: (self.disks[m], self.present[m].name), default=None)
        return member if member is not None and self.disks[member].index else None

    def is_next_in_line(self, member: int) -> bool:
        """Whether its disk could be the next seed, if the furthest one proved damaged."""
        others = {m: disk for m, disk in self.disks.items() if m != self.furthest}
        is_ordinary = all(not s.order or s.order.kind == "vouch" for s in self.present.values())
        is_enough = len(others) >= majority(len(self.stops))
        return is_ordinary and is_enough and others.get(member) == max(others.values())

    @property
    def origins(self) -> tuple[Position, ...]:
        """The positions of its seed and of those before, each taken to have every acknowledged
        write. A seed for which every disk was compared is left out: no other can prove it wrong.
        """
        kinds = {stop.order.kind for stop in self.present.values() if stop.order}
        if self.furthest is None or kinds - {"vouch"}:
            return ()
        own = [self.disks[self.furthest]] if len(self.disks) < len(self.stops) else []
        return (*self.present[self.furthest].origins, *own)[-MOST_ORIGINS:]

    @property
    def is_whole_if_intact(self) -> bool:
        """Whether the furthest disk holds every acknowledged write, if none was rolled back."""
        counted = len(self.disks) - len(self.doubtful)
        return counted >= majority(len(self.stops)) and self.furthest is not None

    @property
    def is_whole(self) -> bool:
        """Whether the furthest disk has every acknowledged write, even after a minority's
        rollback.
        """
        return all(self.stops) and self.is_whole_if_intact


class Stopped(Struct, frozen=True, tag=True):
    stop: Stop
    promise: str | None = None  # a proposal's name


class Busy(Struct, frozen=True, tag=True):
    """Its process does not run, and its disk is being read or replaced."""


class Running(Struct, frozen=True, tag=True):
    generation: int
    proposal: str | None = None  # the one that it was bootstrapped from, whose seed it offers
    standing: Standing = "voter"
    led: bool = False  # it is a voter that answers, and knows of a leader
    origins: tuple[Position, ...] = ()  # of its generation's proposal


Status = Stopped | Busy | Running
View = Sequence[Status | None]  # by member; none for one that is not heard of


class Wait(Struct, frozen=True):
    why: str = ""  # empty when all is well


class Halt(Struct, frozen=True):
    why: str


class Join(Struct, frozen=True):
    through: int
    generation: int


class Promote(Struct, frozen=True):
    through: int


class Promise(Struct, frozen=True):
    proposal: BootstrapProposal


class Retract(Struct, frozen=True):
    """Take a new name for this stop, which voids its promise."""


class Seed(Struct, frozen=True):
    """Bootstrap a generation on what this member has."""

    source: Literal["disk", "remains", "backup", "nothing"]
    may_have_lost: bool


class Follow(Struct, frozen=True):
    """Bootstrap a generation on the seed that another member offers."""

    seeder: int


Instruction = Wait | Halt | Join | Promote | Promise | Retract | Seed | Follow


def majority(members: int) -> int:
    return members // 2 + 1


def leading(view: View) -> dict[int, Running]:
    """The voters that know of a leader, in the newest generation that has one."""
    led = {n: s for n, s in enumerate(view) if isinstance(s, Running) and s.led}
    newest = max((status.generation for status in led.values()), default=0)
    return {member: status for member, status in led.items() if status.generation == newest}


def generations(view: View) -> dict[int, int]:
    """Of each member that is known to run, or whose disk has been read. 0 for an empty disk."""
    running = {n: it.generation for n, it in enumerate(view) if isinstance(it, Running)}
    disks = {n: it.stop.disk for n, it in enumerate(view) if isinstance(it, Stopped)}
    return running | {n: disk.generation if disk else 0 for n, disk in disks.items()}


def missing(view: View, trust_disks: bool = False) -> list[int]:
    """The members that do not answer, and must be waited for."""
    silent = [member for member, status in enumerate(view) if status is None]
    if len(silent) >= majority(len(view)):
        return silent
    if most_have_data(view) and (trust_disks or _ordered("vouch", view)):
        return []
    return [m for m in silent if not any(m in order.without for order in _orders(view))]


def most_have_data(view: View) -> bool:
    """Whether vouching would let the members that answer go on by themselves."""
    empty = sum(stop.disk is None for stop in _stops(view))
    counted = sum(status is not None for status in view) - empty - len(_in_doubt(view))
    return counted >= majority(len(view))


def doubts(view: View) -> str:
    """Names the disks that do not count because they are doubtful, if there are any."""
    return _on_replicas(_in_doubt(view))


def _in_doubt(view: View) -> dict[int, str]:
    stops = {n: status.stop for n, status in enumerate(view) if isinstance(status, Stopped)}
    running = [status.generation for status in view if isinstance(status, Running)]
    generations = running + [stop.disk.generation for stop in stops.values() if stop.disk]
    if len(generations) == len(view):
        return {}
    newest = max(generations, default=0)
    return {member: stop.doubt for member, stop in stops.items() if stop.is_in_doubt(newest)}


def is_under_way(proposal: BootstrapProposal, view: View) -> bool:
    """Whether all its members have promised it, so that a seed is being made or passed on."""
    return all(_pledge(view[member]) == proposal.name for member in proposal.present)


def likely_generation(me: int, view: View, promised: BootstrapProposal | None) -> int | None:
    """That for which this member's disk may soon be asked for a seed; see `seed_making`."""
    if not isinstance(mine := view[me], Stopped):
        return None
    if promised and is_under_way(promised, view):
        return promised.generation + 1 if promised.is_next_in_line(me) else None
    so_far = _propose(view)
    is_chosen = so_far.is_whole_if_intact and so_far.furthest == me
    return so_far.generation if is_chosen and not (mine.promise or _orders(view)) else None


def awaits_followers(mine: Status | None, view: View, relayed: Collection[int]) -> bool:
    """Whether others are still fetching this member's seed, which may take any time."""
    return isinstance(mine, Running) and any(
        isinstance(status, Stopped) and status.promise and status.promise == mine.proposal
        for member, status in enumerate(view)
        if member not in relayed
    )


def strands_a_learner(me: int, view: View, relayed: Collection[int]) -> bool:
    """Whether a learner could never catch up while this member led, for want of a link to it."""
    unreached = (view[member] for member in relayed)
    return me in leading(view) and any(
        isinstance(status, Running) and status.standing != "voter" for status in unreached
    )


def is_leaderless(me: int, view: View, trust_disks: bool, relayed: Collection[int]) -> bool:
    """Whether there is no leader, and no member to wait for."""
    return not (
        leading(view) or missing(view, trust_disks) or awaits_followers(view[me], view, relayed)
    )


def decide(
    me: int,
    view: View,
    leaderless_s: float,
    trust_disks: bool = False,
    relayed: Collection[int] = (),
) -> Instruction:
    """`leaderless_s` is how long `is_leaderless` has held."""
    mine = view[me]
    if isinstance(mine, Running):
        return _while_running(mine, view, leaderless_s, trust_disks, relayed)
    assert isinstance(mine, Stopped)
    return _while_stopped(me, mine, view, leaderless_s, trust_disks, relayed)


def _while_running(
    mine: Running, view: View, leaderless_s: float, trust_disks: bool, relayed: Collection[int]
) -> Instruction:
    stopped = [s for s in view if isinstance(s, Stopped) and (s.promise or "") != mine.proposal]
    if _ordered("restore", stopped):
        return Halt("an operator ordered a restore")
    if led := leading(view):
        return _while_some_have_a_leader(mine, led, relayed)
    if absent := missing(view, trust_disks):
        return Wait(_waiting_for(absent, view))
    if len(stopped) < majority(len(view)) and awaits_followers(mine, view, relayed):
        return Wait("the others are fetching its seed")
    if len(stopped) >= majority(len(view)) or (stopped and leaderless_s > LEADERLESS_S):
        return Halt("too few members are running to elect a leader")
    if (None in view or mine.standing != "voter") and leaderless_s > STUCK_S:
        return Halt("too few of the members that run have a vote")
    if relayed and leaderless_s > STUCK_S:  # those that reach a majority may all be behind
        return Halt("the members elect no leader over the links that are left")
    return Wait("the store is electing a leader")


def _while_some_have_a_leader(
    mine: Running, led: dict[int, Running], relayed: Collection[int]
) -> Instruction:
    if any(status.generation > mine.generation for status in led.values()):
        return Halt("the others have bootstrapped a newer generation")
    through = min(led.keys() - relayed, default=None)
    if mine.standing == "caught up" and through is not None:
        return Promote(through)
    if relayed:
        return Wait(broken_links(relayed))
    return Wait("it is catching up" if mine.standing == "behind" else "")


def _while_stopped(
    me: int,
    mine: Stopped,
    view: View,
    leaderless_s: float,
    trust_disks: bool,
    relayed: Collection[int],
) -> Instruction:
    for member, status in enumerate(view):
        has_the_seed = (
            mine.promise and isinstance(status, Running) and status.proposal == mine.promise
        )
        if has_the_seed and member not in relayed:
            return Follow(member)
    if (led := leading(view)) and not _ordered("restore", view):
        through = min(led.keys() - relayed, default=None)
        if through is None:
            return Wait(broken_links(relayed))
        return Join(through, led[through].generation)
    if absent := missing(view, trust_disks):
        return Wait(_waiting_for(absent, view))
    if any(isinstance(status, Running | Busy) for status in view):
        return Wait("the members that still run have yet to elect a leader or to stop")
    if None in view and not _orders(view) and leaderless_s <= LEADERLESS_S:
        return Wait("the site trusts its disks, so the missing replicas get only a moment to come")
    return _while_all_are_stopped(me, mine, view, trust_disks)


def _while_all_are_stopped(me: int, mine: Stopped, view: View, trust_disks: bool) -> Instruction:
    agreed = [status if _pledge(status) == mine.promise else None for status in view]
    if _propose(agreed).name == mine.promise:  # so a member that comes late spoils no seed
        view = agreed
    proposal = _propose(view)
    promises = {status.promise for status in view if isinstance(status, Stopped)}
    if mine.promise not in (None, proposal.name):
        return Retract()
    seeding = _seeding(proposal, trust_disks)
    if isinstance(seeding, Wait):
        return seeding
    seeder, seed = seeding
    if seeder == me and promises == {proposal.name}:
        return seed
    if mine.promise is None and promises <= {None, proposal.name}:
        return Promise(proposal)
    return Wait("the members are agreeing on the store's next generation")


def _propose(view: View) -> BootstrapProposal:
    return BootstrapProposal(tuple(s.stop if isinstance(s, Stopped) else None for s in view))


def _seeding(proposal: BootstrapProposal, trust_disks: bool) -> tuple[int, Seed] | Wait:
    """Which member makes the seed, and from what."""
    orders = {stop.order.kind: member for member, stop in proposal.present.items() if stop.order}
    if "restore" in orders:
        return orders["restore"], Seed("backup", may_have_lost=True)
    if proposal.furthest is not None and (proposal.is_whole or "recover" in orders):
        return proposal.furthest, Seed("disk", may_have_lost=not proposal.is_whole)
    if (
        proposal.furthest is not None
        and proposal.is_whole_if_intact
        and (trust_disks or "vouch" in orders)
    ):
        return proposal.furthest, Seed("disk", may_have_lost=False)
    if proposal.furthest is None and orders.get("recover") in proposal.damaged:
        return orders["recover"], Seed("remains", may_have_lost=True)
    if proposal.damaged or proposal.doubtful:
        return Wait(_too_much_damage(proposal))
    if proposal.furthest is not None:
        return Wait(
            "most members' disks are empty, so acknowledged jobs may be lost; put the disks back, "
            "or run `hocket store recover` to go on with what is left"
        )
    if "create" in orders and not proposal.disks:
        return orders["create"], Seed("nothing", may_have_lost=False)
    return Wait(
        "no member has any data; run `hocket store create` if this is a new site, "
        "and otherwise put the disks back or run `hocket store restore BACKUP`"
    )


def _too_much_damage(proposal: BootstrapProposal) -> str:
    disks = _on_replicas(proposal.damaged | proposal.doubtful)
    where = " on a damaged replica's machine" if proposal.furthest is None else ""
    return (
        f"too few members' disks are sound, so nothing is started or overwritten ({disks}); put "
        f"the right disks back, restore a backup, or run `hocket store recover`{where} to go on "
        "with what is left"
    )


def _on_replicas(faults: dict[int, str]) -> str:
    return "; ".join(f"on replica {member}, {why}" for member, why in faults.items())


def _pledge(status: Status | None) -> str | None:
    if isinstance(status, Running):
        return status.proposal
    return status.promise if isinstance(status, Stopped) else None


def _stops(view: View) -> list[Stop]:
    return [status.stop for status in view if isinstance(status, Stopped)]


def _orders(view: View) -> list[Order]:
    return [stop.order for stop in _stops(view) if stop.order]


def _ordered(kind: str, view: View) -> bool:
    return any(order.kind == kind for order in _orders(view))


def broken_links(relayed: Collection[int]) -> str:
    others = " and ".join(map(str, sorted(relayed)))
    return f"it hears of replica {others} only through others; repair the network between them"


def _waiting_for(absent: list[int], view: View) -> str:
    if most_have_data(view):
        way_on = (
            "run `hocket store vouch` to go on without it. If another replica's disk may have been "
            "put back from a copy, run `hocket store recover` instead"
        )
    elif len(absent) < majority(len(view)):
        way_on = "if it is gone for good run `hocket store recover`, as another's disk is not sound"
        way_on += f" ({doubts(view)})" if doubts(view) else ""
    else:
        way_on = "if most machines are gone for good, replace them and run `hocket store recover`"
    return (
        f"the store has no leader, and replica {' and '.join(map(str, absent))} may hold writes "
        f"that no other disk has; bring it back, or {way_on}"
    )
