"""The steady load: small jobs, gangs that take turns, borrowers, cancellations and reads."""

import random
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass

from msgspec.structs import replace

from hocket.model.api import FINISHED
from hocket.model.spec import new_key
from tests.faults.checkers.deadlines import ENDING_S
from tests.faults.clients import Clients
from tests.faults.history import part_of
from tests.faults.records import Call, Order, Seen, Window

SUBMITTERS = 3
READERS = 4
MOST_UNFINISHED = 80
GANG_SERVERS = 3  # in racks of two, so that gangs must share links
MOST_BORROWERS = 2  # unfinished at once
TRIES = 4

Habit = tuple[Callable[[], object], float]  # and about how many seconds it waits each time


@dataclass
class Job:
    key: str
    job: str
    order: Order
    steady: bool  # part of the load, which may cancel or switch it, and not a schedule's own
    seen: Seen | None = None
    asked_s: float = 0.0


class Load:
    def __init__(self, clients: Clients, seed: int, jobs_per_s: float, gangs: int) -> None:
        self.clients = clients
        self.gangs = gangs  # kept in the cluster at once
        self.restored_s: int | None = None  # once it is known, keys name it, as a client's do
        self.jobs: dict[str, Job] = {}
        self.unfinished: dict[str, Job] = {}
        self._unsettled: dict[str, Order] = {}  # submitted, and never acknowledged
        self._draws = random.Random(seed)
        self._submit_every_s = SUBMITTERS / jobs_per_s
        self._stopping = threading.Event()
        self._pool = ThreadPoolExecutor(len(self._habits()))
        self._threads: list[Future[None]] = []

    def start(self) -> None:
        self._threads = [self._pool.submit(self._repeat, *habit) for habit in self._habits()]

    def stop(self) -> None:
        self._stopping.set()
        for thread in self._threads:
            thread.result()

    def end(self) -> Window:
        """Stops, lets the jobs end, and asks once more for every key that was ever sent."""
        self.stop()
        deadline_s = time.monotonic() + ENDING_S
        for key, order in list(self._unsettled.items()):
            if time.monotonic() < deadline_s and (found := self.clients.find(key)).job:
                self._track(found, order, steady=True)
        while self.unfinished and time.monotonic() < deadline_s:
            self._ask_for_all(self.unfinished, deadline_s)
            time.sleep(0.2)
        began_s = time.monotonic()
        self._ask_for_all(self.jobs, began_s + ENDING_S)
        return Window("ending", began_s, time.monotonic())

    def new_key(self) -> str:
        return new_key(self.restored_s)

    def submit(
        self, order: Order, key: str = "", replica: int | None = None, *, steady: bool = False
    ) -> Call:
        call = self.clients.submit(key or self.new_key(), order, replica)
        if call.outcome == "done":
            self._track(call, order, steady)
        elif call.key not in self.jobs:
            self._unsettled[call.key] = order
        return call

    def look(self, job: Job, replica: int | None = None) -> Seen | None:
        job.asked_s = time.monotonic()
        call = self.clients.status(job.key, job.job, replica)
        job.seen = call.seen or job.seen
        if call.code == "not_found" or (call.seen and call.seen.state in FINISHED):
            self.unfinished.pop(job.key, None)
        return call.seen

    @contextmanager
    def without_gangs(self) -> Iterator[None]:
        gangs, self.gangs = self.gangs, 0
        try:
            yield
        finally:
            self.gangs = gangs

    def latest_job(self) -> str:
        return list(self.jobs.values())[-1].job

    def steady_gangs(self) -> list[Job]:
        jobs = list(self.unfinished.values())
        return [job for job in jobs if job.steady and job.order.servers > 1]

    def _habits(self) -> list[Habit]:
        habits: list[Habit] = [(self._submit_small, self._submit_every_s)] * SUBMITTERS
        habits += [(self._read_a_job, 0.08)] * READERS
        habits += [(self._submit_borrower, 1.0), (self._list_a_job, 0.25)]
        return [*habits, (self._submit_gang, 0.2), (self._switch, 1.0), (self._read_cluster, 0.1)]

    def _track(self, call: Call, order: Order, steady: bool) -> None:
        self._unsettled.pop(call.key, None)
        if call.key not in self.jobs:
            self.jobs[call.key] = self.unfinished[call.key] = Job(call.key, call.job, order, steady)
            for index in range(1, order.parts):
                part = Job(part_of(call.key, index), str(int(call.job) + index), order, steady)
                self.jobs[part.key] = self.unfinished[part.key] = part

    def _ask_for_all(self, jobs: dict[str, Job], deadline_s: float) -> None:
        def ask(job: Job) -> None:
            if time.monotonic() < deadline_s:
                self.look(job)

        list(self._pool.map(ask, list(jobs.values())))

    def _repeat(self, habit: Callable[[], object], every_s: float) -> None:
        while not self._stopping.wait(self._draws.uniform(0.5, 1.5) * every_s):
            habit()

    def _submit_small(self) -> None:
        draws = self._draws
        if len(self.unfinished) >= MOST_UNFINISHED:
            return
        order = Order(life_s=draws.choice([0.0, 0.0, 0.3, 1.0]))
        unusual = [
            replace(order, processes=2),
            replace(order, orphan=True),
            replace(order, failures=1),
            replace(order, failures=draws.choice([1, 2]), restarts=1),
            replace(order, life_s=3.0, restarts=1),
            replace(order, servers=100_000),
        ]
        self._see_through(draws.choice(unusual) if draws.random() < 0.15 else order)

    def _submit_gang(self) -> None:
        draws = self._draws
        if sum(not job.order.borrow for job in self.steady_gangs()) < self.gangs:
            life_s, loop_ms = draws.uniform(2, 5), draws.uniform(196, 204)
            restarts = draws.choice([0, 0, 1])
            self._see_through(Order(life_s, GANG_SERVERS, loop_ms=loop_ms, restarts=restarts))

    def _submit_borrower(self) -> None:
        """It takes what the gangs leave, from which the next gang evicts it."""
        draws, jobs = self._draws, list(self.unfinished.values())
        if self.gangs and sum(job.steady and job.order.borrow for job in jobs) < MOST_BORROWERS:
            servers, saves = draws.choice([1, 2, GANG_SERVERS]), draws.random() < 0.5
            order = Order(draws.uniform(2, 6), servers, borrow=True, orphan=not saves)
            self._see_through(replace(order, stoppable=saves, save_s=0.3, names_checkpoint=saves))

    def _see_through(self, order: Order) -> None:
        if (job := self._persist(order)) is None:
            return
        draws, key = self._draws, job.key
        self.look(job, self._any_replica())
        if (chance := draws.random()) < 0.08:
            time.sleep(draws.choice([0.0, 0.05, 0.3]))
            self.clients.cancel(key, job.job, self._any_replica())
            self.look(job, self._any_replica())
        elif chance < 0.12:
            self.clients.submit(key, replace(order, changed=chance < 0.10), self._any_replica())

    def _persist(self, order: Order) -> Job | None:
        """Submits a job, with retries.

        A refused key is never sent again, and some unknown ones are not, to see if they run.
        """
        draws, key = self._draws, self.new_key()
        for _ in range(TRIES):
            replica = self._any_replica() if draws.random() < 0.3 else None
            call = self.submit(order, key, replica, steady=True)
            if call.outcome != "unknown" or draws.random() < 0.2:
                break
        return self.jobs.get(key)

    def _read_a_job(self) -> None:
        if jobs := list(self.unfinished.values()):
            self.look(min(jobs, key=lambda job: job.asked_s), self._any_replica())

    def _list_a_job(self) -> None:
        unfinished = list(self.unfinished.values())
        if jobs := [job for job in unfinished if job.job.isdecimal() and not job.order.elements]:
            job = max(jobs, key=lambda job: job.asked_s)
            self.clients.find_in_rows(job.key, job.job, self._any_replica())

    def _read_cluster(self) -> None:
        self.clients.cluster(self._any_replica())

    def _switch(self) -> None:
        if timed := [job for job in self.steady_gangs() if job.seen and job.seen.turns]:
            job = self._draws.choice(timed)
            self.clients.switch(job.key, job.job, on=False)
            time.sleep(0.5)
            self.clients.switch(job.key, job.job, on=True)

    def _any_replica(self) -> int:
        return self._draws.randrange(self.clients.replicas)
