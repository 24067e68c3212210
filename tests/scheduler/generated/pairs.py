"""Every pair of a job's fields is given unusual values, and submitted beside a job in each state.

Each submission is made once with no dependency, and once with one on each of those jobs. Every job
has an environment of its own, as real ones do. `SHARES` seeds in a row cover all the pairs, and the
seed chooses their values.
"""

from itertools import combinations
from types import SimpleNamespace
from typing import get_args

from msgspec.structs import asdict, replace

from hocket.model import api, routes
from hocket.model.calendar_api import NewReservation
from hocket.model.containers import ContainerOptions
from hocket.model.dependencies import After
from hocket.model.spec import JobSpec
from hocket.site.identity import Identity
from tests.scheduler.generated.api_site import on_a_new_site
from tests.scheduler.generated.specs import COMMON, RARE
from tests.scheduler.simulation.features.sets import as_a_part

SHARES = 24
UNUSUAL = {name: others for name, (_, *others) in (COMMON | RARE).items()}
PAIRS = list(combinations(UNUSUAL, 2))
NEEDS = {  # without which a field is refused
    "stoppable": {"checkpoint": "/saved"},
    "checkpoint": {"workdir": "/home", "stoppable": True},
    "restart_if_hung": {"restarts": 1},
    "requeue_at_limit": {"checkpoint": "/saved", "stoppable": True, "time_limit_s": 600.0},
    "after_save": {"checkpoint": "/saved", "stoppable": True},
    "container": {"image": "/images/toy.sif", "container": ContainerOptions()},
    "min_accelerators": {"accelerators": 24},
    "size_step": {"accelerators": 24, "min_accelerators": 8},
    "resizable": {"accelerators": 24, "min_accelerators": 8},
    "segment": {"accelerators": 32},
    "servers": {"accelerators": 0},
    "stages": {"accelerators": 32, "pattern": "grid"},
    "mesh": {"accelerators": 16},
}
ALICE = Identity("user", "alice")
NEIGHBOURS = {
    "succeeded": JobSpec(("succeed",), 1),
    "failed": JobSpec(("fail",), 1),
    "cancelled": JobSpec(("train",), 1, hold=True),
    "held": JobSpec(("train",), 1, hold=True),
    "running": JobSpec(("train",), 1),
    "stopping": JobSpec(("linger",), 1),
    "queued": JobSpec(("train",), 8, tenant="closed"),
    "starting": JobSpec(("train",), 1),
}


def check_pairs(seed):
    return on_a_new_site(seed, lambda site: _submit_pairs(site, PAIRS[seed % SHARES :: SHARES]))


async def _submit_pairs(site, pairs):
    neighbours, random = await _a_job_in_each_state(site), site.random
    for pair in pairs:
        fields = {"command": ("train",), "accelerators": 8} | NEEDS.get(pair[0], {})
        fields |= NEEDS.get(pair[1], {}) | {name: random.choice(UNUSUAL[name]) for name in pair}
        jobs = []
        for neighbour in None, *neighbours:
            own = {"login_env": {"OWN": str(random.random())}}
            if neighbour:
                own["dependency"] = f"{random.choice(get_args(After))}:{neighbour}"
            jobs.append(await _submit(site, fields | own))
        site.counts.update(f"accepted {name}" for name in pair if any(jobs))
        await site.let_agents_speak()
        for job in filter(None, jobs):
            await site.show(job)
            await site.cancel(job)
        await site.let_agents_speak()


async def _submit(site, fields):
    if not (part := fields.get("part")):
        return await site.submit(SimpleNamespace(**fields), who=ALICE)
    try:
        first = JobSpec(**fields | {"part": None})
        other = replace(first, login_env=None)
        others = [asdict(as_a_part(other, first, index)) for index in range(1, part.count)]
    except ValueError:
        return None
    parts = [it | {"part": replace(part, index=index)} for index, it in enumerate(others, 1)]
    return await site.submit(SimpleNamespace(**fields), parts, ALICE)


async def _a_job_in_each_state(site):
    for tenant, quota in ("closed", 0), ("vision", 1000):
        await site.ask(routes.SET_QUOTA, api.Quota(quota), tenant=tenant)
    await site.ask(routes.SET_PRIORITY_LIMIT, api.PriorityLimit(1000), tenant="default")
    entry = NewReservation("first", None, None, 86_400.0, servers="server10", users=("alice",))
    await site.ask(routes.RESERVE, entry)
    jobs = {state: await site.submit(spec, who=ALICE) for state, spec in NEIGHBOURS.items()}
    for agent in site.agents:
        agent.never_ready = jobs["starting"]
    await site.let_agents_speak(5)
    for state in "cancelled", "stopping":
        await site.cancel(jobs[state])
    assert {site.replica.state.jobs[job].state: job for job in jobs.values()} == jobs
    return list(jobs.values())
