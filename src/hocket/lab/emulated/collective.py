"""An exchange of real bytes over TCP that behaves like a collective.

A burst is cut into steps, and a rank sends only a few steps ahead of what it has received. So one
slow flow slows them all, as in a real all-reduce. The kernel paces each flow at its own rate. The
burst ends for every rank at once, when rank 0 has heard that all have received everything.
Each flow has a connection of its own, and there may be several from one rank to another.

What a flow carries is a stretch of a random cycle that depends on the job and on the flow's two
ends, so a receiver notices any byte that is lost, changed, or meant for another.
"""

import json
import math
import random
import select
import socket
import struct
import time
from collections import Counter
from collections.abc import Sequence

from hocket.lab.wiring import PROMPT_TOS
from hocket.model.job import Profile

MEETING_TIMEOUT_S = 120.0
STEP_MS = 12.0
STEP_FLOWS = 40  # of a rank. With more its steps are longer, or the processor would limit it
MAX_STEP_BYTES = 80_000  # the steps in flight must fit the socket buffers of a default kernel
STEPS_AHEAD = 3
CYCLE_BYTES = 100_003
MAX_SEGMENT_BYTES = 8960  # loopback's own are so large that pacing them cuts a burst short
SO_MAX_PACING_RATE = 47

Flow = tuple[int, int, float]  # source rank, destination rank, share of what the source sends


class ExchangeError(Exception):
    pass


class Gang:
    """The ranks of one job, who meet at rank 0 and learn each other's addresses."""

    def __init__(self, rank: int, size: int, master: tuple[str, int], seed: int) -> None:
        self.rank = rank
        self.seed = seed  # rank 0's, for everyone
        self.addresses: list[tuple[str, int]] = []
        self._members: list[socket.socket] = []
        self._master = _connect(master) if rank else None
        host = self._master.getsockname()[0] if self._master else master[0]
        self.listener = _prompt(socket.create_server((host, 0), backlog=socket.SOMAXCONN))
        self.listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, MAX_SEGMENT_BYTES)
        self.listener.settimeout(MEETING_TIMEOUT_S)
        if self._master:
            self._join(self._master)
        elif size > 1:
            self._gather(master, size)

    def barrier(self) -> None:
        self.any(False)

    def any(self, flag: bool) -> bool:
        """A barrier that tells every rank whether any of them raised its flag."""
        if self._master:
            self._master.sendall(bytes([flag]))
            return any(_receive(self._master, 1))
        flags = [any(_receive(member, 1)) for member in self._members]
        for member in self._members:
            member.sendall(bytes([flag or any(flags)]))
        return flag or any(flags)

    def _join(self, master: socket.socket) -> None:
        master.sendall(struct.pack("!IH", self.rank, self.listener.getsockname()[1]))
        (length,) = struct.unpack("!I", _receive(master, 4))
        self.seed, addresses = json.loads(_receive(master, length))
        self.addresses = [(host, port) for host, port in addresses]

    def _gather(self, master: tuple[str, int], size: int) -> None:
        self.addresses = [self.listener.getsockname()] * size
        with socket.create_server(master, backlog=size) as listener:
            listener.settimeout(MEETING_TIMEOUT_S)
            self._members = [_prompt(listener.accept()[0]) for _ in range(size - 1)]
        for member in self._members:
            rank, port = struct.unpack("!IH", _receive(member, 6))
            self.addresses[rank] = (member.getpeername()[0], port)
        welcome = json.dumps([self.seed, self.addresses]).encode()
        for member in self._members:
            member.sendall(struct.pack("!I", len(welcome)) + welcome)


class Stream:
    """One end of one flow."""

    def __init__(self, connection: socket.socket, flow: Flow, step_bytes: float, seed: int) -> None:
        self._connection = connection
        self._source, destination, share = flow
        self.destination = destination
        self.step_bytes = round(step_bytes * share)
        cycle = random.Random(f"{seed} {self._source} {destination}").randbytes(CYCLE_BYTES)
        self._two_cycles = cycle * 2
        self._position = 0

    def send(self) -> None:
        self._connection.sendall(self._next())

    def receive(self) -> None:
        """Wakes once a step, and not once a packet.

        The kernel may wake it early, and then the mark must come down to what is still missing.
        """
        data = b""
        while missing := self.step_bytes - len(data):
            self._connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, missing)
            select.select([self._connection], [], [])
            if not (more := self._connection.recv(missing, socket.MSG_DONTWAIT)):
                raise ExchangeError("another rank hung up")
            data += more
        if data != self._next():
            raise ExchangeError(f"rank {self._source} sent bytes that are not the expected ones")

    def _next(self) -> bytes:
        start = self._position
        self._position = (start + self.step_bytes) % CYCLE_BYTES
        return self._two_cycles[start : start + self.step_bytes]


class Collective:
    def __init__(
        self, gang: Gang, flows: Sequence[Flow], profile: Profile, wire_share: float = 1.0
    ) -> None:
        """It sends for `wire_share` of the burst. For the rest it waits, as for a backward pass.

        The flows from one rank to another must have equal shares.
        """
        self._gang = gang
        self._burst_s = profile.burst_ms / 1000
        self._bytes_per_s = profile.gbps * 1e9 / 8
        wire_s = wire_share * self._burst_s
        burst_bytes = self._bytes_per_s * wire_s
        most_flows = max(Counter(source for source, _, _ in flows).values(), default=0)
        step_ms = STEP_MS * max(1, most_flows / STEP_FLOWS)
        flow_bytes = burst_bytes * max((share for _, _, share in flows), default=0)
        self._steps = math.ceil(max(1, 1000 * wire_s / step_ms, flow_bytes / MAX_STEP_BYTES))
        last_ready_s = (self._burst_s - wire_s / self._steps) * (wire_share < 1)
        self._ready_every_s = last_ready_s / max(1, self._steps - 1)
        self._step_bytes = burst_bytes / self._steps
        self._outgoing = [self._dial(flow) for flow in flows if flow[0] == gang.rank]
        awaited = [flow for flow in flows if flow[1] == gang.rank]
        by_source = {flow[0]: flow for flow in awaited}
        self._incoming = [self._answer(by_source) for _ in awaited]
        self.sends = [(each.destination, self._steps * each.step_bytes) for each in self._outgoing]
        self.sent_bytes = sum(size_bytes for _, size_bytes in self.sends)
        gang.barrier()

    def exchange(self) -> None:
        """Pacing lets a slow flow's last steps out early, in one packet, so it may have to wait."""
        began_s = time.monotonic()
        for step in range(self._steps + STEPS_AHEAD):
            if step < self._steps:
                if (early_s := began_s + step * self._ready_every_s - time.monotonic()) > 0:
                    time.sleep(early_s)
                for stream in self._outgoing:
                    stream.send()
            if step >= STEPS_AHEAD:
                for stream in self._incoming:
                    stream.receive()
        time.sleep(max(0, began_s + self._burst_s - time.monotonic()))
        self._gang.barrier()

    def _dial(self, flow: Flow) -> Stream:
        source, destination, share = flow
        connection = _connect(self._gang.addresses[destination])
        connection.sendall(struct.pack("!I", source))
        pace = struct.pack("Q", math.ceil(self._bytes_per_s * share))
        connection.setsockopt(socket.SOL_SOCKET, SO_MAX_PACING_RATE, pace)
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 8 * MAX_STEP_BYTES)
        return Stream(connection, flow, self._step_bytes, self._gang.seed)

    def _answer(self, awaited: dict[int, Flow]) -> Stream:
        connection, _ = self._gang.listener.accept()
        (source,) = struct.unpack("!I", _receive(connection, 4))
        return Stream(connection, awaited[source], self._step_bytes, self._gang.seed)


def _connect(address: tuple[str, int]) -> socket.socket:
    deadline_s = time.monotonic() + MEETING_TIMEOUT_S
    while True:
        try:
            return _prompt(socket.create_connection(address))
        except ConnectionRefusedError:
            if time.monotonic() > deadline_s:
                raise
            time.sleep(0.02)


def _prompt(connection: socket.socket) -> socket.socket:
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    connection.setsockopt(socket.IPPROTO_IP, socket.IP_TOS, PROMPT_TOS)
    return connection


def _receive(connection: socket.socket, size: int) -> bytes:
    data = b""
    while len(data) < size:
        if not (more := connection.recv(size - len(data), socket.MSG_WAITALL)):
            raise ExchangeError("another rank hung up")
        data += more
    return data
