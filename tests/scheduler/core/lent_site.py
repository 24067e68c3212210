"""A site that small borrowers fill, and an owner that wants it all."""

from msgspec.structs import replace

from hocket.model.bitmaps import Bitmap
from hocket.model.cluster import Cluster
from hocket.model.messages import Exit, Status, TaskStatus
from hocket.model.plan import Placement, Plan
from hocket.model.planning import Start
from hocket.model.spec import JobSpec
from hocket.model.use import Consumed
from hocket.scheduler.core import backlog
from hocket.scheduler.core.machine import apply
from hocket.scheduler.core.servers.in_bulk import digest_of
from hocket.scheduler.core.state import commands, snapshot
from hocket.scheduler.core.state.state import State
from tests.scheduler.invariants import Untold, loaded, validate

GRACE_S, LENT_S = 10.0, 100.0
BORROWER = JobSpec(("sweep",), 4, borrow=True, grace_s=GRACE_S)
ENDED = Exit("exited", 143, cut_short="told")
USED = Consumed(9e4, 900_000, 8e3, 7e3, 70_000)
WHOLE = tuple(range(8))


class LentSite:
    """Each server has two borrowers. Entries hold many commands, and few are validated."""

    def __init__(self, servers, spec=BORROWER):
        self.state, self.now_s, self.epoch = State(), 1000.0, 1
        self.servers = range(servers)
        self.do(commands.Bootstrap(Cluster.regular(servers // 4, 4)))
        self.do(*map(self.report, self.servers))
        halves = [Placement((n,), own) for n in self.servers for own in (WHOLE[:4], WHOLE[4:])]
        self.borrowers = [self.submit(spec) for _ in halves]
        self.do(*map(self.start, self.borrowers, halves))
        self.do(*(self.report(n, tasks=self.seen(n, ran_s=0.0)) for n in self.servers))
        self.now_s += LENT_S

    def do(self, *some):
        proposals = tuple(map(commands.Proposal, range(len(some)), some))
        position = self.state.ledger.position + 1
        entry = commands.Entry(self.epoch, position, 0, 1.8e9 + self.now_s, proposals, self.now_s)
        return apply(self.state, entry)

    def fail_over(self):
        self.state, self.epoch = loaded(snapshot.encode(self.state)), self.epoch + 1

    def submit(self, spec, user="alice"):
        return self.do(commands.Submit(user, f"key{len(self.state.jobs)}", spec)).results[0].job

    def start(self, job, placement):
        return commands.Decided(self.state.ledger.generation, Start(job, placement, Plan(), None))

    def take_back(self, servers=None):
        """Returns the owner."""
        servers = tuple(servers or self.servers)
        owner = self.submit(replace(BORROWER, accelerators=8 * len(servers), borrow=False), "bob")
        self.do(self.start(owner, Placement(servers, WHOLE)))
        return owner

    def seen(self, server, **fields):
        tasks = self.state.servers[server].tasks
        return tuple(TaskStatus(task.job, task.attempt, **fields) for task in tasks)

    def report(self, server, boot="boot", replaces="", **fields):
        return commands.Reported(server, 0, Status(boot, replaces, f"host{server}", 9000, **fields))

    def progress(self, servers, **fields):
        """One command for all the tasks of these servers. With no fields, they are ready."""
        steps = []
        for number in servers:
            for seen in self.seen(number, **fields):
                reports = (commands.TaskReport(seen, 0.0, USED),) if fields else ()
                steps.append(commands.Steps(seen.job, seen.attempt, (number,), reports, 0.25))
        agents = digest_of(self.state.servers[number].incarnation for number in servers)
        return commands.Progressed(0, Bitmap.of(list(servers)), agents, tuple(steps))

    def work_off(self, step_s=0.0):
        """Returns the most jobs that an entry changed, from the last one on."""
        most = len(self.state.changes.replaced)
        (untold := Untold()).check(self.state)
        while backlog.is_due(self.state):
            self.now_s += step_s
            most = max(most, len(self.do().replaced))
            untold.check(self.state)
        validate(self.state)
        return most

    def count(self, name):
        return len(self.state.by_state[name])
