"""Keeps this replica's history whole, and lets records leave the state once most have them.

Each replica writes the state's oldest records to its own disk, and tells the others the last one's
link. Equal links mean equal records, so one that has diverged is no copy. Whoever sees a majority
proposes `Stored`. A replica whose history is not whole is no copy either, until it has fetched what
it lacks from the others. It writes new records meanwhile, or each would leave it a new gap. If no
replica has what it lacks, they store only what the state has no room for.

Writing a record takes three times as long as cancelling its job, in the same interpreter. So when
jobs begin to end by the thousand, the writing makes way for a moment.
"""

import asyncio
import logging
import math
import sqlite3
from collections import Counter, defaultdict
from collections.abc import Callable, Mapping
from contextlib import suppress
from functools import partial
from itertools import islice
from typing import TypeVar

from msgspec.structs import replace

from hocket.scheduler.core.jobs.admission import MOST_JOB_BYTES, has_room, is_history_behind
from hocket.scheduler.core.jobs.history import holes_after, last_serial, unstored
from hocket.scheduler.core.state.audit import last_full_reading
from hocket.scheduler.core.state.commands import GiveUpHistory, Refused, RegainHistory, Stored
from hocket.scheduler.core.state.history_marks import Link, Reading
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.scripts import name_in
from hocket.scheduler.core.state.state import State
from hocket.scheduler.history import records
from hocket.scheduler.history.database import Database, sealed_scripts
from hocket.scheduler.history.disk import Disk, Lane
from hocket.scheduler.history.queries import Queries
from hocket.scheduler.history.records import DamagedFile, DamagedRecord, Span
from hocket.scheduler.history.salvage import is_corruption
from hocket.scheduler.replication.log_follower import LogFollower
from hocket.scheduler.replication.peers import (
    AskHistory,
    HistoryHeld,
    HistoryPage,
    Page,
    PeerMessage,
    Peers,
    Questions,
    Wanted,
)
from hocket.scheduler.replication.proposals import Proposals
from hocket.scheduler.replication.rush import Rush
from hocket.scheduler.timeouts import (
    HISTORY_AWAITED_S,
    HISTORY_HUNG_S,
    HISTORY_MAKES_WAY_S,
    HISTORY_PAGE_S,
    HISTORY_QUOTA_S,
    HISTORY_RECENT_S,
    HISTORY_ROUND_S,
    PEER_SILENT_S,
    REQUEST_S,
    RETRY_S,
    now_s,
    wait,
)

logger = logging.getLogger(__name__)

T = TypeVar("T")


RECENT_BYTES = 20_000_000  # of finished jobs; beyond that they leave the state early

RECORDS_A_ROUND = 1_000

_FAULTS = sqlite3.Error, OSError, DamagedRecord, DamagedFile


class Keeper:
    def __init__(
        self, disk: Disk, log_follower: LogFollower, peers: Peers, proposals: Proposals, nonce: int
    ) -> None:
        self._disk = disk
        self._log_follower = log_follower
        self._peers = peers
        self._proposals = proposals
        self._pages = Questions[Page](nonce)
        self._asked = asyncio.Queue[tuple[int, AskHistory]]()
        self._asking = defaultdict[int, asyncio.Lock](asyncio.Lock)  # by peer
        self._proposed, self._proposed_s = Link(), -math.inf
        self._most_since_s = math.inf  # since when most have had records that are in the state
        self._stored_s = now_s()
        self._held = HistoryHeld()
        self._held_s = now_s()
        self._told: dict[int, tuple[HistoryHeld, float]] = {}  # by peer, and when
        self._head = Link()  # of the history, when the next was written
        self._written: list[tuple[Job | Reading, Link]] = []  # and still in the state
        self._checked_s = now_s()
        self._checked = 0  # the serial up to which records have been read back
        self._over_quota: tuple[str, ...] = ()
        self._counted_s = -math.inf
        self._damage: Exception | None = None  # that is yet to be cleared away
        self._endings, self._last_serial = Rush(), 0
        self._calm_s = -math.inf  # when jobs were last not ending in a rush
        self._has_work, self._has_news = asyncio.Event(), asyncio.Event()

    @property
    def state(self) -> State:
        return self._log_follower.state

    @property
    def span(self) -> Span:
        return Span.of(self.state.ledger.history)

    def trouble(self, replica: int) -> str:
        """Why that replica is no copy of the history just now, if it is known not to be."""
        held = self._holdings().get(replica, HistoryHeld())
        if not held.lacking:
            return held.fault
        first, last = max(held.rest.serial, self.span.expired) + 1, held.lacking.serial
        if self._all_lack(held.lacking):
            advice = "run `hocket store restore-history`, or else `hocket give-up-history`"
            return f"it lacks records {first:,} to {last:,}, which no replica has; {advice}"
        return f"it lacks records {first:,} to {last:,}, and is asking the others for them"

    def check_room(self, user: str) -> None:
        """Finished jobs stay in the state until they are stored, and use their user's room."""
        state = self.state
        held_bytes = state.finished_bytes_of[user] + state.active_bytes_of[user]
        if not has_room(held_bytes, 0, state.finished_bytes + state.active_bytes, MOST_JOB_BYTES):
            why = "submissions must wait until most replicas have stored the finished jobs"
            raise Refused("retry_later", f"{why}; if that lasts, see `hocket doctor`")

    def users_over_quota(self) -> list[str]:
        """On the disks of most replicas."""
        if not (self._over_quota or any(held.over_quota for held, _ in self._told.values())):
            return []
        users = Counter(user for held in self._holdings().values() for user in held.over_quota)
        return sorted(user for user, disks in users.items() if 2 * disks > self._peers.replicas)

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._send_pages())
            tasks.create_task(self._agree())
            await self._log_follower.barrier()
            tasks.create_task(self._mend_scripts())
            tasks.create_task(self._recount())
            while True:
                self._has_work.clear()
                if not await self._work():
                    await wait(self._has_work, HISTORY_ROUND_S)

    def changed(self) -> None:
        before, self._last_serial = self._last_serial, last_serial(self.state)
        if not self._endings.is_on:
            self._calm_s = now_s()
        self._endings.note(max(0, self._last_serial - before) if before else 0, now_s())
        if self.state.ledger.history.head.link != self._head:
            self._has_work.set()

    def receive(self, peer: int, message: PeerMessage) -> None:
        match message:
            case HistoryHeld():
                self._told[peer] = message, now_s()
                self._propose()
            case AskHistory() if self._asked.qsize() < self._peers.replicas:
                self._asked.put_nowait((peer, message))
            case HistoryPage(question, page):
                self._pages.answer(question, page)

    async def ask(
        self,
        lane: Lane,
        question: Callable[[Queries], T],
        is_found: Callable[[T], bool] | None = None,
    ) -> T:
        """Of all the records that have left the state by now, and perhaps of later ones.

        While some are lacking, the only answer is one that `is_found` in those that follow them.
        """

        def answer(span: Span, database: Database) -> list[T]:
            if not (lacking := database.lacking(span)):
                return [question(Queries(database, span))]
            later = Queries(database, span._replace(expired=lacking.serial))
            return [found] if is_found and is_found(found := question(later)) else []

        deadline_s = now_s() + HISTORY_AWAITED_S
        while not (answers := await self._read(lane, partial(answer, self.span))):
            if now_s() > deadline_s:
                raise _unavailable(self.trouble(self._peers.me) or "it is still fetching it")
            await asyncio.sleep(RETRY_S)
        return answers[0]

    async def page(self, wanted: Wanted) -> Page:
        return await self._read("lookups", lambda database: database.page(wanted))

    async def record(self, serial: int) -> Page | None:
        """None if it has expired, or was given up. While this is no copy, another answers."""
        if self.trouble(self._peers.me):
            for peer in filter(self._peers.reaches, self._peers.others):
                page = None if self.trouble(peer) else await self._page_of(peer, serial)
                if page and page.records:
                    return page
        return await self._own_record(serial)

    async def _own_record(self, serial: int) -> Page | None:
        return await self.ask("lookups", lambda queries: queries.record(serial), bool)

    async def sound_script(self, name: str) -> bytes:
        """Sealed, from another replica. Empty if none that answers has it."""
        reached = filter(self._peers.reaches, self._peers.others)
        pages = await asyncio.gather(*(self._page_of(peer, name) for peer in reached))
        return next((page.scripts[name] for page in pages if page and page.scripts.get(name)), b"")

    async def take(self, page: Page) -> Wanted | None:
        """Stores what it lacks of a backup's page. Returns the latest that it then still lacks.

        That may be one that was given up. The state must have just been read.
        """
        try:
            lacking = await self._disk.write(partial(self._take, page, span := self.span))
            if isinstance(lacking, Link) or not span.holes:
                return lacking
            lacking = await self._disk.write(partial(self._take, page, span._replace(holes={})))
            await self._close_holes()
            return lacking or next((Link(last) for last in self.span.holes), None)
        except _FAULTS as error:
            raise _unavailable(self._note(error)) from None

    async def giving_up(self) -> GiveUpHistory:
        """The command for the latest records that no replica has."""
        await asyncio.sleep(2 * HISTORY_ROUND_S)  # so that all have told of what they have now
        holdings = self._holdings()
        if absent := [n for n in range(self._peers.replicas) if n not in holdings]:
            advice = "start it first, with an empty disk if need be"
            raise Refused("conflict", f"replica {absent[0]} may have more of the history; {advice}")
        for replica, held in holdings.items():
            if held.fault or held.lacking != holdings[0].lacking:
                why = held.fault or "the replicas are still passing records to each other"
                raise Refused("conflict", f"replica {replica} may have more of the history: {why}")
        if (lacking := holdings[0].lacking) is None:
            how = "lacks only what was given up before" if self.span.holes else "is whole"
            raise Refused("conflict", f"the history {how}, so there is nothing to give up")
        rest = max((held.rest for held in holdings.values()), key=lambda link: link.serial)
        return GiveUpHistory(lacking.serial, rest)

    async def _close_holes(self) -> None:
        """As far as their records have come back, and would not be given up today.

        One within a later hole stays, since that one's records can come back only as far as it.
        """
        for last in (span := self.span).holes:
            if any(rest.serial < last < later for later, rest in span.holes.items()):
                continue
            for rest in None, await self._rest_before(last):
                holes = holes_after(span.holes, command := RegainHistory(last, rest))
                lacking = partial(Database.lacking, span=span._replace(holes=holes))
                if holes != span.holes and not await self._disk.write(lacking):
                    await self._proposals.propose(command, REQUEST_S)
                    break

    async def _rest_before(self, serial: int) -> Link:
        marks = self.state.ledger.history
        known = [mark.link for mark in marks.days]
        return await self._disk.write(lambda it: it.rest_before(serial, known, marks.forks))

    async def _read(self, lane: Lane, work: Callable[[Database], T]) -> T:
        try:
            return await self._disk.read(lane, work)
        except _FAULTS as error:
            raise _unavailable(self._note(error)) from None

    def _note(self, error: Exception) -> str:
        if isinstance(error, DamagedRecord) or is_corruption(error):
            self._damage = error
            self._has_work.set()
        return str(error) or repr(error)

    async def _work(self) -> bool:
        """One round. Returns whether there is more to do at once."""
        try:
            await self._clear_damage()
            span = self.span
            self._forget_written()
            if await self._disk.salvage(span):
                self._hold(HistoryHeld(fault="it is copying what is left of a damaged file"))
                return True
            has_expired = await self._expire()  # before all that needs room
            if lacking := await self._disk.write(lambda database: database.lacking(span)):
                if await self._fetch(lacking, span):
                    return True
                if not self._all_lack(lacking):
                    return False
                await self._disk.write(lambda it: it.check(lacking.serial - 1))  # a bad row?
            if now_s() - self._counted_s > HISTORY_QUOTA_S:
                self._over_quota = await self._disk.write(self._disk.users_over_quota)
                self._counted_s = now_s()
                await self._close_holes()
            await self._store(self._held if lacking else HistoryHeld())
            await self._read_back()
            return has_expired
        except Exception as error:  # the replica goes on without a history, whatever is wrong
            self._written = []
            self._hold(HistoryHeld(fault=self._note(error)))
            await asyncio.sleep(HISTORY_ROUND_S)
            return True

    async def _clear_damage(self) -> None:
        if damage := self._damage:
            self._written = []
            self._hold(HistoryHeld(fault=str(damage)))
            if isinstance(damage, DamagedRecord):
                await self._disk.write(lambda it: it.set_aside(damage.serial))
            else:
                await self._disk.set_aside()
            self._damage = None

    def _forget_written(self) -> None:
        """Those that have left the state."""
        if (head := self.span.head) == self._head:
            return
        links = [link for _, link in self._written]
        self._written = self._written[links.index(head) + 1 :] if head in links else []
        self._head, self._most_since_s = head, math.inf

    async def _fetch(self, lacking: Link, span: Span) -> bool:
        is_whole_elsewhere = not all(map(self.trouble, self._holdings().keys() - {self._peers.me}))
        if not (is_whole_elsewhere or self._all_lack(lacking)):
            self._written = []
        rest = await self._rest_before(lacking.serial)
        self._hold(HistoryHeld(self._last_written, lacking, rest))
        asking = asyncio.create_task(self._page_of_any(lacking))
        try:
            while is_whole_elsewhere and not asking.done():
                self._forget_written()
                await self._store(self._held, may_wait=False)
                await asyncio.wait([asking], timeout=HISTORY_ROUND_S)
            page = await asking
        finally:
            asking.cancel()
        if page is None:
            return False
        return await self._disk.write(partial(self._take, page, span)) != lacking

    async def _page_of_any(self, wanted: Link) -> Page | None:
        reached = filter(self._peers.reaches, self._peers.others)
        for peer in sorted(reached, key=lambda peer: bool(self.trouble(peer))):
            if (page := await self._page_of(peer, wanted)) and page.records:
                return page
        return None

    def _all_lack(self, link: Link) -> bool:
        lacked = [held.lacking for held in self._holdings().values()]
        return lacked == [link] * self._peers.replicas

    @property
    def _last_written(self) -> Link:
        return self._written[-1][1] if self._written else self._head

    async def _page_of(self, peer: int, wanted: Wanted | int) -> Page | None:
        async with self._asking[peer]:  # it drops questions beyond one from each replica
            return await self._pages.ask(
                lambda number: self._peers.send(peer, AskHistory(number, wanted)), HISTORY_PAGE_S
            )

    async def _mend_scripts(self) -> None:
        """Asks for each damaged one in turn, and for ever, since a sound disk may come back."""
        name = ""
        while True:
            await asyncio.sleep(HISTORY_ROUND_S)
            with suppress(Refused, *_FAULTS):  # `_work` meets those too, and reports them
                name = await self._disk.write(partial(Database.lacking_script, after=name))
                if name and (sealed := await self.sound_script(name)):
                    await self.take(Page([], {name: sealed}))

    async def _recount(self) -> None:
        """A restore may bring back uncounted records at any time."""
        while True:
            await asyncio.sleep(HISTORY_ROUND_S)
            last, me = self.state.ledger.history.last_uncounted, self._peers.me
            if last > self.span.expired and self.state.ledger.leader == me and not self.trouble(me):
                with suppress(Refused):
                    command = await self.ask("surveys", partial(Queries.recount, last=last))
                    await self._proposals.propose(command, REQUEST_S)

    def _take(self, page: Page, span: Span, database: Database) -> Wanted | None:
        self._disk.check_room(database)
        database.take(page, span)
        return database.lacking(span) or database.lacking_script() or None

    async def _send_pages(self) -> None:
        while True:
            peer, asked = await self._asked.get()
            page = None
            with suppress(Refused):
                if isinstance(asked.wanted, int):
                    page = await self._own_record(asked.wanted)
                else:
                    page = await self.page(asked.wanted)
            self._peers.send(peer, HistoryPage(asked.question, page or Page([], {})))

    async def _store(self, held: HistoryHeld, may_wait: bool = True) -> None:
        if len(due := self._due(held)) > len(self._written):
            if may_wait and len(due) < RECORDS_A_ROUND:  # or every few jobs would cost an entry
                await asyncio.sleep(self._stored_s + HISTORY_ROUND_S - now_s())
            await self._log_follower.barrier()  # an old state must not write over later records
            due = self._due(held)
        if self.span.head != self._head or self._log_follower.divergence:
            return
        texts, written = self.state.scripts.texts, self._written
        if any(old is not new for (old, _), new in zip(written, due, strict=False)):
            written.clear()  # the state was loaded anew
        new = [(one, _script_of(one, texts)) for one in due[len(written) :]]
        scripts = {name: texts[name] for _, name in new if name}
        self._stored_s = now_s() if new else self._stored_s
        written += await self._disk.write(partial(self._put, self._last_written, new, scripts))
        self._hold(replace(held, link=self._last_written))

    def _put(
        self,
        last: Link,
        new: list[tuple[Job | Reading, str]],
        scripts: dict[str, bytes],
        database: Database,
    ) -> list[tuple[Job | Reading, Link]]:
        self._disk.check_room(database)
        if last != self._head and not database.has(last):
            raise OSError("its file has lost what was just written")
        made = []
        for content, script in new:
            made.append(records.after(last, content, script))
            last = made[-1].envelope.link
        database.put(made, sealed_scripts(scripts))
        return [(record.content, record.envelope.link) for record in made]

    def _due(self, held: HistoryHeld) -> list[Job | Reading]:
        """None is due by its age while all lack some, since the right disk may come back."""
        state, due = self.state, []
        excess_bytes = state.finished_bytes - RECENT_BYTES
        is_lost = held.lacking and self._all_lack(held.lacking)
        old_s = -math.inf if is_lost else state.ledger.uptime_s - HISTORY_RECENT_S
        pressing = last_full_reading(state.ledger.history)
        is_rushed = self._endings.is_on and now_s() < self._calm_s + HISTORY_MAKES_WAY_S
        most = len(self._written) if is_rushed and not is_history_behind(state) else RECORDS_A_ROUND
        for serial, one in islice(unstored(state), most):
            uptime_s = one.finished_uptime_s if isinstance(one, Job) else one.uptime_s
            if uptime_s > old_s and excess_bytes <= 0 and serial > pressing:
                break
            excess_bytes -= one.size_bytes if isinstance(one, Job) else 0
            due.append(one)
        return due

    async def _read_back(self) -> None:
        if now_s() - self._checked_s >= HISTORY_ROUND_S:
            self._checked = await self._disk.write(lambda it: it.check(self._checked))
            self._checked_s = now_s()

    async def _expire(self) -> bool:
        last = self.state.ledger.history.deleted
        return await self._disk.write(lambda database: database.expire(last))

    def _hold(self, held: HistoryHeld) -> None:
        old, self._held, self._held_s = self._held, held, now_s()
        if held.fault and held.fault != old.fault:
            logger.error("Storing no history, because %s.", held.fault)
        elif held.lacking and not old.lacking:
            logger.info("Fetching the history, from record %d back.", held.lacking.serial)
        elif (old.fault or old.lacking) and not (held.fault or held.lacking):
            logger.info("The history is whole again.")
        if held != old:
            self._has_news.set()

    def _holdings(self) -> dict[int, HistoryHeld]:
        """By replica, of those that have just been heard."""
        own = replace(self._held, over_quota=self._over_quota)
        if now_s() - self._held_s > HISTORY_HUNG_S:
            own = HistoryHeld(fault="its disk or the store does not answer")
        told = self._told.items()
        fresh = {peer: held for peer, (held, at_s) in told if now_s() - at_s < PEER_SILENT_S}
        return fresh | {self._peers.me: own}

    async def _agree(self) -> None:
        while True:
            self._has_news.clear()
            self._peers.broadcast(self._holdings()[self._peers.me])
            self._propose()
            await wait(self._has_news, HISTORY_ROUND_S)

    def _propose(self) -> None:
        """It can tell that another's records are its own only if it has written as many.

        For a moment it waits for all that can write, so that none has to fetch what it had.
        """
        head = self.span.head
        own = {link for _, link in self._written if link.serial > head.serial}
        writers = [held for held in self._holdings().values() if not held.fault]
        sound = [held.link for held in writers if not held.lacking or self._all_lack(held.lacking)]
        copies = sorted((link for link in sound if link in own), key=lambda link: -link.serial)
        if len(copies) <= (half := self._peers.replicas // 2):
            self._most_since_s = math.inf
            return
        self._most_since_s = min(self._most_since_s, now_s())
        if all(held.link in own for held in writers):
            link = min((held.link for held in writers), key=lambda link: link.serial)
        elif now_s() - self._most_since_s > 2 * HISTORY_ROUND_S:
            link = copies[half]
        else:
            return
        if link != self._proposed or now_s() - self._proposed_s > REQUEST_S:
            self._proposed, self._proposed_s = link, now_s()
            self._proposals.propose(Stored(link), REQUEST_S)


def _script_of(record: Job | Reading, texts: Mapping[str, bytes]) -> str:
    name = name_in(record.spec) if texts and isinstance(record, Job) else ""
    return name if name in texts else ""


def _unavailable(why: str) -> Refused:
    advice = "if that lasts, an operator should run `hocket doctor`"
    return Refused("unavailable", f"this replica cannot answer from its history: {why}; {advice}")
