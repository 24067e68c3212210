"""What an operator has set stays set, and is obeyed.

A change may take effect at any moment of its call, or ever after if its outcome is unknown. So over
any span of time a setting has a few possible values, and only what none of them allows is wrong.
"""

import math
from collections.abc import Iterator

from tests.faults.checkers.deadlines import SHUTTING_OUT_S
from tests.faults.checkers.fine_print import not_refused, tell
from tests.faults.history import History, Process, grouped
from tests.faults.records import SettingKind

_UNSET: dict[SettingKind, float] = {"drained": 0, "revoked": 0, "reserved": 0}
_UNSET |= {"quota": math.inf, "borrow limit": math.inf}


class _Values:
    def __init__(self, history: History, kind: SettingKind) -> None:
        self._unset = _UNSET[kind]
        changes = (one for one in history.settings if one.outcome in ("done", "unknown"))
        self._changes = grouped((c for c in changes if c.kind == kind), lambda c: c.owner)

    def possible(self, owner: int | str, from_s: float, to_s: float) -> set[float]:
        changes = [change for change in self._changes[owner] if change.sent_s < to_s]
        settled = [c.sent_s for c in changes if c.outcome == "done" and c.answered_s < from_s]
        since_s = max(settled, default=-math.inf)
        values = {c.value for c in changes if c.outcome == "unknown" or c.answered_s >= since_s}
        return values if settled else values | {self._unset}


def confirmed_settings_stay(history: History) -> Iterator[str]:
    values = {kind: _Values(history, kind) for kind in _UNSET}
    for look in (one for one in history.settings if one.outcome == "shown"):
        possible = values[look.kind].possible(look.owner, look.sent_s, look.answered_s)
        if look.value not in possible:
            yield (
                f"`{look.kind}` of {look.owner} was shown as {look.value:g} at {look.sent_s:.0f}, "
                f"after it was confirmed as one of {sorted(possible)}"
            )


def drained_servers_take_nothing(history: History) -> Iterator[str]:
    drained = _Values(history, "drained")
    for process in history.processes:
        if 0 not in drained.possible(process.started.server, *_placed_between_s(history, process)):
            yield f"{process} was placed there while it was drained"


def reservations_hold(history: History) -> Iterator[str]:
    reserved = _Values(history, "reserved")
    servers = {one.owner for one in history.settings if one.kind == "reserved"}
    for process in history.processes if servers else ():
        span_s, order = _placed_between_s(history, process), history.orders.get(process.started.key)
        surely = {server for server in servers if 0 not in reserved.possible(server, *span_s)}
        is_inside = process.started.server in surely
        if (
            surely
            and not (order and order.borrow)
            and is_inside != bool(order and order.reservation)
        ):
            where = "in a strange" if is_inside else "outside its"
            yield f"{process} was placed {where} reservation"


def quotas_hold(history: History) -> Iterator[str]:
    """No process starts if that takes its tenant's live processes over the quota.

    Borrowers are counted apart, against the limit on borrowing.
    """
    limits = {False: _Values(history, "quota"), True: _Values(history, "borrow limit")}
    kinds = {c.key: (c.order.tenant, c.order.borrow) for c in history.calls if c.order}
    tenants = grouped(history.processes, lambda it: kinds.get(it.started.key, ("", False)))
    for (tenant, borrows), processes in tenants.items():
        for process in processes:
            most = max(limits[borrows].possible(tenant, *_placed_between_s(history, process)))
            at_s = process.started.at_s
            alive = (p for p in processes if p.started.at_s <= at_s <= p.last_sign_s)
            if most < math.inf and (held := sum(len(p.started.slots) for p in alive)) > most:
                yield f"{process} took {tenant} to {held} accelerators, over its limit of {most:g}"


def the_revoked_stay_out(history: History) -> Iterator[str]:
    for challenge in not_refused(history, "revoked", "unauthenticated"):
        yield f"{tell(challenge)} from a user who was revoked"
    revoked = _Values(history, "revoked")
    for server, verdicts in list(history.verdicts_on.items()):
        for verdict in verdicts:
            if 0 not in revoked.possible(server, verdict.at_s - SHUTTING_OUT_S, verdict.at_s):
                yield f"server {server} heard from a replica at {verdict.at_s:.0f}, though revoked"


def _placed_between_s(history: History, process: Process) -> tuple[float, float]:
    """After its submission, and after it was last shown as waiting for this attempt."""
    started, calls = process.started, history.calls_of[process.started.key]
    submitted_s = min((call.sent_s for call in calls), default=-math.inf)
    waiting_s = (call.sent_s for call in calls if call.seen and call.seen.attempt < started.attempt)
    return max([submitted_s, *waiting_s]), started.at_s
