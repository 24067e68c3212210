"""Replica groups in the simulator: a set under Hocket, and an array under Slurm."""

import pytest
from msgspec.structs import replace

from hocket.sim.simulation import simulate
from hocket.sim.workload import Workload
from tests.sim.test_hardware_faults import CLUSTER, JOB, crash

GROUP = replace(JOB, accelerators=32, submit_s=1, group_of="training", in_a_set=True)
GROUPS = replace(GROUP, name="one"), replace(GROUP, name="two")


@pytest.mark.parametrize(("policy", "are_together"), [("hocket", True), ("best-fit", False)])
def test_only_a_set_waits_for_room_for_all(policy, are_together):
    earlier = replace(JOB, iterations=100)
    playback = simulate(Workload(CLUSTER, (earlier, *GROUPS), 0, 1000), policy).playback
    _, one, two = (attempts[0].started_s for attempts in playback.attempts)
    assert two >= 100 and (one == two) == are_together


def test_a_group_that_is_hit_restarts_alone_and_keeps_its_work():
    playback = simulate(Workload(CLUSTER, GROUPS, 0, 10_000, (crash(),)), "hocket").playback
    (sound,), (hit, again) = sorted(playback.attempts, key=len)
    assert hit.is_hit and again.started_s < sound.halted_s == 5001
    assert not playback.network.totals["lost_ms"].any()
