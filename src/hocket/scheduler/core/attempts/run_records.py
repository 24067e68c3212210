"""Writes a job's `state.runs`, beside each booking of an attempt."""

from hocket.model import hostlist
from hocket.model.api import Run, RunEnd
from hocket.scheduler.core.state import queue_dates, runs
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.state import WHOLE_SHARE_BYTES, State

MOST_NODES, MOST_NODE_LETTERS = 1024, 256
LEAST_FORGOTTEN_S = 0.5  # a ticket's bookings are rounded to seconds


def with_latest(state: State, job: Job, was_evicted: bool, time_limit_s: float | None) -> Job:
    """For an attempt whose last task has just gone, and after which the job goes on."""
    attempt, outcome = job.latest, job.latest.outcome
    if not any(row.times and row.times.ran_s for row in attempt.rows):
        return job
    end: RunEnd = "evicted" if was_evicted else "requeued" if outcome.lost is None else "lost"
    span_s = attempt.started_s, min(attempt.ended_s, state.ledger.at_s)
    run = Run(
        attempt.number,
        *span_s,
        attempt.accelerators,
        attempt.width,
        queued_s=queue_dates.before_its_attempt_s(job),
        nodes=_nodes(state, job),
        time_limit_s=time_limit_s,
        end=end,
        exit_code=(outcome.exit_code or 0) if end == "requeued" else 0,
    )
    return _with(state, job, run)


def with_forgotten(state: State, job: Job, cost_s: float, since_s: float) -> Job:
    """For work that a restore forgot. Only its cost and its date are known."""
    if (ran_s := cost_s / (job.accelerators or job.cores)) < LEAST_FORGOTTEN_S:
        return job
    pool = state.ledger.cluster.pool(job.spec.pool)
    servers = pool.servers_for(job.accelerators) if job.accelerators else job.spec.servers
    return _with(state, job, Run(0, since_s, since_s + ran_s, job.accelerators, servers, since_s))


def _with(state: State, job: Job, run: Run) -> Job:
    return runs.with_run(job, run, state.active_bytes_of[job.user] <= WHOLE_SHARE_BYTES)


def _nodes(state: State, job: Job) -> str:
    if len(servers := job.placement.servers) > MOST_NODES:
        return ""
    nodes = hostlist.compress([state.servers[n].address or state.server_name(n) for n in servers])
    return nodes if len(nodes) <= MOST_NODE_LETTERS else ""
