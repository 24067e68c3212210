"""A node joins only alone, and only with a landlord that is sound for the whole site."""

import fcntl
import os
import shlex
import subprocess
import sys
import sysconfig
from pathlib import Path
from unittest.mock import patch

import psutil
import pytest

from hocket.guest import joining
from hocket.guest.allocation import Allocation, survey
from hocket.guest.records import Records
from hocket.model.errors import HocketError
from hocket.store.programs import find_programs
from tests.waiting import DEADLINE_S, eventually

SOUND = "sh -c '[ $0 = gone ] && echo ended || echo running'"


def join(records, allocation, command):
    """As `hocket up` does. Returns whether the node began to serve."""
    with patch.object(joining, "keep", return_value=False) as keep:
        own = Allocation(allocation, "n2", is_named=True)
        try:
            joining.join(records, own, command, [], print)
        except HocketError:
            assert not keep.called
            raise
    return keep.called


@pytest.fixture
def records(tmp_path):
    (records := Records(tmp_path / "site")).open()
    records.set_landlord(SOUND)
    for name in "live", "gone":
        records.put_node(name, survey("n1", {"CUDA_VISIBLE_DEVICES": ""}))
    return records


@pytest.mark.parametrize(
    ("command", "complaint"),
    [
        ("sh -c 'echo ended'", "this allocation, own, has ended"),
        ("sh -c '[ $0 = own ] && echo running || echo ended'", "alone says that live has ended"),
        ("sh -c '[ $0 = own ] && echo running'", "not known whether live has ended"),
        ("/no/such/command", "is refused"),
    ],
)
def test_a_refused_landlord_is_not_kept(records, command, complaint):
    with pytest.raises(HocketError, match=complaint):
        join(records, "own", command)
    assert records.landlord() == shlex.split(SOUND)


def test_a_sound_landlord_is_kept_by_a_path_that_other_nodes_can_use(records, monkeypatch):
    monkeypatch.chdir("/bin")
    assert join(records, "own", f"./{SOUND}")
    assert records.landlord() == [str(Path.cwd() / "sh"), *shlex.split(SOUND)[1:]]


def test_only_the_word_ended_of_the_sites_landlord_keeps_a_node_out(records):
    with pytest.raises(HocketError, match="has ended"):
        join(records, "gone", None)
    assert join(records, "own", None)
    records.set_landlord("false")
    assert join(records, "own", None) and join(records, "own", "false")


def test_a_nodes_spare_task_leaves_only_with_its_keeper(records):
    step = {"SLURM_JOB_ID": "9", "SLURM_STEP_ID": "0", "SLURM_STEP_NUM_NODES": "1"}
    step |= {"SLURMD_NODENAME": "n1", "SLURM_NODEID": "0", "SLURM_LOCALID": "1"}
    line = [sys.executable, "-m", "hocket", "up", f"--site={records.site_folder}"]
    with records.lock_of("slurm-9.0", "n1").open("a") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        spare = psutil.Popen(line, env={"PATH": os.defpath} | step)
        waits = f"-> FLOCK  ADVISORY  WRITE {spare.pid} "
        eventually(lambda: spare.poll() is not None or waits in Path("/proc/locks").read_text())
        assert spare.poll() is None
    assert spare.wait(DEADLINE_S) == 0
    assert records.nodes("slurm-9.0") == []


@pytest.mark.slow
@pytest.mark.skipif(os.geteuid() != 0, reason="a machine of its own needs root")
def test_a_named_machine_has_one_agent_which_leaves_last_and_may_come_back(tmp_path):
    apart = "--net", "--uts", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"
    path = f"{sysconfig.get_path('scripts')}:{find_programs().etcd.parent}:{os.environ['PATH']}"
    script = Path(__file__).with_name("named_machine.sh")
    subprocess.run(
        ["unshare", *apart, "bash", script], cwd=tmp_path, env={"PATH": path}, check=True
    )
