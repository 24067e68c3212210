"""A run with arrays, dependencies and holds, in which half the jobs have no accelerators."""

from contextlib import closing

from msgspec.structs import replace

from hocket.model.pool import Pool
from hocket.scheduler.core.state.commands import Decided
from tests.scheduler.simulation.checks import Referee
from tests.scheduler.simulation.sweeps import SweepWorld
from tests.scheduler.simulation.world import World

POOL = Pool("default", 8, 400.0, "", 64, 512.0)


def simulate_cpu_jobs(seed):
    """Seeds take turns: best-fit with stops, and Hocket's own planner with sweeps."""
    with closing(CpuSweeps(seed) if seed % 2 else CpuWorld(seed, stops=True)) as world:
        world.run()
    return world.checks


def check_amounts(state):
    """P3 for cores and memory, worked out afresh from the documented rule."""
    for number, server in enumerate(state.servers):
        if server.unheard:  # it has the backup's tasks beside adopted ones, and takes no more
            continue
        pool, cores, memory = state.ledger.cluster.pool_of(number), 0.0, 0.0  # as parts of all
        in_margin = []
        trainings = [state.jobs[task.job].spec for task in server.tasks if task.slots]
        is_margin_whole = not any(spec.cores or spec.memory_gib for spec in trainings)
        for task in server.tasks:
            spec = (job := state.jobs[task.job]).spec
            usual = len(task.slots) and 7 / 8 * len(task.slots) / pool.accelerators_per_server
            own_cores = (spec.cores or not task.slots) / pool.cores_per_server or usual
            by_cores = min(own_cores, 1 / 8 if pool.accelerators_per_server else 1)
            own_memory = (spec.memory_gib or 0) / pool.memory_gib or usual or by_cores
            margin = 1 / 8 if pool.accelerators_per_server else 1
            borrows = spec.restarts and job.may_run_again and not spec.part
            if stays := not (task.slots or borrows) and own_memory <= margin:
                in_margin.append((min(own_cores, margin) / margin, own_memory / margin))
            is_overtaken = any(it.slots for it in server.tasks[server.tasks.index(task) :])
            is_overtaken |= job.restored and bool(trainings)  # adopted in any order
            if task.slots or not (is_overtaken and (stays or job.state == "stopping")):
                cores += own_cores
                memory += own_memory
            elif stays and is_margin_whole:
                cores += min(own_cores, margin)
                memory += own_memory
        assert max(cores, memory) <= 1 + 1e-9, "P3: cores or memory are given twice"
        for parts in zip(*in_margin, strict=True):
            assert sum(parts) <= 1 + 1e-9, "P3: the margin is given twice"


def has_cores_for(state, job, number, slots):
    """Whether a waiting CPU job surely fits there, beside trainings that hold so many slots."""
    pool = state.ledger.cluster.pool_of(number)

    def fit(jobs, room):
        cores = [(it.spec.cores or 1) / pool.cores_per_server for it in jobs]
        asked = [(it.spec.memory_gib or 0) / pool.memory_gib for it in jobs]
        memory = [own or min(usual, 1 / 8) for own, usual in zip(asked, cores, strict=True)]
        return max(sum(cores), sum(memory)) <= room

    there = [state.jobs[task.job] for task in state.servers[number].tasks if not task.slots]
    in_margin = [other for other in there if not other.borrows]
    has_margin = job.borrows or not in_margin or fit([job, *in_margin], 1 / 8)
    return has_margin and fit([job, *there], 1 - 7 / 8 * slots / pool.accelerators_per_server)


class CpuTasks(Referee):
    """A training may end the CPU jobs on its servers that can run again, and no others."""

    def __init__(self, checks):
        self._checks = checks

    def before(self, command):
        checks, self._overtaken = self._checks, set()
        for start in checks.starts:
            for server in start.placement.servers if start.placement.slots else ():
                tasks = checks.truth.servers[server].tasks
                self._overtaken |= {(task.job, task.attempt) for task in tasks if not task.slots}
        for attempt in self._overtaken:
            checks.excuse(attempt)
            checks.must_leave(attempt[0])
        jobs = (checks.truth.jobs[name] for name, _ in self._overtaken)
        self._staying = {job.id: job.state for job in jobs if not borrows(job.spec)}

    def after(self, command, result):
        checks, truth = self._checks, self._checks.truth
        is_decided = isinstance(command, Decided)  # or else it may have changed for its own reasons
        for name, state in self._staying.items():
            job = truth.jobs[name]
            is_ended = job.state != state and (is_decided or "needs its cores" in job.reason)
            assert not is_ended, "P3: a training ended it for good"
        for name, attempt in self._overtaken:
            if (job := truth.jobs[name]).stop_cause == "eviction" and name not in self._staying:
                assert job.spec.restarts, "P2: it may not run twice"
                checks.sent_back((name, attempt))
        check_amounts(truth)
        checks.counts["CPU jobs ended"] += sum(
            "needs its cores" in it for it in truth.changes.notes
        )


def borrows(spec):
    return spec.restarts and spec.may_run_again and not spec.part


class CpuWorld(World):
    cluster = World.cluster.with_pools([POOL], ())

    def run(self):
        self.checks.referees.append(CpuTasks(self.checks))
        super().run()

    def _spec(self):
        spec, choice = super()._spec(), self.random.choice
        if self.timeline.chance(0.5):
            return spec
        needs = {"cores": choice([None, 4, 8, 40]), "memory_gib": choice([None, 8.0, 300.0])}
        needs["restarts"] = spec.restarts or int(needs["memory_gib"] == 300)
        return replace(spec, accelerators=0, servers=choice([1, 1, 2]), **needs)


class CpuSweeps(CpuWorld, SweepWorld):
    cluster = SweepWorld.cluster.with_pools([POOL], ())
