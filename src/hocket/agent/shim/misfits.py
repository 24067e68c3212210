"""Compares the launchers that a job has run with what it was given.

Only a launcher that is seen to contradict Hocket's own guess fails the job. The rest are warnings.
"""

import re

from hocket.agent.shim.launcher_watch import (
    READ_VARIABLE,
    SEPARATE_VARIABLE,
    Launcher,
    LauncherWatch,
    World,
)
from hocket.agent.shim.orders import Orders
from hocket.agent.shim.work import program_source

_LAUNCH = re.compile(
    r"torchrun|torch\.distributed\.\w|accelerate[ -]launch|(?<![-\w/])deepspeed |mpirun|mpiexec"
)
_SCRIPT = re.compile(r"(?<![\w./-])[\w./-]++(?<=\.sh)")
_MOST_SCRIPTS = 16


def wrong_guess(orders: Orders, watch: LauncherWatch) -> str:
    """Why the job must fail, since it has the wrong number of processes. Or else ""."""
    if not ((ran := watch.first) and ran.is_judged and ran.processes):
        return ""
    if len(orders["processes"]) > 1:  # so each of two has made a world of its own
        starters = {it.starter for it in list(watch.worlds)}
        is_wrong = orders["is_guessed"] and len(starters) > 1
        return f"{_unexpected(orders, ran)}, or accelerator if that is meant" * is_wrong
    is_own_choice = ran.is_given_a_size or READ_VARIABLE not in orders["environment"]
    why = not (is_own_choice or watch.has_other_work) and _wrong_size(orders, ran)
    return f"{why}, or give it --num_processes if that is meant" if why else ""


def may_start_more(orders: Orders, pid: int) -> bool:
    """Unless the job's scripts, as that process finds them, show just one launcher and step."""
    batch = orders["batch"]
    text = "\n".join([" ".join(orders["command"]), batch["script"] if batch else ""])
    names = [*dict.fromkeys(_SCRIPT.findall(_code(text)))][:_MOST_SCRIPTS]
    text = _code("\n".join([text, *(program_source(pid, [it]) for it in names)]))
    return len(_LAUNCH.findall(text)) != 1 or len(re.findall(r"\bsrun\b", text)) > 1


def _code(text: str) -> str:
    return "\n".join(it for it in text.split("\n") if not it.lstrip().startswith("#"))


def misfit(orders: Orders, watch: LauncherWatch, apart: World | None, is_due: bool) -> str:
    """What its submitter should know, or "". If `is_due`, a launcher should have run by now."""
    variables, ran = orders["environment"], watch.latest
    read = variables.get(READ_VARIABLE, "").replace(",", " ").split()
    given = f"it was started {'once' if read == ['mpirun'] else 'once on each server'}"
    if not ran:
        may_be_unseen = read == ["mpirun"] and not watch.has_other_work  # which can end at once
        if not (read and is_due and _accelerators(orders) > 1) or may_be_unseen:
            return ""
        return (
            f"{given}, since its script has {read[0]}, but none has been seen to run; if it has "
            "no launcher, give --process-per accelerator"
        )
    if not ran.is_judged:
        return ""
    if len(orders["processes"]) > 1:
        return _unexpected(orders, ran)
    if read and len(orders["peers"]) > 1 and (ran.kind == "mpirun") != (read == ["mpirun"]):
        return f"{given}, since its script has {read[0]}, but {ran.kind} ran; give --process-per"
    if why := _wrong_size(orders, ran):
        return why
    if apart:
        return (
            f"its servers ran separate worlds, with WORLD_SIZE={apart.size} here; if each is meant "
            f"to do other work, set {SEPARATE_VARIABLE}=1"
        )
    return ""


def _unexpected(orders: Orders, ran: Launcher) -> str:
    needed = "job" if ran.kind == "mpirun" else "server"
    return (
        f"it was started {len(orders['processes'])} times on each server, since no launcher was "
        f"expected, but {ran.kind} ran; give --process-per {needed}"
    )


def _wrong_size(orders: Orders, ran: Launcher) -> str:
    accelerators = _accelerators(orders)
    if ran.kind != "accelerate" or not accelerators or ran.processes in (0, accelerators):
        return ""
    return (
        f"accelerate launch started {ran.processes} process{'es' * (ran.processes > 1)}, and the "
        f"job has {accelerators} accelerator{'s' * (accelerators > 1)}; check its num_processes"
    )


def _accelerators(orders: Orders) -> int:
    here = len(orders["environment"].get("HOCKET_SLOTS", "").replace(",", " ").split())
    return here * (len(orders["peers"]) or 1)
