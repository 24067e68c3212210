"""The planner in a process of its own, so that no search holds up an acknowledgement.

A round is left in a file in memory, and only its length goes down the pipe. A pipe takes little in
each turn of the event loop, and a briefing has tens of megabytes.
"""

import asyncio
import os
import sys

from msgspec import Struct, msgpack

from hocket.model.cluster import Cluster
from hocket.model.planning import Decision, Fact, PlannerAnswer, Policy
from hocket.scheduler.planning.set_aside import Treatment
from hocket.scheduler.timeouts import FIRST_ROUND_S, PLANNER_HUNG_S, SECOND_PLANNER_S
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

    def kill(self) -> asyncio.subprocess.Process | None:
        if process := self._process:
            self._process = None
            os.close(self._rounds)
            if process.returncode is None:
                process.kill()
        return process


class PlannerProcess:
    def __init__(self, policy: Policy) -> None:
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
        try:
            async with asyncio.timeout(PLANNER_HUNG_S if self._has_answered else FIRST_ROUND_S):
                outcome = await play(round_)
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
