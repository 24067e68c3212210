"""An upgraded site gives no job more flows until an operator allows it."""

import pytest

from hocket.model.api import Done
from hocket.scheduler.core.state import commands
from tests.scheduler.core.driver import Driver
from tests.scheduler.stored_backup import FOLDER
from tests.scheduler.upgrade import replay


@pytest.mark.parametrize("version", replay.FORMATS)
def test_a_new_bound_leaves_the_jobs_of_an_earlier_release_as_they_are(version):
    factors = set()
    for history in replay.read(FOLDER / f"format-{version}.histories.xz")[:2]:
        for old in history.snapshots.values():
            site, state = Driver(), replay.migrated(old)
            site.state, site.now_s, site.epoch = state, state.ledger.uptime_s, 2
            assert len(state.ledger.cluster.flow_counts) == 1
            assert isinstance(site.do(commands.SetMaxFlows(16)), Done)
            cluster = state.ledger.cluster
            assert cluster.flow_counts[-1] == 16
            factors |= {job.spread(cluster, "eth0").factor for job in state.placed()}
    assert factors == {1}
