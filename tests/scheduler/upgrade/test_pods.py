"""A site that was upgraded from an earlier release takes pods and racks under its running jobs."""

import pytest

from hocket.model.api import Done, NewServer, PodSettings
from hocket.scheduler.core.state import commands, snapshot
from tests.scheduler.core.driver import Driver
from tests.scheduler.core.test_digest import digest
from tests.scheduler.invariants import loaded
from tests.scheduler.stored_backup import FOLDER
from tests.scheduler.upgrade import replay


@pytest.mark.parametrize("version", replay.FORMATS)
@pytest.mark.parametrize("is_restored", [False, True])
def test_its_jobs_learn_their_pods_and_stay_where_they_are(version, is_restored):
    histories, wide = replay.read(FOLDER / f"format-{version}.histories.xz"), 0
    for old in (old for history in histories[:3] for old in history.snapshots.values()):
        site, state = Driver(), replay.migrated(old)
        site.state, site.now_s, site.epoch = state, state.ledger.uptime_s, 2
        if is_restored:
            site.do(commands.Restored(int(site.now_s)))
        before = {job.id: (job.state, job.attempt, job.placement) for job in state.placed()}
        racks = state.ledger.cluster.racks
        for command in (
            commands.SetPods(PodSettings(tuple(range(racks)), None, 50.0)),
            commands.AddServer(NewServer("in-a-new-pod", racks, pod=racks)),
        ):
            assert isinstance(site.do(command), Done)
        assert {job.id: (job.state, job.attempt, job.placement) for job in state.placed()} == before
        for job in state.placed():
            if len({peer.rack for peer in job.latest.peers}) > 1:
                assert all(peer.pod == peer.rack for peer in job.latest.peers)
                wide += 1
        assert digest(loaded(snapshot.encode(state))) == digest(state)
    assert wide
