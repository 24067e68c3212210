"""What servers send and receive beside their jobs' flows.

Nothing says where it goes, so all of it may cross any link above the server. Two collectors keep
each server's latest report. A replica asks for those below a link only when that is suspected.

A new collector cannot tell a quiet server from one whose report was lost with its predecessor. So
it does not answer until every agent has had time to renew its report.
"""

from collections.abc import Iterable

from hocket.model.detours import OTHER_TRAFFIC_HOLDS_S
from hocket.model.messages import OtherTraffic
from hocket.scheduler.telemetry.parcels import AskTraffic, Beside, Traffic


class OtherLoads:
    """In a collector. It has at most one report for each server."""

    def __init__(self) -> None:
        self._latest: dict[int, tuple[float, OtherTraffic]] = {}

    def note(self, beside: Beside, now_s: float) -> None:
        self._latest[beside.server] = now_s, beside.traffic

    def answer(self, ask: AskTraffic, holder: int, now_s: float) -> Traffic:
        known = (
            (server, *self._latest[server]) for server in ask.servers if server in self._latest
        )
        since_s = now_s - OTHER_TRAFFIC_HOLDS_S
        return Traffic(ask.question, holder, {n: it for n, at_s, it in known if at_s > since_s})


class Inquiry:
    """In a replica: one question to all collectors, and their answers so far."""

    def __init__(self, question: int, asked: Iterable[int]) -> None:
        self.question = question
        self._awaited = set(asked)
        self._has_answers = not self._awaited  # with no collector, no server can have told of any
        self._by_server: dict[int, OtherTraffic] = {}

    @property
    def is_answered(self) -> bool:
        """One collector may be missing, since another has the same."""
        return self._has_answers and len(self._awaited) <= 1

    def note(self, answer: Traffic) -> None:
        if answer.question == self.question:
            self._has_answers = True
            self._awaited.discard(answer.holder)
            for server, new in answer.by_server.items():
                self._by_server[server] = max(new, self._by_server.get(server, new), key=_both_ways)

    def gbps(self, servers: Iterable[int]) -> tuple[float, float]:
        """Up from these servers, and down to them."""
        known = list(filter(None, map(self._by_server.get, servers)))
        return sum(it.sent_gbps for it in known), sum(it.received_gbps for it in known)


def _both_ways(traffic: OtherTraffic) -> float:
    return traffic.sent_gbps + traffic.received_gbps
