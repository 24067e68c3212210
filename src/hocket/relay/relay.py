"""One relay, wired together: it chooses its home, and carries the telemetry."""

import asyncio
import logging
import math
import secrets
import time
from typing import NoReturn

from hocket.model.messages import DoorFound, FromAgent
from hocket.model.relays import FIRST_RELAY, Parcel, in_order_for
from hocket.relay.agents import Agents, Held
from hocket.relay.uplink import Uplink
from hocket.scheduler import timeouts
from hocket.scheduler.agents.relay_messages import Answers, CallRoll, Hailed, Roll
from hocket.scheduler.telemetry.collector import Collector
from hocket.scheduler.telemetry.inlet import Measures
from hocket.scheduler.timeouts import now_s
from hocket.site.identity import Credential

logger = logging.getLogger(__name__)


class Relay:
    def __init__(self, me: int, relays: int, replicas: int) -> None:
        self.collector = Collector(FIRST_RELAY + me, relays, replicas, self._carry, now_s)
        self.agents = Agents(self.collector.inlet)
        self._replicas = in_order_for(me, range(replicas))  # as it prefers them
        self._others = [FIRST_RELAY + relay for relay in range(relays) if relay != me]
        self._life = secrets.randbits(62)
        self._links: dict[int, Uplink] = {}  # by holder
        self._home: Uplink | None = None
        self._in_touch_s = -math.inf
        self._hailed_s = -math.inf
        self._rushed_s = -math.inf  # when a replica last said so
        self._is_cut_off = False  # it has found so, and has had no home since
        self._takes_any_home = True  # after an outage, until a better one is back
        self._ran_s = math.inf  # when it last looked at its links
        self._door_found_s = -math.inf  # by the first scout, since it was last in touch

    @property
    def in_touch(self) -> bool:
        return now_s() - self._in_touch_s < timeouts.OUT_OF_TOUCH_S

    @property
    def takes_agents(self) -> bool:
        """It does so in an outage too, so that their handshakes are over when a replica is back."""
        return not (self._is_cut_off or self._has_stood_still)

    @property
    def _has_stood_still(self) -> bool:
        """True after a long pause, before anything that has waited meanwhile is read."""
        return now_s() - self._ran_s >= timeouts.OUT_OF_TOUCH_S

    def _let_go_if_hiding(self) -> None:
        is_found = self._in_touch_s < self._door_found_s < now_s() - timeouts.CUT_OFF_S
        if self._has_stood_still:
            self._let_all_go("this relay has stood still")
        elif is_found and not self.in_touch:
            self._is_cut_off = True
            self._let_all_go("they can reach the scheduler, and this relay cannot")
        elif not (self.in_touch or len(self.agents)):
            self.agents.floor = 0, 0  # the replicas may be those of a new site

    def trusts(self, other: Credential) -> bool:
        """Whether to take the telemetry that another relay sends."""
        return self.in_touch and any(other in link.admitted for link in self._links.values())

    def new_link(self, holder: int) -> Uplink:
        return Uplink(holder, self._links, self._hear, self._life)

    async def run(self) -> NoReturn:
        while True:
            self._let_go_if_hiding()
            self._ran_s = now_s()
            self._choose_home()
            self.agents.tell_of_blackouts()
            if now_s() - self._hailed_s >= timeouts.RELAY_HAIL_S:
                self._hail()
                self.agents.close_silent()
                self.agents.choose_pings()
                if now_s() - self._in_touch_s > timeouts.SCOUTS_AFTER_S:
                    self.agents.send_scouts()
            await asyncio.sleep(timeouts.RETRY_S)

    def from_agent(self, agent: Held, message: FromAgent) -> None:
        if self._has_stood_still:
            return
        if isinstance(message, Measures):
            agent.inlet.hear(message)
        elif not isinstance(message, DoorFound):
            self.agents.from_agent(agent, message, self.in_touch)
        elif self._door_found_s <= self._in_touch_s:
            self._door_found_s = now_s()

    def _carry(self, parcel: Parcel) -> None:
        """One for a collector that is out of reach goes by way of the home."""
        if link := self._links.get(parcel.to) or (None if parcel.for_replica else self._home):
            link.put(parcel)

    def _hear(self, link: Uplink, answers: Answers) -> None:
        for item in answers.items:
            if isinstance(item, Parcel):
                self.collector.receive(item)
            elif isinstance(item, Hailed):
                link.admitted = item.relays
                if item.is_rushed:
                    self._rushed_s = now_s()
                if item.relay_pass:
                    link.relay_pass = item.relay_pass
                    self._choose_pass()
            elif isinstance(item, CallRoll):
                link.put(Roll(item.asked_s, self.agents.vouch(item.unchanged_s)))
        if link is self._home and not self._has_stood_still:
            self.agents.from_home(answers)

    def _choose_pass(self) -> None:
        """The nearest by this clock, so that one replica's wrong clock sends no agent away."""
        passes = filter(None, (link.relay_pass for link in self._links.values()))
        self.agents.relay_pass = min(passes, key=lambda one: abs(one.at_s - time.time()))

    def _choose_home(self) -> None:
        """Agents would leave a home that is behind the last, so it waits for one to catch up."""
        since_s = now_s() - timeouts.RELAY_HAIL_S
        links = filter(None, map(self._links.get, self._replicas))
        heard = [link for link in links if link.heard_s > since_s and link.admitted]
        if self._home and self._home in heard[1:]:  # one that it prefers is back
            calm_s = now_s() - max(heard[0].opened_s, self._moved_s)
            is_early = self._takes_any_home and not self.agents.are_all_joined
            is_rushed = (
                now_s() - self._rushed_s < timeouts.RELAY_SILENT_S
            )  # a move would add to that
            if (
                calm_s > (timeouts.RELAY_PUT_OFF_S if is_rushed else timeouts.RELAY_CALM_S)
                or is_early
            ):
                self._takes_any_home = False
                self._home.close()
        if self._home and self._home.closed:
            self._move_to(None)
        if not self._home:
            wanted = heard[:1] if self._in_touch_s > since_s else heard
            if home := next((link for link in wanted if link.stamp >= self.agents.floor), None):
                logger.info("Taking %d agents to replica %d.", len(self.agents), home.holder)
                self._move_to(home)
        if self._home:
            self._in_touch_s, self._is_cut_off = self._home.heard_s, False
        self._takes_any_home |= not self.in_touch

    def _move_to(self, home: Uplink | None) -> None:
        self._home, self._moved_s = home, now_s()
        self.agents.move_to(home)

    def _let_all_go(self, why: str) -> None:
        logger.warning("Disconnecting all agents, because %s.", why)
        self._in_touch_s = self._door_found_s = -math.inf
        self._move_to(None)
        self.agents.close_all()
        for link in list(self._links.values()):
            link.close()

    def _hail(self) -> None:
        self._hailed_s = now_s()
        unreached = tuple(sorted({*self._replicas, *self._others} - self._links.keys()))
        for link in list(self._links.values()):
            link.hail(unreached)
