"""Each job's next event, in a tournament tree: leaves are jobs, and node 1 holds the earliest."""

from hocket.planner.compiled import inlined
from hocket.sim.network.state import State

ROOT = 1


@inlined
def schedule(state: State, job: int, at_ms: float) -> None:
    node = len(state.due_ms) // 2 + job
    state.due_ms[node], state.due_job[node] = at_ms, job
    while node > ROOT:
        rival_ms, rival = state.due_ms[node ^ 1], state.due_job[node ^ 1]
        job = rival if rival_ms < at_ms else job
        at_ms = min(at_ms, rival_ms)
        node >>= 1
        state.due_ms[node], state.due_job[node] = at_ms, job
