"""The servers that failed jobs keep, as the log shows them.

Only a job that has looped keeps any, and not for long. No other job is placed on them, whoever
leads. And with none of them missing, the job restarts on them in the same order.
"""

from collections import Counter

from hocket.model.planning import Start
from hocket.scheduler.core.state.commands import Decided
from hocket.scheduler.core.state.state import State

LONGEST_S = 600.0


class KeptServers:
    _restore_before: int | None = None

    def __init__(self, state: State, counts: Counter[str]) -> None:
        self._state, self._counts = state, counts
        self.looped: set[tuple[str, int]] = set()  # attempts, as their hosts know
        self.on_kept = lambda: None
        self.may_give_way = lambda job, start: False
        self._since: dict[str, tuple[float, int]] = {}  # by job: the uptime and the epoch
        self._troubled: dict[str, set[int]] = {}  # by job: servers that it could not always use
        self._taken: dict[str, set[int]] = {}  # by job: servers that others were placed on
        self._earned: set[str] = set()  # jobs

    def going_on_with(self, state: State) -> "KeptServers":
        """After a restore, which leaves no job its servers."""
        other = KeptServers(state, self._counts)
        other.looped, other._earned = self.looped, self._earned
        other.may_give_way = self.may_give_way
        other._restore_before = state.ledger.restored_s
        return other

    def check(self, command) -> None:
        state, ledger = self._state, self._state.ledger
        if ledger.restored_s == self._restore_before:  # the log has yet to learn of the next
            return
        start = command.decision if isinstance(command, Decided) else None
        for name in self._since:
            if (keeper := state.jobs[name]).state == "queued" and self.may_give_way(keeper, start):
                self._troubled[name].update(keeper.placement.servers)
        job = state.jobs.get(start.job) if isinstance(start, Start) else None
        if job and (job.is_placed or job.claim):
            self._note_start(start)
        keepers = {job.id: job for job in state.by_state["queued"].values() if job.keeps_until_s}
        self._since = {name: it for name, it in self._since.items() if name in keepers}
        for name, job in keepers.items():
            if name not in self._since:
                if (name, job.attempt) in self.looped:
                    self._earned.add(name)
                assert name in self._earned, "rooms: a job that never looped keeps servers"
                assert job.room == job.placement.servers, "rooms: it keeps others than it had"
                self._since[name] = ledger.uptime_s, ledger.epoch
                self._troubled[name], self._taken[name] = set(), set()
                self.on_kept()
            assert ledger.uptime_s <= self._since[name][0] + LONGEST_S, "rooms: kept for too long"
            own = job.placement.servers
            self._troubled[name].update(n for n in own if not state.servers[n].usable)
            self._troubled[name].update(job.backoff.avoid)

    def _note_start(self, start: Start) -> None:
        """A room that is given up in the same round is seen to go only after the round's starts."""
        servers, job = start.placement.servers, self._state.jobs[start.job]
        for name in self._since.keys() - {start.job} if start.placement.slots else ():
            self._taken[name].update(servers)
        if start.job not in self._since:
            return
        before = (job.placement if job.claim else job.earlier[-1][1]).servers
        troubled = self._troubled[start.job]
        if troubled.isdisjoint(before):
            assert self._taken[start.job].isdisjoint(before), "rooms: another job took its servers"
            assert servers == before, "rooms: it did not restart in place"
        self._counts["restarts in place" if servers == before else "restarts with a swap"] += 1
        is_new_leader = self._since[start.job][1] != self._state.ledger.epoch
        self._counts["rooms that outlasted a leader"] += is_new_leader
