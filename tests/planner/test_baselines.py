from hocket.model.cluster import Cluster
from hocket.model.job import Request
from hocket.model.planning import JobGone, JobQueued, Start
from hocket.planner.planner import Planner
from hocket.planner.policies.baselines import BACKFILL_DEPTH, BestFit, FirstFit, tightest_racks

CLUSTER = Cluster.regular(2, 4)


def submit(planner: Planner, *requests: Request, now_s: float = 0) -> dict[str, tuple[int, ...]]:
    for request in requests:
        planner.tell(JobQueued(request))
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
        planner.tell(JobGone(name, 1000))
    assert list(submit(planner, now_s=1000)) == ["first"]


def test_backfill_looks_only_so_far() -> None:
    planner = BestFit(CLUSTER)
    submit(planner, Request("running", 8))
    giants = [Request(f"giant{number}", 64) for number in range(BACKFILL_DEPTH)]
    small = [Request(name, 8, time_limit_s=60) for name in ("seen", "unseen")]
    assert list(submit(planner, *giants, *small)) == ["seen"]


def test_a_higher_priority_goes_first() -> None:
    jobs = [Request("early", 64), Request("urgent", 64, priority=1)]
    assert list(submit(BestFit(CLUSTER), *jobs)) == ["urgent"]
