"""What runs in the process that makes a briefing of a snapshot. See `early_briefing`.

It reads the chunks from a file in memory, and adds to that the cluster, the facts of each round,
and its feed.
"""

import gc
import os
import pickle
import signal
import sys
from collections.abc import Iterable, Iterator
from contextlib import suppress
from pathlib import Path
from typing import get_args

from msgspec import msgpack

from hocket.model.api import JobState
from hocket.model.planning import Fact
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.ledger import Ledger
from hocket.scheduler.core.state.logins import Logins
from hocket.scheduler.core.state.scripts import Scripts
from hocket.scheduler.core.state.server import Server
from hocket.scheduler.core.state.snapshot import Loader
from hocket.scheduler.core.state.state import State
from hocket.scheduler.planning.columns import in_columns, size_of
from hocket.scheduler.planning.early_briefing import PIECE
from hocket.scheduler.planning.feed import Feed
from hocket.store.layout import open_chunk

# As `size_of` counts. The planner is idle for a few turns of the replica's
# event loop between two rounds, so they are long.
JOBS_A_ROUND = 4_000


class Outline(State):
    """The records, and the few indexes that a new feed reads. It lacks the others, which are most
    of the time to load, so that reading one raises."""

    def __init__(self) -> None:
        self.ledger, self.logins, self.scripts = Ledger(), Logins(), Scripts()
        self.jobs, self.servers, self.unheard = {}, [], set()
        self.by_state = {name: {} for name in get_args(JobState)}

    def put_job(self, job: Job, event: str | None = None) -> Job:
        self.jobs[job.id] = job
        if not job.array:
            self.by_state[job.state][job.id] = job
        return job

    def put_server(self, number: int, server: Server) -> None:
        self.servers.append(server)
        if server.unheard:
            self.unheard.add(number)


def pieces(chunks: Iterable[bytes]) -> Iterator[tuple[bool, bytes]]:
    """The cluster goes ahead, so that the planner is made meanwhile."""
    loader = Loader(state := Outline())
    for chunk in chunks:
        had_servers = bool(state.servers)
        loader.feed(chunk)
        if state.servers and not had_servers:
            yield False, msgpack.encode(state.ledger.cluster)
    assert state.servers, "the cluster has not come whole yet"
    feed, facts, size = Feed(state), list[Fact](), 0
    for fact in filter(None, in_columns(feed.take(state))):
        facts.append(fact)
        if (size := size + size_of(fact)) >= JOBS_A_ROUND:
            yield False, msgpack.encode(facts)
            facts, size = [], 0
    yield False, msgpack.encode(facts)
    yield True, pickle.dumps(feed)


def _serve(descriptor: int) -> None:
    with open(descriptor, "r+b") as file:
        file.seek(0)
        chunks = (open_chunk(b"a chunk", it) for it in msgpack.decode(file.read()))
        for is_last, piece in pieces(chunks):
            file.write(piece)
            file.flush()
            os.write(sys.stdout.fileno(), PIECE.pack(is_last, len(piece)))
            if is_last:
                os._exit(0)  # freeing the records would take a second


if __name__ == "__main__":
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    signal.signal(signal.SIGPIPE, signal.SIG_DFL)
    gc.disable()
    with suppress(OSError):  # if memory is short, the replica can do without this process
        Path("/proc/self/oom_score_adj").write_text("1000")
    _serve(int(sys.argv[1]))
