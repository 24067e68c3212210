"""Random commands on arrays, dependencies and holds, through restores and a short history.

No entry may raise, a replica that began from a snapshot must stay in step, and every job must end.
"""

from random import Random

import pytest

from hocket.model.api import STATES_NAMED
from hocket.model.arrays import element_id
from hocket.model.job_control import JobUpdate
from hocket.model.messages import Exit, Status, TaskStatus
from hocket.model.plan import Placement, Plan
from hocket.model.planning import Start
from hocket.model.spec import JobSpec
from hocket.scheduler.api.job_lists import summary
from hocket.scheduler.core.jobs import agenda, arrays
from hocket.scheduler.core.machine import apply
from hocket.scheduler.core.state import commands, elements, snapshot
from hocket.scheduler.core.state.commands import Command
from hocket.scheduler.replication.log import decode_entry
from tests.scheduler.core.driver import OK, WHOLE, Driver
from tests.scheduler.core.storing import store
from tests.scheduler.invariants import contents, loaded

ENDS = [
    None,
    OK,
    OK,
    Exit("exited", 3),
    Exit("time_limit"),
    Exit("exited", 0, save="in_time", checkpoint_changed=True),
]


class Meddler:
    def __init__(self, site: Driver, seed: int) -> None:
        self._site, self._random = site, Random(seed)

    def command(self) -> Command:
        makers = [self._submit, self._change, self.start, self.report, self._restore]
        return self._random.choices(makers, [15, 35, 20, 30, 0.5])[0]()

    def start(self) -> Command:
        state, choice = self._site.state, self._random.choice
        job, server = choice(list(state.by_state["queued"]) or ["0"]), choice(range(4))
        start = Start(job, Placement((server,), WHOLE), Plan(), None)
        return commands.Decided(state.ledger.generation, start)

    def report(self) -> Command:
        choice = self._random.choice
        server = self._site.state.servers[number := choice(range(4))]
        tasks = [TaskStatus(task.job, task.attempt, choice(ENDS)) for task in server.tasks]
        if server.restored:
            tasks = choice([tasks, [], [TaskStatus(self._some_job(), 7, None)]])
        status = Status("boot", server.incarnation, "host", 9000, tuple(tasks))
        return commands.Reported(number, 0, status)

    def _submit(self) -> Command:
        choice = self._random.choice
        after = choice(["afterok", "afternotok", "afterany"])
        spec = JobSpec(
            ("train",),
            8,
            time_limit_s=600,
            array=choice([None, None, "0-5", "0-5%2", "0,3-5%1"]),
            dependency=choice([None, f"{after}:{self._some_job()}:{self._some_job()}"]),
            hold=choice([False, False, True]),
            restarts=choice([0, 1]),
            stoppable=(stoppable := choice([False, True])),
            checkpoint="/run" if stoppable else None,
        )
        return commands.Submit(choice(["alice", "bob"]), str(self._random.random()), spec)

    def _change(self) -> Command:
        choice, job = self._random.choice, self._some_job()
        by = choice(["alice", "bob", "admin"])
        change = JobUpdate(choice([None, -1, 0, 1]), choice([None, 60, 6000]), choice([None, "x"]))
        changes: list[Command] = [
            commands.PutOnHold(job, by),
            commands.Release(job, by, by_user=True),
            commands.Release(job, "admin"),
            commands.Update(job, by, change),
            commands.Cancel(job, by, choice(list(STATES_NAMED))),
            commands.Requeue(job, by),
            commands.SwitchTiming(job, False),
        ]
        return choice(changes)

    def _restore(self) -> Command:
        return commands.Restored(int(self._site.now_s))

    def _some_job(self) -> str:
        choice = self._random.choice
        recent = [job for job in self._site.state.jobs if "_" not in job][-6:]
        return choice([job := choice(recent or ["1"]), element_id(job, choice(range(6)))])


@pytest.mark.parametrize("seed", range(10))
def test_any_commands_apply_alike_everywhere_and_strand_no_job(
    site: Driver, monkeypatch: pytest.MonkeyPatch, seed: int
) -> None:
    monkeypatch.setattr(arrays, "MOST_QUEUED", 2)
    monkeypatch.setattr(agenda, "STEPS_AN_ENTRY", 2 + seed % 10)
    meddler, state = Meddler(site, seed), site.state
    for _ in range(15):
        if seed % 3:
            store(site)
        copy = loaded(snapshot.encode(state))
        for count in [1, 2, 3] * 5:
            site.now_s += 1
            site.do(*(meddler.command() for _ in range(count)))
            assert apply(copy, decode_entry(site.entries[-1])) == state.changes
        assert contents(copy) == contents(state)
        for job in state.jobs:
            summary(state, elements.shown(state, job))
    for _ in range(1000):
        if not state.active_bytes:
            break
        site.now_s += 10
        releases = [commands.Release(job.id, "admin") for job in state.jobs.values() if job.holds]
        site.do(*releases, meddler.start(), meddler.report())
    assert not state.active_bytes
