"""Feeds commands to the pure state, one entry each, and validates it after every one."""

import itertools

from msgspec.structs import replace

from hocket.model.api import Acknowledgement, Problem
from hocket.model.cluster import Cluster
from hocket.model.formats import STATE
from hocket.model.messages import FAILED_CHECK, NOT_CHECKED_YET, Exit, Status, TaskStatus
from hocket.model.plan import Placement, Plan, Turns
from hocket.model.planning import Decision, JobView, Start
from hocket.model.spec import JobSpec
from hocket.scheduler.core.machine import apply
from hocket.scheduler.core.state import commands, elements
from hocket.scheduler.core.state.commands import Command, Entry, Proposal, Result
from hocket.scheduler.core.state.state import State
from hocket.scheduler.core.state.times import Downtime
from hocket.scheduler.planning import views
from hocket.scheduler.planning.feed import Feed
from hocket.scheduler.replication.log import decode_entry
from tests.scheduler.invariants import validate

START_S = 1_800_000_000.0
FOUR_SERVERS = Cluster.regular(2, 2)
WHOLE = tuple(range(8))
OK = Exit("exited", 0)


def dated_key(date_s: float) -> str:
    return f"{int(date_s * 1000)}.key"


def check_in(problem: str):
    if problem.startswith(FAILED_CHECK):
        return "failed"
    if problem.startswith(("the prolog ", "the epilog ")):
        return "hook"
    return "awaited" if problem == NOT_CHECKED_YET else None


def briefing(state: State) -> list:
    return list(filter(None, Feed(state).take(state)))


class Driver:
    """Four servers, whose agents have registered under the incarnation `boot`."""

    def __init__(self, cluster: Cluster = FOUR_SERVERS) -> None:
        self.state = State()
        self.now_s = START_S  # the uptime
        self.clock_error_s = 0.0
        self.epoch = 1
        self.keeps_revocations = True  # as replicas do whose data folders outlast a restore
        self.entries: list[bytes] = []
        self._keys = itertools.count()
        self._turns: dict[tuple[str, int], Turns | None] = {}  # by job and version
        self.do(commands.Bootstrap(cluster))
        for server in range(cluster.servers):
            self.report(server)

    def do(self, *some: Command) -> Result:
        position = self.state.ledger.position + 1
        entry = Entry(
            self.epoch,
            position,
            0,
            self.now_s + self.clock_error_s,
            tuple(Proposal(1, c) for c in self._with_witnesses(some)),
            self.now_s,
        )
        self.entries.append(STATE.encode(entry))
        changes = apply(self.state, decode_entry(self.entries[-1]))
        validate(self.state)
        for job in self.state.jobs.values():
            first = self._turns.setdefault((job.id, job.version), job.plan.turns)
            assert first == job.plan.turns, "P5: one version has two plans"
        return changes.results.get(1)

    def _with_witnesses(self, some):
        for command in some:
            yield command
            if isinstance(command, commands.Restored) and self.keeps_revocations:
                yield commands.KeptRevocations(0, 1, 0)

    def wait(self, seconds: float) -> None:
        self.now_s += seconds
        self.do()

    def outage(self, seconds: float, is_missed: bool = False) -> None:
        """It ends as a leader ends one. The uptime misses it if all replicas have restarted."""
        self.now_s += seconds * (not is_missed)
        self.clock_error_s += seconds * is_missed
        self.epoch += is_missed
        after = Downtime(seconds, seconds * is_missed)
        self.do(commands.Detached(0, tuple(sorted(self.state.attached[0])), after))

    def refusal(self, command: Command) -> str | None:
        result = self.do(command)
        return result.code if isinstance(result, Problem) else None

    def submit(self, spec: JobSpec, key: str = "", user: str = "alice") -> str:
        result = self.do(commands.Submit(user, key or f"key{next(self._keys)}", spec))
        assert isinstance(result, Acknowledgement), result
        return result.job

    def decide(self, decision: Decision) -> None:
        self.do(
            commands.Decided(
                self.state.ledger.generation,
                decision,
            )
        )

    def place(self, job: str, *servers: int, slots: tuple[int, ...] = WHOLE) -> None:
        self.decide(Start(job, Placement(servers, slots), Plan(), None))

    def run(self, spec: JobSpec, *servers: int, user: str = "alice") -> str:
        job = self.submit(spec, user=user)
        self.place(job, *servers)
        for server in servers:
            self.report(server, job)
        return job

    def report(
        self,
        server: int,
        job: str | None = None,
        end: Exit | None = None,
        *,
        boot: str = "boot",
        replaces: str = "",
        attempt: int = 1,
        problem: str = "",
    ) -> None:
        tasks = (TaskStatus(job, attempt, end),) if job else ()
        status = Status(boot, replaces, f"host{server}", 9000, tasks, problem=problem)
        status = replace(status, check=check_in(problem))
        self.do(commands.Reported(server, 0, status))

    def ready(self, job: str, *servers: int) -> None:
        """These servers say that they could start their tasks of the job."""
        ready = (TaskStatus(job, self.state.jobs[job].attempt),)
        for server in servers:
            status = Status("boot", "", f"host{server}", 9000, ready=ready)
            self.do(commands.Reported(server, 0, status))

    def say(self, server: int, job: str, **news: object) -> None:
        """Reports the job's task on this server as alive, with these fields of `TaskStatus`."""
        known = self.state.servers[server]
        tasks = (TaskStatus(job, self.state.jobs[job].attempt, **news),)
        status = Status(known.incarnation, known.incarnation, known.address, 9000, tasks)
        self.do(commands.Reported(server, 0, status))

    def agree(self, job: str) -> None:
        """Every task prepares for the job's proposed stop, if it has one."""
        attempt = self.state.jobs[job].latest
        for server in attempt.placement.servers if attempt.proposal else ():
            self.say(server, job, answered_stop=attempt.proposal.number)

    def requeue(self, job: str) -> None:
        self.do(commands.Requeue(job, "alice"))
        self.agree(job)

    def fence(self, number: int) -> None:
        self.do(commands.Detached(0, (number,)))
        server = self.state.servers[number]
        fence = commands.Fence(number, server.incarnation, "off", server.silent_since_s)
        assert self.refusal(fence) is None

    def view(self, job: str) -> JobView:
        """As a planner is told it."""
        return views.job_view(job, self.state.jobs.get(job), self.state.ledger)

    def news(self) -> list:
        """The views of jobs and servers that the last entry has changed."""
        list((feed := Feed(self.state)).take(self.state))
        feed.note(self.state.changes)
        return list(filter(None, feed.take(self.state)))

    def state_of(self, job: str) -> str:
        return elements.shown(self.state, job).state

    @property
    def busy_slots(self) -> list[int]:
        return [server.busy_slots for server in self.state.servers]
