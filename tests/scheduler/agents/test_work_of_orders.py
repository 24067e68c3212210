"""What a server costs a replica's thread and the wires is the same however large its job or set."""

import asyncio
import zlib
from unittest.mock import patch

import pytest

from hocket.model.plan import Placement, Plan
from hocket.model.planning import Start
from hocket.model.spec import JobSpec
from hocket.scheduler.agents import reporter
from hocket.scheduler.agents.fan_out import SERVERS_A_TURN, WORK_A_TURN
from hocket.scheduler.core.servers.presence import desired
from hocket.scheduler.core.state import commands
from hocket.scheduler.timeouts import RUSH_SAT_OUT_S
from tests.scheduler.agents.relayed_site import WHOLE, Site
from tests.scheduler.growth.work import work_of

WIDTH = 8  # of a part


def in_a_loop(story):
    return lambda: asyncio.run(story())


async def running_set(count):
    site = await Site(count * WIDTH).boot()
    jobs = site.submit_a_set(count, WIDTH)
    site.sent.clear()
    site.do(site.decision(jobs, WIDTH))
    await site.settle()
    assert {site.state.jobs[job].state for job in jobs} == {"running"}
    return site, jobs


def orders_heard(site):
    return sum(host.heard for host in site.hosts)


def place(site, job, servers, slots=WHOLE):
    start = Start(job, Placement(tuple(servers), slots), Plan(), None)
    return commands.Decided(site.state.ledger.generation, start)


@in_a_loop
async def test_a_server_of_a_set_costs_the_same_with_ten_times_the_parts():
    async def costs(count):
        site, _ = await running_set(count)
        numbers = range(len(site.hosts))
        site.do()
        lines = work_of(lambda: [desired(site.state, number) for number in numbers])
        for host in site.hosts:
            assert [part.index for part in host.agent.launches[0].parts] == [*range(count)]
        return lines / len(numbers), site.sent["bytes to relays"] / len(numbers)

    for few, many in zip(await costs(12), await costs(120), strict=True):
        assert many < 1.1 * few


@in_a_loop
async def test_parts_on_standby_are_not_told_as_each_of_the_others_gets_its_place():
    site = await Site(16 * WIDTH).boot()
    lent = [site.submit(JobSpec(("train",), 8, borrow=True)) for _ in range(16)]
    site.do(*(place(site, job, [n * WIDTH]) for n, job in enumerate(lent)))
    await site.settle()
    site.do(site.decision(jobs := site.submit_a_set(16, WIDTH), WIDTH))
    await site.settle()
    before = site.hosts[1].heard
    for host in site.hosts[::WIDTH]:
        host.let_go()
        await site.settle()
    assert {site.state.jobs[job].state for job in jobs} == {"running"}
    assert site.hosts[1].heard - before == 3, "stand by, begin, and all have begun"


def lists_of(hosts):
    return {tuple(part.index for part in host.agent.launches[0].parts) for host in hosts}


@pytest.mark.parametrize("count", [16, 64])
@pytest.mark.parametrize("in_a_rush", [False, True])
def test_a_set_hears_of_a_parts_end_with_no_pause(count, in_a_rush):
    async def story():
        site, jobs = await running_set(count)
        site.rush.is_on = in_a_rush
        site.do(commands.Cancel(jobs[0], "alice"))
        await site.settle()
        for host in site.hosts[:WIDTH]:
            host.let_go()
        began_s = site.now_s
        await site.settle(step_s=0.001)
        assert site.now_s - began_s < 0.1
        assert lists_of(site.hosts[WIDTH:]) == {tuple(range(1, count))}

    asyncio.run(story())


@in_a_loop
async def test_parts_that_end_faster_than_their_set_can_be_told_share_its_passes():
    site, jobs = await running_set(128)
    site.do(*(commands.Cancel(job, "alice") for job in jobs[:20]))
    await site.settle()
    before = orders_heard(site)
    for first in range(0, 20 * WIDTH, WIDTH):
        for host in site.hosts[first : first + WIDTH]:
            host.let_go()
        await site.take_a_turn()
    await site.settle()
    assert lists_of(site.hosts[20 * WIDTH :]) == {tuple(range(20, 128))}
    assert orders_heard(site) - before < 20 * (SERVERS_A_TURN + WORK_A_TURN) + len(site.hosts)


@in_a_loop
async def test_a_large_set_that_ends_in_a_rush_hears_of_many_parts_ends_in_one_pass():
    site, jobs = await running_set(64)
    site.do(*(commands.Cancel(job, "alice") for job in jobs))
    await site.settle()
    site.rush.is_on, before = True, orders_heard(site)
    for first in range(0, 10 * WIDTH, WIDTH):
        for host in site.hosts[first : first + WIDTH]:
            host.let_go()
        await site.settle(step_s=0.001)
    site.rush.is_on = False
    site.sessions.sweep()
    await site.settle()
    assert orders_heard(site) - before < 2 * len(site.hosts)
    assert lists_of(site.hosts[10 * WIDTH :]) == {tuple(range(10, 64))}


@in_a_loop
async def test_lists_are_packed_once_for_each_of_many_wide_jobs_whose_servers_alternate():
    count, width = 80, 33
    site = await Site(count * width).boot()
    jobs = [site.submit(JobSpec(("train",), 8 * width)) for _ in range(count)]
    with patch.object(zlib, "compress", wraps=zlib.compress) as compress:
        site.do(*(place(site, it, range(n, count * width, count)) for n, it in enumerate(jobs)))
        await site.settle()
    assert len(site.state.by_state["running"]) == count
    assert compress.call_count == 2 * count, "its peers, and its ticket's servers"


@in_a_loop
async def test_a_wide_jobs_bulky_spec_is_not_encoded_for_each_server():
    async def encodings(servers):
        site = await Site(servers).boot()
        job = site.submit(JobSpec(("train",), 8 * servers, env={"LONG": "x" * 5000}))
        with patch.object(zlib, "crc32", wraps=zlib.crc32) as checksum:
            site.do(site.decision([job], servers))
            await site.settle()
        assert site.hosts[-1].agent.launches[0].spec.env == {"LONG": "x" * 5000}
        return checksum.call_count

    assert await encodings(320) == await encodings(32)


@in_a_loop
@patch.object(reporter, "STEPS_AT_ONCE", 16)
async def test_a_tasks_start_alone_makes_no_orders():
    site = await Site(64).boot()
    job = site.submit(JobSpec(("train",), 8 * 64))
    with patch("hocket.scheduler.agents.sessions.desired", wraps=desired) as made:
        site.do(site.decision([job], 64))
        await site.settle()
    assert site.state.jobs[job].state == "running" and site.applied["Progressed"] > 4
    assert made.call_count == 3 * 64, "stand by, begin, and all have begun"


async def ended_in_a_rush():
    site = await Site(64).boot()
    job = site.submit(JobSpec(("train",), 8 * 64))
    site.do(site.decision([job], 64))
    await site.settle()
    site.rush.is_on = True
    site.do(commands.Cancel(job, "alice"))
    await site.settle()
    site.sessions.sweep()
    before = orders_heard(site)
    await site.let_go()
    site.sessions.sweep()
    await site.settle()
    assert site.state.jobs[job].is_finished and orders_heard(site) == before
    return site, before


@in_a_loop
async def test_in_a_rush_a_server_forgets_an_ended_task_with_its_next_launch():
    site, before = await ended_in_a_rush()
    site.do(site.decision([job := site.submit(JobSpec(("train",), 8 * 64))], 64))
    await site.settle()
    site.rush.is_on = False
    site.sessions.sweep()
    await site.settle()
    assert site.state.jobs[job].state == "running" and orders_heard(site) == before + 3 * 64


@pytest.mark.parametrize("goes_on", [False, True])
def test_or_else_once_the_rush_is_over_or_has_lasted_too_long(goes_on):
    async def story():
        site, _ = await ended_in_a_rush()
        site.rush.is_on = goes_on
        site.now_s += RUSH_SAT_OUT_S * goes_on
        site.sessions.sweep()
        await site.settle()
        assert not any(host.agent.launches for host in site.hosts)

    asyncio.run(story())


@in_a_loop
async def test_a_turn_makes_only_so_many_launches_however_many_each_server_has():
    site = await Site(256).boot()
    for slot in WHOLE:
        jobs = [site.submit(JobSpec(("train",), 1)) for _ in site.hosts]
        site.do(*(place(site, job, [n], (slot,)) for n, job in enumerate(jobs)))
    await site.settle()
    with patch("hocket.scheduler.agents.sessions.desired", wraps=desired) as made:
        site.sessions.changed(None)
        while made.call_count:
            assert made.call_count * len(WHOLE) <= WORK_A_TURN
            made.reset_mock()
            await asyncio.sleep(0)
