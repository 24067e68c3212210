"""The relays as one replica sees them: which are connected, and which have a home."""

from collections.abc import Iterable, Sequence
from functools import cache, partial
from typing import Protocol

from hocket.model.relays import FIRST_RELAY, RelayAddress, relays_of
from hocket.scheduler.agents.relay_messages import Down
from hocket.scheduler.agents.sessions import SHED_A_SWEEP, Session, Sessions
from hocket.scheduler.core.state.state import State
from hocket.scheduler.replication.peers import Peers
from hocket.scheduler.telemetry.merging import Part, merging_relay
from hocket.scheduler.timeouts import (
    LONGEST_ASTRAY_S,
    RELAY_CALM_S,
    RELAY_LOST_S,
    RELAYS_FIRST_S,
    STRAYS_EVERY_S,
    now_s,
)
from hocket.site.identity import Credential
from hocket.site.relay_passes import Signer


class Link(Protocol):
    credential: Credential
    is_home: bool
    unreached: tuple[int, ...]

    def put(self, item: Down) -> None: ...

    def tend(self) -> None: ...

    def close(self) -> None: ...


class Relays:
    def __init__(self, addresses: Sequence[RelayAddress], peers: Peers, sessions: Sessions) -> None:
        self.addresses = addresses
        self.links: dict[int, Link] = {}  # by relay
        self.signer: Signer | None = None  # of their passes
        self._peers = peers
        self._sessions = sessions
        self._choices_of = cache(partial(relays_of, relays=addresses))
        self._homeless_s: dict[int, float] = {}  # since when, by holder
        self._homed_s: dict[int, float] = {}  # since when, by relay, apart from its moves
        self._seen_s: dict[int, float] = {}  # when each last had a home
        self._calm: set[int] = set()
        self._strays: list[Session] = []
        self._peace_s: dict[int, float] = {}  # by server: how long it is left where it is
        self._searched_s = self._unready_s = now_s()

    def go_first_for(self, server: int) -> bool:
        """After an outage, agents are already waiting at the replicas when their relays open."""
        return now_s() - self._unready_s < RELAYS_FIRST_S and bool(self._choices_of(server))

    def tend(self, is_ready: bool) -> None:
        """Call it before each greeting."""
        if not is_ready:
            self._unready_s = now_s()
        for link in list(self.links.values()):
            link.tend()
        self._peers.relays = tuple(FIRST_RELAY + n for n, it in self.links.items() if it.is_home)

    def close_all(self) -> None:
        self._homeless_s.clear()  # they cannot be blamed for this replica's absence
        for link in list(self.links.values()):
            link.close()

    def merge(self, part: Part) -> bool:
        """Passes on a measurement from one of this replica's own agents, if a relay can take it."""
        if not self.links:
            return False
        relay = merging_relay(part.measurement.job, len(self.addresses), self.links)
        self.links[relay].put(part)
        return True

    def lost(self, holders: Iterable[int]) -> list[int]:
        """Those whose agents are out of this replica's reach. A relay gets time to find a home."""
        unreached = [holder for holder in holders if self._peers.home_of(holder) is None]
        self._homeless_s = {holder: self._homeless_s.get(holder, now_s()) for holder in unreached}
        by_s = now_s() - RELAY_LOST_S
        return [n for n, since_s in self._homeless_s.items() if n < FIRST_RELAY or since_s < by_s]

    def send_back_strays(self, state: State) -> None:
        """Closes a few connections of agents that would prefer a relay which has come back.

        An agent may be unable to reach it, so each is sent ever less often.
        """
        numbers = range(len(self.addresses))
        seen = (n for n in numbers if self._peers.home_of(FIRST_RELAY + n) is not None)
        self._seen_s |= dict.fromkeys(seen, now_s())
        homed = (n for n, at_s in self._seen_s.items() if now_s() - at_s < RELAY_LOST_S)
        self._homed_s = {relay: self._homed_s.get(relay, now_s()) for relay in homed}
        calm = {n for n, since_s in self._homed_s.items() if now_s() - since_s > RELAY_CALM_S}
        returned, self._calm = calm - self._calm, calm
        for server in list(self._peace_s):
            choices = self._choices_of(server)
            has_arrived = state.servers[server].replica == FIRST_RELAY + choices[0]
            if has_arrived or returned.intersection(choices):
                del self._peace_s[server]
        if calm and not self._strays and now_s() - self._searched_s > STRAYS_EVERY_S:
            self._searched_s = now_s()
            self._strays = [each for each in self._sessions if self._is_stray(state, each)]
        some, self._strays = self._strays[:SHED_A_SWEEP], self._strays[SHED_A_SWEEP:]
        for session in filter(partial(self._is_stray, state), some):
            peace_s = self._peace_s.get(session.server, RELAY_CALM_S)
            self._peace_s[session.server] = min(4 * peace_s, LONGEST_ASTRAY_S)
            self._sessions.send_away(session)

    def _is_stray(self, state: State, session: Session) -> bool:
        for relay in self._choices_of(session.server):
            if session.holder == FIRST_RELAY + relay:
                return False
            if relay in self._calm:
                stayed_s = state.ledger.uptime_s - state.servers[session.server].connected_s
                return stayed_s > self._peace_s.get(session.server, RELAY_CALM_S)
        return False
