"""What a CPU job's shim does about its server's memory as the job ends."""

from unittest.mock import Mock

import pytest

from hocket.agent.shim import giving_way
from hocket.agent.shim.cgroups import Cgroup


def ended(folder, monkeypatch):
    monkeypatch.setattr(giving_way, "_free_shared_memory", free := Mock())
    limits = {"memory_gib": 1, "server_memory_gib": 8}
    watch = giving_way.GivingWay({"private_shm": True, "cgroup": folder / "own", "limits": limits})
    with watch:
        pass
    return watch, free


def test_its_shared_memory_does_not_wait_for_the_scheduler(tmp_path, monkeypatch):
    assert ended(tmp_path, monkeypatch)[1].called


@pytest.mark.parametrize(("training_gib", "was_crowded"), [(6, False), (8, True)])
def test_a_kill_on_a_full_server_is_not_its_own_fault(
    tmp_path, monkeypatch, training_gib, was_crowded
):
    """Under version 1, whose count of reaching the limit rises with page cache too."""
    monkeypatch.setattr(Cgroup, "twins", lambda it: {"memory": it})
    for name in "own", "hocket-training":
        (tmp_path / name).mkdir()
    (tmp_path / "own/memory.oom_control").write_text("oom_kill 1")
    (tmp_path / "hocket-training/memory.stat").write_text(f"total_rss {training_gib << 30}")
    assert ended(tmp_path, monkeypatch)[0].has_killed == was_crowded


@pytest.mark.parametrize(("neighbour_borrows", "is_killed"), [(True, False), (False, True)])
def test_one_in_the_margin_is_not_killed_for_a_borrower_s_memory(
    tmp_path, monkeypatch, neighbour_borrows, is_killed
):
    monkeypatch.setattr(Cgroup, "twins", lambda it: {"memory": it})
    monkeypatch.setattr(Cgroup, "kill", kill := Mock())
    monkeypatch.setattr(giving_way, "_free_shared_memory", Mock())
    borrowers = ["hocket-neighbour"] * neighbour_borrows
    monkeypatch.setattr(giving_way, "_goes_first", lambda task: task.folder.name in borrowers)
    for name, use in ("own", f"total_shmem {1 << 30}"), ("neighbour", f"total_rss {8 << 30}"):
        (tmp_path / f"hocket-{name}").mkdir()
        (tmp_path / f"hocket-{name}/memory.stat").write_text(use)
    own = tmp_path / "hocket-own"
    limits = {"memory_gib": 1, "server_memory_gib": 8, "in_margin": True}
    watch = giving_way.GivingWay({"private_shm": True, "cgroup": own, "limits": limits})
    monkeypatch.setattr(watch._is_over, "wait", Mock(side_effect=[False, True]))
    watch._watch(Cgroup(own))
    assert kill.called == is_killed
