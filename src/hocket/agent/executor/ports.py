"""How jobs that share a server are kept from taking each other's `MASTER_PORT`.

A BPF program on each task's cgroup refuses to let it bind the ports of the other slots and seats,
those of their steps, their `usual_ports`, and those of jobs that began here and live on elsewhere.

Many scripts name 29500, PyTorch's default, or a port just above it. So the guarded ports lie
further up, as do those of an agent that has accounts and no BPF. They are for jobs of one server,
so nothing outside that server needs to reach them.

The guard cannot tell a port that a job names from one that the kernel chose. So the kernel is told
to choose none of Hocket's, where its range has been widened to reach them.
"""

import errno
import logging
import socket
import subprocess
from collections.abc import Iterable
from contextlib import suppress
from itertools import filterfalse
from pathlib import Path

from msgspec.structs import replace

from hocket.agent.executor.bpf import QUESTION, READ, SKIP_UNLESS_EQUAL, answer, attach, instruction
from hocket.agent.executor.usual_ports import OFFSETS
from hocket.agent.timeouts import CLEAR_PORT_S
from hocket.model import words
from hocket.model.calendar import numbers_in
from hocket.model.messages import GANG_PORT_OFFSETS, Launch
from hocket.model.resources import SEATS
from hocket.model.steps import PORT_OFFSET

GUARDED_OFFSET = 200  # above the port that the scheduler names

_MOST_PORTS, _TRIES = 1 << 16, 8
_CLOSED_STATES = "time-wait", "fin-wait-1", "fin-wait-2", "closing", "last-ack"
_SOCKET_PROGRAM, _AFTER_BIND_HOOKS = 9, (12, 13)  # for IPv4 and IPv6
_PORT = 2  # a register
_PORT_AT = 44  # in a `bpf_sock`
_SETTINGS = Path("/proc/sys/net/ipv4")  # these two hold for IPv6 too

log = logging.getLogger(__name__)


def with_guarded_port(launch: Launch) -> Launch:
    return _with_port(launch, launch.peers[0].port + GUARDED_OFFSET)


def with_free_port(launch: Launch) -> Launch:
    """Where nothing guards it. Each port that is tried still belongs to this slot alone."""
    named = launch.peers[0].port
    ports = range(named, _MOST_PORTS, GUARDED_OFFSET)[:_TRIES] if len(launch.peers) == 1 else ()
    return _with_port(launch, next(filterfalse(is_taken, ports), named))


def _with_port(launch: Launch, port: int) -> Launch:
    peer = launch.peers[0]
    return (
        launch
        if launch.is_reached_from_afar
        else replace(launch, peers=(replace(peer, port=port),))
    )


def ports_of_others(launch: Launch) -> list[int]:
    """A gang may come to a CPU job's server at any time, so that is kept from all gangs' ports."""
    first = _first_port(launch)
    places = [each for each in (*range(launch.size.slots), *SEATS) if each not in launch.places]
    kinds = GUARDED_OFFSET, PORT_OFFSET, *OFFSETS.values()
    offsets = [place + above for place in places for above in kinds]
    offsets += () if launch.slots else GANG_PORT_OFFSETS
    return sorted({*(first + each for each in offsets), *launch.taken_ports} - {launch.gang_port})


def gang_ports(launch: Launch) -> set[int]:
    return {_first_port(launch) + each for each in GANG_PORT_OFFSETS}


def _first_port(launch: Launch) -> int:
    return launch.peers[launch.node_rank].port - min(launch.places)


def reserve_ports(first_port: int) -> None:
    """All that an agent gives out. Call it for each task, since the range may yet be widened."""
    last_port = first_port + max(OFFSETS.values()) + SEATS[-1]
    try:
        low, high = map(int, (_SETTINGS / "ip_local_port_range").read_text().split())
        if own := range(max(low, first_port), min(high, last_port) + 1):
            reserved = numbers_in(
                (file := _SETTINGS / "ip_local_reserved_ports").read_text().strip()
            )
            if not reserved.issuperset(own):
                file.write_text(words.ranges(reserved.union(own)))
    except OSError as error:
        ports = f"{first_port}-{last_port}"
        log.warning("Add %s to ip_local_reserved_ports, or binds may fail: %s.", ports, error)


def deny_ports(cgroup: Path, ports: Iterable[int]) -> None:
    """From now on no process of the cgroup can bind these ports, on any address."""
    code = instruction(READ, _PORT, QUESTION, offset=_PORT_AT)
    for port in ports:
        code += instruction(SKIP_UNLESS_EQUAL, _PORT, offset=2, value=port) + answer(0)
    for hook in _AFTER_BIND_HOOKS:
        attach(cgroup, _SOCKET_PROGRAM, hook, code + answer(1))


def clear_port(port: int) -> None:
    """Destroys the closed connections that an earlier job has left, if they would keep the port.

    That needs `ss`, and a kernel that allows it. Otherwise they go in a minute or two.
    """
    if is_taken(port):
        states = [word for state in _CLOSED_STATES for word in ("state", state)]
        command = ["ss", "--kill", "--tcp", "--numeric", *states, "sport", "=", f":{port}"]
        with suppress(OSError, subprocess.TimeoutExpired):
            subprocess.run(command, capture_output=True, timeout=CLEAR_PORT_S, check=False)


def is_taken(port: int) -> bool:
    return any(_is_bound(port, family) for family in (socket.AF_INET, socket.AF_INET6))


def _is_bound(port: int, family: int) -> bool:
    try:
        with socket.socket(family) as trial:
            trial.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            trial.bind(("", port))
    except OSError as error:
        return error.errno == errno.EADDRINUSE
    return False
