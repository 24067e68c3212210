"""The words of `hocket why`, in the cases that a small cluster seldom meets."""

import pytest
from msgspec.structs import replace

from hocket.model.api import JobDetail, JobState, KeptServers, SharedLink, TaskView, Why
from hocket.model.job import Profile, Report
from hocket.model.plan import Plan, Turns
from hocket.model.planning import Explanation, Running, Waiting
from hocket.model.spec import JobSpec
from hocket.scheduler.api.reasons import Circumstances, explain

NOW = Circumstances(
    now_s=100.0, free_accelerators=20, policy="hocket", timing=True, quotas={}, servers={"up": 4}
)
TIMED = Plan(Turns(440, 0, 50))
SHARED = [SharedLink(2, "rack1>spine0", ("9", "10"))]
TASKS = tuple(TaskView(number, f"server{number}", "running", False) for number in (0, 1))


def told(
    state: JobState,
    explanation: Explanation | None,
    plan: Plan = TIMED,
    now: Circumstances = NOW,
    tasks: tuple[TaskView, ...] = TASKS,
    overloaded: tuple[str, ...] = (),
    measured_loss: float | None = None,
    **changes: object,
) -> str:
    job = JobDetail(
        job="7",
        key="key",
        name="",
        user="alice",
        tenant="speech",
        pool="default",
        accelerators=16,
        priority=0,
        state=state,
        reason="",
        cancelled=False,
        attempt=1,
        exit_code=None,
        timed=bool(plan.turns),
        submitted_s=10.0,
        started_s=20.0,
        finished_s=None,
        hung_since_s=None,
        array=None,
        spec=JobSpec(("true",), 16),
        tasks=list(tasks),
        slots=tuple(range(8)),
        timing=True,
        version=1,
        plan=plan,
        profile=Profile(400, 0.45, 100),
        measured=None,
        history=[],
    )
    why = Why(replace(job, **changes), explanation, [0, 1], [], measured_loss, (), overloaded)
    if isinstance(explanation, Running) and explanation.neighbours:
        why = replace(why, shared_links=SHARED)
    return " ".join(explain(why, now))


@pytest.mark.parametrize(
    ("waiting", "expected"),
    [
        (Waiting("slots"), "has 20 free, but in pieces that it cannot use"),
        (Waiting("slots", too_small=1), "has 20 free, but on servers that it cannot use"),
        (Waiting("behind", behind="3"), "1m30s ago, and waits behind job 3"),
        (
            Waiting("fit", loss=0.25, until_s=160),
            "25.0% of the job's own. It stops being choosy in 1m",
        ),
    ],
)
def test_a_wait_is_explained(waiting: Waiting, expected: str) -> None:
    assert expected in told("queued", waiting)


@pytest.mark.parametrize(
    ("latest_start_s", "expected"),
    [(7300.0, "will start within 2h00m at the latest"), (None, "jobs have no time limit")],
)
def test_the_first_job_is_told_its_latest_start(
    latest_start_s: float | None, expected: str
) -> None:
    words = told("queued", Waiting("slots", first=True, latest_start_s=latest_start_s))
    assert "It is first in the queue" in words and expected in words
    assert "first in the queue" not in told("queued", Waiting("slots"))


def test_the_first_job_is_not_also_told_that_another_goes_first() -> None:
    words = told("queued", Waiting("behind", behind="7", first=True))
    assert "It is first in the queue" in words and "job 7, which may pass it" in words
    assert "behind" not in words and "goes first" not in words


def test_a_job_with_segments_is_told_that_odd_servers_are_of_no_use() -> None:
    words = told("queued", Waiting("slots"), spec=JobSpec(("train",), 16, segment=2))
    assert "a rack's idle servers are of use to it only 2 at a time" in words


def test_a_job_is_told_which_server_keeps_its_quota_in_doubt() -> None:
    words = told("queued", Waiting("quota"), now=NOW._replace(unheard_server="gpu3, which is off"))
    assert "may be using it on gpu3, which is off." in words


@pytest.mark.parametrize(("quota", "never"), [(8, True), (16, False)])
def test_a_job_is_told_if_its_quota_could_never_hold_it(quota: int, never: bool) -> None:
    words = told("queued", Waiting("quota"), now=NOW._replace(quotas={"speech": quota}))
    assert ("cannot start until an operator" in words) == never


@pytest.mark.parametrize(
    ("free_loss", "expected"), [(0.17, "timing saves it 8.0%"), (0.05, "it gives up 4.0% for its")]
)
def test_what_timing_saves_or_costs_is_told(free_loss: float, expected: str) -> None:
    words = told("running", Running({2: ("9", "10")}, free_loss=free_loss, planned_loss=0.09))
    assert "It may share rack1>spine0 with jobs 9 and 10." in words
    assert expected in words


def test_a_job_is_said_to_be_alone_only_by_a_planner_that_would_know() -> None:
    alone = "competes with no other job"
    assert alone in told("running", Running({}), Plan())
    assert alone not in told("running", None)
    assert alone not in told("running", Running({}), Plan(), NOW._replace(policy="best-fit"))


def test_a_job_that_overloads_a_link_by_itself_is_told_that() -> None:
    words = told("running", Running({}), Plan(), overloaded=("rack0>spine1",))
    assert (
        "estimated to overload rack0>spine1 by itself." in words and "competes with no" not in words
    )


def test_a_gang_that_has_broken_up_is_not_told_to_ask_again() -> None:
    words = told("running", None, Plan(), tasks=(TASKS[0], replace(TASKS[1], state="gone")))
    assert "tasks have ended" in words and "ask again" not in words


def test_a_job_of_which_nothing_is_known_is_told_no_losses() -> None:
    words = told("running", Running({2: ("9",)}, own_loss=0.3, planned_loss=0.2), Plan())
    assert "how much it sends, are not known yet" in words
    assert "%" not in words


def test_what_is_known_is_told_with_its_source() -> None:
    known = Running(
        {}, 0.3, profile_source="measured", traffic="rings", traffic_source="remembered"
    )
    words = told("running", known, Plan())
    assert "a loop of 400 ms, as measured" in words
    assert "Its traffic, as remembered from earlier jobs of its recipe: rings." in words
    assert "its links cost it an estimated 30.0%" in words
    assert "If the guess" in told("running", replace(known, traffic_source="guess"), Plan())


@pytest.mark.parametrize("plan", [Plan(), TIMED])
def test_an_estimated_loss_gives_way_to_a_measured_one(plan: Plan) -> None:
    known = Running({2: ("9",)}, 0.051, 0.3, 0.07, "measured", True, "rings", "measured")
    before, after = (told("running", known, plan, measured_loss=loss) for loss in (None, 0.001))
    assert "estimated 5.1%" in before and "estimated 7.0%" in before and "It shares" in before
    assert "lost 0.1%" in after and "5.1%" not in after and "7.0%" not in after


def test_a_backoff_an_avoided_server_and_a_kept_room_are_told() -> None:
    words = told("queued", None, backoff_s=3.2, restarts_used=2, avoids=("gpu7",), room=("gpu1",))
    for expected in "waits 4s more before it runs again", "avoids gpu7", "kept for it on gpu1":
        assert expected in words


def test_a_job_is_told_what_it_keeps_and_waits_for() -> None:
    words = told("queued", Waiting("stops"), keeps=KeptServers(3, ("gpu7",), ("gpu2",), 539.5))
    assert "keeps 3 idle servers for up to 9m" in words and "replacement for gpu7" in words
    assert "jobs on gpu2 to save" in words and "leave it their servers" not in words


@pytest.mark.parametrize("free_loops", [0, 5])
def test_a_gate_that_has_set_its_plan_aside_is_said_to(free_loops: int) -> None:
    measured = Report(5, 220, 4, 260, 180, 0, free_loops=free_loops)
    text = told("running", Running({2: ("9",)}, profile_source="measured"), measured=measured)
    assert ("its latest loops ran free" in text) == bool(free_loops)


def test_a_job_that_waits_for_room_is_told_of_servers_that_take_no_jobs() -> None:
    def waiting(explanation: Waiting | None, up: int) -> str:
        now = NOW._replace(servers={"up": up, "unready": 3, "silent": 1, "drained": 0})
        return told("queued", explanation, now=now)

    assert "No server can take a job: 3 unready and 1 silent." in waiting(None, up=0)
    assert "Some servers take no jobs: 3 unready and 1 silent." in waiting(Waiting("slots"), up=2)
    assert "unready" not in waiting(Waiting("quota"), up=2)
    assert "hocket servers" not in told("queued", Waiting("slots"))


def test_a_job_that_was_handed_back_is_not_said_to_have_failed():
    handed_back = NOW._replace(last_end="withdrawal")
    assert "could not be started" in told("queued", None, now=handed_back, backoff_s=3.2)
