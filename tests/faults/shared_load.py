"""The load of a shared site: the steady one, and arrays, dependencies, holds, pools and steps."""

import time
from collections import deque
from contextlib import suppress
from functools import partial
from itertools import product

from msgspec.structs import replace

from hocket.client import OutcomeUnknown, Refused
from hocket.model.api import FINISHED
from hocket.model.cluster import Cluster
from hocket.model.pool import Pool
from hocket.model.sharing import YEAR_S
from tests.faults.checkers.usage import agrees_with_usage
from tests.faults.clients import Clients
from tests.faults.execs import run_step
from tests.faults.history import element_of, grouped
from tests.faults.load import GANG_SERVERS, MOST_UNFINISHED, Habit, Job, Load
from tests.faults.records import (
    CORES,
    Call,
    Charged,
    DependencyKind,
    Order,
    RecordFile,
    Seen,
    Window,
)
from tests.faults.rig import Missed, expect

NARROW, NARROW_SLOTS, NARROW_SERVERS = "narrow", 2, 5  # so one rack has both pools
SHARES = {"vision": 3, "speech": 1}
KINDS: list[DependencyKind] = ["afterok", "afterok", "afternotok", "afterany"]
LONG_LIMIT_S = 3600.0
SHORT_OF_TIME = Order(life_s=8.0, time_limit_s=4.0)  # it succeeds only if it is given longer
MOST_OF_A_KIND = 6  # unfinished at once


def with_two_pools(cluster: Cluster) -> Cluster:
    pools = [*cluster.pools, Pool(NARROW, NARROW_SLOTS, cluster.server_gbps)]
    pools = [replace(pool, cores_per_server=CORES) for pool in pools]
    numbers = [0] * (cluster.servers - NARROW_SERVERS) + [1] * NARROW_SERVERS
    return cluster.with_pools(pools, numbers)


def narrow_servers(cluster: Cluster) -> range:
    return range(cluster.servers - NARROW_SERVERS, cluster.servers)


class SharedLoad(Load):
    def __init__(self, clients: Clients, seed: int, jobs_per_s: float, gangs: int) -> None:
        super().__init__(clients, seed, jobs_per_s, gangs)
        self._parents: deque[Job] = deque(maxlen=8)
        self._usage = RecordFile(clients.records / "usage.jsonl")

    def start(self) -> None:
        operator = self.clients.operator
        expect("fair share", partial(operator.set_fair_share, True, half_life_s=YEAR_S))
        for tenant, shares in SHARES.items():
            expect("a tenant's shares", partial(operator.set_shares, tenant, shares))
        super().start()

    def end(self) -> Window:
        ending = super().end()
        with suppress(Missed):  # the checker says so
            expect("fair share's next count", self._read_usage)
        return ending

    def look(self, job: Job, replica: int | None = None) -> Seen | None:
        """It also releases the load's jobs, sooner or later, whichever call held them."""
        was_unfinished, seen = job.key in self.unfinished, super().look(job, replica)
        if seen and job.steady and seen.holds == ("user",) and self._draws.random() < 0.15:
            self.clients.release(job.key, job.job)
        if seen and was_unfinished and seen.state in FINISHED:
            for element in self.elements(job):
                self.look(element)
        return seen

    def elements(self, array: Job) -> list[Job]:
        return [self.jobs[element_of(array.key, index)] for index in range(array.order.elements)]

    def _habits(self) -> list[Habit]:
        return [
            *super()._habits(),
            *[(self._submit_array, 2.0), (self._submit_dependent, 0.7), (self._hold, 0.7)],
            *[(self._update, 1.5), (self._submit_choosy, 0.7), (self._submit_srun, 2.0)],
            *[(self._exec, 0.5), (self._exec, 0.5), (self._read_usage, 0.5)],
            (self._submit_cpu_job, 0.7),
        ]

    def _track(self, call: Call, order: Order, steady: bool) -> None:
        for index in range(order.elements):
            key, job = element_of(call.key, index), element_of(call.job, index)
            self.jobs.setdefault(key, Job(key, job, replace(order, elements=0), steady))
        super()._track(call, order, steady)

    def _offer(self, kind: str, order: Order) -> Job | None:
        """Submits a job for one of the tenants, unless enough wait that have this field set."""
        unfinished = list(self.unfinished.values())
        alike = sum(bool(getattr(job.order, kind)) for job in unfinished)
        if alike >= MOST_OF_A_KIND or len(unfinished) >= MOST_UNFINISHED:
            return None
        return self._persist(replace(order, tenant=self._draws.choice(list(SHARES))))

    def _small(self) -> Order:
        draws = self._draws
        failures, restarts = draws.choice([(0, 0)] * 8 + [(1, 0), (1, 1)])
        life_s, pool = draws.choice([0.0, 0.5, 1.5]), draws.choice([None, NARROW])
        return Order(life_s, failures=failures, restarts=restarts, pool=pool)

    def _array(self) -> Order:
        elements, at_once = self._draws.randint(2, 8), self._draws.choice([0, 1, 2, 3])
        return replace(self._small(), elements=elements, at_once=at_once)

    def _submit_array(self) -> None:
        draws = self._draws
        if (array := self._offer("elements", self._array())) is None:
            return
        element = draws.choice(self.elements(array))
        self._parents += array, element
        self.look(element, self._any_replica())
        if (chance := draws.random()) < 0.3:
            time.sleep(draws.choice([0.0, 0.5]))
            victim = array if chance < 0.15 else element
            self.clients.cancel(victim.key, victim.job, self._any_replica())
        elif chance < 0.45:
            self.clients.submit(array.key, array.order, self._any_replica())

    def _submit_dependent(self) -> None:
        draws, recent = self._draws, list(self._parents)
        parents = draws.sample(recent, min(len(recent), draws.randint(1, 2)))
        after = tuple((draws.choice(KINDS), parent.job) for parent in parents)
        order = self._array() if draws.random() < 0.15 else self._small()
        if job := self._offer("after", replace(order, after=after)):
            self._parents.append(job)

    def _hold(self) -> None:
        """The hold races the job's start."""
        draws = self._draws
        order = self._array() if draws.random() < 0.2 else self._small()
        if job := self._offer("hold", replace(order, hold=draws.random() < 0.2)):
            held = draws.choice([job, *self.elements(job)[-1:]])
            self.unfinished[held.key] = held  # so that it is looked at, and released
            self.clients.hold(held.key, held.job)
            for each in self.elements(job) or [job]:
                self.look(each, self._any_replica())

    def _update(self) -> None:
        """So does the update, which only a job that still waits may get."""
        order = replace(SHORT_OF_TIME, hold=self._draws.random() < 0.3)
        if job := self._offer("time_limit_s", order):
            self.clients.update(job.key, job.job, LONG_LIMIT_S)
            self.look(job, self._any_replica())

    def _submit_choosy(self) -> None:
        draws, layout = self._draws, self.clients.layout
        order = replace(self._small(), servers=draws.choice([1, 1, 1, 2]))
        narrow = narrow_servers(layout)
        own = narrow if order.pool else range(narrow.start)
        exclude = draws.sample(own, draws.randint(1, len(own) - order.servers))
        self._offer("exclude", replace(order, exclude=tuple(exclude)))

    def _submit_srun(self) -> None:
        if not any(job.order.srun for job in list(self.unfinished.values())):
            servers = self._draws.choice([1, GANG_SERVERS])
            self._offer("srun", replace(self._small(), life_s=2.0, servers=servers, srun=True))

    def _submit_cpu_job(self) -> None:
        """It keeps to the margin, so no training may end it. They crowd the narrow pool's."""
        draws = self._draws
        order = self._array() if draws.random() < 0.2 else self._small()
        shape = {"cores": draws.choice([1, 2, 4]), "servers": draws.choice([1, 1, GANG_SERVERS])}
        srun = not order.elements and draws.random() < 0.15
        self._offer("cores", replace(order, life_s=2.0, restarts=0, srun=srun, **shape))

    def _exec(self) -> None:
        """Runs one step after another in a job, and one more once it has been told to end."""
        draws, clients = self._draws, self.clients
        again = draws.choice([0, 1])
        order = Order(life_s=draws.uniform(4, 8), failures=again, restarts=again, orphan=True)
        if (job := self._persist(order)) is None:
            return
        while job.key in self.unfinished and not self._stopping.wait(0.1):
            if (seen := self.look(job)) and seen.state in ("starting", "running"):
                if draws.random() < 0.1:
                    clients.cancel(job.key, job.job)
                    time.sleep(draws.choice([0.0, 0.3]))
                run_step(clients, job.key, job.job, partial(time.sleep, draws.uniform(0, 0.6)))

    def _read_usage(self) -> bool:
        """Returns whether fair share has counted all that was used."""
        sent_s, charges = time.monotonic(), []
        try:
            shown, answered_s = self.clients.operator.shares(), time.monotonic()
            usage = grouped(self.clients.operator.usage().rows, lambda row: row.tenant)
        except (Refused, OutcomeUnknown):
            return False
        own = (row for row in shown.rows if row.user is None)
        rows = grouped(own, lambda row: (row.tenant, "/" in row.pool))
        for tenant, of_cores in product(SHARES, (False, True)):
            used_s = 3600 * sum(row.accelerator_hours for row in rows[tenant, of_cores])
            held = sum(row.held_accelerators for row in rows[tenant, of_cores])
            hours = sum(it.core_hours if of_cores else it.accelerator_hours for it in usage[tenant])
            booked = sum(
                it.booked_core_hours if of_cores else it.booked_accelerator_hours
                for it in usage[tenant]
            )
            late = sum(
                it.late_core_hours if of_cores else it.late_accelerator_hours
                for it in usage[tenant]
            )
            figures = used_s, held, shown.on, of_cores, 3600 * hours, 3600 * booked, 3600 * late
            charges.append(Charged(tenant, sent_s, answered_s, *figures))
            self._usage.append(charges[-1])
        return all(map(agrees_with_usage, charges))
