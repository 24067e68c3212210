"""A user with valid credentials who means harm: `hostile SITE ATTACK JOB`, until it is killed.

It writes no records. The checkers judge what happens to everybody else meanwhile.
"""

import asyncio
import itertools
import random
import resource
import signal
import ssl
import subprocess
import sys
from collections.abc import Callable, Iterator
from contextlib import suppress
from pathlib import Path
from typing import Literal, NamedTuple

import msgspec
import uvloop
from msgspec.structs import replace

from hocket.client import Client
from hocket.model import api, routes
from hocket.model.spec import JobSpec, new_key
from hocket.site.config import ReplicaAddress, Site, load_site
from hocket.site.tls import client_context
from tests.faults.challenges import INTRUDER
from tests.faults.clients import PYTHON_PATH

TENANT = "hostile"
QUOTA = 2
PATIENCE_S = 120.0
PIPELINED = 8
SPECS = {
    "long-log": JobSpec(("head", "-c", "1000000", "/dev/zero")),
    "holder": JobSpec(("sleep", "1d"), tenant=TENANT),
    "blocker": JobSpec(("true",), QUOTA, tenant=TENANT),  # the tenant's later jobs wait behind it
    "waiter": JobSpec(("true",), tenant=TENANT),
    "stuck": JobSpec(("true",), QUOTA + 1, tenant=TENANT),
}
WITH_DEPENDENCIES = 8_200
BULKY = JobSpec(("x",) + ("",) * 1023, QUOTA + 1, tenant=TENANT)

Attack = Literal["pester", "flood", "read logs", "queue and ask why", "fill history", "fill queue"]

_started: list[tuple[Attack, subprocess.Popen[bytes]]] = []


def start(site: Site, attack: Attack, job: str = "") -> subprocess.Popen[bytes]:
    """The job is one of its own with a long log. It submits one if none is given.

    Linux shares a busy machine equally among sessions, so it gets one of its own, as nodes do.
    """
    command = [sys.executable, "-m", __name__, str(site.folder), attack, job]
    process = subprocess.Popen(command, env={"PYTHONPATH": PYTHON_PATH}, start_new_session=True)
    _started.append((attack, process))
    return process


def crashed() -> list[Attack]:
    """The attacks that ended without being killed. Each left a cluster an easier time."""
    return [attack for attack, process in _started if process.poll() not in (None, -signal.SIGKILL)]


def own_job(site: Site, name: str) -> str:
    with Client.for_site(site.folder, INTRUDER, PATIENCE_S) as client:
        return client.submit(SPECS[name]).job


def _request(method: str, path: str, body: bytes = b"") -> bytes:
    head = f"{method} {path} HTTP/1.1\r\nHost: x\r\nContent-Length: {len(body)}\r\n\r\n"
    return head.encode() + body


def _submission(spec: JobSpec) -> bytes:
    return _request("POST", "/v1/jobs", msgspec.json.encode(api.Submission(new_key(), spec)))


def _every_route(job: str) -> list[bytes]:
    table = [route for route in vars(routes).values() if isinstance(route, routes.Route)]
    parts = {
        "job": job,
        "server": 0,
        "link": 0,
        "tenant": TENANT,
        "step": "step",
        "pool": "default",
        "reservation": "none",
    }
    others = "/metrics", "/openapi.json", "/healthz", "/readyz", "/", "/static/app.js", "/nowhere"
    return [
        *(_request(route.method, route.path.format_map(parts)) for route in table),
        *(_request("GET", path) for path in others),
    ]


class _Flood(NamedTuple):
    connections: int  # to each replica
    requests: Iterator[bytes]
    at_once: int = 1  # sent before any answer is read
    pause_s: float = 0.0
    follow_up: Callable[[bytes], bytes] | None = None  # from an answer to one more request


def _floods(site: Site, attack: Attack, job: str) -> list[_Flood]:
    def again_and_again(path: str) -> Iterator[bytes]:
        return itertools.repeat(_request("GET", path))

    def cancel(answer: bytes) -> bytes:
        job = msgspec.json.decode(answer).get("job", "0")
        return _request("POST", routes.CANCEL.path.format(job=job))

    job = job or own_job(site, "long-log")
    everything = itertools.cycle(_every_route(job))
    match attack:
        case "pester":
            half_said = itertools.repeat(_submission(BULKY)[:-10])
            return [_Flood(4, everything, pause_s=0.25), _Flood(8, half_said, pause_s=1.0)]
        case "flood":
            return [
                _Flood(500, everything, at_once=PIPELINED),
                _Flood(500, again_and_again("/openapi.json")),
                _Flood(500, again_and_again("/metrics")),
            ]
        case "read logs":
            return [_Flood(60, again_and_again(routes.LOG.path.format(job=job)))]
        case "queue and ask why":
            *_, waiter = (own_job(site, name) for name in ("holder", "blocker", "waiter"))
            waiting = (_submission(SPECS["waiter"]) for _ in range(20_000))
            why = again_and_again(routes.WHY.path.format(job=waiter))
            return [_Flood(20, waiting), _Flood(40, why)]
        case "fill history":
            return [_Flood(4, map(_submission, itertools.repeat(BULKY)), follow_up=cancel)]
        case "fill queue":
            return [_Flood(20, map(_submission, _slow_to_read(job)))]


def _slow_to_read(ended: str) -> Iterator[JobSpec]:
    """Small jobs that wait for good, no two with the same texts. The first have the longest."""
    times = 2_080 // len(f":{ended}")
    for number in itertools.count():
        first = 1 + number % (times - 1)
        both = (f"afterany{f':{ended}' * count}" for count in (first, times - first))
        dependency = ",".join(both) if number < WITH_DEPENDENCIES else None
        mesh = f"dp=auto:.{number:06}" + ":1" * 120
        yield replace(SPECS["stuck"], mesh=mesh, dependency=dependency)


async def _send(replica: ReplicaAddress, tls: ssl.SSLContext, flood: _Flood) -> None:
    async def answer() -> bytes:
        head = (await reader.readuntil(b"\r\n\r\n")).lower()
        return await reader.readexactly(int(head.split(b"content-length: ")[1].split(b"\r")[0]))

    while True:
        await asyncio.sleep(random.uniform(0, 2))
        with suppress(OSError, EOFError):
            reader, writer = await asyncio.open_connection(replica.host, replica.api_port, ssl=tls)
            try:
                while requests := list(itertools.islice(flood.requests, flood.at_once)):
                    writer.write(b"".join(requests))
                    answers = [await answer() for _ in requests]
                    if flood.follow_up:
                        writer.write(flood.follow_up(answers[-1]))
                        await answer()
                    await asyncio.sleep(flood.pause_s)
                return
            finally:
                writer.transport.abort()


async def _attack(site: Site, floods: list[_Flood]) -> None:
    tls = client_context(site, site.person(INTRUDER))
    async with asyncio.TaskGroup() as tasks:
        for replica, flood in itertools.product(site.replicas, floods):
            for _ in range(flood.connections):
                tasks.create_task(_send(replica, tls, flood))


if __name__ == "__main__":
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    attacked = load_site(Path(sys.argv[1]))
    chosen = _floods(attacked, msgspec.convert(sys.argv[2], Attack), sys.argv[3])
    uvloop.run(_attack(attacked, chosen))
