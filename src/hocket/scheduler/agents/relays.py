"""The relays as one replica sees them: which are connected, and which have a home."""

import asyncio
import logging
import math
from collections import deque
from collections.abc import Callable, Iterable, Sequence
from functools import cache, partial
from typing import Protocol

from hocket.model.relays import FIRST_RELAY, RelayAddress, relays_of
from hocket.scheduler.agents.relay_messages import Down, RoomToJoin
from hocket.scheduler.agents.roll_call import Respondent
from hocket.scheduler.agents.sessions import Sessions
from hocket.scheduler.replication.peers import Peers
from hocket.scheduler.timeouts import (
    JOIN_EVERY_S,
    JOIN_SLOWLY_S,
    PAST_A_RELAY_S,
    RELAY_LOST_S,
    RELAYS_FIRST_S,
    now_s,
)
from hocket.site.identity import Credential
from hocket.site.relay_passes import Signer

logger = logging.getLogger(__name__)

JOINS_A_SLICE = 384


class Link(Respondent, Protocol):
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
        self.must_spare_the_thread: Callable[[], bool] = bool
        self._peers = peers
        self._sessions = sessions
        self._choices_of = cache(partial(relays_of, relays=addresses))
        self._homeless_s: dict[int, float] = {}  # since when, by holder
        self._last_homeless_s: dict[int, float] = {}  # by relay
        self._last_mismatch_s: dict[int, float] = {}  # when it called, from another release
        self._lives: dict[int, tuple[int, ...]] = {}  # by relay, its last two processes
        self._unready_s = now_s()
        self._joining = deque[int]()  # relays, in the order of their turns

    def lodge(self, relay: int) -> None:
        if not self._joining:
            asyncio.get_running_loop().call_soon(self._make_room)
        if relay not in self._joining:
            self._joining.append(relay)

    def _make_room(self) -> None:
        """For one slice of one relay's agents. The busier this thread, the later is the next."""
        while self._joining:
            link = self.links.get(relay := self._joining.popleft())
            if link and link.is_home and FIRST_RELAY + relay not in self._sessions.whole_holders:
                link.put(RoomToJoin(JOINS_A_SLICE))
                self._joining.append(relay)
                pause_s = JOIN_SLOWLY_S if self.must_spare_the_thread() else JOIN_EVERY_S
                asyncio.get_running_loop().call_later(pause_s, self._make_room)
                return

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
        for relay in range(len(self.addresses)):
            if self._peers.home_of(FIRST_RELAY + relay) is None:
                self._last_homeless_s[relay] = now_s()

    def note_another_release(self, relay: int) -> None:
        self._last_mismatch_s[relay] = now_s()

    def note_life(self, relay: int, life: int) -> None:
        """A relay may call again, or be restarted. But a replaced process never returns."""
        if (known := self._lives.get(relay, ()))[-1:] != (life,):
            if life in known:
                logger.warning("Relay %d runs twice. Stop one.", relay)
            self._lives[relay] = *known[-1:], life

    def may_hide_for_s(self, server: int) -> float:
        """How long its relays may keep a sound server silent.

        One with no home hangs up, and agents bear with that for a while. One of another release
        keeps that release's agents for good, since they understand no replica either.
        """
        relays, since_s = self._choices_of(server), now_s() - PAST_A_RELAY_S
        if any(self._last_mismatch_s.get(relay, since_s) > since_s for relay in relays):
            return math.inf
        lacked_a_home = (self._last_homeless_s.get(relay, since_s) > since_s for relay in relays)
        return PAST_A_RELAY_S if any(lacked_a_home) else 0.0

    def close_all(self) -> None:
        self._homeless_s.clear()  # they cannot be blamed for this replica's absence
        for link in list(self.links.values()):
            link.close()

    def lost(self, holders: Iterable[int]) -> list[int]:
        """Those whose agents are out of this replica's reach. A relay gets time to find a home."""
        unreached = [holder for holder in holders if self._peers.home_of(holder) is None]
        self._homeless_s = {holder: self._homeless_s.get(holder, now_s()) for holder in unreached}
        by_s = now_s() - RELAY_LOST_S
        return [n for n, since_s in self._homeless_s.items() if n < FIRST_RELAY or since_s < by_s]
