"""`sinfo`: pools as partitions. Nodes that are alike in all that is shown share a row."""

from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence

from hocket.client import Client
from hocket.model.errors import HocketError
from hocket.model.listings import GroupQuery
from hocket.slurm.binding import hosts_in
from hocket.slurm.columns import Field, Layout
from hocket.slurm.job_words import clock
from hocket.slurm.nodes import (
    IN_USE,
    OUT_OF_USE,
    SHORT_STATES,
    Node,
    cores_by_use,
    names_of,
    nodes_by_use,
    nodes_of,
)
from hocket.slurm.options import Options
from hocket.slurm.other_tables import SINFO

Nodes = Sequence[Node]

_FORMATS = {  # {pool} and {node} are the widths that their names need
    "list-reasons": "%40E %N",
    "summarize": "%{pool}P %.5a %.10l %.16F %N",
    "Node": "%{node}N  %.6D %.{pool}P %6t",
    "long": "%{pool}P %.5a %.10l %.5c %.8m %.14G %.6D %.11T %N",
    "": "%{pool}P %.5a %.10l %.6D %.6t %N",
}
_NAMED = {
    **{word: {name} for name, short in SHORT_STATES.items() for word in (name, short)},
    **dict.fromkeys(["alloc", "allocated"], IN_USE),
    "drain": {"draining", "drained"},
    "all": set(SHORT_STATES),
}


def _of_each(letter: str, name: str, title: str, read: Callable[[Node], object]) -> Field[Nodes]:
    return Field(letter, name, title, lambda nodes: read(nodes[0]))


def _limit(limit_s: float) -> str:
    return clock(limit_s, is_padded=False) if limit_s else ""


def _size(nodes: Nodes) -> int:
    return sum(node.servers for node in nodes)


def _nodes_by_use(nodes: Nodes) -> str:
    return "/".join(map(str, nodes_by_use(nodes)))


def _cores_by_use(nodes: Nodes) -> str:
    return "/".join(map(str, cores_by_use(nodes)))


def _names(nodes: Nodes) -> str:
    return nodes[0].name if len(nodes) == nodes[0].servers == 1 else names_of(nodes)


_TOTALS: list[Field[Nodes]] = [
    Field("D", "Nodes", "NODES", _size),
    Field("N", "NodeList", "NODELIST", _names),
    Field("A", "NodeAI", "NODES(A/I)", lambda nodes: _nodes_by_use(nodes).rsplit("/", 2)[0]),
    Field("F", "NodeAIOT", "NODES(A/I/O/T)", _nodes_by_use),
    Field("C", "CPUsState", "CPUS(A/I/O/T)", _cores_by_use),
]
_FIELDS = [
    _of_each("P", "Partition", "PARTITION", lambda node: node.pool.name + "*" * node.is_default),
    _of_each("R", "PartitionName", "PARTITION", lambda node: node.pool.name),
    _of_each("a", "Available", "AVAIL", lambda node: "up"),
    _of_each(
        "l", "Time", "TIMELIMIT", lambda node: _limit(node.pool.longest_limit_s) or "infinite"
    ),
    _of_each("L", "DefaultTime", "DEFAULTTIME", lambda it: _limit(it.pool.usual_limit_s) or "n/a"),
    _of_each("t", "StateCompact", "STATE", lambda node: SHORT_STATES[node.state] + node.mark),
    _of_each("T", "StateLong", "STATE", lambda node: node.state + node.mark),
    _of_each("E", "Reason", "REASON", lambda node: node.server.reason or "none"),
    _of_each("n", "NodeHost", "HOSTNAMES", lambda node: node.name),
    _of_each("o", "NodeAddr", "NODE_ADDR", lambda node: node.name),
    _of_each("c", "CPUs", "CPUS", lambda node: node.cores),
    _of_each("m", "Memory", "MEMORY", lambda node: node.memory_mib),
    _of_each("G", "Gres", "GRES", lambda node: node.gres(node.gpus)),
    _of_each("", "GresUsed", "GRES_USED", lambda node: node.gres(node.server.busy_slots)),
    _of_each("f", "Features", "AVAIL_FEATURES", lambda node: node.features),
    _of_each("b", "Features_act", "ACTIVE_FEATURES", lambda node: node.features),
    *_TOTALS,
]


def sinfo(arguments: Sequence[str]) -> int:
    options, others = SINFO.parse(arguments)
    if others:
        raise HocketError(f"{others[0]} is not an option; name nodes with -n")
    hosts = set(hosts_in(options["nodes"])) if "nodes" in options else None
    if "json" in options:
        _print_json(options, hosts)
        return 0
    asked = Layout(_FIELDS, options, _usual_format(options).format(pool=1, node=1))
    query = GroupQuery(
        reason=asked.has("Reason"),
        size=asked.has("CPUs", "Memory", "CPUsState"),
        use=asked.has("GresUsed", "CPUsState"),
        names="Node" in options or asked.has("NodeHost", "NodeAddr"),
    )
    with Client.for_site() as client:
        print_table(nodes_of(client, query, hosts)[0], options)
    return 0


def _print_json(options: Options, hosts: set[str] | None) -> None:
    from hocket.slurm import json_form, json_nodes  # tables start sooner without them

    json_form.check(options)
    query = GroupQuery(reason=True, size=True, use=True, names="Node" in options)
    with Client.for_site() as client:
        nodes, pools = nodes_of(client, query, hosts)
        every = nodes if hosts is None else nodes_of(client, GroupQuery(size=True))[0]
    partitions = {
        pool.name: json_nodes.partition(
            pool, pool is pools[0], [node for node in every if node.pool.name == pool.name]
        )
        for pool in pools
    }
    rows = defaultdict[tuple[object, ...], list[Node]](list)
    for node in _selected(nodes, options):
        use = node.server.busy_slots, node.busy_cores, node.busy_memory_mib
        look = node.pool.name, node.state, node.mark, node.server.reason, node.resources, *use
        rows[*look, "Node" in options and node.name].append(node)
    groups = [json_nodes.group(own, partitions[own[0].pool.name]) for own in rows.values()]
    json_form.print_document({"sinfo": groups}, is_dated=False)


def print_table(nodes: list[Node], options: Options) -> None:
    nodes, usual = list(_selected(nodes, options)), _usual_format(options)
    pool_width = max(map(len, ["PARTITION", *(f"{node.pool.name}*" for node in nodes)]))
    node_width = max(map(len, ["NODELIST", *(node.name for node in nodes)]))
    layout = Layout(_FIELDS, options, usual.format(pool=pool_width, node=node_width))
    apart = [column.field.read for column in layout.columns if column.field not in _TOTALS]
    apart += [_names] * ("Node" in options)
    rows = defaultdict[tuple[object, ...], list[Node]](list)
    for node in nodes:
        rows[tuple(read([node]) for read in apart)].append(node)
    layout.print(rows.values())


def _usual_format(options: Options) -> str:
    return next(text for name, text in _FORMATS.items() if name in options or not name)


def _selected(nodes: list[Node], options: Options) -> Iterator[Node]:
    states = OUT_OF_USE if "list-reasons" in options else _NAMED["all"]
    if "states" in options:
        words = set(filter(None, options["states"].lower().split(",")))
        if unknown := words.difference(_NAMED):
            raise HocketError(
                f"{min(unknown)} is not a node's state; there are {', '.join(_NAMED)}"
            )
        states = set().union(*(_NAMED[word] for word in words))
    pools = options["partition"].split(",") if "partition" in options else None
    for node in nodes:
        is_left_out = ("responding" if node.mark else "dead") in options
        if node.state in states and not is_left_out:
            yield from [node] * (pools is None or node.pool.name in pools)
