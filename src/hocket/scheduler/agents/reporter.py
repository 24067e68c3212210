"""Puts agents' news into the log: in bulk where it can, and no faster than the log takes it.

Each kind of news has a *lane*, of which only so many servers' reports are on their way at once. So
no entry takes long to apply, and no job waits behind thousands of servers that are coming back.
"""

import asyncio
from collections import OrderedDict, defaultdict
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from msgspec import msgpack

from hocket.model.api import Problem
from hocket.model.bitmaps import Bitmap
from hocket.model.messages import Status
from hocket.scheduler.agents.session import Session
from hocket.scheduler.core import bars
from hocket.scheduler.core.attempts import departures
from hocket.scheduler.core.recovery.reports import with_tickets_opened
from hocket.scheduler.core.servers.in_bulk import Return, Step, digest_of, only_news
from hocket.scheduler.core.servers.presence import consumed_by
from hocket.scheduler.core.state.commands import (
    Attached,
    Command,
    Progressed,
    Reported,
    Result,
    Run,
    Steps,
    TaskReport,
)
from hocket.scheduler.core.state.sealing import Keys
from hocket.scheduler.core.state.state import State
from hocket.scheduler.replication.log_follower import LogFollower
from hocket.scheduler.replication.proposals import Proposals
from hocket.scheduler.replication.rush import Rush
from hocket.scheduler.timeouts import REPORT_AGAIN_IN_A_RUSH_S, REPORT_AGAIN_S, now_s

ENDS_AT_ONCE = 132  # after a restore: four full pages, each of which takes the log about 15 ms
ENDS_A_SUBMISSION = 8
REGISTRATIONS_AT_ONCE = 128
REPORTS_AT_ONCE = 256
RETURNS_AT_ONCE = 2048
STEPS_AT_ONCE = 1024
STEPS_A_JOB = 8  # what a job's own record costs the log, beside its tasks' steps
COMMAND_BYTES = 128 * 1024  # one that stands for several servers is split if it is larger


class _News(NamedTuple):
    session: Session
    status: Status
    status_s: float
    only: Return | list[Step] | None
    cost: int  # of its lane's room

    @property
    def age_s(self) -> float:
        return self.status.age_s + now_s() - self.status_s


@dataclass(eq=False)
class _Lane:
    room: int
    waiting: OrderedDict[Session, _News] = field(default_factory=OrderedDict)
    is_scheduled: bool = False


class Reporter:
    def __init__(
        self,
        log_follower: LogFollower,
        proposals: Proposals,
        keys: Keys,
        rush: Rush,
        loss_of: Callable[[str], float],
        reported: Callable[[Session, bool], None],
    ) -> None:
        """`reported` is told when a session's report is over, and whether another is due now."""
        self._log_follower = log_follower
        self._proposals = proposals
        self._keys = keys
        self._rush = rush
        self._loss_of = loss_of
        self._reported = reported
        self._pages, self._registrations = _Lane(ENDS_AT_ONCE), _Lane(REGISTRATIONS_AT_ONCE)
        self._returns, self._steps = _Lane(RETURNS_AT_ONCE), _Lane(STEPS_AT_ONCE)
        self._others = _Lane(REPORTS_AT_ONCE)
        self._lane_of: dict[Session, _Lane] = {}  # those that wait

    def awaits_its_turn(self, session: Session) -> bool:
        return session in self._lane_of

    def add(self, session: Session, status: Status) -> None:
        """The session's latest status has news. If it is waiting already, it keeps its turn."""
        state = self._log_follower.state
        server = state.servers[session.server]
        only = only_news(state, server, session.holder, status)
        if state.ledger.bars and _must_go_alone(state, only):
            only = None
        if only:
            lane = self._returns if isinstance(only, Return) else self._steps
        elif status.incarnation == server.incarnation:
            lane = self._others
        else:
            lane = self._pages if status.ended or status.submissions else self._registrations
        if self._lane_of.get(session) is not lane:
            self.drop(session)
        self._lane_of[session] = lane
        cost = _cost_of(state, only) if isinstance(only, list) else 1
        if lane is self._pages:
            cost += len(status.ended) + ENDS_A_SUBMISSION * len(status.submissions)
        lane.waiting[session] = _News(session, status, session.status_s, only, cost)
        if only:
            self._send_soon(lane)
        else:
            self._send(lane)

    def drop(self, session: Session) -> _News | None:
        lane = self._lane_of.pop(session, None)
        return lane.waiting.pop(session) if lane else None

    def note_last_words(self, session: Session) -> None:
        """Its agent has left, and may be dead. So what it has told of its tasks goes at once."""
        if (news := self.drop(session)) and news.status.tasks and news.only != Return([]):
            self._propose(self._others, [news], self._own_report(news))

    def _send_soon(self, lane: _Lane) -> None:
        if not lane.is_scheduled and lane.room > 0:
            lane.is_scheduled = True
            asyncio.get_running_loop().call_soon(self._send, lane)

    def _send(self, lane: _Lane) -> None:
        lane.is_scheduled = False
        alike = defaultdict[object, list[_News]](list)
        by_job = bool(bars.in_force(self._log_follower.state, Progressed.__name__))
        room = 0 if self._log_follower.failure else lane.room
        while room > 0 and lane.waiting:
            session, news = lane.waiting.popitem(last=False)
            del self._lane_of[session]
            room -= news.cost
            if by_job and isinstance(news.only, list):
                alike[session.holder, news.only[0].task.job].append(news)
            else:
                alike[session.holder if news.only else session].append(news)
        for group in alike.values():
            for some, command in self._commands(group):
                self._propose(lane, some, command)

    def _commands(self, group: list[_News]) -> Iterator[tuple[list[_News], Command]]:
        if (only := group[0].only) is None:
            yield group, self._own_report(group[0])
            return
        command = _attached(group) if isinstance(only, Return) else self._progressed(group)
        if group[1:] and len(msgpack.encode(command)) > COMMAND_BYTES:
            yield from self._commands(group[: len(group) // 2])
            yield from self._commands(group[len(group) // 2 :])
        else:
            yield group, command

    def _own_report(self, news: _News) -> Reported:
        session, status = news.session, news.status.held_for(now_s() - news.status_s)
        exited = (task.job for task in status.tasks if task.exit)
        losses = {job: loss for job in exited if (loss := self._loss_of(job))}
        command = Reported(session.server, session.holder, status, losses, session.issued_ms)
        is_new = status.incarnation != self._log_follower.state.servers[session.server].incarnation
        return with_tickets_opened(command, self._keys) if is_new else command

    def _progressed(self, group: list[_News]) -> Progressed:
        told = defaultdict[tuple[bool, str, int], dict[int, TaskReport | None]](dict)
        for news in (group := sorted(group, key=lambda news: news.session.server)):
            assert isinstance(news.only, list)
            status, age_s = news.status, news.age_s
            for task, seen in news.only:
                report = TaskReport(seen, age_s, consumed_by(status, seen)) if seen else None
                told[seen is None, task.job, task.attempt][news.session.server] = report
        steps = []
        for (_, job, attempt), by_server in sorted(told.items(), key=lambda it: it[0][0]):
            reports = tuple(filter(None, by_server.values()))
            loss = self._loss_of(job) if any(report.seen.exit for report in reports) else 0.0
            steps.append(Steps(job, attempt, tuple(by_server), reports, loss))
        return Progressed(*_senders(group), tuple(steps))

    def _propose(self, lane: _Lane, group: Sequence[_News], command: Command) -> None:
        in_bulk, cost = lane in (self._returns, self._steps), sum(news.cost for news in group)

        def over(outcome: asyncio.Future[Result]) -> None:
            lane.room += cost
            refusal = result.code if isinstance(result := outcome.result(), Problem) else None
            may_go_at_once = refusal in (
                None,
                "conflict",
            )  # or else at the agent's next ping
            for news in group:
                news.session.reporting = False
                is_due = news.session.status is not news.status or refusal is not None
                self._reported(news.session, is_due and may_go_at_once)
            # With the room of the entry's other commands too, or groups could only shrink.
            (self._send_soon if in_bulk else self._send)(lane)

        lane.room -= cost
        for news in group:
            news.session.reporting = news.session.has_reported = True
        limit_s = REPORT_AGAIN_IN_A_RUSH_S if in_bulk and self._rush.is_on else REPORT_AGAIN_S
        self._proposals.propose(command, limit_s).add_done_callback(over)


def _must_go_alone(state: State, only: Return | list[Step] | None) -> bool:
    """After a command for many has been voided, so that the next void shows who is to blame."""
    if isinstance(only, Return):
        return bool(bars.in_force(state, Attached.__name__))
    return bool(only and only[1:] and bars.in_force(state, Progressed.__name__))


def _cost_of(state: State, steps: list[Step]) -> int:
    cost = len(steps)
    for task, seen in steps:
        job = state.jobs[task.job]
        is_cheap = seen and seen.exit and departures.can_wait(job)
        cost += 1 if is_cheap and job.latest.width == 1 else STEPS_A_JOB // job.latest.width
    return cost


def _senders(group: list[_News]) -> tuple[int, Bitmap, bytes]:
    """The group is in the order of its servers."""
    servers = Bitmap.of([news.session.server for news in group])
    return group[0].session.holder, servers, digest_of(news.status.incarnation for news in group)


def _attached(group: list[_News]) -> Attached:
    group = sorted(group, key=lambda news: news.session.server)
    runs = tuple(
        Run(news.session.server, it.job, it.attempt, it.ran_s + it.ended_ago_s + news.age_s)
        for news in group
        if isinstance(news.only, Return)
        for it in news.only.longer
        if it.ran_s is not None
    )
    return Attached(*_senders(group), runs)
