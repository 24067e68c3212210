"""The data that a machine kept when it left the site is not used when it comes back."""

import asyncio
import shutil
from collections.abc import Sequence
from pathlib import Path

from msgspec import structs

from hocket.cli.main import run
from hocket.model.cluster import Cluster
from hocket.site.authority import issue
from hocket.site.config import ReplicaAddress
from hocket.site.create import create_site, export_site, local_replicas
from hocket.site.identity import Identity
from hocket.site.stays import note_stays, read_stays
from hocket.store.managed.rules import Running, Stopped
from hocket.store.operator import operate
from tests.known_bugs import known_bug, the_bug
from tests.store.members import Members, running_members


def issue_for(members: Members, replicas: Sequence[ReplicaAddress]) -> None:
    """Steps 5 and 6 of the runbook's move."""
    members.site = structs.replace(members.site, replicas=tuple(replicas))
    issue(members.site, map(Identity.replica, members.all))


async def restart(members: Members) -> list[int]:
    await members.kill(*members.all)
    await members.start(*members.all)
    members.store = members.new_client()
    return await members.written()


def test_machines_that_come_back_wait_for_a_restore(tmp_path: Path) -> None:
    async def story() -> None:
        async with running_members(tmp_path) as members, operate(members.site) as operator:
            home = members.site.replicas
            await members.write(1)
            old = [members.copy_disk(member) for member in members.all]
            await members.write(2)  # as they did elsewhere
            await operator.copy_store(tmp_path / "backup")
            await members.kill(*members.all)
            issue_for(members, local_replicas(3, "localhost"))
            issue_for(members, home)
            for member in members.all:
                members.swap_disk(member, old[member])
            await members.start(*members.all)
            await members.until(lambda view: all(isinstance(it, Stopped) for it in view))
            assert [member.state for member in await operator.members()] == ["damaged"] * 3
            await members.until_saying(0, "left the site")
            await operator.restore(tmp_path / "backup", frozenset())
            await members.until_voting(*members.all)
            assert await restart(members) == [1, 2]

    asyncio.run(story())


def test_new_credentials_or_names_cost_no_disk_and_nor_does_a_move_that_stopped_nothing(
    tmp_path: Path,
) -> None:
    async def story() -> None:
        async with running_members(tmp_path, count=1) as members:
            home = members.site.replicas
            await members.write(1)
            for replicas in home, [structs.replace(home[0], host="localhost")], home:
                is_renamed = tuple(replicas) != members.site.replicas
                issue_for(members, replicas)
                note_stays(members.site, [0] * is_renamed)
                assert await restart(members) == [1]
            issue_for(members, local_replicas(1, "localhost"))
            issue_for(members, home)
            await members.stop_replica(0)
            await members.start(0)
            assert await restart(members) == [1]
            exported = export_site(members.site, Identity.replica(0), tmp_path / "out")
            assert exported.stays_file.read_text() == members.site.stays_file.read_text()

    asyncio.run(story())


def test_a_machine_that_comes_back_under_another_name_waits_too(tmp_path: Path) -> None:
    async def story() -> None:
        async with running_members(tmp_path, count=1) as members:
            (home,) = members.site.replicas
            await members.write(1)
            await members.kill(0)
            issue_for(members, local_replicas(1, "localhost"))
            issue_for(members, [structs.replace(home, host="localhost")])
            await members.start(0)
            await members.until(
                lambda view: (
                    isinstance(it := view[0], Running)
                    or (isinstance(it, Stopped) and it.stop.damage)
                )
            )
            report = await members.peers.report(0)
            assert report and isinstance(report.status, Stopped)

    asyncio.run(story())


@known_bug("a power cut would look the same")
def test_so_does_one_that_has_kept_its_site_folder(tmp_path: Path) -> None:
    seen = []

    def has_decided(view) -> bool:
        seen.append(it := view[0])
        return isinstance(it, Running) or (isinstance(it, Stopped) and bool(it.stop.damage))

    async def story() -> None:
        async with running_members(tmp_path, count=1) as members:
            await members.write(1)
            await members.kill(0)
            home, kept = members.site, shutil.copytree(members.site.folder, tmp_path / "kept")
            issue_for(members, local_replicas(1, "localhost"))
            members.site = structs.replace(home, folder=kept)
            await members.start(0)
            await members.until(has_decided)
            with the_bug():
                assert isinstance(seen[-1], Stopped)

    asyncio.run(story())


def test_a_list_that_was_never_used_costs_no_disk(tmp_path: Path) -> None:
    site = create_site(tmp_path, Cluster.regular(1, 1), local_replicas(1))
    issue(structs.replace(site, replicas=tuple(local_replicas(1, "typo"))), [Identity.replica(0)])
    assert run(["issue", "replica", "0", "--same-disk", f"--site={site.folder}"]) == 0
    assert not any(read_stays(site).values())


def test_nor_does_a_renewal_in_a_folder_of_an_earlier_release(tmp_path: Path) -> None:
    site = create_site(tmp_path, Cluster.regular(1, 1), local_replicas(3))
    site.stays_file.unlink()
    issue(site, [Identity.replica(0)])
    assert list(read_stays(site).values()) == [""] * 3


def test_a_machine_that_left_under_an_earlier_release_is_known_to_have(tmp_path: Path) -> None:
    site = create_site(tmp_path, Cluster.regular(1, 1), local_replicas(1, "localhost"))
    site.stays_file.unlink()
    issue(structs.replace(site, replicas=tuple(local_replicas(1))), [Identity.replica(0)])
    assert all(read_stays(site).values())


def test_a_disk_that_never_left_is_used_once_its_replica_has_no_list_of_stays(
    tmp_path: Path,
) -> None:
    async def story() -> None:
        async with running_members(tmp_path, count=1) as members:
            home = members.site.replicas
            await members.write(1)
            await members.kill(0)
            issue_for(members, local_replicas(1, "localhost"))
            issue_for(members, home)
            await members.start(0)
            await members.until_saying(0, "left the site")
            await members.stop_replica(0)
            members.site.stays_file.unlink()
            await members.start(0)
            members.store = members.new_client()
            assert await members.written() == [1]

    asyncio.run(story())
