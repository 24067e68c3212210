"""The promises, checked as things happen. P1 to P16 are in docs/promises.md."""

import math
from collections import Counter, defaultdict
from copy import deepcopy
from typing import NamedTuple

from msgspec import msgpack
from msgspec.structs import replace

from hocket.agent.core.events import Audit
from hocket.model.messages import Launch
from hocket.model.plan import Plan
from hocket.model.planning import Standing, Start
from hocket.scheduler.core.machine import apply
from hocket.scheduler.core.state import elements, parts, snapshot
from hocket.scheduler.core.state.commands import Command, Decided, Entry, MoveJobs, Requeue, Result
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.state import State
from hocket.scheduler.replication.log import decode_entry
from hocket.store.client import Put
from hocket.store.layout import open_entry
from tests.scheduler.invariants import contents, loaded, validate
from tests.scheduler.simulation.charges import Charges
from tests.scheduler.simulation.kept_servers import KeptServers
from tests.scheduler.simulation.latest_starts import LatestStarts
from tests.scheduler.simulation.loops import Timeline
from tests.scheduler.simulation.waits import Waits, jobs_of
from tests.scheduler.sure_room import may_use

ORDER = {"held": 0, "queued": 0, "starting": 1, "running": 2, "stopping": 3}


def _run_key(key: str, job: str) -> str:
    """What may run only once: a submission's key, with the index if it is an array's."""
    return " ".join([key, *job.split("_")[1:]])


class Referee:
    """Further checks. It sees each command, or None for an entry's own effects."""

    def before(self, command: Command | None) -> None:
        pass

    def after(self, command: Command | None, result: Result) -> None:
        pass

    def at_rest(self) -> None:
        pass


class Backup(NamedTuple):
    snapshot: list[bytes]
    waits: Waits
    of_the_log: tuple  # what else the checks had learned from it


class Checks:
    def __init__(self, timeline: Timeline) -> None:
        self._timeline = timeline
        self.truth = State()  # the log as the store holds it, applied at once
        self.written_s = 0.0  # when its last entry was
        self.counts: Counter[str] = Counter()
        self.latest_starts = LatestStarts(self.counts)
        self.kept_servers = KeptServers(self.truth, self.counts)
        self._charges = Charges(timeline, self.counts)
        self._waits = Waits(self.truth, self.counts)
        self.on_applied = lambda command, result: None
        self.referees: list[Referee] = []
        self.starts: list[Start] = []  # that the command at hand may carry out
        self.acknowledged: dict[str, str] = {}  # job by key
        self.refused: set[str] = set()
        self.cancelled: set[str] = set()
        self.progress: dict[str, tuple[int, int]] = {}  # the furthest that any answer has shown
        self.widths: defaultdict[str, set[int]] = defaultdict(set)  # by job, of its begun attempts
        self.out_of_time: set[tuple[str, int]] = set()  # attempts that ran to their limits
        self.told_to_end: set[tuple[str, int]] = set()  # attempts, by some task's own agent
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
        self._sent_back: set[tuple[str, int]] = set()  # attempts, for a training or the calendar
        self._attempts: defaultdict[str, list[int]] = defaultdict(list)  # since any release
        self._earlier: dict[tuple[str, int], tuple[int, ...]] = {}  # of those, for each attempt
        self._ended_with_sets: set[str] = set()
        self._released: set[str] = set()  # jobs, after a restore, for one run
        self._restarts: dict[tuple[str, int], int] = {}  # that each attempt's job was allowed
        self._outlives_faults: dict[tuple[str, int], bool] = {}  # likewise
        self._specs = defaultdict(list)  # by attempt of a range, as updates have changed them
        self._told_in_vain: set[tuple[str, int]] = set()  # to save, by a log that was forgotten
        self._forgotten: set[tuple[str, int]] = set()  # attempts, placed after a backup
        self._started: dict[tuple[str, int, int], str] = {}
        self._placements: dict[tuple[str, int], object] = {}
        self._alive: defaultdict[int, dict[tuple[str, int], Launch]] = defaultdict(dict)
        self._plans: dict[tuple[str, int], Plan] = {}
        self._versions: Counter[tuple[int, str]] = Counter()
        self._epochs: Counter[int] = Counter()

    def excuse(self, attempt: tuple[str, int]) -> None:
        """It has a reason to be ended, or to be withdrawn."""
        self._harmed.add(attempt)
        self._unheard.add(attempt)

    def suspect(self, attempt: tuple[str, int]) -> None:
        """If it fails, that may count as a fault of its hardware."""
        self._suspect.add(attempt)

    def sent_back(self, attempt: tuple[str, int]) -> None:
        """It was ended for another's sake, and so uses no restart."""
        self._sent_back.add(attempt)

    def evicted(self, attempt: tuple[str, int]) -> None:
        """It borrows, so it is not asked, and uses no restart."""
        self.excuse(attempt)
        self.sent_back(attempt)
        self.must_leave(attempt[0])

    def ends_with_its_set(self, job: str) -> None:
        """It may fail with restarts left, or be cancelled by nobody."""
        self._ended_with_sets.add(job)
        self._waits.may_be_cancelled(job)

    def must_leave(self, job: str) -> None:
        """It may be told to save, though stops are switched off."""
        self._requeued.add(job)

    def released(self, job: str) -> None:
        self._attempts[job] = []
        self._released.add(job)

    def back_up(self) -> Backup:
        of_the_log = deepcopy((self._requeued, self._attempts, self._released))
        return Backup(list(snapshot.encode(self.truth)), self._waits.copy(), of_the_log)

    def restore(self, backup: Backup) -> None:
        """What clients were told is void. What the servers have done is not."""
        self.truth = truth = loaded(backup.snapshot)
        self._waits = backup.waits.going_on_with(truth, self._waits)
        self.kept_servers = self.kept_servers.going_on_with(truth)
        self.latest_starts = LatestStarts(self.counts)
        self.acknowledged = {key: it for key, it in self.acknowledged.items() if it in truth.jobs}
        self.cancelled, self.progress = set(), {}
        self._requeued, self._attempts, self._released = backup.of_the_log
        unstopped = {(it.id, it.attempt) for it in truth.placed() if not it.stop_cause}
        self._told_in_vain |= unstopped & self._stopped
        self._forgotten |= self._earlier.keys() - {(it.id, it.attempt) for it in truth.placed()}

    def written(self, put: Put) -> None:
        if not put.key.startswith(b"hocket/log/"):
            return
        entry = decode_entry(open_entry(put.key, put.value))
        assert not entry.void, f"an entry raised, and was voided: {entry.void}"
        self.note_written(entry, self.truth.ledger.position)
        self.apply_whole(entry)

    def note_written(self, entry: Entry, after: int) -> None:
        assert entry.position == after + 1, "P10: the log was overwritten"
        assert entry.epoch >= self.truth.ledger.epoch, "P4: a deposed leader wrote"
        self.written_s = self._timeline.now_s
        self.latest_starts.written(entry.uptime_s, self.written_s)
        self._charges.written(entry)

    def apply_whole(self, entry: Entry) -> None:
        self._apply(replace(entry, proposals=()))
        for proposal in entry.proposals:
            self._apply(replace(entry, proposals=(proposal,)))

    def _apply(self, entry: Entry) -> None:
        self._note_harm()
        attempts = {job.id: job.attempt for job in self.truth.placed()}
        proposals = {job.id: job.latest.proposal for job in self.truth.placed()}
        command = entry.proposals[0].command if entry.proposals else None
        self.starts = self._possible_starts(command)
        self._waits.before(command)
        self._charges.before(self.truth)
        for referee in self.referees:
            referee.before(command)
        if results := apply(self.truth, entry).results:
            validate(self.truth)
        self._waits.after(command, next(iter(results.values()), None))
        if isinstance(command, Decided) and isinstance(command.decision, Start):
            for start in command.decision, *command.decision.others:
                self.latest_starts.decided(self.truth, start)
        if isinstance(command, Decided) and isinstance(command.decision, Standing):
            self.latest_starts.promised(self.truth, command.decision, command.seen or math.inf)
        self.kept_servers.check(command)
        self._charges.after(self.truth, command)
        self.on_applied(command, next(iter(results.values()), None))
        for referee in self.referees:
            referee.after(command, next(iter(results.values()), None))
        self.latest_starts.check(self.truth, self._waits.demoted, self._waits.extended)
        for job in self.truth.placed():
            first = self._plans.setdefault((job.id, job.version), job.plan)
            assert first == job.plan, "P5: the log gives one version two plans"
            self._note_attempt(job)
        self._note_adoptions()
        self._check_endings(command, attempts, proposals)
        self._check_slots(has_acted=bool(entry.proposals))

    def _possible_starts(self, command: Command | None) -> list[Start]:
        """Any entry may start a job that has claimed its borrowers' slots."""
        queued = self.truth.by_state["queued"]
        claims = ((job.id, job.claim) for job in queued.values() if job.claim)
        starts = [Start(name, it.placement, it.plan, it.profile) for name, it in claims]
        if isinstance(command, Decided) and isinstance(start := command.decision, Start):
            own = start, *start.others
            starts += (it for it in own if it.job in queued and not queued[it.job].claim)
        return starts

    def _note_adoptions(self) -> None:
        """Attempts that come back from their tickets may be over within the same command."""
        for job in filter(None, map(self.truth.jobs.get, self.truth.changes.replaced)):
            earlier = self._earlier.get((job.id, job.attempt))
            if job.restored and earlier is not None and job.attempt not in self._attempts[job.id]:
                self._attempts[job.id] = [*earlier, job.attempt]
            if job.recovered.released_to is not None:
                self._released.add(job.id)

    def _check_endings(self, command: Command | None, attempts: dict, proposals: dict) -> None:
        """Of the attempts that were placed before the command, with their proposed stops."""
        for job_id, attempt in attempts.items():
            job = self.truth.jobs[job_id]
            unwell = job.state in ("stopping", "failed", "queued", "held") or job.attempt > attempt
            proposal = job.latest.proposal
            is_told = job.stop_cause == "checkpoint" and job.attempt == attempt
            if proposal or (is_told and (job_id, attempt) not in self._stopped):
                assert job.spec.stoppable, "P13: a job was stopped without its user's leave"
                is_requeued = isinstance(command, Requeue) and command.job == job_id
                is_moved = isinstance(command, MoveJobs) and command.server in job.placement.servers
                if is_moved or (is_requeued and not proposals[job_id]):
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
            last = job_id, job.attempt  # a later one, if this command has adopted it
            is_spared = saving and last not in self.out_of_time
            is_spared &= last in self._stopped or last not in self._harmed
            is_spared &= (job_id, attempt) not in self._told_in_vain
            assert not is_spared or job.state != "failed", "P13: a stop failed a job"
            if is_withdrawn := job.stop_cause == "withdrawal" and job.state in ("queued", "held"):
                run = _run_key(job.key, job_id), attempt
                assert run not in self._placements, "P2: an attempt that had begun was withdrawn"
                assert (job_id, attempt) in self._unheard, "P7: a sound job was withdrawn"
                self._withdrawn.add((job_id, attempt))
            excused = job.cancelled or saving or is_withdrawn or (job_id, attempt) in self._harmed
            assert excused or not unwell, f"P7: a sound job was stopped: {job.reason}"

    def _check_slots(self, has_acted: bool) -> None:
        """A restored log learns of the restore only from its first command."""
        for server, launches in self._alive.items():
            held = {(task.job, task.attempt) for task in self.truth.servers[server].tasks}
            unheld = launches.keys() - held
            is_barred = unheld <= self._forgotten and not (
                has_acted and self.truth.servers[server].usable
            )
            assert not unheld or is_barred, "P3: slots were freed under a live process"

    def _restarts_of(self, job: Job) -> int:
        return 0 if self._is_released(job) else job.spec.restarts

    def _is_released(self, job: Job) -> bool:
        return not self._released.isdisjoint([job.id, job.id.partition("_")[0]])

    def _note_attempt(self, job: Job) -> None:
        if job.spec.min_accelerators and job.spec not in self._specs[job.id, job.attempt]:
            self._specs[job.id, job.attempt].append(job.spec)
        if (attempt := (job.id, job.attempt)) not in self._earlier:
            self._earlier[attempt] = tuple(self._attempts[job.id])
            self._restarts[attempt] = self._restarts_of(job)
            may_run_again = job.spec.restarts or (job.spec.stoppable and job.spec.checkpoint)
            may_run_again = may_run_again or job.spec.borrow
            self._outlives_faults[attempt] = bool(may_run_again) and not self._is_released(job)
            self._attempts[job.id].append(job.attempt)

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
        self._charges.began(server, launch)
        key, attempt = _run_key(launch.key, launch.job), launch.attempt
        assert (key, attempt, launch.node_rank) not in self._started, "P2: a task started twice"
        self._started[key, attempt, launch.node_rank] = launch.job
        assert (launch.job, attempt) not in self._withdrawn, "P2: a withdrawn attempt began"
        excused = self._suspect if self._outlives_faults[launch.job, attempt] else ()
        earlier = ((launch.job, n) for n in self._earlier[launch.job, attempt])
        failures = sum(not (self._is_free(*each) or each in excused) for each in earlier)
        assert failures <= self._restarts[launch.job, attempt], (
            "P2: a restart that nobody asked for"
        )
        placement = launch.slots, [peer.server for peer in launch.peers]
        assert self._placements.setdefault((key, attempt), placement) == placement, "P2: placement"
        assert launch.key not in self.refused, "P8: a refused job ran"
        self.widths[launch.job].add(len(launch.peers))
        self._check_pool(server, launch)
        self._check_size(launch)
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
        kinds = self._stopped, self._withdrawn, self._sent_back
        return any((job_id, attempt) in each for each in kinds)

    def _missed_its_stop(self, job: Job) -> bool:
        """Whether a restore forgot the order before it had reached any task."""
        attempt = job.id, job.attempt
        is_known = job.latest.order("checkpoint") or job.latest.order("eviction")
        was_ordered = attempt in self._stopped or attempt in self._sent_back
        return job.restored and was_ordered and not (is_known or attempt in self.told_to_end)

    def _check_size(self, launch: Launch) -> None:
        if not launch.spec.min_accelerators:
            return
        specs = self._specs[launch.job, launch.attempt]
        asked, size = specs[0], len(launch.slots) * len(launch.peers)
        assert asked.min_accelerators <= size <= asked.accelerators, "sizes: it is out of range"
        assert not (asked.accelerators - size) % (asked.size_step or 1), "sizes: between steps"
        limit_s = launch.spec.time_limit_s or math.inf
        due_s = [(it.time_limit_s or math.inf) * asked.accelerators / size for it in specs]
        assert limit_s <= max(due_s) + 1e-6, "sizes: it has too much time"
        assert launch.attempt > 1 or limit_s >= min(due_s) - 1e-6, "sizes: limit"
        self.counts["shrunk tasks"] += size < asked.accelerators
        widths = self.widths[launch.job]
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
        self._charges.ended(server, launch)
        if failed:
            self._harmed.add((launch.job, launch.attempt))

    def is_harmed(self, attempt: tuple[str, int]) -> bool:
        return attempt in self._harmed

    def has_completed(self, launch: Launch) -> bool:
        return (
            _run_key(launch.key, launch.job),
            launch.attempt,
            launch.node_rank,
        ) in self._completed

    def lost_power(self, server: int, launch: Launch) -> None:
        self._powerless.add((launch.job, launch.attempt))
        self.exited(server, launch, failed=True)
        self._charges.ended(server, launch, was_cut_off=True)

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
        seen = (math.inf, 0) if job.is_finished else seen
        assert seen >= before, f"P9: a read of job {job_id} went back in time"
        assert not cancelled or job.cancelled or job.is_finished, "P9: a cancellation was lost"
        self.progress[job_id] = max(seen, self.progress.get(job_id, seen))

    def at_rest(self, states: list[State]) -> None:
        """The final checks, once every fault has healed and the deadline has passed."""
        unfinished = [job for job in self.truth.jobs.values() if not job.is_finished]
        assert not unfinished, f"P11: no progress: {unfinished[0]}"
        assert not any(self._alive.values()), "P3: a process outlived its job"
        assert all(server.usable for server in self.truth.servers), "P11: a server stays unusable"
        self._waits.at_rest()
        for referee in self.referees:
            referee.at_rest()
        submitted = map(self.truth.jobs.__getitem__, self.acknowledged.values())
        submitted = (part for job in submitted for part in parts.of(self.truth, job))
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
            excused = self._powerless if self._outlives_faults.get((job_id, job.attempt)) else ()
            attempts = ((job_id, n) for n in self._attempts[job_id])
            failures = sum(not (self._is_free(*each) or each in excused) for each in attempts)
            failures += self._missed_its_stop(job) and (job_id, job.attempt) not in excused
            is_out_of_time = job.stop_cause == "time_limit" and job.spec.time_limit_s
            failed = job.state == "failed" and not is_out_of_time
            failed = failed and job_id not in self._ended_with_sets
            restarts = self._restarts_of(job)
            assert not failed or failures > restarts, f"P13: job {job_id} lost a restart"
        self.counts["stops"] = len(self._stopped)
        assert self.refused.isdisjoint(job.key for job in self.truth.jobs.values()), "P8"
        for state in (*states, loaded(snapshot.encode(self.truth))):
            assert contents(state) == contents(self.truth), "P9: a replica's state differs"
            validate(state)

    def fingerprint(self) -> bytes:
        return msgpack.encode(list(self.truth.jobs.values()))
