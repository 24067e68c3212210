"""A limit on how fast each user changes many jobs with few commands.

A command of a few bytes may change thousands of jobs, on every replica. The API's rate limit cannot
see that cost, so it is counted here. What an operator does to a user's jobs is never refused.
"""

from hocket.scheduler.core.state.commands import Refused
from hocket.scheduler.core.state.state import State

JOBS_A_SECOND = 2_000
BURST_S = 1.0


def check(state: State, user: str, by: str) -> None:
    account = state.ledger.accounts.get(user) if by == user else None
    if account and account.busy_until_s > state.ledger.uptime_s + BURST_S:
        raise Refused("retry_later", f"{user} has just changed very many jobs")


def charge(state: State, user: str, jobs: int) -> None:
    """For looking at so many jobs, even if the command is then refused."""
    state.changes.side_effects += jobs
    if account := state.ledger.accounts.get(user):
        account.busy_until_s = max(account.busy_until_s, state.ledger.uptime_s)
        account.busy_until_s += jobs / JOBS_A_SECOND
