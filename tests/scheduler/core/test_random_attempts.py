"""Random reports, stops, faults and restores on gangs of every kind.

No entry may raise, and a replica that began from a snapshot must stay in step. Servers must hear of
every change to their orders, no proposed stop may last, and no login may outlive its job.
"""

import pytest
from msgspec.structs import replace

from hocket.model.api import StopSettings
from hocket.model.cluster import Cluster
from hocket.model.job_control import JobUpdate
from hocket.model.messages import PROPOSAL_SLACK_S, TaskStatus
from hocket.model.plan import Placement, Plan
from hocket.model.planning import RoomKept, Start, Stop
from hocket.scheduler.api.job_lists import summary
from hocket.scheduler.core.machine import apply
from hocket.scheduler.core.servers.presence import desired
from hocket.scheduler.core.servers.watchdog import Watchdog
from hocket.scheduler.core.state import commands, elements, snapshot
from hocket.scheduler.replication.log import decode_entry
from tests.scheduler.core.driver import Driver, briefing
from tests.scheduler.core.test_digest import digest
from tests.scheduler.core.test_outcome import EXITS
from tests.scheduler.invariants import loaded
from tests.scheduler.pooled_jobs import with_a_range
from tests.scheduler.stored_logs import SERVERS, Meddler

SAVE_LIMIT_S = 5.0


class GangMeddler(Meddler):
    def command(self):
        makers = {self._submit: 6, self._change: 8, self._start: 15, self._report: 60}
        makers |= {self._stop: 12, self._fault: 4, self._operate: 1}
        return self._random.choices(list(makers), list(makers.values()))[0]()

    def _submit(self):
        submit, choice = super()._submit(), self._random.choice
        spec = replace(submit.spec, accelerators=choice([2, 8, 16, 24]), memory_gib=None)
        spec = replace(spec, save_limit_s=SAVE_LIMIT_S, login_env={"TOKEN": "secret"})
        return replace(submit, spec=spec)

    def _start(self):
        state = self._site.state
        job = self._random.choice(sorted(state.by_state["queued"]) or ["0"])
        slots = state.jobs[job].accelerators if job in state.jobs else 8
        free = [number for number, one in enumerate(state.servers) if one.usable and not one.tasks]
        self._random.shuffle(free)
        placement = Placement(tuple(free[: max(1, slots // 8)]), tuple(range(min(slots, 8))))
        return commands.Decided(state.ledger.generation, Start(job, placement, Plan(), None))

    def _stop(self):
        state, choice = self._site.state, self._random.choice
        job = choice(sorted(job.id for job in state.placed() if job.spec.stoppable) or ["1"])
        return choice(
            [
                commands.Requeue(job, "admin"),
                commands.Decided(state.ledger.generation, Stop(job, "placement")),
                commands.Decided(state.ledger.generation, RoomKept(job, (0, 1))),
                commands.Update(job, "admin", JobUpdate(trainer=choice(["a.py", "b.py"]))),
                commands.SetStops(StopSettings(choice([True, True, False]))),
                commands.MoveJobs(choice(range(SERVERS))),
            ]
        )

    def _report(self):
        report, jobs = super()._report(), self._site.state.jobs
        tasks, ready = [], []
        for task in report.status.tasks:
            job = jobs.get(task.job)
            if job and job.latest.standby and self._random.random() < 0.95:
                ready.append(TaskStatus(task.job, task.attempt))
            else:
                tasks.append(self._news(task, job.next_stop if job else 1))
        status = replace(report.status, tasks=tuple(tasks), ready=tuple(ready))
        return replace(report, status=status)

    def _news(self, task, stop):
        choice, chance = self._random.choice, self._random.random
        return replace(
            task,
            exit=choice(EXITS) if chance() < 0.25 else None,
            held=chance() < 0.03,
            answered_stop=choice([0, stop - 1, stop, stop]),
            declined=choice(["", "", "it has no trainer"]),
            objection=choice([None, "", "", "", "it has no trainer"]),
        )


class RangeMeddler(GangMeddler):
    def _submit(self):
        submit, cluster = super()._submit(), self._site.state.ledger.cluster
        return replace(submit, spec=with_a_range(submit.spec, cluster, self._random))

    def _start(self):
        start = (decided := super()._start()).decision
        servers = start.placement.servers[self._random.choice([0, 1, 1, 2]) :]
        placement = replace(start.placement, servers=servers)
        return replace(decided, decision=replace(start, placement=placement))


def launches(state):
    """But for what servers are told of only when they ask, or as a task starts."""
    unsaid = {"lost_peers": (), "taken_ports": (), "size": None}
    return [
        [replace(launch, **unsaid) for launch in desired(state, number).launches]
        for number in range(SERVERS)
    ]


@pytest.mark.parametrize("seed", range(6))
@pytest.mark.parametrize("kind", [GangMeddler, RangeMeddler])
def test_any_news_of_attempts_applies_alike_everywhere(kind, seed):
    site = Driver(replace(Cluster.regular(2, SERVERS // 2), min_run_s=0.0))
    state, meddler, watchdog = site.state, kind(site, seed), Watchdog()
    for _ in range(20):
        twin = loaded(snapshot.encode(state))
        for count in [1, 1, 2] * 10:
            site.now_s += 1
            before, overdue = launches(state), watchdog.overdue(state, (), site.now_s)
            site.do(*(meddler.command() for _ in range(count)), *overdue)
            assert apply(twin, decode_entry(site.entries[-1])) == state.changes
            changed = {n for n, now in enumerate(launches(state)) if now != before[n]}
            assert changed <= state.changes.servers, decode_entry(site.entries[-1])
            for job in state.asked_to_stop:
                asked_s = state.jobs[job].latest.proposal.uptime_s
                assert site.now_s < asked_s + SAVE_LIMIT_S + PROPOSAL_SLACK_S + 3
        assert digest(twin) == digest(state)
        assert sorted(map(repr, briefing(twin))) == sorted(map(repr, briefing(state)))
        for job in state.jobs.values():
            summary(state, elements.shown(state, job.id))
            assert not (job.is_finished and job.spec.login_env)
