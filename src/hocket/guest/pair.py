"""The trial's measurements: one job alone, a pair that ignores racks, and one that Hocket places.

The same two jobs run untimed and timed by turns, so that both meet the same other traffic.
Their loops differ a little, or untimed they would keep the turns that they were last given.
"""

import json
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from itertools import groupby
from pathlib import Path
from statistics import fmean, median
from typing import Any, NamedTuple

from hocket.client import Client
from hocket.gate import trial
from hocket.model import api, hostlist
from hocket.model.errors import HocketError
from hocket.model.job import Profile
from hocket.model.pool import PoolView
from hocket.model.spec import JobSpec, to_spec

SCRIPT = Path(trial.__file__).with_name("pair.py")
ALONE, UNTIMED, TIMED, PLACED = "alone", "scattered", "scattered, timed", "placed and timed"
ROUNDS, MOST_SERVERS = 4, 16
SPREAD = 0.025  # one job's loop is shorter by this share, and the other's longer
WARM_LOOPS, SETTLING_LOOPS, LEAST_LOOPS = 3, 6, 5
PATIENCE_S, POLL_S = 300.0, 0.5  # for a job to start, or to make a few loops
_PREFIX = "trial: "


class Loop(NamedTuple):
    mib: float
    compute_ms: float
    sent_bytes: float
    loop_ms: float
    burst_ms: float
    hold_ms: float
    is_timed: bool


class Arm(NamedTuple):
    name: str
    racks: list[int]  # how many each job spans
    rounds: list[list[Loop]]  # of all its jobs

    @property
    def loops(self) -> list[Loop]:
        return [loop for each in self.rounds for loop in each]

    @property
    def round_ms(self) -> list[float]:
        return [fmean(loop.loop_ms for loop in each) for each in self.rounds]

    @property
    def timed_share(self) -> float:
        return fmean(loop.is_timed for loop in self.loops)

    @property
    def profile(self) -> Profile:
        burst_ms, first = median(loop.burst_ms for loop in self.loops), self.loops[0]
        loop_ms = first.compute_ms + burst_ms
        return Profile(loop_ms, burst_ms / loop_ms, 8e-6 * first.sent_bytes / burst_ms)


def choose(idle: Sequence[api.ServerView]) -> list[api.ServerView]:
    """By rack, from the two that have the most, and from further ones only to reach four."""
    by_rack = [
        [*its] for _, its in groupby(sorted(idle, key=lambda it: it.rack), lambda it: it.rack)
    ]
    by_rack.sort(key=len, reverse=True)
    each = min(len(by_rack[:2][-1]), MOST_SERVERS // 2) // 2 * 2
    if len(chosen := [server for rack in by_rack[:2] for server in rack[:each]]) >= 4:
        return chosen
    ends = [server for rack in by_rack for server in rack]
    return ends if len(ends) <= 4 else [*ends[:3], ends[-1]]


class Pair:
    def __init__(
        self, client: Client, pool: PoolView, round_s: float, tell: Callable[[str], None]
    ) -> None:
        self._client, self._pool, self._round_s, self._tell = client, pool, round_s, tell
        self._servers = [it for it in client.servers() if it.pool == pool.name]
        idle = [it for it in self._servers if it.state == "up" and not it.busy_slots]
        if not idle:
            raise HocketError(f"no server of the pool {pool.name} is up and idle")
        self.servers = choose(idle)

    def probe(self) -> dict[str, str]:
        """The versions of PyTorch and NCCL that a job finds, and its GPU."""
        spec = self._spec("probe", ["probe"], self.servers[:1], 1, process_per="server")
        with self._running(spec) as job:
            return dict(self._await(job, 1)[0])

    def measure(self, backend: str) -> Iterator[Arm]:
        """With under four servers no two jobs can both span servers, so there is only one."""
        servers = self.servers
        first, second = (servers[::2], servers[1::2]) if len(servers) >= 4 else (servers[:2], [])
        per = "accelerator" if backend == "nccl" else "server"
        if len(first) * (self._pool.accelerators_per_server if backend == "nccl" else 1) < 2:
            return
        self._tell(f"Running one job on {hostlist.compress(it.name for it in first)}.")
        spec = self._spec(ALONE, [backend], first, len(first), process_per=per, timing=False)
        with self._running(spec) as job:
            rounds = [self._round([job], WARM_LOOPS * (not n)) for n in range(ROUNDS)]
            yield (alone := Arm(ALONE, self._racks([job]), rounds))
        if not second:
            return

        def like(name: str, on: Sequence[api.ServerView], sign: int) -> JobSpec:
            sizes, profile = alone.loops[0], alone.profile
            loop_ms = profile.iteration_ms * (1 + sign * SPREAD)
            own = Profile(loop_ms, profile.burst_ms / loop_ms, profile.gbps)
            words = [backend, str(sizes.mib), str(loop_ms - profile.burst_ms)]
            shape = {"process_per": per, "declared": own, "pattern": "ring"}
            return self._spec(name, words, on, len(first), **shape)

        self._tell("Running two such jobs on every other server, untimed and timed by turns.")
        with ExitStack() as stack:
            specs = like(UNTIMED, first, -1), like(UNTIMED, second, 1)
            jobs = [stack.enter_context(self._running(spec)) for spec in specs]
            both = [self._switched(jobs, on) for _ in range(ROUNDS) for on in (False, True)]
            yield Arm(UNTIMED, self._racks(jobs), both[::2])
            yield Arm(TIMED, self._racks(jobs), both[1::2])
        self._tell("Running them where Hocket places them.")
        with ExitStack() as stack:
            specs = like(PLACED, servers, -1), like(PLACED, servers, 1)
            jobs = [stack.enter_context(self._running(spec)) for spec in specs]
            rounds = [self._round(jobs, SETTLING_LOOPS * (not n)) for n in range(ROUNDS)]
            yield Arm(PLACED, self._racks(jobs), rounds)

    def _spec(
        self, name: str, words: list[str], on: Sequence[api.ServerView], servers: int, **more: Any
    ) -> JobSpec:
        others = {it.name for it in self._servers} - {it.name for it in on}
        return to_spec(
            {
                "command": ["python3", str(SCRIPT), *words],
                "name": f"trial: {name}",
                "accelerators": servers * self._pool.accelerators_per_server,
                "pool": self._pool.name,
                "exclude": hostlist.compress(hostlist.in_order(others)) or None,
                "workdir": "",
                "tap": False,
                "time_limit_s": PATIENCE_S + 4 * ROUNDS * self._round_s,
                "restarts": 1,  # or that whole limit would have to fit in a guest's allocation
                **more,
            }
        )

    @contextmanager
    def _running(self, spec: JobSpec) -> Iterator[str]:
        job = self._client.submit(spec).job
        try:
            yield job
        finally:
            with suppress(HocketError):
                self._client.cancel(job)
                self._client.wait(job, PATIENCE_S)

    def _switched(self, jobs: list[str], is_timed: bool) -> list[Loop]:
        for job in jobs:
            self._client.set_timing(is_timed, job)
        return self._round(jobs, SETTLING_LOOPS)

    def _round(self, jobs: list[str], skipped: int) -> list[Loop]:
        """The loops of a time in which all the jobs run."""
        for job in jobs:
            self._await(job, len(self._await(job, 1)) + skipped)
        firsts = [len(self._await(job, 1)) for job in jobs]
        time.sleep(self._round_s)
        return [
            Loop(*fields)
            for job, first in zip(jobs, firsts, strict=True)
            for fields in self._await(job, first + LEAST_LOOPS)[first:]
        ]

    def _await(self, job: str, lines: int) -> list[Any]:
        """What the job has said, once that is so much."""
        give_up_s = time.monotonic() + PATIENCE_S
        while time.monotonic() < give_up_s:
            status, text = self._client.status(job), ""
            has_failed = bool(status.restarts_used)  # a restart would spoil the measurement
            if has_failed or status.state not in ("queued", "held", "starting"):
                with suppress(HocketError):
                    pages = self._client.read_log(job, attempt=1 if has_failed else None, rank=0)
                    text = b"".join(page.data for page in pages).decode(errors="replace")
            whole = text.split("\n")[:-1]
            said = [json.loads(it.removeprefix(_PREFIX)) for it in whole if it.startswith(_PREFIX)]
            state = "failed" if has_failed else status.state
            if state in api.FINISHED and (state != "succeeded" or len(said) < lines):
                last = next((it for it in reversed(whole) if not it.startswith(_PREFIX)), "")
                raise HocketError(f"job {job} {state}: {last[:200] or status.reason}")
            if len(said) >= lines:
                return said
            time.sleep(POLL_S)
        raise HocketError(f"job {job} made no progress in {PATIENCE_S:g} s")

    def _racks(self, jobs: list[str]) -> list[int]:
        rack_of = {it.server: it.rack for it in self._servers}
        return [len({rack_of[it.server] for it in self._client.status(job).tasks}) for job in jobs]
