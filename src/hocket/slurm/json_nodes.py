"""Nodes, partitions and reservations in Slurm's JSON."""

from collections.abc import Sequence

from hocket.model import hostlist
from hocket.model.calendar_api import ReservationView
from hocket.model.pool import PoolView
from hocket.slurm.json_form import Fields, date, minutes, number
from hocket.slurm.nodes import Node, cores_by_use, names_of, nodes_by_use, reservation_flags

_USES = "allocated", "idle", "other", "total"


def node(node: Node) -> Fields:
    features = [node.pool.accelerator.lower()] if node.pool.accelerator else []
    return {
        "active_features": features,
        "address": node.name,
        "alloc_cpus": node.busy_cores,
        "alloc_idle_cpus": node.cores - node.busy_cores,
        "alloc_memory": node.busy_memory_mib,
        "cpus": node.cores,
        "effective_cpus": node.cores,
        "features": features,
        "gres": node.gres(node.gpus) if node.gpus else "",
        "gres_used": node.gres(node.server.busy_slots) if node.gpus else "",
        "hostname": node.name,
        "name": node.name,
        "partitions": [node.pool.name],
        "real_memory": node.memory_mib,
        "reason": node.server.reason,
        "state": _state(node),
        "tres": node.resources,
        "tres_used": node.busy_resources,
    }


def _state(node: Node) -> list[str]:
    return [{"MAINT": "MAINTENANCE"}.get(it, it) for it in node.state_and_flags]


def group(nodes: Sequence[Node], of_pool: Fields) -> Fields:
    """A row of `sinfo`, whose nodes are alike in all but their names."""
    first, count = node(nodes[0]), sum(it.servers for it in nodes)
    cores, memory_mib, features = nodes[0].cores, nodes[0].memory_mib, nodes[0].pool.accelerator
    return {
        "node": {"state": first["state"]},
        "nodes": {
            **dict(zip(_USES, nodes_by_use(nodes), strict=True)),
            "nodes": hostlist.expand(names_of(nodes), count),
        },
        "cpus": {
            **dict(zip(_USES, cores_by_use(nodes), strict=True)),
            "minimum": cores,
            "maximum": cores,
        },
        "memory": {
            "minimum": memory_mib,
            "maximum": memory_mib,
            "allocated": first["alloc_memory"],
        },
        "features": {"total": features.lower(), "active": features.lower()},
        "gres": {"total": first["gres"], "used": first["gres_used"]},
        "reason": {"description": first["reason"]},
        "partition": of_pool,
    }


def partition(pool: PoolView, is_default: bool, own: Sequence[Node]) -> Fields:
    count, cores = nodes_by_use(own)[-1], cores_by_use(own)[-1]
    return {
        "cpus": {"total": cores},
        "defaults": {"time": minutes(pool.usual_limit_s) if pool.usual_limit_s else number(None)},
        "flags": ["DEFAULT"] * is_default,
        "maximums": {"time": minutes(pool.longest_limit_s)},
        "name": pool.name,
        "nodes": {"configured": names_of(own), "total": count},
        "partition": {"state": ["UP"]},
        "tres": {"configured": f"cpu={cores},node={count},gres/gpu={pool.accelerators}"},
    }


def reservation(entry: ReservationView, own: Sequence[Node]) -> Fields:
    return {
        "accounts": ",".join(entry.tenants),
        "end_time": date(entry.end_s),
        "flags": reservation_flags(entry),
        "name": entry.name,
        "node_count": nodes_by_use(own)[-1],
        "node_list": names_of(own),
        "partition": ",".join(entry.sizes),
        "start_time": date(entry.start_s),
        "users": ",".join(entry.users),
    }
