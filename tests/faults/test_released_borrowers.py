"""P2 allows a released job a second run only after an eviction, and for a release of its own."""

import pytest
from msgspec.structs import replace

from tests.faults.checkers.jobs import never_twice
from tests.faults.records import Exited
from tests.faults.test_checkers import (
    BORROWS,
    RELEASE,
    RELEASED,
    RELEASED_AGAIN,
    SUBMIT,
    accept,
    changed,
    shown,
)

EVICTION = accept(6.2, attempt=RELEASED.attempt, stop=True)
WARNED = Exited(RELEASED.process, 6.3, 143)
SECOND_RELEASE = replace(RELEASE, sent_s=6.5, answered_s=6.6)
TWO_RUNS = [BORROWS, RELEASE, RELEASED, EVICTION, WARNED, SECOND_RELEASE, RELEASED_AGAIN]


def test_an_evicted_borrower_may_be_released_again():
    assert not list(never_twice(changed([SUBMIT], TWO_RUNS)))


@pytest.mark.parametrize(
    ("line", "instead"),
    [
        (BORROWS, [SUBMIT]),
        (RELEASE, []),
        (EVICTION, []),
        (WARNED, [replace(WARNED, code=1)]),
        (WARNED, [WARNED, shown(6.4, "cancelled", attempt=RELEASED.attempt)]),
        (WARNED, [replace(WARNED, code=0), shown(6.4, "succeeded", attempt=RELEASED.attempt)]),
        (SECOND_RELEASE, []),
        (SECOND_RELEASE, [replace(SECOND_RELEASE, outcome="refused")]),
        (SECOND_RELEASE, [replace(RELEASE, sent_s=5.7, answered_s=5.8)]),
        (SECOND_RELEASE, [replace(RELEASE, sent_s=6.1, answered_s=6.15)]),
        (SECOND_RELEASE, [replace(RELEASE, sent_s=9.0, answered_s=9.1)]),
    ],
)
def test_no_other_second_run_is_allowed(line, instead):
    lines = [each for each in TWO_RUNS if each != line] + instead
    assert "its user allowed 1" in "\n".join(never_twice(changed([SUBMIT], lines)))
