"""The gate rule, which real jobs and the simulator share.

A plan is an absolute grid of turns, so a host corrects its own drift by looking at its clock and
sends no message to anyone. A job that is early waits for its turn. One that is a little late goes
at once, and the padding in its period wins the time back. One that is later than that would
collide and grow later still, so it skips to the next turn.

The function uses plain numbers only, so that the simulator can compile this very code.
"""

import math

NO_TURN = -(2**62)


def next_turn(
    now_ms: float, last_turn: int, period_ms: float, shift_ms: float, slip_ms: float
) -> tuple[int, float]:
    """The turn for a job that reaches its gate now, and the moment when its burst may begin."""
    turn = max(last_turn + 1, math.ceil((now_ms - slip_ms - shift_ms) / period_ms))
    return turn, max(now_ms, shift_ms + turn * period_ms)
