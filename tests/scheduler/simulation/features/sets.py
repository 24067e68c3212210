"""Jobs that start together, held to docs/sets.md.

`Checks` sees to it that no part runs more often than its restarts allow, and that none is ended
unless a referee excuses that. This one excuses a part only for what became of another.
"""

from typing import ClassVar

from msgspec.structs import replace

from hocket.model.api import Acknowledgement
from hocket.model.parts import Part
from hocket.scheduler.core.state.commands import Cancel
from tests.scheduler.simulation.features import Feature
from tests.scheduler.simulation.features.cpu_jobs import CpuJobs


def is_torn(state, job, followers):
    """Whether another part has no place to begin in. One that only follows is no cause."""
    others = (it for it in parts_of(state, job) if it.id not in followers and not it.is_finished)
    return any(it.state not in ("starting", "running") for it in others)


def orders_for_its_set(job):
    return [it.cause for it in job.latest.orders if "of its set" in it.reason]


def parts_of(state, job):
    first = int(job.id) - job.spec.part.index
    return list(filter(None, (state.jobs.get(str(first + n)) for n in range(job.spec.part.count))))


def as_a_part(spec, first, index):
    """With only what a part may have, and what it must share with the first."""
    plain = dict.fromkeys(["array", "min_accelerators", "size_step", "checkpoint", "interactive"])
    plain |= dict.fromkeys(["stoppable", "borrow", "resizable", "requeue_at_limit"], False)
    plain |= {"dependency": None, "hold": False} if index else {}
    shared = {name: getattr(first, name) for name in ("tenant", "restarts", "restart_if_hung")}
    return replace(spec, **plain | shared | {"batch": first.batch, "process_per": "auto"})


class Sets(Feature):
    fields, stage, load, actions = ("part",), 11, 0.7, 3
    apart: ClassVar = {
        "arrays": "a set cannot be an array",
        "kept_servers": "only parts that fail apart keep them",
        "priorities": "a part is not stoppable, though a set may have others stopped",
        "ranges": "a part has no range",
        "sick_servers": "a part is not stoppable",
        "links": "a part is not stoppable",
        "stops": "a part is not stoppable",
    }

    def __init__(self, stream):
        super().__init__(stream)
        self._is_drawing, self._others = False, ()
        self._begun = {}  # by set, the attempts that were last let begin together
        self._excused = set()
        self._cancelled = (
            set()
        )  # with cause, which a restore may forget before a server tells of it

    equip = staticmethod(CpuJobs.equip)

    def shape(self, spec):
        self._others = ()
        if self._is_drawing or self.chance(0.6):
            return spec
        self._is_drawing, one = True, self.random.choice
        drawn = [spec, *(self.stream._spec() for _ in range(one([1, 1, 2])))]
        self._is_drawing, fail_apart, parts = False, self.chance(0.5), []
        for index, each in enumerate(drawn):
            each = as_a_part(each, spec, index)
            size = min(each.accelerators, 16, one([2, 16, 16]) if index else 16)
            if index == 2 or (index and self.chance(0.3)):
                size = 0
            elif index and each.pool == spec.pool == "small":  # which could not hold both
                size = min(size, 2)
            segment = each.segment if size == each.accelerators else 1
            each = replace(
                each,
                segment=segment,
                servers=1 if size else each.servers,
                accelerators=size,
                exclude=None,
                memory_gib=None,
                cores=None,
            )
            parts.append(replace(each, part=Part(index, len(drawn), fail_apart)))
        if len({(it.segment, it.reservation) for it in parts if it.accelerators}) > 1:
            parts = [replace(it, segment=1, reservation=None) for it in parts]  # or it is refused
        self._others = tuple(parts[1:])
        return parts[0]

    def further_parts(self):
        return self._others

    def act(self):
        if job := self.pick(it for it in self.state.jobs.values() if self._is_live(it)):
            self.stream.propose(Cancel(job.id, "admin"))

    def _is_live(self, job):
        return job.spec.part and not job.is_finished

    def before(self, command):
        parts = (it for it in self.state.placed() if it.spec.part)
        self._was_waiting = {(it.id, it.attempt) for it in parts if it.latest.standby}
        self._attempts = {it.id: it.attempt for it in self.state.jobs.values() if it.spec.part}

    def after(self, command, result):
        state = self.state
        if isinstance(result, Acknowledgement) and (first := state.jobs[result.job]).spec.part:
            assert len(parts_of(state, first)) == first.spec.part.count or first.restored
        changed = filter(None, map(state.jobs.get, state.changes.replaced))
        parts = [job for job in changed if job.spec.part]
        unexcused = (it for it in parts if (it.id, it.latest.number) not in self._excused)
        followers = {it.id for it in unexcused if orders_for_its_set(it)}
        for job in parts:
            self._check_start(job)
            self._judge_its_end(job, followers)

    def _check_start(self, job):
        """The log lets a part begin only with all the others, until those may fail apart."""
        state, part = self.state, job.spec.part
        is_new = job.attempt > self._attempts.get(job.id, 0)
        was_waiting = is_new or (job.id, job.attempt) in self._was_waiting
        first = part.first(job.id)
        if job.restored and job.attempt:
            self._begun.setdefault(first, {})
        if job.restored or not (was_waiting and job.is_placed and not job.latest.standby):
            return
        live = {it.id: it.attempt for it in parts_of(state, job) if not it.is_finished}
        if part.fail_apart and self._begun.get(first, live) != live:
            self.checks.counts["parts that restarted alone"] += 1
            return
        for other in map(state.jobs.get, live):
            is_let = other.state in ("starting", "running") and not other.latest.standby
            assert is_let, "sets: a part was let begin without another"
        assert first in self._begun or len(live) == part.count, "sets: a set began in part"
        self.checks.counts["sets that began"] += self._begun.get(first) != live
        self._begun[first] = live

    def _judge_its_end(self, job, followers):
        """Of an attempt that the log has ended for its set. A release raises `job.attempt` too."""
        attempt, others = (job.id, job.latest.number), parts_of(self.state, job)
        others = [it for it in others if it.id != job.id]
        has_ended = any(it.cancelled or it.state == "failed" for it in others)
        if job.cancelled and "of its set" in job.reason:
            had_cause = has_ended or "could not start" in job.reason
            assert had_cause or (job.key, job.reason) in self._cancelled, (
                "sets: cancelled for no reason"
            )
            self._cancelled.add((job.key, job.reason))
            self.checks.ends_with_its_set(job.id)
        orders = orders_for_its_set(job)
        may_fail = has_ended and not job.spec.part.fail_apart
        assert may_fail or not job.set_end or attempt in self._excused, (
            "sets: a part failed for no reason"
        )
        # Also one that was first stopped only to run again, or that a restore held as it crashed.
        ran_out = any(it.state == "failed" and it.stop_cause == "time_limit" for it in others)
        if may_fail and (job.set_end or (job.restored and ran_out and not job.spec.batch)):
            self.checks.ends_with_its_set(job.id)
        if not orders or attempt in self._excused:
            return
        self._excused.add(attempt)
        had_cause = job.restored or has_ended or is_torn(self.state, job, followers)
        assert had_cause, "sets: ended for no reason"
        if "eviction" in orders:
            assert not job.spec.part.fail_apart, "sets: a sound part was stopped for another"
            assert job.restored or job.set_end or job.spec.restarts, "sets: a part is to run twice"
            self.checks.sent_back(attempt)
            self.checks.counts["parts that followed another"] += 1
        self.checks.excuse(attempt)

    def acts_on(self, job):
        return bool(job.spec.part)

    def with_no_firm_start(self):
        """Those of sets that are one request for whole servers are checked."""
        waiting = (it for it in self.state.by_state["queued"].values() if it.starts_with > 1)
        return {job.id for job in waiting if not is_one_request(self.state, job)}


def is_one_request(state, job):
    own = [it for it in parts_of(state, job) if not it.is_finished]
    width = state.ledger.cluster.pool(job.spec.pool).accelerators_per_server
    terms = {(it.spec.pool, it.spec.reservation, it.spec.priority, it.state) for it in own}
    is_whole = all(it.spec.accelerators >= width and not it.backoff.avoid for it in own)
    return len(terms) == 1 and is_whole
