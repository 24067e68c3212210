"""A replica that has loaded a snapshot does with each entry just what one that has not does."""

import pytest

from hocket.model.api import PoolSettings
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
    apply(twin, decode_entry(site.entries[-1]))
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
