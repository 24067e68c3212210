"""An earlier release's log is replayed by the packed releases."""

import asyncio
import hashlib
import subprocess
import sys

import pytest

from hocket.scheduler.upgrade import old_release
from hocket.scheduler.upgrade.old_release import ReplayFailed, upgraded
from tests.scheduler.invariants import validate
from tests.scheduler.upgrade import recordings


@pytest.mark.parametrize("number", range(10))
def test_users_see_what_that_release_made_of_it(number):
    log = recordings.logs()[number]
    chunks = [log.snapshot[:999], log.snapshot[999:]] if log.snapshot else []
    validate(state := asyncio.run(upgraded(chunks, log.entries)))
    assert not recordings.changes(state, log)


@pytest.mark.parametrize("release", [old_release.RELEASE_0_4, old_release.RELEASE_0_5])
def test_the_packed_release_needs_nothing_of_today_s(release):
    program = f"""
import pkgutil, sys
sys.path.insert(0, {str(release.archive)!r})
import hocket
for each in pkgutil.walk_packages(hocket.__path__, "hocket."):
    __import__(each.name)
print(*(it.__file__ for name, it in sys.modules.items() if name.startswith("hocket")))
"""
    files = subprocess.check_output([sys.executable, "-c", program], text=True).split()
    assert len(files) > 100 and all(it.startswith(str(release.archive)) for it in files)
    digest = hashlib.sha256(release.archive.read_bytes()).hexdigest()
    assert digest == release.sha256


def test_an_entry_that_it_cannot_apply_is_named():
    with pytest.raises(ReplayFailed, match="entry 3 could not be applied"):
        asyncio.run(upgraded([], [*recordings.logs()[6].entries[:2], b"\x07\x90"]))


def test_a_damaged_archive_is_not_run(tmp_path, monkeypatch):
    release = old_release.RELEASE_0_5
    (damaged := tmp_path / "release.pyz").write_bytes(release.archive.read_bytes()[1:])
    monkeypatch.setattr(old_release, "RELEASE_0_5", release._replace(archive=damaged))
    with pytest.raises(ReplayFailed, match="install Hocket again"):
        asyncio.run(upgraded([], []))
