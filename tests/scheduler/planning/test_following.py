"""A running planner knows what a newly briefed one does, whatever the log has held."""

from random import Random

import pytest
from msgspec.structs import replace

from hocket.model.api import NewServer, PodSettings
from hocket.model.cluster import Cluster
from hocket.model.job import Profile, RecipeStats
from hocket.model.job_control import JobUpdate
from hocket.model.plan import Placement, Plan, Turns
from hocket.model.planning import RecipeLearned, Replan, RoomKept, Standing, Start
from hocket.model.sharing import FairShareSettings
from hocket.scheduler.core.servers.watchdog import Watchdog
from hocket.scheduler.core.state import commands
from hocket.scheduler.planning.planner_process import Round
from tests.scheduler.core.driver import Driver
from tests.scheduler.core.test_random_attempts import GangMeddler
from tests.scheduler.planning.knowledge import assert_knows, briefed, play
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


def assert_follows(cluster, seed, steps, leads):
    """A leader's decisions reach the log together with whatever else has happened meanwhile."""
    site, random, watchdog = Driver(cluster), Random(seed), Watchdog()
    state, meddler, decided = site.state, SiteMeddler(site, seed), []
    host, feed = briefed(state)
    for _ in range(steps):
        site.now_s += random.choice([1] * 30 + [200])
        elections = random.random() < 0.02
        site.epoch += elections
        settings = state.ledger.generation + elections * (not leads), state.ledger.restored_s
        command, overdue = meddler.command(), watchdog.overdue(state, (), site.now_s)
        is_a_rivals = leads and isinstance(command, commands.Decided)
        site.do(*[command] * (not is_a_rivals), *decided, *overdue)
        feed.note(state.changes)
        decided = []
        if settings != (state.ledger.generation, state.ledger.restored_s):
            host, feed = briefed(state)
        elif random.random() < 0.1 + 0.2 * leads:
            play(host, Round(facts=list(filter(None, feed.take(state))), follows=not leads))
            assert_knows(host, state)
            decisions = play(host, Round(decide_at_s=site.now_s)).decisions if leads else []
            feed.decided(decisions)
            decided = [commands.Decided(state.ledger.generation, each) for each in decisions]


@pytest.mark.parametrize("site", SITES)
@pytest.mark.parametrize(("seed", "leads"), [(seed, seed > 2) for seed in range(6)])
def test_a_running_planner_knows_what_a_briefed_one_does(site, seed, leads):
    assert_follows(SITES[site], seed, 800, leads)
