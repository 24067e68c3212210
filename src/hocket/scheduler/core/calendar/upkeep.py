"""What keeps the calendar as time passes: entries end, and jobs make way for them."""

from itertools import zip_longest

from hocket.model.calendar import MOST_RESERVATIONS, Reservation
from hocket.model.job import LAUNCH_SLACK_S, LEAVING_SLACK_S
from hocket.scheduler.core.attempts import orders, stop_proposals, vacating
from hocket.scheduler.core.calendar import changes, loan_review
from hocket.scheduler.core.state import calendar, leaving, places
from hocket.scheduler.core.state.commands import Entry, MakeWay
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.state import State

LOOK_S = 5.0  # between the leader's looks at launches, at jobs that stay, and for broken servers


def advance(state: State, has_clock_moved: bool, entry: Entry) -> None:
    """An entry stays until it has ended by every clock, and comes back if one is set back."""
    ledger, other_clocks_s = state.ledger, entry.other_clocks_s
    if entry.agreeing == "all" or (entry.agreeing == "most" and ledger.agreed_origin_s is None):
        ledger.agreed_origin_s, ledger.has_date_jumped = ledger.origin_s, False
    elif ledger.agreed_origin_s is not None:
        moved_s = ledger.origin_s - ledger.agreed_origin_s
        ledger.has_date_jumped |= any(abs(moved_s + it) <= LOOK_S for it in other_clocks_s)
    if not (entries := ledger.past_calendar + ledger.calendar):
        return
    pairs = zip_longest(other_clocks_s, ledger.other_clocks_s, fillvalue=0.0)
    if have_others_moved := any(abs(new - old) > LOOK_S for new, old in pairs):
        ledger.other_clocks_s = other_clocks_s
    now_s = ledger.date_s + min((0.0, *ledger.other_clocks_s))
    if has_clock_moved or have_others_moved or any(it.end_s <= now_s for it in ledger.calendar):
        ledger.past_calendar = tuple(it for it in entries if it.end_s <= now_s)[-MOST_RESERVATIONS:]
        changes.put(state, (each for each in entries if now_s < each.end_s))
    if has_clock_moved and ledger.calendar:
        call_off_late_launches(state)


def call_off_late_launches(state: State) -> None:
    """After an outage, the agents would have their orders before the leader's next look."""
    for _, job in sorted(state.by_state["starting"].items()):
        if is_too_late(state, job):
            make_way(state, MakeWay(job.id, job.attempt))


def make_way(state: State, command: MakeWay) -> None:
    job = state.jobs.get(command.job)
    if not job or job.attempt != command.attempt:
        return
    if is_too_late(state, job := loan_review.reviewed(state, job)):
        event = "is called off for the calendar, unless it has begun"
        orders.put_job(state, job.with_attempt(too_late=True), event)
    elif entry := to_leave_for(state, job, state.ledger.date_s + command.early_s):
        vacating.vacate(state, job, calendar.cause_of(entry), f"{entry.title} needs its servers")


def is_too_late(state: State, job: Job) -> bool:
    """Whether its launch has been delayed until it could no longer be placed there.

    A silent agent may have begun its task in time, so only that agent can give up the launch.
    """
    attempt = job.latest
    if job.state != "starting" or job.restored or attempt.too_late:
        return False
    is_delayed = delay_s(state, job) + LOOK_S > LAUNCH_SLACK_S
    return is_delayed and places.objection(state, job, job.placement, "calendar") is not None


def delay_s(state: State, job: Job) -> float:
    """By the slowest clock, so that one which jumps ahead calls off no launch."""
    ledger, attempt = state.ledger, job.latest
    date_s = ledger.at_s + min((0.0, *ledger.other_clocks_s))
    return max(ledger.uptime_s - attempt.placed_uptime_s, date_s - attempt.placed_s)


def to_leave_for(state: State, job: Job, date_s: float) -> Reservation | None:
    gone_s = date_s + job.leaving_s + LEAVING_SLACK_S
    soon = (each for each in state.ledger.calendar if each.start_s < gone_s)
    servers = job.latest.live_servers
    if not (job.is_placed and any(calendar.has_any(state, each, servers) for each in soon)):
        return None
    for hit in calendar.hits(
        state, job.request, servers, min(gone_s, calendar.killed_s(state, job))
    ):
        match leaving.way_out(state.ledger, job, calendar.cause_of(hit)).how:
            case "evict":
                return hit if job.latest.leaves_by_s < gone_s else None
            case "ask":
                return hit if _is_time_to_ask(state, job, hit) else None
    return None


def _is_time_to_ask(state: State, job: Job, entry: Reservation) -> bool:
    """The planner's long pause after a decline holds only once the entry has begun."""
    ledger, attempt = state.ledger, job.latest
    pause_s = LOOK_S * (1 << min(attempt.declines.count, stop_proposals.MOST_DOUBLINGS))
    is_urgent = ledger.date_of(attempt.declines.latest_s) < entry.start_s
    return not attempt.declines.ask_again_s or (
        is_urgent and ledger.uptime_s >= attempt.declines.latest_s + pause_s
    )
