"""Two storms on a full site with relays, to a timetable that separate machines can share.

The network may be changed between them.
"""

import asyncio
import time

from bench.scale.records import Entered, Left
from bench.scale.relays import JOBS_PER_S, Timetable, until
from bench.scale.replicas import Replicas
from bench.scale.rig import Rig, percentile, say
from bench.scale.users import Users
from hocket.lab.processes import kill

STORMS = 2
APART_S, LOAD_S, NOTICE_S = 100.0, 60.0, 3.0


def _times_s(when: Timetable) -> list[float]:
    return [when.steady_s + NOTICE_S + storm * APART_S for storm in range(STORMS)]


async def inflict(replicas: Replicas, operator: Users, when: Timetable) -> dict[str, float]:
    for at_s in _times_s(when):
        await until(at_s - NOTICE_S)
        victims = replicas.processes(replicas.nodes, store=False)
        replicas.note_memory()
        await until(at_s)
        kill(victims)
        replicas.start()
    return {}


async def observe(rig: Rig, when: Timetable) -> dict[str, float]:
    say(f"the storms come at {', '.join(f'{at_s:.0f}' for at_s in _times_s(when))}")
    figures = {}
    for number, at_s in enumerate(_times_s(when), 1):
        say(f"storm {number}: {(found := await _recovery(rig, at_s))}")
        figures |= {f"storm{number}_{name}": value for name, value in found.items()}
    return figures


async def _recovery(rig: Rig, struck_s: float) -> dict[str, float]:
    """What has not happened when the load ends counts with its wait so far."""
    await until(struck_s - NOTICE_S)
    observer, epoch = rig.observer, (await rig.view()).epoch
    await until(struck_s + 1)
    calls, _ = await asyncio.gather(
        rig.paced(
            JOBS_PER_S, LOAD_S, lambda at_s: rig.users.submit(*rig.traffic.job(1, 1.0), at_s)
        ),
        observer.until(lambda: False, LOAD_S),
    )
    now_s, served = time.time(), [call for call in calls if call.succeeded]
    starts_s = (observer.started_s.get(call.result.job, now_s) for call in served)
    back_s = [*observer.under_epoch_above(epoch).values()]
    back_s = [at_s - struck_s for at_s in back_s + [now_s] * (rig.servers - len(back_s))]
    recent = [record for record in observer.records if record.at_s > struck_s]
    return {
        "ack_s": round(min((call.answered_s for call in served), default=now_s) - struck_s, 1),
        "start_s": round(min(starts_s, default=now_s) - struck_s, 1),
        "half_s": percentile(back_s, 0.5),
        "most_s": percentile(back_s, 0.9),
        "last_s": percentile(back_s, 1),
        "reconnects": sum(isinstance(record, Left) for record in recent),
        "to_replicas": sum(isinstance(it, Entered) and not it.relay for it in recent),
        "not_up": rig.servers - (await rig.view()).servers.get("up", 0),
    }
