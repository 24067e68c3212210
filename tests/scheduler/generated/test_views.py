"""After every entry of any stream, the views of servers, usage and the calendar agree."""

from collections import Counter

import pytest

from hocket.scheduler.core.calendar.changes import in_the_way
from hocket.scheduler.core.calendar.choosing import rivals, servers_of
from hocket.scheduler.core.servers.presence import desired
from hocket.scheduler.core.state import calendar
from hocket.scheduler.core.state.costs import cost_of
from tests.scheduler.generated.site import GeneratedSite


def check_servers(state):
    by_job = {(number, job.id) for job in state.placed() for number in job.latest.live_servers}
    orders = (desired(state, number) for number in range(len(state.servers)))
    assert by_job == {(each.server, launch.job) for each in orders for launch in each.launches}


def check_entry(state, entry):
    numbers = {number for number in servers_of(state, entry) if not state.servers[number].removed}
    pools, named = state.ledger.cluster.pools, set(in_the_way(state, entry))
    assert len(numbers) == sum(calendar.size_in(state, entry, pool.name) for pool in pools)
    assert all(numbers.isdisjoint(servers_of(state, rival)) for rival in rivals(state, entry))
    start_s = max(entry.start_s, state.ledger.date_s)
    for server in (state.servers[number] for number in numbers):
        assert not server.restored or named.issuperset(server.orphans)
        for job in (state.jobs[task.job] for task in server.tasks):
            if not job.spec.reservation and calendar.killed_s(state, job) > start_s:
                assert job.id in named or calendar.way_out(state, job) != "none"


def usage(state):
    totals = Counter()
    costs = [(job.user, cost_of(job, state.ledger.uptime_s)) for job in state.placed()]
    for user, account in state.ledger.accounts.items():
        costs += ((user, spent) for spent in account.spent.values())
    for user, cost in costs:
        totals.update({(user, "accelerators"): cost.accelerator_s, (user, "cores"): cost.core_s})
    return totals


@pytest.mark.parametrize("seed", range(12))
def test_the_views_agree(seed):
    expected, held, last_s = Counter(), Counter(), 0.0

    def follow(site):
        """Usage up to any moment is the sum of what was held between each two entries."""
        nonlocal last_s
        state = site.state
        check_servers(state)
        for entry in state.ledger.calendar:
            check_entry(state, entry)
        passed_s, last_s = state.ledger.uptime_s - last_s, state.ledger.uptime_s
        expected.update({key: count * passed_s for key, count in held.items()})
        for key, used_s in usage(state).items():
            assert used_s == pytest.approx(expected[key], abs=0.01), key
        held.clear()
        for job in state.placed():
            held[job.user, "accelerators"] += job.held_accelerators
            held[job.user, "cores"] += job.held_cores

    GeneratedSite(seed, follow).play()
