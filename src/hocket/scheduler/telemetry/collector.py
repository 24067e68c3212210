"""The telemetry of a relay or proxy: it passes on its agents' reports, and keeps jobs' tracks.

Two collectors keep each track, so one's restart loses nothing. When they change, the old ones hand
the track to the new, until those confirm it. A replica polls with the number of the last news that
it has taken. So a lost poll, and a restart at either end, need no care, and replicas set the pace.

It has no timer. Polls drive it, and its clock runs only while they come. So a pause or an outage
is blamed on no job.
"""

import math
import secrets
from bisect import bisect_right
from collections import defaultdict, deque
from collections.abc import Callable
from operator import itemgetter

from msgspec import msgpack

from hocket.model.relays import Parcel
from hocket.scheduler.telemetry import parcels
from hocket.scheduler.telemetry.inlet import Inlet
from hocket.scheduler.telemetry.mergers import Mergers
from hocket.scheduler.telemetry.other_traffic import OtherLoads
from hocket.scheduler.telemetry.parcels import AttemptId, Member, Merged, Part, Summary, ToCollector
from hocket.scheduler.telemetry.roster import Roster
from hocket.scheduler.telemetry.tracks import Track
from hocket.scheduler.timeouts import (
    ALL_HEARD_S,
    HAND_AGAIN_S,
    HEARTBEAT_S,
    TRACK_IDLE_S,
    TRACKS_LOOKED_AT_S,
)
from hocket.site.containment import contained

LEAST_LOOKED_AT = 100  # tracks, with each poll
ITEMS_A_PARCEL = 512
MOST_UNROUTED = 10_000  # reports that wait for the first roster


class Collector:
    def __init__(
        self,
        holder: int | None,
        relays: int,
        replicas: int,
        send: Callable[[Parcel], None],
        clock: Callable[[], float],
    ) -> None:
        """Without a holder, it keeps no tracks. That is so in all proxies of a replica but one."""
        self._me = None if holder is None else Member(holder, 1 + secrets.randbits(61))
        self._holder, self._send, self._clock = holder, send, clock
        self._roster, self._mergers = Roster(relays, replicas), Mergers()
        self._other = OtherLoads()
        self._tracks: dict[AttemptId, Track] = {}
        self._round = deque[Track]()  # the same, in the order in which to look at them
        self._news: list[tuple[int, Track]] = []  # by serial. A track's latest entry counts
        self._serial = self._told = 0  # the latest, and the latest that some replica was sent
        self._unsent = defaultdict[int, list[ToCollector]](list)
        self._unrouted = deque[tuple[str, ToCollector]](maxlen=MOST_UNROUTED)
        self._clock_s, self._polled_s = 0.0, -math.inf
        self._planner: tuple[int, int] | None = None
        self._planners = 0

    def inlet(self, server: int) -> Inlet:
        return Inlet(server, self._route)

    @contained("take in telemetry")
    def receive(self, parcel: Parcel) -> None:
        for item in parcels.TO_COLLECTOR.decode(parcel.data):
            self._take(item)

    def _take(self, item: ToCollector) -> None:
        match item:
            case Part():
                for merged in self._mergers.add(item):
                    if parcels.is_plausible(merged.measurement):
                        self._route(merged.measurement.job, merged)
            case Merged(one):
                track = self._track((one.job, one.attempt))
                if track.add(
                    item, self._clock_s, self._planners if self._is_first(track) else None
                ):
                    self._tell(track)
            case parcels.Used(job, attempt, node_rank, use):
                (track := self._track((job, attempt))).uses.note(node_rank, use, self._clock_s)
                if self._is_first(track) and track.uses.is_news():
                    self._tell(track)
            case parcels.Beside():
                self._other.note(item, self._clock_s)
            case parcels.Gone(job, attempt, node_ranks) if known := self._tracks.get(
                (job, attempt)
            ):
                known.uses.drop(node_ranks)
                self._tell(known)
            case parcels.Handed():
                self._adopt(item)
            case parcels.Adopted(by, job, attempt) if known := self._tracks.get((job, attempt)):
                known.owed = tuple(member for member in known.owed if member != by)
            case _:
                self._serve(item)

    def _serve(self, item: ToCollector) -> None:
        match item:
            case parcels.Poll():
                self._keep_time(item)
                self._answer(item)
                self._flush()
            case parcels.AskTraffic(replica) if self._me and self._clock_s >= ALL_HEARD_S:
                self._reply(replica, self._other.answer(item, self._me.holder, self._clock_s))
            case parcels.Ask(replica, question, job, attempt) if self._me:
                known = self._tracks.get((job, attempt)) or Track((job, attempt), ())
                samples = bytes(known.loops.samples) if known.loops else b""
                summary = known.summary(self._me.life, self._clock_s)
                self._reply(replica, parcels.Answer(question, summary, samples))

    def _adopt(self, handed: parcels.Handed) -> None:
        (track := self._track((handed.job, handed.attempt))).adopt(handed, self._clock_s)
        self._tell(track)  # the sender may have said something else meanwhile
        if self._me:
            self._put(handed.sender, parcels.Adopted(self._me, handed.job, handed.attempt))

    def _track(self, attempt: AttemptId) -> Track:
        if (track := self._tracks.get(attempt)) is None:
            keepers = self._roster.keepers(attempt[0])
            track = self._tracks[attempt] = Track(attempt, keepers * self._is_among(keepers))
            self._round.append(track)
        track.heard_s = self._clock_s
        return track

    def _is_first(self, track: Track) -> bool:
        return bool(track.keepers) and track.keepers[0] == self._me

    def _route(self, key: str, item: ToCollector) -> None:
        """The key is that of a job, or of a server."""
        if not (keepers := self._roster.keepers(key)):
            self._unrouted.append((key, item))
        for member in keepers[:1] if isinstance(item, Part) else keepers:
            self._put(member, item)

    def _put(self, member: Member, item: ToCollector) -> None:
        if member.holder == self._holder:
            self._take(item)
            return
        (items := self._unsent[member.holder]).append(item)
        if len(items) >= ITEMS_A_PARCEL:
            self._send(Parcel(member.holder, msgpack.encode(self._unsent.pop(member.holder))))

    def _flush(self) -> None:
        while self._unsent:
            holder, items = self._unsent.popitem()
            self._send(Parcel(holder, msgpack.encode(items)))

    def _keep_time(self, poll: parcels.Poll) -> None:
        now_s = self._clock()
        step_s, self._polled_s = min(2 * HEARTBEAT_S, now_s - self._polled_s), now_s
        self._clock_s += step_s
        self._roster.note(poll.live, self._clock_s)
        self._mergers.forget_idle(self._clock_s)
        if poll.planner and poll.planner != self._planner:
            self._planner, self._planners = poll.planner, self._planners + 1
        while self._roster and self._unrouted:
            self._route(*self._unrouted.popleft())
        due = max(LEAST_LOOKED_AT, math.ceil(len(self._round) * step_s / TRACKS_LOOKED_AT_S))
        for _ in range(min(due, len(self._round)) if self._roster else 0):
            if self._is_kept(track := self._round.popleft()):
                self._round.append(track)
            else:
                del self._tracks[track.attempt]
                track.serial = 0

    def _is_kept(self, track: Track) -> bool:
        """Nobody says when a job ends, but one that runs goes on telling its use."""
        is_news, keepers = track.expire(self._clock_s), self._roster.keepers(track.attempt[0])
        if keepers != track.keepers:
            is_news = is_news or not self._is_first(track)
            self._change_keepers(track, keepers)
        if track.owed and self._me and self._clock_s > track.handed_s + HAND_AGAIN_S:
            track.handed_s, handed = self._clock_s, track.handed(self._me, self._clock_s)
            for member in track.owed:
                self._put(member, handed)
        if is_news:
            self._tell(track)
        is_idle = self._clock_s > track.heard_s + TRACK_IDLE_S and not track.is_looping
        return not is_idle and (bool(track.owed) or self._is_among(keepers))

    def _change_keepers(self, track: Track, keepers: tuple[Member, ...]) -> None:
        """A collector that keeps it no longer hands it to both, since it may know more."""
        had_it = set(track.keepers).difference(track.owed) if self._is_among(keepers) else ()
        others = (member for member in keepers if member.holder != self._holder)
        track.owed = tuple(member for member in others if member not in had_it)
        track.keepers, track.handed_s = keepers, -math.inf

    def _is_among(self, members: tuple[Member, ...]) -> bool:
        """The replicas may still name this collector's earlier life."""
        return self._me in members or any(member.holder == self._holder for member in members)

    def _tell(self, track: Track) -> None:
        if not self._is_first(track):
            return
        self._serial = track.serial = self._serial + 1
        self._news.append((track.serial, track))
        if len(self._news) > 2 * len(self._tracks) + LEAST_LOOKED_AT:
            self._news = [entry for entry in self._news if entry[0] == entry[1].serial]

    def _answer(self, poll: parcels.Poll) -> None:
        if not self._me:
            return
        after = poll.after if poll.life == self._me.life else 0
        upto, summaries = after, list[Summary]()
        for place in range(bisect_right(self._news, after, key=itemgetter(0)), len(self._news)):
            if len(summaries) >= poll.most:
                break
            upto, track = self._news[place]
            if upto == track.serial and self._is_first(track):
                summaries.append(summary := track.summary(self._me.life, self._clock_s))
                track.told(summary, is_again=upto <= self._told)
        self._told = max(self._told, upto)
        self._reply(poll.replica, parcels.News(self._me, after, upto, summaries))

    def _reply(self, replica: int, item: parcels.ToReplica) -> None:
        self._send(Parcel(replica, msgpack.encode(item), for_replica=True))
