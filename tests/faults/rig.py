"""A lab that is wired for faults, and the means to watch it. It needs a campaign's sandbox."""

import sys
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

import psutil

from hocket.client import Client, OutcomeUnknown, Refused
from hocket.lab.lab import Lab
from hocket.lab.node import Node
from hocket.model.api import ClusterView
from hocket.model.cluster import Cluster
from hocket.model.relays import RelayAddress
from hocket.site.config import ReplicaAddress
from hocket.store.managed.process import Etcd
from tests.faults import health, network, node, tap
from tests.faults.challenges import INTRUDER, OUTCAST, Challenger
from tests.faults.clients import PYTHON_PATH, Clients
from tests.faults.disks import Disk
from tests.faults.power import PowerStrip
from tests.faults.records import RecordFile, Setup
from tests.faults.settings import Settings
from tests.faults.tripwires import Tripwires

PATIENCE_S = 30.0

Value = TypeVar("Value")


class Missed(Exception):
    """The situation that a schedule is after did not arise."""


class Broken(Exception):
    """A schedule has seen a promise broken. That is a violation, and it is not tried again."""


def expect(what: str, look: Callable[[], Value | None], within_s: float = PATIENCE_S) -> Value:
    """The first true value that `look` gives. A call that fails counts as a false one."""
    deadline_s = time.monotonic() + within_s
    while True:
        with suppress(Refused, OutcomeUnknown):
            if value := look():
                return value
        if time.monotonic() > deadline_s:
            raise Missed(what)
        time.sleep(0.05)


class Rig:
    def __init__(
        self,
        folder: Path,
        cluster: Cluster,
        replicas: int,
        agents: int,
        bug: str,
        fence_after_s: float | None,
        disk: type[Disk] = Disk,
        relays: int = 0,
        feeds: bool = True,
    ):
        """Only the first servers get real agents, if `agents` is less than the cluster has."""
        self.records = folder / "records"
        (self.records / "locks").mkdir(parents=True)
        self.journal = RecordFile(self.records / "faults.jsonl")
        pool_of = tuple(cluster.pools[n].name if n else None for n in cluster.pool_numbers)
        self.journal.append(
            Setup(cluster.rack_of, fencing=bool(fence_after_s), pool_of=pool_of, announces=True)
        )
        self.network = network.Network(replicas + relays)
        addresses = [ReplicaAddress(network.host_of(number)) for number in range(replicas)]
        self.lab = lab = Lab(
            cluster,
            folder / "site",
            loopback=True,
            replicas=addresses,
            relays=[RelayAddress(network.host_of(replicas + n)) for n in range(relays)],
            users=[INTRUDER, OUTCAST],
            keep_folder=True,
        )
        del lab.agents[agents:]
        self.expected_servers = agents
        self._hear_of_finished_jobs()
        self.power = PowerStrip(lab, self.records, feeds)
        if fence_after_s:
            self.power.configure(fence_after_s)
        self.tap = tap.Tap(lab.site)
        self.wires = Tripwires(self.records)
        self.clients = Clients(lab.site, self.records)
        self.challenger = Challenger(lab.site, self.records)
        self.settings = Settings(lab.site, self.records)
        self.disks = {each: disk(each.data) for each in lab.nodes}
        for number, each in enumerate(lab.replicas + lab.relays):
            self._wire(each, bug, prefix=network.entering(number))
        tapped_site = self._tapped_site(folder / "tapped-site")
        for server, agent in enumerate(lab.agents):
            self._wire(agent, bug, prefix=[])
            agent.command += [
                f"--site={tapped_site}",
                f"--audit={self.records}/audit-{server}.jsonl",
            ]

    @property
    def replicas(self) -> range:
        return range(len(self.lab.replicas))

    @property
    def servers(self) -> range:
        return range(len(self.lab.agents))

    def others(self, *replicas: int) -> list[int]:
        return [number for number in self.replicas if number not in replicas]

    def view(self, replica: int | None = None) -> ClusterView:
        return expect("a view of the cluster", self._client(replica).cluster)

    def leader(self, asking: int | None = None) -> int:
        return [replica.leader for replica in self.view(asking).replicas].index(True)

    def member(self, replica: int) -> list[psutil.Process]:
        """A replica's etcd, which is not its child if the replica has been restarted."""
        with suppress(psutil.NoSuchProcess):
            found = Etcd.find(self.lab.replicas[replica].data / "store")
            return [psutil.Process(etcd.pid) for etcd in found]
        return []

    def ailing(self) -> str:
        return health.ailing(self.lab.site, self.clients, self.expected_servers)

    def _client(self, replica: int | None) -> Client:
        return self.clients.operator if replica is None else self.clients.of_replica[replica]

    def _hear_of_finished_jobs(self) -> None:
        """Each run has a file of its own, since a fault may cut it short."""
        (heard := self.records / "heard").mkdir()
        command = ["sh", "-c", 'read -r name </proc/sys/kernel/random/uuid; exec cat >"$0/$name"']
        file = self.lab.site.site_file
        file.write_text(f"finished_job_command = {[*command, str(heard)]}\n{file.read_text()}")

    def has_told_all(self) -> bool:
        told = self.clients.operator.cluster().finished_job_command
        return bool(told and not told.waiting)

    def _wire(self, each: Node, bug: str, prefix: list[str]) -> None:
        wired = [sys.executable, "-m", node.__name__, str(self.records), each.name, bug]
        each.command = [*prefix, *wired, *each.command[each.command.index("hocket") + 1 :]]
        each.environment["PYTHONPATH"] = PYTHON_PATH

    def _tapped_site(self, folder: Path) -> Path:
        """The same site, but that its replicas' addresses are the tap's."""
        site = self.lab.site
        folder.mkdir()
        for path in site.ca_file, site.callers_ca_file, site.cluster_file, site.credentials_folder:
            (folder / path.name).symlink_to(path)
        (folder / site.site_file.name).write_text(
            "".join(
                f'[[replicas]]\nhost = "127.0.0.1"\nagent_port = {tap.FIRST_PORT + replica}\n'
                for replica in self.replicas
            )
            + "".join(f'[[relays]]\nhost = "{relay.host}"\n' for relay in site.relays)
        )
        return folder
