"""Checks the cluster file's racks and pods against what probes see, for `hocket doctor`.

Listed pod by pod and rack by rack, the servers form a chain. Each is asked now and then whether a
spine, and a core, lie between it and the next. That finds a server in the wrong rack or pod, one
that is really two, and two neighbours in the list that are really one, with one question a server.
"""

from collections.abc import Iterable

from hocket.model.cluster import Cluster
from hocket.model.messages import CheckRack, RackChecked
from hocket.scheduler.core.state.state import State
from hocket.scheduler.replication.peers import RackFindings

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


def findings(cluster: Cluster, answers: Iterable[tuple[int, RackChecked]]) -> RackFindings:
    agreeing, mismatches = 0, []
    for server, answer in answers:
        if answer.crosses_spine is None or answer.server >= cluster.servers:
            continue
        rack, pod = cluster.place_of(server)
        other_rack, other_pod = cluster.place_of(answer.server)
        if answer.crosses_spine and answer.crosses_core not in (None, pod != other_pod):
            mismatches.append((server, answer.server, True))
        elif answer.crosses_spine != (rack != other_rack):
            mismatches.append((server, answer.server, False))
        else:
            agreeing += 1
    return RackFindings(agreeing, tuple(sorted(mismatches)[:MISMATCHES_NAMED]))
