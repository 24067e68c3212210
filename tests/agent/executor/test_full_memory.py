"""A training and a CPU job on a machine that really runs out: a memory cgroup around the agent."""

import os
from contextlib import suppress
from pathlib import Path

import pytest
from msgspec.structs import replace

from hocket.agent.shim.cgroups import Cgroup, own_cgroup
from hocket.model.resources import ServerSize
from tests.agent.executor.test_limits import cpu_job, hog, need, training
from tests.agent.rig import has_cgroups
from tests.agent.shared_server import devices_option, shared_server
from tests.waiting import eventually

pytestmark = pytest.mark.slow

MACHINE_MIB = 3072 / 0.95  # for jobs and shims
SIZE = ServerSize(2, 0, 3.0)
HOLDS = "dd if=/dev/urandom bs={}M count=1 iflag=fullblock | (head -c1 | wc -c; sleep {})"
TAKES = {
    "heap": HOLDS.format(340, 600),
    "shm": "fallocate -l 340M /dev/shm/batches; echo; sleep 600",
}


@pytest.fixture
def machine(site, scheduler):
    if not has_cgroups():
        pytest.skip("cgroups need root")
    parent = Cgroup(own_cgroup() / f"machine-{os.getpid()}")
    if not (memory := parent.twins().get("memory")):
        pytest.skip("it needs the memory controller of cgroups version 1")
    parent.create()
    memory.create()
    own = Path("/proc/self/cgroup").read_text().partition("0::")[2].split()[0]
    with shared_server(site) as agent:
        joins = f'echo $$ >{memory.folder}/cgroup.procs; exec "$@"'
        agent.prefix = ["sh", "-ec", joins, "sh", *agent.prefix]
        option = f"--cgroup-parent={Path(own, parent.folder.name)}"
        agent.start(scheduler, devices_option(agent), option, single_user=False)
        need(scheduler, "memory")
        system_bytes = int(memory.read("memory.usage_in_bytes"))
        for name in "memory.limit_in_bytes", "memory.memsw.limit_in_bytes":
            with suppress(FileNotFoundError):
                memory.write(name, str(system_bytes + int(MACHINE_MIB * 2**20)))
        yield agent
        scheduler.desire()
        eventually(lambda: all(task.exit for task in scheduler.status.tasks))
    for task in memory.folder.glob("hocket-*"):
        with suppress(OSError):
            task.rmdir()
    parent.remove()


def assert_unharmed(scheduler, holders):
    end = scheduler.exit_of("2")
    assert (end.is_success, end.out_of_memory_gib) == (True, None)
    assert scheduler.log("2") == "1\n" * holders


@pytest.mark.parametrize("borrows", [False, True])
@pytest.mark.parametrize("kind", TAKES)
def test_a_training_that_asks_for_all_fills_it_and_the_cpu_job_gives_way(
    machine, scheduler, kind, borrows
):
    loader = replace(cpu_job("1", TAKES[kind], memory_gib=3 / 8, size=SIZE), borrows=borrows)
    scheduler.desire(loader)
    eventually(lambda: scheduler.log("1"))
    scheduler.desire(loader, training("2", HOLDS.format(3000, 1), size=SIZE, memory_gib=3))
    assert_unharmed(scheduler, holders=1)


@pytest.mark.parametrize("kind", TAKES)
@pytest.mark.parametrize(("training_mib", "fits"), [(2600, True), (3000, False)])
def test_a_cpu_job_outlives_a_training_that_names_no_memory(
    machine, scheduler, kind, training_mib, fits
):
    scheduler.desire(loader := cpu_job("1", TAKES[kind], memory_gib=3 / 8, size=SIZE))
    eventually(lambda: scheduler.log("1"))
    scheduler.desire(loader, training("2", f"exec {hog(training_mib)}", size=SIZE))
    end = scheduler.exit_of("2")
    assert end.is_success if fits else 3 * 7 / 8 <= end.out_of_memory_gib < 3
    assert not scheduler.task("1").exit


def test_nor_does_it_die_if_both_grow_at_once(machine, scheduler):
    go = machine.data.with_name("go")
    script = f"echo; until [ -e {go} ]; do sleep 0.01; done; {TAKES['shm']}"
    loader = cpu_job("1", script, memory_gib=3 / 8, size=SIZE)
    scheduler.desire(loader)
    eventually(lambda: scheduler.log("1"))
    grows = f"{HOLDS.format(2800, 600)} & until [ -e {go} ]; do sleep 0.01; done; sleep 0.1"
    scheduler.desire(
        loader, training("2", f"{grows}; {HOLDS.format(230, 2)}", size=SIZE, memory_gib=3)
    )
    eventually(lambda: scheduler.log("2"))
    go.touch()
    assert_unharmed(scheduler, holders=2)
