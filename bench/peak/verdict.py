"""The whole run, put before the checkers."""

import asyncio
import math

from bench.peak import promises
from bench.peak.site import PeakRig
from bench.peak.stage import Stage
from bench.peak.tasks import Submissions
from bench.peak.timetable import Figures
from bench.scale.users import WITHIN_S
from bench.scale.verdict import counted, judge, last_look
from hocket.model import routes
from tests.faults.checkers.deadlines import FAILOVER_S
from tests.faults.records import Fault


async def verdict(rig: PeakRig, stage: Stage) -> Figures:
    await asyncio.gather(*map(asyncio.shield, rig.pending))
    found, calls = await last_look(rig), rig.users.calls
    asked, tasks = Submissions(calls), list(rig.tasks)
    cancelled = {call.job for call in calls if call.route is routes.CANCEL}
    failed = (it.job for it in found if it.seen and it.seen.state == "failed")
    is_timed = stage.judges_times  # or else the machine may have stood still at any moment
    faults = [Fault("kill", at_s, at_s + FAILOVER_S) for at_s in rig.leaders_killed_s]
    faults += (Fault("pause", *span) for span in (rig.pauses_s if is_timed else [(0, math.inf)]))
    broken = [
        *promises.late(rig.dues if is_timed else (), rig.leaders_killed_s),
        *promises.let_into_entries(tasks, asked, rig.entries, rig.shape.cluster()),
        *promises.wrongly_evicted(tasks, asked, cancelled, failed, rig.lost_servers),
        *judge(calls, found, rig.observer.records, faults, WITHIN_S if is_timed else math.inf),
    ]
    return {"violations": counted(broken, rig, found)}
