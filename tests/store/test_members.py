"""Old disks, empty disks and power cuts, with real etcd."""

import asyncio
import os
import signal
import time
from contextlib import suppress
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from hocket.model.errors import HocketError
from hocket.site.authority import issued_ms
from hocket.site.identity import Identity
from hocket.store.client import Put, Range, Store, StoreReplaced
from hocket.store.gateway import OutcomeUnknown
from hocket.store.layout import Holder, claim_key, seal_claim
from hocket.store.managed.membership import Membership, new_peer_url
from hocket.store.managed.peers import Supervisors
from hocket.store.managed.process import Etcd
from hocket.store.managed.rules import View, leading
from hocket.store.operator import operate
from tests.store.members import DEADLINE_S, Members, running_members

A, B, C = range(3)


async def assert_closed(members: Members) -> None:
    for _ in members.all:
        with pytest.raises(OutcomeUnknown):
            await members.store.transact([], [Range(b"n/", b"n0")])


@pytest.mark.parametrize("disk", ["old", "empty"])
def test_a_forgetful_member_and_a_stale_one_make_no_quorum(tmp_path: Path, disk: str) -> None:
    """Plain etcd would now serve a store that lacks every write which A and B acknowledged."""

    async def story() -> None:
        async with running_members(tmp_path) as members:
            await members.write(0)
            old = members.copy_disk(B) if disk == "old" else None
            members.signal(C, signal.SIGSTOP)
            await members.write(*range(1, 100))
            await members.kill(A, B, C)
            members.swap_disk(B, old)
            await members.start(B, C)
            await members.until_saying(B, "replica 0 may hold writes that no other disk has")
            await assert_closed(members)
            await members.start(A)
            assert await members.written() == list(range(100))
            assert members.store.restored_s == 0

    asyncio.run(story())


def test_a_disk_that_changes_while_its_member_waits_is_read_again(tmp_path: Path) -> None:
    async def story() -> None:
        async with running_members(tmp_path) as members:
            old = members.copy_disk(A)
            await members.write(1)
            await members.kill(A, B, C)
            await members.start(A, B)
            await members.until_saying(A, "replica 2 may hold writes")
            before = (await members.peers.view())[A]
            members.swap_disk(A, old)
            await members.until(lambda view: view[A] not in (before, None))
            await members.start(C)
            assert await members.written() == [1]

    asyncio.run(story())


def test_a_rejoined_member_has_everything(tmp_path: Path) -> None:
    async def story() -> None:
        async with running_members(tmp_path) as members:
            old = members.copy_disk(B)
            await members.write(*range(10))
            for member, copy in ((B, old), (C, None), (A, None)):
                await members.kill(member)
                members.swap_disk(member, copy)
                await members.start(member)
                await members.until_voting(A, B, C)
            await members.stop_replica(A, B, C)
            await members.start(A, B, C)
            await members.until_voting(A, B, C)
            assert await members.written() == list(range(10))

    asyncio.run(story())


def test_a_machine_that_its_replica_has_left_may_not_join(tmp_path: Path) -> None:
    async def story() -> None:
        async with running_members(tmp_path) as members:
            left = replace(members.site.replicas[C], host="127.0.0.99")
            outdated = replace(members.site, replicas=(*members.site.replicas[:C], left))
            membership = Membership(members.gateway, outdated, A)
            with pytest.raises(HocketError, match="does not list the store's member"):
                await membership.replace(C, new_peer_url(left, 0), lambda _: True)

    asyncio.run(story())


def test_a_replaced_machine_with_the_same_host_name_may_not_join(tmp_path: Path) -> None:
    async def story() -> None:
        async with running_members(tmp_path) as members:
            issued = issued_ms(members.site.credentials_file(Identity.replica(C)))
            successor = Holder(0, issued + 1, members.site.replicas[C].host)
            await members.insist(Put(claim_key(C), seal_claim(claim_key(C), successor)))
            for url in members.site.store_urls:  # so that each has applied it
                members.store = Store(members.gateway, [url])
                await members.insist()
            await members.kill(C)
            with patch.object(Membership, "replace") as replacing:
                await members.start(C)
                await members.until_saying(C, "another machine has newer credentials")
            replacing.assert_not_called()

    asyncio.run(story())


def test_a_recovery_just_after_two_deaths_is_not_refused(
    tmp_path: Path,
) -> None:
    """The survivor tells of its leader until it has noticed. Here that takes a few looks."""

    async def story() -> None:
        async with running_members(tmp_path) as members, operate(members.site) as operator:
            await members.write(1)
            await members.until(leading)
            stale, view = [await members.peers.view()] * 2, Supervisors.view
            await members.kill(B, C)
            await members.start(B)

            async def lagging(peers: Supervisors) -> View:
                return stale.pop() if stale else await view(peers)

            with patch.object(Supervisors, "view", lagging):
                await operator.recover(frozenset({C}))
            members.store = members.new_client()
            assert await members.written() == [1]

    asyncio.run(story())


def test_a_learner_that_is_added_late_is_cleared_up_before_it_can_cost_a_voter(
    tmp_path: Path,
) -> None:
    async def story() -> None:
        async with running_members(tmp_path) as members, asyncio.timeout(DEADLINE_S):
            membership, late = (
                Membership(members.gateway, members.site, A),
                new_peer_url(members.site.replicas[C], 0),
            )
            listed = None
            while not listed:
                with suppress(OutcomeUnknown):
                    listed = await membership._call("add", {"peerURLs": [late], "isLearner": True})
            while len(listed) != len(members.all) or any(member.learner for member in listed):
                await asyncio.sleep(0.1)
                with suppress(OutcomeUnknown):
                    listed = await membership._call("list", {})
            await members.until_voting(A, B, C)

    asyncio.run(story())


def test_another_sites_disk_does_not_replace_the_store(tmp_path: Path) -> None:
    async def story() -> None:
        async with running_members(tmp_path / "other", count=1) as other:
            await other.kill(A)
            await other.start(A)  # so that its generation is the higher
            await other.write(99)
        async with running_members(tmp_path) as members:
            await members.write(1)
            await members.kill(A, B, C)
            members.swap_disk(C, other.disk(A))
            await members.start(A, B, C)
            assert await members.written() == [1]

    asyncio.run(story())


def test_a_power_cut_keeps_the_write_that_was_acknowledged_last(tmp_path: Path) -> None:
    """No disk need say yet that it was committed."""

    async def story() -> None:
        async with running_members(tmp_path) as members:
            for cut in range(3):
                await members.until_voting(A, B, C)
                pids = [members.pid(member) for member in members.all]
                await members.write(cut)
                for pid in pids:
                    os.kill(pid, signal.SIGKILL)
                await members.kill(A, B, C)
                await members.start(A, B, C)
                assert await members.written() == list(range(cut + 1))

    asyncio.run(story())


def test_a_restarted_replica_adopts_its_member_unless_its_disk_was_swapped(tmp_path: Path) -> None:
    async def story() -> None:
        async with running_members(tmp_path) as members:
            before = [members.pid(member) for member in members.all]
            await members.stop_replica(A, B, C)
            await members.write(1)
            members.swap_disk(C, None)
            await members.start(A, B, C)
            await members.until_voting(A, B, C)
            after = [members.pid(member) for member in members.all]
            assert after[:C] == before[:C]
            assert after[C] != before[C]

    asyncio.run(story())


def test_two_of_five_rejoin_at_once_and_three_make_the_rest_stop(tmp_path: Path) -> None:
    async def story() -> None:
        async with running_members(tmp_path, count=5) as members:
            for step, victims in enumerate([(0, 1), (1, 2, 3)]):
                await members.write(step)
                await members.kill(*victims)
                members.swap_disk(1, None)
                await members.start(*victims)
                await members.until_voting(*members.all)
            assert await members.written() == [0, 1]

    asyncio.run(story())


def test_a_member_that_died_while_joining_blocks_nobody(tmp_path: Path) -> None:
    async def story() -> None:
        async with running_members(tmp_path, count=5) as members:
            await members.write(1)
            await members.kill(4)
            with patch.object(Etcd, "start", side_effect=OSError("the power is going")):
                await members.start(4)
                await members.until_saying(4, "the power is going")
                await members.kill(4)
            for rebooted in 3, 2:
                await members.kill(rebooted)
                await members.start(rebooted)
                await members.until_voting(0, 1, 2, 3)
            await members.write(2)
            await members.start(4)
            await members.until_voting(*members.all)
            assert await members.written() == [1, 2]

    asyncio.run(story())


def test_the_operator_vouches_for_a_majority_and_nothing_is_forgotten(tmp_path: Path) -> None:
    async def story() -> None:
        async with running_members(tmp_path) as members, operate(members.site) as operator:
            with pytest.raises(HocketError, match="nothing to vouch for"):
                await operator.vouch()
            members.signal(A, signal.SIGSTOP)
            await members.write(1)
            await members.kill(A, B, C)
            await members.start(A)
            with pytest.raises(HocketError, match="needs most replicas"):
                await operator.vouch()
            await members.start(B)
            await members.until_saying(A, "hocket store vouch")
            await operator.vouch()
            await members.write(2)
            assert members.store.restored_s == 0
            await members.start(C)
            await members.until_voting(A, B, C)
            assert await members.written() == [1, 2]

    asyncio.run(story())


@patch("hocket.store.managed.rules.LEADERLESS_S", 1.0)
def test_a_site_that_trusts_its_disks_reboots_one_while_another_is_off(tmp_path: Path) -> None:
    async def story() -> None:
        async with running_members(tmp_path, trust_disks=True) as members:
            await members.write(1)
            await members.kill(B, C)
            await members.start(B)
            await members.write(2)
            assert members.store.restored_s == 0
            assert await members.written() == [1, 2]

    asyncio.run(story())


def test_the_operator_recovers_without_a_member_which_may_then_return(tmp_path: Path) -> None:
    async def story() -> None:
        async with running_members(tmp_path) as members, operate(members.site) as operator:
            await members.write(1)
            with pytest.raises(HocketError, match="nothing to recover"):
                await operator.recover(frozenset())
            await members.kill(B, C)
            await members.start(B)
            await members.until_saying(A, "hocket store recover")
            await operator.recover(await operator.absent())
            members.store = members.new_client()
            await members.write(2)
            assert members.store.restored_s
            await members.start(C)
            await members.until_voting(A, B, C)
            assert await members.written() == [1, 2]

    asyncio.run(story())


def test_empty_disks_wait_for_a_backup_and_old_clients_are_shut_out(tmp_path: Path) -> None:
    async def story() -> None:
        backup = tmp_path / "backup"
        async with running_members(tmp_path) as members, operate(members.site) as operator:
            await members.write(1)
            await operator.copy_store(backup)
            await members.write(2)
            await members.kill(A, B, C)
            for member in members.all:
                members.swap_disk(member, None)
            await members.start(A, B, C)
            await members.until_saying(A, "no member has any data")
            await assert_closed(members)

            a_day_ahead = SimpleNamespace(time=lambda: time.time() + 86_400)
            with (
                patch("hocket.store.operator.time", a_day_ahead),
                pytest.raises(HocketError, match="correct the clocks"),
            ):
                await operator.restore(backup, frozenset())

            for _ in range(2):  # first on empty disks, then over a running store
                await operator.restore(backup, frozenset())
                with pytest.raises(StoreReplaced):
                    await members.write(3)
                members.store = members.new_client()
                assert await members.written() == [1]
                await members.write(4)

            backup.write_bytes(backup.read_bytes()[:-1] + b"?!")
            with pytest.raises(HocketError, match="not a whole backup"):
                await operator.restore(backup, frozenset())
            assert await members.written() == [1, 4]

    asyncio.run(story())


def test_only_the_operator_makes_an_empty_store_a_second_time(tmp_path: Path) -> None:
    async def story() -> None:
        async with running_members(tmp_path, count=1) as members, operate(members.site) as operator:
            await members.write(1)
            with pytest.raises(HocketError, match="has a store already"):
                await operator.create()
            await members.kill(A)
            members.swap_disk(A, None)
            await members.start(A)
            await members.until_saying(A, "hocket store create")
            await operator.create()
            assert await members.written() == []

    asyncio.run(story())
