"""A server has begun more released jobs than its agent can list, and the backup is restored."""

from pathlib import Path

import pytest

from hocket.agent.core.events import TaskId
from hocket.agent.core.state import AgentState
from hocket.agent.executor import disk
from hocket.model.messages import MAX_RELEASED, Desired, Status
from hocket.model.spec import JobSpec
from hocket.scheduler.core.state import commands
from tests.scheduler.core.driver import START_S, Driver


@pytest.mark.parametrize(
    ("others", "first_restore_s", "refusal"),
    [(MAX_RELEASED, 30, "conflict"), (MAX_RELEASED - 1, 30, None), (MAX_RELEASED, -3600, None)],
    ids=["too many", "all listed", "before the job was submitted"],
)
def test_a_job_that_may_be_among_the_unlisted_is_not_released(
    site: Driver, others: int, first_restore_s: int, refusal: str | None
) -> None:
    job, agent = site.submit(JobSpec(("train",), 8)), AgentState("next", "host0", 9000)
    attempt = 1000 * (int(START_S) + first_restore_s) + 1
    for number in range(others + 1):
        agent.note_begun([TaskId(f"99_{number}", attempt)])
    site.do(commands.Restored(int(START_S) + 60))
    status = agent.handle(Desired(1, 1, 0, site.state.servers[0].incarnation))[-1]
    assert isinstance(status, Status)
    site.do(commands.Reported(0, 0, status))
    for number in 1, 2, 3:
        site.fence(number)
    assert site.refusal(commands.Release(job, "admin", False)) == refusal


def test_a_released_job_is_remembered_when_its_log_is_pruned(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(disk, "KEPT_LOGS", 0)
    monkeypatch.setattr(disk, "MAX_RELEASED", 1, raising=False)
    (kept := disk.AgentDisk(tmp_path)).create()
    released = [TaskId(job, 2 * 10**12 + int(job)) for job in "123"]
    for task in TaskId("4", 1), *released:
        kept.log_folder(task).mkdir()
    kept.prune_logs(())
    assert sorted(kept.logged_tasks()) == released[1:], "one more than is told, to show the rest"
