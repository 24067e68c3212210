"""Which schedules `bench/run faults --only` lets share a cluster, and when clusters start."""

from unittest.mock import Mock

import pytest

from bench.faults import only, play
from tests.faults.campaign import Campaign
from tests.faults.schedules import SCHEDULES


def test_every_schedule_can_be_played_alone() -> None:
    for name in SCHEDULES:
        assert only([name], 0, None, cgroups=True).schedules == [name]


def test_a_mix_gets_the_cluster_that_it_needs() -> None:
    assert only(["dead-server", "random"], 0, None, cgroups=False).fence_after_s
    assert only(["racing-holds", "14"], 0, None, cgroups=False).sharing
    assert only(["3", "13-old"], 0, 5, cgroups=False).replicas == 5


@pytest.mark.parametrize(
    "names",
    [
        ["restore", "expired-keys"],
        ["restore", "silent-in-outage"],
        ["restore", "1"],
        ["trusted-reboot", "13-old"],
        ["false-word", "random"],
        ["forged-tags"],
    ],
)
def test_other_mixes_are_refused(names: list[str]) -> None:
    with pytest.raises(SystemExit, match="No one cluster"):
        only(names, 0, None, cgroups=False)


def test_the_longest_cluster_starts_first_and_keeps_its_number(monkeypatch, tmp_path) -> None:
    launched = []

    def launch(campaign, folder):
        launched.append((campaign.seed, folder.name))
        return Mock(wait=lambda: campaign.seed)

    monkeypatch.setattr("bench.faults.launch", launch)
    campaigns = [Campaign(["1"], 0), Campaign(["worst-queue"], 1), Campaign(["1"], 2, 120.0)]
    assert play(campaigns, [tmp_path / name for name in "012"], at_once=1) == [0, 1, 2]
    assert launched == [(1, "1"), (2, "2"), (0, "0")]
