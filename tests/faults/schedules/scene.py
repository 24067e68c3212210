"""What a schedule works with, and the steps that many of them share."""

import asyncio
import random
import time
from collections.abc import Awaitable, Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, field

from hocket.model.api import FINISHED, JobState
from hocket.model.messages import Desired, Launch
from hocket.store.operator import Operator, operate
from tests.faults.checkers.deadlines import TOLERATING_S
from tests.faults.history import read_starts
from tests.faults.load import Job, Load
from tests.faults.records import Call, Order, Seen, Started
from tests.faults.rig import Missed, Rig, expect
from tests.faults.saboteur import Saboteur
from tests.faults.tap import Passage

TIMEOUTS_S = 7.0  # by when every node has given up on any other
URGENT = 10
UNTIL_CANCELLED_S = 3600.0

BRIEF = Order(life_s=0.5, priority=URGENT)
RESIDENT = Order(life_s=UNTIL_CANCELLED_S, priority=URGENT)
RESIDENT_GANG = Order(life_s=UNTIL_CANCELLED_S, servers=3, priority=URGENT)


@dataclass
class Scene:
    rig: Rig
    load: Load
    faults: Saboteur
    draws: random.Random
    helpers: ThreadPoolExecutor = field(default_factory=lambda: ThreadPoolExecutor(8))

    def submit(self, order: Order, key: str = "") -> Job:
        key = key or self.load.new_key()
        expect("an acknowledgement", lambda: self.load.submit(order, key).outcome == "done")
        return self.load.jobs[key]

    def submit_once(self, order: Order, key: str, replica: int | None) -> Future[Call]:
        """Without waiting for the answer."""
        return self.helpers.submit(self.load.submit, order, key, replica)

    def run(self, order: Order) -> tuple[Job, list[Started]]:
        job = self.submit(order)
        self.until(job, "running")
        return job, self.starts(job.key, order.servers)

    def starts(self, key: str, at_least: int = 1) -> list[Started]:
        def enough() -> list[Started]:
            starts = read_starts(self.rig.records, key)
            return starts if len(starts) >= at_least else []

        return expect(f"{at_least} of a job's processes to start", enough)

    def until(self, job: Job, *states: JobState) -> Seen:
        def arrived() -> Seen | None:
            seen = self.load.look(job)
            return seen if seen and seen.state in states else None

        return expect(f"a job to be {' or '.join(sorted(states))}", arrived)

    def until_finished(self, job: Job) -> Seen:
        return self.until(job, *FINISHED)

    def cancel(self, job: Job) -> None:
        expect("a cancellation", lambda: self.rig.clients.cancel(job.key, job.job).seen)

    def release(self, job: Job) -> None:
        """A try whose answer is lost may have worked, and then the next is refused."""

        def is_released() -> bool:
            if self.rig.clients.release(job.key, job.job).outcome == "done":
                return True
            return bool((seen := self.load.look(job)) and not seen.holds)

        expect("a release", is_released)

    def switch(self, job: Job, on: bool) -> None:
        clients = self.rig.clients
        expect("a switch", lambda: clients.switch(job.key, job.job, on).outcome == "done")

    def flood(self, life_s: float = 2.0) -> None:
        """More jobs than the cluster has slots, so that any slot that is thought free is taken."""
        order, slots = Order(life_s), self.rig.view().accelerators
        list(self.helpers.map(lambda _: self.load.submit(order, steady=True), range(slots + 10)))

    def refill(self, server: int, slot: int) -> None:
        since_s = time.monotonic()

        def is_taken() -> bool:
            here = (start for start in read_starts(self.rig.records) if start.server == server)
            return any(start.at_s > since_s and slot in start.slots for start in here)

        self.flood()
        expect("another job on the slot", is_taken)

    def timed_gang(self) -> tuple[Job, Seen]:
        """A resident that takes turns. The load's gangs come and go until one is its neighbour."""
        residents = [self.run(RESIDENT_GANG)[0] for _ in range(2)]

        def timed() -> tuple[Job, Seen] | None:
            views = ((job, self.load.look(job)) for job in residents)
            return next(((job, seen) for job, seen in views if seen and seen.turns), None)

        return expect("a resident gang to take turns", timed)

    def timed_neighbours(self) -> list[Job]:
        """So many residents that some share a link with each other, and not just with the load."""
        with self.load.without_gangs():
            expect("the load's gangs to end", lambda: not self.load.steady_gangs())
            gangs = len(self.rig.servers) // RESIDENT_GANG.servers
            residents = [self.run(RESIDENT_GANG)[0] for _ in range(gangs)]
            expect("residents that take turns", lambda: self.take_turns(residents))
            return residents

    def take_turns(self, residents: list[Job]) -> bool:
        return sum(bool(seen and seen.turns) for seen in map(self.load.look, residents)) > 1

    def depose(self) -> int:
        """Kills the leader, and returns the next."""
        old = self.rig.leader()
        self.faults.kill_replica(old, "scheduler")
        return self.successor(old)

    def successor(self, old: int) -> int:
        asked = self.rig.others(old)[0]
        expect("another leader", lambda: self.rig.leader(asked) != old)
        return self.rig.leader(asked)

    def carry_on(self) -> None:
        """With the faults still in force, and their timeouts run out, a new job must run."""
        self.wait(TIMEOUTS_S)
        with self.faults.window("tolerable"), suppress(Missed):

            def runs() -> bool:
                key = self.load.submit(BRIEF).key
                self.wait(0.5)
                return bool(read_starts(self.rig.records, key))

            expect("a new job", runs, TOLERATING_S)

    def operate(self, order: Callable[[Operator], Awaitable[None]], replica: int = 0) -> None:
        """As `hocket store` would, on that replica's machine."""

        async def give() -> None:
            async with operate(self.rig.lab.site, replica) as operator:
                await order(operator)

        asyncio.run(give())

    def sent(self, server: int, key: str) -> list[Desired]:
        """Every desired state with this job in it that a replica has sent towards the server."""
        return [one for one in list(self.rig.tap.sent[server]) if launch_in(one, key)]

    def held(self, what: str, matches: Callable[[Passage], object]) -> Passage:
        return expect(what, lambda: next(filter(matches, list(self.rig.tap.held)), None))

    def wait(self, least_s: float, most_s: float = 0.0) -> None:
        time.sleep(self.draws.uniform(least_s, most_s or least_s))


def launch_in(message: object, key: str) -> Launch | None:
    launches = message.launches if isinstance(message, Desired) else ()
    return next((one for one in launches if one.key == key and not one.standby), None)
