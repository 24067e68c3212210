"""A removed server never answers again, so its logs are lost and not merely out of reach."""

import pytest

from hocket.client import Refused
from hocket.model import api, routes
from hocket.model.messages import Desired, Exit, TaskStatus
from hocket.model.spec import JobSpec
from tests.scheduler.served import Served
from tests.waiting import eventually


def job_of_a_removed_server(served: Served, restarts: int) -> str:
    admin, agent = served.client(), served.agent(0)
    job = admin.submit(JobSpec(("train",), 8, restarts=restarts)).job
    agent.expect(Desired, lambda desired: desired.launches)
    agent.report(TaskStatus(job, 1))
    eventually(lambda: admin.status(job).state == "running")
    admin.call(routes.DRAIN, api.Reason("old"), server=0)
    agent.report(TaskStatus(job, 1, Exit("exited", 1)))
    eventually(lambda: admin.status(job).state in ("failed", "queued"))
    admin.call(routes.REMOVE_SERVER, api.Input(), server=0)
    return job


def test_the_log_is_said_to_be_lost(served: Served) -> None:
    job = job_of_a_removed_server(served, restarts=0)
    with pytest.raises(Refused, match="was removed") as caught:
        list(served.client(within_s=10).follow_log(job))
    assert caught.value.code == "not_found"


def test_that_of_an_earlier_attempt_is_shown_as_missing(served: Served) -> None:
    job = job_of_a_removed_server(served, restarts=1)
    served.agent(1).expect(Desired, lambda desired: desired.launches)
    (page,) = served.client(within_s=10).read_log(job, attempt=1, offset=-100)
    assert (page.data, page.next_offset, page.missing, page.complete) == (b"", 0, True, True)
