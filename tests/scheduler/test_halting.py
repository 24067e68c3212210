"""A replica that cannot apply an entry, or has diverged, stops answering and says why."""

import pytest

from hocket.client import OutcomeUnknown, Unavailable
from hocket.model.spec import JobSpec
from hocket.scheduler import timeouts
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


def test_a_diverged_replica_says_so_to_callers_and_to_prometheus(served: Served, monkeypatch):
    states = []

    def apply(state: State, entry: Entry) -> Changes:
        if state not in states:
            states.append(state)
        state.ledger.quotas["planted"] = states.index(state)
        return machine.apply(state, entry)

    monkeypatch.setattr(timeouts, "COMPARE_S", 0.5)
    monkeypatch.setattr(log_follower, "apply", apply)

    def get(path: str) -> tuple[int, bytes]:
        return request(served.http(served.site.person("admin"), 1), "GET", path)

    eventually(lambda: b"has diverged" in get("/readyz")[1])
    assert get("/v1/jobs")[0] == 503
    status, body = get("/metrics")
    assert status == 200 and b"hocket_ready 0.0" in body and b"hocket_jobs" not in body
    assert b"hocket_divergences_total" in body and b"hocket_divergences_total 0.0" not in body
