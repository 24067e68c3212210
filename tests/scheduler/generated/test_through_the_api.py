"""No pair of fields, and no longest value, makes a replica raise or refuse its own command."""

import pytest

from tests.scheduler.generated import longest, pairs


@pytest.mark.parametrize("seed", range(pairs.SHARES))
def test_every_pair_of_fields_beside_a_job_in_each_state(seed):
    counts = pairs.check_pairs(seed).counts
    assert counts["answered"] > 3 * counts["refused"]


@pytest.mark.parametrize("seed", range(longest.SHARES))
def test_the_longest_value_of_each_field_of_requests_and_reports(seed):
    counts = longest.check_longest(seed).counts
    assert counts["reports"] > 30 and counts["requests"] > 30
