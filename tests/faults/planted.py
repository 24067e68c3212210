"""Bugs that are patched into real nodes, to show that the checkers would notice such a bug."""

import asyncio
import copy
import json
from collections.abc import Awaitable, Callable, Mapping
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple
from unittest.mock import patch

import msgspec

from hocket.agent.core.state import AgentState
from hocket.model.api import Done
from hocket.model.messages import Desired, Exit
from hocket.relay.relay import Relay
from hocket.scheduler.api import server, site
from hocket.scheduler.core import machine
from hocket.scheduler.core.attempts import tasks
from hocket.scheduler.core.jobs import admission
from hocket.scheduler.core.servers import presence
from hocket.scheduler.core.state import commands
from hocket.scheduler.core.state.state import State
from hocket.scheduler.replica import Replica
from hocket.scheduler.replication.log import Log, decode_entry
from hocket.store.managed.disk import Life
from hocket.store.managed.process import Etcd
from hocket.store.managed.supervisor import Supervisor


class Bug(NamedTuple):
    plant: Callable[[Path], None]  # takes a file that the node may keep, off its disk
    schedule: str
    violation: str  # a pattern for what a checker must say


def acknowledge_before_the_commit(_: Path) -> None:
    """The leader works out an entry's results and answers, and only then appends it."""
    run, append = Replica.run, Log.append

    async def hasty_run(replica: Replica) -> None:
        async def hasty_append(log: Log, after: tuple[int, int], epoch: int, entry: bytes) -> bool:
            decoded = decode_entry(entry)
            if any(isinstance(one.command, commands.Submit) for one in decoded.proposals):
                changes = machine.apply(copy.deepcopy(replica.state), decoded)
                replica.proposals.changed(epoch, changes)
                await asyncio.sleep(0.05)
            return await append(log, after, epoch, entry)

        patch.object(Log, "append", hasty_append).start()
        await run(replica)

    patch.object(Replica, "run", hasty_run).start()


def check_no_epoch(_: Path) -> None:
    handle = AgentState.handle

    def forgetful_handle(state: AgentState, event: Any) -> object:
        if isinstance(event, Desired):
            state.epoch = state.position = 0
        return handle(state, event)

    patch.object(AgentState, "handle", forgetful_handle).start()


def free_slots_on_a_timeout(_: Path) -> None:
    def detach(state: State, command: commands.Detached) -> None:
        presence.detach(state, command)
        for number in command.servers:
            for task in state.servers[number].tasks:
                tasks.gone(state, task, Exit("lost", detail="it timed out"))

    patch.dict(machine.HANDLERS, {commands.Detached: detach}).start()


def let_a_wiped_member_vote(kept: Path) -> None:
    """What plain etcd does under a service manager: start again with the same settings."""
    start, adopt = Etcd.start, Supervisor._adopt

    def remembering_start(folder: Path, settings: Mapping[str, object]) -> Etcd:
        if (life := folder / "life.json").exists():
            kept.write_text(json.dumps([life.read_text(), settings], default=str))
        return start(folder, settings)

    def restart_as_before(supervisor: Supervisor) -> Awaitable[None]:
        disk = supervisor._disk
        if kept.exists() and disk.current() is None:
            life, settings = json.loads(kept.read_text())
            start(disk.begin(msgspec.json.decode(life, type=Life), disk.new_scratch()), settings)
        return adopt(supervisor)

    patch.object(Etcd, "start", remembering_start).start()
    patch.object(Supervisor, "_adopt", restart_as_before).start()


def skip(owner: object, check: str, _: Path) -> None:
    patch.object(owner, check, return_value=None).start()


def fence_without_looking(_: Path) -> None:
    def fence(state: State, all_of: commands.FenceAll) -> Done:
        [one] = all_of.servers
        command = commands.Fence(one.server, one.incarnation, all_of.reason)
        presence.detach(
            state, commands.Detached(state.servers[command.server].replica or 0, (command.server,))
        )
        since_s = state.servers[command.server].silent_since_s
        return presence.fence(state, msgspec.structs.replace(command, silent_since_s=since_s))

    patch.object(Replica, "agent_answers", return_value=False).start()
    patch.object(site, "RECONNECTING_S", 0.0).start()
    patch.dict(machine.HANDLERS, {commands.FenceAll: fence}).start()


def give_each_step_its_own_time(_: Path) -> None:
    patch.object(server, "LAST_WORD_S", 1e6).start()


def refuse_reads_when_full(_: Path) -> None:
    read = Replica.read

    def wary_read(replica: Replica) -> Awaitable[State]:
        if replica.leadership.store_full:
            raise commands.Refused("store_full", "the store is full")
        return read(replica)

    patch.object(Replica, "read", wary_read).start()


def keep_agents_without_a_home(_: Path) -> None:
    patch.object(Relay, "_let_go_if_hiding").start()


RELAY_BUGS = {
    "relay-hides-agents": Bug(keep_agents_without_a_home, "cut-off-relay", r"P11: .* were hidden")
}

# These leave each other alone, so one cluster can have them all.
SMALL_BUGS = {
    "any-priority": Bug(
        partial(skip, admission, "check_priority"), "live-fence", r"permissions: .* `done`"
    ),
    "no-probe": Bug(fence_without_looking, "live-fence", r"fences: .* `done`"),
    "keys-forgotten": Bug(
        partial(skip, admission, "_check_key"), "expired-keys", r"keys: .* `done`"
    ),
    "no-deadline": Bug(give_each_step_its_own_time, "slow-read", r"answers: .* only after"),
    "no-reads-when-full": Bug(
        refuse_reads_when_full, "reads-when-full", r"full store: .* answered reads"
    ),
}

BUGS = {
    "early-acknowledgement": Bug(
        acknowledge_before_the_commit, "lost-commit", r"P1: .* acknowledged, and later not found"
    ),
    "no-epoch-check": Bug(check_no_epoch, "3", r"P4: .* accepted epoch \d+ after"),
    "slots-freed-on-a-timeout": Bug(free_slots_on_a_timeout, "7", r"P2: .* earlier attempt still"),
    "wiped-member-votes": Bug(let_a_wiped_member_vote, "13-empty", r"P10: .* no intact majority"),
}
