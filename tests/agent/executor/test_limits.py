"""A job gets the cores, memory and devices of its slots, on this machine's real cgroups."""

import os
from collections.abc import Iterator
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any

import psutil
import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from hocket.agent.executor.limits import Limits, give_whole_share
from hocket.agent.executor.spare_cores import shared_out
from hocket.agent.shim.cgroups import Cgroup, own_cgroup
from hocket.model.errors import HocketError
from hocket.model.messages import Launch
from hocket.model.resources import SEATS, Limit, ServerSize
from hocket.site.config import Site
from tests.agent.launches import launch
from tests.agent.rig import AgentProcess, Scheduler, has_cgroups
from tests.agent.shared_server import devices_option, shared_server
from tests.waiting import eventually

CORES = sorted(os.sched_getaffinity(0))
HALF_A_GIB = ServerSize(2, 0, 0.5)


def hog(mib: int) -> str:
    """A command that holds so much memory for a moment."""
    return f"dd if=/dev/urandom of=/dev/null bs={mib}M count=1 iflag=fullblock 2>/dev/null"


def job(number: str, script: str, **changes: Any) -> Launch:
    return launch(number, script, **{"workdir": "/", "size": HALF_A_GIB, **changes})


@pytest.fixture
def server(site: Site, scheduler: Scheduler) -> Iterator[AgentProcess]:
    if not has_cgroups():
        pytest.skip("cgroups need root")
    with shared_server(site) as agent:
        agent.start(scheduler, devices_option(agent), single_user=False)
        yield agent


def need(scheduler: Scheduler, limit: Limit) -> None:
    if why := scheduler.machine.unenforced.get(limit):
        pytest.skip(why)


def test_neighbours_get_different_cores_and_cannot_take_more(
    server: AgentProcess, scheduler: Scheduler
) -> None:
    need(scheduler, "cores")
    script = f"taskset -pc 0-{CORES[-1]} $$ >/dev/null; echo $$; exec sleep 600"
    scheduler.desire(job("1", script), job("2", script, slots=(1,), cores=1))
    first, second = (
        set(psutil.Process(int(eventually(lambda n=number: scheduler.log(n)))).cpu_affinity())  # type: ignore[misc]
        for number in "12"
    )
    assert (len(first), len(second)) == (len(CORES) // 2, 1)
    assert not first & second


def cpu_job(number: str, script: str, **changes: Any) -> Launch:
    return job(number, script, accelerators=0, slots=(), seat=SEATS[int(number)], **changes)


def test_cpu_jobs_get_cores_of_their_own_and_are_moved_off_a_training_s(
    server: AgentProcess, scheduler: Scheduler
) -> None:
    need(scheduler, "cores")
    if len(CORES) < 4:
        pytest.skip("it needs four cores")

    def cores_of(number: str) -> set[int]:
        return os.sched_getaffinity(int(eventually(lambda: scheduler.log(number))))

    script = "echo $$; exec sleep 600"
    scheduler.desire(*(jobs := [cpu_job("1", script), cpu_job("2", script)]))
    assert len(before := cores_of("1") | cores_of("2")) == 2
    server.kill()
    server.start(scheduler, devices_option(server), single_user=False)
    scheduler.desire(*jobs, job("3", script))
    assert before & cores_of("3")
    assert len((cores_of("1") | cores_of("2")) - cores_of("3")) == 2
    scheduler.desire(large := cpu_job("4", script, cores=len(CORES)), job("3", script))
    eventually(lambda: cores_of("4") | cores_of("3") == {*CORES} != cores_of("4"))
    scheduler.desire(large)
    eventually(lambda: cores_of("4") == {*CORES})


def test_a_cpu_job_opens_no_gpu_gives_way_and_has_a_memory_limit(
    alone: AgentProcess, scheduler: Scheduler
) -> None:
    need(scheduler, "devices")
    need(scheduler, "memory")
    script = f"""cd {alone.data.with_name("dev")}; echo "[${{CUDA_VISIBLE_DEVICES-unset}}]"
        for file in gpu* /dev/urandom; do (: <$file) 2>&- && echo $file; done
        cat /proc/self/oom_score_adj; cut -d' ' -f41 /proc/self/stat; {hog(40)}"""
    scheduler.desire(replace(cpu_job("1", script, memory_gib=1 / 32), borrows=True))
    assert scheduler.exit_of("1").out_of_memory_gib == 1 / 32
    assert scheduler.log("1").split()[:4] == ["[]", "/dev/urandom", "1000", str(os.SCHED_IDLE)]


def test_a_job_is_killed_at_its_memory_limit_and_told_so(
    server: AgentProcess, scheduler: Scheduler
) -> None:
    need(scheduler, "memory")
    scheduler.desire(job("1", hog(300)), job("2", hog(100), slots=(1,)))
    assert (scheduler.exit_of("1").code, scheduler.exit_of("1").out_of_memory_gib) == (137, 0.25)
    assert scheduler.exit_of("2").is_success
    scheduler.desire(job("3", hog(300), slots=(0, 1), spare_slots=1))
    assert scheduler.exit_of("3").is_success
    scheduler.desire(
        job("4", f"{hog(100)} || exit 3", memory_gib=1 / 16), job("5", "kill -9 $$", slots=(1,))
    )
    assert (scheduler.exit_of("4").code, scheduler.exit_of("4").out_of_memory_gib) == (3, 1 / 16)
    assert (scheduler.exit_of("5").code, scheduler.exit_of("5").out_of_memory_gib) == (137, None)


def test_a_job_opens_only_its_own_devices(server: AgentProcess, scheduler: Scheduler) -> None:
    need(scheduler, "devices")
    script = f"""cd {server.data.with_name("dev")}; echo $CUDA_VISIBLE_DEVICES $HOCKET_SLOTS
        for file in gpu* /dev/full /dev/urandom; do (: <$file) 2>&- && echo $file; done; true"""
    size = ServerSize(4)
    scheduler.desire(
        job("1", script, size=size),
        job("2", script, size=size, slots=(2, 1), spare_slots=1),
    )
    assert scheduler.exit_of("1").is_success and scheduler.exit_of("2").is_success
    assert scheduler.log("1").split() == ["0", "0", "gpu0", "/dev/full", "/dev/urandom"]
    assert scheduler.log("2").split() == ["0", "2", "gpu2", "/dev/urandom"]
    scheduler.desire(job("3", script, size=size, slots=(3,)))
    eventually(lambda: "gpu3 of slot 3 is missing" in scheduler.status.problem)


@pytest.mark.parametrize("shim_dies", [False, True])
def test_limits_outlast_the_agent_and_no_cgroup_outlasts_the_job(
    server: AgentProcess, scheduler: Scheduler, shim_dies: bool
) -> None:
    need(scheduler, "memory")
    go = server.data.with_name("go")
    scheduler.desire(job("1", f"echo $PPID; until [ -e {go} ]; do sleep 0.01; done; {hog(300)}"))
    shim = psutil.Process(int(eventually(lambda: scheduler.log("1"))))
    [cgroup] = server.job_cgroups()
    folders = [each.folder for each in (cgroup, *cgroup.twins().values())]
    assert all(map(Path.exists, folders))
    server.kill()
    shim.kill() if shim_dies else go.touch()
    server.start(scheduler, single_user=False)
    assert scheduler.exit_of("1").out_of_memory_gib == (None if shim_dies else 0.25)
    assert not any(map(Path.exists, folders))
    assert "no GPU was found" in scheduler.machine.unenforced["devices"]


def test_an_agent_that_limits_nothing_says_so(agent: AgentProcess, scheduler: Scheduler) -> None:
    assert scheduler.machine.unenforced.keys() == {"cores", "memory", "devices"}


@given(st.data(), st.integers(1, 16), st.integers(16, 200), st.floats(8, 4000))
def test_jobs_that_fill_a_server_get_what_they_asked_and_together_no_more_than_it_has(
    data: st.DataObject, slots: int, cores: int, memory_gib: float
) -> None:
    size = ServerSize(slots, cores, memory_gib)
    limits = Limits(range(cores), memory_gib, {})
    free, taken, given_gib = data.draw(st.permutations(range(slots))), list[int](), 0.0
    while free:
        asks: dict[str, Any] = {
            "accelerators": data.draw(st.integers(1, len(free))),
            "cores": data.draw(st.none() | st.integers(1, cores)),
            "memory_gib": data.draw(st.none() | st.floats(1, memory_gib)),
        }
        if (needs := size.slots_for(launch(**asks).spec)) > len(free):
            with pytest.raises(HocketError, match="too few slots"):
                limits.of(launch(slots=tuple(free), size=size, **asks))
            needs, asks = 1, {}
        got = limits.of(launch(slots=tuple(free[:needs]), size=size, **asks))
        assert len(got["cores"]) == (asks.get("cores") or len(got["cores"]))
        assert asks.get("cores") or len(got["cores"]) >= cores // slots * needs
        assert got["memory_gib"] == (asks.get("memory_gib") or memory_gib * needs / slots * (7 / 8))
        free, taken, given_gib = free[needs:], taken + got["cores"], given_gib + got["memory_gib"]
    assert len(taken) == len(set(taken)) and given_gib <= memory_gib + 1e-3


@given(st.data(), st.sampled_from([1, 2, 4, 8]), st.integers(1, 3))
def test_cpu_jobs_get_no_core_that_a_training_holds(data, slots, eighth) -> None:
    size = ServerSize(slots, slots * 8 * eighth)
    limits, used, held, lent = Limits(range(size.cores), 0.0, {}), set(), set(), set()
    for slot in data.draw(st.sets(st.integers(0, slots - 1))):
        cores = data.draw(st.none() | st.integers(1, 8 * eighth))
        got = limits.of(launch(slots=(slot,), size=size, cores=cores))
        own, lent = got["cores"], lent | {*got["lent_cores"]}
        used, held = used | {*own}, held | {*own[: cores or 7 * eighth]}
    free = size.cores - len(held)
    had = data.draw(st.permutations(range(size.cores)))[: free // 2]
    old, new = shared_out(limits.cores, used, lent, [(len(had), had), (free - len(had), [])])
    assert sorted([*old, *new, *held]) == [*limits.cores]


@pytest.mark.parametrize("asked", [113, 120, 127, 128])
def test_cpu_jobs_in_the_margin_keep_their_cores_whatever_a_training_asks_for(asked) -> None:
    one, other = shared_out(range(128), range(asked), (), [(8, range(8)), (8, range(8, 16))])
    assert len({*one, *other}) == 16


@pytest.fixture
def alone(request, site, scheduler):
    """A server whose tasks have no other test's beside them, since a shim would count those too.

    Its machine has just half a GiB for them, or as many as the parameter says.
    """
    if not has_cgroups():
        pytest.skip("cgroups need root")
    (parent := own_cgroup() / f"alone-{os.getpid()}").mkdir()
    own = Path("/proc/self/cgroup").read_text().partition("0::")[2].split()[0]
    with shared_server(site) as agent:
        agent.job_cgroups = lambda: list(map(Cgroup, parent.glob("hocket-*")))
        option = f"--cgroup-parent={Path(own, parent.name)}"
        share = (getattr(request, "param", 0.5) + 0.01) * 2**30 / psutil.virtual_memory().total
        patch = f"from hocket.agent.executor import limits; limits.JOBS_SHARE_OF_MEMORY = {share}\n"
        agent.program = patch + agent.program
        agent.start = partial(
            agent.start, scheduler, devices_option(agent), option, single_user=False
        )
        agent.start()
        yield agent
    with suppress(OSError):
        parent.rmdir()


LOADS = "head -c 50M /dev/urandom >/dev/shm/batches; echo $PPID; exec sleep 600"
FILLS = "dd if=/dev/urandom bs=480M count=1 iflag=fullblock | (head -c1 | wc -c; sleep 600)"


def training(number, script, **changes):
    return job(number, script, slots=(0, 1), process_per="server", **changes)


@pytest.mark.parametrize(("restarts", "own_gib", "named_gib"), [(1, 0.4, 0.5), (0, 1 / 16, 0.5)])
def test_a_cpu_job_gives_up_its_shared_memory_before_a_training_lacks_it(
    alone, scheduler, restarts, own_gib, named_gib
):
    need(scheduler, "memory")
    scheduler.desire(
        loader := replace(cpu_job("1", LOADS, memory_gib=own_gib), borrows=bool(restarts))
    )
    shim = int(eventually(lambda: scheduler.log("1")))
    batches = Path(f"/proc/{shim}/root/dev/shm/batches")
    assert batches.exists()
    scheduler.desire(loader, training("2", FILLS, memory_gib=named_gib))
    assert scheduler.exit_of("1").out_of_memory_gib == 0
    eventually(lambda: not batches.exists())
    assert eventually(lambda: scheduler.log("2")) == "1\n"
    assert [task.job for task in scheduler.status.tasks if not task.exit] == ["2"]


@pytest.mark.parametrize("alone", [8], indirect=True)
@pytest.mark.parametrize("named_gib", [None, 0.5])
def test_a_training_and_a_cpu_job_both_keep_their_memory_if_the_machine_has_it(
    alone, scheduler, named_gib
):
    need(scheduler, "memory")
    scheduler.desire(loader := cpu_job("1", LOADS, memory_gib=1 / 16))
    eventually(lambda: scheduler.log("1"))
    scheduler.desire(loader, training("2", FILLS.replace("600", "3"), memory_gib=named_gib))
    assert scheduler.exit_of("2").is_success and scheduler.log("2") == "1\n"
    assert not scheduler.task("1").exit


def test_a_cgroup_around_the_tasks_bounds_the_machine_s_memory(tmp_path, monkeypatch):
    monkeypatch.setattr(Cgroup, "twins", lambda _: {})
    (jobs := tmp_path / "slice/jobs").mkdir(parents=True)
    for folder, most in (jobs, "max"), (jobs.parent, 3 << 30):
        (folder / "memory.max").write_text(f"{most}\n")
    assert Cgroup(jobs / "hocket-task").memory_around_gib() == 3


@given(st.floats(8, 4000), st.floats(0.5, 1.5), st.sampled_from([1, 2, 4, 8]))
def test_trainings_that_name_no_memory_leave_the_margin_and_no_more(real_gib, declared, slots):
    size, limits = ServerSize(8, 64, real_gib * declared), Limits(range(64), real_gib, {})
    own_gib = limits.of(launch(slots=tuple(range(slots)), size=size))["memory_gib"]
    offered_gib = min(size.memory_gib, real_gib)
    assert own_gib * 8 / slots == pytest.approx(min(offered_gib, real_gib - offered_gib / 8))


def test_a_job_s_processes_are_limited_by_its_part_of_the_machine():
    limits, size = Limits(range(64), 1000, {}, threads=4_000_000), ServerSize(8, 64, 1000)
    assert limits.of(launch(slots=(0, 1), size=size))["threads"] == 500_000
    assert limits.of(cpu_job("1", "true", memory_gib=0.1, size=size))["threads"] == 8192


def test_that_limit_is_on_its_cgroup(server, scheduler):
    scheduler.desire(job("1", "echo $$; exec sleep 600"))
    pid = int(eventually(lambda: scheduler.log("1")))
    [cgroup] = server.job_cgroups()
    holder = cgroup.twins().get("pids", cgroup)
    if holder is cgroup and "pids" not in cgroup.parent.read("cgroup.controllers"):
        pytest.skip("it needs the pids controller")
    assert pid in holder.pids()
    assert int(holder.read("pids.max")) == 8192


@pytest.mark.parametrize("alone", [8], indirect=True)
@pytest.mark.parametrize("slots", [[(0, 1)], [(0,), (1,)]])
def test_with_memory_to_spare_a_training_s_limit_is_its_whole_share_beside_a_cpu_job(
    alone, scheduler, slots
):
    need(scheduler, "memory")
    scheduler.desire(*(launches := [cpu_job("1", LOADS, memory_gib=1 / 16)]))
    eventually(lambda: scheduler.log("1"))
    [loader] = alone.job_cgroups()
    eventually(lambda: loader.memory_bytes()[1] >= 49 << 20)  # the kernel's counts lag
    for number, own in zip("23", slots, strict=False):
        launches.append(job(number, "echo; exec sleep 600", slots=own))
        scheduler.desire(*launches)
        eventually(partial(scheduler.log, number))
    limits_gib = sorted(it.memory_limit_gib() for it in alone.job_cgroups())
    assert limits_gib == [1 / 16, *(len(own) / 4 for own in slots)]


def test_a_training_whose_limit_0_4_lowered_gets_its_whole_share(alone, scheduler):
    need(scheduler, "memory")
    scheduler.desire(training("2", "echo; exec sleep 600", memory_gib=7 / 16))
    eventually(lambda: scheduler.log("2"))
    [cgroup] = alone.job_cgroups()
    give_whole_share(cgroup, {"memory_gib": 1 / 2, "lent_memory_gib": 1 / 16})
    assert cgroup.memory_limit_gib() == 1 / 2


def test_a_training_that_uses_the_margin_keeps_it_and_the_cpu_job_is_handed_back(alone, scheduler):
    need(scheduler, "memory")
    scheduler.desire(trains := training("2", FILLS, memory_gib=0.5))
    eventually(lambda: scheduler.log("2"))
    scheduler.desire(trains, cpu_job("1", LOADS, memory_gib=1 / 16))
    assert ((end := scheduler.exit_of("1")).cause, end.crowded) == ("unstarted", True)
    assert not scheduler.task("2").exit
