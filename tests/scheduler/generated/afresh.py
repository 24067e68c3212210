"""What readers are told, worked out from every record each time. The indexes must agree."""

from collections import Counter

from hocket.model import api
from hocket.model.arrays import element_id, id_order, parse_array, split_id
from hocket.model.topology import UP
from hocket.scheduler.api import server_views
from hocket.scheduler.api.job_lists import matches
from hocket.scheduler.api.job_summaries import summary
from hocket.scheduler.core.calendar.choosing import servers_of
from hocket.scheduler.core.state import elements
from hocket.slurm.nodes import Node


def servers(replica):
    present = (n for n, server in enumerate(replica.state.servers) if not server.removed)
    return [server_views.view(replica, number) for number in present]


def nodes(state, views, pools):
    begun = (it for it in state.ledger.calendar if it.start_s <= state.ledger.date_s)
    words = {
        number: "maint" if entry.maintenance else "reserved"
        for entry in sorted(begun, key=lambda it: it.maintenance)
        for number in servers_of(state, entry)
    }
    return [
        Node(view, pool, pool is pools[0], words.get(view.server, ""))
        for pool in pools
        for view in views
        if view.pool == pool.name
    ]


def racks(state, views):
    cluster, found = state.ledger.cluster, []
    for rack in range(cluster.racks):
        own = [view for view in views if view.rack == rack]
        up = [view for view in own if view.state == "up"]
        busy = sum(view.busy_slots for view in own)
        slots = sum(cluster.pool(view.pool).accelerators_per_server for view in own)
        repaired = (sum(bool(view.maintenance) for view in some) for some in (own, up))
        pod = cluster.pod_of[rack] if cluster.pod_of else None
        found.append(api.RackView(rack, len(own), len(up), busy, slots, pod, *repaired))
    return found


def pods(state, racks):
    ledger, found = state.ledger, []
    for pod in sorted(set(ledger.cluster.pod_of)):
        own = [rack for rack in racks if rack.pod == pod]
        fields = "servers", "servers_up", "busy_slots", "slots"
        sums = (sum(getattr(rack, field) for rack in own) for field in fields)
        links = ledger.cluster.topology.one_way(pod, UP, is_core=True)
        gbps = sum(ledger.link_gbps.get(link, ledger.cluster.link_gbps[link]) for link in links)
        repaired = sum(rack.servers_up_in_maintenance for rack in own)
        found.append(api.PodView(pod, [rack.rack for rack in own], *sums, gbps, repaired))
    return found


def jobs(state, query):
    def is_listed(job):
        array = state.jobs.get(split_id(job.id)[0])
        return not job.is_element or bool(query.name and array and array.spec.name != query.name)

    own = (job for job in state.jobs.values() if query.user in (None, job.user))
    found = [summary(state, job) for job in own if is_listed(job) and matches(state, query, job)]
    return sorted(found, key=lambda job: id_order(job.job), reverse=True)


def elements_of(state, array):
    ids = (element_id(array.id, index) for index in parse_array(array.spec.array).indices)
    known = filter(None, (elements.known(state, each) for each in ids))
    return [summary(state, job, with_nodes=True) for job in known]


def active(state):
    """Oldest first, with each array as its elements."""
    found = []
    for job in sorted(state.jobs.values(), key=lambda job: id_order(job.id)):
        if not job.is_element:
            found += elements_of(state, job) if job.array else [summary(state, job, True)]
    return [job for job in found if job.state not in api.FINISHED]


def queue(state, user):
    own = (job for job in state.queued() if user in (None, job.user))
    places = sorted((bool(job.array), job.queued_uptime_s, id_order(job.id)) for job in own)
    return list(dict.fromkeys(order[1] for _, _, order in places))


def queue_by_tenant(state):
    counts, accelerators, oldest_s = Counter(), Counter(), {}
    for job in state.queued():
        count, tenant = job.progress.unmade.count if job.array else 1, job.spec.tenant
        counts[tenant] += count
        accelerators[tenant] += count * job.accelerators
        oldest_s[tenant] = min(job.queued_uptime_s, oldest_s.get(tenant, job.queued_uptime_s))
    return counts, accelerators, oldest_s
