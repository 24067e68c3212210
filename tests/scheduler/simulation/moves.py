"""Sick servers, stragglers and bad links, while leaders change and an operator acts too.

Agents report failed checks and lost probes. Findings that rest on loops are proposed at any
replica, and may be late or repeated. `Checks` judges each move as it does any other stop.
"""

from collections import defaultdict
from contextlib import closing

from hocket.agent.core.events import HealthChecked
from hocket.model.cluster import Cluster
from hocket.model.detours import Sighting
from hocket.model.messages import LinksChecked
from hocket.model.spec import JobSpec
from hocket.scheduler.core.state import commands
from tests.scheduler.simulation.checks import Checks, Referee
from tests.scheduler.simulation.hosts import LOOPS
from tests.scheduler.simulation.world import FAULTS_S, World

SPINES, PROMPT_MOVES, LATER_MOVES_S = 4, 2, 600.0
KINDS = {
    commands.LeaveSickServer: "moves off a sick server",
    commands.LeaveSlowServer: "moves off a straggler",
    commands.LeaveLinks: "moves off a link",
    commands.HashAgain: "moves for a new hash",
}


def simulate_moves(seed: int) -> Checks:
    with closing(SickWorld(seed, stops=True)) as world:
        world.run()
    return world.checks


class Moves(Referee):
    def __init__(self, checks: Checks) -> None:
        self._checks = checks
        self._moved_s = defaultdict(list)  # by job
        self._asked = set()  # jobs and their stops' numbers
        self._accusers = defaultdict(set)  # users, by server

    def _excuse_unstarted_gangs(self, truth) -> None:
        for task in (task for server in truth.servers if server.problem for task in server.tasks):
            if not truth.row_of(task).started:  # such a gang is given up after 15 s
                self._checks.excuse((task.job, task.attempt))
                if truth.servers[truth.row_of(task).server].check == "failed":
                    self._checks.suspect((task.job, task.attempt))  # it may fail for lack of a rank

    def after(self, command, _) -> None:
        truth, counts = self._checks.truth, self._checks.counts
        job = isinstance(command, commands.LeaveSlowServer) and truth.jobs.get(command.job)
        if job and job.is_placed and job.attempt == command.attempt:
            self._accusers[job.placement.servers[command.node_rank]].add(job.user)
        for number in truth.set_aside:
            is_for_a_lag = "computes" in truth.servers[number].set_aside
            assert not is_for_a_lag or len(self._accusers[number]) > 1, "moves: one user's word"
        racks = [each.cable.lower for each in truth.ledger.findings if each.holds]
        assert all(racks.count(rack) <= SPINES // 2 for rack in racks), "moves: a rack is cut off"
        if isinstance(command, commands.Reported) and command.status.problem:
            for task in command.status.tasks:
                self._checks.suspect((task.job, task.attempt))
        self._excuse_unstarted_gangs(truth)
        if isinstance(command, commands.LinkFound):  # like a failed check, it excuses a failure
            for job in truth.placed():
                if {command.cable.lower} < {peer.rack for peer in job.latest.peers}:
                    self._checks.suspect((job.id, job.attempt))
        for job in map(truth.jobs.__getitem__, truth.asked_to_stop):
            stop = job.id, job.latest.proposal.number
            if stop not in self._asked and (kind := KINDS.get(type(command))):
                counts[kind] += 1
                (times_s := self._moved_s[job.id]).append(truth.ledger.uptime_s)
                is_due = len(times_s) <= PROMPT_MOVES or times_s[-1] - times_s[-2] >= LATER_MOVES_S
                assert is_due, "moves: a job is moved again and again"
            self._asked.add(stop)


class SickWorld(World):
    cluster = Cluster.regular(3, 3, spines=SPINES, routing="probed", hash_known=False)
    policy = "hocket"

    def run(self) -> None:
        self.checks.referees.append(Moves(self.checks))
        self.loop.call_soon(setattr, self.network, "stop_chance", 0.0)
        for fault in self._sicken, self._lose_probes, self._operate, self._accuse, self._accuse:
            for _ in range(5):
                self.loop.call_at(self.random.uniform(5, FAULTS_S), fault)
        self.loop.call_at(FAULTS_S + self.healing_s - 5, self._undrain_all)
        super().run()

    def _spec(self) -> JobSpec:
        command = "sleep", str(self.random.uniform(5, 25) if self._is_early() else 1)
        size, stoppable = self.random.choice([8, 16, 32, 32]), self.timeline.chance(0.7)
        checkpoint = "/run" if stoppable else None
        return JobSpec(command, size, LOOPS, stoppable=stoppable, checkpoint=checkpoint)

    def _is_early(self) -> bool:
        return self.timeline.now_s < FAULTS_S / 3

    def _sicken(self) -> None:
        host = self.random.choice(self.hosts)
        for after_s, failure in (0, "too hot"), (0.5, "too hot"), (self.random.uniform(4, 20), ""):
            host.loop.call_later(after_s, host.hear, HealthChecked(failure))

    def _lose_probes(self) -> None:
        seen = Sighting(self.random.randrange(SPINES), False, 0.3, 0.3)
        link = self.random.choice(self.hosts)._link
        for number in range(2) if link else ():
            link.tell_replica(LinksChecked(number, (seen,)))
        self.loop.call_later(self.random.uniform(1, 3), self._leave_links)

    def _leave_links(self) -> None:
        cables = tuple(each.cable for each in self.checks.truth.ledger.findings)
        for job in self.checks.truth.placed():
            self._propose_twice(commands.LeaveLinks(job.id, job.attempt, cables))

    def _accuse(self) -> None:
        truth, random = self.checks.truth, self.random
        if not (jobs := [job for job in truth.placed() if job.latest.width > 1]):
            return
        job, at_once = random.choice(jobs), self.timeline.chance(0.5)
        node_rank = random.randrange(job.latest.width)
        slow = commands.LeaveSlowServer(job.id, job.attempt, node_rank, 1.0, at_once)
        self._propose_twice(random.choice([slow, slow, commands.HashAgain(job.id, job.attempt, 9)]))

    def _propose_twice(self, command) -> None:
        for after_s in 0.0, self.random.expovariate(1 / 3):
            self.loop.call_later(after_s, self.propose, command)

    def _operate(self) -> None:
        link = self.cluster.uplink(self.random.randrange(3), self.random.randrange(SPINES))
        self.propose(commands.SetLink(link, self.random.choice([None, 0.0, 10.0])))
        self.propose(commands.Drain(self.random.randrange(len(self.hosts)), None))

    def _undrain_all(self) -> None:
        for host in self.hosts:
            self.propose(commands.Drain(host.number, None))
