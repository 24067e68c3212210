"""A cluster as a network of Linux routers: the `ip` and `tc` commands for each of them.

Every server and every switch is a network namespace, and every cable a veth pair. A cable's end is
named after what is at its other end. All cables are point to point, so all ends share one hardware
address and nobody needs ARP.

A rack has one multipath route over all spines, so the kernel's own ECMP picks a connection's spine
by a secret hash of its addresses and ports. Before that, the rack looks in a routing table for the
source server. A pin is a route there. So are the spines that `Cluster.hashed_spine` names, with a
worse metric, if the cluster's hash is to be known. Where such a route has several spines, the
kernel's hash chooses among them. Spraying overrides the routes, packet by packet, by the low bits
of the IP identification field. Switches have addresses only to answer probes. On a site with pods,
a spine chooses among its cores in the same ways.

Only the links between switches are limited, as in the model. A busy link serves its source
servers in turn. Emulated jobs' acknowledgements and other tiny packets skip the queue, as
congestion notices do on a RoCE fabric. Rates are true, with no scale factor: a link of 0.1 Gbit/s
in the cluster file carries 100 Mbit/s of payload.
"""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from ipaddress import IPv4Address
from itertools import product
from typing import NamedTuple

from hocket.model.cluster import Cluster
from hocket.model.topology import DOWN, UP, flow_hash

SERVER_INTERFACE = "fabric0"
# Only sockets with this type of service have their tiny packets skip the queue. On a connection
# that sends both ways, as gloo's do, TCP drops data that its own acknowledgements have overtaken.
PROMPT_TOS = 0x10

_FIRST_ADDRESS = IPv4Address("10.77.0.1")
_FIRST_SPINE_ADDRESS = IPv4Address("10.78.0.1")
_FIRST_RACK_ADDRESS = IPv4Address("10.79.0.1")
_FIRST_CORE_ADDRESS = IPv4Address("10.80.0.1")
_END = "address 02:00:00:00:00:01 mtu 9000 gso_max_size 16000"
_NEXT_HOP = "via 169.254.0.1 onlink"
_FIRST_TABLE = 1000
_PINNED_METRIC, _HASHED_METRIC = 1, 2
_FRAME_BYTES = 9014
# At these low rates a job with many flows sends small packets, whose headers must not count.
_PAYLOAD_ONLY = "stab overhead -66"
_QUEUE_BYTES = 2_000_000
_SPRAY_BUCKETS = 256
_TCP = 6


def address(server: int) -> str:
    return str(_FIRST_ADDRESS + server)


class Switch(NamedTuple):
    name: str  # of its namespace
    address: IPv4Address
    below: dict[str, list[int]]  # by the end of each cable down, the servers that it leads to
    above: dict[int, str]  # by path, the end of the cable up that it takes
    links: dict[str, int]  # by the end of each limited cable, the link that leaves there

    @property
    def servers(self) -> list[int]:
        return [server for servers in self.below.values() for server in servers]

    @property
    def ways_up(self) -> list[str]:
        return list(dict.fromkeys(self.above.values()))


def spine_name(cluster: Cluster, pod: int, spine: int) -> str:
    return f"pod{pod}spine{spine}" if cluster.pod_of else f"spine{spine}"


def switches(cluster: Cluster) -> list[Switch]:
    """The racks in order, then the spines pod by pod, and then the cores."""
    topology, by_rack = cluster.topology, cluster.servers_by_rack()
    pods, spines = range(topology.pods), range(cluster.spines)
    racks_of = [[n for n in range(cluster.racks) if topology.pod(n) == pod] for pod in pods]
    found = [
        Switch(
            f"rack{rack}",
            _FIRST_RACK_ADDRESS + rack,
            {f"server{server}": [server] for server in servers},
            {path: f"spine{spine}" for path, spine in enumerate(topology.spines_by_path())},
            {f"spine{spine}": cluster.uplink(rack, spine) for spine in spines},
        )
        for rack, servers in enumerate(by_rack)
    ]
    for pod, spine in product(pods, spines):
        cores = range(spine, cluster.cores, cluster.spines)
        links = {f"rack{rack}": cluster.downlink(rack, spine) for rack in racks_of[pod]}
        found.append(
            Switch(
                spine_name(cluster, pod, spine),
                _FIRST_SPINE_ADDRESS + pod * cluster.spines + spine,
                {f"rack{rack}": list(by_rack[rack]) for rack in racks_of[pod]},
                {core: f"core{core}" for core in cores},
                links | {f"core{core}": topology.core_link(pod, core, UP) for core in cores},
            )
        )
    in_pods = {f"pod{pod}": [n for rack in racks_of[pod] for n in by_rack[rack]] for pod in pods}
    for core in range(cluster.cores):
        links = {f"pod{pod}": topology.core_link(pod, core, DOWN) for pod in pods}
        found.append(Switch(f"core{core}", _FIRST_CORE_ADDRESS + core, in_pods, {}, links))
    return found


def namespaces(cluster: Cluster) -> list[str]:
    servers = [f"server{server}" for server in range(cluster.servers)]
    return servers + [switch.name for switch in switches(cluster)]


def cables(cluster: Cluster, holders: Mapping[str, int]) -> Iterator[str]:
    """The `ip` commands that make the cables, given the process that holds each namespace."""
    topology = cluster.topology
    for server, rack in enumerate(cluster.rack_of):
        name = f"server{server}"
        yield cable(holders[f"rack{rack}"], name, holders[name], SERVER_INTERFACE)
    for rack, spine in product(range(cluster.racks), range(cluster.spines)):
        above = holders[spine_name(cluster, topology.pod(rack), spine)]
        yield cable(holders[f"rack{rack}"], f"spine{spine}", above, f"rack{rack}")
    for pod, core in product(range(topology.pods), range(cluster.cores)):
        below = holders[spine_name(cluster, pod, core % cluster.spines)]
        yield cable(below, f"core{core}", holders[f"core{core}"], f"pod{pod}")


def cable(holder: int, end: str, other_holder: int, other_end: str) -> str:
    return (
        f"link add {end} netns {holder} {_END} type veth "
        f"peer name {other_end} netns {other_holder} {_END}"
    )


def server_routes(server: int) -> Iterator[str]:
    yield from raise_ends([SERVER_INTERFACE])
    yield f"address add {address(server)}/32 dev {SERVER_INTERFACE}"
    yield f"route add default dev {SERVER_INTERFACE} {_NEXT_HOP}"


def switch_routes(cluster: Cluster, switch: Switch) -> Iterator[str]:
    yield from raise_ends([*switch.below, *switch.ways_up])
    yield f"address add {switch.address}/32 dev lo"
    for end, servers in switch.below.items():
        yield from (f"route add {address(server)} {_over([end])}" for server in servers)
        if end.startswith("rack"):
            yield f"route add {_FIRST_RACK_ADDRESS + int(end.removeprefix('rack'))} {_over([end])}"
    if not switch.above:
        return
    yield multipath_route(switch.ways_up)
    yield "rule add priority 1 lookup main suppress_prefixlength 0"  # no pin leads up and back
    for source in switch.servers:
        yield f"rule add priority 2 from {address(source)} lookup {_FIRST_TABLE + source}"
        for destination in _strangers(cluster, switch.servers) if cluster.hash_known else ():
            paths = cluster.topology.paths(cluster.rack_of[source], cluster.rack_of[destination])
            taken = (
                flow_hash(source, destination, n) % paths for n in range(cluster.flows_per_pair)
            )
            if ends := [switch.above[path] for path in taken if path in switch.above]:
                route = _route(source, address(destination), _HASHED_METRIC)
                yield f"route add {route} {_over(ends)}"


def multipath_route(ends: Iterable[str], destination: str = "default") -> str:
    return f"route replace {destination} {_over(ends)}"


def pin_script(source: int, switch: Switch) -> str:
    """For `awk`: turns what an agent tells its route hook into commands for `ip` in this switch."""
    hops = "; ".join(f'hop[{path}] = " {_over([end])}"' for path, end in switch.above.items())
    route = _route(source, '" $2 "', _PINNED_METRIC)
    return (
        f'BEGIN {{ {hops} }} {{ over = ""; count = split($3, paths, ","); '
        "for (n = 1; n <= count; n++) over = over hop[paths[n]]; "
        f'print "route " (over ? "replace" : "flush") " {route}" over }}'
    )


def server_queue(cluster: Cluster, server: int) -> str:
    limits = f"rate {_rate(cluster.pool_of(server).server_gbps)} burst 32000 limit {_QUEUE_BYTES}"
    return f"qdisc add dev {SERVER_INTERFACE} root {_PAYLOAD_ONLY} tbf {limits}"


def switch_queues(cluster: Cluster, switch: Switch) -> Iterator[str]:
    for end, link in switch.links.items():
        sources = _strangers(cluster, switch.below[end]) if end in switch.below else switch.servers
        yield from _limit(end, cluster.link_gbps[link], sources)
    for end in switch.below if cluster.routing == "sprayed" and switch.above else ():
        yield from _spray(end, switch, cluster.cores or cluster.spines)


def raise_ends(ends: Sequence[str]) -> Iterator[str]:
    yield "link set lo up"
    for end in ends:
        yield f"link set {end} addrgenmode none arp off"
        yield f"link set {end} up"


def _strangers(cluster: Cluster, servers: Iterable[int]) -> list[int]:
    return sorted(set(range(cluster.servers)).difference(servers))


def _route(source: int, destination: str, metric: int) -> str:
    return f"{destination} table {_FIRST_TABLE + source} metric {metric}"


def _over(ends: Iterable[str]) -> str:
    return " ".join(f"nexthop dev {end} {_NEXT_HOP}" for end in ends)


def _rate(payload_gbps: float) -> str:
    return f"{payload_gbps * 1e9:.0f}bit"


def _limit(end: str, gbps: float, sources: Sequence[int]) -> Iterator[str]:
    """Each source's class has next to no rate of its own, and borrows from the link's in turn."""
    rate = _rate(gbps)
    ceiling = f"ceil {rate} cburst 16000 quantum {_FRAME_BYTES}"
    classify = f"filter add dev {end} parent 1: protocol ip"
    yield f"qdisc add dev {end} root handle 1: {_PAYLOAD_ONLY} htb"
    yield f"class add dev {end} parent 1: classid 1:1 htb rate {rate} burst 16000 {ceiling}"
    tiny_and_prompt = f"match u16 0 0xff80 at 2 match ip tos {PROMPT_TOS:#x} 0xfc"
    yield f"{classify} prio 1 u32 {tiny_and_prompt} flowid 1:0"
    for number, source in enumerate(sources, start=2):
        queue = f"1:{number:x}"
        yield f"class add dev {end} parent 1:1 classid {queue} htb rate 8kbit burst 1 {ceiling}"
        yield f"qdisc add dev {end} parent {queue} bfifo limit {_QUEUE_BYTES}"
        yield f"{classify} prio 2 u32 match ip src {address(source)} flowid {queue}"


def _spray(end: str, switch: Switch, paths: int) -> Iterator[str]:
    """Only TCP, since a redirected packet loses no hop, and probes could not count switches."""
    classify = f"filter add dev {end} ingress protocol ip"
    yield f"qdisc add dev {end} ingress"
    for neighbour in switch.servers:
        yield f"{classify} prio 1 u32 match ip dst {address(neighbour)} flowid :1"
    for bucket in range(_SPRAY_BUCKETS):
        if way_up := switch.above.get(bucket % paths):
            yield (
                f"{classify} prio 2 u32 match u16 {bucket} {_SPRAY_BUCKETS - 1:#x} at 4 "
                f"match ip protocol {_TCP} 0xff action mirred egress redirect dev {way_up}"
            )
