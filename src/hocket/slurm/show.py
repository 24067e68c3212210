"""`scontrol show job`, `node`, `partition` and `reservation`, as lines of NAME=VALUE pairs."""

from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import PurePosixPath

from hocket.client import Client
from hocket.model import file_patterns, hostlist
from hocket.model.api import JobDetail, JobQuery, JobSummary
from hocket.model.arrays import MOST_ELEMENTS, split_id
from hocket.model.batch import CLUSTER_NAME
from hocket.model.errors import HocketError
from hocket.model.listings import GroupQuery
from hocket.model.spec import JobSpec
from hocket.model.words import printable
from hocket.slurm import job_words as words
from hocket.slurm.binding import hosts_in
from hocket.slurm.nodes import Node, names_of, nodes_of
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


def show(kind: str, name: str | None, options: Options) -> None:
    on_one_line = "oneliner" in options
    if name == "":  # as from a variable that is not set
        raise HocketError(f"the name of that {kind} is empty")
    with Client.for_site() as client:
        records = list(RECORDS[kind](client, name))
    if name and not records:
        raise HocketError(f"there is no {kind} {name}")
    if kind == "reservation" and not records and "quiet" not in options:
        print("No reservations in the system")
    for record in records:
        lines = (" ".join(f"{key}={it}" for key, it in line.items()) for line in record if line)
        text = (" " if on_one_line else "\n   ").join(map(printable, lines))
        print(text, end="\n" if on_one_line else "\n\n")


def _jobs(client: Client, job: str | None) -> Iterator[Record]:
    if job:
        jobs = list(with_waiting_elements_joined(selected(client, {"jobs": job}, JobQuery())))
    else:
        jobs = selected_rows(client, {})

    def record(each: JobSummary) -> Record:
        first = job_ids([each.job])[0]
        return _job(each if isinstance(each, JobDetail) else client.status(first), each.job)

    with ThreadPoolExecutor(REQUESTS_AT_ONCE) as pool:
        yield from pool.map(record, jobs)


def _job(job: JobDetail, row: str) -> Record:
    """`row` may stand for several waiting elements, of which this job is the first."""
    spec, (array, index) = job.spec, split_id(job.job)
    of_array = (
        {}
        if index is None
        else {"ArrayJobId": array, "ArrayTaskId": row.partition("_")[2].strip("[]")}
    )
    nodes = f"{job.fewest_servers}-{job.servers}" if job.fewest_servers else job.servers
    host = hostlist.expand(job.nodes)[0] if job.nodes else ""

    def file(pattern: str | None) -> str:
        values = file_patterns.values_of(job.job, job.name, job.user, host or "%N", 0, 0)
        path = pattern and file_patterns.expand(pattern, values)
        return str(PurePosixPath(spec.workdir or "", path)) if path else ""

    return [
        {"JobId": job.job if row == job.job else array, **of_array}
        | words.of_its_set(job)
        | {"JobName": job.name},
        {"HetJobIdSet": f"{job.parts[0].job}-{job.parts[-1].job}"} if job.parts else {},
        {"UserId": job.user, "Account": job.tenant, "Priority": job.priority, "QOS": job.qos},
        {"JobState": words.state(job), "Reason": words.reason(job)}
        | {"Dependency": spec.dependency if job.awaits else "(null)"},
        {"Requeue": int(spec.batch.requeue if spec.batch else spec.may_run_again)}
        | {"Restarts": job.earlier_runs, "BatchFlag": int(bool(spec.batch))}
        | {"ExitCode": words.exit_code(job)},
        {"RunTime": words.clock(words.ran_s(job)), "TimeLimit": words.clock(job.time_limit_s)},
        {"SubmitTime": words.date(job.submitted_s)},
        {"StartTime": words.date(words.started_s(job)), "EndTime": words.date(words.end_s(job))},
        {"Partition": job.pool, "ExcNodeList": spec.exclude or "(null)"},
        {"Reservation": spec.reservation} if spec.reservation else {},
        {"NodeList": job.nodes or "(null)"},
        {"BatchHost": host} if host else {},
        {"NumNodes": nodes, "NumCPUs": job.cores * job.servers},
        {"SegmentSize": spec.segment} if spec.segment > 1 else {},
        {"ReqTRES": words.resources(job), "AllocTRES": words.resources(job) if host else "(null)"},
        {"Command": _command(spec)},
        {"WorkDir": spec.workdir or ""},
        {"StdErr": file(spec.error or spec.output)},
        {"StdOut": file(spec.output)},
    ]


def _command(spec: JobSpec) -> str:
    """A script has its absolute path. One from --wrap or from standard input has none."""
    program, *arguments = spec.command
    if spec.batch and program in ("wrap", "sbatch"):
        return "(null)"
    if spec.batch and not spec.interactive:
        program = str(PurePosixPath(spec.env.get("SLURM_SUBMIT_DIR", ""), program))
    return " ".join([program, *arguments])


def _nodes(client: Client, names: str | None) -> Iterator[Record]:
    hosts = hosts_in(names) if names else None
    query = GroupQuery(reason=True, size=True, use=True, names=True)
    nodes = nodes_of(client, query, hosts and set(hosts))[0]
    if hosts:
        known = {name: node for node in nodes for name in (node.server.name, node.name)}
        if unknown := set(hosts).difference(known):
            raise HocketError(f"there is no node {min(unknown)}")
        nodes = [known[host] for host in hosts]
    return map(_node, nodes)


def _node(node: Node) -> Record:
    server = node.server
    state = {"drained": "IDLE+DRAIN", "draining": "MIXED+DRAIN"}.get(node.state, node.state.upper())
    state = "IDLE+" * (node.state == node.set_aside_as) + state
    return [
        {"NodeName": node.name},
        {"CPUAlloc": node.busy_cores, "CPUEfctv": node.cores, "CPUTot": node.cores},
        {"AvailableFeatures": node.features},
        {"Gres": node.gres(node.gpus)},
        {"NodeAddr": node.name, "NodeHostName": node.name},
        {"RealMemory": node.memory_mib} | {"AllocMem": int(1024 * server.busy_memory_gib)},
        {"State": state + "+NOT_RESPONDING" * bool(node.mark)},
        {"Partitions": node.pool.name},
        {"CfgTRES": f"cpu={node.cores},mem={node.memory_mib}M,gres/gpu={node.gpus}"},
        {"AllocTRES": f"cpu={node.busy_cores},gres/gpu={server.busy_slots}" * bool(server.jobs)},
        {"Reason": server.reason} if server.reason else {},
    ]


def _partitions(client: Client, name: str | None) -> Iterator[Record]:
    nodes, pools = nodes_of(client, GroupQuery(size=True))
    for pool in (pool for pool in pools if name in (None, pool.name)):
        own = [node for node in nodes if node.pool.name == pool.name]
        cores = sum(node.servers * node.cores for node in own)
        count = sum(node.servers for node in own)
        yield [
            {"PartitionName": pool.name},
            {"Default": "YES" if pool is pools[0] else "NO"},
            {"DefaultTime": words.clock(pool.usual_limit_s) if pool.usual_limit_s else "NONE"}
            | {"MaxTime": words.clock(pool.longest_limit_s or None)},
            {"Nodes": names_of(own) or "(null)"},
            {"State": "UP", "TotalCPUs": cores, "TotalNodes": count},
            {"TRES": f"cpu={cores},node={count},gres/gpu={pool.accelerators}"},
        ]


def _reservations(client: Client, name: str | None) -> Iterator[Record]:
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
        flags = ["MAINT"] * each.maintenance + ["IGNORE_JOBS"] + ["ALL_NODES"] * (not each.servers)
        yield [
            {"ReservationName": each.name, "StartTime": words.date(each.start_s)}
            | {"EndTime": words.date(each.end_s)}
            | {"Duration": words.clock(round(each.end_s - each.start_s))},
            {"Nodes": names_of(own), "NodeCnt": sum(node.servers for node in own)}
            | {"PartitionName": ",".join(each.sizes), "Flags": ",".join(flags)},
            {"Users": ",".join(each.users) or "(null)"}
            | {"Accounts": ",".join(each.tenants) or "(null)"}
            | {"State": "ACTIVE" if each.active else "INACTIVE"},
            {"Comment": each.reason} if each.reason else {},
        ]


RECORDS = {"job": _jobs, "node": _nodes, "partition": _partitions, "reservation": _reservations}
