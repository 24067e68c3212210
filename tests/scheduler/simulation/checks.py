"""The promises, checked as things happen. P1 to P16 are in docs/promises.md."""

from collections import Counter, defaultdict

from msgspec import msgpack
from msgspec.structs import replace

from hocket.agent.core.events import Audit
from hocket.model.messages import Launch
from hocket.model.plan import Plan
from hocket.model.planning import Start
from hocket.model.spec import JobSpec
from hocket.scheduler.core.machine import apply
from hocket.scheduler.core.state import elements, snapshot
from hocket.scheduler.core.state.commands import Decided, Entry, Requeue
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.state import State
from hocket.scheduler.replication.log import decode_entry
from hocket.store.client import Put
from hocket.store.layout import open_entry
from tests.scheduler.invariants import contents, loaded, validate
from tests.scheduler.simulation.kept_servers import KeptServers
from tests.scheduler.simulation.latest_starts import LatestStarts
from tests.scheduler.simulation.loops import Timeline
from tests.scheduler.simulation.waits import Waits, jobs_of
from tests.scheduler.sure_room import may_use

ORDER = {"held": 0, "queued": 0, "starting": 1, "running": 2, "stopping": 3}


def _run_key(key: str, job: str) -> str:
    """What may run only once: a submission's key, with the index if it is an array's."""
    return " ".join([key, *job.split("_")[1:]])


def _outlives_faults(spec: JobSpec) -> bool:
    return bool(spec.restarts or (spec.stoppable and spec.checkpoint))


class Checks:
    def __init__(self, timeline: Timeline) -> None:
        self._timeline = timeline
        self.truth = State()  # the log as the store holds it, applied at once
        self.written_s = 0.0  # when its last entry was
        self.counts: Counter[str] = Counter()
        self.latest_starts = LatestStarts(self.counts)
        self.kept_servers = KeptServers(self.truth, self.counts)
        self._waits = Waits(self.truth, self.counts)
        self.on_applied = lambda command, result: None
        self.acknowledged: dict[str, str] = {}  # job by key
        self.refused: set[str] = set()
        self.cancelled: set[str] = set()
        self.progress: dict[str, tuple[int, int]] = {}  # the furthest that any answer has shown
        self.agents: dict[int, str] = {}  # the incarnation of each that is running
        self._harmed: set[tuple[str, int]] = set()  # attempts that have a reason to fail
        self._stopped: set[tuple[str, int]] = set()  # attempts that were told to save
        self.prepared: set[tuple[int, str, int]] = set()  # a server, a job and a stop's number
        self._requeued = set()  # jobs that a person has asked to stop, until that is settled
        self._withdrawn: set[tuple[str, int]] = set()  # attempts, of which no task may ever start
        self._unheard: set[tuple[str, int]] = set()  # attempts that have a reason to be withdrawn
        self._powerless: set[tuple[str, int]] = (
            set()
        )  # attempts that lost a process with its server
        self._suspect: set[tuple[str, int]] = set()  # attempts of which a server may have been lost
        self._completed: set[tuple[str, int, int]] = set()  # tasks that did all their work
        self._started: dict[tuple[str, int, int], str] = {}
        self._placements: dict[tuple[str, int], object] = {}
        self._alive: defaultdict[int, dict[tuple[str, int], Launch]] = defaultdict(dict)
        self._plans: dict[tuple[str, int], Plan] = {}
        self._versions: Counter[tuple[int, str]] = Counter()
        self._epochs: Counter[int] = Counter()

    def written(self, put: Put) -> None:
        if not put.key.startswith(b"hocket/log/"):
            return
        entry, ledger = decode_entry(open_entry(put.key, put.value)), self.truth.ledger
        assert entry.position == ledger.position + 1, "P10: the log was overwritten"
        assert entry.epoch >= ledger.epoch, "P4: a deposed leader wrote"
        self.written_s = self._timeline.now_s
        self.latest_starts.written(entry.uptime_s, self.written_s)
        self._apply(replace(entry, proposals=()))
        for proposal in entry.proposals:
            self._apply(replace(entry, proposals=(proposal,)))

    def _apply(self, entry: Entry) -> None:
        self._note_harm()
        attempts = {job.id: job.attempt for job in self.truth.placed()}
        proposals = {job.id: job.latest.proposal for job in self.truth.placed()}
        command = entry.proposals[0].command if entry.proposals else None
        self._waits.before(command)
        if results := apply(self.truth, entry).results:
            validate(self.truth)
        self._waits.after(command, next(iter(results.values()), None))
        if isinstance(command, Decided) and isinstance(command.decision, Start):
            self.latest_starts.decided(self.truth, command.decision)
        self.kept_servers.check(command)
        self.on_applied(command, next(iter(results.values()), None))
        self.latest_starts.check(self.truth, self._waits.demoted, self._waits.extended)
        for job in self.truth.placed():
            first = self._plans.setdefault((job.id, job.version), job.plan)
            assert first == job.plan, "P5: the log gives one version two plans"
        for job_id, attempt in attempts.items():
            job = self.truth.jobs[job_id]
            unwell = job.state in ("stopping", "failed", "queued", "held") or job.attempt > attempt
            proposal = job.latest.proposal
            is_told = job.stop_cause == "checkpoint" and job.attempt == attempt
            if proposal or (is_told and (job_id, attempt) not in self._stopped):
                assert job.spec.stoppable, "P13: a job was stopped without its user's leave"
                if isinstance(command, Requeue) and command.job == job_id and not proposals[job_id]:
                    self._requeued.add(job_id)
                is_allowed = self.truth.ledger.stops or job_id in self._requeued
                assert is_allowed, "P13: stops were switched off"
            if not proposal:
                self._requeued.discard(job_id)
            if proposals[job_id] and not proposal:
                self._check_answers(job, attempt, proposals[job_id].number, is_told)
            if is_told:
                self._stopped.add((job_id, attempt))
            saving = (job_id, attempt) in self._stopped
            assert not saving or job.state != "failed", "P13: a stop failed a job"
            if is_withdrawn := job.stop_cause == "withdrawal" and job.state in ("queued", "held"):
                run = _run_key(job.key, job_id), attempt
                assert run not in self._placements, "P2: an attempt that had begun was withdrawn"
                assert (job_id, attempt) in self._unheard, "P7: a sound job was withdrawn"
                self._withdrawn.add((job_id, attempt))
            excused = job.cancelled or saving or is_withdrawn or (job_id, attempt) in self._harmed
            assert excused or not unwell, f"P7: a sound job was stopped: {job.reason}"
        for server, launches in self._alive.items():
            held = {(task.job, task.attempt) for task in self.truth.servers[server].tasks}
            assert held >= launches.keys(), "P3: slots were freed under a live process"

    def _check_answers(self, job: Job, attempt: int, stop: int, is_told: bool) -> None:
        """A job that has declined runs on, or else `_apply` finds that a sound job was stopped."""
        self.counts["declined stops"] += job.state == "running"
        if is_told and (job.id, attempt) not in self._harmed:
            servers = (
                server for server, alive in self._alive.items() if (job.id, attempt) in alive
            )
            have_prepared = all((server, job.id, stop) in self.prepared for server in servers)
            assert have_prepared, "P13: a job was stopped though a task had not prepared"

    def _note_harm(self) -> None:
        """A task that is not alive may be lost with its agent. Silence harms none."""
        for number, server in enumerate(self.truth.servers):
            for task in server.tasks:
                attempt = task.job, task.attempt
                standby = self.truth.jobs[task.job].latest.standby
                rebooted = self.agents.get(number) != server.incarnation
                if rebooted and attempt not in self._alive[number] and not standby:
                    self._harmed.add(attempt)
                if (rebooted or server.replica is None) and not standby:
                    self._suspect.add(attempt)
                if standby and (rebooted or server.replica is None):
                    self._unheard.add(attempt)

    def started(self, server: int, launch: Launch) -> None:
        self.counts["tasks"] += 1
        key, attempt = _run_key(launch.key, launch.job), launch.attempt
        assert (key, attempt, launch.node_rank) not in self._started, "P2: a task started twice"
        self._started[key, attempt, launch.node_rank] = launch.job
        assert (launch.job, attempt) not in self._withdrawn, "P2: a withdrawn attempt began"
        excused = self._suspect if _outlives_faults(launch.spec) else ()
        free = sum(
            self._is_free(launch.job, n) or (launch.job, n) in excused for n in range(attempt)
        )
        assert attempt <= launch.spec.restarts + free + 1, "P2: a restart that nobody asked for"
        placement = launch.slots, [peer.server for peer in launch.peers]
        assert self._placements.setdefault((key, attempt), placement) == placement, "P2: placement"
        assert launch.key not in self.refused, "P8: a refused job ran"
        self._check_pool(server, launch)
        self._check_size(key, launch)
        for where, launches in self._alive.items():
            for other in launches.values():
                is_same = _run_key(other.key, other.job) == key
                assert not is_same or other.attempt == attempt, "P2: attempts overlap"
                shared = where == server and set(other.places) & set(launch.places)
                assert not shared, "P3: a slot holds two jobs"
        self._alive[server][launch.job, attempt] = launch
        self._waits.started(launch, (it for each in self._alive.values() for it in each.values()))

    def _is_free(self, job_id: str, attempt: int) -> bool:
        """Whether the attempt uses none of the job's restarts."""
        return (job_id, attempt) in self._stopped or (job_id, attempt) in self._withdrawn

    def _check_size(self, key: str, launch: Launch) -> None:
        if not launch.spec.min_accelerators:
            return
        asked, size = self.truth.jobs[launch.job].spec, len(launch.slots) * len(launch.peers)
        assert asked.min_accelerators <= size <= asked.accelerators, "sizes: it is out of range"
        assert not (asked.accelerators - size) % (asked.size_step or 1), "sizes: between steps"
        if asked.time_limit_s:
            most_s = asked.time_limit_s * asked.accelerators / size
            assert launch.spec.time_limit_s <= most_s + 1e-6, "sizes: it has too much time"
            assert launch.attempt > 1 or launch.spec.time_limit_s > most_s - 1e-6, "sizes: limit"
        self.counts["shrunk tasks"] += size < asked.accelerators
        widths = {len(placed[1]) for (run, _), placed in self._placements.items() if run == key}
        assert len(widths) == 1 or asked.resizable, "sizes: it did not keep its size"
        self.counts["resized tasks"] += len(widths) > 1

    def _check_pool(self, server: int, launch: Launch) -> None:
        spec, width = launch.spec, self.truth.ledger.cluster.pool_of(server).accelerators_per_server
        assert may_use(self.truth, spec, server), "P16: a job is on a server that it may not use"
        assert max(launch.slots, default=-1) < width, "P16: a job has a slot that its server lacks"
        assert len(launch.slots) * len(launch.peers) == spec.accelerators, "P16: its size is wrong"
        racks = [peer.rack for peer in launch.peers]
        assert racks == [rack for rack in racks[:: spec.segment] for _ in range(spec.segment)], (
            "P16: a segment is split"
        )
        if spec.exclude:
            self.counts["tasks with exclusions"] += 1

    def exited(self, server: int, launch: Launch, failed: bool) -> None:
        del self._alive[server][launch.job, launch.attempt]
        if failed:
            self._harmed.add((launch.job, launch.attempt))

    def is_harmed(self, attempt: tuple[str, int]) -> bool:
        return attempt in self._harmed

    def lost_power(self, server: int, launch: Launch) -> None:
        self._powerless.add((launch.job, launch.attempt))
        self.exited(server, launch, failed=True)

    def completed(self, launch: Launch) -> None:
        self._completed.add((_run_key(launch.key, launch.job), launch.attempt, launch.node_rank))

    def planned(self, server: int, launch: Launch) -> None:
        self.counts["plans"] += 1
        whole = self._plans[launch.job, launch.version]
        assert launch.plan.turns == whole.turns, "P5: one version has two plans"
        own = tuple(pin for pin in whole.pins if server in (pin.source, pin.destination))
        assert launch.plan.pins == own, "P5: a server has other pins than its part of the plan"
        assert launch.version >= self._versions[server, launch.job], "P6: a version went back"
        self._versions[server, launch.job] = launch.version

    def audited(self, server: int, audit: Audit) -> None:
        self.counts[f"{audit.verdict}s"] += 1
        if audit.verdict == "accept":
            assert audit.epoch >= self._epochs[server], "P4: an older epoch was accepted"
            self._epochs[server] = audit.epoch

    def was_acknowledged(self, key: str, job: str) -> None:
        assert self.acknowledged.setdefault(key, job) == job, "P2: one key made two jobs"
        assert job in self.truth.jobs, "P1: acknowledged before it was committed"

    def was_read(self, state: State, job_id: str, before: tuple[int, int], cancelled: bool) -> None:
        """`before` and `cancelled` are what was known when the read began."""
        assert job_id in state.jobs, "P1: an acknowledged job is missing"
        job = state.jobs[job_id]
        seen = job.attempt + (job.state in ("queued", "held")), ORDER.get(job.state, 4)
        seen = (10**6, 0) if job.is_finished else seen
        assert seen >= before, "P9: a read went back in time"
        assert not cancelled or job.cancelled or job.is_finished, "P9: a cancellation was lost"
        self.progress[job_id] = max(seen, self.progress.get(job_id, seen))

    def at_rest(self, states: list[State]) -> None:
        """The final checks, once every fault has healed and the deadline has passed."""
        unfinished = [job for job in self.truth.jobs.values() if not job.is_finished]
        assert not unfinished, f"P11: no progress: {unfinished[0]}"
        assert not any(self._alive.values()), "P3: a process outlived its job"
        assert all(server.usable for server in self.truth.servers), "P11: a server stays unusable"
        self._waits.at_rest()
        submitted = map(self.truth.jobs.__getitem__, self.acknowledged.values())
        for job_id in (each for one in submitted for each in jobs_of(one.id, one.spec)):
            job = elements.shown(self.truth, job_id)
            key = _run_key(job.key, job_id)
            tasks = self.truth.ledger.cluster.pool(job.spec.pool).servers_for(job.spec.accelerators)
            tasks = tasks or job.spec.servers
            tasks = job.latest.width if job.spec.min_accelerators and job.attempt else tasks
            ran = all((key, job.attempt, node_rank) in self._started for node_rank in range(tasks))
            assert ran or job.cancelled or job.state == "failed", "P1: a job vanished"
            done = all(
                (key, job.attempt, node_rank) in self._completed for node_rank in range(tasks)
            )
            assert done or job.state != "succeeded", "P13: a job succeeded with work left to do"
            excused = self._powerless if _outlives_faults(job.spec) else ()
            attempts = ((job_id, n + 1) for n in range(job.attempt))
            failures = sum(not (self._is_free(*each) or each in excused) for each in attempts)
            is_out_of_time = job.stop_cause == "time_limit" and job.spec.time_limit_s
            failed = job.state == "failed" and not is_out_of_time
            assert not failed or failures > job.spec.restarts, "P13: a restart was lost"
        self.counts["stops"] = len(self._stopped)
        assert self.refused.isdisjoint(job.key for job in self.truth.jobs.values()), "P8"
        for state in (*states, loaded(snapshot.encode(self.truth))):
            assert contents(state) == contents(self.truth), "P9: a replica's state differs"
            validate(state)

    def fingerprint(self) -> bytes:
        return msgpack.encode(list(self.truth.jobs.values()))
