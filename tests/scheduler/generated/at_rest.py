"""Once nothing comes or goes, the log must come to rest, with quotas and the calendar in force.

A few jobs are submitted, and none ever finishes. Agents obey, and Hocket's planner decides. So no
right answer has to be known: whatever is still started, stopped or replanned hours later is a loop.
"""

from collections import Counter
from random import Random

from msgspec.structs import replace

from hocket.model.calendar_api import NewReservation
from hocket.model.job import Profile
from hocket.model.messages import Exit, Status, TaskStatus
from hocket.model.parts import Part
from hocket.model.pool import Pool
from hocket.model.resources import Machine
from hocket.model.sharing import FairShareSettings
from hocket.model.spec import JobSpec
from hocket.scheduler.core.servers.presence import desired
from hocket.scheduler.core.state import commands as c
from tests.scheduler.generated.makers import SAVED, TENANTS, TOLD, USERS
from tests.scheduler.generated.site import GeneratedSite, regular

POOLS = Pool("big", 8, 400.0, "", 64, 512.0), Pool("small", 4, 200.0, "", 64, 512.0)
CLUSTER = regular(2).with_pools(POOLS, (0, 0, 1) * 2)
DAY_S, STEP_S = 86_400.0, 300.0
SETTLING, WATCHED = 18, 15  # steps; the first outlast the maximum delay, and a set's rest
MOST_CHANGES = 1  # of one kind to one job while it is watched, since a loop would make more


class FrozenWorld:
    def __init__(self, seed):
        self._random, self._changes, self.counts = Random(seed), Counter(), Counter()
        cluster = replace(CLUSTER, max_delay_s=self._one(0.0, 600.0, 3600.0))
        self._site = GeneratedSite(seed, self._note, cluster=cluster, policy="hocket")
        self._site.hand_over_to_the_planner()
        self._reservation = None

    def play(self):
        site = self._site
        site.do(*(c.SetQuota(tenant, 1000) for tenant in TENANTS))
        site.do(c.SetFairShare(FairShareSettings(self._random.random() < 0.25)))
        self._pass(5.0)
        self._reserve()
        quota = c.SetQuota(TENANTS[0], self._one(8, 16, 24))
        jobs = [self._submission(f"key{n}") for n in range(self._random.randint(3, 9))]
        jobs.insert(self._one(0, 0, 0, len(jobs) // 2), quota)
        for command in jobs:
            site.do(command)
            self._pass(5.0)
        for _ in range(SETTLING):
            self._pass(STEP_S)
        self._changes.clear()
        for _ in range(WATCHED):
            self._pass(STEP_S)
        restless = {what: n for what, n in self._changes.items() if n > MOST_CHANGES}
        assert not restless, f"the log does not come to rest: {restless}"
        waiting = site.state.by_state["queued"].values()
        self.counts["sets that wait"] = sum(bool(job.spec.part) for job in waiting)
        self.counts["urgent jobs that wait"] = sum(job.spec.priority > 0 for job in waiting)
        return self

    def _one(self, *some):
        return self._random.choice(some)

    def _reserve(self):
        if self._one(False, True):
            whose = self._one({"users": USERS}, {"users": USERS}, {"maintenance": True})
            servers = self._one("server[0-1]", "server0", "server2")
            self._site.do(c.Reserve(NewReservation("first", None, None, DAY_S, servers, **whose)))
            self._reservation = "first" if "users" in whose else None

    def _submission(self, key):
        one = self._one
        shared = {
            "tenant": one(TENANTS[0], *TENANTS),
            "priority": one(0, 0, 5, 10),
            "reservation": one(None, None, self._reservation),
            "time_limit_s": one(None, 5 * DAY_S, 9 * DAY_S),
        }
        if self._random.random() < 0.25:
            first, other = (self._spec(part=Part(index, 2), **shared) for index in range(2))
            return c.Submit("alice", key, first, parts=(other,))
        spec = self._spec(**shared)
        if not spec.accelerators:
            return c.Submit(one(*USERS), key, replace(spec, restarts=1, cores=40))
        stoppable = {"stoppable": True, "checkpoint": "/saved"}
        ranged = stoppable | {"accelerators": 16, "min_accelerators": 8, "resizable": True}
        kind = one({}, {"borrow": True, "reservation": None}, ranged, *[stoppable] * 4)
        return c.Submit(one(*USERS), key, replace(spec, **kind))

    def _spec(self, **fields):
        size, pool = self._one(0, 4, 8, 8, 8, 16, 16), self._one("big", "big", "small")
        declared = Profile(500, 0.4, 200) if size == 16 else None
        return JobSpec(("train",), size, pool=pool, declared=declared, **fields)

    def _pass(self, seconds):
        site = self._site
        site.now_s += seconds
        site.plan_and_decide()
        for _ in range(2):  # a task is ready, and then begins
            site.do(*map(self._obedient_report, range(len(site.state.servers))))

    def _obedient_report(self, number):
        state, ready, tasks = self._site.state, [], []
        for launch in desired(state, number).launches:
            task = TaskStatus(launch.job, launch.attempt, answered_stop=launch.proposed_stop)
            if launch.stop or launch.save:
                has_begun = state.jobs[launch.job].latest.rows[launch.node_rank].started
                end = (SAVED if launch.save else TOLD) if has_begun else Exit("unstarted")
                task = TaskStatus(launch.job, launch.attempt, end)
                self.counts["tasks that were stopped"] += 1
            (ready if launch.standby and not task.exit else tasks).append(task)
        known = state.servers[number].incarnation
        status = Status(known, known, f"host{number}", 9000, tuple(tasks), ready=tuple(ready))
        return c.Reported(number, 0, replace(status, machine=Machine(64, 512.0)))

    def _note(self, site):
        for name, old in site.state.changes.replaced.items():
            if old and (job := site.state.jobs.get(name)):
                self._changes[name, "starts"] += job.attempt > old.attempt
                self._changes[name, "plans"] += job.version > old.version


def check_rest(seed):
    return FrozenWorld(seed).play()
