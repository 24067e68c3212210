"""Ranks that save under a launcher, which kills them all once it is warned or one has failed."""

import sys

import pytest

from tests.agent.shim.ends import train

LAUNCHER = """import os, signal, subprocess, sys, time
def end(*_):
    for rank in ranks: rank.kill()
    sys.exit(1)
signal.signal(signal.SIGTERM, end)
ranks = [subprocess.Popen(sys.argv[1:], env=os.environ | {"LATE_S": it}) for it in "02"]
if "PATIENT" in os.environ: os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOWAIT), time.sleep(5)
while None in (codes := [rank.poll() for rank in ranks]) and not any(codes): time.sleep(0.1)
end() if any(codes) else sys.exit()"""


def launched(start, folder, code, **options):
    (folder / "torchrun").write_text(LAUNCHER)
    saves = "time.sleep(int(late := os.environ['LATE_S'])); Path('saves', late).touch()"
    script = f"mkdir saves; {sys.executable} torchrun {train(f'{saves}; sys.exit({code})')}"
    return start(f"{script}; publish", trainers=2, **options)


def test_a_launcher_is_not_warned(start, tmp_path):
    (job := launched(start, tmp_path, 0, stoppable=False)).cancel()
    assert job.has("saves/2")


def test_ranks_may_leave_with_143_though_their_launcher_calls_that_a_failure(start, tmp_path):
    """It is kept from collecting the first before the shim can look, however busy that is."""
    job = launched(start, tmp_path, 143, env={"PATIENT": "1"})
    assert job.saves() and job.has("saves/2")


@pytest.mark.parametrize("code", [1, "143 if late == '0' else 1"])
def test_but_none_may_fail(start, tmp_path, code):
    assert launched(start, tmp_path, code, env={"PATIENT": "1"}).stop().save == "failed"
