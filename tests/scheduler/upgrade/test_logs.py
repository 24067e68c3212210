"""An earlier release's log is replayed by the packed release 0.4."""

import asyncio
import hashlib
import subprocess
import sys

import pytest

from hocket.scheduler.upgrade import old_release
from hocket.scheduler.upgrade.old_release import ReplayFailed, upgraded
from tests.scheduler.invariants import validate
from tests.scheduler.upgrade import recordings
from tests.scheduler.upgrade.views import views


@pytest.mark.parametrize("number", range(8))
def test_users_see_what_0_4_made_of_it(number):
    log = recordings.logs()[number]
    chunks = [log.snapshot[:999], log.snapshot[999:]] if log.snapshot else []
    validate(state := asyncio.run(upgraded(chunks, log.entries)))
    assert not [*recordings.differences(views(state, log.history), log.views)]


def test_the_packed_release_needs_nothing_of_today_s():
    program = f"""
import pkgutil, sys
sys.path.insert(0, {str(old_release.ARCHIVE)!r})
import hocket
for each in pkgutil.walk_packages(hocket.__path__, "hocket."):
    __import__(each.name)
print(*(it.__file__ for name, it in sys.modules.items() if name.startswith("hocket")))
"""
    files = subprocess.check_output([sys.executable, "-c", program], text=True).split()
    assert len(files) > 100 and all(it.startswith(str(old_release.ARCHIVE)) for it in files)
    digest = hashlib.sha256(old_release.ARCHIVE.read_bytes()).hexdigest()
    assert digest == old_release.ARCHIVE_SHA256


def test_an_entry_that_it_cannot_apply_is_named():
    with pytest.raises(ReplayFailed, match="entry 3 could not be applied"):
        asyncio.run(upgraded([], [*recordings.logs()[-2].entries[:2], b"\x07\x90"]))


def test_a_damaged_archive_is_not_run(tmp_path, monkeypatch):
    (damaged := tmp_path / "release.pyz").write_bytes(old_release.ARCHIVE.read_bytes()[1:])
    monkeypatch.setattr(old_release, "ARCHIVE", damaged)
    with pytest.raises(ReplayFailed, match="install Hocket again"):
        asyncio.run(upgraded([], []))
