"""A restore works when it is needed, and one that fails or is killed spoils nothing."""

import asyncio
import time
from pathlib import Path
from types import SimpleNamespace
from typing import Any
from unittest.mock import patch

import pytest
from msgspec import structs

from hocket.model.errors import HocketError
from hocket.store.client import Item, Put, Store
from hocket.store.gateway import Gateway, NoAnswer
from hocket.store.layout import RESTORED_KEY
from hocket.store.managed import backups, disk, seed, supervisor
from hocket.store.managed.peers import Supervisors
from hocket.store.managed.process import Etcd
from hocket.store.managed.rules import Stopped
from hocket.store.operator import operate
from tests.store.members import DEADLINE_S, running_members
from tests.store.wreck import AHEAD, STALE, contents, wrecked

A, B, C = range(3)


def test_a_clock_that_was_once_ahead_lets_no_old_disk_undo_a_restore(tmp_path: Path) -> None:
    a_day_ahead = SimpleNamespace(time=lambda: time.time() + 86_400, monotonic=time.monotonic)

    async def story() -> None:
        async with running_members(tmp_path) as members, operate(members.site) as operator:
            await members.kill(A, B, C)
            with (
                patch.object(disk, "time", a_day_ahead, create=True),
                patch.object(supervisor, "time", a_day_ahead),
            ):
                await members.start(A, B, C)
                await members.until_voting(A, B, C)
            await members.write(1)
            await operator.copy_store(tmp_path / "backup")
            await members.kill(A, B, C)
            for member in A, B:
                members.swap_disk(member, None)
            await members.start(A, B)
            await operator.restore(tmp_path / "backup", frozenset({C}))
            members.store = members.new_client()
            await members.write(2)
            await members.kill(A, B)
            await members.start(A, B, C)
            members.store = members.new_client()
            assert await members.written() == [1, 2]

    asyncio.run(story())


def test_the_replica_need_not_see_the_backup_and_stops_nothing_if_it_cannot_take_it(
    tmp_path: Path,
) -> None:
    backup, check_clocks = tmp_path / "backup", "hocket.store.operator.Operator._check_clocks"

    async def story() -> None:
        async with running_members(tmp_path) as members, operate(members.site) as operator:
            await members.write(1)
            await operator.copy_store(backup)
            await members.write(2)
            await members.kill(C)
            pids = members.pid(A), members.pid(B)
            with (
                patch.object(backups, "unpack", side_effect=HocketError("no space left")),
                pytest.raises(HocketError, match=r"nothing was done.*no space left"),
            ):
                await operator.restore(backup, frozenset({C}))
            assert await members.written() == [1, 2]
            assert (members.pid(A), members.pid(B)) == pids

            def delete() -> int:  # once the command has read it
                backup.unlink()
                return 0

            with patch(check_clocks, side_effect=delete):
                await operator.restore(backup, frozenset({C}))
            members.store = members.new_client()
            assert await members.written() == [1]

    asyncio.run(story())


@pytest.mark.parametrize(
    ("owner", "step"),
    [(seed, "seed_from_backup"), (Supervisors, "fetch_seed")],
    ids=["before the seed is made", "before it is passed on"],
)
def test_a_restore_that_is_killed_is_all_or_nothing_and_can_be_run_again(
    tmp_path: Path, owner: object, step: str
) -> None:
    backup = tmp_path / "backup"

    async def story() -> None:
        reached = asyncio.Event()

        async def hang(*_: Any) -> None:
            reached.set()
            await asyncio.Event().wait()

        async with running_members(tmp_path) as members, operate(members.site) as operator:
            await members.write(1)
            await operator.copy_store(backup)
            await members.write(2)
            with patch.object(owner, step, hang):
                restoring = asyncio.create_task(operator.restore(backup, frozenset()))
                async with asyncio.timeout(DEADLINE_S):
                    await reached.wait()
                restoring.cancel()
                await members.kill(A, B, C)
            await members.start(A, B, C)
            members.store = members.new_client()
            assert await members.written() in ([1], [1, 2])
            await members.write(3)
            await operator.restore(backup, frozenset())
            members.store = members.new_client()
            assert await members.written() == [1]

    asyncio.run(story())


@pytest.mark.parametrize("is_vouched", [False, True], ids=["it is late", "the others went on"])
def test_a_restore_is_not_carried_out_long_afterwards_by_a_replica_that_was_paused(
    tmp_path: Path, is_vouched: bool
) -> None:
    backup = tmp_path / "backup"

    async def story() -> None:
        paused, resumed = asyncio.Event(), asyncio.Event()

        def pausing(name: str) -> Any:
            method = getattr(supervisor.Supervisor, name)

            async def after_the_pause(self: supervisor.Supervisor, *arguments: Any) -> Any:
                order = self.status.stop.order if isinstance(self.status, Stopped) else None
                if order and order.kind == "restore":
                    paused.set()
                    await resumed.wait()
                return await method(self, *arguments)

            return patch.object(supervisor.Supervisor, name, after_the_pause)

        async with running_members(tmp_path) as members, operate(members.site) as operator:
            await members.write(1)
            await operator.copy_store(backup)
            await members.stop_replica(A)
            with pausing("_look"), pausing("_serve_report"):
                await members.start(A)
                await members.until_voting(A, B, C)
                restoring = asyncio.create_task(operator.restore(backup, frozenset()))
                async with asyncio.timeout(DEADLINE_S):
                    await paused.wait()
                restoring.cancel()
                if is_vouched:
                    await members.kill(B)
                    await members.start(B)
                    await members.until_saying(B, "hocket store vouch")
                    async with operate(members.site, B) as other:
                        await other.vouch()
                await members.write(2)
                with patch.object(supervisor, "ORDER_LIFE_S", 600.0 if is_vouched else 5.0):
                    await asyncio.sleep(0 if is_vouched else 6)
                    resumed.set()
                    await members.until_voting(A, B, C)
            members.store = members.new_client()
            assert await members.written() == [1, 2]

    asyncio.run(story())


def test_a_restore_that_is_ordered_while_a_seed_is_made_is_carried_out(tmp_path: Path) -> None:
    backup, unpack, give = tmp_path / "backup", seed.unpack, Supervisors.give_backup

    async def story() -> None:
        seeding, ordered = asyncio.Event(), asyncio.Event()

        async def unpack_once_ordered(*arguments: Any) -> None:
            seeding.set()
            await ordered.wait()
            await unpack(*arguments)

        async def give_and_tell(*arguments: Any) -> None:
            await give(*arguments)
            ordered.set()

        async with running_members(tmp_path, count=1) as members, operate(members.site) as operator:
            await members.write(1)
            await operator.copy_store(backup)
            await members.write(2)
            await members.kill(A)
            with patch.object(seed, "unpack", unpack_once_ordered):
                await members.start(A)
                await seeding.wait()
            with patch.object(Supervisors, "give_backup", give_and_tell):
                await operator.restore(backup, frozenset())
            members.store = members.new_client()
            assert await members.written() == [1]

    asyncio.run(story())


def test_a_running_member_whose_time_of_the_last_restore_goes_wrong_is_not_believed(
    tmp_path: Path,
) -> None:
    call, damaged = Gateway.call, set[tuple[str, int]]()

    async def story() -> None:
        async def with_a_wrong_bit(self: Gateway, endpoint: str, path: str, *rest: Any) -> Any:
            answer = await call(self, endpoint, path, *rest)
            if path == "kv/txn" and damaged and damaged == {(endpoint, pid_of_c())}:
                items = answer.responses[0].response_range.kvs
                items[0] = Item(RESTORED_KEY, b"%d" % (int(items[0].value) ^ 1))
            return answer

        def pid_of_c() -> int:
            return next((etcd.pid for etcd in Etcd.find(members.disk(C))), 0)

        async with running_members(tmp_path) as members, operate(members.site) as operator:
            await operator.copy_store(tmp_path / "backup")
            await operator.restore(tmp_path / "backup", frozenset())
            await members.until_voting(A, B, C)
            members.store, urls = members.new_client(), members.site.store_urls
            await members.write(1)
            sound_s, first = members.store.restored_s, pid_of_c()
            with patch.object(Gateway, "call", with_a_wrong_bit):
                damaged.add((urls[C], first))
                members.store = Store(members.gateway, urls[::-1])
                await members.write(2)
                assert members.store.restored_s == sound_s
                await members.until(lambda _: pid_of_c() not in (0, first))
            await members.until_voting(A, B, C)

    asyncio.run(story())


def test_a_seed_may_take_longer_than_any_limit_to_make_and_to_pass_on(tmp_path: Path) -> None:
    make, fetch = seed.seed_from_member, Supervisors.fetch_seed

    async def make_slowly(*arguments: Any) -> None:
        with patch.object(supervisor, "ORDER_LIFE_S", 5.0):
            await asyncio.sleep(6)
        await make(*arguments)

    async def fetch_slowly(*arguments: Any) -> None:
        await fetch(*arguments)
        with patch("hocket.store.managed.rules.STUCK_S", 1.0):
            await asyncio.sleep(3)

    async def story() -> None:
        async with wrecked(tmp_path) as wreck, operate(wreck.members.site, STALE) as operator:
            members = wreck.members
            await members.start(AHEAD, STALE)
            await members.until_saying(STALE, "hocket store vouch")
            with (
                patch.object(seed, "seed_from_member", make_slowly),
                patch.object(Supervisors, "fetch_seed", fetch_slowly),
            ):
                await operator.vouch()
            assert await contents(members) == wreck.acknowledged

    asyncio.run(story())


def test_a_store_that_needs_a_second_for_each_answer_is_joined_saved_and_restored(
    tmp_path: Path,
) -> None:
    call = Gateway.call

    async def slowly(gateway: Gateway, endpoint: str, path: str, *rest: Any) -> Any:
        if path == "kv/txn" and rest[-1] < 1.0:
            raise NoAnswer("it took longer")
        return await call(gateway, endpoint, path, *rest)

    async def story() -> None:
        async with running_members(tmp_path) as members, operate(members.site) as operator:
            with patch.object(Gateway, "call", slowly):
                await operator.copy_store(tmp_path / "backup")
                await members.kill(C)
                await members.start(C)
                await members.until_voting(A, B, C)
                await operator.restore(tmp_path / "backup", frozenset())

    asyncio.run(story())


def test_of_two_restores_at_once_the_one_that_is_passed_over_says_so(tmp_path: Path) -> None:
    async def story() -> None:
        async with (
            running_members(tmp_path) as members,
            operate(members.site, A) as one,
            operate(members.site, B) as other,
        ):

            async def lose_to_the_other(*_: Any) -> None:
                await other.restore(tmp_path / "2", frozenset())

            for number in 1, 2:
                await members.write(number)
                await one.copy_store(tmp_path / str(number))
            with (
                patch.object(one._peers, "give_backup", lose_to_the_other),
                pytest.raises(HocketError, match="another restore"),
            ):
                await one.restore(tmp_path / "1", frozenset())
            members.store = members.new_client()
            assert await members.written() == [1, 2]

    asyncio.run(story())


@pytest.mark.parametrize("second", ["1", "2"], ids=["the same backup", "another"])
def test_a_restore_does_not_take_an_interrupted_one_for_its_own(
    tmp_path: Path, second: str
) -> None:
    make, give = seed.seed_from_backup, Supervisors.give_backup
    take_stock = supervisor.Supervisor._take_stock

    async def story() -> None:
        seeding, ordered, seen = asyncio.Event(), asyncio.Event(), asyncio.Event()

        async def make_once_ordered(*arguments: Any) -> None:
            seeding.set()
            await ordered.wait()
            await make(*arguments)

        async def give_and_tell(*arguments: Any) -> None:
            await give(*arguments)
            ordered.set()

        async def let_the_first_run(self: supervisor.Supervisor) -> None:
            if ordered.is_set():
                await seen.wait()
            await take_stock(self)

        async with running_members(tmp_path, count=1) as members, operate(members.site) as operator:
            for number in 1, 2:
                await members.write(number)
                await operator.copy_store(tmp_path / str(number))
            with patch.object(seed, "seed_from_backup", make_once_ordered):
                first = asyncio.create_task(operator.restore(tmp_path / "1", frozenset()))
                await seeding.wait()
            first.cancel()
            with (
                patch.object(Supervisors, "give_backup", give_and_tell),
                patch.object(supervisor.Supervisor, "_take_stock", let_the_first_run),
            ):
                restoring = asyncio.create_task(operator.restore(tmp_path / second, frozenset()))
                members.store = members.new_client()
                await members.write(3)
                has_ended, _ = await asyncio.wait([restoring], timeout=2)
                seen.set()
                await restoring
            members.store = members.new_client()
            assert not has_ended and await members.written() == [1, 2][: int(second)]

    asyncio.run(story())


def test_a_restore_whose_order_was_dropped_says_so(tmp_path: Path) -> None:
    async def story() -> None:
        async with running_members(tmp_path, count=1) as members, operate(members.site) as operator:
            await operator.copy_store(tmp_path / "backup")
            await members.write(1)
            with (
                patch.object(supervisor, "ORDER_LIFE_S", -1.0),
                pytest.raises(HocketError, match="no longer has the order"),
            ):
                await operator.restore(tmp_path / "backup", frozenset())
            assert await members.written() == [1]

    asyncio.run(story())


def test_a_site_s_own_etcd_is_backed_up_though_it_began_as_one_of_ours(tmp_path: Path) -> None:
    async def story() -> None:
        async with running_members(tmp_path, count=1) as members:
            await members.write(1)
            await members.stop_replica(A)
            await members.insist(Put(RESTORED_KEY, b"1234"))  # as docs/deploying.md says
            own = structs.replace(members.site, store_endpoints=members.site.store_urls)
            async with operate(own) as operator:
                await operator.copy_store(tmp_path / "backup")

    asyncio.run(story())


def test_a_restore_from_a_machine_whose_clock_is_a_little_ahead_is_seen_to_be_done(
    tmp_path: Path,
) -> None:
    ahead = SimpleNamespace(time=lambda: time.time() + 60, monotonic=time.monotonic)

    async def story() -> None:
        async with running_members(tmp_path, count=1) as members, operate(members.site) as operator:
            await operator.copy_store(tmp_path / "backup")
            with (
                patch("hocket.store.operator.time", ahead),
                patch("hocket.store.operator.MOST_CLOCK_ERROR_S", 600),  # as a slow seed hides 5 s
            ):
                await operator.restore(tmp_path / "backup", frozenset())

    asyncio.run(story())
