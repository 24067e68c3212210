"""A site whose replicas all halted under 0.5 opens, with every job that they had acknowledged.

`format-8.halted.db.xz` is the plain copy of such a store. Three jobs were acknowledged, and then
came a heterogeneous job that depended on the first, which had failed. Never make it anew.
"""

import asyncio
import lzma

import pytest
from msgspec import msgpack

from hocket.model.formats import STATE
from hocket.scheduler.core.state.commands import Entry
from hocket.scheduler.replication.log import Log
from hocket.scheduler.upgrade.old_release import ReplayFailed, upgraded
from hocket.store import layout
from hocket.store.managed import seed
from hocket.store.operator import operate
from tests.scheduler.core.test_digest import digest
from tests.scheduler.invariants import validate
from tests.scheduler.stored_backup import FOLDER
from tests.scheduler.test_formats import follow
from tests.store.members import running_members

ACKNOWLEDGED = {"1": "failed", "2": "running", "3": "held"}


@pytest.fixture
def copy(tmp_path):
    file = tmp_path / "copy"
    file.write_bytes(lzma.decompress((FOLDER / "format-8.halted.db.xz").read_bytes()))
    return file


def states(state):
    validate(state)
    return {job.id: job.state for job in state.jobs.values()}


def test_it_opens_and_its_log_goes_on(tmp_path, copy, caplog):
    async def story():
        async with running_members(tmp_path, count=1) as members, operate(members.site) as operator:
            await operator.restore(copy, frozenset())
            early = await follow(log := Log(members.new_client()))
            ledger = early.state.ledger
            after = ledger.epoch, ledger.position
            entry = Entry(after[0] + 1, after[1] + 1, 0, ledger.at_s, (), ledger.uptime_s)
            assert await log.append(after, entry.epoch, STATE.encode(entry))
            await follow(log, early)
            late = await follow(Log(members.new_client()))
            assert late.position == entry.position and digest(late.state) == digest(early.state)
            return late.state

    assert states(asyncio.run(story())) == ACKNOWLEDGED
    assert "It had halted, since entry" in caplog.text


def test_a_log_that_some_replica_took_further_is_not_cut_short(tmp_path, copy):
    async def read(folder):
        keys = layout.entry_key(1), layout.LOG_PREFIX + b"~"
        return [layout.open_entry(*entry) async for entry in seed.read_range(folder, *keys)]

    entries = asyncio.run(seed.with_lone_etcd(tmp_path, copy, read))
    while b"Submit" not in entries[-1]:
        entries.pop()
    epoch, position, leader, at_s, _, *rest = msgpack.decode(entries[-1][1:])
    more = [
        b"\x08" + msgpack.encode((epoch, position + n, leader, at_s, (), *rest)) for n in (1, 2)
    ]

    state = asyncio.run(upgraded([], entries + more[:1]))  # as the leader may, while it halts
    assert (states(state), state.ledger.position) == (ACKNOWLEDGED, position + 1)
    with pytest.raises(ReplayFailed, match=f"entry {position} could not be applied"):
        asyncio.run(upgraded([], entries + more))
