"""Users who poll `squeue` and `sinfo`, as `watch` does, and dashboards that stay open.

They ask what the real commands and the real page ask, but decode no answer. Each command makes a
new connection. A try that is not served counts as refused, though a real command would try again.
Run as a module, this is a process with some of them.
"""

import asyncio
import io
import os
import random
import re
import sys
import time
from collections import defaultdict
from contextlib import redirect_stderr, redirect_stdout
from importlib.resources import files
from pathlib import Path
from typing import Any
from unittest.mock import patch

import uvloop
from msgspec import Struct, json

from bench.scale.rig import use_all_files
from bench.scale.users import Users, exchange, http
from hocket.client.endpoint import Endpoint
from hocket.client.timeouts import LONGEST_TRY_S
from hocket.site.config import Site, load_site
from hocket.slurm.main import run

COMMANDS = "squeue", "sinfo"
POLL_S, REFRESH_S = 10.0, 2.0


class Orders(Struct):
    site: str
    users: list[str]
    viewers: list[str]
    asked: dict[str, list[str]]  # by command, and for "dashboard"
    for_s: float


class Tally(Struct):
    served_ms: list[float] = []
    refused: int = 0


def asked_by(command: str, site: Site, user: str) -> list[str]:
    """The user must have few jobs, so that there is only one page of them."""
    targets, ask = list[str](), Endpoint.ask

    def note(self: Endpoint, method: str, target: str, *more: Any) -> Any:
        if targets.count(target) == 3:  # it is failing, and has shown all that it ever will
            raise KeyboardInterrupt
        targets.append(target)
        return ask(self, method, target, *more)

    with (
        patch.object(Endpoint, "ask", note),
        patch.dict(os.environ, HOCKET_SITE=str(site.folder), HOCKET_USER=user),
        redirect_stdout(io.StringIO()),
        redirect_stderr(io.StringIO()),
    ):
        run(command, [])
    return list(dict.fromkeys(targets))


def asked_by_the_overview() -> list[str]:
    page = (files("hocket.web") / "static/overview.js").read_text()
    loading = page.partition("function overviewPage")[2].partition("\n}")[0]
    names = "whoami", *re.findall(r'\bget\("(\w+)"', loading)
    return [f"/v1/{name}?" + "limit=10" * (name == "queue") for name in names]


async def _read(connection: Any, targets: list[str]) -> bool:
    for target in targets:
        page = ""
        while True:
            async with asyncio.timeout(LONGEST_TRY_S):
                is_served, body = await exchange(connection, http("GET", target + page))
            if not is_served:
                return False
            if target.startswith("/v1/rows?") and (found := re.search(rb"(\d+)}$", body[-30:])):
                page = f"&before={int(found[1])}"
                continue
            if not (target.startswith("/v1/jobs?") and b'"more":true' in body[-200:]):
                break
            page = "&before=" + body.rpartition(b'{"job":"')[2].partition(b'"')[0].decode()
    return True


async def _poll(users: Users, user: str, kind: str, orders: Orders, tally: Tally) -> None:
    every_s, until_s = POLL_S if kind in COMMANDS else REFRESH_S, time.time() + orders.for_s
    due_s, connection = time.time() + random.uniform(0, min(every_s, orders.for_s)), None
    while due_s < until_s:
        await asyncio.sleep(due_s - time.time())
        began_s, is_served = time.time(), False
        try:
            async with asyncio.timeout(LONGEST_TRY_S):
                connection = connection or await users.connect(user, random.randrange(3))
            is_served = await _read(connection, orders.asked[kind])
        except (OSError, EOFError):
            pass
        finally:
            tally.refused += not is_served
        tally.served_ms += [1000 * (time.time() - began_s)] * is_served
        if connection and (kind in COMMANDS or not is_served):
            connection = connection[1].transport.abort()
        due_s = max(due_s + every_s, time.time())


async def _poll_all(orders: Orders) -> dict[str, Tally]:
    """It says when it is ready, and begins at the next line of its input."""
    users, tallies = Users(load_site(Path(orders.site))), defaultdict[str, Tally](Tally)
    for user in *orders.users, *orders.viewers:
        users.context(user)
    print(flush=True)
    sys.stdin.readline()
    readers = [(user, command) for user in orders.users for command in COMMANDS]
    readers += [(viewer, "dashboard") for viewer in orders.viewers]
    polls = [_poll(users, user, kind, orders, tallies[kind]) for user, kind in readers]
    _, late = await asyncio.wait(
        list(map(asyncio.create_task, polls)), timeout=orders.for_s + LONGEST_TRY_S
    )
    for poll in late:
        poll.cancel()
    await asyncio.gather(*late, return_exceptions=True)
    return tallies


if __name__ == "__main__":
    use_all_files()
    print(json.encode(uvloop.run(_poll_all(json.decode(sys.argv[1], type=Orders)))).decode())
