"""The real state machine and the real planner, while users, agents and operators act at random.

The planner knows only the facts that it is sent. It must still agree with a new planner that is
briefed from a snapshot, and it must never leave an idle cluster waiting. So must a follower's.
"""

import itertools
from random import Random

import pytest

from hocket.model.api import NewServer, PodSettings
from hocket.model.cluster import Cluster, Routing
from hocket.model.job import Profile
from hocket.model.messages import Exit, Status, TaskStatus
from hocket.model.planning import Fact, Policy
from hocket.model.spec import JobSpec
from hocket.planner.planner import Planner
from hocket.planner.policies import make_planner
from hocket.scheduler.core.machine import apply
from hocket.scheduler.core.state import commands, snapshot
from hocket.scheduler.core.state.commands import Command, Entry, Proposal
from hocket.scheduler.core.state.state import State
from hocket.scheduler.planning.feed import Feed
from tests.scheduler.core.driver import OK, START_S
from tests.scheduler.invariants import loaded, validate

SEEDS = 20
TENANTS = "vision", "speech"
ENDS = (*[None] * 6, OK, OK, OK, Exit("exited", 1))


class Site:
    def __init__(self, random: Random, policy: Policy, routing: Routing = "hashed") -> None:
        self.state, self.now_s = State(), START_S
        self._random, self._policy = random, policy
        self._names = map(str, itertools.count())
        self._facts: list[Fact] = []
        cluster = Cluster.regular(
            random.randint(1, 4), random.randint(1, 4), spines=2, routing=routing
        )
        self._feeds = {}
        self.do(commands.Bootstrap(cluster))
        self.brief_both()

    def brief_both(self) -> None:
        self._feeds = {}
        self.planner, self.follower = (make_planner(self._policy, self.cluster) for _ in range(2))
        for planner in self.planner, self.follower:
            self._feeds[planner] = feed = Feed(self.state)
            tell(planner, feed.take_over(self.state))

    @property
    def cluster(self) -> Cluster:
        return self.state.ledger.cluster

    def briefed(self, state: State) -> Planner:
        planner = make_planner(self._policy, self.cluster)
        tell(planner, Feed(state).take_over(state))
        return planner

    def do(self, *some: Command) -> None:
        position, proposals = self.state.ledger.position + 1, tuple(Proposal(0, c) for c in some)
        changes = apply(self.state, Entry(1, position, 0, 0.0, proposals, self.now_s))
        for feed in self._feeds.values():
            feed.note(changes)
        validate(self.state)

    def follow(self) -> None:
        tell(self.follower, self._feeds[self.follower].take(self.state))
        self.follower.stand_by()

    def think(self) -> list[Command]:
        feed = self._feeds[self.planner]
        tell(self.planner, feed.take(self.state))
        feed.decided(decisions := self.planner.decide(self.now_s))
        return [commands.Decided(self.state.ledger.generation, one) for one in decisions]

    def settle(self) -> None:
        for _ in range(100):
            self.do(*(decided := self.think()))
            if not (decided or self.planner.busy):
                return
        pytest.fail("the planner never rests")

    def report(self, number: int, ends: tuple[Exit | None, ...]) -> Command:
        server, choose = self.state.servers[number], self._random.choice
        tasks = tuple(TaskStatus(task.job, task.attempt, choose(ends)) for task in server.tasks)
        boot = server.incarnation if server.state in ("up", "drained") else next(self._names)
        return commands.Reported(number, 0, Status(boot, server.incarnation, "host", 9000, tasks))

    def anything(self) -> Command:
        random, choose = self._random, self._random.choice
        server, tenant = random.randrange(self.cluster.servers), choose(TENANTS)
        spec = JobSpec(
            ("train",),
            choose([1, 4, 16, 8 * random.randint(1, self.cluster.servers)]),
            declared=Profile(200, 0.4, 400),
            priority=choose([0, 0, 3]),
            tenant=tenant,
            restarts=choose([0, 2]),
            time_limit_s=choose([None, 86_400]),
        )
        link = random.randrange(len(self.cluster.link_gbps))
        record = self.state.servers[server]
        options: list[Command] = [
            *[commands.Submit("alice", next(self._names), spec)] * 3,
            *[self.report(server, ENDS)] * 8,
            *(
                commands.PartialRelease(job, self.state.jobs[job].attempt)
                for job in self._partly_gone()
            ),
            commands.Cancel(choose([*self.state.jobs, "0"]), "alice"),
            commands.Detached(0, (server,)),
            commands.Fence(server, record.incarnation, "off", record.silent_since_s),
            commands.Drain(server, choose([None, None, "fan"])),
            commands.SetLink(link, choose([None, 0.0])),
            commands.SetQuota(tenant, choose([None, 8, 32])),
            commands.SwitchTiming(None, choose([True, False])),
        ]
        new = NewServer(f"new{next(self._names)}", random.randint(0, self.cluster.racks))
        return commands.AddServer(new) if random.random() < 0.01 else choose(options)

    def _partly_gone(self) -> list[str]:
        return sorted(self.state.partly_gone) * 4


class SiteWithPods(Site):
    """It grows often, and its pods are drawn anew now and then, which takes new planners."""

    def anything(self) -> Command:
        random, topology = self._random, self.cluster.topology
        if (draw := random.random()) < 0.02:
            pod_of = [rack % 3 for rack in range(topology.racks)]
            random.shuffle(pod_of)
            return commands.SetPods(PodSettings(tuple(pod_of), random.choice([2, 6]), 50.0))
        if draw < 0.04:
            pod = random.randint(0, topology.pods) if topology.pod_of else None
            return commands.AddServer(NewServer(f"new{next(self._names)}", topology.racks, pod=pod))
        return super().anything()

    def do(self, *some: Command) -> None:
        super().do(*some)
        if any(isinstance(command, commands.SetPods) for command in some):
            self.brief_both()


def tell(planner: Planner, facts) -> None:
    for fact in filter(None, facts):
        planner.tell(fact)


def beliefs(planner: Planner) -> object:
    placements = {name: job.placement for name, job in planner.running.items()}
    waiting = {request.name: planner.within_quota(request) for request in planner.queue}
    return placements, waiting, planner.slots.idle, planner.slots.free_accelerators


def memories(planner: Planner) -> object:
    running = {n: (j.request, j.started_s, j.plan, j.profile) for n, j in planner.running.items()}
    waiting = [(each, planner._promises.standing(each.name)) for each in planner.queue]
    return beliefs(planner), running, waiting, planner.slots.kept, +planner.held


@pytest.mark.parametrize("policy", ["hocket", "best-fit", "switches"])
@pytest.mark.parametrize("seed", range(SEEDS))
def test_the_planner_agrees_with_the_state_and_never_stalls(policy: Policy, seed: int) -> None:
    random = Random(seed)
    assert_agreement(Site(random, policy), random)


@pytest.mark.parametrize("routing", ["hashed", "probed"])
@pytest.mark.parametrize("seed", range(SEEDS // 2))
def test_so_does_that_of_a_site_whose_pods_change(routing: Routing, seed: int) -> None:
    random = Random(seed)
    assert_agreement(SiteWithPods(random, "hocket", routing), random)


def assert_agreement(site: Site, random: Random) -> None:
    for step in range(200):
        site.now_s += random.choice([0, 1, 300])
        decided = site.think()
        site.do(site.anything(), *decided, site.anything())
        if random.random() < 0.3:
            site.follow()
        if step % 10 == 0:
            site.settle()
            fresh = site.briefed(loaded(snapshot.encode(site.state)))
            assert memories(site.planner) == memories(fresh)
            assert all(map(site.planner.explain, site.planner.running))
            assert all(site.planner.explain(each.name) for each in site.planner.queue)
            site.follow()
            assert memories(site.follower) == memories(fresh)
            assert site.state.ledger.timing or not any(j.plan.turns for j in site.state.placed())

    site.do(*(commands.SetLink(link, None) for link in site.state.ledger.link_gbps))
    site.settle()
    while any(site.state.placed()):
        site.do(*(site.report(server, (OK,)) for server in range(site.cluster.servers)))
        site.settle()
    room = site.state.counters.free_slots
    assert not any(
        r.accelerators <= room and site.planner.within_quota(r) for r in site.planner.queue
    )
