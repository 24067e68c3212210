"""A program that carries a shim's roll to its neighbours, and brings back theirs. See `peers`.

Its first line of input has the settings. Each later one has neighbours to call, a roll, and the
node ranks to which it is to keep a connection. For each call it prints the node rank, and that
shim's roll or why there is none. It is a process of its own, since the network that jobs use may
not be the shim's. It imports nothing of ours, since it may outlive an upgrade.
"""

import ctypes
import json
import os
import socket
import ssl
import sys
import threading
import time
from typing import Any

MOST_REPLY_BYTES = 1 << 18


class Messenger:
    def __init__(self, settings: dict[str, Any]) -> None:
        self._settings = settings
        self._tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        self._tls.check_hostname = False
        key = ctypes.CDLL(None).memfd_create(b"hocket-step-key", 0)  # as in `site.linux`
        os.write(key, settings["key"].encode())
        self._tls.load_cert_chain(f"/proc/self/fd/{key}")
        self._tls.load_verify_locations(f"/proc/self/fd/{key}")
        self._connections: dict[int, ssl.SSLSocket] = {}
        self._failures: dict[int, int] = {}  # each makes it a second more patient
        self._printing = threading.Lock()

    def carry_roll(self, rank: int, host: str, port: int, roll: object) -> None:
        try:
            answer = self._exchange(rank, host, port, roll)
        except (OSError, ValueError) as error:
            self._failures[rank] = self._failures.get(rank, 0) + 1
            answer = "closed" if isinstance(error, ConnectionRefusedError) else "silent"
            if isinstance(error, ssl.SSLCertVerificationError) or "UNRECOGNIZED_NAME" in str(error):
                answer = "another job"
        if not isinstance(answer, dict):
            time.sleep(self._settings["again_s"])
        with self._printing:
            print(json.dumps([rank, answer]), flush=True)

    def hang_up_on_all_but(self, ranks: list[int]) -> None:
        for rank in self._connections.copy().keys() - ranks:
            if connection := self._connections.pop(rank, None):
                connection.close()

    def _exchange(self, rank: int, host: str, port: int, roll: object) -> object:
        settings = self._settings
        if not (connection := self._connections.pop(rank, None)):
            wait_s = min(settings["wait_s"] + self._failures.get(rank, 0), settings["most_wait_s"])
            with socket.create_connection((host, port), wait_s) as plain:
                plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                connection = self._tls.wrap_socket(plain, server_hostname=settings["name"])
        connection.sendall(json.dumps(settings["request"] | {"body": roll}).encode() + b"\n")
        with connection.makefile("rb") as lines:
            reply = json.loads(lines.readline(MOST_REPLY_BYTES))
        self._connections[rank] = connection
        return reply.get("answer", "silent")


def main() -> None:
    """It leaves when the shim closes its input. The shim need not be its parent, as under sudo."""
    try:
        messenger = Messenger(json.loads(sys.stdin.readline()))
        for neighbours, roll, kept in map(json.loads, sys.stdin):
            messenger.hang_up_on_all_but(kept)
            for neighbour in neighbours:
                threading.Thread(target=messenger.carry_roll, args=[*neighbour, roll]).start()
    finally:
        os._exit(0)


if __name__ == "__main__":
    main()
