"""A replica that cannot apply an entry goes no further, stays up, and says why."""

import pytest

from hocket.client import OutcomeUnknown, Unavailable
from hocket.model.spec import JobSpec
from hocket.scheduler.core import machine
from hocket.scheduler.core.state.commands import Entry, Submit
from hocket.scheduler.core.state.state import Changes, State
from hocket.scheduler.replication import log_follower
from tests.scheduler.served import Served, request
from tests.waiting import eventually


def test_no_replica_carries_on_with_half_an_entry(
    served: Served, monkeypatch: pytest.MonkeyPatch
) -> None:
    def apply(state: State, entry: Entry) -> Changes:
        changes = machine.apply(state, entry)
        if any(isinstance(c := p.command, Submit) and c.key == "fatal" for p in entry.proposals):
            raise OverflowError("planted")
        return changes

    monkeypatch.setattr(log_follower, "apply", apply)
    job = served.client().submit(JobSpec(("train",))).job

    def is_halted(replica: int) -> bool:
        with pytest.raises((OutcomeUnknown, Unavailable)):
            served.client(within_s=1.0).submit(JobSpec(("train",)), "fatal")
        status, body = request(served.http(None, replica), "GET", "/readyz")
        return status == 503 and b"OverflowError: planted" in body

    for replica in 0, 1:
        eventually(lambda: is_halted(replica))  # noqa: B023
        status, body = request(
            served.http(served.site.person("admin"), replica), "GET", f"/v1/jobs/{job}"
        )
        assert status == 503
        assert b"could not apply" in body
