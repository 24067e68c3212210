"""Writes random logs, with snapshots along the way. It runs in an EARLIER release's checkout.

`bench/upgrade.py` puts it there, beside release 0.2's `stored_logs.py`, and passes it a file, the
first seed and a count. Logs of odd seeds are written with shrunken bounds.
"""

import lzma
import sys
from pathlib import Path

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from hocket.model.api import Problem
from hocket.model.cluster import Cluster
from hocket.model.messages import TaskStatus
from hocket.model.plan import Placement, Plan
from hocket.model.planning import Start
from hocket.scheduler.core import commands, snapshot
from tests.scheduler.core.driver import Driver
from tests.scheduler.stored_logs import ENDS, SERVERS, Meddler, shrink_bounds

ENTRIES, ENTRIES_A_SNAPSHOT = 1000, 40
FLAGS = "knew_sizes more_ports keeps_servers counts_withdrawals awaits_exits in_any_order"


def given(record, **fields):
    """The record with those of these fields that the release has."""
    return replace(record, **{k: v for k, v in fields.items() if k in record.__struct_fields__})


class Writer(Meddler):
    """Wider jobs, every kind of exit, and the flags that a real replica set."""

    def command(self):
        makers = [self._submit, self._change, self._start, self._report, self._fault, self._operate]
        command = self._random.choices(makers, [6, 10, 15, 70, 5, 0.5])[0]()
        return given(command, **dict.fromkeys(FLAGS.split(), True))

    def _submit(self):
        submit, choice = super()._submit(), self._random.choice
        spec = replace(submit.spec, env=choice([{}, {"PATH": "/bin", "SLURM_X": "é", "A": "é"}]))
        spec = replace(spec, restarts=choice([0, 1, 9]), time_limit_s=choice([20, 60, 600]))
        if spec.batch:
            spec = replace(spec, batch=given(spec.batch, only_if_lost=choice([False, True])))
        wider = choice([16, 24]) if spec.accelerators == 16 else spec.accelerators
        return replace(submit, spec=replace(spec, accelerators=wider))

    def _start(self):
        state = self._site.state
        job = self._random.choice(sorted(state.by_state["queued"]) or ["0"])
        slots = state.jobs[job].accelerators if job in state.jobs else 8
        free = [number for number, one in enumerate(state.servers) if one.usable and not one.tasks]
        self._random.shuffle(free)
        placement = Placement(tuple(free[: max(1, slots // 8)]), tuple(range(min(slots, 8))))
        return commands.Decided(state.ledger.generation, Start(job, placement, Plan(), None))

    def _exit(self):
        def rarely(*values):
            return self._random.choice([values[0]] * 5 * len(values) + list(values))

        end = self._random.choice([*ENDS, *[None] * 12, *ENDS[7:9] * 3])
        return end and given(
            end,
            cut_short=rarely(None, "told", "step_refused", "step_lost"),
            ended_by=rarely(None, 0, 1),
            lost_peer=rarely(0, 1),
            left_steps=rarely(False, True),
            lost_output=rarely("", "its disk was full"),
            ran_s=rarely(None, 3.0, 15.0) if end.save else None,
        )

    def _report(self):
        report, chance = super()._report(), self._random.random
        known = self._site.state.servers[report.server].tasks
        waiting = [task for task in known if getattr(task, "standby", "") and chance() < 0.9]
        tasks = tuple(
            given(task, exit=self._exit(), held=chance() < 0.1)
            for task in report.status.tasks
            if task.job not in [each.job for each in waiting]
        )
        ready = tuple(TaskStatus(task.job, task.attempt) for task in waiting if chance() < 0.9)
        status = given(report.status, tasks=tasks, ready=ready, launch_table="t" * (chance() < 0.7))
        status = replace(status, incarnation=status.incarnation.replace(" ", "-"))
        return given(report, status=status, issued_ms=1)

    def _operate(self):
        remove = commands.RemoveServer(len(self._site.state.servers) - 1)
        remove = given(remove, minds_ports=True, minds_power_orders=True)
        quota = commands.SetQuota("default", self._random.choice([None, 32]))
        return self._random.choice([super()._operate()] * 4 + [remove, quota])


def play(seed):
    """The entries, the answer to each, and the snapshots by their positions."""
    site = Driver(replace(Cluster.regular(2, SERVERS // 2), min_run_s=0.0))
    writer, answers, snapshots = Writer(site, seed), [None] * len(site.entries), {}
    while len(site.entries) < ENTRIES:
        site.now_s += 2
        answer = site.do(writer.command())
        answers.append(answer.code if isinstance(answer, Problem) else getattr(answer, "job", None))
        if len(site.entries) % ENTRIES_A_SNAPSHOT == 0:
            snapshots[len(site.entries)] = b"".join(snapshot.encode(site.state))
    return seed, site.entries, answers, snapshots


if __name__ == "__main__":
    logs = []
    for seed in range(first := int(sys.argv[2]), first + int(sys.argv[3])):
        with pytest.MonkeyPatch.context() as patch:
            if seed % 2:
                shrink_bounds(patch)
            logs.append(play(seed))
    Path(sys.argv[1]).write_bytes(lzma.compress(msgpack.encode(logs)))
