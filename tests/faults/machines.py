"""The same load and checkers on separate machines, whose faults are somebody else's to inject.

Each command is `python -m tests.faults.machines COMMAND`. RECORDS must be the same path on every
machine, on a disk that keeps its writes. Replicas and agents are started as in production, the
agents with `--audit RECORDS/audit-N.jsonl`. `fault`, `window` and `healed` run beside `load`.
"""

import json
import time
from functools import partial
from pathlib import Path
from typing import Annotated

import click
import msgspec
from msgspec.structs import replace

from hocket.cli.signatures import Argument, Group
from hocket.lab.lab import lab_cluster
from hocket.site.cluster_file import load_cluster
from hocket.site.config import ReplicaAddress, load_site
from hocket.site.create import create_site
from tests.faults import checkers, health
from tests.faults.campaign import SERVERS_A_RACK
from tests.faults.clients import Clients
from tests.faults.history import read_history
from tests.faults.load import Load
from tests.faults.records import (
    SLOTS,
    Episode,
    Fault,
    FaultKind,
    RecordFile,
    Setup,
    Window,
    WindowKind,
)
from tests.faults.tally import tally

SLACK_S = 0.1

app = Group(help=__doc__)
Numbers = Annotated[list[int] | None, Argument()]


@app.subcommand()
def init(site: Path, servers: int, hosts: list[str]) -> None:
    """Make a site, to be copied to every machine."""
    cluster = lab_cluster(servers // SERVERS_A_RACK, SERVERS_A_RACK, accelerators_per_server=SLOTS)
    create_site(site, cluster, [ReplicaAddress(host) for host in hosts])


@app.subcommand()
def prepare(records: Path, names: list[str]) -> None:
    """Run on each machine while the clocks agree, with its servers' numbers or with `clients`."""
    (records / "locks").mkdir(parents=True, exist_ok=True)
    for name in names:
        (records / f"origin-{name}").write_text(str(time.time() - time.monotonic()))


@app.subcommand()
def load(site: Path, records: Path, jobs_per_s: float = 20.0, gangs: int = 5) -> None:
    """Runs the load until the file RECORDS/stop appears."""
    found = load_site(site)
    _journal(records).append(Setup(load_cluster(found.cluster_file).rack_of, SLACK_S))
    steady = Load(Clients(found, records), 0, jobs_per_s, gangs)
    steady.start()
    while not (records / "stop").exists():
        time.sleep(0.5)
    _journal(records).append(steady.end())


@app.subcommand()
def fault(records: Path, kind: FaultKind, detail: str, servers: Numbers = None) -> None:
    """Records a fault. Run it just before the fault."""
    pending = Fault(kind, time.monotonic(), 0, tuple(servers or ()), detail=detail)
    RecordFile(records / "pending").append(pending)


@app.subcommand()
def window(records: Path, kind: WindowKind, seconds: float) -> None:
    """Say what must hold from now, for so long."""
    _journal(records).append(Window(kind, time.monotonic(), time.monotonic() + seconds))


@app.subcommand()
def healed(site: Path, records: Path) -> None:
    """Records a healing, and waits until the cluster is whole."""
    found, healed_s = load_site(site), time.monotonic()
    faults = msgspec.json.Decoder(Fault).decode_lines((records / "pending").read_bytes())
    (records / "pending").unlink()
    servers = load_cluster(found.cluster_file).servers
    ailing = health.await_recovery(partial(health.ailing, found, Clients(found, records), servers))
    name, now_s = ", ".join(one.detail for one in faults), time.monotonic()
    for one in faults:
        _journal(records).append(replace(one, ended_s=now_s))
    _journal(records).append(Episode(name, faults[0].began_s, healed_s, now_s, ailing))


@app.subcommand()
def judge(records: Path) -> None:
    """Judges a run, once every machine's records are copied into one folder."""
    history = read_history(records)
    violations = checkers.judge(history)
    print(*violations, json.dumps({"violations": len(violations)} | tally([history])), sep="\n")
    raise click.exceptions.Exit(bool(violations))


def _journal(records: Path) -> RecordFile:
    return RecordFile(records / "faults.jsonl")


if __name__ == "__main__":
    app()
