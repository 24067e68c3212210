"""A job that format 1 accepted with --requeue-at-limit and no lasting checkpoint is renewed."""

import pytest

from hocket.model.messages import Exit
from hocket.model.spec import JobSpec
from tests.scheduler.core.driver import Driver


@pytest.mark.parametrize("checkpoint", [None, "relative"])
@pytest.mark.parametrize("has_left_well", [True, False])
def test_if_its_trainers_left_well(
    site: Driver, checkpoint: str | None, has_left_well: bool
) -> None:
    spec = JobSpec(
        ("train",),
        8,
        time_limit_s=30.0,
        stoppable=True,
        requeue_at_limit=True,
        checkpoint=checkpoint,
    )
    job = site.run(spec, 0)
    site.wait(31)
    site.report(0, job, Exit("time_limit", save="in_time" if has_left_well else "failed"))
    assert site.state_of(job) == ("queued" if has_left_well else "failed")
