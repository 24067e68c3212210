"""Questions about a year of finished jobs, from the Python client to a real replica.

Each is asked with the file dropped from the kernel's cache (`cold`), and then three times more, of
which the slowest counts.
"""

import asyncio
import math
import os
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path

from msgspec.structs import replace

from bench.history.making import YEAR_S, Year, make, user
from bench.scale.replicas import Replicas
from bench.scale.rig import say
from hocket.client import Client
from hocket.lab.reaper import Reaper
from hocket.model.api import JobQuery
from hocket.model.errors import HocketError
from hocket.scheduler.core.state import snapshot
from hocket.scheduler.core.state.history_marks import HistoryMarks, Link, Mark
from hocket.scheduler.core.state.ledger import Account
from hocket.scheduler.history.disk import FILE
from hocket.scheduler.replication.log import ENTRIES_SPARED, Log, Manifest
from hocket.site.config import Site
from hocket.site.create import create_site, local_replicas
from hocket.site.tls import client_context
from hocket.store.gateway import OutcomeUnknown
from hocket.store.layout import seal_chunk
from hocket.store.opening import open_store
from tests.scheduler.core.driver import FOUR_SERVERS, Driver

MONTH_S = YEAR_S / 12


def year(folder: Path, reaper: Reaper, jobs: int, users: int, seed: int) -> dict[str, float]:
    made = Year(jobs, users, seed, time.time())
    ranks = range(1, users + 1)
    mean = user(round(users / sum(1 / rank for rank in ranks)))
    site = create_site(folder, FOUR_SERVERS, local_replicas(1), users=[user(1), mean])
    replicas = Replicas(site, [0], folder, reaper)
    counts = make(file := replicas.nodes[0].data / "history" / FILE, made)
    asyncio.run(_begin_log(site, replicas.nodes[0].data, made))
    replicas.start()
    figures: dict[str, float] = {
        "finished_jobs": counts.total(),
        "bytes_a_job": file.stat().st_size // counts.total(),
        "mean_users_jobs": counts[mean],
        "top_users_jobs": counts[user(1)],
    }
    clients = [
        Client([site.replicas[0].api_url], client_context(site, site.person(name)), 20.0)
        for name in (mean, user(1), "admin")
    ]
    for client in clients:
        client.cluster()
    for name, question in _questions(*clients, made, counts).items():
        _drop_from_the_cache(file)
        cold_s, *warm_s = (_time(question) for _ in range(4))
        figures |= {f"{name}_cold_s": cold_s, f"{name}_s": max(warm_s)}
        say(f"{name}: {cold_s} cold, then {warm_s}")
    replicas.note_memory()
    return figures | {"year_replica_mib": replicas.peak_mib["replica"]}


def _questions(
    mean: Client, top: Client, operator: Client, made: Year, counts: Counter[str]
) -> dict[str, Callable[[], object]]:
    """Each returns whether its answer is right."""
    began_s, middle = made.date_of(0), made.records // 2 + 2
    whole = JobQuery(since_s=began_s, until_s=made.ends_s, limit=1000)
    month = JobQuery(since_s=began_s + MONTH_S, until_s=began_s + 2 * MONTH_S, state="failed")
    name = mean.whoami().name

    def usage(client: Client) -> bool:
        row = next(row for row in client.usage(began_s + MONTH_S, made.ends_s).rows)
        hours = 1000 / int(row.user.removeprefix("user")) * 11 * MONTH_S / 3600
        return math.isclose(row.accelerator_hours, hours, rel_tol=1e-3)

    def is_of_the_month(client: Client) -> bool:
        found = client.jobs(month).jobs
        return bool(found) and all(month.covers(it.submitted_s, it.finished_s) for it in found)

    return {
        "years_usage": lambda: usage(top),
        "everyones_usage": lambda: usage(operator),
        "years_page": lambda: len(top.jobs(whole).jobs) == min(1000, counts[user(1)]),
        "whole_year": lambda: sum(1 for _ in mean.all_jobs(whole)) == counts[name],
        "old_month": lambda: is_of_the_month(top) and is_of_the_month(operator),
        "status": lambda: operator.status(str(middle)).key == made.key_of(middle),
        "key": lambda: operator.jobs(JobQuery(key=made.key_of(middle))).jobs[0].job == str(middle),
        "vain_search": lambda: not mean.jobs(replace(whole, search="nowhere")).jobs,
        "top_vain_filter": lambda: not top.jobs(replace(whole, state="cancelled")).jobs,
        "top_vain_search": lambda: not top.jobs(replace(whole, search="nowhere")).jobs,
    }


def _time(question: Callable[[], object]) -> float:
    """Infinite if it is not answered."""
    time.sleep(0.5)  # for the user's share of the replica to be whole again
    began_s = time.monotonic()
    try:
        assert question()
    except HocketError as error:
        say(str(error))
        return math.inf
    return round(time.monotonic() - began_s, 3)


def _drop_from_the_cache(file: Path) -> None:
    with file.open("rb") as opened:
        os.fsync(opened.fileno())
        os.posix_fadvise(opened.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


async def _begin_log(site: Site, data: Path, made: Year) -> None:
    """With a snapshot of a state that has this history behind it."""
    driver = Driver()
    for _ in range(ENTRIES_SPARED + 1):  # or a replica would replay the log instead
        driver.do()
    state = driver.state
    ledger, last = state.ledger, made.reading(made.ends_s)
    head = Mark(Link(made.records, made.records), ledger.uptime_s)
    ledger.history, ledger.next_job = HistoryMarks((head,)), made.records + 1
    ledger.accounts = {name: Account(spent=spent) for name, spent in last.spent.items()}
    chunks = list(snapshot.encode(state))
    async with open_store(site, 0, data) as store:
        while store.restored_s is None:
            try:
                await store.transact([], [])
            except OutcomeUnknown:
                await asyncio.sleep(0.2)
        log = Log(store)
        for position, entry in enumerate(driver.entries):
            assert await log.append((driver.epoch, position), driver.epoch, entry)
        assert await log.begin_snapshot(Manifest(), ledger.position)
        for number, chunk in enumerate(chunks):
            assert await log.put_chunk(ledger.position, number, seal_chunk(chunk))
        size_bytes = sum(map(len, chunks))
        assert await log.publish_snapshot(Manifest(ledger.position, len(chunks), size_bytes))
