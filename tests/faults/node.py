"""`node RECORDS NAME BUG ARGUMENTS...` runs `hocket ARGUMENTS...`, patched from the outside.

It gets a clock that can be stepped and the tripwires, and the planted bugs unless BUG is `none`. A
replica also takes snapshots ten times as often and has a small store, so that a run of minutes
meets both limits. It forgets finished jobs early, or has a large site's two proxies, only if its
environment says so.
"""

import asyncio
import os
import sys
import time
from pathlib import Path
from typing import Any
from unittest.mock import patch

from tests.faults.clock import SteppedClock
from tests.faults.tripwires import Tripwires

STORE_QUOTA_BYTES = 64 << 20
RECENT_S = 3.0  # so that most answers about finished jobs come from the history
HISTORY_VARIABLE = "FAULTS_HISTORY_S"
PROXIES_VARIABLE = "FAULTS_SERVERS_FOR_TWO_PROXIES"


def _wire_replica(wires: Tripwires, name: str) -> None:
    from hocket.model.planning import Start
    from hocket.scheduler import service
    from hocket.scheduler.core.jobs import history
    from hocket.scheduler.core.state.commands import Decided
    from hocket.scheduler.history import keeper
    from hocket.scheduler.replication import compaction
    from hocket.scheduler.replication.log import Log, decode_entry
    from hocket.scheduler.transport import proxy_pool
    from hocket.site.power import Power
    from hocket.store.managed.membership import Membership
    from hocket.store.opening import open_store

    append, switch_off = Log.append, Power.switch_off
    put_chunk, swap_member = Log.put_chunk, Membership.replace

    async def wired_append(log: Log, after: tuple[int, int], epoch: int, entry: bytes) -> bool:
        commands = [proposal.command for proposal in decode_entry(entry).proposals]
        if any(isinstance(c, Decided) and isinstance(c.decision, Start) for c in commands):
            wires.cross("before placing", name, entry)
        wires.cross("before commit", name, entry)
        if committed := await append(log, after, epoch, entry):
            wires.cross("after commit", name, entry)
        return committed

    async def wired_put_chunk(log: Log, position: int, number: int, chunk: bytes) -> bool:
        stored = await put_chunk(log, position, number, chunk)
        wires.cross("in mid-snapshot", name, f"chunk {number}.")
        return stored

    async def wired_swap_member(*arguments: Any) -> str:
        members = await swap_member(*arguments)
        wires.cross("while joining", name, name)
        return members

    def open_small_store(*arguments: Any, **options: Any) -> object:
        options["quota_bytes"] = STORE_QUOTA_BYTES
        return open_store(*arguments, **options)

    async def wired_switch_off(power: Power, server: str) -> None:
        wires.cross("before power-off", name, server)
        await switch_off(power, server)
        wires.cross("after power-off", name, server)

    patch.object(Log, "append", wired_append).start()
    patch.object(Power, "switch_off", wired_switch_off).start()
    patch.object(Log, "put_chunk", wired_put_chunk).start()
    patch.object(Membership, "replace", wired_swap_member).start()
    patch.object(service, "open_store", open_small_store).start()
    compaction.LEAST_LOG_BYTES //= 10
    history.KEPT_S = float(os.environ.get(HISTORY_VARIABLE, history.KEPT_S))
    keeper.HISTORY_RECENT_S = RECENT_S
    proxy_pool.SERVERS_FOR_TWO = int(os.environ.get(PROXIES_VARIABLE, proxy_pool.SERVERS_FOR_TWO))


def hang_sign(records: Path, name: str) -> Path:
    """While this file exists, the replica's disk has hung."""
    return records / f"{name}.hung"


def _wire_disk(sign: Path) -> None:
    from hocket.store.managed.process import Etcd

    fsync, stop = os.fsync, Etcd.stop

    def wired_fsync(descriptor: int) -> None:
        while sign.exists():
            time.sleep(0.1)
        fsync(descriptor)

    async def wired_stop(etcd: Etcd, grace_s: float = 0.0) -> None:
        while await asyncio.to_thread(sign.exists):  # noqa: ASYNC110
            await asyncio.sleep(0.1)
        await stop(etcd, grace_s)

    patch.object(os, "fsync", wired_fsync).start()
    patch.object(Etcd, "stop", wired_stop).start()


def _wire_agent(wires: Tripwires, name: str) -> None:
    from hocket.agent.executor import runner
    from hocket.agent.executor.disk import AgentDisk
    from hocket.agent.executor.shims import spawn_shim

    prepare = AgentDisk.prepare

    def wired_prepare(*arguments: Any) -> None:
        wires.cross("before recording", name, arguments)
        prepare(*arguments)

    def wired_spawn(*arguments: Any) -> object:
        wires.cross("before spawning", name, arguments)
        shim = spawn_shim(*arguments)
        wires.cross("after spawning", name, arguments)
        return shim

    patch.object(AgentDisk, "prepare", wired_prepare).start()
    patch.object(runner, "spawn_shim", wired_spawn).start()


def _take_censuses(records: Path, name: str) -> None:
    from hocket.agent.core.events import Audit
    from hocket.agent.executor.disk import AuditFile
    from tests.faults.records import Census, RecordFile

    append, censuses = AuditFile.append, RecordFile(records / f"census-{name}.jsonl")

    def append_and_count(file: AuditFile, audit: Audit) -> None:
        append(file, audit)
        for launch in audit.launches if audit.verdict == "accept" else ():
            if launch.save:
                pids = frozenset(int(path.name) for path in Path("/proc").glob("[0-9]*"))
                censuses.append(Census(launch.job, launch.attempt, pids))

    patch.object(AuditFile, "append", append_and_count).start()


def main(records: str, name: str, bug: str, *arguments: str) -> int:
    patch.object(time, "time", SteppedClock(records, name).time).start()
    wire = _wire_replica if arguments[0] == "scheduler" else _wire_agent
    wire(Tripwires(Path(records)), name)
    if arguments[0] == "scheduler":
        _wire_disk(hang_sign(Path(records), name))
    else:
        _take_censuses(Path(records), name)
    if bug != "none":
        from tests.faults.planted import BUGS, RELAY_BUGS, SMALL_BUGS
        from tests.faults.planted_in_sharing import SHARING_BUGS
        from tests.faults.planted_in_trainings import TRAINING_BUGS

        for each in bug.split(","):
            bug = (BUGS | SMALL_BUGS | RELAY_BUGS | SHARING_BUGS | TRAINING_BUGS)[each]
            bug.plant(Path(records) / name)
    from hocket.cli.main import run

    return run(arguments)


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
