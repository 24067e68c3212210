"""The check of the indexes passes every sound state, or replicas would reload for nothing."""

import pytest

from hocket.scheduler.core.state.index_check import IndexCheck
from tests.scheduler.generated.site import GeneratedSite


@pytest.mark.parametrize("seed", range(8))
def test_sound_indexes_pass_though_the_state_changes_during_the_check(seed):
    checks = []

    def begin_one(site):
        if len(site.entries) % 10 == 0:
            checks.append(IndexCheck(site.state))

    GeneratedSite(seed, begin_one).play()
    for check in checks:
        list(check.steps())
    assert {check.wrong for check in checks} == {""}
