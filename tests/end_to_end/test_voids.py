"""Real replicas and a real store outlive a command that raises, also across a restart."""

import sys
from contextlib import suppress

import pytest

from hocket.client import JobSpec, OutcomeUnknown, Refused
from hocket.lab.lab import Lab, lab_cluster
from tests.end_to_end.terminal import Terminal
from tests.waiting import eventually

WITH_A_BUG = """
import runpy
from hocket.scheduler.core import machine
from hocket.scheduler.core.jobs import admission

def submit(state, command):
    answer = admission.submit(state, command)
    assert command.spec.name != "fatal", "planted"
    return answer

machine.HANDLERS[machine.commands.Submit] = submit
runpy.run_module("hocket", run_name="__main__")
"""


@pytest.mark.plants_a_bug
def test_jobs_go_on_after_a_void_and_so_do_a_restart_and_a_backup(tmp_path):
    hocket = Terminal(tmp_path)
    lab = Lab(lab_cluster(1, 1), hocket.site, policy="best-fit", loopback=True)
    for replica in lab.replicas:
        words = replica.command[replica.command.index("scheduler") :]
        replica.command[:] = [sys.executable, "-c", WITH_A_BUG, *words]

    with lab, lab.client(within_s=120.0) as client:
        before = client.submit(JobSpec(("true",), 1, hold=True)).job
        with pytest.raises(Refused, match="met a bug of Hocket's, and changed nothing"):
            client.submit(JobSpec(("true",), 1, name="fatal"))
        after = client.submit(JobSpec(("true",), 1)).job
        eventually(lambda: client.status(after).state == "succeeded")

        for replica in lab.replicas:
            replica.kill(children=True)
        lab.start()
        assert client.status(before).state == "held"
        assert int(after) == int(before) + 1 and client.status(after).state == "succeeded"
        assert len(client.cluster().voids) == 1
        hocket.run(f"store backup {tmp_path / 'backup'}")


DIES_OF_IT_ONCE = WITH_A_BUG.replace(
    "    assert command",
    """    if command.spec.name == "fatal" and not os.path.exists(mark := command.spec.command[0]):
        os.mkdir(mark)
        os.kill(os.getpid(), 9)
    assert command""",
).replace("import runpy", "import os, runpy")


@pytest.mark.plants_a_bug
def test_they_go_on_though_the_leader_is_killed_before_it_can_void(tmp_path):
    lab = Lab(lab_cluster(1, 1), tmp_path / "site", policy="best-fit", loopback=True, replicas=1)
    (replica,), mark = lab.replicas, tmp_path / "died"
    words = replica.command[replica.command.index("scheduler") :]
    replica.command[:] = [sys.executable, "-c", DIES_OF_IT_ONCE, *words]

    def has_died():
        with suppress(Refused, OutcomeUnknown):
            hasty.submit(JobSpec((str(mark),), 1, name="fatal"), "key")
        return mark.exists()

    with lab, lab.client(within_s=120.0) as client, lab.client(within_s=2.0) as hasty:
        before = client.submit(JobSpec(("true",), 1, hold=True)).job
        eventually(has_died)
        replica.kill(children=True)
        lab.start()
        assert int(client.submit(JobSpec(("true",), 1)).job) == int(before) + 1
        assert len(client.cluster().voids) == 1
