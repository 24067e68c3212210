"""An operator cancels in bulk, with the real command."""

import asyncio
import time
from collections.abc import Iterable, Sequence
from contextlib import suppress

from bench.peak import load
from bench.peak.commands import succeeds
from bench.peak.site import LOOK_S, PeakRig
from bench.peak.stage import Stage
from bench.peak.tasks import Submissions
from bench.peak.timetable import Figures, figure
from bench.scale.users import OPERATOR, Call
from hocket.model import api, routes
from hocket.model.job_control import Cancellation

TEAMS = load.TEAMS[:7]  # which have 70,000 of the waiting jobs


async def cancel_by_hand(rig: PeakRig, words: Sequence[str], jobs: Iterable[str]) -> None:
    """Types it again until it succeeds. The checkers are told which jobs it may have reached."""
    now_s = time.time()
    asked = (
        Call(routes.CANCEL, OPERATOR, Cancellation(), job, now_s, now_s, now_s) for job in jobs
    )
    rig.users.calls += asked
    while not await succeeds(rig.site.folder, OPERATOR, ["hocket", "cancel", *words]):  # noqa: ASYNC110
        await asyncio.sleep(LOOK_S)


async def mass_cancel(rig: PeakRig, stage: Stage) -> Figures:
    """One command for each team, all at once, until none of those teams' jobs waits."""
    jobs, done_s, count = {team: list[str]() for team in TEAMS}, dict[str, float](), 0
    for job, (spec, _) in Submissions(rig.users.calls).items():
        if spec.name == load.WAITING and spec.tenant in jobs:
            jobs[spec.tenant].append(job)
            count += int(spec.array.removeprefix("0-")) + 1 if spec.array else 1

    async def cancel(team: str) -> None:
        query = api.JobQuery(state="pending", tenant=team, name=load.WAITING, limit=1)
        words = f"--tenant={team}", f"--name={load.WAITING}", "--state=pending"
        await cancel_by_hand(rig, words, jobs[team])
        while (await rig.insist(routes.JOBS, query)).result.jobs:
            await cancel_by_hand(rig, words, ())
        done_s[team] = time.time()

    before = _waiting(await rig.view())

    async def look() -> None:
        await rig.until_view(lambda view: _waiting(view) < before, rig.cap_s)

    has_begun, began_s = stage.beside(look()), time.time()
    stage.midway(has_begun.done)
    with suppress(TimeoutError):
        async with asyncio.timeout(rig.cap_s):
            await asyncio.gather(*map(cancel, TEAMS))
    took_s, is_done = time.time() - began_s, len(done_s) == len(TEAMS)
    stage.table.took(took_s, is_done, stage.limits.cancel_s(count))
    await stage.table.marks("commands are done", began_s, done_s.values(), len(TEAMS))
    last = max(TEAMS, key=lambda team: done_s.get(team, time.time()))
    usual = sum(map(len, jobs.values())) / len(TEAMS)
    stage.table.note(f"  the last: {len(jobs[last])} jobs and arrays (all {usual:.0f})")
    return {"mass_cancel_s": figure(took_s, is_done), "cancelled_jobs": count}


def _waiting(view: api.ClusterView) -> int:
    return sum(view.jobs.get(state, 0) for state in api.PENDING)
