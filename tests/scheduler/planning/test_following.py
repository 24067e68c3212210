"""A follower's planner knows what a newly briefed one does, whatever the log has held."""

from collections import Counter
from random import Random

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from hocket.model.api import NewServer, PodSettings
from hocket.model.cluster import Cluster
from hocket.model.job import Profile, RecipeStats
from hocket.model.job_control import JobUpdate
from hocket.model.plan import Placement, Plan, Turns
from hocket.model.planning import RecipeLearned, Replan, RoomKept, Standing, Start
from hocket.model.sharing import FairShareSettings
from hocket.scheduler.core.attempts.briefing import standing_facts
from hocket.scheduler.core.servers.watchdog import Watchdog
from hocket.scheduler.core.state import commands
from hocket.scheduler.planning.following import Untold
from hocket.scheduler.planning.planner_host import PlannerHost
from hocket.scheduler.planning.planner_process import Round
from hocket.scheduler.planning.pools import Pools
from tests.scheduler.core.driver import Driver
from tests.scheduler.core.test_random_attempts import GangMeddler
from tests.scheduler.pooled_jobs import POOLS

TWO_TIERS = replace(Cluster.regular(4, 3, spines=4), min_run_s=0.0)
SITES = {
    "two tiers": TWO_TIERS,
    "pinned pods": replace(TWO_TIERS, routing="pinned").with_pods((0, 0, 1, 1), 4, 100.0),
    "pools": TWO_TIERS.with_pools((POOLS[0], replace(POOLS[0], name="other")), (0, 0, 1) * 4),
}


class SiteMeddler(GangMeddler):
    """It also sends what a planner decides, and changes the site."""

    def command(self):
        makers = [super().command, self._decide, self._change_site]
        return self._random.choices(makers, [20, 2, 2])[0]()

    def _submit(self):
        submit, choice = super()._submit(), self._random.choice
        pool = choice(self._site.state.ledger.cluster.pools).name
        segment = choice([1, 2]) if submit.spec.accelerators == 16 else 1
        spec = replace(submit.spec, tenant=choice("ab"), pool=pool, segment=segment)
        spec = replace(spec, declared=choice([None, Profile(200, 0.4, 400)]), restarts=3)
        return replace(submit, spec=replace(spec, time_limit_s=choice([60, 6000])))

    def _start(self):
        decided = super()._start()
        if job := self._site.state.jobs.get(decided.decision.job):
            free = [n for n in self._servers_for(job) if self._is_free(n)]
            servers = tuple(free[: max(1, job.accelerators // 8)])
            placement = Placement(servers, decided.decision.placement.slots)
            return replace(decided, decision=Start(job.id, placement, Plan(), None))
        return decided

    def _is_free(self, number):
        state = self._site.state
        whole = (job for job in state.placed() if not job.latest.partly_released)
        is_held = any(number in job.placement.servers for job in whole)
        return state.servers[number].usable and not (is_held or state.servers[number].tasks)

    def _servers_for(self, job):
        cluster = self._site.state.ledger.cluster
        pool = cluster.pool(job.spec.pool)
        own = [n for n in range(cluster.servers) if cluster.pool_of(n) == pool]
        return self._random.sample(own, len(own))

    def _news(self, task, stop):
        return replace(super()._news(task, stop), looped=True)

    def _report(self):
        report = super()._report()
        return replace(report, status=replace(report.status, sick=bool(report.status.problem)))

    def _decide(self):
        state, choice, name = self._site.state, self._random.choice, self._some_job()
        room = self._servers_for(state.jobs[name]) if name in state.jobs else []
        decisions = [
            Standing(name, None, self._site.now_s, self._site.now_s + 9000),
            Replan(name, Plan(Turns(400.0, choice([0.0, 99.0]), 40.0)), Profile(400, 0.1, 100)),
            RoomKept(name, tuple(room[: choice([0, 1, 2])]), is_mended=choice([False, True])),
            RecipeLearned("alice", choice("xy"), RecipeStats(save_s=choice([1.0, 9.0]))),
        ]
        return commands.Decided(state.ledger.generation, choice(decisions))

    def _change_site(self):
        state, choice, job = self._site.state, self._random.choice, self._some_job()
        cluster = state.ledger.cluster
        link, server = choice(range(len(cluster.link_gbps))), choice(range(cluster.servers))
        rack = choice([0, cluster.racks])
        pod = choice([0, cluster.topology.pods]) if rack and cluster.pod_of else None
        new = NewServer(f"new{cluster.servers}", rack, None, choice(cluster.pools).name, pod)
        cable = cluster.topology.link(link)._replace(direction=0)
        attempt = state.jobs[job].attempt if job in state.jobs else 0
        rare = [
            commands.AddServer(new),
            commands.AddServer(new),
            commands.RemoveServer(choice(range(6, cluster.servers))),
            commands.SetPods(PodSettings(tuple(n % 2 for n in range(cluster.racks)), 4, 50.0)),
        ]
        return choice(
            [
                choice(rare),
                commands.SetLink(link, choice([None, None, 0.0, 10.0])),
                commands.LinkFound(cable, 20.0, choice([0.0, 0.6])),
                commands.LeaveSickServer(server),
                commands.LeaveSlowServer(job, attempt, 0, 0.5, False),
                commands.SetQuota(choice("ab"), choice([None, 16, 64])),
                commands.SetFairShare(FairShareSettings(on=choice([False, True]))),
                commands.SwitchTiming(job, choice([False, True])),
                commands.Update(job, "admin", JobUpdate(time_limit_s=choice([50, 5000]))),
            ]
        )


def play(host, round_):
    return host.play(msgpack.decode(msgpack.encode(round_), type=Round))


def briefed(state):
    host = PlannerHost("hocket")
    play(host, Round(state.ledger.cluster, list(standing_facts(state)), follows=True))
    return host


def knowledge(planner, rooms_overlap):
    """Of rooms that overlap, a planner keeps whichever it was told first.

    A lingering task's sure end is told once, to a leader's too, though a peer may start later.
    """
    if isinstance(planner, Pools):
        each = ((n, knowledge(pool.planner, rooms_overlap)) for n, pool in planner._pools.items())
        return {(name, what): it for name, known in each for what, it in known.items()}
    planner.catch_up(0.0)
    rooms, promises, network = planner._rooms, planner._promises, planner._network
    ends_s = promises._ends_s.tolist()
    known = {
        "running": {
            name: (job.request, job.placement, job.started_s, job.plan, job.profile)
            for name, job in planner.running.items()
        },
        "waiting": {each.name: (each, promises.standing(each.name)) for each in planner.queue},
        "leaving": {name: leaving[1:] for name, leaving in rooms.leaving.items()},
        "stoppable": set(planner._mover._stoppable.jobs),
        "usable": planner.slots.usable().tolist(),
        "lingering": planner._lingering,
        "sure ends": [own for n, own in enumerate(ends_s) if n not in planner._lingering],
        "held": (+planner.held, +planner._fair_share._held, planner._quotas),
        "usage": planner._fair_share.is_on and +Counter(planner._fair_share._site.usage_s),
        "links": (network._link_gbps, network.fabric.lane_gbps.tolist()),
        "turns": {name: sender.node.turns for name, sender in network.senders.items()},
        "recipes": {user: dict(own) for user, own in planner._estimator.recipes._users.items()},
        "measured": set(planner._estimator._jobs),
    }
    if not rooms_overlap:
        known["rooms"] = {name: rooms.servers_of(name) for name in rooms}
        known["kept"] = {name: kept.until_s for name, kept in rooms.kept.items()}
        known["idle"] = planner.slots.idle
        known["to give up"] = rooms.news()
    return known


def assert_follows(cluster, seed, steps):
    site, random, watchdog = Driver(cluster), Random(seed), Watchdog()
    state, meddler = site.state, SiteMeddler(site, seed)
    follower, untold = briefed(state), Untold()
    for _ in range(steps):
        site.now_s += random.choice([1] * 30 + [200])
        elections = random.random() < 0.02
        site.epoch += elections
        settings = state.ledger.generation + elections, state.ledger.restored_s
        site.do(meddler.command(), *watchdog.overdue(state, (), site.now_s))
        untold.note(state.changes)
        if settings != (state.ledger.generation, state.ledger.restored_s):
            follower, untold = briefed(state), Untold()
        elif random.random() < 0.1:
            play(follower, Round(facts=list(filter(None, untold.take(state))), follows=True))
            kept = [server for job in state.jobs.values() for server in job.room]
            overlap = len(set(kept)) < len(kept)
            hosts = follower, briefed(state)
            found, due = (knowledge(each._planner.trainings, overlap) for each in hosts)
            for what in due:
                assert found[what] == due[what], what


@pytest.mark.parametrize("site", SITES)
@pytest.mark.parametrize("seed", range(5))
def test_a_followers_planner_knows_what_a_briefed_one_does(site, seed):
    assert_follows(SITES[site], seed, steps=800)
