import pytest
from msgspec.structs import replace

from hocket.model.cluster import Cluster
from hocket.model.job import Request
from hocket.model.planning import Start, Stop
from hocket.planner.placement.choosing import tightest_racks
from hocket.planner.planner import Planner
from hocket.planner.policies.baselines import BACKFILL_DEPTH, BestFit, FirstFit
from hocket.planner.policies.switches import PATIENCE_S, STOPS_AFTER_S, Switches, Tidy
from hocket.sim.policies import planner_for
from tests.planner.views import (
    gone,
    queued,
)

CLUSTER = Cluster.regular(2, 4)


def submit(planner: Planner, *requests: Request, now_s: float = 0) -> dict[str, tuple[int, ...]]:
    for request in requests:
        planner.tell(queued(request))
    return {d.job: d.placement.servers for d in planner.decide(now_s) if isinstance(d, Start)}


def test_best_fit_takes_the_tightest_rack_or_else_all_of_the_emptiest() -> None:
    idle = [[0, 1, 2], [10, 11], [20, 21], [30, 31, 32], [40]]
    assert tightest_racks(idle, 2) == [10, 11]
    assert tightest_racks(idle, 4) == [0, 1, 2, 40]
    assert tightest_racks(idle, 8) == [0, 1, 2, 30, 31, 32, 10, 11]


def test_a_small_job_goes_to_the_fullest_server_with_room_or_under_first_fit_the_lowest() -> None:
    jobs = [Request("a", 3), Request("b", 6), Request("c", 2), Request("d", 24), Request("e", 24)]
    best, first = submit(BestFit(CLUSTER), *jobs), submit(FirstFit(CLUSTER), *jobs[:4])
    assert (best["c"], best["d"]) == ((1,), (4, 5, 6))
    assert (first["c"], first["d"]) == ((0,), (2, 3, 4))


def test_later_jobs_start_only_if_they_cannot_delay_the_first() -> None:
    planner = BestFit(CLUSTER)
    submit(planner, Request("running", 32, time_limit_s=1000))
    started = submit(
        planner,
        Request("first", 56),
        Request("too long", 16, time_limit_s=901),
        Request("left over", 8),
        Request("nothing left over", 8),
        Request("short", 16, time_limit_s=899),
        now_s=100,
    )
    assert list(started) == ["left over", "short"]
    for name in ("running", "short"):
        planner.tell(gone(name, 1000))
    assert list(submit(planner, now_s=1000)) == ["first"]


def test_all_that_is_freed_at_the_reserved_moment_is_left_over() -> None:
    planner = BestFit(CLUSTER)
    submit(planner, Request("one", 24), Request("its twin", 24))
    assert list(submit(planner, Request("first", 40), Request("spare", 16), now_s=9)) == ["spare"]


def holes_of_two(patience_s: float = PATIENCE_S) -> Switches:
    """Each rack has two idle servers."""
    planner = Switches(CLUSTER, patience_s)
    submit(planner, *(Request(f"on {server}", 8) for server in range(8)))
    for server in (0, 1, 4, 5):
        planner.tell(gone(f"on {server}", 0))
    return planner


def test_switches_starts_the_largest_job_that_fits_in_the_fewest_racks() -> None:
    jobs = [Request("needs a rack", 24), Request("small", 8), Request("a", 16), Request("b", 16)]
    assert submit(holes_of_two(), *jobs) == {"a": (0, 1), "b": (4, 5)}


@pytest.mark.parametrize("patience_s", [3600, PATIENCE_S])
def test_switches_scatters_the_first_job_when_its_patience_is_over(patience_s: float) -> None:
    planner = holes_of_two(patience_s)
    assert submit(planner, Request("needs a rack", 24), now_s=100) == {}
    assert submit(planner, now_s=99 + patience_s) == {}
    assert submit(planner, now_s=100 + patience_s) == {"needs a rack": (0, 1, 4)}


@pytest.mark.parametrize(("submit_s", "stopped"), [(9, ["on 6"]), (1, [])])
def test_tidy_stops_as_few_younger_jobs_as_give_the_first_its_rack(
    submit_s: float, stopped: list[str]
) -> None:
    planner = Tidy(CLUSTER)
    submit(planner, *(Request(f"on {n}", 8, submit_s, stoppable=n != 7) for n in range(8)))
    for server in (0, 4, 5):
        planner.tell(gone(f"on {server}", 100))
    assert submit(planner, Request("first", 24, submit_s=5), now_s=100) == {}
    assert planner.decide(99 + STOPS_AFTER_S) == []
    assert planner.decide(100 + STOPS_AFTER_S) == [Stop(job, "room", "first") for job in stopped]
    for job in stopped:
        assert submit(planner, Request("would take the room", 16, 2000), now_s=2000) == {}
        planner.tell(gone(job, 2010, finished=False))
        assert submit(planner, now_s=2010) == {"first": (4, 5, 6)}


@pytest.mark.parametrize("leaving", ["grace_s", "save_limit_s"])
def test_backfill_counts_the_time_that_a_job_is_given_to_leave(leaving: str) -> None:
    slow = replace(Request("slow to leave", 16, time_limit_s=900), **{leaving: 300})
    for planner, started in [
        (BestFit(CLUSTER), []),
        (planner_for("best-fit", CLUSTER, 0), [slow.name]),
    ]:
        submit(planner, Request("running", 32, time_limit_s=1000))
        assert list(submit(planner, Request("first", 64), slow)) == started


def test_backfill_looks_only_so_far() -> None:
    planner = BestFit(CLUSTER)
    submit(planner, Request("running", 8))
    giants = [Request(f"giant{number}", 64) for number in range(BACKFILL_DEPTH)]
    small = [Request(name, 8, time_limit_s=60) for name in ("seen", "unseen")]
    assert list(submit(planner, *giants, *small)) == ["seen"]


def test_a_higher_priority_goes_first() -> None:
    jobs = [Request("early", 64), Request("urgent", 64, priority=1)]
    assert list(submit(BestFit(CLUSTER), *jobs)) == ["urgent"]
