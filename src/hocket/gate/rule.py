"""The gate rule, which gates, shims and the simulator share.

A plan is an absolute grid of turns, so a host corrects its own drift by looking at its clock and
sends no message to anyone. A job that is early waits for its turn. One that is late goes at once,
and the padding in its period wins the time back. One that is too late for that would collide and
grow later still, so it gives up its next turn. That costs a period, which is more than a collision,
so the wait is split: part after the late burst, and the rest before the next.

A plan is made from what other jobs say of themselves, which may be false. So the gate keeps a
budget, from nothing but its own job's loops. A timed loop may take a little longer than an
unhindered one, or than the job's loops took when it last ran free. A plan that needs more is not
followed, and one that overdraws the budget is set aside for a *free spell*, which also measures
what running free costs now.

What the plan says of the job's loop counts only as far as the gate has seen it: in free loops, or
in timed ones less their holds. The latter is too short on a host that would else wait for a slower
one, so such a host runs free to find out. That tells the truth only if no other host is being held,
so all hosts forget what they found at the same moments of the clock. A host that has gone free by
its own count may be waiting for another's holds, so what it first finds excuses no lost turns.
It also goes on charging its loops, so that all hosts overdraw together and not one after another.

Plans are judged when a burst ends. That is one moment for all of a job's hosts, so they agree.
The functions use plain numbers only, so that the simulator can compile this very code.
"""

import math
from dataclasses import dataclass

NO_TURN = -(2**62)

LATEST = 0.7  # of the period; a job that is later waits for the next turn, which is near
FORESEEN_SLIP = 0.8  # of the slip, which also has room for jitter that cannot be foreseen
MOST_HOLD_LOOPS = 3.0  # of the job's own

MOST_LOSS = 0.05  # as promised
MOST_COST = 0.045  # the share of its time that a job may lose to a plan on trust
MOST_COST_OVER_FREE = 0.02  # less, since the cost of running free is known only roughly
OVERDRAFT_PERIODS, MOST_CREDIT_PERIODS = 3.0, 6.0
SHORTEST_SPELL_TURNS, LONGEST_SPELL_TURNS, SPELL_GROWTH = 16, 1024, 8
FREE_LOOPS_REMEMBERED = 48
STALL = 2.0  # a loop that is this many times as long as those around it
FORGET_EVERY_TURNS = 2048  # what running free cost; the neighbours may have gone quiet since
DOUBT_EVERY_TURNS = 128  # the same, on a host that `is_in_doubt`
MUCH_HELD = 1 / 8  # of the period
OWN_LOOPS_REMEMBERED = 16


@dataclass(slots=True)
class Pacing:
    """All that the rule knows of one job. The simulator has a record with the same fields."""

    period_ms: float = 0.0  # 0 runs free
    shift_ms: float = 0.0
    slip_ms: float = 0.0
    loop_ms: float = 0.0  # the job's own, as the plan has it; with 0, `next_turn` is the whole rule
    burst_ms: float = 0.0
    last_turn: int = NO_TURN  # that the latest burst took; none if it went free
    given_up: int = 0  # turns after that one
    free_ms: float = 0.0  # the mean of the latest free loops
    free_compute_ms: float = 0.0
    free_loops: int = 0
    went_free_alone: int = 0  # by its own count, so other hosts may have held in the first of them
    last_free_ms: float = 0.0
    credit_periods: float = 0.0
    spell_turns: int = 0  # the length of the latest free spell; 0 once timing has paid again
    free_until_ms: float = 0.0
    timed_loops: int = 0  # since it last ran free for want of a plan that it would follow
    own_ms: float = 0.0  # the mean of the latest timed loops, less their holds
    least_own_ms: float = 0.0  # of the first few of `timed_loops`
    usual_own_ms: float = 0.0  # what `own_ms` has been since, against which a fall shows


def next_turn(
    now_ms: float, last_turn: int, period_ms: float, shift_ms: float, slip_ms: float
) -> tuple[int, float]:
    """The turn for a job that reaches its gate now, and the moment when its burst may begin."""
    turn = max(last_turn + 1, math.ceil((now_ms - slip_ms - shift_ms) / period_ms))
    return turn, max(now_ms, shift_ms + turn * period_ms)


def follow(
    job: Pacing, period_ms: float, shift_ms: float, slip_ms: float, loop_ms: float, burst_ms: float
) -> None:
    """Takes up a new plan. The budget goes on."""
    job.period_ms, job.shift_ms, job.slip_ms = period_ms, shift_ms, slip_ms
    job.loop_ms, job.burst_ms, job.last_turn = loop_ms, burst_ms, NO_TURN


def lateness(job: Pacing, began_ms: float, turn_before: int) -> tuple[float, int]:
    """How long after its turn the latest burst began, and how many turns passed unused."""
    if job.last_turn == NO_TURN:
        return 0.0, 0
    drift_ms = max(0.0, began_ms - (job.shift_ms + job.last_turn * job.period_ms))
    return drift_ms, 0 if turn_before == NO_TURN else job.last_turn - turn_before - 1


def follows_plan(job: Pacing) -> bool:
    if job.period_ms == 0 or job.free_until_ms > 0:
        return False
    return job.loop_ms == 0 or job.period_ms <= allowed_loop_ms(job)


def release_ms(job: Pacing, now_ms: float, own_loop_ms: float) -> float:
    """When a burst that is ready now may begin. `own_loop_ms` is the latest loop less its hold."""
    taken, job.last_turn = job.last_turn, NO_TURN
    if not follows_plan(job):
        return now_ms
    slip_ms = LATEST * job.period_ms if job.loop_ms > 0 else job.slip_ms
    turn, go_ms = next_turn(now_ms, taken + job.given_up, job.period_ms, job.shift_ms, slip_ms)
    if go_ms - now_ms > job.period_ms:  # it has come in time for the turn that it gave up
        turn, go_ms = next_turn(now_ms, taken, job.period_ms, job.shift_ms, slip_ms)
    if go_ms - now_ms > MOST_HOLD_LOOPS * own_loop_ms:
        return now_ms
    job.last_turn = turn
    return go_ms


def pause_ms(job: Pacing, ended_ms: float, took_ms: float) -> float:
    """How long to wait after a burst, in a loop that has taken `took_ms` so far.

    If the next turn is given up, the wait is such that this loop and the next are equally long.
    """
    job.given_up = 0
    if job.last_turn == NO_TURN or job.loop_ms == 0:
        return 0.0
    next_ms = job.shift_ms + (job.last_turn + 1) * job.period_ms
    late_ms = ended_ms + job.loop_ms - job.burst_ms - next_ms
    if late_ms <= FORESEEN_SLIP * job.slip_ms:
        return 0.0
    job.given_up = 1
    wait_ms = job.period_ms - late_ms
    return max(0.0, min((wait_ms + job.loop_ms - took_ms) / 2, wait_ms, took_ms))


def count_loop(
    job: Pacing, ended_ms: float, took_ms: float, compute_ms: float, burst_ms: float
) -> None:
    """Charge a whole loop to the budget, or learn from it what running free costs."""
    if job.last_turn == NO_TURN:
        if job.free_until_ms == 0 and is_on_trust(job):  # the other hosts may still be holding
            charge(job, ended_ms, trusted_loop_ms(job.loop_ms) - took_ms)
        count_free_loop(job, ended_ms, took_ms, compute_ms)
        return
    if job.loop_ms == 0:
        return
    if job.timed_loops > 0 or not job.given_up:  # else it may have waited for a host a turn behind
        learn_own_loop(job, min(compute_ms + burst_ms, job.period_ms))
    era_ms = (DOUBT_EVERY_TURNS if is_in_doubt(job) else FORGET_EVERY_TURNS) * job.period_ms
    if ended_ms // era_ms != (ended_ms - took_ms) // era_ms:
        job.free_loops = 0
    if job.free_loops >= SHORTEST_SPELL_TURNS:
        took_ms -= compute_ms - job.free_compute_ms  # which is not the plan's doing
    charge(job, ended_ms, allowed_loop_ms(job) - took_ms)


def charge(job: Pacing, ended_ms: float, saved_ms: float) -> None:
    saved_periods = max(-1.0, min(1.0, saved_ms / job.period_ms))
    job.credit_periods = min(job.credit_periods + saved_periods, MOST_CREDIT_PERIODS)
    if job.credit_periods == MOST_CREDIT_PERIODS:
        job.spell_turns = 0
    elif job.credit_periods < -OVERDRAFT_PERIODS:
        begin_free_spell(job, ended_ms)


def is_on_trust(job: Pacing) -> bool:
    """Whether the plan is so little padded that it needs no evidence."""
    return 0 < job.period_ms <= trusted_loop_ms(job.loop_ms)


def is_in_doubt(job: Pacing) -> bool:
    """Whether a slower host may be all that excuses the plan. This one cannot see it recover."""
    most_held = MOST_LOSS if is_on_trust(job) else MUCH_HELD
    return job.own_ms < max((1 - most_held) * job.period_ms, (1 - MOST_COST) * job.loop_ms)


def learn_own_loop(job: Pacing, own_ms: float) -> None:
    """Collisions lengthen some timed loops, which must not make the others seem to be a fall."""
    if job.timed_loops == 0:
        job.least_own_ms, job.usual_own_ms = own_ms, 0.0
    job.timed_loops = min(job.timed_loops + 1, OWN_LOOPS_REMEMBERED)
    job.own_ms += (own_ms - job.own_ms) / job.timed_loops
    if job.timed_loops < OWN_LOOPS_REMEMBERED:
        job.least_own_ms = min(job.least_own_ms, own_ms)
    most_ms = max(job.loop_ms, job.least_own_ms if job.timed_loops >= 3 else 0.0)
    job.usual_own_ms = max(job.usual_own_ms, min(job.own_ms, most_ms))


def learn_free_loop(job: Pacing, took_ms: float, compute_ms: float) -> None:
    """A stall, such as a checkpoint, is no cost of running free, and must not excuse a plan.

    One host sees it as compute and the others as a burst, so it is told by the whole loop's length.
    """
    before_ms, job.last_free_ms = job.last_free_ms, took_ms
    if took_ms > STALL * max(before_ms, job.loop_ms):
        return
    if job.free_ms > STALL * max(before_ms, took_ms):  # it began with stalls, as in a warm-up
        job.free_loops = 0
    took_ms = min(took_ms, STALL * (max(job.free_ms, job.loop_ms) or took_ms))
    job.free_loops = min(job.free_loops + 1, FREE_LOOPS_REMEMBERED)
    if job.free_loops == 1:
        job.went_free_alone = int(is_on_trust(job) or job.free_until_ms > 0)
    job.free_ms += (took_ms - job.free_ms) / job.free_loops
    job.free_compute_ms += (min(compute_ms, took_ms) - job.free_compute_ms) / job.free_loops


def count_free_loop(job: Pacing, ended_ms: float, took_ms: float, compute_ms: float) -> None:
    if job.timed_loops > 0 and not follows_plan(job):
        job.timed_loops = job.free_loops = 0
    learn_free_loop(job, took_ms, compute_ms)
    if not 0 < job.free_until_ms - ended_ms < 2 * LONGEST_SPELL_TURNS * job.period_ms:
        job.free_until_ms = 0.0


def begin_free_spell(job: Pacing, now_ms: float) -> None:
    """Its length owes nothing to the date, on which a job's hosts may disagree."""
    job.spell_turns = min(job.spell_turns * SPELL_GROWTH, LONGEST_SPELL_TURNS)
    job.spell_turns = max(job.spell_turns, SHORTEST_SPELL_TURNS)
    job.free_until_ms = now_ms + job.spell_turns * job.period_ms
    job.credit_periods = 0.0


def allowed_loop_ms(job: Pacing) -> float:
    """The longest mean loop that the job may be given."""
    free_ms, seen_ms = 0.0, job.own_ms or job.loop_ms  # the first turn is taken on trial
    if job.free_loops >= SHORTEST_SPELL_TURNS:
        free_ms = seen_ms = job.free_ms
        if job.timed_loops > 0:
            free_ms -= max(0.0, job.usual_own_ms - job.own_ms)
            seen_ms = max(job.own_ms, free_ms)
    excused_ms = free_ms / (1 - MOST_COST_OVER_FREE)
    if job.went_free_alone and job.free_loops < FREE_LOOPS_REMEMBERED:
        excused_ms = min(excused_ms, max(job.period_ms, trusted_loop_ms(job.own_ms)))
    return max(trusted_loop_ms(min(job.loop_ms, seen_ms)), excused_ms)


def trusted_loop_ms(unhindered_ms: float) -> float:
    """The longest mean loop that it may be given with no evidence that running free costs
    anything.
    """
    return unhindered_ms / (1 - MOST_COST)
