"""The bad links and sick servers that hinder a job, for `why`."""

from collections.abc import Iterator

from hocket.model import words
from hocket.model.api import BadHardware
from hocket.model.detours import cable_name
from hocket.model.hooks import without_output
from hocket.scheduler.core.attempts import detours, sick_servers
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.state import State
from hocket.scheduler.replica import Replica

MOST_SERVERS = 4


def dead_links(state: State) -> list[str]:
    return [cable_name(cable) for cable, gbps in detours.bad_cables(state).gbps.items() if not gbps]


def under(replica: Replica, job: Job) -> Iterator[BadHardware]:
    state = replica.state
    if job.state != "running":
        return
    found = {each.cable: each.fault for each in state.ledger.findings if each.holds}
    for cable in replica.links.hindering.get(job.id, ()):
        gbps = detours.bad_cables(state).gbps.get(cable)
        fault = found.get(cable, f"is reported to carry {words.rate(gbps)}" if gbps else "is down")
        stays = replica.links.why_it_stays(job, (cable,))
        yield BadHardware(f"the link {cable_name(cable)}", fault, stays)
    sick = state.sick_and_busy[state.ledger.cluster.pool(job.spec.pool).name]
    for number in sorted(sick.intersection(job.placement.servers))[:MOST_SERVERS]:
        fault = f"is sick ({without_output(state.servers[number].problem)})"
        yield BadHardware(state.server_name(number), fault, sick_servers.why_it_stays(state, job))
