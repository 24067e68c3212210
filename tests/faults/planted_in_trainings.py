"""Planted bugs in outcomes, leftovers, revocations and time limits. One cluster has them all."""

from collections.abc import Callable
from pathlib import Path
from typing import Any
from unittest.mock import patch

from msgspec.structs import replace

from hocket.model.messages import Exit
from hocket.scheduler.core import machine
from hocket.scheduler.core.attempts import tasks
from hocket.scheduler.core.state import commands
from hocket.scheduler.core.state.state import State
from tests.faults.planted import Bug
from tests.faults.planted_in_sharing import Plant, drop_from_specs, only_say_yes_to


def misread_exits(misread: Callable[[Exit], Exit]) -> Plant:
    def plant(_: Path) -> None:
        all_gone = tasks.all_gone

        def all_misread(state: State, ends: Any, *more: Any) -> object:
            return all_gone(state, [(task, misread(end)) for task, end in ends], *more)

        patch.object(tasks, "all_gone", all_misread).start()

    return plant


def free_slots_at_a_cancellation(_: Path) -> None:
    cancel = machine.HANDLERS[commands.Cancel]

    def hasty_cancel(state: State, command: commands.Cancel) -> object:
        result = cancel(state, command)
        for server in state.servers:
            if task := server.task_of(command.job):
                tasks.gone(state, task, Exit("exited", 0))
        return result

    patch.dict(machine.HANDLERS, {commands.Cancel: hasty_cancel}).start()


TRAINING_BUGS = {
    "shutdown-succeeds": Bug(
        misread_exits(lambda end: Exit("exited", 0) if end.cause == "lost" else end),
        "shutdown-first",
        r"successes: .* half trained",
    ),
    "saves-too-late": Bug(
        misread_exits(lambda end: replace(end, save="too_late") if end.save else end),
        "requeue-and-failover",
        r"sound saves: .* shown as killed",
    ),
    "leftovers-ignored": Bug(
        free_slots_at_a_cancellation, "leftovers-and-agents", r"leftovers: .* shown as over"
    ),
    "revocations-not-logged": Bug(
        only_say_yes_to(commands.Revoke), "revoked-and-old-disks", r"revocations: .* `done`"
    ),
    "no-time-limits": Bug(  # last, since its schedule then misses
        drop_from_specs("time_limit_s", requeue_at_limit=False),
        "limits-and-shutdown",
        r"limits: .* lived for",
    ),
}
