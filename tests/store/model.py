"""The members' rules, run against a model of Raft, crashes and disks. A seed replays a run.

Each supervisor is a generator that can be interrupted between any two of its actions, even between
asking one peer and the next, and its timers may run out at any moment. A request to change the list
of members may arrive long after its sender has died. A fixed minority of disks may be wiped, and
may go back to any earlier state unless somebody has truly vouched for them. Links between
members may be broken, one way or both. If asked, that minority's disks may also be damaged, which
shows only when a seed is made of them, and any member may count as missing for a time.
"""

import itertools
import math
import random
from collections.abc import Callable, Generator, Iterator
from dataclasses import dataclass, field, replace
from functools import partial
from typing import Literal

from hocket.store.managed import gossip, joining, rules
from hocket.store.managed.rules import (
    BootstrapProposal,
    Busy,
    Order,
    Position,
    Running,
    Stop,
    Stopped,
)

Log = tuple[int, ...]
Link = tuple[int, int]  # the member that connects, and the one that it connects to
Voucher = Literal["nobody", "operator", "site"]

STEPS_A_SECOND = 50


@dataclass(eq=False)
class Generation:
    """One etcd cluster, whose own Raft is taken to be right."""

    number: int
    seed: Log
    log: Log
    listed: dict[int, joining.Member]  # by id; a seeder's is its replica's number
    leader: int | None = None  # a replica

    @property
    def voters(self) -> list[int]:
        return [one.id for one in self.listed.values() if not one.learner]


@dataclass(frozen=True)
class Life:
    generation: Generation
    log: Log
    id: int
    proposal: str | None
    damaged: bool = False


@dataclass
class Member:
    disk: Life | None
    runs: bool = False
    off: bool = False  # for good
    failed: bool = False  # it answers, but counts as missing
    condemned: Life | None = None  # a disk that made no seed
    promised: int = 0  # this is on its disk too
    status: rules.Status | None = None  # none while its supervisor is down
    news: gossip.Gossip = field(default_factory=gossip.Gossip)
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
        self.broken: set[Link] = set()
        self.rewires = False  # links break and heal at random
        self.spoils = False  # disks are damaged, and fail
        self.condemned = 0  # disks
        self.undone = 0  # joins
        self._voucher = voucher
        self._now = 0
        self._ids = itertools.count(count)
        self._generations: dict[str, Generation] = {}
        self._late: list[Callable[[], bool]] = []
        first = Generation(1, (), (), _seeders(count))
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

    def connected_to(self, me: int) -> set[int]:
        """The members that links which work both ways join to this one."""
        found = {me}
        for _ in self.members:
            found |= {b for a in found for b in range(len(self.members)) if self._linked(a, b)}
        return found

    def has_a_stale_learner(self) -> bool:
        """One that is listed, though its replica runs under another id."""
        lives = ((me, one.disk) for me, one in enumerate(self.members) if one.runs and one.disk)
        return any(
            listed.learner and listed.replica == me and listed.id != life.id
            for me, life in lives
            for listed in life.generation.listed.values()
        )

    def _meddle(self, me: int) -> None:
        if self.spoils and self.random.random() < 0.5:
            self.members[me].failed = not self.members[me].failed and self.random.random() < 0.3
        elif self.rewires and self.random.random() < 0.5:
            links = itertools.permutations(range(len(self.members)), 2)
            share = self.random.choice([0.0, 0.15, 0.3])
            self.broken = {link for link in links if self.random.random() < share}
        elif self._late:
            self._late.pop(self.random.randrange(len(self._late)))()
        elif self._voucher == "operator":
            self.vouch(me)

    def _strike(self, me: int) -> None:
        member = self.members[me]
        member.images.append((member.disk, member.promised))
        member.status, self._supervisors[me] = None, self._supervise(me)
        member.condemned = None
        if member.request:
            self._late.append(member.request)
            member.request = None
        if self.random.random() < 0.8:
            member.runs = False
            is_weak = me < len(self.members) // 2
            if is_weak and self.spoils and member.disk and self.random.random() < 0.6:
                member.disk = replace(member.disk, damaged=True)
            elif is_weak and self.random.random() < 0.7:
                images = member.images[-4:] if self.rolls_back else member.images[:1]
                member.disk, member.promised = self.random.choice(images)

    def _linked(self, a: int, b: int) -> bool:
        return (a, b) not in self.broken and (b, a) not in self.broken

    def _carries_raft(self, a: int, b: int) -> bool:
        """etcd may make do with a link that works one way, but no healing may count on that."""
        if self.calm:
            return self._linked(a, b)
        return (a, b) not in self.broken or (b, a) not in self.broken

    def _electorate(self, generation: Generation) -> list[int]:
        """The leader, which has the whole log, and then the voters that it reaches. Or nobody."""
        voters = generation.voters
        live = {
            me: member.disk
            for me, member in enumerate(self.members)
            if member.runs and member.disk and member.disk.generation is generation
            if member.disk.id in voters
        }
        for leader in generation.leader, *live:
            if leader in live and len(live[leader].log) == len(generation.log):
                reached = [me for me in live if me != leader and self._carries_raft(leader, me)]
                if 1 + len(reached) >= rules.majority(len(voters)):
                    generation.leader = leader
                    return [leader, *reached]
        return []

    def _hears_the_leader(self, me: int, generation: Generation) -> bool:
        electorate = self._electorate(generation)
        return bool(electorate) and self._carries_raft(electorate[0], me)

    def _commit(self, generation: Generation) -> bool:
        """Onto a bare majority, which is the worst that Raft allows."""
        if not (live := self._electorate(generation)):
            return False
        lost = self.acknowledged - set(generation.log)
        assert not lost, f"generation {generation.number} serves without writes {lost}"
        quorum = rules.majority(len(generation.voters))
        assert quorum >= rules.majority(len(self.members)), "a write is on too few disks"
        generation.log += (self._now,)
        for me in live[0], *self.random.sample(live[1:], quorum - 1):
            member = self.members[me]
            assert member.disk
            member.disk = replace(member.disk, log=generation.log)
        self.acknowledged.add(self._now)
        return True

    def _supervise(self, me: int) -> Iterator[None]:
        member, promised, led_at = self.members[me], BootstrapProposal(()), self._now
        patience, trust_disks = joining.Patience(), self._voucher == "site"
        hastiness = self.random.choice([0.0, 1.0, 1.0])
        member.news = gossip.Gossip()
        while True:
            self._take_stock(me)
            view = yield from self._look(me)
            if not rules.is_leaderless(me, view, trust_disks, member.news.relayed):
                led_at = self._now
            hasty = not self.calm and self.random.random() < hastiness
            leaderless_s = math.inf if hasty else (self._now - led_at) / STEPS_A_SECOND
            instruction = rules.decide(me, view, leaderless_s, trust_disks, member.news.relayed)
            instruction = rules.Wait() if member.failed else instruction
            yield
            match instruction:
                case rules.Wait() if len(rules.leading(view)) == len(view):
                    yield from self._tidy(me)
                case rules.Halt():
                    member.runs = False
                case rules.Promise(promised):
                    assert isinstance(member.status, Stopped)
                    member.status = Stopped(member.status.stop, promised.name)
                    member.promised = promised.generation
                case rules.Retract():
                    assert isinstance(member.status, Stopped)
                    member.order, member.status = member.status.stop.order, None
                case rules.Join(through):
                    yield from self._join(me, through, view, patience)
                case rules.Promote(through) if (me, through) not in self.broken:
                    assert member.disk
                    if (yield from self._ask(me, partial(self._promote, me, member.disk))):
                        patience = joining.Patience()
                case rules.Follow(seeder) if (me, seeder) in self.broken:
                    member.status = Busy()
                case rules.Seed() | rules.Follow():
                    self._bootstrap(me, promised)
                    led_at = self._now

    def _look(self, me: int) -> Generator[None, None, rules.View]:
        member, count = self.members[me], len(self.members)
        answers: dict[int, tuple[rules.Status, gossip.Gossip] | None] = {}
        for peer in self.random.sample(range(count), count):
            yield
            other = self.members[peer]
            arrives = (me, peer) not in self.broken and (self.calm or self.random.random() > 0.02)
            arrives = arrives and not other.failed
            answers[peer] = (other.status, other.news) if arrives and other.status else None
        del answers[me]
        member.news = gossip.merge(me, answers)
        assert member.status
        return member.news.view(me, member.status, count)

    def _take_stock(self, me: int) -> None:
        member, life = self.members[me], self.members[me].disk
        if member.order or (life and life.id not in life.generation.listed):
            member.runs = False
        if life and member.runs:
            votes = life.id in life.generation.voters
            hears = self._hears_the_leader(me, life.generation)
            standing: rules.Standing = "voter" if votes else "caught up" if hears else "behind"
            member.status = Running(
                life.generation.number, life.proposal, standing, votes and hears
            )
        elif member.order or not isinstance(member.status, Stopped):
            disk = Position(life.generation.number, 1, 1 + len(life.log)) if life else None
            highest = max(member.promised, life.generation.number if life else 0)
            stop = Stop(str(self._now), highest + 1, disk, member.order)
            if life and life is member.condemned:
                stop = Stop(stop.name, highest + 1, None, member.order, "it is damaged")
            member.status, member.order = Stopped(stop), None

    def _join(
        self, me: int, through: int, view: rules.View, patience: joining.Patience
    ) -> Iterator[None]:
        member, peer = self.members[me], self.members[through].disk
        member.status = Busy()
        if not peer or (me, through) in self.broken:
            return
        generation, added, may_undo = peer.generation, None, False
        change: Callable[[], bool]
        replaces = joining.old_voter(list(generation.listed.values()), me)
        yield
        while True:
            match joining.next_step(list(generation.listed.values()), me, added, may_undo):
                case joining.AddLearner():
                    added = next(self._ids)
                    learner = joining.Member(added, me, learner=True, replaces=replaces)
                    change = partial(self._add, generation, learner)
                case joining.AddPlaceholder(learner) as step:
                    self.undone += learner.replica != me
                    change = self._change(generation, step)
                case joining.Remove() as step:
                    change = self._change(generation, step)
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

    def _tidy(self, me: int) -> Iterator[None]:
        life = self.members[me].disk
        if life and (step := joining.tidying(list(life.generation.listed.values()), me)):
            yield from self._ask(me, self._change(life.generation, step))

    def _change(
        self, generation: Generation, step: joining.AddPlaceholder | joining.Remove
    ) -> Callable[[], bool]:
        if isinstance(step, joining.Remove):
            return partial(self._remove, generation, step.member.id)
        placeholder = joining.Member(next(self._ids), step.learner.replica, False, step.learner.id)
        return partial(self._add, generation, placeholder)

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

    def _bootstrap(self, me: int, proposal: BootstrapProposal) -> None:
        member = self.members[me]
        if proposal.name not in self._generations:
            assert member.disk
            if member.disk.damaged:
                member.order = member.order or proposal.present[me].order
                member.status, member.condemned = Busy(), member.disk
                self.condemned += 1
                return
            log, listed = member.disk.log, _seeders(len(self.members))
            self._generations[proposal.name] = Generation(proposal.generation, log, log, listed)
        generation = self._generations[proposal.name]
        member.disk, member.runs = Life(generation, generation.seed, me, proposal.name), True


def _seeders(count: int) -> dict[int, joining.Member]:
    return {replica: joining.Member(replica, replica) for replica in range(count)}
