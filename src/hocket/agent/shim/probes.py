"""Asks other servers' kernels whether they can be reached, by beginning a TCP connection.

A kernel answers whatever its processes do, so a shim that is paused, starved or gone looks like no
cut. The connection is reset at once, and the other shim never wakes: see `step_port`.
"""

import errno
import select
import socket
import subprocess
import sys
import time
from collections import defaultdict
from collections.abc import Sequence
from contextlib import suppress
from typing import Any, Literal, NamedTuple

from hocket.agent.timeouts import NETWORK_COMMAND_S, PEER_PROBE_S
from hocket.site import linux

MOST_AT_ONCE = 8

# A socket stays in the network where it was made, whoever holds it.
_PASS_SOCKETS = """
import socket, sys
made = [socket.socket(int(sys.argv[1])) for _ in range(int(sys.argv[2]))]
socket.send_fds(socket.socket(fileno=0), [b"."], [each.fileno() for each in made])
"""

Answer = Literal["open", "closed", "silent", "unsent"]
_ANSWERS: dict[int, Answer] = {0: "open", errno.ECONNREFUSED: "closed", errno.ECONNRESET: "closed"}
_OWN_SHORTAGES = errno.EADDRNOTAVAIL, errno.EAGAIN, errno.ENOBUFS, errno.ENOMEM
_ANSWERS |= dict.fromkeys(_OWN_SHORTAGES, "unsent")


class Address(NamedTuple):
    family: int
    where: Any


def addresses_of(host: str, port: int) -> list[Address]:
    with suppress(OSError, UnicodeError):
        found = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)
        return [Address(family, where) for family, *_, where in found]
    return []


class Prober:
    """It reuses its sockets, since making one in another network takes a process."""

    def __init__(self, enter_network: Sequence[str]) -> None:
        self._enter_network = enter_network
        self._idle = defaultdict[int, list[socket.socket]](list)  # by family

    def probe(self, addresses: Sequence[Address]) -> list[Answer]:
        """Probes them all at once. Each probe has a new port, and so may take another path."""
        answers: list[Answer] = ["unsent"] * len(addresses)
        sent, poll = dict[int, tuple[int, socket.socket]](), select.poll()
        for place, address in enumerate(addresses):
            if probe := self._take(address.family):
                sent[probe.fileno()] = place, probe
                answers[place] = _ANSWERS.get(error := probe.connect_ex(address.where), "silent")
                if error == errno.EINPROGRESS:
                    poll.register(probe, select.POLLOUT)
        until_s = time.monotonic() + PEER_PROBE_S
        while "silent" in answers:
            if not (ready := poll.poll(1000 * max(0.0, until_s - time.monotonic()))):
                break
            for descriptor, _ in ready:
                poll.unregister(descriptor)
                place, probe = sent[descriptor]
                error = probe.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)
                answers[place] = _ANSWERS.get(error, "silent")
        for _, probe in sent.values():
            linux.disconnect(probe.fileno())
            probe.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)  # clears it
            self._idle[probe.family].append(probe)
        return answers

    def close(self) -> None:
        for probes in self._idle.values():
            while probes:
                probes.pop().close()

    def _take(self, family: int) -> socket.socket | None:
        with suppress(OSError, subprocess.SubprocessError):
            self._idle[family] = self._idle[family] or self._make(family)
            (probe := self._idle[family].pop()).set_inheritable(False)
            probe.setblocking(False)
            return probe
        return None

    def _make(self, family: int) -> list[socket.socket]:
        if not self._enter_network:
            return [socket.socket(family)]
        ours, theirs = socket.socketpair()
        with ours, theirs:
            program = sys.executable, "-I", "-S", "-c", _PASS_SOCKETS
            command = [*self._enter_network, *program, f"{family:d}", str(MOST_AT_ONCE)]
            subprocess.run(
                command, stdin=theirs.fileno(), stdout=subprocess.DEVNULL, timeout=NETWORK_COMMAND_S
            )
            ours.setblocking(False)
            passed = socket.recv_fds(ours, 1, MOST_AT_ONCE, socket.MSG_CMSG_CLOEXEC)[1]
        return [socket.socket(fileno=descriptor) for descriptor in passed]
