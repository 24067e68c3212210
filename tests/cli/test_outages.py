"""Exit codes tell the truth about a job while the scheduler or its server is away."""

import ssl
from collections.abc import Iterator
from types import SimpleNamespace
from typing import Any
from unittest.mock import Mock, patch

import pytest

from hocket.client import Client, Refused, Unavailable
from hocket.client.caller import Caller
from hocket.model import api, routes
from tests.cli.shell import Shell

AWAY = Unavailable("unavailable", "no replica could serve this, and it changed nothing")
SUCCEEDED = SimpleNamespace(job="7", state="succeeded", attempt=1, array=None, part=None)
SUCCEEDED.label, SUCCEEDED.requeued_s = "7", None
SUCCEEDED.submitted_s = SUCCEEDED.started_s = SUCCEEDED.finished_s = 1.0
LOST = SimpleNamespace(**vars(SUCCEEDED) | {"state": "failed"}, outcome="was lost", exit_code=9)
LOST.first_failed = LOST.failed_rank = None


class Scheduler:
    """It answers a call only if that would have outlasted the outage."""

    def __init__(self) -> None:
        self.outage_s = 0.0
        self.spared: list[object] = [routes.SUBMIT, routes.LOG]
        self.answers: dict[object, object] = {
            routes.SUBMIT: api.Acknowledgement("7", False),
            routes.STATUS: SUCCEEDED,
            routes.JOBS: SimpleNamespace(jobs=[SUCCEEDED], more=False),
            routes.WHOAMI: SimpleNamespace(name="admin", restored_s=0),
            routes.LOG: api.LogPage(1, b"end", 0, 3, 3, complete=True),
        }

    def call(self, route: object, given: object, within_s: float, **_: object) -> Any:
        if route not in self.spared and within_s < self.outage_s:
            raise AWAY
        if isinstance(answer := self.answers[route], Exception):
            raise answer
        return answer


@pytest.fixture
def scheduler() -> Iterator[Scheduler]:
    scheduler, client = Scheduler(), Client(["https://replica:1"], ssl.create_default_context())
    with (
        patch.object(Caller, "call", scheduler.call),
        patch.object(Client, "for_site", Mock(return_value=client)),
    ):
        yield scheduler


@pytest.mark.parametrize("line", ["wait 7", "wait --name sweep", "submit --follow true"])
def test_a_wait_that_begins_in_an_outage_outlasts_it(
    offline: Shell, scheduler: Scheduler, line: str
) -> None:
    scheduler.outage_s = 590
    if line.startswith("submit"):  # its outage begins once the job is acknowledged
        scheduler.spared.append(routes.WHOAMI)
    assert offline.attempt(line).code == 0


@pytest.mark.parametrize("line", ["wait 7", "wait --name sweep"])
def test_a_timeout_in_an_outage_is_a_timeout(
    offline: Shell, scheduler: Scheduler, line: str
) -> None:
    scheduler.outage_s = 3600
    assert offline.attempt(f"{line} --timeout 20s").code == 124
    assert offline.attempt(f"{line} --timeout 1h").code == 69


@pytest.mark.parametrize(("job", "code"), [(SUCCEEDED, 0), (LOST, 9)])
def test_following_a_job_whose_log_is_out_of_reach_exits_as_the_job_did(
    offline: Shell, scheduler: Scheduler, job: object, code: int
) -> None:
    scheduler.answers |= {routes.STATUS: job, routes.LOG: AWAY}
    result = offline.attempt("submit --follow true")
    assert result.code == code
    assert "log" in result.err
    assert "changed nothing" not in result.err


@pytest.mark.parametrize("line", ["submit -f true", "submit -f --array 0-1 true", "shell true"])
@pytest.mark.parametrize("error", [AWAY, Refused("unauthenticated", "revoked")])
def test_nothing_after_an_acknowledgement_passes_for_a_refusal(
    offline: Shell, scheduler: Scheduler, line: str, error: Refused
) -> None:
    scheduler.answers[routes.STATUS] = error
    with patch("signal.signal"):
        result = offline.attempt(line)
    assert result.code == 75
    assert "job 7 was submitted" in result.err
    assert "changed nothing" not in result.err


def test_a_job_that_is_forgotten_during_a_wait_still_counts(
    offline: Shell, scheduler: Scheduler
) -> None:
    newer = SimpleNamespace(job="8", label="8", state="running", array=None)
    scheduler.answers[routes.JOBS] = SimpleNamespace(jobs=[newer, SUCCEEDED], more=False)
    remembered = {"7", "8"}

    def wait(_: Client, job: str, timeout_s: float) -> object:
        if job not in remembered:
            raise Refused("not_found", f"there is no job {job}")
        remembered.discard("7")
        return SUCCEEDED

    with patch.object(Client, "wait", wait):
        assert offline.attempt("wait --name nightly").code == 0
