"""What a replica knows of one connected agent."""

from dataclasses import dataclass, field
from typing import Protocol

from hocket.model.messages import Desired, LogChunk, Status, StepReply, ToAgent
from hocket.scheduler.core.state.server import Server
from hocket.scheduler.replication.peers import Questions


class Connection(Protocol):
    def send(self, message: ToAgent) -> None: ...

    def want_ping(self) -> None: ...

    def close(self) -> None: ...


@dataclass(eq=False, slots=True)
class Session:
    server: int
    connection: Connection
    heard_s: float
    issued_ms: int  # the date of its credentials
    holder: int  # of its connection: this replica, or a relay
    awaits_ping: bool = False  # which its relay has been asked for
    sent: Desired | None = None
    status: Status | None = None
    status_s: float = 0.0  # when that came
    reporting: bool = False  # one report at a time, so that a chatty agent cannot flood the log
    has_reported: bool = False
    # A record of the server to which this status is known to add nothing.
    settled: Server | None = None
    clock_error_ms: float = 0.0
    reads: Questions[LogChunk] = field(default_factory=Questions)
    steps: Questions[StepReply] = field(default_factory=Questions)
