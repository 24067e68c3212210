"""People who read a status four times a second, and submit a small job once a second.

They have a process of their own, so that the benchmark's own work is not counted against the site.
It begins at a line of its input. At the next it stops, and writes out its calls.
"""

import asyncio
import dataclasses
import gc
import itertools
import pickle
import sys
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from pathlib import Path
from subprocess import PIPE
from typing import Any

import uvloop
from msgspec.structs import replace

from bench.peak.load import BYSTANDER, SHORT_LIMIT_S, VISITORS
from bench.scale.traffic import Traffic
from bench.scale.users import Call, Users
from hocket.model import routes
from hocket.site.config import load_site

READS_PER_S, READS_A_JOB, JOB_S = 4, 4, 1.0


class Bystanders:
    def __init__(self, process: asyncio.subprocess.Process) -> None:
        assert process.stdin and process.stdout
        self._orders, self._answers = process.stdin, process.stdout

    def begin(self) -> None:
        self._orders.write(b"\n")

    async def end(self) -> list[Call[Any]]:
        """Once each has had its answer, or has given up."""
        self._orders.write(b"\n")
        size = int(await self._answers.readline())
        calls: list[Call[Any]] = pickle.loads(await self._answers.readexactly(size))
        for call in calls:
            call.route = routes.STATUS if call.job else routes.SUBMIT
        return calls


@asynccontextmanager
async def standing_by(site: Path, job: str) -> AsyncIterator[Bystanders]:
    words = sys.executable, "-m", __name__, str(site), job
    process = await asyncio.create_subprocess_exec(*words, stdin=PIPE, stdout=PIPE)
    try:
        yield Bystanders(process)
    finally:
        await process.communicate(b"")


async def _ask(users: Users, job: str, group: asyncio.TaskGroup) -> None:
    traffic, began_s = Traffic(0), time.time()
    for number in itertools.count():
        await asyncio.sleep((due_s := began_s + number / READS_PER_S) - time.time())
        at_s = min(due_s, time.time())
        group.create_task(users.call(routes.STATUS, BYSTANDER, job=job, intended_s=at_s))
        if number % READS_A_JOB == 0:
            spec = replace(traffic.job(1, JOB_S)[1], tenant=VISITORS, time_limit_s=SHORT_LIMIT_S)
            group.create_task(users.submit(BYSTANDER, spec, at_s))


async def _serve(users: Users, job: str) -> None:
    users.context(BYSTANDER)
    while await asyncio.to_thread(sys.stdin.readline):
        async with asyncio.TaskGroup() as group:
            asking = group.create_task(_ask(users, job, group))
            await asyncio.to_thread(sys.stdin.readline)
            asking.cancel()
        calls = pickle.dumps([dataclasses.replace(it, route=None) for it in users.calls])  # type: ignore[arg-type]
        users.calls.clear()
        sys.stdout.buffer.write(b"%d\n%b" % (len(calls), calls))
        sys.stdout.flush()


if __name__ == "__main__":
    gc.disable()
    uvloop.run(_serve(Users(load_site(Path(sys.argv[1]))), sys.argv[2]))
