"""A job's life as events: compute, wait at the gate, burst, and round again.

A burst is one bucket, unless it overlaps the backward pass. Then its buckets become ready at even
steps, and each is sent once it is ready and the one before has gone.
"""

import inspect
import math

from numba.extending import register_jitable

from hocket.gate import rule
from hocket.planner.compiled import inlined, lean
from hocket.sim.network.agenda import ROOT, schedule
from hocket.sim.network.sharing import begin_burst, end_burst
from hocket.sim.network.state import (
    ABSENT,
    BETWEEN_BUCKETS,
    BURSTING,
    COMPUTING,
    ENDING,
    HOLDING,
    State,
)

NOBODY = -1
NORMALS = 1 << 16  # evenly spaced quantiles, of which each loop draws one
_MULTIPLIER, _INCREMENT = 6364136223846793005, 1442695040888963407  # Knuth's, modulo 2^64

for _function in vars(rule).values():
    if inspect.isfunction(_function) and _function.__module__ == rule.__name__:
        register_jitable(_function)  # so that they can call each other
_release_ms, _pause_ms = inlined(rule.release_ms), inlined(rule.pause_ms)
_count_loop = inlined(rule.count_loop)


@lean
def advance(state: State, until_ms: float) -> tuple[int, float]:
    """Run until a job is done, and return it and the time; or else `NOBODY` and `until_ms`."""
    while state.due_ms[ROOT] <= until_ms:
        job, now_ms = int(state.due_job[ROOT]), state.due_ms[ROOT]
        phase = state.bursts[job].phase
        if phase == ENDING:
            _account_last_share(state, job, now_ms)
            return job, now_ms
        if phase == BURSTING:
            end_burst(state, job, now_ms)
            _bucket_sent(state, job, now_ms)
            continue
        if phase == COMPUTING:
            state.loops[job].at_gate_ms = now_ms
            if not _pass_gate(state, job, now_ms):
                continue
        if phase != BETWEEN_BUCKETS:
            state.loops[job].burst_began_ms, state.loops[job].buckets_sent = now_ms, 0
        begin_burst(state, job, _bucket_ms(state, job), now_ms)
    return NOBODY, until_ms


@lean
def launch(state: State, job: int, at_ms: float) -> None:
    """The job goes on from the loops that it has done, at a moment that may lie ahead."""
    _begin_loop(state, job, at_ms)


@lean
def follow(state: State, job: int, turns: tuple[float, ...], now_ms: float) -> None:
    """Take up new turns, given as the fields of `Turns`. A job that is held obeys them at once."""
    pacing = state.pacings[job]
    pacing.period_ms, pacing.shift_ms, pacing.slip_ms, pacing.loop_ms, pacing.burst_ms = turns
    pacing.last_turn = rule.NO_TURN
    if state.bursts[job].phase == HOLDING and _pass_gate(state, job, now_ms):
        schedule(state, job, now_ms)


@lean
def halt(state: State, job: int) -> None:
    burst = state.bursts[job]
    burst.phase, burst.first, burst.stop = ABSENT, 0, 0
    schedule(state, job, math.inf)


@inlined
def _begin_loop(state: State, job: int, now_ms: float) -> None:
    loop = state.loops[job]
    loop.began_ms = now_ms
    if loop.done == loop.loops:
        unhindered_ms = loop.compute_ms + loop.burst_ms * loop.stretch
        made = loop.done + loop.lost
        mean_ms = state.totals[job].elapsed_ms / made if made else unhindered_ms
        state.bursts[job].phase = ENDING
        schedule(state, job, now_ms + loop.last_share * mean_ms)
        return
    if loop.done == loop.change_at:
        loop.compute_ms, loop.burst_ms = loop.later_compute_ms, loop.later_burst_ms
    loop.random = loop.random * _MULTIPLIER + _INCREMENT
    normal = state.normals[(loop.random >> 48) & (NORMALS - 1)]
    loop.noise = loop.correlation * loop.noise + math.sqrt(1 - loop.correlation**2) * normal
    jitter_ms = loop.jitter * (loop.compute_ms + loop.burst_ms)
    compute_ms = max(0.0, loop.compute_ms + loop.noise * jitter_ms)
    if loop.stall_every and (loop.done + 1) % loop.stall_every == 0:
        compute_ms += loop.stall_ms
    loop.slow_ms = compute_ms * loop.slowness
    compute_ms += loop.slow_ms + (loop.compute_ms + loop.burst_ms) * loop.saving_share
    state.bursts[job].phase = COMPUTING
    schedule(state, job, now_ms + compute_ms)


@inlined
def _pass_gate(state: State, job: int, now_ms: float) -> bool:
    loop, pacing = state.loops[job], state.pacings[job]
    last_turn = pacing.last_turn
    go_ms = _release_ms(pacing, now_ms, loop.compute_ms + loop.burst_ms * loop.stretch)
    both_timed = min(last_turn, pacing.last_turn) != rule.NO_TURN
    loop.skipped = pacing.last_turn - last_turn - 1 if both_timed else 0
    if go_ms <= now_ms:
        return True
    state.bursts[job].phase = HOLDING
    schedule(state, job, go_ms)
    return False


@inlined
def _bucket_ms(state: State, job: int) -> float:
    loop = state.loops[job]
    return float(loop.burst_ms * loop.stretch * loop.wire_share / loop.buckets)


@inlined
def _bucket_sent(state: State, job: int, now_ms: float) -> None:
    loop = state.loops[job]
    loop.buckets_sent += 1
    if loop.buckets_sent == loop.buckets:
        pause_ms = _pause_ms(state.pacings[job], now_ms, now_ms - loop.began_ms)
        _account_loop(state, job, now_ms, pause_ms)
        _begin_loop(state, job, now_ms + pause_ms)
        return
    step_ms = (loop.burst_ms * loop.stretch - _bucket_ms(state, job)) / (loop.buckets - 1)
    state.bursts[job].phase = BETWEEN_BUCKETS
    schedule(state, job, max(now_ms, loop.burst_began_ms + loop.buckets_sent * step_ms))


@inlined
def _account_loop(state: State, job: int, now_ms: float, pause_ms: float) -> None:
    loop, total, tally = state.loops[job], state.totals[job], state.tallies[job]
    compute_ms = loop.at_gate_ms - loop.began_ms
    hold_ms = loop.burst_began_ms - loop.at_gate_ms
    burst_ms = now_ms - loop.burst_began_ms
    bucket_ms = _bucket_ms(state, job)
    slowed_ms = bucket_ms / state.bursts[job].top_speed
    stretched_ms = loop.burst_ms * loop.stretch
    alone_ms = max(stretched_ms - bucket_ms + slowed_ms, loop.buckets * slowed_ms)
    loop.done += 1

    total.elapsed_ms += now_ms + pause_ms - loop.began_ms
    total.worth_ms += loop.compute_ms + loop.burst_ms
    total.flows_ms += stretched_ms - loop.burst_ms
    total.own_ms += alone_ms - stretched_ms
    total.collision_ms += burst_ms - alone_ms
    total.skip_ms += pause_ms + (hold_ms if loop.skipped else 0.0)
    total.padding_ms += 0.0 if loop.skipped else hold_ms
    total.saving_ms += (loop.compute_ms + loop.burst_ms) * loop.saving_share
    total.slow_ms += loop.slow_ms

    tally.loops += 1
    tally.compute_ms += compute_ms
    tally.compute_squares += compute_ms**2
    tally.burst_ms += burst_ms
    if tally.loops == 1 or burst_ms < tally.fastest_burst_ms:
        tally.fastest_burst_ms = burst_ms
    tally.work_ms += loop.burst_ms * loop.wire_share
    tally.hold_ms += hold_ms + pause_ms
    tally.skips += loop.skipped
    pacing = state.pacings[job]
    if pacing.last_turn == rule.NO_TURN:
        tally.free_loops += 1
    else:
        turn_ms = pacing.shift_ms + pacing.last_turn * pacing.period_ms
        tally.drift_ms += loop.burst_began_ms - turn_ms
    ended_ms = now_ms + pause_ms
    _count_loop(pacing, ended_ms, ended_ms - loop.began_ms, compute_ms, burst_ms)


@inlined
def _account_last_share(state: State, job: int, now_ms: float) -> None:
    loop, total = state.loops[job], state.totals[job]
    total.elapsed_ms += now_ms - loop.began_ms
    total.worth_ms += loop.last_share * (loop.compute_ms + loop.burst_ms)
