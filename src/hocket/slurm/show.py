"""`scontrol show` of jobs, steps, nodes, partitions and reservations, as pairs or as JSON."""

from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from importlib import import_module
from itertools import starmap
from typing import Any, NamedTuple

from msgspec.structs import replace

from hocket.client import Client
from hocket.model import hostlist
from hocket.model.api import JobDetail, JobQuery, JobSummary
from hocket.model.arrays import MOST_ELEMENTS, parse_array
from hocket.model.batch import CLUSTER_NAME
from hocket.model.calendar_api import ReservationView
from hocket.model.errors import HocketError
from hocket.model.listings import GroupQuery
from hocket.model.pool import PoolView
from hocket.model.words import printable
from hocket.slurm import job_words as words
from hocket.slurm.binding import hosts_in
from hocket.slurm.nodes import Node, names_of, nodes_of, reservation_flags
from hocket.slurm.options import Options
from hocket.slurm.selection import (
    RECENT_S,
    job_ids,
    selected,
    selected_rows,
    with_waiting_elements_joined,
)

REQUESTS_AT_ONCE = 8
CONFIG = {
    "ClusterName": CLUSTER_NAME,
    "MaxArraySize": MOST_ELEMENTS,
    "MinJobAge": f"{RECENT_S} sec",
}

Record = Sequence[dict[str, object]]


class Kind(NamedTuple):
    """Each field names a module and its function, so that a command loads only those it needs."""

    found: str  # gives the arguments of the other two, for each record
    as_pairs: str
    as_json: str


KINDS = {
    "job": Kind("show._jobs", "show._job", "json_jobs.detailed"),
    "node": Kind("show._nodes", "show._node", "json_nodes.node"),
    "partition": Kind("show._partitions", "show._partition", "json_nodes.partition"),
    "reservation": Kind("show._reservations", "show._reservation", "json_nodes.reservation"),
    "step": Kind("running_steps.found", "running_steps.as_pairs", "running_steps.as_json"),
}


def _function(name: str) -> Any:
    module, function = name.split(".")
    return getattr(import_module(f"hocket.slurm.{module}"), function)


def show(kind: str, name: str | None, options: Options) -> None:
    on_one_line = "oneliner" in options
    if name == "":  # as from a variable that is not set
        raise HocketError(f"the name of that {kind} is empty")
    with Client.for_site() as client:
        found = list(_function(KINDS[kind].found)(client, name))
    if name and not found:
        raise HocketError(f"there is no {kind} {name}")
    if "json" in options:
        from hocket.slurm import json_form

        json_form.check(options)
        as_json = _function(KINDS[kind].as_json)
        json_form.print_document({f"{kind}s": [as_json(*each) for each in found]})
        return
    if kind == "reservation" and not found and "quiet" not in options:
        print("No reservations in the system")
    for record in starmap(_function(KINDS[kind].as_pairs), found):
        lines = (" ".join(f"{key}={it}" for key, it in line.items()) for line in record if line)
        text = (" " if on_one_line else "\n   ").join(map(printable, lines))
        print(text, end="\n" if on_one_line else "\n\n")


def _jobs(client: Client, job: str | None) -> Iterator[tuple[JobDetail]]:
    if job:
        jobs = list(with_waiting_elements_joined(selected(client, {"jobs": job}, JobQuery())))
    else:
        jobs = selected_rows(client, {})

    def in_detail(row: JobSummary) -> tuple[JobDetail]:
        """A row may stand for several waiting elements, and then has the first one's details."""
        first = row if isinstance(row, JobDetail) else client.status(job_ids([row.job])[0])
        return (replace(first, job=row.job),)

    with ThreadPoolExecutor(REQUESTS_AT_ONCE) as pool:
        yield from pool.map(in_detail, jobs)


def _job(job: JobDetail) -> Record:
    spec, (array, _, index) = job.spec, job.job.partition("_")
    of_array = {"ArrayJobId": array, "ArrayTaskId": index.strip("[]")} if index else {}
    if index and spec.array and (limit := parse_array(spec.array).limit):
        of_array["ArrayTaskThrottle"] = str(limit)
    gpus = words.gpus_per_node(job)
    nodes = f"{job.fewest_servers}-{job.servers}" if job.fewest_servers else job.servers
    host = words.first_node(job)
    return [
        {"JobId": job.job.partition("_[")[0], **of_array}
        | words.of_its_set(job)
        | {"JobName": job.name},
        {"HetJobIdSet": f"{job.parts[0].job}-{job.parts[-1].job}"} if job.parts else {},
        {"UserId": job.user, "Account": job.tenant, "Priority": job.priority, "QOS": job.qos},
        {"JobState": words.state(job), "Reason": words.reason(job)}
        | {"Dependency": spec.dependency if job.awaits else "(null)"},
        {"Requeue": int(words.may_requeue(spec))}
        | {"Restarts": job.earlier_runs, "BatchFlag": int(bool(spec.batch))}
        | {"ExitCode": words.exit_code(job)},
        {"RunTime": words.clock(words.ran_s(job)), "TimeLimit": words.clock(job.time_limit_s)},
        {
            "SubmitTime": words.date(job.submitted_s),
            "EligibleTime": words.date(words.eligible_s(job)),
        },
        {"StartTime": words.date(words.started_s(job)), "EndTime": words.date(words.end_s(job))},
        {"Partition": job.pool, "ExcNodeList": spec.exclude or "(null)"},
        {"Reservation": spec.reservation} if spec.reservation else {},
        {"NodeList": job.nodes or "(null)"},
        {"BatchHost": host} if host else {},
        {"NumNodes": nodes, "NumCPUs": job.cores * job.servers}
        | {"CPUs/Task": spec.env.get("SLURM_CPUS_PER_TASK", 1)},
        {"SegmentSize": spec.segment} if spec.segment > 1 else {},
        {"ReqTRES": words.resources(job), "AllocTRES": words.resources(job) if host else "(null)"},
        {"MinCPUsNode": job.cores, "MinMemoryNode": words.size(words.memory_mib(job))},
        {"Command": words.command(spec) or "(null)"},
        {"WorkDir": spec.workdir or ""},
        {"StdErr": words.file(job, spec.error or spec.output)},
        {"StdOut": words.file(job, spec.output)},
        {"TresPerNode": gpus} if gpus else {},
    ]


def _nodes(client: Client, names: str | None) -> Iterator[tuple[Node]]:
    hosts = hosts_in(names) if names else None
    query = GroupQuery(reason=True, size=True, use=True, names=True)
    nodes = nodes_of(client, query, hosts and set(hosts))[0]
    if hosts:
        known = {name: node for node in nodes for name in (node.server.name, node.name)}
        if unknown := set(hosts).difference(known):
            raise HocketError(f"there is no node {min(unknown)}")
        nodes = [known[host] for host in hosts]
    return zip(nodes)


def _node(node: Node) -> Record:
    server = node.server
    return [
        {"NodeName": node.name},
        {"CPUAlloc": node.busy_cores, "CPUEfctv": node.cores, "CPUTot": node.cores},
        {"AvailableFeatures": node.features},
        {"Gres": node.gres(node.gpus)},
        {"NodeAddr": node.name, "NodeHostName": node.name},
        {"RealMemory": node.memory_mib, "AllocMem": node.busy_memory_mib},
        {"State": "+".join(node.state_and_flags)},
        {"Partitions": node.pool.name},
        {"CfgTRES": node.resources},
        {"AllocTRES": node.busy_resources},
        {"Reason": server.reason} if server.reason else {},
    ]


def _partitions(client: Client, name: str | None) -> Iterator[tuple[PoolView, bool, list[Node]]]:
    nodes, pools = nodes_of(client, GroupQuery(size=True))
    for pool in (pool for pool in pools if name in (None, pool.name)):
        yield pool, pool is pools[0], [node for node in nodes if node.pool.name == pool.name]


def _partition(pool: PoolView, is_default: bool, own: list[Node]) -> Record:
    cores = sum(node.servers * node.cores for node in own)
    count = sum(node.servers for node in own)
    return [
        {"PartitionName": pool.name},
        {"Default": "YES" if is_default else "NO"},
        {"DefaultTime": words.clock(pool.usual_limit_s) if pool.usual_limit_s else "NONE"}
        | {"MaxTime": words.clock(pool.longest_limit_s or None)},
        {"Nodes": names_of(own) or "(null)"},
        {"State": "UP", "TotalCPUs": cores, "TotalNodes": count},
        {"TRES": f"cpu={cores},node={count},gres/gpu={pool.accelerators}"},
    ]


def _reservations(client: Client, name: str | None) -> Iterator[tuple[ReservationView, list[Node]]]:
    found = [each for each in client.calendar() if name in (None, each.name)]
    for each in found:
        named = (
            set(hostlist.expand(each.servers, sum(each.sizes.values()))) if each.servers else None
        )
        own = [
            node
            for node in nodes_of(client, GroupQuery(), named)[0]
            if (node.server.name in named if named else node.pool.name in each.sizes)
        ]
        yield each, own


def _reservation(entry: ReservationView, own: list[Node]) -> Record:
    return [
        {"ReservationName": entry.name, "StartTime": words.date(entry.start_s)}
        | {"EndTime": words.date(entry.end_s)}
        | {"Duration": words.clock(round(entry.end_s - entry.start_s))},
        {"Nodes": names_of(own), "NodeCnt": sum(node.servers for node in own)}
        | {"PartitionName": ",".join(entry.sizes), "Flags": ",".join(reservation_flags(entry))},
        {"Users": ",".join(entry.users) or "(null)"}
        | {"Accounts": ",".join(entry.tenants) or "(null)"}
        | {"State": "ACTIVE" if entry.active else "INACTIVE"},
        {"Comment": entry.reason} if entry.reason else {},
    ]
