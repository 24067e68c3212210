"""What a planner might decide, wisely or not. A maker raises `IndexError` if it has no job."""

from msgspec.structs import replace

from hocket.model.job import Profile, RecipeStats
from hocket.model.plan import Placement, Plan, Turns
from hocket.model.planning import RecipeLearned, Replan, RoomKept, Standing, Start
from hocket.scheduler.core.state import parts


def random_start(state, random):
    """On servers that are free or lent, though perhaps too few, or closed to the job."""
    job = state.jobs[random.choice(sorted(state.by_state["queued"]))]
    own = parts.unfinished(state, job) if job.starts_with and random.random() < 0.9 else [job]
    first, *others = (_start_of(state, each, random) for each in own)
    return replace(first, others=tuple(others))


def _start_of(state, job, random):
    cluster, size = state.ledger.cluster, random.choice(job.sizes(state.ledger.cluster)[-3:])
    pool = cluster.pool(job.spec.pool)
    width = pool.accelerators_per_server
    whole = (it for it in state.placed() if it.placement.slots and not it.latest.partly_released)
    held = {number for it in whole if not it.spec.borrow for number in it.placement.servers}
    own = (n for n in range(cluster.servers) if cluster.pool_of(n) == pool and n not in held)
    free = [n for n in own if state.servers[n].usable and not _is_owned(state, n)]
    if job.spec.segment == 1:
        random.shuffle(free)
    servers = free[: -(-size // max(1, width)) or job.spec.servers]
    return Start(job.id, Placement(tuple(servers), tuple(range(min(size, width)))), Plan(), None)


def _is_owned(state, number):
    tasks = state.servers[number].tasks
    return any(task.slots and not state.jobs[task.job].spec.borrow for task in tasks)


def random_decision(state, random):
    if random.random() < 0.7:
        return random_start(state, random)
    one, now_s = random.choice, state.ledger.uptime_s
    name = one(sorted(name for name, job in state.jobs.items() if not job.is_finished))
    room = tuple(random.sample(range(len(state.servers)), one([0, 1, 2])))
    turns = Turns(400.0, one([0.0, 99.0]), 40.0)
    return one(
        [
            Standing(name, None, now_s, now_s + 9000),
            Replan(name, Plan(turns), Profile(400, 0.1, 100)),
            RoomKept(name, room, is_mended=one([False, True])),
            RecipeLearned("alice", one("xy"), RecipeStats(save_s=one([1.0, 9.0]))),
        ]
    )
