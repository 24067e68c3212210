"""All usage at one moment, for the hourly reading, with no entry that looks at every placed job.

In the last minutes of each hour, every entry works out the lines of a few jobs, and notes which it
has outdated. The reading does only what is left. The `Meter` is no part of the state: sums of lines
are exact, so a replica that has just loaded a snapshot gets the same reading, only less quickly.
"""

from itertools import chain

from hocket.scheduler.core.state.costs import line_of, repriced
from hocket.scheduler.core.state.history_marks import READING_S
from hocket.scheduler.core.state.job import PLACED
from hocket.scheduler.core.state.lines import NO_LINE, Group, Meter
from hocket.scheduler.core.state.spent import Spent
from hocket.scheduler.core.state.state import State

AHEAD_S = 600.0  # of the hour
JOBS_AN_ENTRY = 150  # which take about a millisecond
ROWS_A_JOB = 8  # that take as long as a job of one


def prepare(state: State) -> None:
    """At the end of each entry."""
    if state.ledger.at_s % READING_S < READING_S - AHEAD_S:
        state.meter = None
        return
    meter = _meter(state)
    meter.credit = min(meter.credit, 0) + JOBS_AN_ENTRY
    while meter.credit > 0 and (meter.unseen or meter.stale):
        meter.credit -= _renew(state, meter, (meter.unseen or meter.stale).pop())


def spent_so_far(state: State) -> dict[str, dict[str, Spent]]:
    """A running attempt's loss to the network is not in the log, and counts once it has ended."""
    ledger, meter = state.ledger, _meter(state)
    while meter.unseen or meter.stale:
        _renew(state, meter, (meter.unseen or meter.stale).pop())
    spent = {user: dict(account.spent) for user, account in ledger.accounts.items()}
    for (user, tenant, borrows, for_cores), line in sorted(meter.sums.items()):
        if line != NO_LINE:
            used_s = line.at(ledger.uptime_s)
            accelerator_s, core_s = (0.0, used_s) if for_cores else (used_s, 0.0)
            charged = spent[user][tenant].charged(accelerator_s, 0.0, core_s)
            spent[user][tenant] = charged.lent(accelerator_s * borrows)
    return spent


def _meter(state: State) -> Meter:
    """Which knows what this entry has changed so far."""
    if state.meter is None:
        state.meter = Meter(list(chain.from_iterable(map(state.by_state.__getitem__, PLACED))))
    else:
        state.meter.stale.update(repriced(state, state.changes))
    return state.meter


def _renew(state: State, meter: Meter, job_id: str) -> int:
    """Returns what that cost."""
    if old := meter.lines.pop(job_id, None):
        meter.sums[old[0]] = meter.sums[old[0]].plus(old[1], -1)
    if not ((job := state.jobs.get(job_id)) and job.is_placed):
        return 1
    spec, line = job.spec, line_of(state, job)
    group = Group(job.user, spec.tenant, spec.borrow, not job.placement.slots)
    meter.lines[job_id], meter.sums[group] = (group, line), meter.sums[group].plus(line)
    return 1 + job.latest.width // ROWS_A_JOB
