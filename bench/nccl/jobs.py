"""What a rank runs in the rig: `python -m bench.nccl.jobs NAME`. None knows of the tap."""

import hashlib
import json
import os
import socket
import struct
import sys
import time
from contextlib import suppress
from pathlib import Path

import numpy

from bench.nccl.binding import Communicator, captured, synchronize
from hocket.gate.trial.meeting import gather

COUNTS = 1, 1000, 70_001, 600_003
MATRIX_FLOATS = 1 << 21
_BYTES_RECEIVED = struct.Struct("128xQ")  # in the kernel's tcp_info


def sums(world: Communicator) -> bool:
    """Whether each collective is right, in the job and in a half of it, and from a graph."""
    halves = world.split(world.rank % 2)
    are_right = [_are_right(each, count) for each in (world, halves) for count in COUNTS]
    ones = numpy.ones(COUNTS[-1], "f")
    replay = captured(lambda: world.all_reduce(ones, ones))
    replay()
    replay()
    synchronize()
    return all(are_right) and bool((ones == world.ranks**2).all())


def _are_right(group: Communicator, count: int) -> bool:
    base = numpy.resize(numpy.arange(251, dtype="f"), (group.ranks, count))
    inputs = numpy.stack([base + rank for rank in range(group.ranks)])
    own, copy = inputs[group.rank], inputs[group.rank].copy()
    reduced, gathered, swapped = numpy.zeros((3, *base.shape), "f")
    group.all_reduce(own, reduced)
    group.reduce_scatter(own, part := numpy.zeros(count, "f"))
    group.all_gather(part, gathered)
    group.broadcast(copy, root=1)
    group.all_to_all(own, swapped)
    synchronize()
    total = inputs.sum(0)
    pairs = (reduced, total), (gathered, total), (copy, inputs[1]), (swapped, inputs[:, group.rank])
    return all(numpy.array_equal(*pair) for pair in pairs)


def all_reduce(world: Communicator) -> object:
    data = numpy.zeros(MATRIX_FLOATS, "f")
    for _ in range(3):
        world.all_reduce(data, data)
    return _sockets()


def all_to_all(world: Communicator) -> object:
    """Some pairs send more than others, as between experts."""
    ranks, unit = range(world.ranks), MATRIX_FLOATS // world.ranks
    sent = [numpy.zeros(unit * (1 + (2 * world.rank + peer) % 5), "f") for peer in ranks]
    received = [numpy.zeros(unit * (1 + (2 * peer + world.rank) % 5), "f") for peer in ranks]
    world.all_to_all(sent, received)
    return _sockets()


def _sockets() -> list[tuple[int, int, int]]:
    """The two ports of each connection, and the bytes that the kernel has received on it."""
    synchronize()
    gather(None)
    found = []
    for descriptor in Path("/proc/self/fd").iterdir():
        with suppress(OSError), socket.fromfd(int(descriptor.name), socket.AF_INET, 1) as it:
            facts = it.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _BYTES_RECEIVED.size)
            found.append((it.getsockname()[1], it.getpeername()[1], *_BYTES_RECEIVED.unpack(facts)))
    return found


def training(world: Communicator, is_graph: bool = False) -> None:
    """For `hocket.gate.trial`."""
    weights = numpy.ones((4, 50_000), "f")
    gradients, noise = weights.copy(), numpy.random.default_rng(world.rank).random(50_000, "f")

    def exchange() -> None:
        for bucket in gradients:
            world.all_reduce(bucket, bucket)

    exchange()
    burst = captured(exchange) if is_graph else exchange
    for step in range(int(os.environ["HOCKET_TRIAL_STEPS"])):
        began_s = time.perf_counter()
        synchronize()
        time.sleep(0.2)
        numpy.multiply(weights, noise, out=gradients)
        burst()
        synchronize()
        weights -= 0.01 * gradients
        print(f"step {step} ms {1000 * (time.perf_counter() - began_s):.3f}")
    print("weights", hashlib.sha256(weights).hexdigest())


def graph_training(world: Communicator) -> None:
    training(world, is_graph=True)


if __name__ == "__main__":
    print(json.dumps(globals()[sys.argv[1]](Communicator.of_the_job())), flush=True)
    time.sleep(0.3)  # for its proxy to learn that the last bytes have gone
    gather(None)
    os._exit(0)
