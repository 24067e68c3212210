"""Tells a bad link from a busy one, and finds the jobs that it hinders.

A sound link has a queue only while it sends at its full rate. So the share of the time in which
probes wait there is at most the share of its capacity that jobs use. A link on which they wait much
more than that is slow, and the ratio gives its rate. `agent.network.link_checks` sends the probes.

Other traffic, as when a checkpoint is written, counts as use of every link above its server. What
no agent counts can still be told by its queue, which outlasts the jobs' bursts. So does that of a
switch that is slow to answer.
"""

import math
from collections import deque
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from hocket.model.detours import CHECK_S, LEAST_LOST, Sighting, links_of
from hocket.model.messages import LinksChecked
from hocket.model.topology import UP, Link
from hocket.scheduler.core.attempts import bad_links, detours
from hocket.scheduler.core.state.commands import Command, LeaveLinks, LinkFound
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.state import Changes, State
from hocket.scheduler.replication.log_follower import LogFollower
from hocket.scheduler.telemetry.crossings import Crossings
from hocket.scheduler.telemetry.flows import MeasuredFlows
from hocket.scheduler.telemetry.loops import LoopTelemetry
from hocket.scheduler.telemetry.other_traffic import Inquiry
from hocket.scheduler.telemetry.polling import Collectors
from hocket.scheduler.telemetry.slow_bursts import SlowBursts

SLOW = 0.6  # a link's use, over the time in which it is blocked
LEAST_USE = 0.002  # on an idle link, late answers come from the switch's own processor
# A job's burst is the shortest that any of its servers has, so a queue of its own lasts longer.
TIMES_BURSTS, BEYOND_BURSTS = 1.5, 0.1
LOSSY_RATE = 0.01  # of its own, for which a link that drops packets is planned
DEAD = 0.9  # of the time lost. No job could save across it, so a move must wait for a hang
LEAST_HARM = 0.2  # of its burst, that a job needs the link for; others may share it
TRICKLE = 0.02  # of what a server sends
CONFIRMED_WITHIN_S = 120.0
NEW_S = 60.0  # by then a job that sends has been seen to
RESTARTED_S = 180.0  # likewise, after this replica has started, perhaps with the job's agents
FRESH_S = 20.0  # for which a job's crossings are not worked out again
LOOK_S, SCAN_S = 4.0, 60.0  # at the jobs near a bad link, and for such jobs among all
CHECKS_A_SWEEP, MOST_WAITING = 50, 1000


class _Suspicion(NamedTuple):
    server: int
    cable: Link


class LinkWatch:
    """Its times are uptimes."""

    def __init__(
        self,
        log_follower: LogFollower,
        collectors: Collectors,
        flows: MeasuredFlows,
        loops: LoopTelemetry,
    ) -> None:
        self.hindering, self._collectors = loops.hindering, collectors
        self._log_follower, self._flows, self._loops = log_follower, flows, loops
        self._checks = deque[tuple[int, LinksChecked]](maxlen=MOST_WAITING)
        self._inquired: list[tuple[int, LinksChecked]] = []  # at the last sweep
        self._other = Inquiry(0, ())  # into the other traffic below their cables
        self._suspected: dict[_Suspicion, tuple[int, float]] = {}  # in which check, and when
        self._crossings: dict[str, tuple[float, Crossings]] = {}  # by job
        self._slow_bursts = SlowBursts(loops, self._jobs_below)
        self._bad: dict[Link, float] = {}
        self._near: dict[str, tuple[Link, ...]] = {}  # by job, the detours that it would get now
        self._looked_s = self._scanned_s = -math.inf
        self._began_s = math.inf
        self._racks: tuple[tuple[int, ...], Sequence[Sequence[int]]] = (), ()

    @property
    def _state(self) -> State:
        return self._log_follower.state

    def from_agent(self, server: int, check: LinksChecked) -> None:
        self._checks.append((server, check))

    def changed(self, changes: Changes | None) -> None:
        for job in changes.ended if changes else [*self._crossings, *self._near]:
            for by_job in self._crossings, self._near, self.hindering:
                by_job.pop(job, None)
        if changes is None:
            self._scanned_s = -math.inf
        self._slow_bursts.changed(self._state, changes)

    def sweep(self, is_leader: bool) -> list[Command]:
        """What to propose. Each replica judges its own agents' checks."""
        now_s, commands = self._state.ledger.uptime_s, list[Command]()
        self._began_s = min(self._began_s, now_s) if self._state.servers else math.inf
        for server, check in self._inquired if self._other.is_answered else ():
            commands += self._judge(server, check)
        self._inquire()
        if abs(now_s - self._looked_s) >= LOOK_S:
            self._looked_s, since_s = now_s, now_s - CONFIRMED_WITHIN_S
            self._suspected = {key: at for key, at in self._suspected.items() if at[1] > since_s}
            self._look()
            commands += self._departures() if is_leader else ()
        redraws = list(self._slow_bursts.look(self._state))  # followers keep the records too
        return list(dict.fromkeys(commands + redraws if is_leader else commands))

    def _inquire(self) -> None:
        count = min(CHECKS_A_SWEEP, len(self._checks))
        self._inquired = checks = [self._checks.popleft() for _ in range(count)]
        cables = (self._cable(server, seen) for server, it in checks for seen in it.sightings)
        places = {cable._replace(upper=0) for cable in cables}
        if servers := {number for place in places for number in self._servers_below(place)}:
            self._other = self._collectors.inquire(list(servers))

    def _cable(self, server: int, seen: Sighting) -> Link:
        rack, pod = self._state.ledger.cluster.place_of(server)
        return Link(pod if seen.is_core else rack, seen.upper, UP, seen.is_core)

    def _judge(self, server: int, check: LinksChecked) -> Iterator[LinkFound]:
        """It takes two checks in a row."""
        state = self._state
        for seen in check.sightings:
            key = _Suspicion(server, self._cable(server, seen))
            if found := self._fault(key.cable, seen):
                before, _ = self._suspected.get(key, (None, 0.0))
                self._suspected[key] = check.number, state.ledger.uptime_s
                if before == check.number - 1 and bad_links.is_news(state, found):
                    yield found

    def _fault(self, cable: Link, seen: Sighting) -> LinkFound | None:
        ledger = self._state.ledger
        links = links_of(ledger.cluster.topology, cable)
        rates = [ledger.link_gbps.get(link, ledger.cluster.link_gbps[link]) for link in links]
        if not (rates and all(rates) and seen.blocked):
            return None
        others = self._other.gbps(self._servers_below(cable))
        other_use = sum(load / rate for load, rate in zip(others, rates, strict=False))
        # A full queue drops no greater share of the packets than other traffic has of the load.
        if seen.lost >= max(LEAST_LOST, other_use / (SLOW + other_use)):
            return LinkFound(cable, LOSSY_RATE * min(rates), seen.lost)
        jobs = ((job, self._most_gbps(job, cable)) for job in self._jobs_below(cable))
        loads = [(job, each_way) for job, each_way in jobs if any(each_way)]
        both_ways = [sum(each_way[way] for _, each_way in loads) for way in range(len(links))]
        uses = [load / rate for load, rate in zip(both_ways, rates, strict=True)]
        use = sum(uses)
        if len(loads) == 1:  # it may well send both ways at once
            use = max(*uses, min(use, self._least_burst_share(loads[0][0])))
        if not LEAST_USE <= use < SLOW * seen.blocked - other_use:
            return None
        in_bursts = sum(self._burst_share(job) for job, _ in loads)
        if seen.blocked > TIMES_BURSTS * in_bursts + BEYOND_BURSTS:
            return None
        return LinkFound(cable, float(f"{max(both_ways) / seen.blocked:.2g}"), 0.0)

    def _burst_share(self, job: Job) -> float:
        track = self._loops.tracks.get(job.id)
        return track.latest.report.burst_ms / track.latest.report.loop_ms if track else 0.0

    def _least_burst_share(self, job: Job) -> float:
        """The share of the time that its bursts would take, if they were as fast as they were."""
        slowed_ms, track = self._loops.slowed_bursts_ms(job.id), self._loops.tracks.get(job.id)
        if not (slowed_ms and track):
            return math.inf
        return slowed_ms[1] * (1 / track.latest.report.loop_ms + 1 / (1000 * CHECK_S))

    def _servers_below(self, cable: Link) -> Iterator[int]:
        cluster = self._state.ledger.cluster
        if self._racks[0] is not cluster.rack_of:
            self._racks = cluster.rack_of, cluster.servers_by_rack()
        racks = [cable.lower]
        if cable.is_core:
            racks = [rack for rack, pod in enumerate(cluster.pod_of) if pod == cable.lower]
        return (number for rack in racks for number in self._racks[1][rack])

    def _jobs_below(self, cable: Link) -> list[Job]:
        state = self._state
        servers = (state.servers[number] for number in self._servers_below(cable))
        jobs = {task.job for server in servers for task in server.tasks}
        return [job for name in sorted(jobs) if (job := state.jobs[name]).latest.width > 1]

    def _most_gbps(self, job: Job, cable: Link) -> list[float]:
        """Each way, as a mean over one check."""
        crossings, track = self._crossings_of(job), self._loops.tracks.get(job.id)
        sent, report = crossings.mean_sent, track and track.latest.report
        if track and report and report.sent_bytes:  # this is recent, while `sent` is a long mean
            loop_bytes = max(report.sent_bytes, sent * track.summary.shortest_loop_ms / 1000)
            sent = 1000 * loop_bytes / report.loop_ms
        if report:
            sent *= 1 + report.loop_ms / 1000 / CHECK_S  # a check may meet one more burst
        fastest_gbps = self._state.ledger.cluster.pool(job.spec.pool).server_gbps
        gbps = sent * 8e-9 or fastest_gbps * bool(track or self._may_send_unseen(job))
        return [gbps * share for share in crossings.most_on(cable)]

    def _may_send_unseen(self, job: Job) -> bool:
        state = self._state
        known_from_s = max(job.latest.placed_uptime_s + NEW_S, self._began_s + RESTARTED_S)
        is_away = not state.silent.isdisjoint(job.placement.servers)
        return is_away or state.ledger.uptime_s < known_from_s

    def _crossings_of(self, job: Job) -> Crossings:
        ledger, known = self._state.ledger, self._crossings.get(job.id)
        if not known or ledger.uptime_s - known[0] >= FRESH_S * min(1, job.latest.width / 100):
            crossings = Crossings(ledger.cluster, job.latest.peers, self._flows.of(job.id))
            known = self._crossings[job.id] = ledger.uptime_s, crossings
        return known[1]

    def _look(self) -> None:
        state, before, bad = self._state, self._bad, detours.bad_cables(self._state)
        self._bad = bad.gbps
        has_changed = self._bad.keys() != before.keys() or self._scanned_s == -math.inf
        if has_changed or abs(self._looked_s - self._scanned_s) >= SCAN_S:
            self._scanned_s = self._looked_s
            jobs = {job.id: job for one, *_ in bad.above.values() for job in self._jobs_below(one)}
            if state.ledger.cluster.routing == "pinned":  # some detours may no longer be needed
                some = state.placed() if has_changed else map(state.jobs.__getitem__, self._near)
                jobs |= {job.id: job for job in some if job.latest.detours}
            self._near = {name: detours.of(state, job.latest.peers) for name, job in jobs.items()}
        self.hindering.clear()
        for name, near in self._near.items():
            if cables := tuple(c for c in near if self._hinders(c, state.jobs[name])):
                self.hindering[name] = cables

    def _hinders(self, cable: Link, job: Job) -> bool:
        crossings, track = self._crossings_of(job), self._loops.tracks.get(job.id)
        is_steered = self._state.ledger.cluster.routing in ("probed", "pinned")
        if is_steered and cable in job.latest.detours and crossings.seen_on(cable) < TRICKLE:
            return False
        has_slowed = job.is_hung or self._loops.slowed_bursts_ms(job.id) is not None
        if not (gbps := self._bad[cable]):  # the routers may have taken its flows elsewhere
            return has_slowed and any(crossings.most_on(cable))
        if has_slowed or not track:  # even its acknowledgements alone can do that
            return has_slowed
        report = track.latest.report
        loop_bytes = report.sent_bytes or crossings.mean_sent * report.loop_ms / 1000
        return (
            max(crossings.most_on(cable)) * loop_bytes * 8e-6 / gbps > LEAST_HARM * report.burst_ms
        )

    def _departures(self) -> Iterator[LeaveLinks]:
        state = self._state
        if state.ledger.cluster.routing == "pinned":
            for name, near in self._near.items():
                if near != state.jobs[name].latest.detours:
                    yield LeaveLinks(name, state.jobs[name].attempt, ())
            return
        for name, cables in self.hindering.items():
            if not self.why_it_stays(job := state.jobs[name], cables):
                yield LeaveLinks(name, job.attempt, cables)

    def why_it_stays(self, job: Job, cables: tuple[Link, ...]) -> str:
        """Empty if the job is about to get off these cables."""
        state = self._state
        if state.ledger.cluster.routing == "pinned":
            return "no other path is left" * (set(cables) <= set(job.latest.detours))
        dead = {each.cable for each in state.ledger.findings if each.holds and each.lost >= DEAD}
        if job.is_hung or not dead.isdisjoint(cables):
            return "it cannot save across that link, and so needs a restart"
        return bad_links.obstacle(state, job, cables)
