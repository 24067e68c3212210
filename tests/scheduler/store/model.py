"""The members' rules, run against a model of Raft, crashes and disks. A seed replays a run.

Each supervisor is a generator that can be interrupted between any two of its actions, even between
asking one peer and the next. A fixed minority of disks may go back to any earlier state.
"""

import random
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field, replace

from msgspec import structs

from hocket.scheduler.store.member import rules
from hocket.scheduler.store.member.rules import Busy, Position, Roll, Running, Stop, Stopped

Rules = Callable[[int, rules.View, float], rules.Instruction]
Log = tuple[int, ...]


@dataclass(eq=False)
class Generation:
    """One etcd cluster, whose own Raft is taken to be right."""

    number: int
    seed: Log
    log: Log
    voters: dict[int, object]  # by member, the life that has the vote
    learner: int | None = None


@dataclass(frozen=True)
class Life:
    generation: Generation
    log: Log
    name: object
    roll: str | None


@dataclass
class Member:
    disk: Life | None
    runs: bool = False
    pledged: int = 0  # this is on its disk too
    status: rules.Status | None = None  # none while its supervisor is down
    images: list[tuple[Life | None, int]] = field(default_factory=lambda: [(None, 0)])


class World:
    def __init__(self, seed: int, count: int, decide: Rules = rules.decide) -> None:
        self.random = random.Random(seed)
        self.acknowledged: set[int] = set()
        self.calm = False
        self._decide = decide
        self._now = 0
        self._generations: dict[str, Generation] = {}
        first = Generation(1, (), (), dict.fromkeys(range(count), "first"))
        self.members = [Member(Life(first, (), "first", "first"), True) for _ in range(count)]
        self._supervisors = [self._supervise(me) for me in range(count)]

    def run(self, steps: int) -> None:
        pace = [1.0] * len(self.members)
        for _ in range(steps):
            self._now += 1
            (me,) = self.random.choices(range(len(pace)), pace)
            chance = self.random.random()
            if self.calm or chance > 0.12:
                next(self._supervisors[me])
            elif chance > 0.04:
                self.write(me)
            elif chance > 0.02:
                pace[self.random.randrange(len(pace))] = self.random.choice([0.02, 1.0, 1.0])
            else:
                self._strike(me if chance > 0.005 else self.random.randrange(len(pace)))

    def write(self, me: int) -> bool:
        life = self.members[me].disk
        return bool(life and self._commit(life.generation, self._now))

    def _strike(self, me: int) -> None:
        member = self.members[me]
        member.images.append((member.disk, member.pledged))
        member.status, self._supervisors[me] = None, self._supervise(me)
        if self.random.random() < 0.8:
            member.runs = False
            if me < len(self.members) // 2 and self.random.random() < 0.7:
                member.disk, member.pledged = self.random.choice(member.images[-4:])

    def _live_voters(self, generation: Generation) -> list[Member]:
        live = [
            member
            for me, member in enumerate(self.members)
            if member.runs and member.disk and member.disk.generation is generation
            if generation.voters.get(me) == member.disk.name
        ]
        return live if len(live) >= rules.majority(len(generation.voters)) else []

    def _commit(self, generation: Generation, write: int) -> bool:
        """Onto a bare majority, which is the worst that Raft allows."""
        if not (live := self._live_voters(generation)):
            return False
        lost = self.acknowledged - set(generation.log)
        assert not lost, f"generation {generation.number} serves without writes {lost}"
        generation.log += (write,)
        for member in self.random.sample(live, rules.majority(len(generation.voters))):
            assert member.disk
            member.disk = replace(member.disk, log=generation.log)
        self.acknowledged.add(write)
        return True

    def _supervise(self, me: int) -> Iterator[None]:
        member, pledged, led_at = self.members[me], Roll(()), self._now
        while True:
            self._take_stock(me)
            view: list[rules.Status | None] = [None] * len(self.members)
            for peer in self.random.sample(range(len(view)), len(view)):
                yield
                if peer == me or self.calm or self.random.random() > 0.02:
                    view[peer] = self.members[peer].status
            if rules.leading(view) or rules.missing(view) or not member.runs:
                led_at = self._now
            instruction = self._decide(me, view, (self._now - led_at) / 50)
            yield
            match instruction:
                case rules.Halt():
                    member.runs = False
                case rules.Pledge(pledged):
                    assert isinstance(member.status, Stopped)
                    member.status = Stopped(member.status.stop, pledged.name)
                    member.pledged = pledged.generation
                case rules.Retract():
                    member.status = None
                case rules.Join(through):
                    yield from self._join(me, through)
                case rules.Promote():
                    self._promote(me)
                case rules.Seed() | rules.Follow():
                    self._found(me, pledged)

    def _take_stock(self, me: int) -> None:
        member, life = self.members[me], self.members[me].disk
        if life and member.runs:
            votes = life.generation.voters.get(me) == life.name
            led = votes and bool(self._live_voters(life.generation))
            running = Running(life.generation.number, life.roll, led=led)
            member.status = running if votes else structs.replace(running, standing="caught up")
        elif not isinstance(member.status, Stopped):
            disk = Position(life.generation.number, 1, 1 + len(life.log)) if life else None
            highest = max(member.pledged, life.generation.number if life else 0)
            member.status = Stopped(Stop(str(self._now), highest + 1, disk))

    def _join(self, me: int, through: int) -> Iterator[None]:
        member, peer = self.members[me], self.members[through].disk
        member.status = Busy()
        if not peer:
            return
        generation = peer.generation
        if generation.learner == me and self._commit(generation, self._now):
            generation.learner = None
        others_vote = len(generation.voters.keys() - {me}) == len(self.members) - 1
        if generation.learner is None and others_vote and self._commit(generation, self._now):
            generation.learner = me
            yield
            if self._commit(generation, self._now):
                generation.voters.pop(me, None)
                yield
                member.disk, member.runs = Life(generation, (), object(), None), True

    def _promote(self, me: int) -> None:
        member, life = self.members[me], self.members[me].disk
        assert life
        if self._commit(life.generation, self._now):
            member.disk = replace(life, log=life.generation.log)
            life.generation.voters[me], life.generation.learner = life.name, None

    def _found(self, me: int, roll: Roll) -> None:
        member = self.members[me]
        if roll.name not in self._generations:
            assert member.disk
            voters: dict[int, object] = dict.fromkeys(range(len(self.members)), roll.name)
            log = member.disk.log
            self._generations[roll.name] = Generation(roll.generation, log, log, voters)
        generation = self._generations[roll.name]
        member.disk, member.runs = Life(generation, generation.seed, roll.name, roll.name), True
