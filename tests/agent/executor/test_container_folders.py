from pathlib import Path
from typing import cast

import pytest

from hocket.agent.core.events import TaskId
from hocket.agent.executor.disk import AgentDisk
from hocket.agent.shim.orders import Orders
from tests.known_bugs import known_bug, the_bug

TASK = TaskId("24", 10)


@pytest.fixture
def disk(tmp_path: Path) -> AgentDisk:
    tmp_path.chmod(0o755)
    return AgentDisk(tmp_path / "data")


def test_nothing_is_removed_from_a_folder_that_only_has_that_name(disk: AgentDisk) -> None:
    (image := disk.folder.with_name("data-containers") / "24.10").mkdir(parents=True)
    disk.forget(TASK, 1)
    assert image.exists() and not disk.tasks_with_containers()
    assert disk.container_folder(TASK).is_relative_to(disk.folder)


def test_a_fresh_disk_that_is_mounted_there_is_used(
    disk: AgentDisk, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("hocket.agent.executor.disk.owner_of", lambda _: None)
    (disk.folder.with_name("data-containers") / "lost+found").mkdir(parents=True)
    orders = {"user": "ann", "key": "", "makes_workdir": False}
    orders |= {"container_folder": str(disk.container_folder(TASK))}
    files = {"record_file": disk.record_file(1), "stopwatch_file": disk.stopwatch_file(1)}
    disk.prepare(TASK, cast(Orders, orders | {name: str(file) for name, file in files.items()}))
    assert disk.tasks_with_containers() == [TASK]


@known_bug("no other place is safe")
def test_an_image_lies_outside_the_data_folder_though_others_may_replace_its_neighbours(
    disk: AgentDisk,
) -> None:
    disk.folder.parent.chmod(0o777)
    with the_bug():
        assert not disk.container_folder(TASK).is_relative_to(disk.folder)
