"""Checks the cables above this server's rack and pod, for queues and losses.

A check sends rounds of probes, one across each cable, that die at its upper end. One that comes
back later than the round's quickest has waited in a queue. The scheduler knows what all jobs send
there, so it says whether that is a fault: see `scheduler.telemetry.links`.

A switch may limit its answers, or give none. So a probe that goes unanswered is followed by one
that dies a hop further on, and a check counts only if some cable's switch answers reliably.

Only a job's first and last server in each rack check: when it starts, when it sends less than it
did, and otherwise rarely. Losses count as a fault of the job's own hardware only while it is slow.
"""

import asyncio
import math
import random
import socket
import time
from collections.abc import Mapping, Sequence
from functools import partial
from itertools import count, groupby
from typing import NamedTuple, NoReturn

from hocket.agent.network.meter import Meter
from hocket.agent.network.packets import Ends
from hocket.agent.network.probes import PROBES_A_SECOND, SPINE_HOP, any_ends
from hocket.agent.network.switches import CORE_HOP, Switches
from hocket.model.detours import CHECK_S, LEAST_LOST, MOST_SIGHTINGS, Sighting
from hocket.model.messages import Gap, Launch, LinksChecked, Peer

ROUNDS, SURVEY_ROUNDS = 50, 12  # a survey of many cables picks the few that are then checked
FEW = round(PROBES_A_SECOND * CHECK_S / ROUNDS)
MOST_CORES = 16
QUEUED_S, FOLLOW_UP_S, LOST_S = 0.002, 0.1, 2.0
RELIABLE = 0.9  # of the probes, answered
LOST_IN_A_ROW = 3  # a full queue, or a switch that limits its answers, loses them singly
LEAST_BLOCKED = 0.25
DEVIATIONS = 1.5  # by which a share is lowered, for the chance in so few probes
SLOWED = 0.8  # of its best rate since the last check
IN_A_ROW = 4  # checks, while they show something
FIRST_PAUSE_S, LONGEST_PAUSE_S = 10.0, 240.0  # so that a finding is renewed before it lapses
LOOK_S = 2.0

_PORTS = range(49_152, 65_536)


class _Cable(NamedTuple):
    upper: int
    is_core: bool


# In one round. Infinite where the probe was lost, and None where the switch only did not answer.
RoundTrips = Mapping[_Cable, float | None]


def is_checker(launch: Launch) -> bool:
    here = launch.peers[launch.node_rank]
    beside = [peer for peer in launch.peers if peer.rack == here.rack]
    return len(beside) < len(launch.peers) and here in (beside[0], beside[-1])


def sightings(rounds: Sequence[RoundTrips], spines: int) -> tuple[Sighting, ...]:
    """A core's cable lies behind a spine's, and is not blamed for what that one shows."""
    answers = (sum(each[c] not in (None, math.inf) for each in rounds) for c in rounds[-1])
    if max(answers) < RELIABLE * len(rounds):
        return ()
    found = []
    for cable in rounds[-1]:
        late = _late(rounds, cable)
        share = sum(late) / len(late)
        blocked = max(0.0, share - DEVIATIONS * math.sqrt(share * (1 - share) / len(late)))
        runs = groupby(each[cable] == math.inf for each in rounds if _quickest(each) < math.inf)
        lengths = (len(list(run)) for is_lost, run in runs if is_lost)
        lost = sum(length for length in lengths if length >= LOST_IN_A_ROW) / len(rounds)
        if blocked >= LEAST_BLOCKED or lost >= LEAST_LOST:
            found.append(Sighting(*cable, round(max(blocked, lost), 3), round(lost, 3)))
    near = {each.upper for each in found if not each.is_core}
    own = (each for each in found if not (each.is_core and each.upper % spines in near))
    return tuple(own)[:MOST_SIGHTINGS]


def _late(rounds: Sequence[RoundTrips], cable: _Cable) -> list[bool]:
    return [(each[cable] or 0.0) > _quickest(each) + QUEUED_S for each in rounds]


def _quickest(times: RoundTrips) -> float:
    return min((each for each in times.values() if each is not None), default=math.inf)


class LinkChecks:
    def __init__(
        self, launch: Launch, peers: Mapping[bytes, Peer], switches: Switches, meter: Meter
    ) -> None:
        self.unsent: LinksChecked | None = None
        self._numbers = count(random.getrandbits(32))
        self._launch, self._peers, self._switches, self._meter = launch, peers, switches, meter
        here = launch.peers[launch.node_rank]
        self._far = [address for address, peer in peers.items() if peer.rack != here.rack]
        self._beyond = {peer.server: to for to, peer in peers.items() if peer.pod != here.pod}
        self._across: dict[_Cable, Ends] = {}  # a flow that crosses each
        self._most_bytes_a_second = 0.0
        self._lossy_s = 0.0  # the date of the first check in a row that had losses; 0: none

    def losses(self) -> Gap | None:
        return Gap(None, self._lossy_s, time.time()) if self._lossy_s else None

    async def run(self) -> NoReturn:
        await asyncio.sleep(FIRST_PAUSE_S)
        pause_s = FIRST_PAUSE_S
        while True:
            was_idle = not self._meter.bytes_a_second
            for _ in range(IN_A_ROW):
                began_s = time.time()
                checked = LinksChecked(next(self._numbers), await self._check())
                is_lossy = self._note_rate() and any(each.lost for each in checked.sightings)
                self._lossy_s = (self._lossy_s or began_s) if is_lossy else 0.0
                if not checked.sightings:
                    break
                self.unsent = checked
            waited_s = await self._wait(pause_s, was_idle)
            is_restless = waited_s < 2 * pause_s  # as a job with long loops always is
            pause_s = min(2 * pause_s, LONGEST_PAUSE_S / 2) if is_restless else FIRST_PAUSE_S

    def _note_rate(self) -> bool:
        """Whether the job sends less than it has, or has never sent."""
        now = self._meter.bytes_a_second
        self._most_bytes_a_second = max(self._most_bytes_a_second, now)
        if not (is_slow := now <= SLOWED * self._most_bytes_a_second):
            self._lossy_s = 0.0
        return is_slow

    async def _wait(self, least_s: float, was_idle: bool) -> float:
        """Until the next check is due. Returns how long that was."""
        began_s, best = time.monotonic(), self._meter.bytes_a_second
        while (waited_s := time.monotonic() - began_s) < LONGEST_PAUSE_S:
            self._note_rate()
            best = max(best, now := self._meter.bytes_a_second)
            if waited_s >= least_s and (now < SLOWED * best or (was_idle and best)):
                break
            await asyncio.sleep(LOOK_S)
        return waited_s

    async def _check(self) -> tuple[Sighting, ...]:
        if not await self._switches.learn(self._launch, self._peers):
            return ()
        await self._find_spines()
        await self._find_cores()
        cables = list(self._across)
        if len(cables) > FEW and (survey := await self._probe(cables, SURVEY_ROUNDS)):
            *worst, best = sorted(survey[-1], key=lambda cable: -sum(_late(survey, cable)))
            cables = [*worst[: FEW - 1], best]
        rounds = await self._probe(cables, ROUNDS) if len(cables) > 1 else []
        return sightings(rounds, self._launch.spines) if rounds else ()

    async def _probe(self, cables: Sequence[_Cable], times: int) -> list[RoundTrips]:
        """Leaves out cables from which the routers have taken the flow. Empty if that is all."""
        rounds, every_s = [], max(CHECK_S / ROUNDS, len(cables) / PROBES_A_SECOND)
        flows = {cable: self._across[cable] for cable in cables}
        async with asyncio.TaskGroup() as group:
            for _ in range(times):
                if not self._switches.prober.has_plenty:
                    return []
                order = random.sample(cables, len(cables))
                rounds.append({c: group.create_task(self._time(c, flows[c])) for c in order})
                await asyncio.sleep(every_s * random.uniform(0.5, 1.5))
        kept = [cable for cable in cables if cable in self._across]
        return [{cable: each[cable].result() for cable in kept} for each in rounds] if kept else []

    async def _time(self, cable: _Cable, ends: Ends) -> float | None:
        switches, hop = self._switches, CORE_HOP if cable.is_core else SPINE_HOP
        probe = partial(switches.prober.probe, socket.IPPROTO_UDP, ends, within_s=LOST_S)
        async with asyncio.TaskGroup() as group:
            first = group.create_task(probe(hop))
            await asyncio.wait([first], timeout=FOLLOW_UP_S)
            beyond = None if first.done() else await probe(hop + 1)
        if (answer := first.result()) is None:
            return None if beyond else math.inf
        if answer.address != switches.address_of(*cable):
            self._across.pop(cable, None)
        return answer.round_trip_s

    async def _find_spines(self) -> None:
        """Flows that nobody answers are taken to cross the cable of a spine that never does."""
        switches, unanswered = self._switches, []
        missing = {_Cable(spine, False) for spine in range(self._launch.spines)} - set(self._across)
        for _ in range(5):
            if not (missing and switches.prober.has_plenty):
                return
            far = switches.unpinned or self._far
            flows = [any_ends(random.choice(far)) for _ in range(2 * self._launch.spines)]
            probes = (switches.prober.probe(socket.IPPROTO_UDP, e, within_s=LOST_S) for e in flows)
            for ends, answer in zip(flows, await asyncio.gather(*probes), strict=True):
                if answer is None:
                    unanswered.append(ends)
                elif (
                    not answer.arrived and (spine := switches.spine_at(answer.address)) is not None
                ):
                    self._across[_Cable(spine, False)] = ends
            missing -= set(self._across)
        if len(unanswered) >= 3 * len(missing):
            self._across.update(zip(sorted(missing), unanswered, strict=False))

    async def _find_cores(self) -> None:
        """All where they are few, and otherwise those that this server's own flows take."""
        launch, own = self._launch, self._meter.outflows
        flows = zip(own.destinations, own.spines, strict=True) if own else ()
        cores = [core for server, core in flows if server in self._beyond and core >= 0]
        cores += (n for pin in launch.plan.pins if pin.source in self._beyond for n in pin.spines)
        if launch.core_switches <= MOST_CORES:
            cores = list(range(launch.core_switches))
        for core in list(dict.fromkeys(cores))[:MOST_CORES] if self._beyond else ():
            if _Cable(core, True) not in self._across and self._switches.prober.has_plenty:
                ends = any_ends(random.choice(list(self._beyond.values())))
                ports = random.sample(_PORTS, len(_PORTS) // 4)
                if port := await self._switches.port_for(core, socket.IPPROTO_UDP, ends, ports):
                    self._across[_Cable(core, True)] = ends._replace(source_port=port)
