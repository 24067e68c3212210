"""What the limits on switching off ask about the whole site, worked out once for many servers."""

from bisect import bisect_left, bisect_right
from collections.abc import Iterator
from functools import cache, cached_property
from itertools import chain
from operator import itemgetter

from hocket.scheduler.core.attempts import hangs
from hocket.scheduler.core.attempts.orders import orders_of
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.server import PowerOff
from hocket.scheduler.core.state.state import State

AT_ONCE_S = 120.0  # silences that began this close together may have one cause
HOUR_S = 3600.0


class Survey:
    """It keeps its answers, so make a new one when the state has changed."""

    def __init__(self, state: State, most_at_once: int, most_an_hour: int) -> None:
        self.state, self.most_at_once, self.most_an_hour = state, most_at_once, most_an_hour
        self.are_many_racks = cache(self._are_many_racks)
        self.has_stalled_elsewhere = cache(self._has_stalled_elsewhere)

    def are_many_servers(self, since_s: float) -> bool:
        """Whether too many fell silent at about that time."""
        return len(self._near(since_s)) > self.most_at_once

    def _are_many_racks(self, since_s: float, own: int) -> bool:
        racks = {own}
        for place in self._near(since_s):
            racks.add(self._silences[place][1])
            if len(racks) > self.most_at_once:
                return True
        return False

    def _near(self, since_s: float) -> range:
        first = bisect_right(self._silences, since_s - AT_ONCE_S, key=itemgetter(0))
        return range(first, bisect_left(self._silences, since_s + AT_ONCE_S, key=itemgetter(0)))

    @cached_property
    def _silences(self) -> list[tuple[float, int]]:
        """When each began, and in which rack."""
        servers, rack_of = self.state.servers, self.state.ledger.cluster.rack_of
        numbers = unexplained_silences(self.state)
        return sorted((servers[number].silent_since_s, rack_of[number]) for number in numbers)

    def _has_stalled_elsewhere(self, job_id: str) -> bool:
        """On every server that is heard, of which it has one at least.

        Once one of its servers is fenced, the others are told to end, and report no stall any more.
        """
        state, job = self.state, self.state.jobs[job_id]
        heard = (row for row in job.latest.rows if state.servers[row.server].replica is not None)
        if job.latest.lost_peers and job.stop_cause == "failure":
            return next(heard, None) is not None
        if has_ended_elsewhere(state, job):
            return True
        if not job.latest.rows.stalled or job.is_ending or hangs.may_be_at_work(state, job):
            return False
        return {row.stalled for row in heard} == {True}


def has_ended_elsewhere(state: State, job: Job) -> bool:
    """Whether it was stopped, and is left only on silent servers, which have had time to save."""
    spec, attempt = job.spec, job.latest
    due_s = attempt.stopped_uptime_s + spec.grace_s + orders_of(job).save * spec.time_to_save_s
    if job.state != "stopping" or state.ledger.uptime_s < due_s:
        return False
    heard = (row for row in attempt.rows if state.servers[row.server].replica is not None)
    phases = {row.phase for row in heard}
    return bool(phases) and phases <= {"gone", "held"}  # a held task waits for this very fence


def unexplained_silences(state: State) -> Iterator[int]:
    """Fenced servers count too, or each fence would make room for the next."""
    counted = {(each.server, each.silent_since_s) for each in of_the_last_hour(state)}
    for number in chain(state.silent, state.fenced):
        server = state.servers[number]
        if server.drained is None or (number, server.silent_since_s) in counted:
            yield number


def of_the_last_hour(state: State) -> list[PowerOff]:
    ledger = state.ledger
    return [each for each in ledger.power_offs if each.uptime_s > ledger.uptime_s - HOUR_S]
