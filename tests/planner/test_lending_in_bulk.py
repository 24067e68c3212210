"""Starting a borrower costs the same on any site. Work is counted here, and never timed."""

from collections import Counter
from random import Random

import pytest

from hocket.model.cluster import Cluster
from hocket.model.job import Request
from hocket.model.mesh import mesh_of
from hocket.model.planning import SiteView, Start
from hocket.planner.lending import placing
from hocket.planner.lending.borrowers import Borrowers
from hocket.planner.lending.lender import Lender
from hocket.planner.policies import make_planner
from hocket.planner.sets.groups import groups_of
from tests.planner.driver import Driver, loop
from tests.planner.test_loans import borrower
from tests.planner.views import queued


def counting(monkeypatch, *methods):
    counts = Counter()

    def count(owner, name):
        honest = getattr(owner, name)

        def counted(*arguments, **options):
            counts[name] += 1
            return honest(*arguments, **options)

        monkeypatch.setattr(owner, name, counted)

    for method in methods:
        count(*method)
    return counts


def calls_until_rest(planner, now_s=0.0):
    """The starts of each."""
    calls = []
    while not calls or planner.busy:
        calls.append([it for it in planner.decide(now_s) if isinstance(it, Start)])
    return calls


@pytest.mark.parametrize("racks", [20, 200])
def test_the_site_and_the_queue_are_not_read_for_each_borrower(monkeypatch, racks):
    planner, draw = make_planner("hocket", Cluster.regular(racks, 25)), Random(0)
    for number in range(count := 10 * racks + 1000):
        planner.tell(queued(borrower(str(number), draw.choice((1, 2, 4)))))
    work = counting(monkeypatch, (Borrowers, "vacant_slots"), (Lender, "_allowance"))
    calls = calls_until_rest(planner)
    assert sum(map(len, calls)) == count
    assert max(map(len, calls)) <= placing.BULK_EFFORT
    assert work["vacant_slots"] <= 25 and work["_allowance"] <= 5 * count


def mixed_borrowers(seed):
    draw = Random(seed)
    for number in range(700):
        fields = {"tenant": draw.choice("abc"), "priority": int(draw.random() < 0.1)}
        size = draw.choice((1, 1, 2, 4, 8, 8, 16))
        if draw.random() < 0.2:
            fields["save_limit_s"] = 60.0
        if draw.random() < 0.1:
            fields["exclude"] = f"server[{draw.randrange(20)}-99]"
        if size == 16 and draw.random() < 0.5:
            fields |= {"min_accelerators": 8, "size_step": 8}
        yield borrower(str(number), size, number=number, **fields)


@pytest.mark.parametrize("seed", range(3))
def test_starts_in_bulk_are_those_that_would_be_made_one_at_a_time(monkeypatch, seed):
    def starts():
        site = Driver(Cluster.regular(12, 25))
        site.tell(SiteView(borrow_limits={"c": 500}), *map(queued, mixed_borrowers(seed)))
        assert site.planner.lender.queue
        return list(site.placements.items())

    in_bulk = starts()
    monkeypatch.setattr(placing, "IN_BULK", 10**6)
    monkeypatch.setattr(placing, "STARTS_PER_CALL", 1)
    assert len(in_bulk) > 200 and in_bulk == starts()


def test_parts_with_one_mesh_keep_it_though_their_loops_differ():
    parts = [Request(str(n), 32, declared=loop(500 + n), mesh=mesh_of("ring", 4)) for n in range(3)]
    (group,) = groups_of(parts, Cluster.regular(2, 8))
    assert [it.size for it in group.request.mesh] == [3, 4] and not group.request.declared
