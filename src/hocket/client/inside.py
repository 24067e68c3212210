"""Steps that a job starts on its own servers, as `srun` does, if it has `process_per="job"`.

They need no user's credentials and no scheduler: each server's shim is reached directly, with a key
that opens this attempt and nothing else.
"""

import json as plain_json
import os
import signal
import socket
import ssl
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import cache, partial
from pathlib import Path
from typing import Any, Literal, TypeVar, cast

from msgspec import Raw, Struct, json, to_builtins

from hocket.client.errors import OutcomeUnknown, Refused, StepLost, Unavailable
from hocket.client.idle import Idle
from hocket.client.step_news import NO_SHIM, SERVER_LOST, ComponentEnded, OwnStep, Teller, has_ended
from hocket.client.steps import Step, WaitsOn, merged
from hocket.client.timeouts import STEP_FORWARD_S, STEP_RETRY_S
from hocket.model import routes, steps
from hocket.model.api import Problem
from hocket.model.batch import NO_KILL_VARIABLE, OF_A_COMPONENT
from hocket.model.errors import HocketError
from hocket.model.messages import MAX_STEP_REPLY_BYTES, StepVerb
from hocket.model.routes import Gives, Route, Takes
from hocket.model.steps import StepSignal
from hocket.site.linux import SI_QUEUE
from hocket.site.prctl import STEP_CLIENT_TITLE, name_thread
from hocket.site.signal_wait import take_signal

__all__ = [
    "forward_signals",
    "lost_servers",
    "merged",
    "next_step_number",
    "note_lost_output",
    "start_step",
]

FORWARDED = [
    signal.Signals[f"SIG{name}"] for name in ("HUP", "INT", "QUIT", "TERM", "USR1", "USR2")
]

Answer = TypeVar("Answer")

_VERBS: dict[Route[Any, Any], StepVerb] = {
    routes.START_STEP: "start",
    routes.READ_STEP: "read",
    routes.WRITE_STEP: "write",
    routes.SIGNAL_STEP: "signal",
    routes.END_STEP: "end",
}
_MAKING_TELLER = threading.Lock()


def start_step(
    node_rank: int, spec: steps.StepSpec, waits_on: WaitsOn = lambda _: True, part: int = 0
) -> Step:
    """Starts a step on one of this job's servers. It waits for one that is starting or away.

    The script of a heterogeneous job can name another `part`.
    """
    if steps.KEY_VARIABLE not in os.environ:
        raise HocketError("steps can be started only inside a job with `--process-per job`")
    shim, attempt = _shim_on(node_rank, part), int(_of_part("ATTEMPT", part))
    if steps.VISITOR_VARIABLE in os.environ:  # what becomes of its steps is nothing to the job
        return Step(shim.ask, attempt, node_rank, spec.abandoned_after_s).start(spec)
    with _MAKING_TELLER:
        teller = _teller(os.getpid())
    no_kill = NO_KILL_VARIABLE in os.environ
    step = OwnStep(teller, shim.ask, attempt, node_rank, spec.abandoned_after_s, part, no_kill)
    return step.start(spec, waits_on)


def lost_servers() -> tuple[int, ...]:
    """The node ranks that a job with `--no-kill` goes on without, as far as is known."""
    with suppress(Refused, OutcomeUnknown):
        if NO_KILL_VARIABLE in os.environ:
            return _shim_on(0).tell("asking", steps.News("asking")).lost
    return ()


def next_step_number() -> int | None:
    """From the shim on the job's first server. It waits for that for as long as the job lasts."""
    return Teller(_shim_on(0).tell).tell(steps.News("asking", counts_a_step=True)).step_number


def note_lost_output() -> None:
    """For the job's status."""
    with suppress(Refused):
        if steps.VISITOR_VARIABLE not in os.environ:
            Teller(_shim_on(0).tell).tell(steps.News("asking", has_lost_output=True))


@cache
def _teller(pid: int) -> Teller:
    return Teller(_shim_on(0).tell, _goes_on)


def _goes_on(part: int) -> bool:
    """No shim of a component signals its processes before all of them know that it ends."""
    if f"HOCKET_ADDRESSES{OF_A_COMPONENT}{part}" not in os.environ:
        return True  # this is no script's srun, but a task's on another server
    with suppress(Refused, OutcomeUnknown):
        return not _shim_on(0, part).tell("asking", steps.News("asking")).is_ending
    return False


def _of_part(name: str, part: int) -> str:
    return os.environ[f"HOCKET_{name}{OF_A_COMPONENT}{part}" if part else f"HOCKET_{name}"]


def _shim_on(node_rank: int, part: int = 0) -> "_Shim":
    hosts, ports = (_of_part(name, part).split(",") for name in ("ADDRESSES", "PORTS"))
    if not 0 <= node_rank < len(hosts):
        raise HocketError(f"this job has no server of node rank {node_rank}")
    has_port = part or steps.SOCKET_VARIABLE not in os.environ
    port = int(ports[node_rank]) + steps.PORT_OFFSET if has_port else None
    return _Shim(hosts[node_rank], port, part, node_rank)


class _Steps(list[Step]):
    def __init__(self) -> None:
        self.received: list[StepSignal] = []


@contextmanager
def forward_signals() -> Iterator[_Steps]:
    """Passes this process's signals on to the steps that are put in the list, and closes those.

    The job's own warning is not passed on, since every shim gives that to its steps by itself.
    The exception is for steps that a finished job has left running on its other servers.
    Enter it in the main thread before making others, which must inherit its mask of signals.
    """
    started = _Steps()
    title = name_thread(STEP_CLIENT_TITLE)  # first, or its handlers would pass for a trainer's
    mask = signal.pthread_sigmask(signal.SIG_BLOCK, FORWARDED)
    handlers = {number: signal.signal(number, lambda *_: None) for number in FORWARDED}
    is_over = threading.Event()
    forwarder = threading.Thread(target=_forward, args=(started, is_over), daemon=True)
    forwarder.start()
    try:
        yield started
    finally:
        is_over.set()
        for thread in [forwarder, *(_in_thread(step.close) for step in started)]:
            thread.join()
        signal.pthread_sigmask(signal.SIG_SETMASK, mask)
        for number, handler in handlers.items():
            signal.signal(number, handler)
        name_thread(title)


def _forward(started: _Steps, is_over: threading.Event) -> None:
    shims = 0, int(os.environ.get("HOCKET_SHIM_PID", 0))  # 0 if this is in a PID namespace
    received = started.received
    sent: dict[Step, int] = {}  # how many of those, since a step may be added after a signal
    warning: StepSignal | None = None
    warned = 0  # steps, likewise
    while True:
        caught = take_signal(FORWARDED, STEP_FORWARD_S)
        if is_over.is_set():
            return
        if caught:
            name = cast(StepSignal, signal.Signals(caught.number).name)
            is_from_shim = SI_QUEUE != caught.code <= 0 and caught.pid in shims  # not its client
            if not (is_from_shim and name == os.environ.get("HOCKET_SIGNAL")):
                received.append(name)
            else:
                warning, warned = name, 0
        if warning and (unwarned := started[warned:]):
            warned += len(unwarned)
            _in_thread(partial(_warn_if_finished, unwarned, warning))
        for step in list(started) if received else ():
            for name in received[sent.get(step, 0) :]:
                _in_thread(partial(step.signal, name))
            sent[step] = len(received)


def _warn_if_finished(started: list[Step], warning: StepSignal) -> None:
    """The other servers hear that the job has finished only once this process is gone."""
    with suppress(Refused, OutcomeUnknown):
        elsewhere = [step for step in started if step.node_rank and not getattr(step, "part", 0)]
        if elsewhere and _shim_on(0).tell("warned", steps.News("warned")).has_finished:
            for step in elsewhere:
                _in_thread(partial(_warn_leftover, step, warning))


def _warn_leftover(step: Step, warning: StepSignal) -> None:
    with suppress(Refused, OutcomeUnknown):
        _shim_on(step.node_rank).tell(step.name, steps.News("finished"))
    step.signal(warning)


def _in_thread(action: Callable[[], None]) -> threading.Thread:
    """So that a server that is away delays no other."""

    def act() -> None:
        with suppress(StepLost):  # whoever reads the step's output is told too
            action()

    thread = threading.Thread(target=act, daemon=True)
    thread.start()
    return thread


class _Shim:
    """The connections to one shim, kept open between requests. It is thread-safe."""

    def __init__(self, host: str, port: int | None, part: int = 0, node_rank: int = 0) -> None:
        """Without a port, it is reached at the job's Unix socket."""
        self._host, self._port, self._part, self._node_rank = host, port, part, node_rank
        self._idle = Idle[ssl.SSLSocket]()
        self._has_answered = False

    def ask(self, route: Route[Takes, Gives], given: Takes, within_s: float, *, step: str) -> Gives:
        """One that does not answer is worth another try only while its server is the job's."""
        try:
            answer = self._send(_VERBS[route], step, given, route.gives, within_s)
        except (Unavailable, OutcomeUnknown):
            if self._part and has_ended(self._part):
                raise ComponentEnded(self._part) from None
            if self._node_rank and self._node_rank in lost_servers():
                raise Refused("conflict", SERVER_LOST) from None
            raise
        if route is routes.END_STEP:
            self._idle.close()
        return answer

    def tell(self, teller: str, news: steps.News) -> steps.Heard:
        """For a shim that is known to have started, as the first server's has."""
        self._has_answered = True
        heard = self._send("tell", teller, news, steps.Heard, STEP_RETRY_S)
        self._idle.close()
        return heard

    def _send(
        self,
        verb: StepVerb | Literal["tell"],
        step: str,
        given: Struct,
        gives: type[Answer],
        within_s: float,
    ) -> Answer:
        job, key = _of_part("JOB", self._part), _of_part("KEY", self._part)
        body, for_visitor = Raw(_encoded(given)), steps.VISITOR_VARIABLE in os.environ
        own_rank = int(os.environ.get("HOCKET_SHIM_NODE", 0))
        request = steps.ShimRequest(verb, step, body, job, key, "", for_visitor, own_rank)
        if len(line := json.encode(request) + b"\n") > steps.MAX_REQUEST_BYTES:
            most = f"{steps.MAX_REQUEST_BYTES} bytes"
            raise Refused("too_large", f"the step is over the limit of {most}")
        connection = self._connect(within_s)
        try:
            connection.sendall(line)
            with connection.makefile("rb") as lines:
                answer = steps.decode_reply(lines.readline(MAX_STEP_REPLY_BYTES), gives)
        except OSError as error:
            answer = Problem("unknown", str(error))
        if isinstance(answer, Problem):
            connection.close()
            if answer.code == "unknown":
                raise OutcomeUnknown(f"{self._host} does not answer ({answer.message})")
            raise Refused(answer.code, answer.message)
        self._has_answered = True
        self._idle.put(connection)
        return answer

    def _connect(self, within_s: float) -> ssl.SSLSocket:
        if connection := self._idle.take():
            return connection
        host, tls = self._host, _tls(os.environ[steps.KEY_VARIABLE])
        name = _server_name(os.environ[steps.KEY_VARIABLE])
        try:
            if self._port is None:
                with socket.socket(socket.AF_UNIX) as plain:
                    plain.settimeout(within_s)
                    plain.connect(os.environ[steps.SOCKET_VARIABLE])
                    return tls.wrap_socket(plain)
            with socket.create_connection((host, self._port), within_s) as plain:
                plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                return tls.wrap_socket(plain, server_hostname=name)
        except OSError as error:
            is_not_there = isinstance(
                error, ConnectionRefusedError | FileNotFoundError | ssl.SSLCertVerificationError
            )
            is_of_another_job = "UNRECOGNIZED_NAME" in str(error)
            if (is_not_there or is_of_another_job) and self._has_answered:
                raise Refused("conflict", f"{NO_SHIM} {host}") from None
            raise Unavailable("unavailable", f"{host} cannot be reached ({error})") from None


def _encoded(given: Struct) -> bytes:
    """A command or a variable need not be UTF-8, and only Python's own JSON can carry that."""
    if isinstance(given, steps.StartStep):
        return plain_json.dumps(to_builtins(given), separators=(",", ":")).encode()
    return json.encode(given)


@cache
def _server_name(key_file: str) -> str:
    return steps.server_name(Path(key_file).read_text())


@cache
def _tls(key_file: str) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.load_cert_chain(key_file)
    context.load_verify_locations(key_file)
    return context
