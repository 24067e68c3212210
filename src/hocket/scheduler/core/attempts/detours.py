"""An attempt's detours: the bad cables above its racks, which its agents keep every flow off."""

from collections.abc import Collection, Sequence

from hocket.model.detours import MOST_DETOURS, cable_of
from hocket.model.messages import Peer
from hocket.model.topology import Link
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.state import State

WORTH_AVOIDING = 0.6  # of its rate as built; the planner still makes use of a better link


def bad_cables(state: State) -> dict[Link, float]:
    """Those that are worth avoiding, each with the lesser of its two rates."""
    cluster, bad = state.ledger.cluster, dict[Link, float]()
    for link, gbps in sorted(state.ledger.changed_gbps().items()):
        if gbps <= WORTH_AVOIDING * cluster.link_gbps[link]:
            cable = cable_of(cluster.topology.link(link))
            bad[cable] = min(gbps, bad.get(cable, gbps))
    return bad


def among(cables: Collection[Link], peers: Sequence[Peer]) -> tuple[Link, ...]:
    """Those that flows between these servers could cross."""
    if not cables:
        return ()
    below = {peer.rack for peer in peers}, {peer.pod for peer in peers}
    near = (c for c in cables if c.lower in below[c.is_core] and len(below[c.is_core]) > 1)
    return tuple(near)[:MOST_DETOURS]


def meets_losses(state: State, job: Job) -> bool:
    """Whether its flows may cross a cable that has begun to drop packets since it was placed."""
    lossy = (each.cable for each in state.ledger.findings if each.holds and each.lost)
    return bool(among([c for c in lossy if c not in job.latest.detours], job.latest.peers))
