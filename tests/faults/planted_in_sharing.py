"""Planted bugs in arrays, dependencies, holds, pools, fair share and steps. One cluster has all."""

import json
import os
import subprocess
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Any
from unittest.mock import patch

from msgspec.structs import replace

from hocket.agent.executor import runner
from hocket.agent.executor.steps import ask_shim
from hocket.model.api import Done
from hocket.model.messages import AskStep
from hocket.scheduler.core import machine
from hocket.scheduler.core.attempts import measuring
from hocket.scheduler.core.state import commands, elements
from hocket.scheduler.core.state.state import State
from tests.faults.planted import Bug

Plant = Callable[[Path], Any]


def ignore_limits_of_arrays(_: Path) -> None:
    patch.object(elements, "limit_of", return_value=None).start()


def drop_from_specs(field: str, **others: object) -> Plant:
    def plant(_: Path) -> None:
        submit = machine.HANDLERS[commands.Submit]

        def careless_submit(state: State, command: commands.Submit) -> object:
            spec = replace(command.spec, **{field: None}, **others)
            return submit(state, replace(command, spec=spec))

        patch.dict(machine.HANDLERS, {commands.Submit: careless_submit}).start()

    return plant


def only_say_yes_to(command: type) -> Plant:
    return lambda _: patch.dict(machine.HANDLERS, {command: lambda *_: Done("Done.")}).start()


def forget_usage_with_the_leader(_: Path) -> None:
    apply = machine.apply

    def forgetful_apply(state: State, entry: commands.Entry) -> object:
        for use in (
            state.ledger.fair_share.uses.values() if entry.epoch > state.ledger.epoch else ()
        ):
            use.decayed_s = 0.0
        return apply(state, entry)

    patch("hocket.scheduler.replication.log_follower.apply", forgetful_apply).start()


def charge_outages_twice(_: Path) -> None:
    """To the jobs that end in one."""
    reported = measuring.reported

    def note_too_much(state: State, task: Any, seen: Any, *more: Any) -> object:
        if seen.exit and seen.ran_s is not None:
            seen = replace(seen, ran_s=seen.ran_s + 2 * seen.ended_ago_s, ended_ago_s=0.0)
        return reported(state, task, seen, *more)

    patch.object(measuring, "reported", note_too_much).start()


def start_steps_beside_the_shim_too(_: Path) -> None:
    async def ask_twice(shim: Any, ask: AskStep) -> bytes:
        if ask.verb == "start":
            job = {"KEY": ask.key, "ATTEMPT": str(ask.attempt), "SERVER": "0", "SLOTS": "0"}
            variables = os.environ | {f"HOCKET_{name}": value for name, value in job.items()}
            command, nothing = json.loads(ask.body)["spec"]["command"], subprocess.DEVNULL
            subprocess.Popen(command, env=variables, stdin=nothing)  # noqa: ASYNC220
        return await ask_shim(shim, ask)

    patch.object(runner, "ask_shim", ask_twice).start()


def garble_steps(before: bytes, after: bytes) -> Plant:
    def plant(_: Path) -> None:
        ask: Callable[..., Awaitable[bytes]] = vars(runner)["ask_shim"]  # as it is by now

        async def garbled_ask(*arguments: Any) -> bytes:
            return (await ask(*arguments)).replace(before, after)

        patch.object(runner, "ask_shim", garbled_ask).start()

    return plant


SHARING_BUGS = {
    "no-array-limit": Bug(
        ignore_limits_of_arrays, "array-and-failovers", r"P15: .* over its limit"
    ),
    "no-dependencies": Bug(
        drop_from_specs("dependency"), "dependencies-in-outage", r"P15: .* started before job"
    ),
    "no-holds": Bug(
        only_say_yes_to(commands.PutOnHold), "racing-holds", r"P15: .* while it was held"
    ),
    "no-updates": Bug(only_say_yes_to(commands.Update), "racing-holds", r"P15: .* old time limit"),
    "no-exclusions": Bug(drop_from_specs("exclude"), "racing-holds", r"P16: .* that it excludes"),
    "usage-forgotten": Bug(forget_usage_with_the_leader, "racing-holds", r"shares: .* usage fell"),
    "outages-twice": Bug(
        charge_outages_twice, "dependencies-in-outage", r"shares: \d\S+ was charged"
    ),
    "steps-outside": Bug(
        start_steps_beside_the_shim_too,
        "step-and-restarts",
        r"(?s)steps: .* started \d+ times.*steps: .* attempt was shown as over",
    ),
    "wrong-bytes": Bug(
        garble_steps(b'"stderr"', b'"stdout"'), "step-and-restarts", r"steps: .* not the ones"
    ),
    "wrong-codes": Bug(
        garble_steps(b'"code": ', b'"code": 0, "was": '),
        "step-and-restarts",
        r"steps: .* exited with 0",
    ),
}
