"""The state, its indexes, and the record of what an entry changed."""

import heapq
from collections import Counter, OrderedDict, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import chain
from typing import get_args

from msgspec.structs import replace

from hocket.model.api import JobEvent, JobState
from hocket.model.arrays import split_id
from hocket.model.fleet import Fleet
from hocket.model.planning import Holder, RecipeLearned
from hocket.model.usage import cores_of, loans_of
from hocket.scheduler.core.state.array_index import ArrayIndex, element_bytes, unmade_state
from hocket.scheduler.core.state.attempt import Row
from hocket.scheduler.core.state.commands import Proposal, Refused, Result
from hocket.scheduler.core.state.counters import ServerCounters
from hocket.scheduler.core.state.interning import interned
from hocket.scheduler.core.state.job import PLACED, Job
from hocket.scheduler.core.state.ledger import Ledger
from hocket.scheduler.core.state.lines import Meter
from hocket.scheduler.core.state.links import BadCables
from hocket.scheduler.core.state.logins import Logins
from hocket.scheduler.core.state.packed_specs import LARGEST_JOB_BYTES, pack, pool_in
from hocket.scheduler.core.state.scripts import Scripts, name_in
from hocket.scheduler.core.state.server import Server, Task
from hocket.scheduler.core.state.voids import Source

HISTORY_EVENTS = 40
FREE_EVENTS = 5  # of a job's history; any more count towards its size
ARRAY_EVENTS = 10  # none of which counts, since an array's size is that of each of its elements
EVENT_BYTES = 120  # beside its text
CANCELLING = (
    " (cancelling)"  # after a name, which has no space: that user's second line; see `agenda`
)
_NO_SERVER = Server(removed=True)
WHOLE_SHARE_BYTES = 150_000_000  # the jobs of a user who holds more keep only their free events


@dataclass
class Changes:
    results: dict[int, Result] = field(default_factory=dict)  # by ticket
    servers: set[int] = field(default_factory=set)  # whose desired state may differ
    relisted: set[str] = field(default_factory=set)  # parts whose sets' lists have changed
    replaced: dict[str, Job | None] = field(default_factory=dict)  # jobs, as they were before
    forgotten: list[str] = field(default_factory=list)  # jobs that have left for the history
    replaced_servers: dict[int, Server] = field(default_factory=dict)  # as they were before
    recipes: list[RecipeLearned] = field(default_factory=list)  # that the planner has learned
    ended: list[str] = field(default_factory=list)  # jobs whose attempt is over
    waits_s: list[tuple[str, float]] = field(default_factory=list)  # of first placements; by tenant
    # Outages that have ended: the tenant, how long each lasted, and of how many accelerators.
    outages_s: list[tuple[str, float, int]] = field(default_factory=list)
    notes: list[str] = field(default_factory=list)  # what happened and why, as sentences
    # The users and recipes whose failed save came or went.
    saves: list[tuple[str, str]] = field(default_factory=list)
    resized: set[str] = field(default_factory=set)  # pools whose servers' sizes may have changed
    has_grown: bool = False  # the smallest server of some pool may have
    heard: list[int] = field(default_factory=list)  # servers that have ceased to be unheard
    doubted: list[str] = field(default_factory=list)  # held jobs that may now be known not to run
    claimed: list[int] = field(default_factory=list)  # changed servers whose claims await a look
    parts: dict[str, None] = field(default_factory=dict)  # of sets, that await a look
    side_effects: int = 0  # about how many jobs it changed that no command named
    suspects: tuple[Proposal, ...] = ()  # that are to blame, if it raises now
    chores: list[Source] = field(default_factory=list)  # that it has begun
    suspect_chores: list[Source] = field(default_factory=list)  # if there are no `suspects`
    unasked: int = 0  # of `records`, those that the entry changed before its first command

    @property
    def records(self) -> int:
        return len(self.replaced) + len(self.replaced_servers)


@dataclass
class Tally:
    """How much an entry has done of the work that could go to the `backlog`."""

    position: int = 0
    evictions: int = 0  # tasks of borrowers that it has told to leave for owners
    bookings: int = 0  # attempts whose ends it has booked as they were reported


class State:
    def __init__(self, ledger: Ledger | None = None) -> None:
        self.ledger = ledger or Ledger()
        self.jobs: dict[str, Job] = {}
        self.servers: list[Server] = []
        self.logins = Logins()
        self.scripts = Scripts()
        self.changes = Changes()
        self.meter: Meter | None = None  # towards the end of each hour

        self.by_state: dict[JobState, dict[str, Job]] = {name: {} for name in get_args(JobState)}
        self.by_key: defaultdict[str, dict[str, str]] = defaultdict(dict)  # by user, then key
        self.finished: OrderedDict[str, None] = OrderedDict()  # oldest first
        self.finished_of: dict[str, OrderedDict[str, None]] = defaultdict(OrderedDict)  # by user
        self.server_numbers: dict[str, int] = {}  # by name: the latest server to have had it
        # An array is in `jobs` and `by_key`. Its elements are in `jobs` and `by_state`.
        self.arrays: dict[str, ArrayIndex] = {}  # that are unfinished
        self.unmade: Counter[JobState] = Counter()  # elements
        self.dropped = 0  # elements that were cancelled before they had records
        self.dependents: dict[str, OrderedDict[str, None]] = {}  # by the job that they wait for
        self.agenda_steps = 0, 0  # an entry's position, and how many were taken in it
        self.tally = Tally()
        self.held_by_restore: set[str] = set()  # jobs
        self.partly_gone: set[str] = set()  # jobs that could be partly released
        self.with_lost_peers: set[str] = set()  # jobs
        self.hung: set[str] = set()  # jobs
        self.timed: set[str] = set()  # placed jobs whose plans have turns
        self.firsts: set[str] = set()  # queued jobs that have been first in their pools
        self.asked_to_stop: set[str] = set()  # jobs with a proposed stop
        self.on_loan: set[str] = set()  # placed jobs that have a `leaves_by_s`
        self.alarms: list[tuple[float, str]] = []  # a heap of jobs' `alarm_s`, some outdated
        self.set_aside: set[int] = set()  # servers
        self.found_slow: set[int] = set()  # servers
        self.bad_cables = BadCables()  # read it through `detours.bad_cables`
        self.sick_and_busy: defaultdict[str, set[int]] = defaultdict(set)  # servers, by pool
        self.attached: defaultdict[int, set[int]] = defaultdict(set)  # servers, by replica
        self.unheard: set[int] = set()  # servers
        self._unheard_from = 0  # no earlier server is
        self.silent: set[int] = set()  # servers
        self.fenced: set[int] = set()  # servers
        self.with_power_orders: set[int] = set()  # servers
        self.orphans: dict[int, tuple[str, ...]] = {}  # by server, where there are any
        self.orphaned: dict[str, set[int]] = {}  # those servers, by job and by array
        self.spared: dict[str, set[int]] = {}  # likewise by job, where they spare it
        self.awaiting: dict[int, set[str]] = {}  # by server, the jobs whose `found` awaits it
        self.counters = ServerCounters()
        self.fleets: defaultdict[str, Fleet] = defaultdict(Fleet)  # by pool
        self.held_by: Counter[str] = Counter()  # accelerators, by tenant; claims count, loans not
        self.borrowed_by: Counter[str] = Counter()  # accelerators, by tenant
        self.claims_on: dict[int, set[str]] = {}  # jobs, by server; see `attempts.loans`
        self.evicting: set[str] = set()  # jobs whose claims have borrowers yet to be told
        self.starting_tasks = 0  # of jobs that are starting
        self.queued_for: Counter[str | None] = Counter()  # jobs, by the pool that they name
        self.active_bytes = 0
        self.active_bytes_of: Counter[str] = Counter()  # by user
        self.finished_bytes = 0
        self.finished_bytes_of: Counter[str] = Counter()  # by user

    @property
    def accelerators(self) -> int:
        return self.counters.slots_of_rack.total()

    def job(self, job_id: str) -> Job:
        if job := self.jobs.get(job_id):
            return job
        if self.may_come_back(job_id):
            why = f"a restore has forgotten job {job_id}, if there was one"
            raise Refused("unavailable", f"{why}, and it may be on {self.unheard_server()}")
        or_else = ", or a restore has forgotten it" * bool(self.ledger.restored_s)
        raise Refused("not_found", f"there is no job {job_id}, or it finished long ago{or_else}")

    def may_come_back(self, job_id: str) -> bool:
        """Whether a server that has yet to report may have this job, which the log lacks."""
        name = split_id(job_id)[0]
        is_lacked = name.isdecimal() and self.ledger.recovery.lacks(int(name))
        return is_lacked and self.awaits_a_server() and job_id not in self.orphaned

    def row_of(self, task: Task) -> Row:
        return self.jobs[task.job].latest.rows[task.node_rank]

    def count(self, name: JobState) -> int:
        """The jobs in a state, with those in the history, and elements that have no records."""
        unrecorded = self.unmade[name] + self.dropped * (name == "cancelled")
        return len(self.by_state[name]) + unrecorded + self.ledger.history.count(name)

    def queued(self) -> Iterator[Job]:
        """The queued jobs, and then the arrays that have queued elements with no records yet."""
        arrays = (self.jobs[name] for name in self.arrays)
        waiting = (
            each for each in arrays if unmade_state(each) == "queued" and each.progress.unmade.count
        )
        return chain(self.by_state["queued"].values(), waiting)

    def placed(self) -> Iterator[Job]:
        for name in PLACED:
            yield from self.by_state[name].values()

    def orphaned_on(self, job_id: str) -> set[int]:
        """The servers that run a task of this job, or of its elements, unknown to the log."""
        return set(self.orphaned.get(job_id, ()))

    def is_spared(self, job_id: str) -> bool:
        return job_id in self.spared

    def why_it_may_run(self, job_id: str) -> str | None:
        """Why an attempt that the restored backup does not know of may still be running."""
        if servers := self.orphaned.get(job_id):
            return f"it still runs on {self.server_name(min(servers))}"
        return (server := self.unheard_server()) and f"it may be running on {server}"

    def unheard_server(self) -> str | None:
        """A server on which anything may be running since a restore, and why, in words."""
        if self.ledger.recovery.unlisted:
            why = "which the backup lacks; add it again"
            return f"server {self.ledger.recovery.unlisted[0]}, {why}"
        if self.unheard:
            while self._unheard_from not in self.unheard:
                self._unheard_from += 1
            name = self.server_name(self._unheard_from)
            return f"{name}, which has not reported or been fenced since the restore"
        if self.ledger.recovery.superseded:
            name = self.server_name(self.ledger.recovery.superseded[0])
            return (
                f"the machine that took over {name} since the backup; see `hocket trust-machines`"
            )
        if self.ledger.recovery.machines_in_doubt_since_s is not None:
            return "a machine that is newer than the backup; see `hocket trust-machines --help`"
        return None

    def awaits_a_server(self) -> bool:
        return bool(self.unheard or self.unheard_server())  # the first spares a search

    def admitted(self, array: str) -> int:
        """How many elements count against an array's limit."""
        return self.arrays[array].admitted

    def put_job(self, job: Job, event: str | None = None) -> Job:
        """Store a job that is new or not yet finished, and add the event to its history."""
        if event:
            job = self.with_event(job, event)
            self.changes.notes.append(f"Job {job.id} {event}.")
        old = self.jobs.get(job.id)
        self.changes.replaced.setdefault(job.id, old)
        job = _stored(job)
        if old is None:
            job = self._admit(job)
        elif old.size_bytes != job.size_bytes:
            self._count_active(old, -1)
            self._count_active(job, +1)
        if old and old.login and not job.login:
            self._count_login(old, -1)
        self.jobs[job.id] = job
        if job.array:
            self._index_array(old, job)
        else:
            self._index_by_state(old, job)
        if job.state == "held" or (old and old.state == "held"):
            self._index_waits(old, job)
        if job.recovered.found or (old and old.recovered.found):
            self._index_found(old, job)
        if job.is_finished:
            self._count_active(job, -1)
            self.finished[job.id] = self.finished_of[job.user][job.id] = None
            self._count_finished(job, +1)
            self._count_script(job, -1, +1)
        self._index_marks(job)
        if (alarm_s := job.alarm_s) and (old is None or old.alarm_s != alarm_s):
            heapq.heappush(self.alarms, (alarm_s, job.id))
        self._index_holdings(old, job)
        if job.starts_with:
            self.changes.parts[job.id] = None
        return job

    def _index_marks(self, job: Job) -> None:
        attempt, rows = job.latest, job.latest.rows
        is_first = job.state == "queued" and job.standing and job.standing.first_s is not None
        for index, belongs in (
            (self.partly_gone, rows.gone and job.held_accelerators and not attempt.partly_released),
            (self.with_lost_peers, attempt.lost_peers),
            (self.firsts, is_first and not job.claim),
            (self.hung, rows.stalled and job.is_hung),
            (self.timed, job.plan.turns and job.is_placed),
            (self.asked_to_stop, attempt.proposal),
            (self.on_loan, attempt.leaves_by_s and job.is_placed),
        ):
            if belongs:
                index.add(job.id)
            elif index:
                index.discard(job.id)

    def put_whole(self, job: Job) -> None:
        """Stores a job that has so far had neither its login nor its script."""
        self._count_login(job, +1)
        self._count_script(job, +1, 0)
        self.put_job(job)

    def _index_holdings(self, old: Job | None, job: Job) -> None:
        if old and old.state in PLACED and job.state in PLACED:  # as in most changes
            was, now = old.latest, job.latest
            is_whole = not (was.partly_released or now.partly_released)
            if is_whole and was.placement is now.placement and old.backoff is job.backoff:
                return
        if more := job.counted_accelerators - (old.counted_accelerators if old else 0):
            (self.borrowed_by if job.spec.borrow else self.held_by)[job.spec.tenant] += more
        if (before := old.claim if old else None) is job.claim:
            return
        (self.evicting.add if job.claim and job.claim.untold else self.evicting.discard)(job.id)
        if before and job.claim and before.placement is job.claim.placement:
            return
        for number in before.placement.servers if before else ():
            self.claims_on[number].remove(job.id)
            if not self.claims_on[number]:
                del self.claims_on[number]
        for number in job.claim.placement.servers if job.claim else ():
            self.claims_on.setdefault(number, set()).add(job.id)

    def forget(self, job: Job) -> None:
        self.changes.forgotten.append(job.id)
        del self.jobs[job.id], self.finished[job.id], self.finished_of[job.user][job.id]
        if job.array:
            self.dropped -= job.array.dropped_count
        else:
            del self.by_state[job.state][job.id]
        if not job.is_element:
            del self.by_key[job.user][job.listed_key]
        self._count_finished(job, -1)
        self._count_script(job, 0, -1)

    def follow_up(self, job: Job) -> None:
        """Puts on the `agenda` an array, a job that others await, or one with spare slots."""
        is_stopping = job.array is not None and job.array.stopping_from is not None
        self.ledger.agenda.setdefault(job.user + CANCELLING * is_stopping, {})[job.id] = None

    def put_server(self, number: int, server: Server) -> None:
        if number == len(self.servers):
            self.servers.append(_NO_SERVER)
            self.server_numbers[self.server_name(number)] = number
        self.changes.servers.add(number)
        if (old := self.servers[number]) != server:  # most reports change only a task's row
            self.changes.replaced_servers.setdefault(number, old)
            self.servers[number] = server
            usual = replace(old, tasks=server.tasks, departed=server.departed)
            if usual == server and not server.sick:
                cluster = self.ledger.cluster
                self.counters.recount_tasks(
                    old, server, cluster.rack_of[number], cluster.pool_of(number)
                )
            else:
                self._index_server(number, old, server)
            if number in self.claims_on:
                self.changes.claimed.append(number)

    def _index_orphans(self, number: int, old: Server, server: Server) -> None:
        def names(of: Server) -> tuple[set[str], set[str]]:
            arrays = (split_id(job)[0] for job in of.orphans)
            return {*of.orphans, *arrays}, set(of.spared if of.orphans else ())

        self.orphans.pop(number, None)
        if server.orphans:
            self.orphans[number] = server.orphans
        indexes = self.orphaned, self.spared
        for index, before, now in zip(indexes, names(old), names(server), strict=True):
            for name in now:
                index.setdefault(name, set()).add(number)
            for name in before - now:
                index[name].remove(number)
                if not index[name]:
                    del index[name]

    def _index_server(self, number: int, old: Server, server: Server) -> None:
        if old.replica is not None:
            self.attached[old.replica].discard(number)
        if server.replica is not None:
            self.attached[server.replica].add(number)
        state = server.state
        for index, belongs in (
            (self.unheard, server.unheard),
            (self.silent, state == "silent"),
            (self.fenced, state == "fenced"),
            (self.with_power_orders, server.power_orders),
            (self.set_aside, server.set_aside),
            (self.found_slow, server.slow_for),
        ):
            if belongs:
                index.add(number)
            elif index:
                index.discard(number)
        if server.unheard:
            self._unheard_from = min(self._unheard_from, number)
        if old.orphans or server.orphans:
            self._index_orphans(number, old, server)
        rack, pool = self.ledger.cluster.rack_of[number], self.ledger.cluster.pool_of(number)
        sick = self.sick_and_busy[pool.name]
        (sick.add if server.sick and server.tasks else sick.discard)(number)
        self.counters.count(old, rack, pool, -1)
        self.counters.count(server, rack, pool, +1)
        if server.size != old.size:
            self.changes.resized.add(pool.name)
        if old.found_size and old.found_size not in self.counters.of_pool[pool.name].by_found_size:
            self.changes.has_grown = True
        self._index_equipment(number, old, server, self.fleets[pool.name])

    def _index_equipment(self, number: int, old: Server, server: Server, fleet: Fleet) -> None:
        if old.removed and not server.removed:
            fleet.add([(number, self.server_name(number))])
        if not server.removed:
            fleet.equip(number, *server.equipment)
        elif not old.removed:
            fleet.remove(number)

    @property
    def quotas_in_doubt(self) -> bool:
        """A server that has not reported since a restore may be running any tenant's jobs."""
        return self.ledger.recovery.quotas_in_doubt and self.awaits_a_server()

    def server_name(self, number: int) -> str:
        return self.ledger.cluster.server_name(number)

    def with_event(self, job: Job, event: str) -> Job:
        history = (*job.history[-HISTORY_EVENTS:], JobEvent(self.ledger.at_s, event))
        if job.array:
            return replace(job, history=history[-ARRAY_EVENTS:])
        if self.active_bytes_of[job.user] > WHOLE_SHARE_BYTES:
            history = history[-FREE_EVENTS:]
        event_bytes = sum(EVENT_BYTES + len(each.what) for each in history[FREE_EVENTS:])
        size_bytes = job.size_bytes - job.event_bytes + event_bytes
        return replace(job, history=history, size_bytes=size_bytes, event_bytes=event_bytes)

    def holder_of(self, job: Job) -> Holder:
        """Of accelerators, of borrowed ones, or else of cores."""
        pool = self.ledger.cluster.pool((spec := job.spec).pool).name
        if spec.borrow:
            return loans_of(pool), spec.tenant, job.user
        return pool if spec.accelerators else cores_of(pool), spec.tenant, job.user

    def _admit(self, job: Job) -> Job:
        self._count_active(job, +1)
        if job.login:
            self._count_login(job, +1)
        self._count_script(job, +1, 0)
        if not job.is_element:
            self.by_key[job.user][job.listed_key] = job.id
        elif (array := self.jobs.get(split_id(job.id)[0])) and array.spec == job.spec:
            return replace(job, stored_spec=array.stored_spec)
        return interned(job)

    def _index_by_state(self, old: Job | None, job: Job) -> None:
        self.by_state[job.state][job.id] = job
        if old and old.state != job.state:
            del self.by_state[old.state][job.id]
        if old and old.state == "queued":
            self.queued_for[pool_in(old.stored_spec)] -= 1
        if job.state == "queued":
            self.queued_for[pool_in(job.stored_spec)] += 1
        if old and old.state == "starting":
            self.starting_tasks -= old.latest.width
        if job.state == "starting":
            self.starting_tasks += job.latest.width
        if job.is_element and (index := self.arrays.get(split_id(job.id)[0])) is not None:
            index.note(old, job)
            self._keep_room(index, self.jobs[split_id(job.id)[0]])

    def _index_array(self, old: Job | None, array: Job) -> None:
        for record, sign in (old, -1), (array, +1):
            if record:
                self.unmade[unmade_state(record)] += (more := sign * record.progress.unmade.count)
                self.dropped += sign * record.progress.dropped_count
                self.queued_for[record.spec.pool] += more * (unmade_state(record) == "queued")
        if old is None and not array.is_finished:
            self.arrays[array.id] = ArrayIndex()
        if (index := self.arrays.get(array.id)) is not None:
            self._keep_room(index, array)
        if array.is_finished:
            self.arrays.pop(array.id, None)

    def _keep_room(self, index: ArrayIndex, array: Job) -> None:
        more_bytes = index.room_kept(array) * element_bytes(array) - index.kept_bytes
        index.kept_bytes += more_bytes
        self.active_bytes += more_bytes
        self.active_bytes_of[array.user] += more_bytes

    def _index_waits(self, old: Job | None, job: Job) -> None:
        (self.held_by_restore.add if "restore" in job.holds else self.held_by_restore.discard)(
            job.id
        )
        if not (old and old.awaits):
            for one in job.awaits:
                self.dependents.setdefault(one.job, OrderedDict())[job.id] = None
        elif old.awaits is not job.awaits:
            for other in {one.job for one in old.awaits} - {one.job for one in job.awaits}:
                del self.dependents[other][job.id]
                if not self.dependents[other]:
                    del self.dependents[other]

    def _index_found(self, old: Job | None, job: Job) -> None:
        if old and old.recovered.found:
            self.awaiting[old.recovered.found.awaits].remove(job.id)
            if not self.awaiting[old.recovered.found.awaits]:
                del self.awaiting[old.recovered.found.awaits]
        if job.recovered.found:
            self.awaiting.setdefault(job.recovered.found.awaits, set()).add(job.id)

    def _count_active(self, job: Job, times: int) -> None:
        self.active_bytes += times * job.size_bytes
        self.active_bytes_of[job.user] += times * job.size_bytes

    def _count_login(self, job: Job, sign: int) -> None:
        self.active_bytes += (more_bytes := self.logins.count(job.login, sign))
        self.active_bytes_of[job.user] += more_bytes

    def _count_script(self, job: Job, active: int, finished: int) -> None:
        if self.scripts.texts:
            active_bytes, finished_bytes = self.scripts.count(name_in(job.spec), active, finished)
            self.active_bytes += active_bytes
            self.active_bytes_of[job.user] += active_bytes
            self.finished_bytes += finished_bytes
            self.finished_bytes_of[job.user] += finished_bytes

    def _count_finished(self, job: Job, sign: int) -> None:
        self.finished_bytes += sign * job.size_bytes
        self.finished_bytes_of[job.user] += sign * job.size_bytes


def _stored(job: Job) -> Job:
    """The job with its spec packed unless it is placed. An array's elements share theirs."""
    stored = job.stored_spec
    may_be_packed = (
        job.state not in PLACED and job.size_bytes - job.event_bytes <= LARGEST_JOB_BYTES
    )
    if isinstance(stored, bytes):
        return job if may_be_packed else interned(replace(job, stored_spec=job.spec))
    return replace(job, stored_spec=pack(stored)) if may_be_packed and not stored.array else job
