"""Comparing the replicas' states, so that one that has diverged is noticed and reloaded.

Every replica digests its state at the same entries, one in each `COMPARE_S` of the log's time, or
at the last entry if the log stands still. Its greetings carry the digests. See `_verdict` for who
is right. The leader's digest counts like any other. Less often, each also checks by itself that no
record has changed in place, and that its indexes are those that its records give.

A replica that has diverged answers nobody and does not lead. It reads the state again from the
store, and serves again once a comparison *confirms* its state.

A snapshot is made only of a confirmed state, since every replica that starts later depends on it.
"""

import asyncio
import logging
from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Literal

from msgspec import MsgspecError

from hocket.scheduler import timeouts
from hocket.scheduler.core.state.digest import Digester
from hocket.scheduler.core.state.index_check import IndexCheck
from hocket.scheduler.core.state.snapshot import Image
from hocket.scheduler.core.state.state import Changes
from hocket.scheduler.replication.log_follower import LogFollower
from hocket.scheduler.replication.peers import Peers
from hocket.scheduler.timeouts import now_s

logger = logging.getLogger(__name__)

DIGESTS_KEPT = 16
UNREADABLE = 0  # stands for the digest of a state that cannot be read back
HURRY = 4  # times the usual pace, for a digest that is late
MOST_STEPS_A_TURN = 50  # of the event loop

Verdict = Literal[
    "confirmed",
    "diverged",
    "unwitnessed",  # nothing speaks against it, but only a replay of the log could confirm it
    "missed",  # the others were busy, and compared other entries
]


@dataclass(frozen=True)
class Sample:
    """The state after one entry."""

    image: Image
    applied_bytes: int  # of the log, up to that entry


class Comparison:
    def __init__(
        self, log_follower: LogFollower, peers: Peers, diverged: Callable[[], None]
    ) -> None:
        self._diverged = diverged
        self.divergences = 0
        self._log_follower = log_follower
        self._peers = peers
        self._period = 0  # of the last entry
        self._due: Sample | None = None
        self._wake = asyncio.Event()
        self._digester = Digester()
        self._sound: tuple[Sample, int, Verdict] | None = None  # the latest, with its digest
        self._last_misindexed = 0  # a position; a replay up to it may go wrong in the same way
        self._confirmed_digest = 0
        self._must_reload = False
        self._reloads = 0  # since it last served

    def changed(self, changes: Changes | None) -> None:
        follower = self._log_follower
        period, self._period = (
            self._period,
            int(follower.state.ledger.uptime_s / timeouts.COMPARE_S),
        )
        is_catching_up = now_s() - follower.current_s > timeouts.ELECTION_S
        if period != self._period and not is_catching_up:
            self._due = self._sample()
            self._wake.set()

    async def run(self) -> None:
        await self._log_follower.barrier()
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._keep_rehashing())
            await self._keep_comparing()

    async def _keep_rehashing(self) -> None:
        """So that a record which was changed in place, as by bad memory, or a wrong index shows.

        That takes many seconds, so it goes on beside the digests that are due.
        """
        began_s = now_s()
        while True:
            await asyncio.sleep(timeouts.ELECTION_S)
            rest_s = timeouts.REHASH_A_RECORD_S * len(self._sound[0].image) if self._sound else 0
            if self._sound and now_s() - began_s > max(rest_s, timeouts.COMPARE_S):
                began_s = now_s()
                await self._rehash(self._sound[0].image, self._sound[1])
                await self._check_indexes()

    async def _rehash(self, image: Image, digest: int, is_urgent: bool = False) -> None:
        divergences, digester = self.divergences, Digester()
        try:
            await self._pace(digester.take(image), may_hurry=False, is_urgent=is_urgent)
            has_changed = digester.digest() != digest
        except MsgspecError:
            has_changed = True
        if has_changed and divergences == self.divergences:
            self._diverge(image, "what it had been")

    async def _check_indexes(self) -> None:
        follower, divergences = self._log_follower, self.divergences
        if follower.divergence:
            return
        check = IndexCheck(follower.state)
        try:
            await self._pace(check.steps(), may_hurry=False)
        except Exception:  # a record is wrong, which is for the digests to judge
            logger.exception("The state's indexes could not be checked.")
        if check.wrong and divergences == self.divergences:
            self._last_misindexed = check.image.entry[1]
            self._diverge(check.image, f"its own index {check.wrong}")

    async def _keep_comparing(self) -> None:
        digest = None
        while True:
            sample, was_readable = await self._next_sample(), digest != UNREADABLE
            try:
                digest = await self._digest(self._digester, sample.image)
            except MsgspecError:
                logger.exception("Writing no snapshot, because this state could not be read back.")
                digest = UNREADABLE
            if digest == UNREADABLE and was_readable:  # a reload shows whether the log is at fault
                self._diverge(sample.image, "any that can be stored")
                await self._reload()
                continue
            verdict = await self._compare(sample.image.entry, digest)
            if verdict == "diverged" and not self._must_reload:
                self._diverge(sample.image, "another replica's")
            if self._must_reload:
                await self._reload()
            elif verdict != "missed":
                self._reloads = 0
                if digest != UNREADABLE:
                    self._sound = sample, digest, verdict
                if self._log_follower.divergence:
                    logger.warning("Answering again, with the state that was reloaded.")
                    self._log_follower.divergence = ""

    async def confirmed(self) -> Sample | None:
        """The latest state that is fit for a snapshot."""
        if not self._sound or self._sound[0].image.entry[1] <= self._log_follower.upgraded_at:
            return None
        sample, digest, verdict = sound = self._sound
        if verdict == "unwitnessed":
            replayed = await self._log_follower.replay(until=sample.image.entry[1])
            if not replayed or (image := Image(replayed)).entry != sample.image.entry:
                return None
            if await self._digest(Digester(), image) != digest:
                self._diverge(sample.image, "what the log makes of it")
                return None
            if self._sound is sound:
                self._sound = sample, digest, "confirmed"
        self._confirmed_digest = digest
        return sample

    async def is_unchanged(self, sample: Sample, is_urgent: bool) -> bool:
        """Of the last that was `confirmed`. Digests miss a record that was changed in place."""
        digest, divergences = self._confirmed_digest, self.divergences
        await self._rehash(sample.image, digest, is_urgent)
        return divergences == self.divergences

    def wants_a_snapshot(self) -> bool:
        """Whether another replica differs or an index was wrong, which a snapshot would mend."""
        entry = self._sound[0].image.entry if self._sound else (0, 0)
        is_disputed = len(set(self._peers.digests_of(entry).values())) > 1
        saved = self._log_follower.snapshot.position
        return (is_disputed or self._last_misindexed > saved) and entry[1] > saved

    def _sample(self) -> Sample:
        return Sample(Image(self._log_follower.state), self._log_follower.applied_bytes)

    async def _next_sample(self) -> Sample:
        follower = self._log_follower
        while not self._due:
            await timeouts.wait(self._wake, timeouts.ELECTION_S)
            is_judged = self._sound and self._sound[0].image.entry[1] == follower.position
            if now_s() - follower.applied_s > timeouts.ELECTION_S and not is_judged:
                self._due = self._sample()
        sample, self._due = self._due, None
        return sample

    async def _digest(self, digester: Digester, image: Image) -> int:
        await self._pace(digester.take(image), may_hurry=True)
        return digester.digest()

    async def _pace(self, work: Iterator[None], may_hurry: bool, is_urgent: bool = False) -> None:
        """It keeps its pace however long the loop's turns are, by taking more steps in each."""
        steps = 1.0
        for _ in work:
            if is_urgent or self._log_follower.divergence:  # it then serves nobody
                await asyncio.sleep(0)
            elif (steps := steps - 1) < 1:
                rested_s = now_s()
                await asyncio.sleep(timeouts.DIGEST_STEP_EVERY_S)
                earned = (now_s() - rested_s) / timeouts.DIGEST_STEP_EVERY_S
                steps = min(MOST_STEPS_A_TURN, earned * (HURRY if may_hurry and self._due else 1))

    async def _compare(self, entry: tuple[int, int], digest: int) -> Verdict:
        peers = self._peers
        peers.digests = dict([*peers.digests.items(), (entry, digest)][-DIGESTS_KEPT:])

        def has_passed(peer: int) -> bool:
            return any(theirs >= entry for theirs in peers.greetings[peer].digests)

        def is_settled() -> bool:
            most = max(Counter(peers.digests_of(entry).values()).values())
            reached = filter(peers.reaches, peers.others)
            return 2 * most > peers.replicas or all(map(has_passed, reached))

        await timeouts.until(is_settled, timeouts.DIGESTS_AWAITED_S)
        digests = peers.digests_of(entry)
        if len(digests) == 1 and any(map(has_passed, filter(peers.reaches, peers.others))):
            return "missed"
        return _verdict(digests, peers.me, peers.replicas, has_reloaded=bool(self._reloads))

    def _diverge(self, image: Image, unlike: str) -> None:
        follower = self._log_follower
        follower.divergence = (
            f"this replica has diverged: at position {image.entry[1]} of the log its state "
            f"differed from {unlike}. It is reloading the state from the store"
        )
        logger.error("Answering nothing, because %s. See the runbook.", follower.divergence)
        self._diverged()
        self.divergences, self._must_reload, self._sound = self.divergences + 1, True, None

    async def _reload(self) -> None:
        await asyncio.sleep(min(2**self._reloads - 1, timeouts.LONGEST_UNREADABLE_S))
        await self._log_follower.reload()
        self._must_reload, self._reloads = False, self._reloads + 1
        self._due, self._digester = None, Digester()


def _verdict(digests: dict[int, int], me: int, replicas: int, has_reloaded: bool) -> Verdict:
    """From the digests of one entry, by replica.

    A majority is right. If they differ and there is none, all reload. If they still differ, each
    has a fresh reading of the log, so the lowest goes on, and its snapshot brings the others round.
    """
    counts = Counter(digests.values())
    if 2 * max(counts.values()) > replicas:
        return "confirmed" if 2 * counts[digests[me]] > replicas else "diverged"
    if len(counts) == 1:
        return "confirmed" if len(digests) > 1 else "unwitnessed"
    return "unwitnessed" if has_reloaded and me == min(digests) else "diverged"
