"""A cluster as a leaf-spine of Linux routers: the `ip` and `tc` commands for each of them.

Every server, rack and spine is a network namespace, and every cable a veth pair. A cable's end is
named after what is at its other end. All cables are point to point, so all ends share one hardware
address and nobody needs ARP.

A rack has one multipath route over all spines, so the kernel's own ECMP picks a connection's spine
by a secret hash of its addresses and ports. Before that, the rack looks in a routing table for the
source server. A pin is a route there. So are the spines that `Cluster.hashed_spine` names, with a
worse metric, if the cluster's hash is to be known. Where such a route has several spines, the
kernel's hash chooses among them. Spraying overrides the routes, packet by packet, by the low bits
of the IP identification field. Switches have addresses only to answer probes.

Only the links between racks and spines are limited, as in the model. A busy link serves its source
servers in turn. Emulated jobs' acknowledgements and other tiny packets skip the queue, as
congestion notices do on a RoCE fabric. Rates are true, with no scale factor: a link of 0.1 Gbit/s
in the cluster file carries 100 Mbit/s of payload.
"""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from ipaddress import IPv4Address

from hocket.model.cluster import Cluster

SERVER_INTERFACE = "fabric0"
FLOWS_VARIABLE = "HOCKET_FLOWS_PER_PAIR"  # tells emulated jobs how many connections to open
# Only sockets with this type of service have their tiny packets skip the queue. On a connection
# that sends both ways, as gloo's do, TCP drops data that its own acknowledgements have overtaken.
PROMPT_TOS = 0x10

_FIRST_ADDRESS = IPv4Address("10.77.0.1")
_FIRST_SPINE_ADDRESS = IPv4Address("10.78.0.1")
_FIRST_RACK_ADDRESS = IPv4Address("10.79.0.1")
_END = "address 02:00:00:00:00:01 mtu 9000 gso_max_size 16000"
_NEXT_HOP = "via 169.254.0.1 onlink"
_FIRST_TABLE = 1000
_PINNED_METRIC, _HASHED_METRIC = 1, 2
_FRAME_BYTES, _PAYLOAD_BYTES = 9014, 8948
_QUEUE_BYTES = 2_000_000
_SPRAY_BUCKETS = 256


def address(server: int) -> str:
    return str(_FIRST_ADDRESS + server)


def namespaces(cluster: Cluster) -> list[str]:
    counts = {"server": cluster.servers, "rack": cluster.racks, "spine": cluster.spines}
    return [f"{kind}{number}" for kind, count in counts.items() for number in range(count)]


def cables(cluster: Cluster, holders: Mapping[str, int]) -> Iterator[str]:
    """The `ip` commands that make the cables, given the process that holds each namespace."""

    def cable(rack: int, other: str, end_in_other: str) -> str:
        return (
            f"link add {other} netns {holders[f'rack{rack}']} {_END} type veth "
            f"peer name {end_in_other} netns {holders[other]} {_END}"
        )

    for server, rack in enumerate(cluster.rack_of):
        yield cable(rack, f"server{server}", SERVER_INTERFACE)
    for rack in range(cluster.racks):
        for spine in range(cluster.spines):
            yield cable(rack, f"spine{spine}", f"rack{rack}")


def server_routes(server: int) -> Iterator[str]:
    yield from _raise_ends([SERVER_INTERFACE])
    yield f"address add {address(server)}/32 dev {SERVER_INTERFACE}"
    yield f"route add default dev {SERVER_INTERFACE} {_NEXT_HOP}"


def rack_routes(cluster: Cluster, rack: int) -> Iterator[str]:
    members = cluster.servers_by_rack()[rack]
    yield from _raise_ends([f"server{server}" for server in members])
    yield from _raise_ends([f"spine{spine}" for spine in range(cluster.spines)])
    yield f"address add {_FIRST_RACK_ADDRESS + rack}/32 dev lo"
    yield multipath_route(range(cluster.spines))
    for source in members:
        yield f"route add {address(source)} dev server{source} {_NEXT_HOP}"
        yield f"rule add iif server{source} lookup {_FIRST_TABLE + source}"
        for destination in _strangers(cluster, rack) if cluster.hash_known else ():
            route = _route(source, address(destination), _HASHED_METRIC)
            flows = range(cluster.flows_per_pair)
            spines = (cluster.hashed_spine(source, destination, flow) for flow in flows)
            yield f"route add {route} {_over(spines)}"


def multipath_route(spines: Iterable[int]) -> str:
    return f"route replace default {_over(spines)}"


def spine_routes(cluster: Cluster, spine: int) -> Iterator[str]:
    yield from _raise_ends([f"rack{rack}" for rack in range(cluster.racks)])
    yield f"address add {_FIRST_SPINE_ADDRESS + spine}/32 dev lo"
    for server, rack in enumerate(cluster.rack_of):
        yield f"route add {address(server)} dev rack{rack} {_NEXT_HOP}"


def pin_script(source: int) -> str:
    """For `sed -E`: turns what an agent tells its route hook into commands for `ip` in the rack."""
    route = _route(source, r"\1", _PINNED_METRIC)
    over = _over([r"\2"])
    unpin, pin = (
        f"s/.* (.*) none$/route flush {route}/",
        f"s/.* (.*) (.*)/route replace {route} {over}/",
    )
    return f"{unpin}; t; {pin}; s/,/ {_NEXT_HOP} nexthop dev spine/g"


def server_queue(cluster: Cluster, server: int) -> str:
    limits = f"rate {_rate(cluster.pool_of(server).server_gbps)} burst 32000 limit {_QUEUE_BYTES}"
    return f"qdisc add dev {SERVER_INTERFACE} root tbf {limits}"


def rack_queues(cluster: Cluster, rack: int) -> Iterator[str]:
    members = cluster.servers_by_rack()[rack]
    for spine in range(cluster.spines):
        yield from _limit(f"spine{spine}", cluster.link_gbps[cluster.uplink(rack, spine)], members)
    if cluster.routing == "sprayed":
        for source in members:
            yield from _spray(f"server{source}", cluster.spines, members)


def spine_queues(cluster: Cluster, spine: int) -> Iterator[str]:
    for rack in range(cluster.racks):
        gbps = cluster.link_gbps[cluster.downlink(rack, spine)]
        yield from _limit(f"rack{rack}", gbps, _strangers(cluster, rack))


def _raise_ends(ends: Sequence[str]) -> Iterator[str]:
    yield "link set lo up"
    for end in ends:
        yield f"link set {end} addrgenmode none arp off"
        yield f"link set {end} up"


def _strangers(cluster: Cluster, rack: int) -> list[int]:
    return [server for server, its_rack in enumerate(cluster.rack_of) if its_rack != rack]


def _route(source: int, destination: str, metric: int) -> str:
    return f"{destination} table {_FIRST_TABLE + source} metric {metric}"


def _over(spines: Iterable[int | str]) -> str:
    return " ".join(f"nexthop dev spine{spine} {_NEXT_HOP}" for spine in spines)


def _rate(payload_gbps: float) -> str:
    return f"{payload_gbps * 1e9 * _FRAME_BYTES / _PAYLOAD_BYTES:.0f}bit"


def _limit(end: str, gbps: float, sources: Sequence[int]) -> Iterator[str]:
    """Each source's class has next to no rate of its own, and borrows from the link's in turn."""
    rate = _rate(gbps)
    ceiling = f"ceil {rate} cburst 16000 quantum {_FRAME_BYTES}"
    classify = f"filter add dev {end} parent 1: protocol ip"
    yield f"qdisc add dev {end} root handle 1: htb"
    yield f"class add dev {end} parent 1: classid 1:1 htb rate {rate} burst 16000 {ceiling}"
    tiny_and_prompt = f"match u16 0 0xff80 at 2 match ip tos {PROMPT_TOS:#x} 0xfc"
    yield f"{classify} prio 1 u32 {tiny_and_prompt} flowid 1:0"
    for number, source in enumerate(sources, start=2):
        queue = f"1:{number:x}"
        yield f"class add dev {end} parent 1:1 classid {queue} htb rate 8kbit burst 1 {ceiling}"
        yield f"qdisc add dev {end} parent {queue} bfifo limit {_QUEUE_BYTES}"
        yield f"{classify} prio 2 u32 match ip src {address(source)} flowid {queue}"


def _spray(end: str, spines: int, neighbours: Sequence[int]) -> Iterator[str]:
    classify = f"filter add dev {end} ingress protocol ip"
    yield f"qdisc add dev {end} ingress"
    for neighbour in neighbours:
        yield f"{classify} prio 1 u32 match ip dst {address(neighbour)} flowid :1"
    for bucket in range(_SPRAY_BUCKETS):
        yield (
            f"{classify} prio 2 u32 match u16 {bucket} {_SPRAY_BUCKETS - 1:#x} at 4 "
            f"action mirred egress redirect dev spine{bucket % spines}"
        )
