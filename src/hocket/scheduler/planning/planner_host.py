"""What runs in the planner's process. It ends when its replica closes the pipe, or dies.

Hocket's own policy takes seconds to load, or a minute to compile. A thread does that, so that
best-fit can answer meanwhile.
"""

import gc
import os
import signal
import sys
import time
import traceback
from itertools import takewhile
from threading import Event, Thread
from typing import BinaryIO

from msgspec import convert, msgpack
from msgspec.structs import replace

from hocket.model.cluster import Cluster
from hocket.model.frames import frame
from hocket.model.planning import (
    AND,
    WHOLE_QUEUE,
    Columns,
    Explanation,
    JobView,
    Policy,
    Reasons,
    SiteView,
    Waiting,
)
from hocket.planner.code_cache import CodeCache
from hocket.planner.sets.planner import WithSets
from hocket.planner.warm import warm_up, warm_up_the_stand_in
from hocket.scheduler.memory import MOST_UNFROZEN, Heap, collect_young, tune_memory
from hocket.scheduler.planning import set_aside
from hocket.scheduler.planning.columns import interned_requests
from hocket.scheduler.planning.planner_process import PlannerReply, Round
from hocket.scheduler.planning.pools import planner_for
from hocket.scheduler.timeouts import COLLECT_EVERY_S, LOAD_AGAIN_S, REASONS_S

BLOCKS_A_RECORD = 20  # of the heap, for each job or server


class PlannerHost:
    def __init__(self, policy: Policy) -> None:
        self._policy: Policy = policy
        self._planner = self._new_planner(Cluster.regular(1, 1), stands_in=True)
        self._aside: dict[str, set_aside.Treatment] = {}

    def _new_planner(self, cluster: Cluster, stands_in: bool) -> WithSets:
        return WithSets(planner_for(self._policy, cluster, stands_in), cluster)

    def play(self, round_: Round) -> PlannerReply:
        if round_.cluster:
            self._planner = self._new_planner(_as_steered(round_.cluster), round_.plainly)
            self._aside = round_.aside
        planner = self._planner
        facts = list(set_aside.as_told(round_.facts, self._aside)) if self._aside else round_.facts
        views = (fact for fact in facts if isinstance(fact, JobView))
        requests = interned_requests(view.request for view in views if view.request)
        for fact in facts:
            if isinstance(fact, JobView) and fact.request:
                planner.tell(replace(fact, request=next(requests)))
            elif isinstance(fact, Columns):
                planner.tell(replace(fact, requests=list(interned_requests(fact.requests))))
            elif isinstance(fact, SiteView) and fact.cluster:
                planner.tell(replace(fact, cluster=_as_steered(fact.cluster)))
            else:
                planner.tell(fact)
        if round_.follows:
            planner.stand_by()
        decisions = [] if round_.decide_at_s is None else planner.decide(round_.decide_at_s)
        if round_.explain == WHOLE_QUEUE:
            return PlannerReply(decisions, planner.busy, planner.forecast(round_.backlogs))
        if round_.explain and round_.explain.endswith(AND):
            return PlannerReply(decisions, planner.busy, self._reasons(round_.explain.split(AND)))
        explanation = self._explain(round_.explain) if round_.explain else None
        return PlannerReply(decisions, planner.busy, explanation)

    def _explain(self, job: str) -> Explanation | None:
        return set_aside.as_explained(job, self._planner.explain(job), self._aside)

    def _reasons(self, jobs: list[str]) -> Reasons:
        """Of as many as there is time for, since no job starts meanwhile."""
        until_s = time.thread_time() + REASONS_S
        asked = takewhile(lambda _: time.thread_time() < until_s, filter(None, jobs))
        found = ((job, self._explain(job)) for job in asked)
        return Reasons({job: why for job, why in found if isinstance(why, Waiting)})


def _as_steered(cluster: Cluster) -> Cluster:
    """Agents that see no flows cannot probe them, so the planner must not count on its pins."""
    is_blind = cluster.routing == "probed" and not cluster.flows_seen
    return replace(cluster, routing="hashed") if is_blind else cluster


def _load(loaded: Event) -> None:
    """After an error only a new process can be trusted. It may recur, so jobs start in between."""
    try:
        warm_up()
    except Exception:
        try:
            traceback.print_exc()
            time.sleep(LOAD_AGAIN_S)
        finally:
            os._exit(1)
    tune_memory()
    loaded.set()


class _Collector:
    """Collects garbage between rounds, once the planner has loaded."""

    def __init__(self) -> None:
        gc.disable()
        self._heap, self._collected_s = Heap(BLOCKS_A_RECORD), time.monotonic()
        self._was_briefed = False

    def after(self, round_: Round) -> None:
        """A round with a cluster has made garbage of the whole planner before it."""
        is_due = round_.cluster or time.monotonic() - self._collected_s > COLLECT_EVERY_S
        if is_due or gc.get_count()[0] > MOST_UNFROZEN:
            collect_young()
        if is_due:
            records = 0 if round_.cluster and self._was_briefed else round_.records
            if self._heap.has_outgrown(records, is_leading=round_.decide_at_s is not None):
                self._heap.collect_all(records)
            self._collected_s = time.monotonic()
        self._was_briefed |= bool(round_.cluster)


def serve(policy: Policy, rounds: int, requests: BinaryIO, replies: BinaryIO) -> None:
    host, loaded = PlannerHost(policy), Event()
    if policy.startswith("hocket"):
        warm_up_the_stand_in()  # first, since Numba compiles only one thing at a time
        Thread(target=_load, args=[loaded], daemon=True).start()
    else:
        tune_memory()
        loaded.set()
    collector: _Collector | None = None
    while header := requests.read(4):
        round_ = msgpack.decode(os.pread(rounds, int.from_bytes(header), 0), type=Round)
        try:
            reply = replace(host.play(round_), has_compiled=CodeCache.has_missed)
        except Exception as error:
            if not (job := set_aside.culprit(error)):
                raise
            traceback.print_exc()
            reply = PlannerReply([], False, raised_on=job)
        replies.write(frame(replace(reply, is_loading=not loaded.is_set())))
        replies.flush()
        if loaded.is_set():
            (collector := collector or _Collector()).after(round_)


if __name__ == "__main__":
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    signal.signal(signal.SIGPIPE, signal.SIG_DFL)
    pipe = os.fdopen(os.dup(sys.stdout.fileno()), "wb")
    os.dup2(sys.stderr.fileno(), sys.stdout.fileno())
    serve(convert(sys.argv[1], Policy), int(sys.argv[2]), sys.stdin.buffer, pipe)
    os._exit(0)  # an orderly exit would take the compiler apart while the thread uses it
