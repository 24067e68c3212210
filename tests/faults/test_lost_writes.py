"""Power cuts on disks that lose whatever was not synced."""

import subprocess
import sys
from pathlib import Path

import pytest

from tests.faults.campaign import Campaign, launch
from tests.faults.checkers import judge
from tests.faults.disks import why_no_lossy_disks
from tests.faults.history import read_history

POWER_CUT = """
import os, sys
from pathlib import Path
from tests.faults.disks import LossyDisk

folder = Path(sys.argv[1])
disk = LossyDisk(folder)
(folder / "synced").write_text("kept")
os.fsync(os.open(folder / "synced", os.O_RDONLY))
(folder / "unsynced").write_text("lost")
disk.lose_power()
disk.regain_power()
print(*(file.read_text() for file in folder.glob("*synced")))
"""


@pytest.fixture(autouse=True)
def lossy_disks() -> None:
    if why := why_no_lossy_disks():
        pytest.skip(why)


def test_the_disk_loses_what_was_not_synced(tmp_path: Path) -> None:
    def survivors(name: str) -> list[str]:
        (tmp_path / name).mkdir()
        command = ["unshare", "--mount", sys.executable, "-c", POWER_CUT, f"{tmp_path}/{name}/data"]
        return subprocess.check_output(command, cwd=Path(__file__).parents[2], text=True).split()

    # Anything else on the machine may sync all disks in between, so one loss in three will do.
    cuts = [survivors(name) for name in "abc"]
    assert all("kept" in cut for cut in cuts)
    assert ["kept"] in cuts


@pytest.mark.slow
def test_no_acknowledged_job_is_lost_with_the_unsynced_writes(tmp_path: Path) -> None:
    schedules = ["lost-writes", "vouch-blackout"]
    campaign = Campaign(schedules, seed=0, servers=10, jobs_per_s=3.0, gangs=1, loses_writes=True)
    with launch(campaign, tmp_path / "run") as run:
        try:
            assert run.wait() == 0, (tmp_path / "run" / "log").read_text()
        finally:
            run.kill()
    history = read_history(tmp_path / "run" / "records")
    assert judge(history) == []
    assert {episode.name for episode in history.episodes if not episode.missed} == set(schedules)
