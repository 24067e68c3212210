"""A replica that has loaded a snapshot does with each entry just what one that has not does."""

import pytest

from hocket.model.api import PodSettings, PoolSettings
from hocket.model.spec import JobSpec
from hocket.scheduler.core.machine import apply
from hocket.scheduler.core.state import commands, snapshot
from hocket.scheduler.replication.log import decode_entry
from tests.scheduler.core.driver import Driver
from tests.scheduler.generated.site import shrink_bounds
from tests.scheduler.invariants import loaded


def do_on_both(site: Driver, command: commands.Command) -> None:
    twin = loaded(snapshot.encode(state := site.state))
    site.do(command)
    assert apply(twin, decode_entry(site.entries[-1])) == state.changes
    assert (twin.jobs, twin.servers, twin.ledger) == (state.jobs, state.servers, state.ledger)
    assert repr(twin.ledger.agenda) == repr(state.ledger.agenda), "its order counts too"
    assert list(twin.finished) == list(state.finished)


def test_when_a_pool_grows_under_a_queue_that_has_been_reordered(
    site: Driver, monkeypatch: pytest.MonkeyPatch
) -> None:
    shrink_bounds(monkeypatch)
    pool = site.state.ledger.cluster.pools[0].name
    site.do(commands.SetPool(pool, PoolSettings(memory_gib=80.0)))
    first, *_ = (site.submit(JobSpec(("train",), 1, memory_gib=40.0)) for _ in range(8))
    site.do(commands.PutOnHold(first, "admin"), commands.Release(first, "admin"))
    do_on_both(site, commands.SetPool(pool, PoolSettings(memory_gib=800.0)))
    assert site.state.ledger.agenda


def test_when_pods_change_under_jobs_that_were_placed_out_of_order(site: Driver) -> None:
    first, second = (site.submit(JobSpec(("train",), 16)) for _ in range(2))
    site.place(second, 0, 2)
    site.place(first, 1, 3)
    do_on_both(site, commands.SetPods(PodSettings((0, 1), 4, 50.0)))
