"""What earlier agents left on this machine: the tasks to adopt, and what cannot be accounted for.

There are three sources. A live shim knows best. The launch table knows every task that has begun
since the machine booted. The disk knows how tasks ended before that. None of them depends on the
site or its credentials.
"""

import asyncio
import logging
import time
from collections.abc import Collection
from contextlib import closing, suppress
from dataclasses import dataclass
from functools import partial

from hocket.agent.core.events import Lifetime, TaskId
from hocket.agent.executor import lifetimes
from hocket.agent.executor.disk_calls import in_own_thread
from hocket.agent.executor.orders import Host
from hocket.agent.executor.shims import ShimHandle, end_processes, find_shims, remains
from hocket.agent.shim.cgroups import Cgroup
from hocket.agent.shim.launch_table import LaunchEntry, LaunchTable, write_entry
from hocket.agent.shim.orders import Orders, entry_of
from hocket.agent.shim.tags import kill_tagged
from hocket.agent.timeouts import DISK_HUNG_S, INVENTORY_POLL_S, ORPHANS_WAIT_S
from hocket.model.messages import Exit

VANISHED = Exit("lost", detail="its processes vanished while no agent ran")

log = logging.getLogger(__name__)


@dataclass
class FoundTask:
    entry: LaunchEntry
    shim: ShimHandle | None = None
    exit: Exit | None = None
    success: Exit | None = None  # its exit once its processes are gone, if it has no shim
    lifetime: Lifetime | None = None
    ticket: bytes = b""
    submission: bytes = b""


async def take_inventory(host: Host) -> dict[TaskId, FoundTask]:
    said_s = time.monotonic()
    while not host.table.is_settled():
        if time.monotonic() > said_s + DISK_HUNG_S:
            said_s = time.monotonic()
            log.error(
                "Waiting for a shim that is stuck as it starts, and locks %s.", host.table.path
            )
        await asyncio.sleep(INVENTORY_POLL_S)
    tasks: dict[TaskId, FoundTask] = {}
    for found in await asyncio.to_thread(_sightings, host, await _records(host)):
        known = tasks.setdefault(TaskId(found.entry.job, found.entry.attempt), found)
        if known.entry.tag == found.entry.tag:
            known.exit, known.ticket = known.exit or found.exit, found.ticket or known.ticket
            known.submission = known.submission or found.submission
    for found in tasks.values():
        if not found.shim:
            found.lifetime = await in_own_thread(partial(host.disk.lifetime_of, found.entry.tag))
    orphaned = [found for found in tasks.values() if not (found.shim or found.exit)]
    for found in orphaned:
        found.success = await in_own_thread(partial(host.disk.success_of, found.entry.tag))
    with suppress(TimeoutError):
        async with asyncio.timeout(ORPHANS_WAIT_S):
            await asyncio.gather(*map(_end_orphans, orphaned))
    running = [found.entry for found in tasks.values() if not found.exit]
    for entry in running:  # it may be older than the table
        write_entry(host.table.descriptor, entry)
    in_use = {entry.tag for entry in running}
    for tag, cgroup in host.existing_cgroups():
        if tag not in in_use:
            await asyncio.to_thread(cgroup.remove)
    return tasks


async def _records(host: Host) -> list[tuple[int, Orders, Exit | None]]:
    """Those on the disk. One that hangs is not waited for if every task has a shim to ask."""
    reading = host.disk_calls.quick(lambda: list(host.disk.records()))
    if await host.disk_calls.answers(reading) or not await asyncio.to_thread(_shims_know_all, host):
        with suppress(OSError):
            return await reading
    return []


def _shims_know_all(host: Host) -> bool:
    unseen = {entry.tag for entry in host.table.entries()}
    for shim in find_shims(host.tags.__contains__):
        with closing(shim):
            unseen.discard(shim.tag)
    return host.table.is_complete and not unseen


def _sightings(host: Host, records: list[tuple[int, Orders, Exit | None]]) -> list[FoundTask]:
    """The tasks that each of the three sources knows, the most trusted source first."""
    recorded = {tag for tag, _, _ in records}
    found = []
    for shim in find_shims(lambda tag: tag in host.tags or tag in recorded):
        orders, exit = shim.read_record()
        lifetime = lifetimes.so_far(shim)
        lifetime = lifetimes.at_its_end(shim, lifetime) if exit else lifetime
        entry = entry_of(orders, shim.tag)
        found.append(FoundTask(entry, shim, exit, None, lifetime, *_papers_in(orders)))
    found.sort(key=lambda each: each.exit is not None)
    found += map(FoundTask, host.table.entries())
    begun = {each.entry.tag for each in found}
    for tag, orders, exit in records:
        if exit or tag in begun or orders.get("table") != host.table.id:
            found.append(
                FoundTask(entry_of(orders, tag), None, exit, None, None, *_papers_in(orders))
            )
        else:
            host.disk.forget(TaskId(orders["job"], orders["attempt"]), tag)
    return found


def _papers_in(orders: Orders) -> tuple[bytes, bytes]:
    """The ticket and the submission. Release 0.4 had neither."""
    return bytes.fromhex(orders.get("ticket", "")), bytes.fromhex(orders.get("submission", ""))


async def _end_orphans(found: FoundTask) -> None:
    """Kills what is left of a task whose shim is gone, whether or not the log knows the task."""
    has_lived_on = await asyncio.to_thread(_is_running, found.entry)
    await end_processes(found.entry)
    if has_lived_on:
        found.lifetime = lifetimes.at_its_end(None, found.lifetime)
    found.exit = found.success or VANISHED


def unaccounted_for(host: Host, adopted: Collection[int]) -> str:
    """Describes processes that may hold a slot and belong to no task that this agent can steer.

    It kills those that are certainly this agent's.
    """
    if not (host.table.is_complete or _kill_nameless(host, adopted)):
        return "processes of an unknown job have been killed, and have not ended yet"
    if job := _abandoned(host.table, adopted) or _under_other_runtime(host, adopted):
        return (
            f"job {job} still runs here, and was started by an agent with "
            "another --data folder; start the agent with that folder, or end the job"
        )
    return _under_release_0_2(adopted)


def _kill_nameless(host: Host, adopted: Collection[int]) -> bool:
    """Kills this agent's tasks that none of the three sources knows. True if there was none."""
    if host.cgroups is None:
        return kill_tagged(host.tags, spared=adopted)
    cgroups = [cgroup for tag, cgroup in host.existing_cgroups() if tag not in adopted]
    are_empty = [cgroup.destroy() for cgroup in cgroups]
    return all(are_empty)


def _abandoned(table: LaunchTable, adopted: Collection[int]) -> str:
    for entry in table.abandoned_entries():
        if entry.tag not in adopted and _is_running(entry):
            return entry.job
    return ""


def _under_other_runtime(host: Host, adopted: Collection[int]) -> str:
    """A running job of this site and server, whose launch table is not in our runtime folder."""
    for shim in find_shims(lambda tag: tag not in host.tags and tag not in adopted):
        with closing(shim):
            orders = shim.read_orders()
            if orders.get("table_owner") == host.table.owner and not shim.read_record()[1]:
                return orders["job"]
    return ""


def _under_release_0_2(adopted: Collection[int]) -> str:
    """Such a shim would misread today's orders. An agent that left instead would look dead."""
    for shim in find_shims(adopted.__contains__):
        with closing(shim):
            orders, exit = shim.read_record()
        if exit is None and "limit_version" not in dict(orders):
            return (
                f"job {orders['job']} was started by release 0.2, so this agent takes no orders "
                f"until it has ended here; to end it now, kill -9 {shim.pid}"
            )
    return ""


def _is_running(entry: LaunchEntry) -> bool:
    for shim in find_shims(entry.tag.__eq__):
        with closing(shim):
            return shim.read_record()[1] is None
    if entry.cgroup:
        return not Cgroup(entry.cgroup).is_empty()
    return remains(entry.tag) is not None
