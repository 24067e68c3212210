"""The tap records only traffic between nodes, and NCCL counts an NVLink domain as one node."""

from unittest.mock import Mock

from hocket.cli.tap_trial import trial_job
from hocket.model.pool import PoolView
from tests.slurm.test_borrowing import COUNTS


def test_the_trial_does_not_stay_within_an_nvlink_domain():
    pool = PoolView("gpu", 4, 400.0, **dict.fromkeys(COUNTS, 0) | {"servers": 36})
    spec = trial_job(Mock(pools=lambda: [pool]), "nccl", [], None, None)
    assert spec.accelerators == 8
    assert spec.env.get("NCCL_MNNVL_ENABLE") == "0"
