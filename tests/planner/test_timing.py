"""Who is timed with whom, and whether it does what was promised when the bursts are simulated."""

import pytest
from msgspec.structs import replace

from hocket.model.job import Profile, Report, Request
from hocket.model.plan import Turns
from hocket.model.planning import (
    JobMeasured,
    Policy,
    Replan,
    Running,
    SiteView,
)
from hocket.planner.timing import affinity
from hocket.planner.timing.payoff import FIRST_REST_LOOPS
from hocket.sim.network.network import Network
from hocket.sim.workload import JobSpec, Overlap
from tests.known_bugs import known_bug, the_bug
from tests.planner.driver import LINK_GBPS, Driver, loop, one_spine
from tests.planner.views import adopted, queued


def chain(*profiles: Profile, policy: Policy = "hocket") -> Driver:
    """Job n has a server in racks n and n + 1, so it meets the jobs before and after it."""
    driver = Driver(one_spine(len(profiles) + 1, 2), policy)
    for index, profile in enumerate(profiles):
        driver.adopt(str(index), (2 * index + 1, 2 * index + 2), profile)
    driver.tell(SiteView(timing=True))
    return driver


def simulated_losses(driver: Driver, profiles: tuple[Profile, ...]) -> list[float]:
    specs = [
        JobSpec("", 0, 16, 10**9, p.iteration_ms, p.comm_fraction, p.gbps, jitter=p.jitter)
        for p in profiles
    ]
    specs = [
        replace(spec, gbps=LINK_GBPS, overlap=Overlap(p.gbps / LINK_GBPS)) if p.overlaps else spec
        for spec, p in zip(specs, profiles, strict=True)
    ]
    network = Network(driver.cluster, specs)
    for index in range(len(profiles)):
        network.start(index, driver.placements[str(index)].servers)
        network.replan(index, driver.plans[str(index)])
    network.run(20 * max(profile.iteration_ms for profile in profiles))
    return list(1 - network.totals["worth_ms"] / network.totals["elapsed_ms"])


@pytest.mark.parametrize(
    ("profiles", "most_loss"),
    [
        ((loop(500), loop(500)), 0.02),
        ((loop(400), loop(440)), 0.06),
        ((loop(500, 0.55), loop(500, 0.55)), 0.11),
        ((loop(500, 0.3, jitter=0.06), loop(490, 0.3, jitter=0.06)), 0.04),
        ((loop(40, 1 / 4, 0.003), loop(60, 1 / 6, 0.003)), 0.01),  # the paper's example
        ((loop(286), loop(298), loop(310)), 0.06),
    ],
)
def test_timed_jobs_lose_little_and_about_what_the_planner_expects(
    profiles: tuple[Profile, ...], most_loss: float
) -> None:
    driver = chain(*profiles)
    losses = simulated_losses(driver, profiles)
    assert sum(losses) / len(losses) < most_loss
    for index, loss in enumerate(losses):
        why = driver.planner.explain(str(index))
        assert driver.turns(str(index))
        assert isinstance(why, Running)
        assert why.planned_loss == pytest.approx(loss, abs=0.015)


def overlapped(span: float, on_the_wire: float) -> Profile:
    return Profile(500, span, LINK_GBPS * on_the_wire / span, overlaps=True)


def test_jobs_whose_link_is_mostly_idle_are_left_alone() -> None:
    driver = chain(overlapped(0.7, 0.24), overlapped(0.7, 0.24))
    assert not any(plan.turns for plan in driver.plans.values())


def test_bursts_that_overlap_compute_gain_by_turns_though_their_spans_must_meet() -> None:
    profiles = overlapped(0.7, 0.55), overlapped(0.7, 0.55)
    free = simulated_losses(chain(*profiles, policy="hocket-untimed"), profiles)
    assert max(simulated_losses(chain(*profiles), profiles)) < 0.65 * min(free)


def test_jobs_run_free_when_padding_would_cost_more_than_collisions() -> None:
    driver = chain(loop(500), loop(830))
    assert not any(plan.turns for plan in driver.plans.values())


@pytest.mark.parametrize(
    "claim", [Profile(3_600_000, 0.999, 1_000_000, 0), loop(1150, 0.9), loop(560, 0.6, 0.0)]
)
def test_a_small_job_is_not_given_up_for_a_large_one(claim: Profile) -> None:
    driver = Driver(one_spine(2, 33))
    driver.adopt("small", (0, 33), loop(447))
    driver.adopt("large", (*range(1, 33), *range(34, 66)), claim)
    driver.tell(SiteView(timing=True))
    why = driver.planner.explain("small")
    assert isinstance(why, Running)
    assert why.planned_loss <= why.free_loss + 0.05


def test_a_neighbour_that_never_sends_what_it_claims_costs_under_5_points() -> None:
    driver = chain(loop(400), loop(460))
    assert driver.turns("0").period_ms > 460
    assert simulated_losses(driver, (loop(400), Profile(460, 0.45, gbps=1e-6)))[0] < 0.05


def test_a_group_runs_free_for_a_while_when_its_turns_do_not_pay() -> None:
    driver = chain(loop(500), loop(500))

    def report(loops: int, burst_ms: float, hold_ms: float) -> None:
        for _ in range(loops // 4):
            measured = Report(4, 275, 10, burst_ms, 225, 225 * 400 * 125_000, hold_ms, skips=1)
            driver.tell(JobMeasured("0", measured))

    report(200, burst_ms=230, hold_ms=60)  # far worse than promised, but better than free
    assert driver.turns("0") and driver.turns("1")
    report(24, burst_ms=330, hold_ms=120)
    assert not any(plan.turns for plan in driver.plans.values())
    report(FIRST_REST_LOOPS, burst_ms=330, hold_ms=0)
    assert driver.turns("0") and driver.turns("1")


@known_bug("free jobs are taken to meet by chance, whatever they report")
def test_jobs_that_collide_in_every_loop_are_timed() -> None:
    driver = chain(loop(500, 0.2), loop(580, 100 / 580))
    for _ in range(50):
        for job, compute_ms in ("0", 400), ("1", 480):
            report = Report(4, compute_ms, 5, 640 - compute_ms, 100, 100 * 400 * 125_000)
            driver.tell(JobMeasured(job, report))
    with the_bug():
        assert driver.turns("0") and driver.turns("1")


@known_bug("they are taken to meet by chance")
def test_equal_jobs_whose_bursts_never_meet_are_not_slowed_by_turns() -> None:
    driver = chain(*(profiles := (loop(500, 0.4, jitter=0.04),) * 2))
    driver.tell(SiteView(timing=False))
    unhindered = Report(4, 300, 20, 200, 200, 200 * 400 * 125_000, free_loops=4)
    for _ in range(50):
        driver.tell(JobMeasured("0", unhindered), JobMeasured("1", unhindered), after_s=2.0)
    driver.tell(SiteView(timing=True))
    with the_bug():
        assert not driver.plans["0"].turns or max(simulated_losses(driver, profiles)) < 0.01


def test_a_new_period_leaves_the_next_turn_where_it_was() -> None:
    driver = chain(loop(500), loop(500))
    driver.now_s = 1.8e9
    before = driver.turns("0"), driver.turns("1")
    for _ in range(3):
        driver.tell(JobMeasured("1", Report(12, 300, 10, 225, 225, 225 * 400 * 125_000)))
    after = driver.turns("0"), driver.turns("1")
    assert after[0].period_ms > before[0].period_ms

    def until_next_ms(turns: Turns) -> float:
        return (turns.shift_ms - driver.now_s * 1000) % turns.period_ms

    moves_ms = [
        until_next_ms(new) - until_next_ms(old) for old, new in zip(before, after, strict=True)
    ]
    assert min(map(abs, moves_ms)) < 0.01


def test_timing_is_not_said_to_save_a_stranger_that_spoils_a_group() -> None:
    one, other, stranger = (
        affinity.Node(name, 2, loop_ms, 0.45 * loop_ms, 10, may_time=True)
        for name, loop_ms in (("one", 500), ("other", 500), ("stranger", 830))
    )
    one.link({other: 1.0})
    for node, turns in list(affinity.solve([one, other])[0].turns()):
        node.turns = turns
    stranger.link({one: 1.0})
    assert affinity.saving(stranger) < 0.5


def test_the_untimed_policy_times_nothing() -> None:
    driver = chain(loop(500), loop(500), policy="hocket-untimed")
    assert not any(plan.turns for plan in driver.plans.values())


def test_part_of_a_component_is_timed_beside_a_mild_stranger() -> None:
    driver = chain(loop(500), loop(500), Profile(1234, 0.3, gbps=30))
    assert driver.turns("0").period_ms == driver.turns("1").period_ms
    assert driver.plans["2"].turns is None


def test_a_departure_frees_its_partner_and_touches_nobody_else() -> None:
    driver = Driver(one_spine(20, 2))
    for pair in range(10):
        for half in range(2):
            driver.adopt(f"{pair}.{half}", (4 * pair + half, 4 * pair + half + 2), loop(500))
    assert len(driver.tell(SiteView(timing=True))) == 20
    assert [(each.job, each.plan.turns) for each in driver.end("3.0")] == [("3.1", None)]


def test_a_newcomer_fits_in_without_moving_the_jobs_already_in_step() -> None:
    driver = chain(loop(500, 0.35), loop(500, 0.35), loop(490, 0.35))
    driver.end("2")
    driver.adopt("filler", (0,), None)
    driver.adopt("other filler", (7,), None)
    before = driver.turns("0"), driver.turns("1")
    driver.tell(queued(Request("new", 16, declared=loop(490, 0.35))))
    assert driver.turns("new").period_ms == before[0].period_ms
    for old, new in zip(before, (driver.turns("0"), driver.turns("1")), strict=True):
        assert (new.period_ms, new.shift_ms) == (old.period_ms, old.shift_ms)


def test_a_new_planner_adopts_the_plans_and_their_groups_without_changing_any() -> None:
    old = chain(loop(500), loop(505), loop(495))
    new = Driver(old.cluster)
    views = [
        adopted(job.request, job.placement, job.started_s, job.plan, job.profile)
        for job in old.planner.running.values()
    ]
    assert new.tell(*views) == []
    assert new.planner.explain("1") == old.planner.explain("1")


def test_timing_can_be_switched_off_for_one_job_and_on_again() -> None:
    driver = chain(loop(500), loop(500))
    decisions = driver.tell(driver.view("0", timing=False))
    assert all(isinstance(each, Replan) and not each.plan.turns for each in decisions)
    assert len(decisions) == 2
    driver.tell(driver.view("0", timing=True))
    assert driver.turns("0").period_ms == driver.turns("1").period_ms


def test_a_job_goes_beside_the_neighbour_whose_loop_is_like_its_own() -> None:
    driver = Driver(one_spine(4, 2))
    driver.adopt("unlike", (0, 2), loop(830))
    driver.adopt("alike", (4, 6), loop(505))
    driver.tell(queued(Request("new", 16, declared=loop(500))))
    assert set(driver.placements["new"].servers) == {5, 7}
    assert driver.turns("new").period_ms == driver.turns("alike").period_ms


def test_a_flood_is_started_first_and_timed_afterwards() -> None:
    driver = Driver(one_spine(120, 2))
    flood = [queued(Request(str(number), 24, declared=loop(500))) for number in range(80)]
    decisions = driver.tell(*flood)
    assert not any(each.plan.turns for each in decisions[:64])
    assert sum(bool(plan.turns) for plan in driver.plans.values()) > 40
