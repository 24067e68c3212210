"""The two ways in which requests about steps reach a shim. Each is answered in a line of JSON.

The agent uses a Unix socket that has no name. It opens that through the shim's files in /proc,
which only the agent's account can do.

A job whose command runs once may start steps on all its servers, with no scheduler in between. It
uses TLS, where both ends must hold a key that was made for this attempt alone. That goes over TCP,
or for a job of one server, which has neighbours, over a Unix socket in the job's own /dev/shm.
The shims of any job of several servers reach each other in the same way: see `peers`.
"""

import json
import os
import socket
import threading
import time
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, nullcontext, suppress
from functools import partial
from typing import BinaryIO

from hocket.agent.shim.orders import LISTENER, TMPFS, Json, Orders
from hocket.agent.shim.step_port import StepPort
from hocket.agent.shim.steps import Refusal, Steps
from hocket.agent.timeouts import SHIM_POLL_S, STEP_CONNECTION_S
from hocket.site import linux

MOST_REQUEST_BYTES = 4 << 20
HUGE_REQUEST_BYTES = 256 * 1024  # only one at a time is read beyond this
MOST_CONNECTIONS = 256  # of each kind
MOST_HANDSHAKES = 32
LARGE_REQUEST_BYTES, MOST_LARGE_REQUESTS = 4096, 4  # since JSON grows as it is read

Answer = Callable[[Json], Json]


@contextmanager
def serving(steps: Steps, orders: Orders) -> Iterator[None]:
    """Takes requests meanwhile. It gives the job this shim's process id and node rank."""
    servers = []
    os.set_inheritable(TMPFS, False)
    with suppress(OSError):  # the job can run without
        servers.append(_Server(_listen_unnamed(TMPFS), partial(steps.answer, is_own=False)))
    if key := orders["step_key"]:
        os.set_inheritable(LISTENER, False)
        listener = socket.socket(fileno=LISTENER)
        servers.append(
            _Server(listener, partial(steps.answer, is_own=True), key, orders["step_name"])
        )
    if orders["starts_steps"]:
        orders["environment"]["HOCKET_SHIM_PID"] = str(os.getpid())
        orders["environment"]["HOCKET_SHIM_NODE"] = str(orders["node_rank"])
    with _keeping(orders["kept_port"]):
        yield
    for server in servers:
        server.close()


def _keeping(port: int | None) -> ExitStack:
    """Keeps other accounts from binding a port, but not our own.

    A job that had used it could leave it unusable for a minute, and so fail the next one.
    """
    stack = ExitStack()
    for family in (socket.AF_INET, socket.AF_INET6) if port else ():
        with suppress(OSError, OverflowError):
            holder = stack.enter_context(socket.socket(family))
            holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
            holder.bind(("", port))
    return stack


def _listen_unnamed(folder: int) -> socket.socket:
    """Makes a socket in a folder, unlinks it, and puts its file in the place of that descriptor."""
    listener, name = socket.socket(socket.AF_UNIX), f"hocket.{os.urandom(8).hex()}"
    os.fchmod(listener.fileno(), 0o600)
    listener.bind(f"/proc/self/fd/{folder}/{name}")
    file = os.open(name, os.O_PATH | os.O_NOFOLLOW, dir_fd=folder)
    os.unlink(name, dir_fd=folder)
    listener.listen(MOST_CONNECTIONS)
    os.dup2(file, folder, inheritable=False)
    os.close(file)
    return listener


class _Server:
    def __init__(
        self, listener: socket.socket, answer: Answer, key: str = "", name: str = ""
    ) -> None:
        """With a `key`, which is a certificate and its private key, callers must have it too."""
        self._listener = listener
        self._port = StepPort(listener, name) if listener.family != socket.AF_UNIX else None
        self._answer = answer
        self._tls = _tls_wrapper(key) if key else None
        self._room = threading.Semaphore(MOST_CONNECTIONS)
        self._large = threading.Semaphore(MOST_LARGE_REQUESTS)
        self._huge = threading.Lock()
        self._handshakes = deque[socket.socket]()
        self._lock = threading.Lock()
        self._is_closed = False
        threading.Thread(target=self._accept, daemon=True).start()

    def close(self) -> None:
        """Frees its port. The flag comes last, since the other thread then closes the listener."""
        with suppress(OSError):
            self._listener.shutdown(socket.SHUT_RDWR)
        self._is_closed = True

    def _accept(self) -> None:
        while not self._is_closed:
            try:
                connection = self._port.accept() if self._port else self._listener.accept()[0]
                connection.settimeout(STEP_CONNECTION_S)
                threading.Thread(target=self._serve, args=[connection], daemon=True).start()
            except (OSError, RuntimeError):  # it is out of files or threads
                time.sleep(SHIM_POLL_S)
        self._listener.close()

    def _serve(self, plain: socket.socket) -> None:
        with suppress(OSError), plain, self._shake_hands(plain) as connection:
            if not self._room.acquire(blocking=False):
                return
            try:
                with connection.makefile("rb") as lines:
                    while reply := self._reply_to_next(lines):
                        connection.sendall(json.dumps(reply).encode() + b"\n")
            finally:
                self._room.release()

    def _reply_to_next(self, lines: BinaryIO) -> Json | None:
        if (line := lines.readline(HUGE_REQUEST_BYTES)).endswith(b"\n"):
            return self._reply(line)
        if len(line) < HUGE_REQUEST_BYTES:
            return None
        with self._huge:
            line += lines.readline(MOST_REQUEST_BYTES - len(line))
            return self._reply(line) if line.endswith(b"\n") else None

    def _shake_hands(self, plain: socket.socket) -> socket.socket:
        """Nobody can keep the job out by waiting here, since the oldest has to go."""
        if not self._tls:
            return plain
        if plain.family != socket.AF_UNIX:
            plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        with plain.dup() as handle:
            with self._lock:
                self._handshakes.append(handle)
                if len(self._handshakes) > MOST_HANDSHAKES:
                    with suppress(OSError):
                        self._handshakes.popleft().shutdown(socket.SHUT_RDWR)
            try:
                return self._tls(plain)
            finally:
                with self._lock, suppress(ValueError):
                    self._handshakes.remove(handle)

    def _reply(self, line: bytes) -> Json:
        try:
            with self._large if len(line) > LARGE_REQUEST_BYTES else nullcontext():
                return {"answer": self._answer(json.loads(line))}
        except Refusal as refusal:
            code, message = refusal.args
        except Exception as error:  # the job itself may send anything
            code, message = "malformed", str(error)[:200]
        return {"problem": {"code": code, "message": message}}


def _tls_wrapper(key: str) -> Callable[[socket.socket], socket.socket]:
    import ssl  # most jobs have no use for its time and memory

    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.verify_mode = ssl.CERT_REQUIRED
    context.num_tickets = 0
    with os.fdopen(linux.memfd_create("hocket-step-key"), "wb", buffering=0) as file:
        file.write(key.encode())
        context.load_cert_chain(f"/proc/self/fd/{file.fileno()}")
        context.load_verify_locations(f"/proc/self/fd/{file.fileno()}")
    return lambda plain: context.wrap_socket(plain, server_side=True)
