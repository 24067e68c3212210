"""A job that is first in its queue is promised a start, while small jobs try to pass it."""

import time

from bench.peak import load
from bench.peak.promises import Due
from bench.peak.shape import SECOND_POOL
from bench.peak.site import LOOK_S, PeakRig
from bench.peak.stage import Stage
from bench.peak.tasks import Submissions
from bench.peak.timetable import Figures, figure
from bench.scale.rig import ACCELERATORS
from hocket.model import api, routes
from hocket.model.job_control import Cancellation
from hocket.model.planning import Waiting
from tests.faults.checkers.deadlines import EVICTING_S

SHARE = 0.6  # of the servers with no owner, so that two such jobs cannot run together
BLOCKS_S, LEAST_BLOCK_S, BEFORE_ITS_LIMIT_S = 20.0, 2.0, 1.0
JOBS_PER_S = 4
PRIORITY = 1  # so it is first, whichever team is under its quota


async def first_job(rig: PeakRig, stage: Stage) -> Figures:
    """In the second pool, behind a job that ends just before its time limit."""
    observer, asked, pool = rig.observer, Submissions(rig.users.calls), rig.shape.pools[SECOND_POOL]
    owned = {
        it.began.server for it in rig.tasks.alive(time.time()) if not asked.borrows(it.began.job)
    }
    servers, lasts_s = (
        int(SHARE * len(set(pool) - owned)) + 1,
        max(LEAST_BLOCK_S, rig.load * BLOCKS_S),
    )
    usual = api.MaxDelay((await rig.view()).max_delay_s)
    rig.undo.append(lambda: rig.insist(routes.MAX_DELAY, usual))
    await rig.insist(routes.MAX_DELAY, api.MaxDelay(0.0))
    await rig.insist(routes.SET_PRIORITY_LIMIT, api.PriorityLimit(PRIORITY), tenant=load.UNLIMITED)

    async def submit() -> tuple[str, float]:
        fields = {"priority": PRIORITY, "time_limit_s": lasts_s + BEFORE_ITS_LIMIT_S}
        call = await rig.submit(
            load.OWNER, rig.work.plain_owner(servers, lasts_s, pool=SECOND_POOL, **fields)
        )
        rig.undo.append(lambda: rig.insist(routes.CANCEL, Cancellation(), job=call.result.job))
        return call.result.job, call.answered_s

    blocker, sent_s = await submit()
    await observer.until(lambda: blocker in observer.started_s, rig.cap_s / 2)
    blocked_s = observer.started_s.get(blocker, time.time())
    rig.dues.append(Due("P19", blocker, sent_s, sent_s + rig.work.grace_s + EVICTING_S, blocked_s))
    (job, sent_s), latest_s = await submit(), None
    stage.midway_after(lasts_s / 2)
    async with rig.stream(JOBS_PER_S, ACCELERATORS, pool=SECOND_POOL):
        while time.time() < sent_s + rig.cap_s / 2 and job not in observer.started_s:
            if not latest_s:
                why = (await rig.insist(routes.WHY, job=job)).result.explanation
                latest_s = why.latest_start_s if isinstance(why, Waiting) else None
            await observer.until(lambda: job in observer.started_s, LOOK_S)
    runs, started_s = job in observer.started_s, observer.started_s.get(job, time.time())

    # The promise is of a placement, which borrowers' grace may follow. With none shown, it is what
    # the limit guarantees.
    guaranteed_s = blocked_s + lasts_s + BEFORE_ITS_LIMIT_S + rig.work.grace_s
    due_s = (latest_s or guaranteed_s) + rig.work.grace_s + EVICTING_S
    rig.dues.append(Due("P14", job, sent_s, due_s, started_s))
    stage.table.took(started_s - sent_s, runs, blocked_s + lasts_s - sent_s)
    stage.table.note(
        f" its latest start: {f'at {latest_s - sent_s:.1f} s' if latest_s else 'none'}"
    )
    own_s = {it.began.server: it.began.at_s for it in rig.tasks if it.began.job == job}
    await stage.table.phase("its tasks run", sent_s, own_s, servers)
    return {"first_job_s": figure(started_s - sent_s, runs)}
