"""The agenda: what follows from a change to a job, done a bounded amount in each entry.

One job's end may end a chain of 100,000 others, which would hold up every replica for seconds. So
the jobs and arrays that need a follow-up are listed in the ledger, and each entry works on the list
for a while. Users take turns. A user's arrays that are being cancelled have a turn of their own,
since their elements run meanwhile. Usually the entry that made the work also finishes it.
"""

from hocket.scheduler.core.attempts import resources
from hocket.scheduler.core.jobs import admission, arrays, dependencies, revocations
from hocket.scheduler.core.state import chores
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.state import CANCELLING, State

STEPS_AN_ENTRY = 400  # each changes about one job


def work(state: State) -> None:
    """Called before an entry's commands and after each of them."""
    ledger = state.ledger
    position, steps = state.agenda_steps
    steps = steps if position == ledger.position else 0
    while ledger.agenda and steps < STEPS_AN_ENTRY and (turn := next_turn(state)):
        line, name = turn
        chores.begin(state, "a follow-up", line.removesuffix(CANCELLING), f"job {name}")
        own, job = ledger.agenda.pop(line), state.jobs.get(name)
        if name == next(reversed(own)):
            own.popitem()  # which leaves no hole for the next turn to pass
        else:
            del own[name]
        if own:
            ledger.agenda[line] = own
        before = state.changes.side_effects
        if job and revocations.advance(state, job):
            state.follow_up(job)
        elif job and not (job.is_finished or job.array):
            resources.give_back_slots(state, job)
        elif job and _advance(state, job):
            state.follow_up(job)
        state.changes.side_effects += 1
        steps += state.changes.side_effects - before
    state.agenda_steps = ledger.position, steps


def next_turn(state: State) -> tuple[str, str] | None:
    """The first line's last job, of those that are not barred."""
    barred = state.ledger.bars and chores.Barred(state, "a follow-up")
    for line, own in state.ledger.agenda.items():
        user = line.removesuffix(CANCELLING)
        if not (barred and barred.has(user, "")):
            for name in reversed(own):
                if not (barred and barred.has(user, f"job {name}")):
                    return line, name
    return None


def _advance(state: State, job: Job) -> bool:
    if job.is_finished:
        return dependencies.advance(state, job)
    return arrays.advance(state, job, admission.has_room_for_an_element)
