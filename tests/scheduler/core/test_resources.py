"""Jobs that ask for cores, memory or an image, and jobs that run out of memory."""

from typing import Any

import pytest

from hocket.model.api import PoolSettings, Problem
from hocket.model.messages import Exit, Status
from hocket.model.resources import Machine, ServerSize
from hocket.model.spec import JobSpec
from hocket.scheduler.core.servers.presence import desired
from hocket.scheduler.core.state import commands
from tests.scheduler.core.driver import Driver

OUT_OF_MEMORY = Exit("exited", 137, "RANK 8 ended by signal 9", out_of_memory_gib=64.0)


def spec(**fields: Any) -> JobSpec:
    return JobSpec(("train",), **fields)


def refusal(site: Driver, **fields: Any) -> str:
    result = site.do(commands.Submit("alice", "refused", spec(**fields)))
    assert isinstance(result, Problem) and result.code == "impossible"
    return result.message


def reserved(site: Driver, **fields: Any) -> int:
    return site.state.jobs[site.submit(spec(**fields))].request.accelerators


def declare(site: Driver, cores: int, memory_gib: float) -> None:
    site.do(
        commands.SetPool("default", PoolSettings(cores_per_server=cores, memory_gib=memory_gib))
    )


def restart_agent(site: Driver, server: int, machine: Machine) -> None:
    old = site.state.servers[server].incarnation
    site.do(commands.Reported(server, 0, Status(f"{old}.1", old, "host", 9000, machine=machine)))


@pytest.mark.parametrize(
    ("fields", "slots"),
    [
        ({}, 1),
        ({"cores": 7, "memory_gib": 64}, 1),
        ({"cores": 8}, 2),
        ({"memory_gib": 64.001}, 2),
        ({"cores": 15, "memory_gib": 320}, 5),
        ({"cores": 60}, 8),
        ({"accelerators": 4, "cores": 1, "memory_gib": 1}, 4),
        ({"accelerators": 16, "cores": 60, "memory_gib": 512}, 16),
    ],
)
def test_a_job_reserves_the_slots_that_cover_what_it_asks(
    site: Driver, fields: dict[str, float], slots: int
) -> None:
    declare(site, 60, 512)
    assert reserved(site, **fields) == slots


def test_a_job_that_no_server_could_hold_is_refused(site: Driver) -> None:
    assert "not known how much a server has" in refusal(site, cores=1)
    declare(site, 60, 512)
    assert refusal(site, cores=61) == "the job needs 61 cores and a server has 60 cores for jobs"
    assert "has 512G of memory" in refusal(site, accelerators=16, memory_gib=513)


def test_the_smallest_server_in_service_counts(site: Driver) -> None:
    restart_agent(site, 0, Machine(64, 800))
    assert reserved(site, memory_gib=200) == 2
    restart_agent(site, 1, Machine(64, 400))
    declare(site, 32, 1000)
    assert (reserved(site, memory_gib=200), reserved(site, cores=12)) == (4, 3)
    site.do(commands.Drain(1, "half of its memory is missing"))
    assert reserved(site, memory_gib=200) == 2


def test_a_queued_jobs_slots_are_counted_again_if_servers_shrink(site: Driver) -> None:
    restart_agent(site, 0, Machine(64, 800))
    job = site.submit(spec(memory_gib=200))
    restart_agent(site, 0, Machine(64, 400))
    site.place(job, 0, slots=(0, 1))
    assert (site.state_of(job), site.state.jobs[job].request.accelerators) == ("queued", 4)
    site.place(job, 0, slots=(0, 1, 2, 3))
    assert site.state_of(job) == "starting"


def test_a_queued_job_waits_for_the_repair_of_a_server_that_it_needs(site: Driver) -> None:
    for server in range(4):
        restart_agent(site, server, Machine(64, 800))
    job = site.submit(spec(accelerators=32, memory_gib=600))
    restart_agent(site, 0, Machine(64, 400))
    for _ in range(2):
        site.place(job, 0, 1, 2, 3)
    assert site.state_of(job) in ("queued", "held")
    restart_agent(site, 0, Machine(64, 800))
    site.place(job, 0, 1, 2, 3)
    assert site.state_of(job) == "starting"


def test_spare_slots_are_held_and_charged_but_their_accelerators_are_not_given(
    site: Driver,
) -> None:
    declare(site, 64, 512)
    job = site.submit(spec(memory_gib=150))
    site.place(job, 0, slots=(0,))
    site.do(commands.SetQuota("default", 2))
    site.place(job, 0, slots=(2, 3, 4))
    assert site.state_of(job) == "queued"
    site.do(commands.SetQuota("default", 3))
    site.place(job, 0, slots=(2, 3, 4))
    [launch] = desired(site.state, 0).launches
    assert (launch.accelerators, launch.size) == ((2,), ServerSize(8, 64, 512))
    assert site.busy_slots[0] == site.state.held_by["default"] == 3


def test_an_image_needs_a_runtime(site: Driver) -> None:
    assert "container_runtime" in refusal(site, image="toy")
    restart_agent(site, 0, Machine(container_runtime="podman"))
    site.submit(spec(image="toy"))


@pytest.mark.parametrize("peer_is_first", [False, True])
def test_lack_of_memory_is_the_reason_given_and_no_server_is_blamed(
    site: Driver, peer_is_first: bool
) -> None:
    job = site.run(spec(accelerators=16), 0, 1)
    ends = [(1, OUT_OF_MEMORY), (0, Exit("exited", 1, "RANK 0 exited with 1"))]
    for server, end in reversed(ends) if peer_is_first else ends:
        site.report(server, job, end)
    ended = site.state.jobs[job]
    assert (ended.state, ended.exit_code) == ("failed", 137)
    assert ended.reason == "it ran out of memory on server1, where it may use 64G (see --memory)"
    assert not any(server.failures for server in site.state.servers)


@pytest.mark.parametrize(("code", "state"), [(0, "succeeded"), (1, "failed")])
def test_a_step_that_ran_out_of_memory_matters_only_if_the_job_fails(
    site: Driver, code: int, state: str
) -> None:
    job = site.run(spec(accelerators=16, process_per="job"), 0, 1)
    site.report(0, job, Exit("exited", code))
    site.report(1, job, Exit("exited", 0, out_of_memory_gib=64.0))
    ended = site.state.jobs[job]
    assert (ended.state, ended.exit_code) == (state, code)
    assert ("out of memory on server1" in ended.reason) == bool(code)


@pytest.mark.parametrize("small", [Machine(64, 0.001), Machine(1, 800)])
@pytest.mark.parametrize("place", range(4))
def test_a_server_far_smaller_than_most_is_unready_and_does_not_shrink_its_pool(
    site: Driver, small: Machine, place: int
) -> None:
    for server in range(4):
        restart_agent(site, server, small if server == place else Machine(64, 800))
    assert (reserved(site, memory_gib=200), reserved(site, cores=16)) == (2, 2)
    assert [n for n, each in enumerate(site.state.servers) if each.state != "up"] == [place]
    declare(site, small.cores, small.memory_gib)
    assert site.state.servers[place].state == "up"


def test_a_pool_that_mixes_real_sizes_keeps_its_small_servers(site: Driver) -> None:
    for server, machine in enumerate([Machine(16, 120), *[Machine(256, 1900)] * 3]):
        restart_agent(site, server, machine)
    assert all(each.usable for each in site.state.servers)
    assert reserved(site, memory_gib=60) == 4


def test_a_server_that_claims_to_be_huge_makes_no_other_unready(site: Driver) -> None:
    restart_agent(site, 0, Machine(10**6, 1e9))
    for server in 1, 2, 3:
        restart_agent(site, server, Machine(64, 800))
        assert all(each.usable for each in site.state.servers)


def test_the_whole_server_s_lack_of_memory_is_not_blamed_on_the_job(site: Driver) -> None:
    job = site.run(spec(accelerators=8), 0)
    site.report(0, job, Exit("exited", 137, out_of_memory_gib=0.0))
    assert site.state.jobs[job].reason.startswith("server0 as a whole ran out of memory")
