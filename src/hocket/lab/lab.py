"""A whole site on one machine: replicas with their store, and an agent for every server.

Replicas, agents and clients talk over loopback, which stands for a site's management network. Only
the jobs' processes enter their servers' namespaces and send over the fabric.

    with Lab(lab_cluster(racks=2, servers_per_rack=2), folder) as lab, lab.client() as client:
        client.wait(client.submit(JobSpec(("hocket-emulate",), accelerators=32)).job)
"""

import shlex
import sys
import time
from collections.abc import Sequence
from ipaddress import IPv4Address
from pathlib import Path
from typing import Self

import psutil
from msgspec.structs import replace

from hocket.agent.executor.devices import LAB_VARIABLE
from hocket.client import Client, OutcomeUnknown, Refused
from hocket.lab import power, wiring
from hocket.lab.fabric import HOSTS_FILE, Fabric
from hocket.lab.node import Node
from hocket.lab.teardown import claim_folder
from hocket.model import api, routes
from hocket.model.cluster import Cluster, Routing
from hocket.model.errors import HocketError
from hocket.model.flow_settings import INTERFACES
from hocket.model.job_hosts import HOSTS_VARIABLE
from hocket.model.planning import Policy
from hocket.model.relays import RelayAddress
from hocket.model.topology import Topology, pods_problem
from hocket.site.config import SITE_FILES, ReplicaAddress
from hocket.site.create import create_site, local_relays, local_replicas

READY_TIMEOUT_S = 180.0
SLOT_CORES, SLOT_GIB = 16, 128.0
SERVER_OVER_LINK = 1.28  # as at the reference site; the planner guesses a new job's rate from it

_HOCKET = [sys.executable, "-P", "-m", "hocket"]
_OWN_FILES = (*SITE_FILES, "nodes", "records", "fabric.log", HOSTS_FILE)


def lab_cluster(
    racks: int,
    servers_per_rack: int,
    *,
    spines: int = 1,
    routing: Routing = "hashed",
    link_gbps: float = 0.1,
    accelerators_per_server: int = 8,
    hash_known: bool = False,
    flows_per_pair: int = 1,
    most_flows_per_pair: int = 0,
    flows_seen: bool = True,
    racks_per_pod: int = 0,
    cores: int = 0,
    core_link_gbps: float | None = None,
) -> Cluster:
    """A cluster with links slow enough for one machine to fill. `racks_per_pod` adds a core."""
    cluster = Cluster(
        rack_of=tuple(server // servers_per_rack for server in range(racks * servers_per_rack)),
        link_gbps=(link_gbps,) * Topology(racks, spines).links,
        spines=spines,
        accelerators_per_server=accelerators_per_server,
        server_gbps=SERVER_OVER_LINK * link_gbps,
        routing=routing,
        hash_known=hash_known,
        flows_per_pair=flows_per_pair,
        most_flows_per_pair=most_flows_per_pair,
        flows_seen=flows_seen,
    )
    if not racks_per_pod:
        return cluster
    pod_of = [rack // racks_per_pod for rack in range(racks)]
    cluster = cluster.with_pods(pod_of, cores or spines, core_link_gbps or link_gbps)
    if problem := pods_problem(cluster.topology):
        raise HocketError(problem)
    return cluster


def _with_sizes(cluster: Cluster) -> Cluster:
    """Gives emulated servers cores and memory, so that jobs may ask for some. None is enforced."""
    pools = [
        replace(
            pool,
            cores_per_server=pool.cores_per_server or SLOT_CORES * slots,
            memory_gib=pool.memory_gib or SLOT_GIB * slots,
        )
        for pool in cluster.pools
        for slots in [pool.accelerators_per_server or 8]
    ]
    return cluster.with_pools(pools, cluster.pool_numbers)


FIRST_PORT = 29_500
# PyTorch listens on every address. So many servers' ports fit between those of other kinds.
_OWN_PORTS, _PORTS_APART = 12, 8


class Lab:
    """Making one writes the site and builds the network. `start`, or `with`, runs the nodes.

    `folder` must be new or empty. What the lab made is deleted, unless `keep_folder` is given.
    `cabled_as` builds another network than the scheduler is told of.
    """

    def __init__(
        self,
        cluster: Cluster,
        folder: Path,
        *,
        policy: Policy = "hocket",
        loopback: bool = False,
        replicas: int | Sequence[ReplicaAddress] = 3,
        relays: int | Sequence[RelayAddress] = 0,
        users: Sequence[str] = (),
        keep_folder: bool = False,
        cabled_as: Cluster | None = None,
    ) -> None:
        self.cluster = cluster
        self._is_set_up = False
        self.folder = folder = folder.absolute()
        self._reaper = claim_folder(folder, keep_folder, _OWN_FILES)
        try:
            addresses = local_replicas(replicas) if isinstance(replicas, int) else replicas
            relays = local_relays(relays) if isinstance(relays, int) else relays
            self.site = create_site(
                folder, _with_sizes(cluster), addresses, users=users, relays=relays
            )
            real, log = cabled_as or cluster, folder / "fabric.log"
            self.fabric = None if loopback else Fabric(real, self._reaper, log)
            self.replicas = [self._replica(number, policy) for number in range(len(addresses))]
            self.relays = [self._node(f"relay{n}", "relay", relay=n) for n in range(len(relays))]
            self.agents = [self.agent_for(server) for server in range(cluster.servers)]
        except BaseException:
            self.stop()
            raise

    def __enter__(self) -> Self:
        try:
            self.start()
        except BaseException:
            self.stop()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        self.stop()

    @property
    def nodes(self) -> list[Node]:
        return [*self.replicas, *self.relays, *self.agents]

    @property
    def running(self) -> bool:
        """False once `stop` or `hocket down` has ended it."""
        return self._reaper.running

    def start(self) -> None:
        """Start every node that is not running, and wait until the whole cluster is up."""
        if self.relays:  # or agents would go to the replicas, and be sent on only later
            self._start([*self.replicas, *self.relays], with_agents=False)
        self._start(self.nodes, with_agents=True)
        self._apply_settings()

    def _start(self, nodes: Sequence[Node], with_agents: bool) -> None:
        for node in nodes:
            node.start()
        deadline_s = time.monotonic() + READY_TIMEOUT_S
        with self.client(within_s=1.0) as client:
            while (missing := self._missing(client, with_agents)) is not None:
                if dead := next((node for node in nodes if not node.alive), None):
                    raise HocketError(f"the lab's {dead.name} ended: {dead.last_words()}")
                if time.monotonic() > deadline_s:
                    raise HocketError(f"the lab did not come up: {missing}")
                time.sleep(0.2)

    def _apply_settings(self) -> None:
        """Those of its `Cluster` for which a site's file has no key, once."""
        cluster, usual = self.cluster, Cluster((), (), 1)
        if self._is_set_up:
            return
        with self.client() as client:
            if cluster.min_run_s != usual.min_run_s:
                stops = api.StopSettings(min_run_s=cluster.min_run_s, early_stop=cluster.early_stop)
                client.call(routes.STOPS, stops)
            if cluster.max_delay_s != usual.max_delay_s:
                client.call(routes.MAX_DELAY, api.MaxDelay(cluster.max_delay_s))
        self._is_set_up = True

    def stop(self) -> None:
        self._reaper.stop()

    def client(self, user: str = "admin", within_s: float = 30.0) -> Client:
        return Client.for_site(self.folder, user, within_s)

    def leader(self) -> Node:
        with self.client() as client:
            view = client.cluster()
        return self.replicas[[replica.leader for replica in view.replicas].index(True)]

    def processes(self) -> list[psutil.Process]:
        """All the lab's processes, those of its jobs included."""
        return self._reaper.process.children(recursive=True)

    def power_off(self, server: int) -> None:
        """Kill a server's agent and all its jobs' processes. Its disk stays as it is."""
        self.agents[server].kill()
        power.switch_off(self.folder, server)

    def agent_for(self, server: int) -> Node:
        """A server's agent, not yet started.

        On loopback the server may be one that was added later.
        """
        if self.fabric is None:
            first_port = FIRST_PORT + server % _OWN_PORTS * _PORTS_APART
            network = {"address": self._loopback_address(server), "first-port": str(first_port)}
        else:
            in_server = self.fabric.enter(f"server{server}")
            network = {
                "address": self.fabric.host_name(server),
                "launcher": shlex.join(self.fabric.launcher(server)),
                "enter-network": shlex.join(in_server),
                "route-hook": shlex.join(self.fabric.route_hook(server)),
            }
        node = self._node(f"server{server}", "agent", server=server, **network)
        node.command += ["--single-user", "--no-cgroups", f"--runtime={node.runtime}"]
        node.environment |= {power.SERVER_VARIABLE: str(server), LAB_VARIABLE: "1"}
        if self.fabric:
            interfaces = [wiring.SERVER_INTERFACE] * self.cluster.flows_per_pair
            node.environment[INTERFACES] = ",".join(interfaces)
            node.environment[HOSTS_VARIABLE] = str(self.fabric.hosts)
        return node

    def _missing(self, client: Client, with_agents: bool) -> str | None:
        try:
            view = client.cluster()
        except (Refused, OutcomeUnknown) as error:
            return str(error)
        if not all(replica.reachable for replica in view.replicas):
            return "a replica has not joined"
        if any(map(view.trouble_of, view.relays)):
            return "a relay has not joined"
        if with_agents and (view.servers.get("silent") or view.servers.get("unregistered")):
            return "an agent has not joined"
        return None

    def _replica(self, number: int, policy: Policy) -> Node:
        return self._node(f"replica{number}", "scheduler", replica=number, policy=policy)

    def _loopback_address(self, server: int) -> str:
        """A server's own address, unlike any other lab's, so that jobs can use the same ports."""
        return str(IPv4Address("127.0.0.1") + (self.site.replicas[0].api_port << 8) + server)

    def _node(self, name: str, command: str, **options: object) -> Node:
        flags = [f"--{option}={value}" for option, value in options.items()]
        line = [*_HOCKET, command, f"--site={self.folder}", *flags]
        return Node(self.folder / "nodes" / name, line, self._reaper, command != "relay")
