"""The replica's end of a relay's connection, and of each agent's that the relay holds."""

import logging

from hocket.model import bulky_specs
from hocket.model.formats import AGENT_PROTOCOL
from hocket.model.frames import FrameReader, frame
from hocket.model.messages import AGENT_SILENT_S, BulkySpec, PartList, PeerList, RelayPass, ToAgent
from hocket.model.relays import FIRST_RELAY, Parcel, Share
from hocket.scheduler.agents import relay_messages as items
from hocket.scheduler.agents.relay_messages import FROM_RELAY, MAX_BATCH_BYTES, Down, Up
from hocket.scheduler.replica import Replica
from hocket.scheduler.timeouts import now_s
from hocket.scheduler.transport.connections import ServedAgent
from hocket.scheduler.transport.framed import ITEMS_A_BATCH, Batching
from hocket.site.authenticator import REREAD_S, Authenticator
from hocket.site.identity import Credential
from hocket.site.relay_passes import RENEWED_S

logger = logging.getLogger(__name__)

_MOST_BATCHED_BYTES = MAX_BATCH_BYTES // ITEMS_A_BATCH // 2  # a larger spec ends its batch


class _RelayedAgent(ServedAgent):
    __slots__ = ("_link", "_stream")

    def __init__(self, link: "RelayLink", stream: int) -> None:
        super().__init__(link.replica, link.authenticator)
        self._link, self._stream = link, stream

    def is_admitted(self) -> bool:
        """The link has just asked whether the replica is ready, for its whole batch."""
        return self._authenticator.admits(self._credential, self._replica.clock())

    def share(self, shares: dict[str, Share]) -> None:
        self._link.put(items.Shares(self._stream, shares))

    def transmit(self, message: ToAgent) -> None:
        self._link.tell(self._stream, message)

    def want_ping(self) -> None:
        self._link.put(items.WantPing(self._stream))

    def close(self) -> None:
        self._link.hang_up_on(self._stream)


class RelayLink(Batching[list[Up], Down]):
    def __init__(self, replica: Replica, authenticator: Authenticator) -> None:
        super().__init__(AGENT_PROTOCOL, FrameReader(FROM_RELAY, MAX_BATCH_BYTES), MAX_BATCH_BYTES)
        self.replica, self.authenticator = replica, authenticator
        self.is_home = False
        self.unreached: tuple[int, ...] = ()
        self.roll: items.Roll | None = None
        self._relay = -1
        self.credential: Credential
        self._agents: dict[int, _RelayedAgent] = {}
        self._lists = items.RecentLists()
        self._heard_s = self._checked_s = self._pass_due_s = now_s()
        self._revocations = authenticator.revocations_learned  # when its agents were checked

    def opened(self, credential: Credential) -> bool:
        self.credential, relays = credential, self.replica.relays
        if (relay := credential.identity.number) >= len(relays.addresses):
            logger.warning("Turned away relay %d, which this replica's site.toml lacks.", relay)
            return False
        if not self._is_admitted():
            if self.replica.ready:
                logger.warning("Turned away relay %d, whose credentials are void.", relay)
            return False
        if old := relays.links.get(relay):
            old.close()
        self._relay, relays.links[relay] = relay, self
        self.replica.collectors.relays[FIRST_RELAY + relay] = self.put
        return True

    def heard_another_release(self) -> None:
        self.replica.relays.note_another_release(self._relay)

    def received(self, message: list[Up]) -> None:
        if not self._is_admitted():
            self.close()
            return
        self._heard_s = now_s()
        for item in message:
            match item:
                case Parcel():
                    self.replica.collectors.carry(item)
                case items.Said() if agent := self._agents.get(item.stream):
                    agent.hear(item.message)
                case items.Joined() if self.is_home:
                    self._join(item)
                case items.Closed(stream) if agent := self._agents.pop(stream, None):
                    agent.end_session()
                case items.Hail(sent_s, unreached, life):
                    self.replica.relays.note_life(self._relay, life)
                    self.unreached = unreached
                    admitted = frozenset(it.credential for it in self.replica.relays.links.values())
                    date_s, is_rushed = self.replica.clock(), self.replica.sessions.is_rushed
                    self.put(items.Hailed(sent_s, date_s, admitted, self._new_pass(), is_rushed))
                case items.Doubted(servers) if self.is_home:
                    self.replica.sessions.doubt(FIRST_RELAY + self._relay, servers)
                case items.Roll():
                    self.roll = item
                case items.Lodge():
                    logger.info("Relay %d brings its agents here.", self._relay)
                    self.is_home = True
                    self.replica.relays.lodge(self._relay)
                case items.AllJoined() if self.is_home:
                    self.replica.sessions.whole_holders.add(FIRST_RELAY + self._relay)

    def wrapped(self, batch: list[Down]) -> object:
        ledger = self.replica.state.ledger
        return items.Answers(batch, ledger.epoch, ledger.position)

    def tend(self) -> None:
        """Shows that this replica lives, even while the relay's hails wait behind its reports."""
        if now_s() - self._heard_s > AGENT_SILENT_S or not self._is_admitted():
            self.close()
            return
        self.flush()
        revocations = self.authenticator.revocations_learned
        if revocations > self._revocations and now_s() - self._checked_s > REREAD_S:
            self._revocations, self._checked_s = revocations, now_s()
            for agent in [it for it in self._agents.values() if not it.is_admitted()]:
                agent.end_session()

    def tell(self, stream: int, message: ToAgent) -> None:
        if isinstance(message, PeerList | PartList):
            self.put(items.ToldList(stream, self._lists.shortened(message)))
        elif isinstance(message, BulkySpec):
            packed = bulky_specs.packed(message.spec, message.submission)
            told = items.ToldSpec(stream, message.number, packed.checksum, packed.data)
            self.put(told := self._lists.shortened(told))
            if len(told.packed) > _MOST_BATCHED_BYTES:
                self.flush()
        else:
            self.put(items.Told(stream, frame(message, AGENT_PROTOCOL)))

    def hang_up_on(self, stream: int) -> None:
        if self._agents.pop(stream, None):
            self.put(items.Closed(stream))

    def close(self) -> None:
        """The log is not told, since the relay most likely takes its agents to another replica."""
        super().close()
        if self.replica.relays.links.get(self._relay) is self:
            del self.replica.relays.links[self._relay]
            del self.replica.collectors.relays[FIRST_RELAY + self._relay]
            self._agents.clear()
            self.replica.sessions.forget(FIRST_RELAY + self._relay)
        self.is_home = False

    def connection_lost(self, exc: Exception | None) -> None:
        super().connection_lost(exc)
        self.close()

    def _join(self, joined: items.Joined) -> None:
        stream, credential = joined.stream, joined.credential
        agent = self._agents[stream] = _RelayedAgent(self, stream)
        who, address = credential.identity, self.replica.relays.addresses[self._relay]
        if who.role != "server" or not address.serves(who.number):
            logger.warning("Turned away %s, for which relay %d may not speak.", who, self._relay)
            agent.close()
        elif not agent.begin_session(credential, FIRST_RELAY + self._relay, joined.has_orders):
            agent.close()

    def _new_pass(self) -> RelayPass | None:
        if not (signer := self.replica.relays.signer) or now_s() < self._pass_due_s:
            return None
        self._pass_due_s = now_s() + RENEWED_S
        return signer.sign(self.credential, self.replica.clock())

    def _is_admitted(self) -> bool:
        replica = self.replica
        return replica.ready and self.authenticator.admits(self.credential, replica.clock())
