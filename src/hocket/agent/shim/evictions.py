"""An eviction gives a batch job the signal that it is to get before the time limit.

The scripts are frozen as at any other end. So with `B:` the script's trap on that signal runs last,
in place of one on TERM, and the programs to which it may have passed the signal on get it at once.
A script that traps TERM has said what to do at an end. A stoppable job has its own way.
"""

import re
from collections.abc import Container
from contextlib import suppress
from pathlib import Path

from hocket.agent.shim.batch_folder import EVICTED_FILE
from hocket.agent.shim.family import Member
from hocket.agent.shim.orders import Orders
from hocket.agent.shim.signals import is_evicted

_ON_TERM = re.compile(r"\b(SIG)?TERM\b")


def notice_at_an_eviction(orders: Orders) -> int:
    """0 if there is none. Every server must find the same, so it reads the script's text."""
    if not ((batch := orders["batch"]) and batch["notice"] and orders["save_limit_s"] is None):
        return 0
    code = (line.partition("#")[0] for line in batch["script"].split("\n"))
    has_own_way = batch["notice"]["to_script"] and any(
        "trap " in it and _ON_TERM.search(it) for it in code
    )
    return 0 if has_own_way else batch["notice"]["signal"]


def notice_for_traps(orders: Orders) -> int:
    """The signal whose traps are to run where there is none on TERM, or else 0."""
    notice = batch["notice"] if (batch := orders["batch"]) else None
    return notice_at_an_eviction(orders) if notice and notice["to_script"] and is_evicted() else 0


def tell_traps(orders: Orders) -> None:
    """For the prelude. `sbatch` then refuses a successor, which would run beside the job itself."""
    if (batch := orders["batch"]) and (notice := notice_for_traps(orders)):
        with suppress(OSError):
            (file := Path(batch["folder"], EVICTED_FILE)).write_text(f"{notice}\n")
            file.chmod(0o444)


def warnings_for(member: Member, tasks: Container[int], orders: Orders) -> list[int]:
    """The usual one follows at once, unless it would kill a task that is saving."""
    usual, notice = orders["warning_signal"], is_evicted() and notice_at_an_eviction(orders)
    is_a_command = all(it.role in ("shell", "wrapper") for it in member.above())
    is_meant = member.root.pid in tasks or notice_for_traps(orders)
    is_told = notice and is_meant and is_a_command and member.role == "unknown"
    if not (is_told and member.process.catches(notice)) or notice == usual:
        return [usual]
    return [notice] if member.process.dies_of(usual) else [notice, usual]
