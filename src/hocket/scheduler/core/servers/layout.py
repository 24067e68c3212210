"""Changes to the network's layout on a running site: a new rack, and which racks form pods.

Either moves the numbers of the core links, so whatever is stored by link is renumbered here.
"""

from msgspec.structs import replace

from hocket.model import words
from hocket.model.api import Done, NewServer
from hocket.model.cluster import Cluster
from hocket.model.topology import Topology, pods_problem
from hocket.scheduler.core.calendar.changes import follow_servers
from hocket.scheduler.core.state import commands
from hocket.scheduler.core.state.commands import Refused
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.plans import put_plan
from hocket.scheduler.core.state.state import State


def with_rack_for(cluster: Cluster, new: NewServer) -> Cluster:
    """The cluster with the rack that a new server names, if it lacks it."""
    if new.rack > cluster.racks:
        raise Refused("impossible", f"the next new rack is number {cluster.racks}")
    if new.pod is not None and not cluster.pod_of:
        raise Refused("impossible", "this site has no pods; `hocket pods` sets them")
    if new.rack < cluster.racks:
        if new.link_gbps is not None:
            raise Refused("conflict", f"rack {new.rack} already has its links")
        if new.pod is not None and new.pod != cluster.pod_of[new.rack]:
            raise Refused("conflict", f"rack {new.rack} is in pod {cluster.pod_of[new.rack]}")
        return cluster
    if cluster.pod_of and new.pod is None:
        raise Refused("impossible", f"rack {new.rack} is new, so say which pod it is in")
    if (new.pod or 0) > cluster.topology.pods:
        raise Refused("impossible", f"the next new pod is number {cluster.topology.pods}")
    grown = cluster.with_rack(new.pod, new.link_gbps)
    if grown.pod_of and (problem := pods_problem(grown.topology)):
        raise Refused("impossible", problem)
    return grown


def renumber(state: State, cluster: Cluster) -> None:
    """Makes this the site's cluster. What was stored of links that it lacks is dropped."""
    ledger, before, after = state.ledger, state.ledger.cluster.topology, cluster.topology
    marked = {after.number(before.link(link)): gbps for link, gbps in ledger.link_gbps.items()}
    ledger.link_gbps = {link: gbps for link, gbps in marked.items() if link is not None}
    ledger.cluster = cluster


def set_pods(state: State, command: commands.SetPods) -> Done:
    cluster, given = state.ledger.cluster, command.settings
    if len(given.pod_of) != cluster.racks:
        raise Refused("conflict", f"name the pod of each of the {cluster.racks:,} racks")
    if not any(given.pod_of):
        new, told = cluster.with_pods((), 0), "The site has two tiers, and no pods."
    else:
        cores = given.cores or cluster.cores or cluster.spines
        after = Topology(cluster.racks, cluster.spines, given.pod_of, cores)
        if problem := pods_problem(after):
            raise Refused("impossible", problem)
        if given.core_link_gbps is None and cores != cluster.cores:
            raise Refused("impossible", "say what a link between a pod and a core carries")
        new = cluster.with_pods(given.pod_of, cores, given.core_link_gbps)
        told = f"The site has {after.pods:,} pods, joined by {words.count(cores, 'core')}."
    renumber(state, new)
    follow_servers(state)
    if new.topology != cluster.topology:
        found = state.ledger.findings  # a core link's name may now mean another cable
        state.ledger.findings = tuple(each for each in found if not each.cable.is_core)
        for job in sorted(state.placed(), key=lambda job: job.id):  # alike on every replica
            _move_to_pods(state, job, cluster.topology, new.topology)
    state.ledger.generation += 1
    return Done(told)


def _move_to_pods(state: State, job: Job, before: Topology, after: Topology) -> None:
    """Tells a job's agents their pods, and drops the pins and detours that are numbered anew."""
    if job.spec.part:  # its launches have the other parts' peers
        state.changes.servers.update(job.placement.servers)
    if len({peer.rack for peer in job.latest.peers}) < 2:
        return
    rack_of = state.ledger.cluster.rack_of
    pins = (
        pin
        for pin in job.plan.pins
        if not before.crosses_core(rack_of[pin.source], rack_of[pin.destination])
        and not after.crosses_core(rack_of[pin.source], rack_of[pin.destination])
    )
    peers = tuple(replace(peer, pod=after.pod(peer.rack)) for peer in job.latest.peers)
    detours = tuple(cable for cable in job.latest.detours if not cable.is_core)
    job = job.with_attempt(peers=peers, detours=detours)
    put_plan(state, job, replace(job.plan, pins=tuple(pins)))
