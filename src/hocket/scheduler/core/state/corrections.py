"""Usage that enters the totals later than it was used, so that readings would misdate it.

A *correction* changes no total. It says to which dates a change of one belongs, and goes to the
history with the next reading. `history.usage` then takes it out of that reading's hour. It is
negative if an estimate was too high.

Those of one user and hour are merged. So they are exact on the hour, and even in between.
"""

import math
from itertools import pairwise

from hocket.scheduler.core.state.history_marks import READING_S, Correction
from hocket.scheduler.core.state.ledger import Ledger
from hocket.scheduler.core.state.spent import NO_USAGE, Spent

LATE_S = 2.0  # usage that began since is dated well enough by its entry


def note(
    ledger: Ledger, user: str, tenant: str, spent: Spent, since_s: float, until_s: float
) -> None:
    """That much of a change in a user's total was used between these dates."""
    until_s = min(until_s, ledger.at_s)
    since_s = min(since_s, until_s)
    if since_s >= max(ledger.at_s - LATE_S, ledger.restored_s) or spent == NO_USAGE:
        return
    whole = Correction(user, tenant, since_s, until_s, spent)
    if share := whole.share_before(ledger.restored_s):
        known = ledger.recovery.found_usage
        known[tenant] = known.get(tenant, NO_USAGE).plus(spent, share)
    hours_s = math.ceil(since_s / READING_S) * READING_S, until_s // READING_S * READING_S
    cuts_s = sorted({since_s, until_s, *(it for it in hours_s if since_s < it < until_s)})
    for first_s, last_s in list(pairwise(cuts_s)) or [(since_s, until_s)]:
        part = (last_s - first_s) / (until_s - since_s) if until_s > since_s else 1.0
        key = user, tenant, int(first_s // READING_S), math.ceil(last_s / READING_S)
        old = ledger.corrections.get(key) or Correction(user, tenant, first_s, last_s, NO_USAGE)
        dates_s = min(old.since_s, first_s), max(old.until_s, last_s)
        ledger.corrections[key] = Correction(user, tenant, *dates_s, old.spent.plus(spent, part))
