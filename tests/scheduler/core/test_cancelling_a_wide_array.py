"""An array with many running elements is stopped a few in each entry, under any leader."""

import pytest

from hocket.model.cluster import Cluster
from hocket.model.messages import Exit
from hocket.model.spec import JobSpec
from hocket.scheduler.core.jobs import agenda, arrays
from hocket.scheduler.core.state import commands, snapshot
from tests.scheduler.core.driver import Driver
from tests.scheduler.invariants import loaded

RUNNING = 20


@pytest.fixture
def site(monkeypatch) -> Driver:
    site = Driver(Cluster.regular(3, 8))
    site.submit(JobSpec(("train",), 8, array="0-199", restarts=1))
    for index in range(RUNNING):
        site.place(f"1_{index}", index)
        site.report(index, f"1_{index}")
    monkeypatch.setattr(arrays, "STOPPED_A_STEP", 3)
    monkeypatch.setattr(agenda, "STEPS_AN_ENTRY", 3)
    return site


def cancelled(site: Driver) -> int:
    return sum(site.state.jobs[f"1_{index}"].cancelled for index in range(RUNNING))


def test_nothing_that_waited_can_start_and_each_entry_stops_a_few(site):
    site.do(commands.Cancel("1", "alice"))
    assert not list(site.state.queued())
    counts = [0, cancelled(site)]
    while site.state.ledger.agenda:
        site.state, site.epoch = loaded(snapshot.encode(site.state)), site.epoch + 1
        site.do()
        counts.append(cancelled(site))
        assert counts[-1] - counts[-2] <= 3
    assert counts[1] <= 3 and counts[-1] == RUNNING
    for index in range(RUNNING):
        site.report(index, f"1_{index}", Exit("exited", 143))
    while site.state.ledger.agenda:
        site.do()
    assert site.state_of("1") == "cancelled"


def test_an_element_that_is_queued_for_a_restart_meanwhile_is_cancelled_too(site):
    site.do(commands.Cancel("1", "alice"))
    site.report(19, "1_19", Exit("exited", 1))
    assert site.state_of("1_19") == "queued"
    while site.state.ledger.agenda:
        site.do()
    assert site.state_of("1_19") == "cancelled"


def test_a_long_chain_that_ends_meanwhile_does_not_hold_it_up(site):
    chain = [site.submit(JobSpec(("train",), hold=True))]
    for _ in range(100):
        chain.append(site.submit(JobSpec(("train",), dependency=f"afterok:{chain[-1]}")))
    site.do(commands.Cancel("1", "alice"), commands.Cancel(chain[0], "alice"))
    for _ in range(RUNNING):
        site.state = loaded(snapshot.encode(site.state))
        site.do()
    assert cancelled(site) == RUNNING
    assert (site.state_of(chain[1]), site.state_of(chain[-1])) == ("cancelled", "held")
