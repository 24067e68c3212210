"""A limit on how fast each user changes many jobs with few commands.

A command of a few bytes may change thousands of jobs, on every replica. The API's rate limit cannot
see that cost, so it is counted here. A cancellation counts, but is never refused.
"""

from hocket.scheduler.core.commands import Refused
from hocket.scheduler.core.records import Job
from hocket.scheduler.core.state import State

ELEMENTS_A_SECOND = 2_000
BURST_S = 1.0


def check(state: State, user: str) -> None:
    account = state.ledger.accounts.get(user)
    if account and account.busy_until_s > state.ledger.uptime_s + BURST_S:
        raise Refused("retry_later", f"{user} has just changed very many jobs")


def charged(state: State, user: str, changed: list[Job]) -> list[Job]:
    account = state.ledger.accounts[user]
    account.busy_until_s = max(account.busy_until_s, state.ledger.uptime_s)
    account.busy_until_s += len(changed) / ELEMENTS_A_SECOND
    state.changes.side_effects += len(changed)
    return changed
