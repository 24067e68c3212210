"""Usage is dated by the work, however late it is heard of, and is booked once."""

import asyncio
from itertools import pairwise, permutations
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from hocket.model.api import Period
from hocket.model.messages import Exit
from hocket.model.spec import JobSpec
from hocket.scheduler.api import cluster_views
from hocket.scheduler.api.indexes.totals import Totals
from hocket.scheduler.api.tenant_metrics import TenantMetrics
from hocket.scheduler.core.state import commands
from hocket.scheduler.history.queries import Queries
from hocket.scheduler.history.records import Span
from tests.scheduler.core.driver import START_S
from tests.scheduler.core.real_agents import Site
from tests.scheduler.core.test_cpu_jobs import CLUSTER
from tests.scheduler.history.test_in_the_state import Platter, store_in

HOUR_S, HOURS = 3600, 12
ONE = JobSpec(("train",), 8)
GANG = replace(ONE, accelerators=16)


@pytest.fixture
def site():
    site = Site(CLUSTER)
    site.database = Platter().database
    assert START_S % HOUR_S == 0
    return site


def until(site, hour):
    while site.date_s < START_S + hour * HOUR_S - 1e-6:
        site.wait(min(300 - site.date_s % 300, START_S + hour * HOUR_S - site.date_s))


def by_hour(site, field="accelerator_hours"):
    async def ask(_, question):
        return question(Queries(site.database, Span.of(site.state.ledger.history)))

    replica = SimpleNamespace(state=site.state, ask=ask, listeners=[])
    replica.history, replica.telemetry = replica, SimpleNamespace(loss=lambda job: 0.0)
    hours_s = pairwise(START_S + hour * HOUR_S for hour in range(HOURS + 1))
    views = (cluster_views.usage(replica, Totals(replica), None, Period(*it)) for it in hours_s)
    return [sum(getattr(row, field) for row in asyncio.run(it).rows) for it in views]


def hours(*used):
    return pytest.approx([*used, *[0] * (HOURS - len(used))], abs=0.02)


def lose(site, server):
    site.away.add(server)
    site.do(commands.Detached(0, (server,)))


@pytest.mark.parametrize("stored", [False, True])
@pytest.mark.parametrize("order", list(permutations(range(3))))
@pytest.mark.parametrize("backup_hour", [0.25, 0.75, 1.75, 4.75])
def test_usage_by_the_hour_is_the_same_after_a_restore(site, backup_hour, order, stored):
    """One job runs three times, on three servers. They report an hour apart."""
    steps = {
        0.5: lambda: jobs.append(site.start(replace(ONE, restarts=2), 0)),
        1.5: lambda: site.end(jobs[0], Exit("exited", 1)),
        2.25: lambda: site.launch(jobs[0], 1),
        2.5: lambda: site.end(jobs[0], Exit("exited", 1)),
        3.5: lambda: site.launch(jobs[0], 2),
        4.0: lambda: jobs.append(site.start(GANG, 0, 1)),
        4.5: lambda: site.end(jobs[1]),
        5.25: lambda: site.end(jobs[0]),
        backup_hour: lambda: backups.append(site.back_up()),
    }
    jobs, backups = [], []
    for hour in sorted(steps):
        until(site, hour)
        steps[hour]()
    until(site, 6.5)
    expected = hours(4, 4, 2, 4, 16, 2)
    assert by_hour(site) == expected
    site.restore(backups[0], away=order)
    for hour, server in enumerate(order, 7):
        until(site, hour + 0.5)
        site.hear(server)
    assert by_hour(site) == expected
    until(site, HOURS)
    if stored:
        store_in(site.database, site)
    assert by_hour(site) == expected and not site.state.ledger.corrections


@pytest.mark.parametrize("began_hour", [0.25, 1.5])
def test_a_job_that_runs_through_a_restore_uses_the_same_in_each_hour(site, began_hour):
    if began_hour < 0.5:
        until(site, began_hour)
        site.start(ONE, 0)
    until(site, 0.5)
    backup = site.back_up()
    if began_hour > 0.5:
        until(site, began_hour)
        site.start(ONE, 0)
    until(site, 3.5)
    site.restore(backup, away=[0])
    until(site, 5.5)
    site.hear(0)
    until(site, 7)
    assert by_hour(site) == hours(*([6, 8] if began_hour < 1 else [0, 4]), 8, 8, 8, 8, 8)


def test_cores_and_loans_are_dated_too(site):
    backup = site.back_up()
    until(site, 0.5)
    loan = site.start(replace(ONE, borrow=True), 0)
    count = site.start(JobSpec(("count",), 0, cores=2), 1, slots=())
    until(site, 2)
    site.end(loan)
    site.end(count)
    until(site, 4.5)
    site.restore(backup)
    assert by_hour(site, "borrowed_accelerator_hours") == hours(4, 8)
    assert by_hour(site, "core_hours") == hours(1, 2)
    found = site.state.ledger.recovery.found_usage["default"]
    assert found == site.state.ledger.accounts["alice"].spent["default"]


@pytest.mark.parametrize("is_missed", [False, True])
@pytest.mark.parametrize("ends_meanwhile", [False, True])
def test_an_outage_moves_no_usage(site, is_missed, ends_meanwhile):
    job = site.start(ONE, 0)
    until(site, 1)
    site.away.add(0)
    site.outage(3 * HOUR_S, is_missed)
    if ends_meanwhile:
        site.say(0, job, exit=Exit("exited", 0), ran_s=1.5 * HOUR_S, ended_ago_s=2.5 * HOUR_S)
    else:
        site.hear(0)
    until(site, 5)
    assert by_hour(site) == (hours(8, 4) if ends_meanwhile else hours(8, 8, 8, 8, 8))


@pytest.mark.parametrize("spec", [ONE, replace(ONE, restarts=1)], ids=["finished", "queued"])
@pytest.mark.parametrize("restored", ["never", "to the fence", "to the return"])
def test_a_fenced_server_s_record_is_booked_once_and_by_its_dates(site, spec, restored):
    job = site.start(spec, 0)
    until(site, 0.5)
    lose(site, 0)
    until(site, 2.5)
    site.end(job)
    site.fence(0)
    backups = {"to the fence": site.back_up()}
    until(site, 4.5)
    assert by_hour(site) == hours(4)
    site.reboot(0)
    site.hear(0)
    backups["to the return"] = site.back_up()
    for _ in range(2 * (restored in backups)):
        site.restore(backups[restored])
    assert by_hour(site) == hours(8, 8, 4) and site.charged_s() == 20 * HOUR_S
    assert by_hour(site, "late_accelerator_hours") == (hours() if spec.restarts else hours(4, 8, 4))
    assert not site.state.servers[0].unpaid


@pytest.mark.parametrize("order", [[0, 1], [1, 0]])
def test_nor_is_it_booked_again_beside_a_ticket_that_has_it(site, order):
    job = site.start(replace(ONE, restarts=1), 0)
    lose(site, 0)
    until(site, 1)
    site.end(job)
    site.fence(0)
    backup = site.back_up()
    site.reboot(0)
    site.hear(0)
    until(site, 2)
    site.launch(job, 1)
    until(site, 3)
    site.end(job)
    site.restore(backup, away=order)
    for server in order:
        site.hear(server)
    assert by_hour(site) == hours(8, 0, 8) and site.charged_s() == 16 * HOUR_S


@pytest.mark.parametrize("has_left", [False, True])
@pytest.mark.parametrize("order", [commands.Cancel, commands.Release])
@pytest.mark.parametrize("servers", [(0,), (0, 1), (0, 2)])
def test_a_ticket_that_comes_after_a_release_or_an_end_is_paid_once(site, servers, order, has_left):
    job = site.submit(replace(ONE, accelerators=8 * len(servers)))
    backup = site.back_up()
    site.launch(job, *servers)
    until(site, 1.5)
    site.end(job)
    until(site, 3)
    site.restore(backup, away=[0, 1])
    for server in 0, 1:
        site.fence(server)
    site.do(order(job, "admin"))
    if has_left:
        store_in(site.database, site)
    site.reboot(0)
    site.hear(0)
    site.restore(site.back_up(), away=[1])
    site.reboot(1)
    site.hear(1)
    assert by_hour(site) == hours(8 * len(servers), 4 * len(servers))
    assert site.charged_s() == 12 * HOUR_S * len(servers)
    assert len(site.starts) == len(servers) and not site.state.ledger.recovery.closed


def test_what_comes_back_after_a_restore_is_not_counted_again(site):
    def counted_s():
        families = {it.name: it for it in asyncio.run(metrics._usage())}
        return sum(it.value for it in families["hocket_tenant_accelerator_seconds"].samples)

    backup, job = site.back_up(), site.start(ONE, 0)
    until(site, 2)
    site.restore(backup, away=[0])
    replica = SimpleNamespace(state=site.state, listeners=[], telemetry=SimpleNamespace(loss=None))
    indexes = SimpleNamespace(totals=Totals(replica))
    metrics = TenantMetrics(replica, indexes)
    assert counted_s() == 0
    until(site, 3)
    site.end(job)
    site.hear(0)
    assert site.charged_s() == 24 * HOUR_S and counted_s() == pytest.approx(8 * HOUR_S, abs=16)
