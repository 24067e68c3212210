"""The network that a lab's jobs send over, built without root.

Each namespace is held open by a sleeping process under the lab's reaper, so the network vanishes
with the lab and never touches the machine's own. They all belong to one user namespace, in which
whoever started the lab is root.
"""

import json
import os
import re
import shlex
import shutil
import subprocess
import time
from collections.abc import Iterable, Mapping
from pathlib import Path

from hocket.lab import wiring
from hocket.lab.reaper import Reaper
from hocket.model.cluster import Cluster
from hocket.model.errors import HocketError

HOSTS_FILE = "hosts"

_KINDS = "--net", "--uts"  # of namespace: each has a network and a host name of its own
_HOST_NAME = re.compile(r"(?=.{,64}$)[A-Za-z][A-Za-z0-9]*([.-][A-Za-z0-9]+)*")
_HOLD = ["sleep", "infinity"]
_HOLD_TIMEOUT_S = 30.0
_ROUTER_SETTINGS = {
    "ip_forward": "1",
    "conf/all/rp_filter": "0",
    "conf/default/rp_filter": "0",
    "icmp_ratelimit": "0",
}

# Hash on addresses, protocol and ports. Policy 1 claims to, but over veth it takes the random hash
# of the sender's socket, so a probe and a connection with the same ports would go different ways.
_ECMP_SETTINGS = {"fib_multipath_hash_policy": "3", "fib_multipath_hash_fields": "0x37"}
# All namespaces share one secret, so with the same fields a spine's choice would follow the rack's,
# and most cores would get nothing. This leaves out the protocol.
_SPINE_ECMP_SETTINGS = _ECMP_SETTINGS | {"fib_multipath_hash_fields": "0x33"}

# The queues hold a whole window, so nothing is lost, and TCP has no reason to slow down or to take
# a packet that was overtaken on another spine for a lost one.
_SERVER_SETTINGS = {
    "tcp_congestion_control": "reno",
    "tcp_slow_start_after_idle": "0",
    "tcp_rmem": "4096 262144 262144",
    "tcp_reordering": "300",
    "tcp_sack": "0",
}


class NoFabricError(HocketError):
    def __init__(self, reason: str) -> None:
        super().__init__(
            f"the lab cannot build its network here ({reason}). It needs iproute2, util-linux and "
            "unprivileged user namespaces. Add --loopback for the same cluster without rate limits"
        )


class Fabric:
    def __init__(self, cluster: Cluster, reaper: Reaper, log: Path) -> None:
        self._cluster = cluster
        self._holders = _hold(wiring.namespaces(cluster), reaper, log)
        for name in self._holders:
            self._set(name, _SERVER_SETTINGS if name.startswith("server") else _ROUTER_SETTINGS)
        self._batch("rack0", "ip", wiring.cables(cluster, self._holders))
        for server in range(cluster.servers):
            self._batch(f"server{server}", "ip", wiring.server_routes(server))
            self._run(f"server{server}", [tool("hostname"), _host_name(cluster, server)])
        self.hosts = log.with_name(HOSTS_FILE)
        lines = (f"{wiring.address(n)} {_host_name(cluster, n)}\n" for n in range(cluster.servers))
        self.hosts.write_bytes("".join(lines).encode() + Path("/etc/hosts").read_bytes())
        self._switches = wiring.switches(cluster)
        for number, switch in enumerate(self._switches):
            if len(switch.ways_up) > 1:
                is_rack = number < cluster.racks
                self._set(switch.name, _ECMP_SETTINGS if is_rack else _SPINE_ECMP_SETTINGS)
            self._batch(switch.name, "ip", wiring.switch_routes(cluster, switch))
            self._batch(switch.name, "tc", wiring.switch_queues(cluster, switch))

    def host_name(self, server: int) -> str:
        return _host_name(self._cluster, server)

    def enter(self, namespace: str) -> list[str]:
        """What to put before a command to run it in `server3`, `rack1` or `spine0`.

        With pods there are `pod1spine0` and `core2`.
        """
        return _enter(self._holders[namespace])

    def launcher(self, server: int) -> list[str]:
        """As `enter`, and the command can look up every server's name.

        Its mounts are a copy of its parent's, which may have a /dev/shm for the job.
        """
        script = f'{shlex.quote(tool("mount"))} -n --bind "$0" /etc/hosts && exec "$@"'
        own_mounts = [tool("unshare"), "--mount", "--propagation=slave", "sh", "-c", script]
        return [*self.enter(f"server{server}"), *own_mounts, str(self.hosts)]

    def route_hook(self, server: int) -> list[str]:
        """The command with which this server's agent pins its flows to spines and cores."""
        steps = ["pins=$(cat)"]
        for switch in self._switches:
            if switch.above and server in switch.servers:
                awk = shlex.join([tool("awk"), wiring.pin_script(server, switch)])
                batch = shlex.join([*self.enter(switch.name), tool("ip"), "-batch", "-"])
                steps.append(f'echo "$pins" | {awk} | {batch}')
        return ["sh", "-c", " && ".join(steps)]

    def limit_servers(self) -> None:
        """Hold what each server sends to its own rate. Emulated jobs pace themselves without."""
        for server in range(self._cluster.servers):
            self._batch(f"server{server}", "tc", [wiring.server_queue(self._cluster, server)])

    def rehash(self, rack: int, spines: Iterable[int]) -> None:
        """Spread a rack's flows over these spines, in this order, as when a link comes or goes."""
        self._batch(f"rack{rack}", "ip", [wiring.multipath_route(f"spine{n}" for n in spines)])

    def add_ways_down(self) -> None:
        """Let each core come down through every spine, as some real ones do. None is limited."""
        cluster, holders = self._cluster, self._holders
        for core in self._switches[len(self._switches) - cluster.cores :]:
            self._set(core.name, _ECMP_SETTINGS | {"fib_multipath_hash_fields": "0x36"})
            for pod, servers in enumerate(core.below.values()):
                spines = [wiring.spine_name(cluster, pod, n) for n in range(cluster.spines)]
                for spine in spines:
                    end = f"from{core.name}"
                    cable = wiring.cable(holders[core.name], spine, holders[spine], end)
                    self._batch(core.name, "ip", [cable, *wiring.raise_ends([spine])])
                    self._batch(spine, "ip", wiring.raise_ends([end]))
                routes = (wiring.multipath_route(spines, wiring.address(n)) for n in servers)
                self._batch(core.name, "ip", routes)

    def sent_bytes(self) -> list[int]:
        """By link, all that it has carried, headers included."""
        sent = [0] * len(self._cluster.link_gbps)
        for switch in self._switches:
            listing = self._run(switch.name, [tool("ip"), "-json", "-stats", "link"])
            counters = {end["ifname"]: end["stats64"] for end in json.loads(listing)}
            for end, link in switch.links.items():
                sent[link] = counters[end]["tx"]["bytes"]
        return sent

    def _set(self, namespace: str, settings: Mapping[str, str]) -> None:
        lines = [f"echo {value} > /proc/sys/net/ipv4/{name}" for name, value in settings.items()]
        self._run(namespace, ["sh", "-e"], lines)

    def _batch(self, namespace: str, program: str, lines: Iterable[str]) -> None:
        self._run(namespace, [tool(program), "-batch", "-"], lines)

    def _run(self, namespace: str, command: list[str], lines: Iterable[str] = ()) -> str:
        return _run([*self.enter(namespace), *command], lines)


def _host_name(cluster: Cluster, server: int) -> str:
    name = cluster.server_name(server)
    return name if _HOST_NAME.fullmatch(name) else f"server{server}"


def check_namespaces() -> None:
    """Raises `NoFabricError` where this user may not make them."""
    _run([*_as_root(), tool("ip"), "link", "add", "type", "veth"])


def _hold(names: list[str], reaper: Reaper, log: Path) -> dict[str, int]:
    """The process that holds each namespace. The first holds the user namespace too."""
    check_namespaces()
    (first,) = _start_holders(_as_root(), 1, reaper, log)
    others = _start_holders([*_enter(first), tool("unshare"), *_KINDS], len(names) - 1, reaper, log)
    return dict(zip(names, [first, *others], strict=True))


def _start_holders(prefix: list[str], count: int, reaper: Reaper, log: Path) -> list[int]:
    holders = [reaper.spawn([*prefix, *_HOLD], log) for _ in range(count)]
    deadline_s = time.monotonic() + _HOLD_TIMEOUT_S
    while not all(_is_holding(holder.pid) for holder in holders):
        if time.monotonic() > deadline_s or log.read_text():
            raise NoFabricError(log.read_text().partition("\n")[0] or "timed out")
        time.sleep(0.01)
    return [holder.pid for holder in holders]


def _is_holding(pid: int) -> bool:
    try:
        return Path(f"/proc/{pid}/comm").read_text().strip() == _HOLD[0]
    except OSError:
        return False


def _as_root() -> list[str]:
    return [tool("unshare"), "--user", "--map-root-user", *_KINDS]


def _enter(holder: int) -> list[str]:
    return [tool("nsenter"), f"--target={holder}", "--user", *_KINDS, "--preserve-credentials"]


def tool(name: str) -> str:
    """An ordinary user's PATH often lacks the folders that `ip` and `tc` are in."""
    if path := shutil.which(name, path=f"{os.environ.get('PATH', os.defpath)}:/usr/sbin:/sbin"):
        return path
    raise NoFabricError(f"`{name}` is not installed")


def _run(command: list[str], lines: Iterable[str] = ()) -> str:
    text = "".join(f"{line}\n" for line in lines)
    result = subprocess.run(command, input=text, capture_output=True, text=True, check=False)
    if result.returncode:
        raise NoFabricError(" ".join(result.stderr.split()))
    return result.stdout
