"""How a trial's ranks agree between two runs. They use the job's port while the job does not."""

import json
import os
import socket
import time
from contextlib import ExitStack, suppress
from typing import Any

WAIT_S = 100.0
_GREETING = b"hocket trial\n"


def gather(own: Any) -> list[Any]:
    """Every rank's value, by rank. Raises `OSError` if one does not come."""
    rank, ranks = int(os.environ["RANK"]), int(os.environ["WORLD_SIZE"])
    address = os.environ["MASTER_ADDR"], int(os.environ["MASTER_PORT"])
    return _visit(address, rank, own) if rank else _host(address[1], ranks, own)


def _host(port: int, ranks: int, own: Any) -> list[Any]:
    values, guests, has_ipv6 = {0: own}, [], socket.has_dualstack_ipv6()
    family = socket.AF_INET6 if has_ipv6 else socket.AF_INET
    with ExitStack() as stack:
        with socket.create_server(("", port), family=family, dualstack_ipv6=has_ipv6) as server:
            server.settimeout(WAIT_S)
            while len(values) < ranks:
                guest = stack.enter_context(server.accept()[0])
                guest.settimeout(WAIT_S)
                with suppress(OSError, ValueError), guest.makefile("rb") as lines:  # it gave up
                    guest.sendall(_GREETING)
                    rank, values[rank] = json.loads(lines.readline())
                    guests.append(guest)
        everything = [values[rank] for rank in range(ranks)]
        for guest in guests:  # only now, so that none finds this port still open
            guest.sendall(json.dumps(everything).encode() + b"\n")
    return everything


def _visit(address: tuple[str, int], rank: int, own: Any) -> list[Any]:
    """It says nothing until it is greeted, since the job itself may still be listening there."""
    give_up_s = time.monotonic() + WAIT_S
    while time.monotonic() < give_up_s:
        with suppress(OSError, ValueError), socket.create_connection(address, 2.0) as host:
            if host.recv(len(_GREETING), socket.MSG_WAITALL) == _GREETING:
                host.settimeout(WAIT_S)
                host.sendall(json.dumps([rank, own]).encode() + b"\n")
                with host.makefile("rb") as lines:
                    return list(json.loads(lines.readline()))
        time.sleep(0.1)
    raise TimeoutError("the trial's first rank did not answer")
