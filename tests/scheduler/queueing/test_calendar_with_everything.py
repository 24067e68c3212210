"""Random streams with a calendar, CPU jobs, ranges of sizes, restarts and kept servers at once."""

from collections import Counter

from msgspec.structs import replace

from hocket.model.calendar_api import NewReservation
from hocket.model.job import LOAN_S
from hocket.model.planning import Start
from hocket.planner.cpu.planner import WithCpuJobs
from hocket.scheduler.core.state import commands
from tests.scheduler.invariants import validate
from tests.scheduler.pooled_jobs import with_a_range
from tests.scheduler.queueing.site import TICK_S, Conduct
from tests.scheduler.queueing.test_calendar import WithCalendar
from tests.scheduler.queueing.test_failing_streams import Failures
from tests.scheduler.simulation.cpu_jobs import check_amounts
from tests.scheduler.sure_room import pool_of


class WithEverything(WithCalendar):
    """It also checks that a job which started under an entry has left when that begins."""

    _fail = Failures._fail

    def __init__(self, seed):
        self.counts, self._known = Counter(), {}  # by job, the entries that bound its start
        super().__init__(seed)
        site, trainings = self.site, self.site._new_planner
        site._new_planner = lambda: WithCpuJobs(trainings(), site.state.ledger.cluster)
        site.elect()
        far = NewReservation("far", site.now_s + LOAN_S + 9000, duration_s=600, maintenance=True)
        site.do(commands.Reserve(far))

    def _cluster(self):
        cluster = super()._cluster()
        pools = [replace(each, cores_per_server=64, memory_gib=512) for each in cluster.pools]
        return cluster.with_pools(pools, cluster.pool_numbers)

    def _spec(self):
        random = self._random
        spec = replace(super()._spec(), restarts=random.choice([0, 2, 100]))
        if random.random() < 0.25:
            return replace(spec, accelerators=0, pattern=None, declared=None, cores=4)
        has_range = random.random() < 0.5
        return with_a_range(spec, self.site.state.ledger.cluster, random) if has_range else spec

    def _submit(self):
        random, site, spec = self._random, self.site, self._spec()
        if random.random() < 0.3 and (entries := site.state.ledger.calendar):
            spec = replace(spec, tenant="vision", reservation=random.choice(entries).name)
        site.offer(
            spec, Conduct(random.choice([200, 900, 4000]), random.random() < 0.2, loops=True)
        )
        if random.random() < 0.4 and (placed := list(site.state.placed())):
            self._break(random.choice(placed))

    def _break(self, job):
        """A job may step aside for a silent server, and is first again once that is heard."""
        site, pool = self.site, pool_of(self.site.state, job)
        self._fail(job)
        if site.silent:
            self._promised.pop(pool, None)
        site.run(self._random.choice([0.1, 2, 60]))
        for server in list(site.silent):
            site.hear(server)
            self._promised.pop(pool, None)

    def _before_commit(self, decision):
        super()._before_commit(decision)
        if isinstance(decision, Start):
            job = self.site.state.jobs[decision.job]
            self._known[job.id] = () if job.spec.reservation else self.site.state.ledger.calendar
            size = len(decision.placement.servers) * len(decision.placement.slots)
            self.counts["cpu"] += not size
            self.counts["smaller"] += size < job.spec.accelerators
            self.counts["kept"] += bool(job.keeps_until_s)

    def _add_server(self):
        super()._add_server()
        cluster = self.site.state.ledger.cluster
        self._promised.pop(cluster.pool_of(cluster.servers - 1).name, None)

    def _switch_stops(self):
        super()._switch_stops()
        self._known.clear()

    def _after_round(self):
        super()._after_round()
        site, ledger = self.site, self.site.state.ledger
        check_amounts(site.state)
        for job in site.state.placed():
            if job.spec.stoppable and ledger.failed_save(job):  # so it is not asked to leave
                self._known.pop(job.id, None)
        for entry in (each for each in ledger.calendar if each.start_s + TICK_S < site.now_s):
            servers = self._servers(entry) & set(range(len(site.state.servers))) - site.silent
            for task in (task for number in servers for task in site.state.servers[number].tasks):
                assert entry not in self._known.get(task.job, ()), "P18: a job ran into an entry"


def play(seed):
    stream = WithEverything(seed)
    stream.play()
    validate(stream.site.state)
    return stream.counts


def test_the_calendar_and_latest_starts_are_kept():
    counts = sum(map(play, range(8)), Counter())
    assert all(counts[kind] for kind in ("cpu", "smaller", "kept")), counts
