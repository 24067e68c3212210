"""No job waits beside room that it may use. This shares no code with the planner.

A job has room if servers that it may use are free for it now. It may still wait for three reasons,
which docs/planner.md gives:

- It needs servers that a rival may use. That is a job of its own queue and of no lower priority,
  which lacks room or is waiting for a better place, so that servers are gathered for it.
- It would be spread over racks, and some job runs whose end may give it a better place.
- Only a part of its range fits, and some job runs whose end may give it more.

What is lent counts as free for an owner that may evict, and no job waits for a borrower.
A set that waits in one queue counts as one job, with whole servers for each part. Any other set is
not judged, and may be a rival.
"""

from collections import Counter

from msgspec.structs import replace

from hocket.scheduler.core.attempts import loans
from hocket.scheduler.core.state.job import Job
from tests.scheduler.simulation.checks import Checks, Referee
from tests.scheduler.simulation.cpu_jobs import has_cores_for
from tests.scheduler.simulation.features import Feature
from tests.scheduler.simulation.features.sets import parts_of
from tests.scheduler.sure_room import claims_in, may_use, most_together, pool_of

PATIENCE_S = 3.0  # under one planner, and while entries are written
LONGEST_GAP_S = 0.3  # between two entries; in a longer one the leader could not write
ROLL_CALL_S = 2.0  # for so long after an outage no decision is written, while relays are asked


class IdleRoom(Referee):
    def __init__(self, checks: Checks, features: list[Feature]) -> None:
        self._checks, self._features = checks, features
        self._waited_s: dict[str, float] = {}  # by job, beside room and without a break
        self._of_pool: dict[tuple, set[int]] = {}  # by a pool and exclusions
        self._last_s, self._term, self._outage, self._roll_ends_s = 0.0, None, None, 0.0

    def after(self, command, result) -> None:
        self._state = state = self._checks.truth
        before, self._outage = self._outage, state.ledger.roll_due_after
        if self._outage and self._outage != before:
            self._roll_ends_s = state.ledger.uptime_s + ROLL_CALL_S
        if command is not None:
            return
        ledger = state.ledger
        if self._term != (term := (ledger.epoch, ledger.generation)):
            self._term, self._waited_s = term, {}
        passed_s, self._last_s = min(ledger.uptime_s - self._last_s, LONGEST_GAP_S), ledger.uptime_s
        if ledger.roll_due_after and ledger.uptime_s <= self._roll_ends_s:
            passed_s = 0.0
        self._waited_s = {job: self._waited_s.get(job, 0.0) + passed_s for job in self._startable()}
        for job, waited_s in self._waited_s.items():
            assert waited_s < PATIENCE_S, f"idle room: job {job} waits beside room that it may use"
        self._checks.counts["looks at waiting jobs"] += len(state.by_state["queued"])

    def _startable(self) -> list[str]:
        state = self._state
        if not (queued := [job for job in state.by_state["queued"].values() if not job.claim]):
            return []
        queued = [each for job in queued for each in self._as_one_job(job)]
        self._busy_for = {
            with_borrowers: [sum(n for _, n in tasks) for tasks in claims_in(state, with_borrowers)]
            for with_borrowers in (False, True)
        }
        self._usable = {number for number, server in enumerate(state.servers) if server.usable}
        self._kept_for = {n: job for job in (*queued, *state.placed()) for n in job.room}
        free = {job.id: self._free_for(job) for job in queued}
        rivals = [job for job in queued if not self._would_take(job, free[job.id])]
        startable = []
        for job in queued:
            if job in rivals or job.backoff.until_s:
                continue
            wanted = (self._wanted_by(it, job) for it in rivals if self._goes_before(it, job))
            if self._would_take(job, free[job.id].difference(*wanted)):
                startable.append(job.id)
        return startable

    def _as_one_job(self, job: Job) -> list[Job]:
        """The first waiting part stands for its set."""
        if job.starts_with < 2:
            return [job]
        state = self._state
        own = [it for it in parts_of(state, job) if not it.is_finished]
        if any(it.state != "queued" or it.backoff.until_s for it in own):
            return []  # it is in no queue
        is_one = len({(pool_of(state, it), it.spec.reservation) for it in own}) == 1
        if not is_one or any(it.claim or it.room or not it.spec.accelerators for it in own):
            return [job]
        pool = state.ledger.cluster.pool(job.spec.pool)
        servers = sum(pool.servers_for(it.spec.accelerators) for it in own)
        limits_s = [it.spec.time_limit_s for it in own]
        spec = replace(
            job.spec,
            accelerators=servers * pool.accelerators_per_server,
            priority=min(it.spec.priority for it in own),
            time_limit_s=None if None in limits_s else max(limits_s),
            grace_s=max(it.spec.grace_s for it in own),
        )
        avoid = tuple({server for it in own for server in it.backoff.avoid})
        whole = replace(job, stored_spec=spec).with_backoff(starts_with=0, avoid=avoid)
        return [whole] * (job is own[0])

    def _busy(self, job: Job) -> list[int]:
        """By server. To an owner of accelerators, what is lent is idle, unless it may not evict."""
        is_paused = self._state.ledger.uptime_s < loans.spares_until_s(job)
        return self._busy_for[job.spec.borrow or not job.spec.accelerators or is_paused]

    def _allowed(self, job: Job) -> set[int]:
        spec, numbers = job.spec, range(len(self._state.servers))
        if (key := (spec.pool, spec.exclude)) not in self._of_pool:
            self._of_pool[key] = {n for n in numbers if may_use(self._state, spec, n)}
        return self._of_pool[key]

    def _closed_to(self, job: Job) -> set[int]:
        return set().union(*(feature.closed_to(job) for feature in self._features))

    def _free_for(self, job: Job) -> set[int]:
        state, spec = self._state, job.spec
        width = state.ledger.cluster.pool(spec.pool).accelerators_per_server
        usable, busy = self._allowed(job) & self._usable, self._busy(job)
        if not spec.accelerators:
            free = {n for n in usable if has_cores_for(state, job, n, busy[n])}
        else:
            free = {n for n in usable if busy[n] + min(width, spec.accelerators) <= width}
            free = {n for n in free if self._kept_for.get(n, job) is job}
        return free and free - set(job.backoff.avoid) - self._closed_to(job)

    def _would_take(self, job: Job, free: set[int]) -> bool:
        state, spec, cluster = self._state, job.spec, self._state.ledger.cluster
        if job.starts_with > 1:  # its set needs more than its own room
            return False
        if not free or not spec.accelerators:
            return len(free) >= spec.servers and most_together(state, list(free)) >= spec.servers
        sizes = job.sizes(cluster)
        busy = self._busy_for[True]
        is_idle = not any(
            busy[n] or self._kept_for.get(n, job) is not job for n in self._allowed(job)
        )
        by_rack = Counter(cluster.rack_of[number] for number in free)
        most = max(count - count % spec.segment for count in by_rack.values())
        most = most_together(state, list(free), spec.segment) if is_idle else most
        return any(
            cluster.pool(spec.pool).servers_for(size) <= most
            and all(feature.allows(job, size) for feature in self._features)
            for size in (sizes if is_idle else sizes[:1])
        )

    def _goes_before(self, rival: Job, job: Job) -> bool:
        is_alike = bool(rival.spec.accelerators) == bool(job.spec.accelerators)
        is_alike &= pool_of(self._state, rival) == pool_of(self._state, job)
        if rival.spec.borrow:
            return False
        is_above = job.spec.borrow or rival.spec.priority >= job.spec.priority
        return is_alike and is_above and not rival.backoff.until_s

    def _wanted_by(self, rival: Job, job: Job) -> set[int]:
        """A promised start also counts on servers that are closed to the rival for now."""
        is_promised = rival.standing and rival.standing.first_s and not job.spec.reservation
        return self._allowed(rival) - (set() if is_promised else self._closed_to(rival))
