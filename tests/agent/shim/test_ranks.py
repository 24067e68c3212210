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
while None in (codes := [rank.poll() for rank in ranks]) and not any(codes): time.sleep(0.1)
end() if any(codes) else sys.exit()"""


def launched(start, folder, code, launcher=LAUNCHER, **options):
    (folder / "torchrun").write_text(launcher)
    saves = "time.sleep(int(late := os.environ['LATE_S'])); Path('saves', late).touch()"
    script = f"mkdir saves; {sys.executable} torchrun {train(f'{saves}; sys.exit({code})')}"
    return start(f"{script}; publish", trainers=2, **options)


def test_a_launcher_is_not_warned(start, tmp_path):
    (job := launched(start, tmp_path, 0, stoppable=False)).cancel()
    assert job.has("saves/2")


def test_ranks_may_leave_with_143_though_their_launcher_calls_that_a_failure(start, tmp_path):
    job = launched(start, tmp_path, 143)
    assert job.saves() and job.has("saves/2")


@pytest.mark.parametrize("code", [1, "143 if late == '0' else 1"])
def test_but_none_may_fail(start, tmp_path, code):
    assert launched(start, tmp_path, code).stop().save == "failed"


def test_nor_unseen_while_its_launcher_ends_the_others_by_the_signal(start, tmp_path):
    """The kernel collects the first at once, and the second is left for the shim to see."""
    launcher = """import os, signal, subprocess, sys, time
signal.signal(signal.SIGCHLD, signal.SIG_IGN)
ranks = [subprocess.Popen(sys.argv[1:], env=os.environ | {"LATE_S": it}) for it in "01"]
while os.path.exists(f"/proc/{ranks[0].pid}"): time.sleep(0.01)
signal.signal(signal.SIGCHLD, signal.SIG_DFL); open("go", "w")
os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOWAIT); time.sleep(1); sys.exit(1)"""
    waits = "os.system('until [ -e go ]; do sleep 0.01; done')"
    dies = f"({waits}, signal.signal(15, signal.SIG_DFL), signal.raise_signal(15))"
    job = launched(start, tmp_path, f"1 if late == '0' else {dies}", launcher)
    assert job.stop().save == "failed"
