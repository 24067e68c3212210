"""An eviction gives a batch job the signal that it has asked to get before its time limit.

It takes the place of the usual warning for each program that catches it, and with `B:` for the
script's traps. The scripts are frozen as at any other end. A stoppable job has its own way.
"""

from hocket.agent.shim.batch_folder import NoticeOrders
from hocket.agent.shim.family import Member
from hocket.agent.shim.orders import Orders
from hocket.agent.shim.signals import is_evicted


def given_notice(orders: Orders) -> NoticeOrders | None:
    batch = orders["batch"]
    return batch["notice"] if batch and orders["save_limit_s"] is None else None


def signal_of_traps(orders: Orders) -> int:
    """0: the usual warning."""
    notice = given_notice(orders)
    return notice["signal"] if notice and notice["to_script"] and is_evicted() else 0


def first_warning(member: Member, orders: Orders) -> int:
    notice = given_notice(orders)
    if notice and is_evicted() and member.role == "unknown":
        return notice["signal"] if member.process.catches(notice["signal"]) else 0
    return 0
