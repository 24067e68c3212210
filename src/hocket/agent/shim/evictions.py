"""An eviction gives a batch job's tasks the signal that they are to get before the time limit.

The scripts are frozen as at any other end. One with `B:` gets nothing more, since its trap may
submit a successor, and the job is requeued as well. Nor could a trainer heed a trap that runs after
it has left. A stoppable job has its own way.
"""

from collections.abc import Container

from hocket.agent.shim.family import Member
from hocket.agent.shim.orders import Orders
from hocket.agent.shim.signals import is_evicted


def notice_of_tasks(orders: Orders) -> int:
    """0 if there is none."""
    notice = batch["notice"] if (batch := orders["batch"]) else None
    is_for_tasks = notice and not notice["to_script"] and orders["save_limit_s"] is None
    return notice["signal"] if notice and is_for_tasks else 0


def warnings_for(member: Member, tasks: Container[int], orders: Orders) -> list[int]:
    """The usual one follows at once, unless it would kill a task that is saving."""
    usual, notice = orders["warning_signal"], notice_of_tasks(orders)
    is_a_command = all(it.role in ("shell", "wrapper") for it in member.above())
    is_a_task = member.root.pid in tasks and is_a_command
    is_told = notice and is_evicted() and is_a_task and member.role == "unknown"
    if not (is_told and member.process.catches(notice)) or notice == usual:
        return [usual]
    return [notice] if member.process.dies_of(usual) else [notice, usual]
