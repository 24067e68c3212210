"""Where one agent's reports enter a collector. A server speaks only for what it holds."""

from collections.abc import Callable, Mapping

from msgspec.structs import replace

from hocket.model.messages import Measurement, OtherTraffic, Telemetry, Uses
from hocket.model.relays import Share
from hocket.model.use import UseReport
from hocket.scheduler.telemetry.parcels import Beside, Merged, Part, ToCollector, Used, is_plausible
from hocket.site.containment import contained

MOST_EARLY = 8  # messages

Measures = Telemetry | Uses | OtherTraffic


class Inlet:
    __slots__ = ("_early", "_route", "_server", "_shares")

    def __init__(self, server: int, route: Callable[[str, ToCollector], None]) -> None:
        self._server, self._route = server, route
        self._shares: Mapping[str, Share] | None = None
        self._early: tuple[Measures, ...] = ()  # an agent reports before a replica has admitted it

    def admit(self, shares: Mapping[str, Share]) -> None:
        self._shares, early, self._early = shares, self._early, ()
        for message in early:
            self.hear(message)

    def hear(self, message: Measures) -> None:
        if self._shares is None:
            self._early = (*self._early, message)[-MOST_EARLY:]
            return
        with contained("take in what an agent has measured"):
            if isinstance(message, OtherTraffic):
                self._route(str(self._server), Beside(self._server, message))
                return
            for one in message.reports if isinstance(message, Uses) else message.measurements:
                share = self._shares.get(one.job)
                if share and share.attempt == one.attempt and (item := _stamped(one, share)):
                    self._route(one.job, item)


def _stamped(one: Measurement | UseReport, share: Share) -> ToCollector | None:
    if isinstance(one, UseReport):
        fits = one.use.unused + one.use.working + one.use.unread <= share.slots
        return Used(one.job, one.attempt, share.node_rank, one.use) if fits else None
    if not is_plausible(one):
        return None
    if share.servers == 1:
        return Merged(replace(one, node_rank=0, compute_ms=(), burst_ms=()))
    return Part(replace(one, node_rank=share.node_rank), share.servers)
