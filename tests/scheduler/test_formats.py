"""Stored backups stay readable, and data of another format is refused with a sentence."""

import asyncio
import lzma
from contextlib import suppress
from dataclasses import replace
from pathlib import Path
from unittest.mock import patch

import pytest
from msgspec import msgpack

from hocket.model.errors import HocketError
from hocket.model.formats import AGENT_PROTOCOL, STATE, SUPERVISORS, Format, FormatMismatch
from hocket.model.frames import frame
from hocket.model.messages import Desired, Ping
from hocket.model.routes import JOBS
from hocket.model.spec import JobSpec
from hocket.scheduler.backup import back_up
from hocket.scheduler.core.servers.presence import check_still_silent
from hocket.scheduler.core.state import snapshot
from hocket.scheduler.core.state.commands import Entry, Refused
from hocket.scheduler.core.state.state import State
from hocket.scheduler.replication.log import Log
from hocket.scheduler.replication.log_follower import LogFollower
from hocket.scheduler.replication.peers import Explain
from hocket.site.identity import Identity
from hocket.store.managed import peers, supervisor
from hocket.store.managed.rules import Order
from hocket.store.operator import operate
from tests.scheduler.core.test_digest import digest
from tests.scheduler.invariants import loaded, validate
from tests.scheduler.served import Served, request
from tests.scheduler.stored_backup import FOLDER, TURNS
from tests.store.members import running_members
from tests.waiting import DEADLINE_S, eventually

ENTRY = Entry(epoch=1, position=1, leader=0, at_s=0.0)


def later(format_: Format) -> Format:
    return replace(format_, version=99)


async def follow(log: Log, log_follower: LogFollower | None = None) -> LogFollower:
    log_follower = log_follower or LogFollower(log, lambda _: None)
    async with asyncio.timeout(DEADLINE_S), asyncio.TaskGroup() as tasks:
        serving = tasks.create_task(log_follower.serve_barriers())
        await log_follower.barrier()
        serving.cancel()
    return log_follower


@pytest.mark.parametrize("version", STATE.earlier)
def test_a_stored_backup_can_be_restored(tmp_path: Path, version: int) -> None:
    """If this fails, extend the migration in `scheduler/upgrade/records`."""
    backup = tmp_path / "backup"
    backup.write_bytes(lzma.decompress((FOLDER / f"format-{version}.db.xz").read_bytes()))

    async def restore() -> LogFollower:
        async with running_members(tmp_path, count=1) as members, operate(members.site) as operator:
            await operator.restore(backup, frozenset())
            return await follow(Log(members.new_client()))

    log_follower = asyncio.run(restore())
    assert 0 < log_follower.snapshot.position < log_follower.position
    validate(log_follower.state)
    jobs = [log_follower.state.jobs[str(number)] for number in range(1, 9)]
    assert [(job.user, job.spec.command, job.spec.accelerators, job.state) for job in jobs] == [
        ("alice", ("true",), 8, "succeeded"),
        ("bob", ("false",), 1, "cancelled"),
        ("alice", ("train", "--fast"), 16, "running"),
        ("alice", ("wait",), 32, "queued"),
    ] * 2
    for job, servers in (jobs[2], (0, 1)), (jobs[6], (2, 3)):
        assert (job.placement.servers, job.plan.turns) == (servers, TURNS)
        assert job.spec.env == {"SEED": "7"}
    assert {(job.spec.restarts, job.spec.time_limit_s) for job in jobs[3::4]} == {(2, 3600.0)}
    assert [server.address for server in log_follower.state.servers] == [
        f"host{n}" for n in range(4)
    ]


def test_a_backup_is_a_snapshot_with_no_log(tmp_path: Path) -> None:
    old, new = tmp_path / "old", tmp_path / "new"
    old.write_bytes(lzma.decompress((FOLDER / "format-5.db.xz").read_bytes()))

    async def story() -> None:
        async with running_members(tmp_path, count=1) as members, operate(members.site) as operator:
            await operator.restore(old, frozenset())
            before = await follow(Log(members.new_client()))
            with (
                patch(
                    "hocket.scheduler.upgrade.old_release.upgraded", side_effect=KeyError("planted")
                ),
                pytest.raises(HocketError, match=r"planted.*new.with-log is a plain copy"),
            ):
                await back_up(operator, new)
            await back_up(operator, new)
            await operator.restore(new, frozenset())
            after = await follow(log := Log(members.new_client()))
            assert digest(after.state) == digest(before.state)
            assert before.snapshot.position < after.snapshot.position == before.position
            assert not await log.entries(before.position - 2, 9)
            assert await log.append((1, after.position), 2, STATE.encode(ENTRY))

    asyncio.run(story())
    assert b"Submit" in (tmp_path / "new.with-log").read_bytes()
    assert b"Submit" not in new.read_bytes()
    assert new.stat().st_mode & 0o777 == 0o600


@pytest.mark.parametrize(
    ("entry", "words"),
    [
        (later(STATE).encode(ENTRY), "has format version 99, but this release"),
        (msgpack.encode(ENTRY), "has no format version"),
    ],
    ids=["later", "unnumbered"],
)
def test_neither_a_log_nor_a_backup_of_another_format_is_used(
    tmp_path: Path, entry: bytes, words: str
) -> None:
    async def story() -> None:
        async with running_members(tmp_path, count=1) as members, operate(members.site) as operator:
            log = Log(members.store)
            assert await log.append((0, 0), 1, entry)
            with pytest.RaisesGroup(pytest.RaisesExc(FormatMismatch, match=f"log {words}")):
                await follow(log)
            with pytest.raises(HocketError, match=f"no backup was saved.*log {words}"):
                await back_up(operator, tmp_path / "backup")
            with patch("hocket.store.operator.check_backup"):  # as the other release would
                await operator.copy_store(tmp_path / "backup")
            await members.write(1)
            with pytest.raises(FormatMismatch, match=f"nothing was done.*backup {words}"):
                await operator.restore(tmp_path / "backup", frozenset())
            assert await members.written() == [1]

    asyncio.run(story())


def test_a_snapshot_of_another_format_is_not_loaded(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(snapshot, "STATE", later(STATE))
    with pytest.raises(FormatMismatch, match="snapshot has format version 99"):
        loaded(snapshot.encode(State()))


def test_callers_of_another_release_are_refused(
    tmp_path: Path, caplog: pytest.LogCaptureFixture
) -> None:
    with Served(tmp_path, 1) as served:
        ports = served.site.replicas[0]
        for who, port, sent in [
            (Identity.server(0), ports.agent_port, frame(Ping(0.0), later(AGENT_PROTOCOL))),
            (Identity.replica(0), ports.peer_port, frame(Explain(1, "1"), later(STATE))),
        ]:
            with served.connect(who, port) as connection, suppress(ConnectionError):
                connection.sendall(sent)
                while connection.recv(1 << 16):
                    pass
        eventually(lambda: "agent's message has format version 99" in caplog.text)
        eventually(lambda: "replica's message has format version 99" in caplog.text)
        path = JOBS.path.replace("/v1/", "/v99/")
        status, body = request(served.http(Identity("user", "alice")), "GET", path)
        assert status == 404 and b"the request has format version 99" in body


def test_a_server_whose_agent_is_of_another_release_cannot_be_fenced(tmp_path: Path) -> None:
    """Such an agent reads the replica's first message, and hangs up without a word."""
    with Served(tmp_path, 1) as served:
        agent, truth = served.agent(0), served.store.truth
        served.client().submit(JobSpec(("train",)))
        agent.expect(Desired, lambda desired: desired.launches)
        agent.hang_up()
        eventually(lambda: truth.servers[0].state == "silent")
        before = truth.servers[0]
        with served.connect(Identity.server(0), served.site.replicas[0].agent_port) as connection:
            assert connection.recv(1)
        eventually(lambda: "another release" in truth.servers[0].power_failure)
        with pytest.raises(Refused, match="is not off"):
            check_still_silent(truth, 0, before.incarnation, before.silent_since_s)


def test_a_supervisor_of_another_release_counts_as_missing_and_takes_no_order(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, caplog: pytest.LogCaptureFixture
) -> None:
    async def story() -> None:
        async with running_members(tmp_path, count=1) as members:
            monkeypatch.setattr(supervisor, "SUPERVISORS", later(SUPERVISORS))
            monkeypatch.setattr(peers, "SUPERVISORS", later(SUPERVISORS))
            assert await members.peers.view() == [None]
            assert "its report has format version 99" in caplog.text
            with pytest.raises(HocketError, match="the order has format version 99"):
                await members.peers.give(0, Order("vouch"))

    asyncio.run(story())
