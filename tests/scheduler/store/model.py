"""The members' rules, run against a model of Raft, crashes and disks. A seed replays a run.

Each supervisor is a generator that can be interrupted between any two of its actions, even between
asking one peer and the next, and its timers may run out at any moment. A request to change the list
of members may arrive long after its sender has died. A fixed minority of disks may be wiped, and
may go back to any earlier state unless somebody has truly vouched for them.
"""

import itertools
import math
import random
from collections.abc import Callable, Generator, Iterator
from dataclasses import dataclass, field, replace
from functools import partial
from typing import Literal

from msgspec import structs

from hocket.scheduler.store.member import joining, rules
from hocket.scheduler.store.member.rules import Busy, Order, Position, Roll, Running, Stop, Stopped

Log = tuple[int, ...]
Voucher = Literal["nobody", "operator", "site"]

STEPS_A_SECOND = 50


@dataclass(eq=False)
class Generation:
    """One etcd cluster, whose own Raft is taken to be right."""

    number: int
    seed: Log
    log: Log
    listed: dict[int, joining.Member]  # by id; a founder's is its replica's number

    @property
    def voters(self) -> list[int]:
        return [one.id for one in self.listed.values() if not one.learner]


@dataclass(frozen=True)
class Life:
    generation: Generation
    log: Log
    id: int
    roll: str | None


@dataclass
class Member:
    disk: Life | None
    runs: bool = False
    off: bool = False  # for good
    pledged: int = 0  # this is on its disk too
    status: rules.Status | None = None  # none while its supervisor is down
    order: Order | None = None
    request: Callable[[], bool] | None = None  # to change the list of members, on its way
    images: list[tuple[Life | None, int]] = field(default_factory=lambda: [(None, 0)])


class World:
    def __init__(self, seed: int, count: int, voucher: Voucher = "nobody") -> None:
        self.random = random.Random(seed)
        self.acknowledged: set[int] = set()
        self.calm = False
        self.rolls_back = voucher == "nobody"
        self.strikes = 0.02  # the share of steps
        self.undone = 0  # joins
        self._voucher = voucher
        self._now = 0
        self._ids = itertools.count(count)
        self._generations: dict[str, Generation] = {}
        self._late: list[Callable[[], bool]] = []
        first = Generation(1, (), (), _founders(count))
        self.members = [Member(Life(first, (), me, "first"), True) for me in range(count)]
        self._supervisors = [self._supervise(me) for me in range(count)]

    def run(self, steps: int) -> None:
        pace = [1.0] * len(self.members)
        for _ in range(steps):
            self._now += 1
            (me,) = self.random.choices(range(len(pace)), pace)
            chance = self.random.random()
            if self.members[me].off:
                continue
            if self.calm or chance > 0.12:
                next(self._supervisors[me])
            elif chance > 0.05:
                self.write(me)
            elif chance > 0.04:
                self._meddle(me)
            elif chance > 0.02:
                pace[self.random.randrange(len(pace))] = self.random.choice([0.02, 1.0, 1.0])
            elif chance < self.strikes:
                self._strike(me if chance > self.strikes / 4 else self.random.randrange(len(pace)))

    def write(self, me: int) -> bool:
        life = self.members[me].disk
        return bool(life and self._commit(life.generation))

    def reboot(self, me: int, stays_off: bool = False) -> None:
        member = self.members[me]
        member.runs, member.off, member.status = False, stays_off, None
        self._supervisors[me] = self._supervise(me)

    def vouch(self, me: int) -> None:
        if not rules.leading([member.status for member in self.members]):
            self.members[me].order = Order("vouch")

    def serves(self, me: int) -> bool:
        status = self.members[me].status
        return isinstance(status, Running) and status.led and self.write(me)

    def has_a_stale_learner(self) -> bool:
        """One that is listed, though its replica runs under another id."""
        lives = ((me, one.disk) for me, one in enumerate(self.members) if one.runs and one.disk)
        return any(
            listed.learner and listed.replica == me and listed.id != life.id
            for me, life in lives
            for listed in life.generation.listed.values()
        )

    def _meddle(self, me: int) -> None:
        if self._late:
            self._late.pop(self.random.randrange(len(self._late)))()
        elif self._voucher == "operator":
            self.vouch(me)

    def _strike(self, me: int) -> None:
        member = self.members[me]
        member.images.append((member.disk, member.pledged))
        member.status, self._supervisors[me] = None, self._supervise(me)
        if member.request:
            self._late.append(member.request)
            member.request = None
        if self.random.random() < 0.8:
            member.runs = False
            if me < len(self.members) // 2 and self.random.random() < 0.7:
                images = member.images[-4:] if self.rolls_back else member.images[:1]
                member.disk, member.pledged = self.random.choice(images)

    def _live_voters(self, generation: Generation) -> list[Member]:
        voters = generation.voters
        live = [
            member
            for member in self.members
            if member.runs and member.disk and member.disk.generation is generation
            if member.disk.id in voters
        ]
        return live if len(live) >= rules.majority(len(voters)) else []

    def _commit(self, generation: Generation) -> bool:
        """Onto a bare majority, which is the worst that Raft allows."""
        if not (live := self._live_voters(generation)):
            return False
        lost = self.acknowledged - set(generation.log)
        assert not lost, f"generation {generation.number} serves without writes {lost}"
        quorum = rules.majority(len(generation.voters))
        assert quorum >= rules.majority(len(self.members)), "a write is on too few disks"
        generation.log += (self._now,)
        for member in self.random.sample(live, quorum):
            assert member.disk
            member.disk = replace(member.disk, log=generation.log)
        self.acknowledged.add(self._now)
        return True

    def _supervise(self, me: int) -> Iterator[None]:
        member, pledged, led_at = self.members[me], Roll(()), self._now
        patience, trust_disks = joining.Patience(), self._voucher == "site"
        hastiness = self.random.choice([0.0, 1.0, 1.0])
        while True:
            self._take_stock(me)
            view: list[rules.Status | None] = [None] * len(self.members)
            for peer in self.random.sample(range(len(view)), len(view)):
                yield
                if peer == me or self.calm or self.random.random() > 0.02:
                    view[peer] = self.members[peer].status
            if rules.leading(view) or rules.missing(view, trust_disks):
                led_at = self._now
            hasty = not self.calm and self.random.random() < hastiness
            leaderless_s = math.inf if hasty else (self._now - led_at) / STEPS_A_SECOND
            instruction = rules.decide(me, view, leaderless_s, trust_disks)
            yield
            match instruction:
                case rules.Halt():
                    member.runs = False
                case rules.Pledge(pledged):
                    assert isinstance(member.status, Stopped)
                    member.status = Stopped(member.status.stop, pledged.name)
                    member.pledged = pledged.generation
                case rules.Retract():
                    assert isinstance(member.status, Stopped)
                    member.order, member.status = member.status.stop.order, None
                case rules.Join(through):
                    yield from self._join(me, through, view, patience)
                case rules.Promote():
                    assert member.disk
                    if (yield from self._ask(me, partial(self._promote, me, member.disk))):
                        patience = joining.Patience()
                case rules.Seed() | rules.Follow():
                    self._found(me, pledged)
                    led_at = self._now

    def _take_stock(self, me: int) -> None:
        member, life = self.members[me], self.members[me].disk
        if member.order or (life and life.id not in life.generation.listed):
            member.runs = False
        if life and member.runs:
            votes = life.id in life.generation.voters
            led = votes and bool(self._live_voters(life.generation))
            running = Running(life.generation.number, life.roll, led=led)
            member.status = running if votes else structs.replace(running, standing="caught up")
        elif member.order or not isinstance(member.status, Stopped):
            disk = Position(life.generation.number, 1, 1 + len(life.log)) if life else None
            highest = max(member.pledged, life.generation.number if life else 0)
            stop = Stop(str(self._now), highest + 1, disk, member.order)
            member.status, member.order = Stopped(stop), None

    def _join(
        self, me: int, through: int, view: rules.View, patience: joining.Patience
    ) -> Iterator[None]:
        member, peer = self.members[me], self.members[through].disk
        member.status = Busy()
        if not peer:
            return
        generation, added, may_undo = peer.generation, None, False
        while True:
            match joining.next_step(list(generation.listed.values()), me, added, may_undo):
                case joining.AddLearner():
                    added = next(self._ids)
                    change = partial(self._add, generation, joining.Member(added, me, learner=True))
                case joining.AddPlaceholder(learner):
                    self.undone += learner.replica != me
                    placeholder = joining.Member(
                        next(self._ids), learner.replica, False, learner.id
                    )
                    change = partial(self._add, generation, placeholder)
                case joining.Remove(one):
                    change = partial(self._remove, generation, one.id)
                case joining.Blocked(by):
                    out = patience.has_run_out(self._now / STEPS_A_SECOND, view[by] is not None)
                    if may_undo := out or (not self.calm and self.random.random() < 0.5):
                        continue
                    return
                case joining.Ready():
                    yield
                    assert added
                    member.disk, member.runs = Life(generation, (), added, None), True
                    return
            if not (yield from self._ask(me, change)):
                return

    def _ask(self, me: int, change: Callable[[], bool]) -> Generator[None, None, bool]:
        """Now and then the sender gives up waiting, and the request arrives later."""
        if not self.calm and self.random.random() < 0.1:
            self._late.append(change)
            return False
        self.members[me].request = change
        yield
        self.members[me].request = None
        return change()

    def _add(self, generation: Generation, new: joining.Member) -> bool:
        """etcd takes no second learner, and no second member with the same address."""
        for one in generation.listed.values():
            same_address = new.stands_in_for and one.stands_in_for == new.stands_in_for
            if same_address or (new.learner and one.learner):
                return False
        if committed := self._commit(generation):
            generation.listed[new.id] = new
        return committed

    def _remove(self, generation: Generation, number: int) -> bool:
        if committed := number in generation.listed and self._commit(generation):
            del generation.listed[number]
        return committed

    def _promote(self, me: int, life: Life) -> bool:
        member, generation = self.members[me], life.generation
        if life.id not in generation.listed or not self._commit(generation):
            return False
        if member.runs and member.disk is life:
            member.disk = replace(life, log=generation.log)
        generation.listed[life.id] = joining.Member(life.id, me)
        return True

    def _found(self, me: int, roll: Roll) -> None:
        member = self.members[me]
        if roll.name not in self._generations:
            assert member.disk
            log, listed = member.disk.log, _founders(len(self.members))
            self._generations[roll.name] = Generation(roll.generation, log, log, listed)
        generation = self._generations[roll.name]
        member.disk, member.runs = Life(generation, generation.seed, me, roll.name), True


def _founders(count: int) -> dict[int, joining.Member]:
    return {replica: joining.Member(replica, replica) for replica in range(count)}
