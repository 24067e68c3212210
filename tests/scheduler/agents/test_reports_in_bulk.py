"""One command for many servers does what a report for each would, and never keeps jobs waiting."""

import asyncio
import random
from copy import deepcopy
from unittest.mock import Mock

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from hocket.model.api import Problem
from hocket.model.bitmaps import Bitmap
from hocket.model.cluster import Cluster
from hocket.model.messages import Exit, Status, TaskStatus
from hocket.model.spec import JobSpec
from hocket.scheduler.agents import reporter
from hocket.scheduler.agents.sessions import Sessions
from hocket.scheduler.core import bars
from hocket.scheduler.core.servers import launches
from hocket.scheduler.core.servers.presence import desired
from hocket.scheduler.core.state import commands as c
from hocket.scheduler.core.state.voids import Void
from tests.scheduler.core.driver import OK, Driver
from tests.scheduler.core.test_outcome import EXITS

WIDTH = 12


class Replica:
    """Sessions of all servers, whose proposals wait until the test lets them into the log."""

    def __init__(self, site):
        self.site, self.pending, self.applied = site, [], []
        follower, telemetry = Mock(state=site.state, failure=""), Mock(loss=lambda job: None)
        self.sessions = Sessions(0, follower, self, telemetry, Mock(), Mock())
        self.opened = [self.sessions.open(n, Mock()) for n in range(len(site.state.servers))]

    def propose(self, command, _):
        self.pending.append((command, answer := asyncio.Future()))
        return answer

    async def hear(self, statuses):
        for number, status in statuses.items():
            self.sessions.receive(self.opened[number], status)
        await asyncio.sleep(0)

    async def commit(self):
        while self.pending:
            command, answer = self.pending.pop(0)
            self.applied.append(type(command))
            answer.set_result(self.site.do(command))
            for _ in range(2):
                await asyncio.sleep(0)


def run(story):
    async def play():
        asyncio.get_running_loop().time = lambda: 0.0
        await story()

    asyncio.run(play())


def status_of(number, *tasks, **more):
    return Status("boot", "boot", f"host{number}", 9000, tasks, **more)


def gang():
    site = Driver(Cluster.regular(2, WIDTH // 2))
    site.place(job := site.submit(JobSpec(("train",), 8 * WIDTH, restarts=1)), *range(WIDTH))
    return site, job


def facts(site, job):
    record = site.state.jobs[job]
    rows = record.latest.rows, record.latest.closed, record.latest.standby
    return site.state.servers, record.state, record.totals, record.restarts_used, rows


@pytest.mark.parametrize("seed", range(20))
def test_a_gangs_life_takes_a_few_commands_and_ends_as_with_a_report_for_each(seed):
    draws, (site, job) = random.Random(seed), gang()
    twin, ends = deepcopy(site), [OK] * seed + EXITS
    halves = [draws.sample(range(WIDTH), WIDTH // 2), range(WIDTH)]
    steps = [{n: status_of(n, ready=(TaskStatus(job, 1),)) for n in range(WIDTH)}]
    steps += [{n: status_of(n, TaskStatus(job, 1, ran_s=n / 9)) for n in range(WIDTH)}]
    exits = [TaskStatus(job, 1, draws.choice(ends), ran_s=9.0 + n) for n in range(WIDTH)]
    steps += [{n: status_of(n, exits[n]) for n in half} for half in halves]

    async def story():
        replica = Replica(site)
        for step in steps:
            await replica.hear(step)
            await replica.commit()
            twin.do(*(c.Reported(number, 0, status) for number, status in step.items()))
            assert facts(site, job) == facts(twin, job)
            for each in site, twin:
                each.wait(20)
        assert site.state.jobs[job].latest.outcome == twin.state.jobs[job].latest.outcome
        assert replica.applied == [c.Progressed] * 4

    run(story)


def small_jobs():
    """Two on each server."""
    site = Driver(Cluster.regular(2, WIDTH // 2))
    jobs = [[site.submit(JobSpec(("train",), 1)) for _ in range(2)] for _ in range(WIDTH)]
    for number, own in enumerate(jobs):
        for slot, job in enumerate(own):
            site.place(job, number, slots=(slot,))
    return site, jobs


@pytest.mark.parametrize("seed", range(5))
def test_many_small_jobs_take_one_command_a_step_and_end_as_with_a_report_for_each(seed):
    draws, (site, jobs) = random.Random(seed), small_jobs()
    twin, ends = deepcopy(site), [draws.choice(EXITS) for _ in jobs]

    def steps(n):
        first, second = (TaskStatus(job, 1, ran_s=n / 9) for job in jobs[n])
        yield status_of(n, ready=(first,))
        yield status_of(n, first, ready=(second,))
        yield status_of(n, replace(first, exit=ends[n]), second)
        yield status_of(n, replace(second, exit=OK, ran_s=20.0))

    async def story():
        replica = Replica(site)
        for step in zip(*map(steps, range(WIDTH)), strict=True):
            await replica.hear(dict(enumerate(step)))
            await replica.commit()
            twin.do(*(c.Reported(number, 0, status) for number, status in enumerate(step)))
            assert all(facts(site, job) == facts(twin, job) for job in site.state.jobs)
            for each in site, twin:
                each.wait(20)
        assert replica.applied == [c.Progressed] * 4 and not any(site.busy_slots)

    run(story)


def test_after_a_void_steps_go_job_by_job_so_that_only_the_culprit_is_barred():
    site, jobs = small_jobs()
    ready = {n: status_of(n, ready=(TaskStatus(own[0], 1),)) for n, own in enumerate(jobs)}

    async def story():
        await (replica := Replica(site)).hear(ready)
        [(command, _)] = replica.pending
        bars.note(site.state, Void("a bug", (bars.source_of(site.state, command),)))
        assert site.do(command) == bars.BARRED
        await (replica := Replica(site)).hear(ready)
        assert [command.job for command, _ in replica.pending] == [own[0] for own in jobs]
        bars.note(site.state, Void("a bug", (bars.source_of(site.state, replica.pending[3][0]),)))
        await replica.commit()

    run(story)
    assert [site.state.jobs[own[0]].latest.standby for own in jobs] == [n == 3 for n in ready]


def test_servers_return_by_one_command_that_also_corrects_their_times():
    site, job = gang()
    site.do(*(c.Reported(n, 0, status_of(n, TaskStatus(job, 1, ran_s=0.0))) for n in range(WIDTH)))
    site.outage(600, is_missed=True)
    twin, told = deepcopy(site), TaskStatus(job, 1, ran_s=0.0)
    statuses = {n: status_of(n, told, age_s=600.0) for n in range(WIDTH)}

    async def story():
        await (replica := Replica(site)).hear(statuses)
        await replica.commit()
        assert replica.applied == [c.Attached] and not site.state.changes.servers

    run(story)
    twin.do(*(c.Reported(number, 0, status) for number, status in statuses.items()))
    assert facts(site, job) == facts(twin, job) and not site.state.silent
    assert site.state.jobs[job].latest.rows[3].times.ran_by_s(site.now_s) == 600


@pytest.mark.parametrize("is_a_return", [False, True])
def test_a_dead_agents_late_word_counts_for_nothing_and_the_others_are_sent_again(is_a_return):
    site, job = gang()
    site.ready(job, *range(WIDTH))
    for number in range(WIDTH):
        site.report(number, job)
    site.outage(10) if is_a_return else None
    told = TaskStatus(job, 1, None if is_a_return else OK)

    async def story():
        await (replica := Replica(site)).hear({n: status_of(n, told) for n in range(1, WIDTH)})
        site.fence(1) if is_a_return else site.report(1, job, boot="next", replaces="boot")
        [(_, answer)] = replica.pending
        await replica.commit()
        assert isinstance(answer.result(), Problem)

    run(story)
    assert site.state.servers[1].state == ("fenced" if is_a_return else "up")
    assert site.state.silent == ({0} if is_a_return else set())
    assert is_a_return or site.state.jobs[job].latest.live_servers == [0, 1]


def test_a_server_that_fell_silent_meanwhile_is_not_made_ready():
    site, job = gang()

    async def story():
        ready = (TaskStatus(job, 1),)
        await (replica := Replica(site)).hear({n: status_of(n, ready=ready) for n in range(WIDTH)})
        site.do(c.Detached(0, (5,)))
        await replica.commit()

    run(story)
    assert site.state.jobs[job].latest.standby
    assert site.state.jobs[job].latest.rows.ready == WIDTH - 1


def test_an_exit_does_not_wait_behind_servers_that_register(monkeypatch):
    monkeypatch.setattr(reporter, "REGISTRATIONS_AT_ONCE", 2)
    site = Driver(Cluster.regular(2, 6))
    job = site.run(JobSpec(("train",), 8), 0)

    async def story():
        new = {n: replace(status_of(n), incarnation="next") for n in range(1, 12)}
        await (replica := Replica(site)).hear(new | {0: status_of(0, TaskStatus(job, 1, OK))})
        first, second, last = (command for command, _ in replica.pending)
        assert (first.server, second.server, list(last.servers)) == (1, 2, [0])
        await replica.commit()

    run(story)
    assert [server.incarnation for server in site.state.servers[1:]] == ["next"] * 11


def test_an_exit_that_awaits_its_turn_reaches_the_log_though_its_server_dies(monkeypatch):
    monkeypatch.setattr(reporter, "STEPS_AT_ONCE", 0)
    site, job = gang()

    async def story():
        await (replica := Replica(site)).hear({3: status_of(3, TaskStatus(job, 1, OK))})
        replica.sessions.close(replica.opened[3])
        await asyncio.sleep(0)
        await replica.commit()

    run(story)
    assert site.state.jobs[job].latest.rows[3].exit == OK and site.state.silent == {3}


def test_long_exits_are_split_among_commands(monkeypatch):
    monkeypatch.setattr(reporter, "COMMAND_BYTES", 4000)
    site, job = gang()
    told = TaskStatus(job, 1, Exit("exited", 1, output="x" * 1000))

    async def story():
        await (replica := Replica(site)).hear({n: status_of(n, told) for n in range(WIDTH)})
        assert [len(command.steps[0].reports) for command, _ in replica.pending] == [3] * 4
        await replica.commit()

    run(story)
    assert not any(site.busy_slots)


@pytest.mark.parametrize("numbers", [[], [0], [7, 8, 9], [5, 131_071], range(3, 100_000, 12)])
def test_a_bitmap_gives_back_its_numbers(numbers):
    assert list(Bitmap.of(set(numbers))) == list(numbers)


def test_a_bitmap_is_small_however_far_apart_its_numbers_are():
    assert len(msgpack.encode(Bitmap.of([5, 60_000, 131_071]))) < 50
    assert len(msgpack.encode(Bitmap.of(range(16_384)))) < 4096


def test_the_room_that_one_entry_frees_is_filled_by_one_command(monkeypatch):
    monkeypatch.setattr(reporter, "RETURNS_AT_ONCE", 4)
    site = gang()[0]
    site.do(c.Detached(0, tuple(range(WIDTH))))

    async def story():
        replica = Replica(site)
        for number in range(WIDTH):
            await replica.hear({number: status_of(number)})
        sizes = []
        while entry := replica.pending:
            replica.pending = []
            sizes.append([len(list(command.servers)) for command, _ in entry])
            for command, answer in entry:
                answer.set_result(site.do(command))
            for _ in range(2):
                await asyncio.sleep(0)
        assert sizes == [[1] * 4, [4], [4]]

    run(story)
    assert not site.state.silent


def test_launches_that_share_their_common_part_are_as_if_each_were_made_alone(monkeypatch):
    site, job = gang()

    def all_launches(least_width):
        monkeypatch.setattr(launches, "LEAST_KEPT_WIDTH", least_width)
        return [desired(site.state, number) for number in range(WIDTH)]

    steps = (
        lambda: site.ready(job, *range(WIDTH)),
        lambda: site.report(4, job),
        lambda: site.fence(7),
    )
    for step in steps:
        step()
        shared = all_launches(2)
        with monkeypatch.context() as patch:
            patch.setattr(launches, "_made", launches._made._replace(by_job={}))
            assert shared == all_launches(99)
