"""Random commands of every kind that bears on a job's fate, and bounds that they reach."""

from random import Random

import pytest

from hocket.model.api import NewServer, PoolSettings
from hocket.model.batch import Batch
from hocket.model.job_control import JobUpdate
from hocket.model.messages import Exit, Status, TaskStatus
from hocket.model.plan import Placement, Plan
from hocket.model.planning import Start, Stop
from hocket.model.resources import Machine
from hocket.model.spec import JobSpec
from hocket.scheduler.core.jobs import admission, agenda
from hocket.scheduler.core.state import commands
from hocket.scheduler.core.state.commands import Command
from tests.scheduler.core.driver import OK, Driver, dated_key

SERVERS = 6
ENDS = [
    *(None, None, None, None, OK, OK, OK),
    *(Exit("exited", 3, rank=1, failed_s=at_s) for at_s in (1.0, 2.0)),
    Exit("exited", 137, out_of_memory_gib=4.0),
    Exit("exited", 0, requeue=True),
    Exit("exited", 0, requeue=True, save="in_time"),
    *(Exit(cause) for cause in ("time_limit", "lost", "unstarted", "spawn_failed")),
    *(Exit("exited", 0, save="in_time", checkpoint_changed=did) for did in (False, True)),
    Exit("exited", 1, save="failed"),
    Exit("time_limit", 0, save="in_time", checkpoint_changed=True),
    Exit("time_limit", 137, save="too_late"),
]


def shrink_bounds(patch: pytest.MonkeyPatch) -> None:
    patch.setattr(admission, "ACTIVE_BYTES", 100_000)
    patch.setattr(admission, "KEPT_KEYS", 80)
    patch.setattr(agenda, "STEPS_AN_ENTRY", 3)


class Meddler:
    def __init__(self, site: Driver, seed: int) -> None:
        self._site, self._random = site, Random(seed)

    def command(self) -> Command:
        makers = [self._submit, self._change, self._start, self._report, self._fault, self._operate]
        return self._random.choices(makers, [8, 20, 20, 50, 6, 1])[0]()

    def _submit(self) -> Command:
        choice, now_s = self._random.choice, self._site.now_s
        batch = choice([None, None, Batch("#!/bin/sh\n", requeue=True)])
        stoppable = choice([False, True])
        spec = JobSpec(
            ("train", choice(["", "\N{ROCKET}" * 300])),
            choice([2, 8, 16, 16]),
            memory_gib=choice([None, None, None, 40.0]),
            time_limit_s=choice([20, 60, 600]),
            array=choice([None] * 6 + ["0-3", "0-3%1"]),
            dependency=choice([None] * 6 + [f"afterok:{self._some_job().partition('_')[0]}"]),
            restarts=choice([0, 1]),
            stoppable=stoppable,
            checkpoint=choice([None, "last", "/saved"]) if stoppable else None,
            requeue_at_limit=stoppable and choice([False, True]),
            process_per="job" if batch else choice(["job", "server"]),
            batch=batch,
        )
        keys = [f"key{choice(range(99))}", dated_key(now_s + choice([-99, 0, 0, 0, 600, 10**6]))]
        return commands.Submit(choice(["alice", "bob"]), choice(keys), spec)

    def _change(self) -> Command:
        choice, state, job = self._random.choice, self._site.state, self._some_job()
        attempt = next((one.attempt for one in state.placed() if one.id == job), -1)
        ends: list[Command] = [commands.PutOnHold(job, "admin"), commands.Cancel(job, "admin")]
        late: list[Command] = [
            commands.PartialRelease(job, attempt),
            commands.RestartHung(job, attempt),
        ]
        changes: list[Command] = [
            choice(ends),
            commands.Release(choice(list(state.by_state["held"]) or [job]), "admin"),
            commands.Update(job, "admin", JobUpdate(name=choice(["x", "x" * 60]))),
            commands.Once("user", bytes([choice(range(99))]), commands.Requeue(job, "admin")),
            commands.Decided(state.ledger.generation, Stop(job, "priority", None)),
            commands.AbortGang(job, attempt),
            choice(late),
        ]
        return choice(changes)

    def _start(self) -> Command:
        state = self._site.state
        job = self._random.choice(list(state.by_state["queued"]) or ["0"])
        slots = state.jobs[job].accelerators if job in state.jobs else 8
        free = [number for number, one in enumerate(state.servers) if one.usable and not one.tasks]
        self._random.shuffle(free)
        placement = Placement(tuple(free[: 1 + (slots > 8)]), tuple(range(min(slots, 8))))
        return commands.Decided(state.ledger.generation, Start(job, placement, Plan(), None))

    def _report(self) -> Command:
        choice, state = self._random.choice, self._site.state
        server = state.servers[number := choice(range(len(state.servers)))]
        tasks = [TaskStatus(task.job, task.attempt, choice(ENDS), choice([0.0, 0.0, 99.0]))
                 for task in server.tasks]  # fmt: skip
        if server.restored:
            tasks = choice([tasks, [], [TaskStatus(self._some_job(), 7, None)]])
        boot = choice([server.incarnation or "boot"] * 19 + [f"boot{choice(range(99))}"])
        status = Status(
            "boot" if server.restored or server.fenced or server.removed else boot,
            server.incarnation,
            "host",
            9000,
            choice([tuple(tasks)] * 9 + [()]),
            problem=choice([""] * 18 + ["disk full", "its health check has not finished yet"]),
            machine=Machine(64, choice([512.0] * 4 + [256.0, 16.0])),
        )
        return commands.Reported(number, 0, status)

    def _fault(self) -> Command:
        choice, state = self._random.choice, self._site.state
        server = state.servers[number := choice(sorted(state.silent) or [0])]
        silence = server.incarnation, server.silent_since_s
        faults: list[Command] = [
            commands.Detached(0, (choice(range(SERVERS)),)),
            commands.Detached(0, tuple(self._random.sample(range(SERVERS), 2))),
            commands.Fence(number, silence[0], "off", silence[1]),
            commands.OrderPowerOff(number, *silence, 0, choice([1, 2]), 99),
        ]
        for ordered in state.with_power_orders:
            faults.append(commands.ClosePowerOrder(ordered, state.servers[ordered].power_orders[0]))
        return choice(faults)

    def _operate(self) -> Command:
        state = self._site.state
        orders: list[Command] = [
            commands.Restored(int(self._site.now_s)),
            commands.Drain(0, self._random.choice([None, "fan"])),
            commands.MoveJobs(0),
            commands.AddServer(NewServer(f"late{len(state.servers)}", 0)),
            commands.SetPool(state.ledger.cluster.pools[0].name, PoolSettings(memory_gib=512.0)),
        ]
        return self._random.choice(orders)

    def _some_job(self) -> str:
        jobs = self._site.state.jobs
        return self._random.choice([name for name in jobs if not jobs[name].is_finished] or ["1"])
