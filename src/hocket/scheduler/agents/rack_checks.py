"""Checks the cluster file's racks against what probes see, for `hocket doctor`.

Listed rack by rack, the servers form a chain. Each is asked now and then whether a spine lies
between it and the next. That finds a server in the wrong rack, a rack that is really two, and two
neighbours in the list that are really one, with one probe for each server.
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
        self._rack_of: tuple[int, ...] = ()
        self._next: dict[int, int] = {}

    def question_for(self, state: State, server: int) -> CheckRack | None:
        if (rack_of := state.ledger.cluster.rack_of) is not self._rack_of:
            order = sorted(range(len(rack_of)), key=rack_of.__getitem__)
            self._rack_of, self._next = (
                rack_of,
                dict(zip(order, order[1:] + order[:1], strict=True)),
            )
        other = self._next[server]
        has_agent = other != server and state.servers[other].replica is not None
        return CheckRack(other, state.servers[other].address) if has_agent else None


def findings(cluster: Cluster, answers: Iterable[tuple[int, RackChecked]]) -> RackFindings:
    agreeing, mismatches = 0, []
    for server, answer in answers:
        if answer.crosses_spine is None or answer.server >= cluster.servers:
            continue
        if answer.crosses_spine == (cluster.rack_of[server] != cluster.rack_of[answer.server]):
            agreeing += 1
        else:
            mismatches.append((server, answer.server))
    return RackFindings(agreeing, tuple(sorted(mismatches)[:MISMATCHES_NAMED]))
