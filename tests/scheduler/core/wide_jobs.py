"""A site full of jobs of one width, and every report of their lives. Nothing is validated."""

from hocket.model.cluster import Cluster
from hocket.model.messages import Exit, Status, TaskStatus
from hocket.model.plan import Placement, Plan
from hocket.model.planning import Start
from hocket.model.spec import JobSpec
from hocket.scheduler.core.machine import apply
from hocket.scheduler.core.state import commands
from hocket.scheduler.core.state.state import State

# Each server's exit, and the state that its job must reach. Each crash is earlier than the last.
ENDS = {
    "finish": (lambda _: Exit("exited", 0), "succeeded"),
    "crash": (lambda server: Exit("exited", 1, rank=server, failed_s=1e6 - server), "failed"),
    "reboot": (lambda _: None, "queued"),
    "save": (lambda _: Exit("exited", 0, save="in_time", checkpoint_changed=True), "queued"),
}


class Site:
    def __init__(self, servers, width, **fields):
        self.state, self._job_on = State(), {}
        self._do(commands.Bootstrap(Cluster.regular(servers // 16, 16)))
        for server in range(servers):
            self.apply(self._report(server))
        spec = JobSpec(("train",), 8 * width, stoppable=True, checkpoint="/run", **fields)
        for first in range(0, servers, width):
            job = self._do(commands.Submit("alice", f"key{first}", spec)).job
            placement = Placement(tuple(range(first, first + width)), tuple(range(8)))
            start = Start(job, placement, Plan(), None)
            self._do(commands.Decided(self.state.ledger.generation, start))
            self._job_on.update(dict.fromkeys(placement.servers, job))

    def reports(self, end):
        """Entries, each of which must be applied before the next is taken."""
        exit_of, state = ENDS[end]
        jobs = list(self.state.jobs)
        for server, job in self._job_on.items():
            yield self._report(server, ready=(TaskStatus(job, 1),))
        yield from self._all_say()
        if end == "save":
            for job in jobs:
                self._do(commands.Requeue(job, "alice"))
            yield from self._all_say(answered_stop=1)
            yield from self._all_say(held=True)
        for server, job in self._job_on.items():
            if exit_ := exit_of(server):
                yield self._report(server, tasks=(TaskStatus(job, 1, exit_),))
            else:
                yield self._report(server, "rebooted", "boot")
        assert {self.state.jobs[job].state for job in jobs} == {state}

    def apply(self, entry):
        return apply(self.state, entry)

    def _all_say(self, **news):
        for server, job in self._job_on.items():
            yield self._report(server, tasks=(TaskStatus(job, 1, **news),))

    def _report(self, server, boot="boot", replaces="", **fields):
        status = Status(boot, replaces, f"host{server}", 9000, **fields)
        return self._entry(commands.Reported(server, 0, status))

    def _do(self, command):
        return self.apply(self._entry(command)).results[1]

    def _entry(self, command):
        position = self.state.ledger.position + 1
        return commands.Entry(1, position, 0, 1.8e9, (commands.Proposal(1, command),), 1.0)
