"""A disk that is replaced while a lone etcd reads a copy on it."""

import asyncio

import pytest

from hocket.store.managed import seed


@pytest.mark.parametrize("has_the_folder", [False, True], ids=["empty disk", "old disk"])
def test_the_reading_fails_instead_of_waiting_for_ever(tmp_path, has_the_folder):
    scratch = tmp_path / "scratch"
    scratch.mkdir()

    async def read_after_a_swap(folder):
        assert await seed.read(folder, "key") == []
        scratch.rename(tmp_path / "former")
        if has_the_folder:
            folder.mkdir(parents=True)
        await seed.read(folder, "key")

    async def read():
        async with asyncio.timeout(120):
            await seed.with_lone_etcd(scratch, None, read_after_a_swap)

    with pytest.raises(FileNotFoundError):
        asyncio.run(read())


def test_the_reading_fails_if_only_the_socket_is_deleted(tmp_path, monkeypatch):
    async def read_without_the_socket(folder):
        assert await seed.read(folder, "key") == []
        (folder / "client:0").unlink()
        monkeypatch.setattr(seed, "LONE_START_S", 0.0)
        async with asyncio.timeout(2):
            await seed.read(folder, "key")

    with pytest.raises(FileNotFoundError):
        asyncio.run(seed.with_lone_etcd(tmp_path, None, read_without_the_socket))
