"""The planner in a process of its own, so that no search holds up an acknowledgement."""

import asyncio
import os
import signal
import sys
from typing import BinaryIO, get_args

from msgspec import Struct, msgpack

from hocket.model.cluster import Cluster
from hocket.model.frames import frame
from hocket.model.planning import Decision, Explanation, Fact, Policy

HUNG_S = 120.0


class Round(Struct, frozen=True):
    cluster: Cluster | None = None  # forget everything first, and plan for this
    facts: list[Fact] = []
    decide_at_s: float | None = None
    explain: list[str] = []


class Outcome(Struct, frozen=True):
    decisions: list[Decision]
    busy: bool
    explanations: list[Explanation | None]


class PlannerFailed(Exception):
    pass


class PlannerHost:
    """Whatever process the planner is in, this is all that happens there."""

    def __init__(self, policy: Policy) -> None:
        from hocket.planner.policies import make_planner  # a replica needs no NumPy of its own

        self._make = lambda cluster: make_planner(policy, cluster)
        self._planner = self._make(Cluster.regular(1, 1))

    def play(self, round_: Round) -> Outcome:
        if round_.cluster:
            self._planner = self._make(round_.cluster)
        planner = self._planner
        for fact in round_.facts:
            planner.tell(fact)
        decisions = [] if round_.decide_at_s is None else planner.decide(round_.decide_at_s)
        return Outcome(decisions, planner.busy, list(map(planner.explain, round_.explain)))


class PlannerProcess:
    def __init__(self, policy: Policy) -> None:
        self._policy = policy
        self._process: asyncio.subprocess.Process | None = None

    async def play(self, round_: Round) -> Outcome:
        """After `PlannerFailed`, the next round finds a new planner that knows nothing."""
        try:
            async with asyncio.timeout(HUNG_S):
                return await self._exchange(round_)
        except (OSError, EOFError) as error:
            await self.close()
            raise PlannerFailed("it hung" if isinstance(error, TimeoutError) else "it died") from error

    async def close(self) -> None:
        if process := self._process:
            self._process = None
            if process.returncode is None:
                process.kill()
            await process.wait()

    async def _exchange(self, round_: Round) -> Outcome:
        if self._process is None:
            pipe = asyncio.subprocess.PIPE
            self._process = await asyncio.create_subprocess_exec(
                sys.executable, "-m", __name__, self._policy, stdin=pipe, stdout=pipe
            )
        requests, replies = self._process.stdin, self._process.stdout
        assert requests and replies
        if requests.is_closing():
            raise EOFError
        requests.write(frame(round_))
        length = int.from_bytes(await replies.readexactly(4))
        return msgpack.decode(await replies.readexactly(length), type=Outcome)


def serve(policy: Policy, requests: BinaryIO, replies: BinaryIO) -> None:
    host = PlannerHost(policy)
    while header := requests.read(4):
        round_ = msgpack.decode(requests.read(int.from_bytes(header)), type=Round)
        replies.write(frame(host.play(round_)))
        replies.flush()


if __name__ == "__main__":
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # it ends when its replica closes the pipe
    signal.signal(signal.SIGPIPE, signal.SIG_DFL)
    pipe = os.fdopen(os.dup(sys.stdout.fileno()), "wb")
    os.dup2(sys.stderr.fileno(), sys.stdout.fileno())
    serve(next(name for name in get_args(Policy) if name == sys.argv[1]), sys.stdin.buffer, pipe)
