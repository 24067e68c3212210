"""The collectors as one replica sees them. It polls them, asks them, and carries their parcels.

A proxy has no connection but to its replica. So its parcels pass through replicas, unread.
"""

from collections.abc import Callable, Iterable
from dataclasses import dataclass
from functools import partial

from msgspec import msgpack

from hocket.model.relays import FIRST_RELAY, Parcel
from hocket.scheduler.replication.peers import Carried, Peers, Questions
from hocket.scheduler.telemetry import parcels
from hocket.scheduler.telemetry.other_traffic import Inquiry
from hocket.scheduler.telemetry.parcels import Answer, Ask, Member, News, Poll, Summary
from hocket.scheduler.timeouts import COLLECTOR_ANSWER_S
from hocket.site.containment import contained

SUMMARIES_A_POLL = 2000  # from all collectors together
SUMMARIES_IN_A_RUSH = 100
# Polls are counted, not timed, since it may be this replica that was paused.
MOST_UNANSWERED = 8
POLLS_TO_SUCCEED = 240  # for others to take over the jobs of a collector that is gone
ASKS_SECOND_AFTER = 2
PATIENCE = 3  # times as long, for what the replica itself knows next to nothing of

Send = Callable[[Parcel], None]


@dataclass(slots=True)
class _Polled:
    life: int
    after: int = 0
    unanswered: int = 0


class Collectors:
    def __init__(
        self,
        peers: Peers,
        take: Callable[[Summary], None],
        retract: Callable[[int], bool],
        nonce: int = 0,
    ) -> None:
        """`retract` drops what a life of a collector has said, and says whether there was any."""
        self.proxies: dict[int, Send] = {}  # this replica's. Number 0 keeps tracks
        self.relays: dict[int, Send] = {}  # by holder
        self._peers = peers
        self._take, self._retract = take, retract
        self._polled: dict[int, _Polled] = {}  # by holder
        self._gone: dict[int, int] = {}  # by life, the polls since it was last heard
        self._questions = Questions[Answer](nonce)
        self._inquiry = Inquiry(nonce, ())

    def poll(self, planner: tuple[int, int] | None, is_rushed: bool = False) -> None:
        me = self._peers.me
        holders = [*self.relays, *([me, *self._peers.others] if self.proxies else ())]
        live = tuple(
            Member(holder, known.life)
            for holder, known in self._polled.items()
            if known.unanswered < MOST_UNANSWERED and holder in holders
        )
        most = SUMMARIES_IN_A_RUSH if is_rushed else SUMMARIES_A_POLL
        most //= max(1, min(len(self.relays), len(live)) or len(live))
        for holder in holders:
            known = self._polled.get(holder) or _Polled(0)
            self.send(holder, Poll(me, live, planner, known.life, known.after, max(1, most)))
        for number, send in self.proxies.items():
            if number:
                send(Parcel(me, msgpack.encode([Poll(me, live, planner, 0, 0, 0)])))
        self._count_silences()

    def is_live(self, member: Member, most_unanswered: int = MOST_UNANSWERED) -> bool:
        known = self._polled.get(member.holder)
        return bool(known and known.life == member.life and known.unanswered <= most_unanswered)

    def start_afresh(self) -> None:
        for known in self._polled.values():
            known.after = 0

    def send(self, holder: int, item: parcels.ToCollector) -> None:
        self.carry(Parcel(holder, msgpack.encode([item])))

    @contained("carry telemetry")
    def carry(self, parcel: Parcel) -> None:
        if parcel.to >= FIRST_RELAY:
            send = self.relays.get(parcel.to)
        elif parcel.to in self._peers.others:
            return self._peers.send(parcel.to, Carried(parcel))
        else:
            send = self._hear if parcel.for_replica else self.proxies.get(0)
        return send(parcel) if send else None

    async def ask(
        self, job: str, attempt: int, keepers: Iterable[Member], is_patient: bool
    ) -> Answer | None:
        """Asks the first of them that has just been heard, and the next if that has no answer."""
        for keeper in keepers:
            if self.is_live(keeper, MOST_UNANSWERED if is_patient else ASKS_SECOND_AFTER):
                answer = await self._questions.ask(
                    partial(self._send_question, keeper.holder, job, attempt),
                    COLLECTOR_ANSWER_S * (PATIENCE if is_patient else 1),
                )
                if answer and (answer.summary.loops or answer.summary.use):
                    return answer
        return None

    def inquire(self, servers: list[int]) -> Inquiry:
        """Asks for their other traffic. The inquiry before gets no more answers.

        A collector that has lately gone counts as missing, since its reports went with it.
        """
        asked = list(self._polled) or [self._peers.me] * bool(self.proxies)
        inquiry = self._inquiry = Inquiry(self._inquiry.question + 1, asked)
        for holder in asked:
            self.send(holder, parcels.AskTraffic(self._peers.me, inquiry.question, servers))
        return inquiry

    def _send_question(self, holder: int, job: str, attempt: int, question: int) -> None:
        self.send(holder, Ask(self._peers.me, question, job, attempt))

    def _hear(self, parcel: Parcel) -> None:
        item = parcels.TO_REPLICA.decode(parcel.data)
        if isinstance(item, News):
            self._hear_news(item)
        elif isinstance(item, Answer):
            self._questions.answer(item.question, item)
        else:
            self._inquiry.note(item)

    def _hear_news(self, news: News) -> None:
        holder, life = news.sender
        if (known := self._polled.get(holder)) is None or known.life != life:
            if known:
                self._gone[known.life] = known.unanswered
            known = self._polled[holder] = _Polled(life)
        known.unanswered = 0
        if news.after == known.after:
            known.after = news.upto
            for summary in news.summaries:
                with contained("take in a job's telemetry"):
                    self._take(summary)

    def _count_silences(self) -> None:
        for holder, known in list(self._polled.items()):
            known.unanswered += 1
            if known.unanswered >= POLLS_TO_SUCCEED:
                self._gone[self._polled.pop(holder).life] = known.unanswered
        self._gone = {life: polls + 1 for life, polls in self._gone.items()}
        for life in [life for life, polls in self._gone.items() if polls >= POLLS_TO_SUCCEED]:
            del self._gone[life]
            if self._retract(life):  # another may have spoken earlier, and been overridden
                self.start_afresh()
