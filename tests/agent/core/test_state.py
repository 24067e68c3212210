from collections.abc import Iterator
from unittest.mock import ANY

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from hocket.agent.core.events import (
    ApplyPlan,
    Audit,
    CallOffStart,
    CallOffStop,
    Disconnected,
    Event,
    ForgetTask,
    GiveUpOnPeers,
    Instruction,
    KeptEnd,
    Leave,
    StartTask,
    StopTask,
    Survivor,
    TaskGone,
    TaskId,
    TaskLasted,
    TaskStarted,
    Unready,
)
from hocket.agent.core.state import AgentState
from hocket.model.messages import Desired, Exit, Launch, NewEpoch, Peer, Pong, Status, TaskStatus
from hocket.model.parts import Part
from tests.agent.launches import launch

ONE = TaskId("1", 1)
DONE = Exit("exited", 0)


def desired(position: int, *launches: Launch, epoch: int = 5, to: str = "boot.0") -> Desired:
    return Desired(epoch, position, 0, to, launches)


def status(*tasks: TaskStatus, incarnation: str = "boot.0", replaces: str = "boot.0") -> Status:
    return Status(incarnation, replaces, "here", 29_500, tasks)


def feed(state: AgentState, *events: Event) -> list[Instruction]:
    """What the last event brings about, less the audit."""
    for event in events:
        instructions = state.handle(event)
        state.validate()
    return [each for each in instructions if not isinstance(each, Audit)]


def verdicts(state: AgentState, event: Event) -> list[str]:
    return [each.verdict for each in state.handle(event) if isinstance(each, Audit)]


@pytest.fixture
def state() -> Iterator[AgentState]:
    state = AgentState("boot", "here", 29_500)
    yield state
    state.validate()


def test_it_obeys_nothing_until_it_is_registered(state: AgentState) -> None:
    state.adopt([Survivor(ONE, (1,))])
    assert feed(state, desired(9, launch("2"), to="old")) == [
        status(TaskStatus("1", 1), replaces="old")
    ]
    assert verdicts(state, Pong(0, 0, epoch=7)) == []
    assert state.epoch == 0


def test_a_launch_on_standby_is_only_said_to_be_ready(state: AgentState) -> None:
    job = launch()
    ready = replace(status(), ready=(TaskStatus("1", 1),))
    assert feed(state, desired(1, replace(job, standby=True))) == [ready]
    assert feed(state, Unready("full")) == [replace(status(), problem="full")]
    assert feed(state, Unready("")) == [ready]
    assert feed(state, desired(2, job)) == [StartTask(job), status()]


def test_a_task_runs_once_and_is_remembered_until_it_is_omitted(state: AgentState) -> None:
    job = launch()
    assert feed(state, desired(1, job)) == [StartTask(job), status()]
    assert feed(state, desired(1, job)) == []
    assert feed(state, TaskStarted(ONE)) == [status(TaskStatus("1", 1))]
    assert feed(state, TaskGone(ONE, DONE)) == [status(TaskStatus("1", 1, DONE))]
    assert feed(state, Disconnected(), desired(2, job)) == [status(TaskStatus("1", 1, DONE))]
    assert feed(state, desired(3)) == [
        ForgetTask(ONE, KeptEnd(ONE, DONE, floor=(state.epoch, 3))),
        status(),
    ]
    assert [type(each) for each in feed(state, desired(2, job))] == [Leave]


@pytest.mark.parametrize("stale", [desired(99, launch(), epoch=5), Pong(0, 0, 5), NewEpoch(5)])
def test_an_older_epoch_is_rejected_and_does_nothing(state: AgentState, stale: Event) -> None:
    feed(state, desired(1))
    assert verdicts(state, Pong(0, 0, epoch=6)) == ["accept"]
    assert verdicts(state, stale) == ["reject"]
    assert [type(each) for each in feed(state, stale)] == [Leave]


def test_a_stop_that_comes_before_the_start_is_reported_as_unstarted(state: AgentState) -> None:
    unstarted = TaskStatus("1", 1, Exit("unstarted"))
    assert feed(state, desired(2, launch(stop=True))) == [status(unstarted)]


def test_a_withdrawal_spares_a_task_that_has_begun(state: AgentState) -> None:
    feed(state, desired(1, launch()), TaskStarted(ONE))
    assert feed(state, desired(2, launch(stop=True, unless_begun=True))) == []
    assert feed(state, desired(3, launch(stop=True))) == [StopTask(ONE, "the scheduler says so")]


def test_orders_that_come_while_a_task_starts_follow_its_start(state: AgentState) -> None:
    later = launch(stop=True, version=2)
    assert feed(state, desired(1, launch()), desired(2, later)) == [CallOffStart(ONE)]
    assert feed(state, TaskStarted(ONE))[:2] == [
        ApplyPlan(later),
        StopTask(ONE, "the scheduler says so"),
    ]


@pytest.mark.parametrize("next_one", [launch("2"), launch("1", attempt=2, slots=(1,))])
def test_an_orphan_keeps_out_its_slot_and_its_own_job(state: AgentState, next_one: Launch) -> None:
    state.adopt([Survivor(ONE, (0,))])
    assert feed(state, desired(1, next_one)) == [
        StopTask(ONE, "it is an orphan"),
        status(TaskStatus("1", 1)),
    ]
    assert feed(state, TaskGone(ONE, DONE)) == [ForgetTask(ONE, ANY), StartTask(next_one), status()]


def test_orphans_can_be_spared(state: AgentState) -> None:
    state.adopt([Survivor(ONE, (0,))])
    assert feed(state, replace(desired(1), spared=("1",))) == [
        CallOffStop(ONE),
        status(TaskStatus("1", 1)),
    ]


def test_a_survivor_takes_its_own_version_again_and_never_an_older(state: AgentState) -> None:
    state.adopt([Survivor(ONE, (0,), version=4)])
    assert verdicts(state, desired(1, launch(version=3))) == ["accept", "reject"]
    assert feed(state, desired(2, launch(version=3))) == []
    assert feed(state, desired(3, launch(version=4))) == [ApplyPlan(launch(version=4))]
    assert feed(state, desired(4, launch(version=4))) == []


def test_once_fenced_it_registers_anew_with_all_that_may_run(state: AgentState) -> None:
    feed(state, desired(1, launch("1"), launch("2")))
    listed = status(TaskStatus("1", 1, starting=True), incarnation="boot.1", replaces="")
    assert feed(state, desired(2, to="")) == [listed]
    assert StartTask(launch("2")) not in feed(state, TaskGone(ONE, DONE))


@settings(deadline=None, derandomize=True)
@given(st.data())
def test_no_order_of_messages_starts_a_task_twice_or_lowers_a_version(data: st.DataObject) -> None:
    log = [
        desired(
            position,
            *(
                launch(str(job), slots=(job % 2,), version=position, stop=position > job + 1)
                for job in range(max(0, position - 2), position + 1)
            ),
            epoch=position // 3,
        )
        for position in range(8)
    ]
    state = AgentState("boot", "here", 29_500)
    versions: dict[str, int] = {}
    to_come: list[Event] = []
    for _ in range(30):
        event = data.draw(st.sampled_from([*log, Disconnected(), *to_come * 4]))
        if event in to_come:
            to_come.remove(event)
        if isinstance(event, TaskStarted):
            to_come.append(TaskGone(event.task, DONE))
        for instruction in feed(state, event):
            match instruction:
                case StartTask(Launch(job=job, version=version)):
                    assert job not in versions
                    versions[job] = version
                    to_come.append(TaskStarted(TaskId(job, 1)))
                case ApplyPlan(Launch(job=job, version=version)):
                    assert version > versions[job]
                    versions[job] = version


BURST = [launch(str(slot), slots=(slot,)) for slot in range(8)]


def started(instructions: list[Instruction]) -> list[str]:
    return [each.launch.job for each in instructions if isinstance(each, StartTask)]


@pytest.mark.parametrize("doing_well", [TaskLasted(ONE), TaskGone(ONE, DONE)])
def test_a_burst_waits_until_one_of_its_first_three_does_well(doing_well: Event) -> None:
    state, first = AgentState("boot", "here", 29_500, ramps_up=True), TaskId("0", 1)
    assert started(feed(state, desired(1, *BURST))) == ["0", "1", "2"]
    assert not started(feed(state, TaskGone(first, Exit("exited", 1)), TaskLasted(first)))
    assert not started(feed(state, desired(2, *BURST[1:])))
    assert started(feed(state, TaskStarted(ONE), doing_well)) == ["3", "4", "5", "6", "7"]


def said_ready(instructions: list[Instruction]) -> list[str]:
    return [it.job for each in instructions if isinstance(each, Status) for it in each.ready]


def test_a_task_is_ready_only_once_it_would_be_started_at_once() -> None:
    state = AgentState("boot", "here", 29_500, ramps_up=True)
    waiting = [replace(each, standby=True) for each in BURST]
    assert said_ready(feed(state, desired(1, *waiting))) == ["0", "1", "2"]
    assert started(feed(state, desired(2, *BURST[:3], *waiting[3:]))) == ["0", "1", "2"]
    assert said_ready(feed(state, TaskStarted(ONE), TaskLasted(ONE))) == list("34567")
    assert started(feed(state, desired(3, *BURST))) == list("34567")


@pytest.mark.parametrize("is_stopped", [False, True])
def test_a_ready_task_that_never_starts_leaves_its_trial_to_another(is_stopped: bool) -> None:
    state = AgentState("boot", "here", 29_500, ramps_up=True)
    waiting = [replace(each, standby=True) for each in BURST]
    stopped = [replace(each, stop=True) for each in waiting[:3] if is_stopped]
    said = feed(state, desired(1, *waiting), desired(2, *waiting[3:], *stopped))
    assert said_ready(said) == ["3", "4", "5"]
    assert started(feed(state, desired(3, *BURST[3:]))) == ["3", "4", "5"]


def test_the_parts_of_a_set_wait_for_no_trial() -> None:
    state, plain = AgentState("boot", "here", 29_500, ramps_up=True), launch("0")
    spec = replace(plain.spec, part=Part(0, 8))
    parts = [replace(plain, job=str(n), spec=spec, slots=(n,)) for n in range(8)]
    assert sum(isinstance(it, StartTask) for it in feed(state, desired(1, *parts))) == 8


def test_after_three_failures_the_rest_are_handed_back_and_jobs_start_singly() -> None:
    state = AgentState("boot", "here", 29_500, ramps_up=True)
    feed(state, desired(1, *BURST))
    for slot in range(3):
        feed(state, TaskGone(TaskId(str(slot), 1), Exit("exited", 1)))
        said = state.handle(desired(2 + slot, *BURST[slot + 1 :]))
        assert not started(said)
    assert isinstance(said[-1], Status)
    assert [task.exit and task.exit.cause for task in said[-1].tasks] == ["unstarted"] * 5
    refusals = [each for each in said if isinstance(each, Audit) and each.verdict == "reject"]
    assert [each.launches[0].job for each in refusals] == ["3", "4", "5", "6", "7"]
    again = [replace(each, attempt=2) for each in BURST[3:]]
    assert started(feed(state, desired(5), desired(6, *again))) == ["3"]


GANG = launch(peers=(Peer(0, "here", 29_500), Peer(1, "there", 29_500)), gang_port=29_800)


RESTORED = replace(desired(3, GANG, to="void"), since=(0, 0, "", 0))


@pytest.mark.parametrize("end", [DONE, Exit("exited", 1), Exit("exited", 0, save="in_time")])
def test_after_a_restore_it_tells_of_every_end_with_its_latest_ticket(
    state: AgentState, end: Exit
) -> None:
    first, latest = (replace(GANG, ticket=each) for each in (b"first", b"latest"))
    feed(state, desired(0, first), TaskStarted(ONE), desired(1, latest), TaskGone(ONE, end))
    *_, said = feed(state, desired(2), RESTORED)
    assert isinstance(said, Status)
    assert said.ended == (TaskStatus("1", 1, end, ticket=b"latest"),)


def test_an_earlier_site_s_success_is_not_told_of_a_task_of_the_same_name(
    state: AgentState,
) -> None:
    state.kept_ends.keep([KeptEnd(ONE, DONE)])
    *_, said = feed(state, desired(1, GANG), TaskStarted(ONE), RESTORED)
    assert isinstance(said, Status)
    assert said.ended == ()


def test_a_forgotten_gang_gives_up_on_the_tasks_that_it_lacks(state: AgentState) -> None:
    feed(
        state, desired(1, replace(GANG, awaits_peers=True)), TaskStarted(ONE), desired(2, to="void")
    )
    assert GiveUpOnPeers(ONE) in feed(state, replace(desired(3, to="boot.1"), spared=("1",)))


def test_in_a_shutdown_it_hands_a_launch_back(state: AgentState) -> None:
    state.shut_down()
    (told,) = feed(state, desired(2, launch("1")))
    assert isinstance(told, Status) and told.problem == "it is shutting down"
    assert told.tasks[0].exit == Exit("unstarted", detail=told.problem)
