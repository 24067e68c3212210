"""Ranks that save under a launcher, which kills them all once it is warned or one has failed."""

import os
import platform
import re
import select
import subprocess
import sys
from unittest.mock import Mock

import pytest

from hocket.agent.shim import ranks
from hocket.agent.shim.family import Member
from hocket.agent.shim.process_tree import read_process
from tests.agent.shim.ends import train
from tests.known_bugs import known_bug, the_bug
from tests.waiting import eventually

LAUNCHER = """import os, signal, subprocess, sys, time
def end(*_):
    for rank in ranks: rank.kill()
    sys.exit(1)
signal.signal(signal.SIGTERM, end)
ranks = [subprocess.Popen(sys.argv[1:], env=os.environ | {"LATE_S": it}) for it in "02"]
if "PATIENT" in os.environ: os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOWAIT), time.sleep(5)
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
    """It is kept from collecting the first before the shim can look, however busy that is."""
    job = launched(start, tmp_path, 143, env={"PATIENT": "1"})
    assert job.saves() and job.has("saves/2")


@pytest.mark.parametrize("code", [1, "143 if late == '0' else 1"])
def test_but_none_may_fail(start, tmp_path, code):
    assert launched(start, tmp_path, code, env={"PATIENT": "1"}).stop().save == "failed"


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


def codes_of_a_collected_rank(monkeypatch):
    """The test is the launcher, and collects the rank just before the watcher wakes."""
    with subprocess.Popen(["sh", "-c", "read _; exit 143"], stdin=subprocess.PIPE) as rank:
        poll = select.poll()
        late = Mock(wraps=poll, poll=lambda: rank.communicate() and poll.poll())
        monkeypatch.setattr(ranks, "select", Mock(poll=lambda: late, POLLIN=select.POLLIN))
        watched = ranks.Ranks(Mock(), [Member(read_process(rank.pid), None)], bool)
        eventually(watched.have_left.is_set)
    assert (rank.returncode, len(watched.codes)) == (143, 1)
    return watched.codes


def test_a_rank_s_143_is_seen_even_if_its_launcher_collects_it_first(monkeypatch):
    codes = codes_of_a_collected_rank(monkeypatch)
    kernel = tuple(map(int, re.findall(r"\d+", platform.release())[:2]))
    assert codes == [143] or (kernel < (6, 15) and codes == [None])


def test_a_death_by_the_signal_after_that_may_be_the_launcher_s_doing(monkeypatch):
    monkeypatch.setattr(ranks.linux, "pidfd_open", lambda _: os.open(os.devnull, os.O_RDONLY))
    monkeypatch.setattr(ranks.linux, "pidfd_exit_code", Mock(side_effect=[143, -15]))
    collected = Mock(process=Mock(now=lambda: None))
    watched = ranks.Ranks(Mock(), [collected, collected], bool)
    eventually(watched.have_left.is_set)
    assert watched.codes == [143, None]


@known_bug("such a kernel keeps no code of a process that has been collected")
def test_before_linux_6_15_too_a_rank_s_143_is_seen_if_it_is_collected_first(monkeypatch):
    monkeypatch.setattr(ranks.linux, "pidfd_exit_code", lambda _: None)
    codes = codes_of_a_collected_rank(monkeypatch)
    with the_bug():
        assert codes == [143]
