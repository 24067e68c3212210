"""A job's room: the servers that are kept for it while it waits.

The planner makes one by stopping other jobs. And a job that failed, or saved to leave a server that
takes no jobs, *keeps* the servers that it had, in their order, through its backoff and any change
of leader. The planner replaces those that it can no longer use. A room reserves no slot, so it has
no part in what keeps attempts and jobs apart.

Only an attempt that has looped earns that, or a job that always crashes would hold servers for
ever. One that began in such a room hands it on, if its servers failed it before it could loop.
"""

import math

from msgspec.structs import replace

from hocket.model.api import KeptServers
from hocket.model.plan import Placement
from hocket.model.planning import RoomKept
from hocket.scheduler.core.attempts import hardware
from hocket.scheduler.core.state import places
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.state import State

KEEP_S = 600.0
LONGEST_IDLE_S = 60.0  # of backoff; a longer one means that it keeps failing soon after it starts


def is_earned(state: State, job: Job) -> bool:
    """Whether the job is to keep its servers if it runs again. Every task must be gone."""
    attempt, cause = job.latest, job.stop_cause
    if job.room or not could_keep(state, job):
        return False
    if cause == "checkpoint":
        servers = (state.servers[number] for number in job.placement.servers)
        if not attempt.returns and all(server.usable for server in servers):
            return False
    elif cause not in ("failure", "hang", "withdrawal"):
        return False
    is_blameless = cause == "withdrawal" or hardware.fault(state, job) is not None
    return attempt.looped or is_blameless


def awaits_tasks_until_s(state: State, job: Job) -> float:
    """Until when a failed job's idle servers wait for its last tasks to go, as for a fence.

    Never past its time limit, on which a promised start may rest.
    """
    attempt, is_cut_short = job.latest, job.stop_cause in ("failure", "hang", "checkpoint")
    if not (is_cut_short and could_keep(state, job) and hardware.outlives_faults(state, job)):
        return 0.0
    return min(attempt.stopped_uptime_s + KEEP_S, job.killed_s(attempt.placed_uptime_s))


def could_keep(state: State, job: Job) -> bool:
    attempt, pool = job.latest, state.ledger.cluster.pool(job.spec.pool)
    if job.spec.borrow or job.starts_with:
        return False
    has_whole_servers = len(job.placement.slots) == pool.accelerators_per_server > 0
    is_trusted = (attempt.looped or attempt.in_kept_room) and not job.restored
    tenant = job.spec.tenant
    has_quota = state.held_by[tenant] <= state.ledger.quotas.get(tenant, math.inf)
    return has_whole_servers and is_trusted and has_quota and not attempt.partly_released


def keep(state: State, job: Job) -> Job:
    """The time that a job took to save does not count against its room."""
    now_s = state.ledger.uptime_s
    until_s = KEEP_S + (now_s if job.stop_cause == "checkpoint" else job.latest.stopped_uptime_s)
    if until_s <= max(now_s, job.backoff.until_s) or job.backoff.until_s > now_s + LONGEST_IDLE_S:
        return job
    return replace(job, room=job.placement.servers).with_backoff(room_until_s=until_s)


def expire(state: State, job: Job) -> None:
    state.put_job(_without_room(job), "gave up its servers, since it could not start in time")


def note_decision(state: State, job: Job, room: RoomKept) -> None:
    if job.claim or job.spec.borrow:
        return
    if room.is_mended and not job.keeps_until_s:  # the planner is about to hear that it expired
        return
    has_repeats = len(set(room.servers)) < len(room.servers)
    if has_repeats or places.objection(state, job, Placement(room.servers, ()), "names"):
        state.put_job(_without_room(job), giving_way(state, job))
    elif room.is_mended:
        state.put_job(replace(job, room=room.servers))
    else:
        state.put_job(replace(_without_room(job), room=room.servers), giving_way(state, job))


def giving_way(state: State, job: Job) -> str | None:
    return "gave up its servers, and waits like any other job" if job.keeps_until_s else None


def note_refused_stop(state: State, for_job: str | None) -> None:
    """Gives up the room that it was for. Kept servers wait for another way to make them whole."""
    if for_job and (job := state.jobs.get(for_job)) and job.room and not job.keeps_until_s:
        state.put_job(_without_room(job))


def view(state: State, job: Job) -> KeptServers | None:
    """Also of a job whose last tasks are awaited."""
    if job.is_placed:
        until_s, servers = awaits_tasks_until_s(state, job), job.placement.servers
    else:
        until_s, servers = job.keeps_until_s, job.room
    if (left_s := until_s - state.ledger.uptime_s) <= 0:
        return None
    ready, missing, emptying = 0, list[str](), list[str]()
    for number in servers:
        server = state.servers[number]
        if not server.usable or number in job.backoff.avoid:
            missing.append(state.server_name(number))
        elif not server.busy_slots:
            ready += 1
        elif not job.is_placed:
            is_left = all(state.jobs[task.job].is_ending for task in server.tasks if task.slots)
            (emptying if is_left else missing).append(state.server_name(number))
    is_shown = ready or not job.is_placed
    return KeptServers(ready, tuple(missing), tuple(emptying), left_s) if is_shown else None


def _without_room(job: Job) -> Job:
    return replace(job, room=()).with_backoff(room_until_s=0.0)
