"""What callers see of a replica that cannot apply an entry, or has diverged."""

from contextlib import suppress

import pytest

from hocket.cli import doctor
from hocket.client import OutcomeUnknown, Refused, Unavailable
from hocket.model.spec import JobSpec
from hocket.scheduler import timeouts
from hocket.scheduler.core import machine
from hocket.scheduler.core.state.commands import Entry, Submit
from hocket.scheduler.core.state.state import Changes, State
from hocket.scheduler.replication import log_follower
from tests.scheduler.served import Served, request
from tests.waiting import eventually


@pytest.mark.plants_a_bug
@pytest.mark.parametrize("to_the_leader", [True, False])
def test_a_request_that_raises_is_refused_outright_and_shown(served, monkeypatch, to_the_leader):
    def is_fatal(proposal):
        return isinstance(proposal.command, Submit) and proposal.command.key == "fatal"

    def apply(state: State, entry: Entry) -> Changes:
        changes = machine.apply(state, entry)
        if any(map(is_fatal, entry.proposals)) and not state.ledger.voids:
            raise OverflowError("a secret")
        return changes

    served.store.will_be_voided = lambda it: is_fatal(it) and not served.store.truth.ledger.voids
    monkeypatch.setattr(log_follower, "apply", apply)
    before = served.client("alice").submit(JobSpec(("train",))).job
    leader = served.store.truth.ledger.leader
    sender = served.client("alice", leader if to_the_leader else 1 - leader)
    with pytest.raises(Refused, match="met a bug of Hocket's, and changed nothing"):
        sender.submit(JobSpec(("train",)), "fatal")

    for replica in 0, 1:
        client = served.client("alice", replica)
        client.submit(JobSpec(("train",)), f"sound{replica}")
        assert client.status(before).state == "queued"
        body = request(served.http(served.site.person("admin"), replica), "GET", "/metrics")[1]
        assert b"hocket_voids_total 1.0" in body and b"hocket_bars 1.0" in body
    assert len(served.client().jobs().jobs) == 3
    (shown,) = (it for it in doctor._cluster(served.site) if it.check == "log")
    assert "voided, because of OverflowError at test_halting.py" in shown.what
    assert "in Submit" in shown.what and "of alice" in shown.what and "secret" not in shown.what


@pytest.mark.plants_a_bug
def test_no_replica_carries_on_with_half_an_entry(served, monkeypatch):
    """It raises for no command, so voiding an entry does not help."""
    job = served.client().submit(JobSpec(("train",))).job
    sound = served.store.truth.ledger.position

    def apply(state: State, entry: Entry) -> Changes:
        changes = machine.apply(state, entry)
        if entry.position > sound and not entry.proposals:
            raise OverflowError("planted")
        return changes

    def has_halted(replica: int) -> bool:
        with suppress(OSError):
            ready = request(served.http(None, replica), "GET", "/readyz")
            admin = served.http(served.site.person("admin"), replica)
            status, body = request(admin, "GET", f"/v1/jobs/{job}")
            is_unready = ready[0] == 503 and b"OverflowError: planted" in ready[1]
            return is_unready and status == 503 and b"could not apply" in body
        return False

    monkeypatch.setattr(log_follower, "apply", apply)
    eventually(lambda: has_halted(0) and has_halted(1))
    with pytest.raises((OutcomeUnknown, Unavailable)):
        served.client(within_s=1.0).submit(JobSpec(("train",)))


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
