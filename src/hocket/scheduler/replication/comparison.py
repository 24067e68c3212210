"""Comparing the replicas' states, so that one that has diverged is noticed and reloaded.

Every replica digests its state at the same entries, one in each `COMPARE_S` of the log's time, or
at the last entry if the log stands still. Its greetings carry the digests. See `_verdict` for who
is right. The leader's digest counts like any other. Less often, each also checks by itself that no
record has changed in place, and that its indexes are those that its records give.

A replica that has diverged answers nobody and does not lead. It reads the state again from the
store, and serves again once a comparison *confirms* its state.

A snapshot is made only of a confirmed state, since every replica that starts later depends on it.
A replica that has no witness replays the store into a second state, which takes as long and as much
memory as a start. So it does that only if it is alone, if digests differ, or if the log is long.
"""

import asyncio
import logging
import math
from collections import Counter, deque
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from typing import Literal, NamedTuple

from msgspec import MsgspecError

from hocket.scheduler import timeouts
from hocket.scheduler.core import backlog
from hocket.scheduler.core.state.digest import Digester
from hocket.scheduler.core.state.index_check import IndexCheck
from hocket.scheduler.core.state.snapshot import Checksum, Image
from hocket.scheduler.core.state.state import Changes
from hocket.scheduler.replication.log_follower import LogFollower, Tail
from hocket.scheduler.replication.peers import Peers
from hocket.scheduler.replication.rush import Rush
from hocket.scheduler.timeouts import now_s
from hocket.scheduler.turns import next_slice

logger = logging.getLogger(__name__)

DIGESTS_KEPT = 16
SAMPLES_KEPT = 6  # while this replica or the others are behind with their digests
UNREADABLE = 0  # stands for the digest of a state that cannot be read back
HURRY = 4  # times the usual pace, for a digest that is late
MOST_STEPS_A_TURN = 50  # of the event loop

Pace = Literal[
    "even",  # however long the loop's turns are, by taking more steps in each; not in a rush
    "timely",  # even in a rush, and faster once the next is due, unless a wide owner waits
    "spare",  # in the thread's spare time: for a first digest, unless a snapshot waits for it
]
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
    applied: Tail  # all of the log that this process had applied by then


class Sound(NamedTuple):
    """A sample against which no comparison has spoken."""

    sample: Sample
    digest: int
    checksum: int
    verdict: Verdict


class Comparison:
    def __init__(
        self, log_follower: LogFollower, peers: Peers, diverged: Callable[[], None], rush: Rush
    ) -> None:
        self.rush = rush
        self._diverged = diverged
        self.divergences = 0
        self._log_follower = log_follower
        self._peers = peers
        self._period = 0  # of the last entry
        self._due = deque[Sample](maxlen=SAMPLES_KEPT)
        self._wake = asyncio.Event()
        self._digester = Digester()
        self._sound: Sound | None = None  # the latest
        self._passed_over = deque[Sound](
            maxlen=SAMPLES_KEPT
        )  # earlier ones, while it is unwitnessed
        self._last_misindexed = 0  # a position; a replay up to it may go wrong in the same way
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
            self._due.append(self._sample())
            self._wake.set()

    async def run(self) -> None:
        await self._log_follower.barrier()
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._keep_rehashing())
            await self._keep_comparing()

    async def _keep_rehashing(self) -> None:
        """So that a record which was changed in place, as by bad memory, or a wrong index shows.

        That takes many seconds, so it goes on beside the digests that are due. It makes way for a
        rush, but not for ever.
        """
        began_s = now_s()
        while True:
            await asyncio.sleep(timeouts.ELECTION_S)
            rest_s = (
                timeouts.REHASH_A_RECORD_S * len(self._sound.sample.image) if self._sound else 0
            )
            if self._sound and now_s() - began_s > max(rest_s, timeouts.COMPARE_S):
                began_s = now_s()
                with self.checking(self._sound) as checksum:
                    await self._pace(self._sound.sample.image.parts(checksum), "even")
                await self._check_indexes()

    @contextmanager
    def checking(self, sound: Sound) -> Iterator[Checksum]:
        """Add all of the image to this. Digests miss a record that was changed in place."""
        divergences, checksum = self.divergences, Checksum()
        with suppress(MsgspecError):
            yield checksum
        if checksum.total != sound.checksum and divergences == self.divergences:
            self._diverge(sound.sample.image, "what it had been")

    async def _check_indexes(self) -> None:
        follower, divergences = self._log_follower, self.divergences
        if follower.divergence:
            return
        check = IndexCheck(follower.state)
        try:
            await self._pace(check.steps(), "even")
        except Exception:  # a record is wrong, which is for the digests to judge
            logger.exception("The state's indexes could not be checked.")
        if check.wrong and divergences == self.divergences:
            self._last_misindexed = check.image.entry[1]
            self._diverge(check.image, f"its own index {check.wrong}")

    async def _keep_comparing(self) -> None:
        digest, began_s = None, now_s()
        while True:
            sample, was_readable = await self._next_sample(), digest != UNREADABLE
            if digest is None:
                await timeouts.until(lambda: not self._puts_off_the_first(began_s), math.inf)
                sample = await self._next_sample() if self._due else sample
            try:
                await self._pace(self._digester.take(sample.image), "timely" if digest else "spare")
                digest, checksum = self._digester.digest(), self._digester.checksum()
            except MsgspecError:
                logger.exception("Writing no snapshot, because this state could not be read back.")
                digest = UNREADABLE
            if digest == UNREADABLE and was_readable:  # a reload shows whether the log is at fault
                self._diverge(sample.image, "any that can be stored")
                await self._reload()
                continue
            if self._must_reload:  # its digest could only unsettle a sound replica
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
                    self._note_sound(Sound(sample, digest, checksum, verdict))
                if self._log_follower.divergence:
                    logger.warning("Answering again, with the state that was reloaded.")
                    self._log_follower.divergence = ""

    def _puts_off_the_first(self, began_s: float) -> bool:
        """While most records are about to change. But no snapshot is written before a digest."""
        is_busy = self.rush.is_on or self._log_follower.state.ledger.roll_due_after is not None
        briefly_s, longest_s = timeouts.RUSH_AWAITED_BRIEFLY_S, timeouts.RUSH_AWAITED_S
        return is_busy and now_s() < began_s + (briefly_s if self._is_far_behind() else longest_s)

    def _is_far_behind(self) -> bool:
        return self._log_follower.tail.replay_s >= timeouts.FAR_TOO_LONG_S

    async def confirmed(self, can_wait: bool) -> Sound | None:
        """The latest state that is fit for a snapshot, which perhaps `can_wait` for a witness."""
        upgraded_at = self._log_follower.upgraded_at
        if self._sound_entry[1] <= upgraded_at or not (sound := self._sound):
            return None
        if self._is_witnessed(sound):
            return sound
        is_disputed = len(self._peers.digests_of(self._sound_entry)) > 1
        if can_wait and self._expects_a_witness() and not is_disputed:
            later = (each for each in self._passed_over if each.sample.image.entry[1] > upgraded_at)
            return next(filter(self._is_witnessed, later), None)
        return sound if await self._agrees_with_the_log(sound) else None

    def _is_witnessed(self, sound: Sound) -> bool:
        """The others may have digested its entry since."""
        digests = list(self._peers.digests_of(sound.sample.image.entry).values())
        return sound.verdict == "confirmed" or (len(digests) > 1 and set(digests) == {sound.digest})

    async def _agrees_with_the_log(self, sound: Sound) -> bool:
        entry = sound.sample.image.entry
        replayed = await self._log_follower.replay(until=entry[1])
        if not replayed or (image := Image(replayed)).entry != entry:
            return False
        await self._pace((digester := Digester()).take(image), "timely")
        if digester.digest() != sound.digest:
            self._diverge(sound.sample.image, "what the log makes of it")
            return False
        if self._sound is sound:
            self._sound = sound._replace(verdict="confirmed")
        return True

    def _note_sound(self, sound: Sound) -> None:
        if sound.verdict == "confirmed" or not self._expects_a_witness():
            self._passed_over.clear()
        elif self._sound:
            self._passed_over.appendleft(self._sound)
        self._sound = sound

    def _expects_a_witness(self) -> bool:
        """After a stall of its own, a replica has heard none of the others for a moment."""
        peers = self._peers
        is_reached = any(map(peers.reaches, peers.others))
        return is_reached or peers.lost_one_within(timeouts.DIGESTS_AWAITED_S)

    @property
    def _sound_entry(self) -> tuple[int, int]:
        return self._sound.sample.image.entry if self._sound else (0, 0)

    def wants_a_snapshot(self) -> bool:
        """Whether another replica differs or an index was wrong, which a snapshot would mend."""
        entry = self._sound_entry
        is_disputed = len(set(self._peers.digests_of(entry).values())) > 1
        saved = self._log_follower.snapshot.position
        return (is_disputed or self._last_misindexed > saved) and entry[1] > saved

    def _sample(self) -> Sample:
        return Sample(Image(self._log_follower.state), self._log_follower.applied)

    async def _next_sample(self) -> Sample:
        """The latest that another has digested, so that busy replicas meet. Or else the latest."""
        follower = self._log_follower
        while not self._due:
            await timeouts.wait(self._wake, timeouts.ELECTION_S)
            is_judged = self._sound and self._sound_entry[1] == follower.position
            if now_s() - follower.applied_s > timeouts.ELECTION_S and not is_judged:
                self._due.append(self._sample())
        witnessed = [each for each in self._due if self._peers.digests_of(each.image.entry)]
        sample = witnessed[-1] if witnessed else self._due[-1]
        while self._due.popleft() is not sample:
            pass
        return sample

    async def _pace(self, work: Iterator[object], pace: Pace) -> None:
        steps, follower = 1.0, self._log_follower
        latest_s = now_s() + timeouts.RUSH_AWAITED_S / 2  # a check has two parts
        ends_s = math.inf  # of this slice, by the thread's time
        for _ in work:
            if follower.divergence:  # it then serves nobody
                await asyncio.sleep(0)
            elif (steps := steps - 1) < 1 or follower.thread_s() > ends_s:
                if pace == "even":
                    await timeouts.until(lambda: not self.rush.is_on, latest_s - now_s())
                rested_s = now_s()
                await asyncio.sleep(timeouts.DIGEST_STEP_EVERY_S)
                await next_slice()
                earned = (now_s() - rested_s) / timeouts.DIGEST_STEP_EVERY_S
                if pace == "spare" and self._is_far_behind():
                    steps = (
                        MOST_STEPS_A_TURN if earned < 2 else HURRY * min(MOST_STEPS_A_TURN, earned)
                    )
                elif pace == "spare":
                    steps = HURRY if earned < 2 else 1
                else:
                    is_late = pace != "even" and self._due
                    hurries = is_late and not backlog.serves_a_wide_start(follower.state)
                    steps = min(MOST_STEPS_A_TURN, earned * (HURRY if hurries else 1))
                    ends_s = follower.thread_s() + timeouts.DIGEST_SLICE_S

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
        self._passed_over.clear()

    async def _reload(self) -> None:
        await asyncio.sleep(min(2**self._reloads - 1, timeouts.LONGEST_UNREADABLE_S))
        await self._log_follower.reload()
        self._must_reload, self._reloads = False, self._reloads + 1
        self._due.clear()
        self._digester = Digester()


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
