"""A replica's memo outlasts its process, and is never another's."""

import os
import signal

import pytest

from hocket.scheduler.replication import memo
from hocket.scheduler.replication.memo import kept_memo


@pytest.fixture
def folder(tmp_path, monkeypatch):
    monkeypatch.setattr(memo, "FOLDER", tmp_path)
    (data := tmp_path / "data").mkdir()
    return data


def name_of(folder, credentials=b"key"):
    with kept_memo(folder, credentials) as it:
        return it.name


def test_the_next_process_knows_what_a_killed_one_applied(folder):
    name = name_of(folder)
    if not (child := os.fork()):
        try:
            with kept_memo(folder, b"key") as it:
                it.note_applied(3, 70)
                it.note_applied(2, 90)  # as in a replay
                os.kill(os.getpid(), signal.SIGKILL)
        finally:
            os._exit(1)
    os.waitpid(child, 0)
    with kept_memo(folder, b"key") as it:
        asked = [(2, 99), (3, 70), (3, 71), (4, 1)]
        assert [it.may_have_applied(*each) for each in asked] == [True, True, False, False]
        assert it.name == name


def test_it_is_not_shared_with_a_live_process_or_another_site(folder):
    with kept_memo(folder, b"key") as first:
        assert name_of(folder) != first.name
    assert name_of(folder) == first.name != name_of(folder, b"another site's")


def test_a_lost_or_cut_one_proves_nothing_of_earlier_processes(folder):
    name = name_of(folder)
    (path,) = folder.parent.glob("hocket.*")
    os.truncate(path, 20)
    assert name != (name := name_of(folder))
    path.unlink()
    assert name != name_of(folder)


def test_a_link_in_its_place_is_not_followed(folder):
    name_of(folder)
    (path,) = folder.parent.glob("hocket.*")
    path.unlink()
    (other := folder / "other").write_text("precious")
    path.symlink_to(other)
    assert name_of(folder) != name_of(folder) and other.read_text() == "precious"


def test_that_of_a_deleted_replica_is_removed(folder):
    (gone := folder / "gone").mkdir()
    name_of(gone)
    gone.rmdir()
    name_of(folder)
    assert len(list(folder.parent.glob("hocket.*"))) == 1


def test_but_not_that_of_one_which_has_just_had_its_first_start(folder):
    name = name_of(folder / "new")
    name_of(folder)
    assert name_of(folder / "new") == name
