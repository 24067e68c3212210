"""Random pasts, restored with servers that report, are fenced and return in any order.

No disk is lost. So once all have told, with the key at hand, every job is as it was.
"""

from collections import Counter
from random import Random

import pytest
from msgspec.structs import replace

from hocket.model.spec import new_key
from hocket.scheduler.core.state import commands
from tests.scheduler.core.driver import OK
from tests.scheduler.core.real_agents import Site
from tests.scheduler.core.test_late_tickets import BOTH, CRASH, NEW, OLD, ONE, use
from tests.scheduler.core.test_restored_rules import KINDS

SERVERS = range(4)


def play(site, random, steps):
    for _ in range(steps):
        site.wait(random.choice([5, 4000]))
        jobs, step = site.state.by_state, random.random()
        free = [n for n in SERVERS if not site.state.servers[n].tasks]
        if step < 0.25:
            spec = replace(
                random.choice([ONE, *KINDS.values()]), accelerators=random.choice([8, 16])
            )
            site.submit(spec, new_key(0))
        elif step < 0.65 and jobs["queued"]:
            job = random.choice(list(jobs["queued"].values()))
            if len(free) >= (width := job.spec.accelerators // 8):
                site.launch(job.id, *sorted(random.sample(free, width)))
        elif jobs["running"]:
            job = random.choice(list(jobs["running"].values()))
            ends = [OK, CRASH, CRASH, *[replace(OK, requeue=True)] * job.may_requeue]
            if (end := random.choice(ends)) != OK:
                site.end(job.id, end, on=job.placement.servers[0])
            site.end(job.id)


def come_back(site, random, backup, seen):
    """Returns the servers that were fenced."""
    off = [n for n in SERVERS if random.random() < 0.4 and all(n != it for it, _ in site.alive)]
    for number in off:
        site.reboot(number)
    site.restore(backup, away=SERVERS)
    steps = [("hear", n) for n in SERVERS] + [("fence", n) for n in off]
    if random.random() < 0.5:
        use(site, NEW)
        steps.append(("key", None))
    fenced = set()
    for step, number in random.sample(steps, len(steps)):
        site.wait(3)
        if step == "key":
            seen["late key"] += bool(site.state.ledger.recovery.ticket_keys)
            use(site, BOTH)
        elif step == "hear":
            site.hear(number)
        elif number in site.away:
            site.fence(number)
            fenced.add(number)
    site.do(commands.TrustMachines())
    return fenced


def check(seed, seen):
    site, random = Site(), Random(seed)
    use(site, OLD)
    play(site, random, random.randrange(15))
    backup, placed = site.back_up(), {job.id for job in site.state.placed()}
    play(site, random, random.randrange(25))
    before, starts, alive = dict(site.state.jobs), list(site.starts), dict(site.alive)
    fenced = come_back(site, random, backup, seen)
    assert (site.starts, site.alive) == (starts, alive), seed
    for name, job in before.items():
        if not (after := site.state.jobs.get(name)):
            assert not job.attempt, (seed, name)
            continue
        used = {number for number, task in starts if task.job == name}
        if after.state == "failed" != job.state and name in placed:
            assert "was fenced" in after.reason, (
                seed,
                name,
            )  # a known bug; see `test_late_tickets`
            continue
        assert after.state == {"queued": "held"}.get(job.state, job.state), (seed, name)
        seen[after.state, bool(used & fenced)] += 1
        if not used & fenced:
            assert (after.exit_code, after.finished_s) == (job.exit_code, job.finished_s), (
                seed,
                name,
            )
            assert after.totals.accelerator_s == job.totals.accelerator_s, (seed, name)


@pytest.mark.parametrize("first", [0, 1000, 2000])
def test_every_job_comes_back_as_it_was_and_none_starts(first):
    seen = Counter()
    for seed in range(first, first + 100):
        check(seed, seen)
    assert seen["late key"] and all(seen[it, True] for it in ("succeeded", "failed", "held"))
