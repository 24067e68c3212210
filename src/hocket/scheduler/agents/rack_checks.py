"""Checks the cluster file's racks and pods against what probes see, for `hocket doctor`.

Listed pod by pod and rack by rack, the servers form a chain. Each is asked now and then whether a
spine, and a core, lie between it and the next. That finds a server in the wrong rack or pod, one
that is really two, and two neighbours in the list that are really one, with one question a server.
"""

import heapq
import math
from collections import OrderedDict
from itertools import chain, islice, takewhile

from hocket.model.cluster import Cluster
from hocket.model.messages import CheckRack, RackChecked
from hocket.scheduler.core.state.state import State
from hocket.scheduler.replication.peers import RackFindings
from hocket.scheduler.timeouts import NO_NEIGHBOUR_S, RACK_CHECK_EVERY_S

CHECKS_A_SWEEP = 50
MISMATCHES_NAMED = 5


class Chain:
    def __init__(self) -> None:
        self._cluster: Cluster | None = None
        self._next: dict[int, int] = {}

    def question_for(self, state: State, server: int) -> CheckRack | None:
        if (cluster := state.ledger.cluster) is not self._cluster:
            order = sorted(range(cluster.servers), key=lambda one: cluster.place_of(one)[::-1])
            self._cluster = cluster
            self._next = dict(zip(order, order[1:] + order[:1], strict=True))
        other = self._next[server]
        has_agent = other != server and state.servers[other].replica is not None
        return CheckRack(other, state.servers[other].address) if has_agent else None


class Turns:
    """When each connected server is to be asked. Each queue is in the order of those times."""

    def __init__(self) -> None:
        self._queues = self._new, self._lonely, self._asked = [
            OrderedDict[int, float]() for _ in range(3)
        ]

    def add(self, server: int) -> None:
        self._new[server] = -math.inf

    def forget(self, server: int) -> None:
        for queue in self._queues:
            queue.pop(server, None)

    def due(self, now_s: float) -> list[int]:
        heads = (takewhile(lambda it: it[1] < now_s, queue.items()) for queue in self._queues)
        return [server for server, _ in islice(chain(*heads), CHECKS_A_SWEEP)]

    def put_off(self, server: int, now_s: float, was_asked: bool) -> None:
        self.forget(server)
        if was_asked:
            self._asked[server] = now_s + RACK_CHECK_EVERY_S
        else:
            self._lonely[server] = now_s + NO_NEIGHBOUR_S


class Answers:
    """The latest answer of each server that is connected here. Each is judged only once."""

    def __init__(self) -> None:
        self._cluster: Cluster | None = None  # by which they were judged
        self._answers: dict[int, RackChecked] = {}
        self._unjudged: set[int] = set()
        self._agreeing: set[int] = set()
        self._mismatches: dict[int, tuple[int, int, bool]] = {}

    def note(self, server: int, answer: RackChecked) -> None:
        self.forget(server)
        self._answers[server] = answer
        self._unjudged.add(server)

    def forget(self, server: int) -> None:
        self._answers.pop(server, None)
        self._mismatches.pop(server, None)
        self._unjudged.discard(server)
        self._agreeing.discard(server)

    def findings(self, cluster: Cluster) -> RackFindings:
        if cluster is not self._cluster:
            self._cluster, self._unjudged = cluster, set(self._answers)
            self._agreeing, self._mismatches = set(), {}
        while self._unjudged:
            self._judge(cluster, self._unjudged.pop())
        named = heapq.nsmallest(MISMATCHES_NAMED, self._mismatches.values())
        return RackFindings(len(self._agreeing), tuple(named))

    def _judge(self, cluster: Cluster, server: int) -> None:
        answer = self._answers[server]
        if answer.crosses_spine is None or answer.server >= cluster.servers:
            return
        rack, pod = cluster.place_of(server)
        other_rack, other_pod = cluster.place_of(answer.server)
        if answer.crosses_spine and answer.crosses_core not in (None, pod != other_pod):
            self._mismatches[server] = server, answer.server, True
        elif answer.crosses_spine != (rack != other_rack):
            self._mismatches[server] = server, answer.server, False
        else:
            self._agreeing.add(server)
