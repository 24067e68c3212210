"""The planner in a process of its own, so that no search holds up an acknowledgement.

A round is left in a file in memory, and only its length goes down the pipe. A pipe takes little in
each turn of the event loop, and a briefing has tens of megabytes.
"""

import asyncio
import os
import sys
from collections.abc import Callable
from contextlib import closing, suppress
from pathlib import Path

from msgspec import Struct, msgpack
from msgspec.structs import replace

from hocket.model.cluster import Cluster
from hocket.model.planning import Decision, Fact, PlannerAnswer, Policy
from hocket.scheduler.planning.set_aside import Treatment
from hocket.scheduler.timeouts import (
    FIRST_ROUND_S,
    HEARTBEAT_S,
    PLANNER_HUNG_S,
    PLANNER_STARVED_S,
    SECOND_PLANNER_S,
)
from hocket.site import linux

HOST = "hocket.scheduler.planning.planner_host"  # not imported, so that a replica loads no NumPy
ONE_THREAD = {"OPENBLAS_NUM_THREADS": "1"}  # or else NumPy starts one for each core, and they spin


class Round(Struct, frozen=True):
    cluster: Cluster | None = None  # forget everything first, and plan for this
    facts: list[Fact] = []
    decide_at_s: float | None = None
    explain: str | None = None  # a job, or `WHOLE_QUEUE`
    plainly: bool = False  # with `cluster`: plan by best-fit, whatever the policy
    follows: bool = False  # the leader's planner answers these facts; see `Planner.stand_by`
    backlogs: dict[str, int] = {}  # with `WHOLE_QUEUE`: see `Planner.forecast`
    aside: dict[str, Treatment] = {}  # with `cluster`
    records: int = 0  # jobs and servers, which explain the size of its heap


class PlannerReply(Struct, frozen=True):
    decisions: list[Decision]
    busy: bool
    explanation: PlannerAnswer = None
    is_loading: bool = False  # so it can plan only `plainly`
    has_compiled: bool = False  # some code was in no cache, so loading may take a minute
    raised_on: str = ""  # a job; the process is then ended


class PlannerFailed(Exception):
    def __init__(self, why: str, job: str = "") -> None:
        super().__init__(why)
        self.job = job


class _Host:
    """One process. It is started by its first use."""

    def __init__(self, policy: Policy) -> None:
        self._policy = policy
        self._process: asyncio.subprocess.Process | None = None
        self._rounds = -1  # the file's descriptor, while there is a process

    async def start(self) -> asyncio.subprocess.Process:
        if self._process is None:
            pipe, rounds = asyncio.subprocess.PIPE, linux.memfd_create("rounds")
            command = sys.executable, "-P", "-m", HOST, self._policy, str(rounds)
            try:
                self._process = await asyncio.create_subprocess_exec(
                    *command,
                    stdin=pipe,
                    stdout=pipe,
                    pass_fds=[rounds],
                    env=os.environ | ONE_THREAD,
                )
            except BaseException:
                os.close(rounds)
                raise
            self._rounds = rounds
        return self._process

    async def play(self, round_: Round) -> PlannerReply:
        process = await self.start()
        requests, replies = process.stdin, process.stdout
        assert requests and replies
        if requests.is_closing():
            raise EOFError
        requests.write(os.pwrite(self._rounds, msgpack.encode(round_), 0).to_bytes(4))
        length = int.from_bytes(await replies.readexactly(4))
        return msgpack.decode(await replies.readexactly(length), type=PlannerReply)

    def starved_s(self) -> float:
        """For how long it has waited for a core in all, if the kernel tells."""
        with suppress(OSError, IndexError):
            if process := self._process:
                return int(Path(f"/proc/{process.pid}/schedstat").read_text().split()[1]) / 1e9
        return 0.0

    def kill(self) -> asyncio.subprocess.Process | None:
        if process := self._process:
            self._process = None
            os.close(self._rounds)
            if process.returncode is None:
                process.kill()
        return process


class _Patience:
    """Ends a wait after so much time in which the planner could have answered.

    That leaves out a pause of this process, after which the answer may only be unread, and, up to a
    bound, the planner's waits for a core. One that is stopped or blocked waits for none.
    """

    def __init__(self, wait: asyncio.Timeout, limit_s: float, starved_s: Callable[[], float]):
        self._wait, self._left_s, self._starved_s = wait, limit_s, starved_s
        self._timer = asyncio.get_running_loop().call_later(HEARTBEAT_S, self._look, None)

    def close(self) -> None:
        self._timer.cancel()

    def _look(self, at_first_s: float | None) -> None:
        loop, starved_s = asyncio.get_running_loop(), self._starved_s()
        at_first_s = starved_s if at_first_s is None else at_first_s
        self._left_s -= HEARTBEAT_S
        if self._left_s + min(starved_s - at_first_s, PLANNER_STARVED_S) > 0:
            self._timer = loop.call_later(HEARTBEAT_S, self._look, at_first_s)
        else:
            self._wait.reschedule(loop.time())


class PlannerProcess:
    def __init__(self, policy: Policy) -> None:
        self.records: Callable[[], int] = int
        self._policy = policy
        self._host, self._has_answered = _Host(policy), False

    async def start(self) -> None:
        """Starts the process. Loading takes seconds, so a replica does this before it needs it."""
        await self._host.start()

    async def play(self, round_: Round) -> PlannerReply:
        """Has the planner do one round.

        After `PlannerFailed`, the next one finds a new, empty planner.
        """
        play = self._host.play if self._has_answered else self._play_first
        limit_s = PLANNER_HUNG_S if self._has_answered else FIRST_ROUND_S
        try:
            async with asyncio.timeout(None) as wait:
                with closing(_Patience(wait, limit_s, self._host.starved_s)):
                    outcome = await play(replace(round_, records=self.records()))
        except (OSError, EOFError) as error:
            await self.close()
            raise PlannerFailed(
                "it hung" if isinstance(error, TimeoutError) else "it died"
            ) from error
        if job := outcome.raised_on:
            await self.close()
            raise PlannerFailed(f"it raised on job {job}", job)
        self._has_answered = True
        return outcome

    async def _play_first(self, round_: Round) -> PlannerReply:
        """A slow import looks like a hung one, so a second process races it."""
        hosts = {asyncio.create_task(self._host.play(round_)): self._host}
        try:
            done, _ = await asyncio.wait(hosts, timeout=SECOND_PLANNER_S)
            if not done:
                second = _Host(self._policy)
                hosts[asyncio.create_task(second.play(round_))] = second
                done, _ = await asyncio.wait(hosts, return_when=asyncio.FIRST_COMPLETED)
            self._host = hosts[first := done.pop()]
            return first.result()
        finally:
            for task, host in hosts.items():
                task.cancel()
                if host is not self._host:
                    host.kill()

    async def close(self) -> None:
        self._has_answered = False
        if process := self._host.kill():
            await process.wait()
