"""A task's end is a synced record of its own, which nothing else pushes out or overwrites."""

import errno
import os
import time
from pathlib import Path

import pytest
from msgspec.structs import replace

from hocket.agent.core import kept_ends
from hocket.agent.core.events import EndsRead, KeptEnd, TaskId
from hocket.agent.core.state import AgentState
from hocket.agent.executor import disk as disk_module
from hocket.agent.executor import end_records
from hocket.agent.executor.disk import AgentDisk
from hocket.agent.executor.shims import format_record
from hocket.model.messages import ENDS_KEPT_S
from tests.agent.core.test_state import DONE, ONE, desired, feed

END = KeptEnd(ONE, DONE, None, b"ticket", (3, 4), b"submission", unconfirmed=True)


@pytest.fixture
def disk(tmp_path):
    (disk := AgentDisk(tmp_path / "data")).create()
    disk.record_file(7).write_bytes(format_record({"job": ONE.job, "attempt": ONE.attempt}))
    return disk


def test_it_is_durable_before_the_task_s_record_goes(disk, monkeypatch):
    synced = []
    monkeypatch.setattr(os, "fsync", lambda it: synced.append(os.fstat(it).st_ino))
    disk.keep_end(END)
    [file] = (disk.folder / "ends").iterdir()
    assert synced == [file.stat().st_ino, file.parent.stat().st_ino]
    assert disk.kept_ends() == [END]


def test_a_record_that_a_power_cut_brings_back_without_its_exit_has_the_kept_one(disk):
    assert [end for *_, end in disk.records()] == [None]
    disk.keep_end(END)
    assert [end for *_, end in disk.records()] == [DONE]


def test_on_a_full_disk_the_record_stays_until_the_end_can_be_written(disk, monkeypatch):
    def fail(*_):
        raise OSError(errno.ENOSPC, "no space")

    with monkeypatch.context() as full:
        full.setattr(Path, "write_bytes", fail)
        disk.keep_end(END)
        disk.forget(ONE, 7)
        disk.prune_logs(())
    assert disk.record_file(7).exists()
    disk.prune_logs(())
    assert disk.kept_ends() == [END] and not disk.record_file(7).exists()


def test_it_outlasts_its_log_even_if_an_earlier_release_kept_it_there(disk, monkeypatch):
    monkeypatch.setattr(disk_module, "KEPT_LOGS", 0)
    earlier = replace(END, task=TaskId("2", 1))
    for end in END, earlier:
        disk.log_folder(end.task).mkdir()
    end_records.write(disk.log_folder(earlier.task) / "success", earlier)
    disk.keep_end(END)
    disk.prune_logs(())
    assert not disk.logged_tasks() and set(disk.kept_ends()) == {earlier, END}


@pytest.mark.parametrize(
    ("age_s", "most", "kept"), [(ENDS_KEPT_S - 100, 9, 5), (ENDS_KEPT_S + 100, 9, 2), (100, 3, 3)]
)
def test_it_is_kept_for_the_stated_time_while_there_is_room(disk, monkeypatch, age_s, most, kept):
    for module in kept_ends, end_records:
        monkeypatch.setattr(module, "LEAST_KEPT", 2)
    monkeypatch.setattr(kept_ends, "MOST_KEPT", most)
    ends = [replace(END, task=TaskId(str(job), 1)) for job in range(5)]
    for number, end in enumerate(ends):
        disk.keep_end(end)
        os.utime(disk.folder / f"ends/{number}.1", (time.time() - age_s + number,) * 2)
    disk.prune_logs(())
    assert disk.kept_ends() == ends[-kept:]


def test_thousands_are_told_each_once():
    (kept := kept_ends.KeptEnds()).keep(
        ends := [replace(END, task=TaskId(str(n), 1), floor=(1, n)) for n in range(5000)]
    )
    told, since = [], (1, 10, "", 0)
    while since:
        some, _, since = kept.page(since, 0, (), {})
        told += some
    assert told == ends[10:]


def test_after_a_restore_an_agent_does_not_register_until_it_has_read_them():
    state = AgentState("boot", "here", 29_500)
    state.kept_ends.are_unread = True
    *_, status = feed(state, replace(desired(2, to="void"), since=(0, 0, "", 0)))
    assert status.incomplete
    [status] = feed(state, EndsRead([END]))
    assert not status.incomplete and [(it.exit, it.unconfirmed) for it in status.ended] == [
        (DONE, True)
    ]
