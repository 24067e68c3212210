"""An element that claims its slots has been placed, so it keeps no other out of the queue."""

import pytest
from msgspec.structs import replace

from hocket.scheduler.core.jobs import arrays
from tests.scheduler.core.test_loans import BORROWER, ENDED, OWNER


@pytest.fixture(autouse=True)
def one_at_a_time(monkeypatch):
    monkeypatch.setattr(arrays, "MOST_QUEUED", 1)
    monkeypatch.setattr(arrays, "MOST_ADDED", 0)


def waiting(site):
    return [
        name for name in site.state.by_state["queued"] if "_" in name and site.view(name).waiting
    ]


def test_a_claim_lets_the_next_element_in(site):
    lent = [site.run(BORROWER, server) for server in range(2)]
    array = site.submit(replace(OWNER, array="0-9"))
    for server in range(2):
        assert waiting(site) == [f"{array}_{server}"]
        site.place(f"{array}_{server}", server)
    assert [site.state_of(job) for job in lent] == ["stopping"] * 2
    assert waiting(site) == [f"{array}_2"]
    assert arrays.backlogs(site.state) == {f"{array}_2": 7}


def test_batches_grow_only_while_elements_hold_claims(site, monkeypatch):
    monkeypatch.setattr(arrays, "MOST_ADDED", 2)
    lent = site.run(BORROWER, 0)
    array, sizes = site.submit(replace(OWNER, accelerators=1, array="0-99")), []
    for slot in range(4):
        site.place(f"{array}_{slot}", 0, slots=(slot,))
        sizes.append(len(waiting(site)))
    site.report(0, lent, ENDED)
    for slot in range(4, 8):
        site.place(f"{array}_{slot}", 0, slots=(slot,))
        sizes.append(len(waiting(site)))
    assert sizes == [2, 3, 3, 3, 2, 1, 1, 1]


def test_a_claim_counts_against_the_array_s_limit(site):
    site.run(BORROWER, 0)
    array = site.submit(replace(OWNER, array="0-9%1"))
    site.place(f"{array}_0", 0)
    assert not waiting(site) and not arrays.backlogs(site.state)
