"""An attempt's detours: the bad cables above its racks, which its agents keep every flow off."""

from collections.abc import Sequence

from hocket.model.detours import MOST_DETOURS, cable_of
from hocket.model.messages import Peer
from hocket.model.topology import Link
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.links import BadCables
from hocket.scheduler.core.state.state import State

WORTH_AVOIDING = 0.6  # of its rate as built; the planner still makes use of a better link


def bad_cables(state: State) -> BadCables:
    """Those that are worth avoiding. They are worked out again only after a change."""
    ledger, known, cluster = state.ledger, state.bad_cables, state.ledger.cluster
    if known.source == (cluster.link_gbps, ledger.link_gbps, ledger.findings):
        return known
    bad = state.bad_cables = BadCables((cluster.link_gbps, dict(ledger.link_gbps), ledger.findings))
    for link, gbps in sorted(ledger.changed_gbps().items()):
        if gbps <= WORTH_AVOIDING * cluster.link_gbps[link]:
            cable = cable_of(cluster.topology.link(link))
            bad.gbps[cable] = min(gbps, bad.gbps.get(cable, gbps))
    for cable in bad.gbps:
        bad.above.setdefault((cable.lower, cable.is_core), []).append(cable)
    return bad


def of(state: State, peers: Sequence[Peer]) -> tuple[Link, ...]:
    """The bad cables that flows between these servers could cross."""
    if not (above := bad_cables(state).above):
        return ()
    tiers = {(peer.rack, False) for peer in peers}, {(peer.pod, True) for peer in peers}
    sides = sorted(side for tier in tiers if len(tier) > 1 for side in tier if side in above)
    return tuple(cable for side in sides for cable in above[side])[:MOST_DETOURS]


def meets_losses(state: State, job: Job) -> bool:
    """Whether its flows may cross a cable that has begun to drop packets since it was placed."""
    lossy = {each.cable for each in state.ledger.findings if each.holds and each.lost}
    lossy.difference_update(job.latest.detours)
    return bool(lossy) and not lossy.isdisjoint(of(state, job.latest.peers))
