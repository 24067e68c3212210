"""The replicas' network: a namespace each, joined by a router that can drop packets unannounced.

The router is the caller's own namespace, which `campaign` has made for it. Clients and agents live
there, and are never cut off from a replica: a client must be able to ask one that is cut off.
Relays have namespaces too, numbered after the replicas'.
"""

import itertools
import os
import shutil
import subprocess
from collections.abc import Container, Iterable


def host_of(replica: int) -> str:
    return f"10.9.{replica}.2"


def gateway_of(replica: int) -> str:
    """An address of the router, where the caller itself lives."""
    return f"10.9.{replica}.1"


def entering(replica: int) -> list[str]:
    return ["nsenter", f"--net=/run/netns/replica{replica}"]


def both_ways(these: Iterable[int], those: Iterable[int]) -> list[tuple[int, int]]:
    return [pair for a, b in itertools.product(these, those) for pair in [(a, b), (b, a)]]


class Network:
    def __init__(self, replicas: int) -> None:
        self._rules: dict[int, tuple[int, int]] = {}
        self._numbers = itertools.count(1)
        subprocess.run(["sh", "-c", "echo 1 > /proc/sys/net/ipv4/ip_forward"], check=True)
        _ip(["link set lo up"])
        for n in range(replicas):
            cable = f"link add to{n} type veth peer name out netns replica{n}"
            _ip([f"netns add replica{n}", cable])
            _ip([f"address add {gateway_of(n)}/24 dev to{n}", f"link set to{n} up"])
            inside = ["link set lo up", f"address add {host_of(n)}/24 dev out", "link set out up"]
            _ip([*inside, f"route add default via {gateway_of(n)}"], entering(n))

    def drop(self, pairs: Iterable[tuple[int, int]], ports: Iterable[int] = ()) -> None:
        """Lose what the first of each pair sends to the second: all of it, or that to some ports.

        If only ports are closed, the second can still open connections to the first.
        """
        selectors = [f"ipproto tcp dport {port}" for port in ports] or [""]
        lines = []
        for (a, b), selector in itertools.product(pairs, selectors):
            self._rules[number := next(self._numbers)] = (a, b)
            route = f"from {host_of(a)} to {host_of(b)} {selector}"
            lines.append(f"rule add pref {number} {route} blackhole")
        _ip(lines)

    def heal(self, pairs: Container[tuple[int, int]] | None = None) -> None:
        lifted = [number for number, pair in self._rules.items() if pairs is None or pair in pairs]
        _ip(f"rule delete pref {number}" for number in lifted)
        self._rules = {number: pair for number, pair in self._rules.items() if number not in lifted}


def mute(number: int, is_mute: bool) -> None:
    """Loses what a namespace sends to the agents, or stops that."""
    verb = "add" if is_mute else "delete"
    _ip([f"rule {verb} pref 1 to {gateway_of(number)} blackhole"], entering(number))


def _ip(lines: Iterable[str], prefix: Iterable[str] = ()) -> None:
    ip = shutil.which("ip", path=f"{os.environ['PATH']}:/usr/sbin:/sbin") or "ip"
    subprocess.run([*prefix, ip, "-batch", "-"], input="\n".join(lines), text=True, check=True)
