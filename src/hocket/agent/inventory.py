"""What earlier agents left on this machine: the ranks to adopt, and what cannot be accounted for.

There are three witnesses. A live keeper knows best. The launch table knows every rank that has
begun since the machine booted. The disk knows how ranks ended before that. None of them depends
on the site or its credentials.
"""

import asyncio
import logging
from collections.abc import Collection
from contextlib import closing, suppress
from dataclasses import dataclass

from hocket.agent.cgroups import Cgroup
from hocket.agent.events import RankId
from hocket.agent.keeper import entry_of
from hocket.agent.keepers import KeeperHandle, end_processes, find_keepers
from hocket.agent.launch_table import Entry, LaunchTable, write_entry
from hocket.agent.marks import any_marked, kill_marked
from hocket.agent.orders import Host
from hocket.model.messages import Exit

LOOK_AGAIN_S = 0.05
ORPHANS_WAIT_S = 2.0  # after this the agent registers, and their slots stay held

VANISHED = Exit("lost", detail="its processes vanished while no agent ran")

log = logging.getLogger(__name__)


@dataclass
class Found:
    entry: Entry
    keeper: KeeperHandle | None = None
    exit: Exit | None = None


async def take_inventory(host: Host) -> dict[RankId, Found]:
    while not host.table.is_settled():  # noqa: ASYNC110 (nothing announces it)
        await asyncio.sleep(LOOK_AGAIN_S)
    ranks: dict[RankId, Found] = {}
    for found in await asyncio.to_thread(_testimonies, host):
        known = ranks.setdefault(RankId(found.entry.job, found.entry.attempt), found)
        if known.entry.mark == found.entry.mark:
            known.exit = known.exit or found.exit
    orphaned = [found for found in ranks.values() if not (found.keeper or found.exit)]
    with suppress(TimeoutError):
        async with asyncio.timeout(ORPHANS_WAIT_S):
            await asyncio.gather(*map(_end_orphans, orphaned))
    running = [found.entry for found in ranks.values() if not found.exit]
    for entry in running:  # it may be older than the table
        write_entry(host.table.descriptor, entry)
    in_use = {entry.mark for entry in running}
    for mark, cgroup in host.existing_cgroups():
        if mark not in in_use:
            await asyncio.to_thread(cgroup.remove)
    return ranks


def _testimonies(host: Host) -> list[Found]:
    """The most trusted first."""
    records = list(host.disk.records())
    recorded = {mark for mark, _, _ in records}
    found = []
    for keeper in find_keepers(lambda mark: mark in host.marks or mark in recorded):
        orders, exit = keeper.read_record()
        found.append(Found(entry_of(orders, keeper.mark), keeper, exit))
    found.sort(key=lambda each: each.exit is not None)
    found += map(Found, host.table.entries())
    begun = {each.entry.mark for each in found}
    for mark, orders, exit in records:
        if exit or mark in begun or orders.get("table") != host.table.id:
            found.append(Found(entry_of(orders, mark), exit=exit))
        else:
            host.disk.forget(RankId(orders["job"], orders["attempt"]), mark)
    return found


async def _end_orphans(found: Found) -> None:
    await end_processes(found.entry)
    found.exit = VANISHED


def unaccounted_for(host: Host, adopted: Collection[int]) -> str:
    """What may hold a slot though no adopted mark covers it. It kills what is surely its own."""
    if not (host.table.is_complete or _kill_nameless(host, adopted)):
        return "processes of an unknown job have been killed, and have not ended yet"
    return _abandoned(host.table, adopted)


def _kill_nameless(host: Host, adopted: Collection[int]) -> bool:
    """For ranks that have lost all three witnesses. True if there was none."""
    if host.cgroups is None:
        return kill_marked(host.marks, spared=adopted)
    cgroups = [cgroup for mark, cgroup in host.existing_cgroups() if mark not in adopted]
    are_empty = [cgroup.destroy() for cgroup in cgroups]
    return all(are_empty)


def _abandoned(table: LaunchTable, adopted: Collection[int]) -> str:
    for entry in table.abandoned_entries():
        if entry.mark not in adopted and _is_running(entry):
            return (
                f"job {entry.job} still runs here, and was started by an agent with "
                "another --data folder; start the agent with that folder, or end the job"
            )
    return ""


def _is_running(entry: Entry) -> bool:
    for keeper in find_keepers(entry.mark.__eq__):
        with closing(keeper):
            return keeper.read_record()[1] is None
    return not Cgroup(entry.cgroup).is_empty() if entry.cgroup else any_marked({entry.mark})
