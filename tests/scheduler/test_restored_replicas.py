"""What real replicas and clients do about that which a restore has forgotten."""

import os
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any
from unittest.mock import Mock, patch

import pytest

from hocket.cli.main import run
from hocket.client import OutcomeUnknown, Refused
from hocket.client.endpoint import Endpoint
from hocket.model.api import Problem, ProblemCode
from hocket.model.spec import JobSpec
from hocket.scheduler import service
from hocket.scheduler.api import jobs
from hocket.site.authority import issue
from hocket.site.identity import Identity
from hocket.site.power import Power
from tests.scheduler.served import Served, request
from tests.waiting import eventually

JOB = JobSpec(("train",))


@pytest.fixture
def restored(tmp_path: Path) -> Iterator[Served]:
    """A site whose backup was empty."""
    served = Served(tmp_path / "restored", replicas=1)
    served.store.restored_s = int(time.time()) - 10
    with served:
        yield served


@pytest.mark.parametrize("ahead_s", [0, 600])
def test_the_clients_own_key_is_refused_after_a_restore_whatever_its_clock(
    served: Served, restored: Served, ahead_s: int
) -> None:
    alice, true_ns = served.client("alice"), time.time_ns
    with patch("time.time_ns", lambda: true_ns() + ahead_s * 10**9):
        keys = alice.status(alice.submit(JOB).job).key, alice.new_key()
    alice = restored.client("alice")
    for key in keys:
        with pytest.raises(Refused, match="restore"):
            alice.submit(JOB, key)


@pytest.mark.parametrize("ahead_s", [-600, 0, 600])
def test_its_new_keys_are_taken_whatever_its_clock(restored: Served, ahead_s: int) -> None:
    alice, true_ns = restored.client("alice"), time.time_ns
    with patch("time.time_ns", lambda: true_ns() + ahead_s * 10**9):
        made = alice.submit(JOB), alice.submit(JOB, alice.new_key())
    assert [alice.status(one.job).state for one in made] == ["queued"] * 2


def test_an_agent_that_the_backup_lacks_holds_back_a_release(
    restored: Served, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(jobs, "RECONNECTING_S", 0.0)
    admin, site, newer = restored.client(), restored.site, Identity.server(4)
    job = admin.submit(JOB, "chosen").job
    issue(site, [newer])

    def is_noted() -> bool:
        with suppress(OSError), restored.connect(newer, site.replicas[0].agent_port) as connection:
            connection.recv(1)
        with pytest.raises(Refused) as refusal:
            admin.release(job)
        return "server 4" in str(refusal.value)

    eventually(is_noted)


def test_a_release_waits_until_every_agent_has_had_time_to_call(
    restored: Served, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(jobs, "RECONNECTING_S", 1e6)
    job = restored.client().submit(JOB, "chosen").job

    def is_put_off() -> bool:
        admin = restored.http(Identity("operator", "admin"))
        return b"time to call" in request(admin, "POST", f"/v1/jobs/{job}/release", b"{}")[1]

    eventually(is_put_off)


def test_so_does_a_cancellation_of_a_job_that_may_have_run(
    restored: Served, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(jobs, "RECONNECTING_S", 1e6)
    admin = restored.client()
    job = admin.submit(JOB, "chosen").job
    assert admin.cancel(admin.submit(JOB).job).state == "cancelled"
    connection = restored.http(Identity("operator", "admin"))
    assert b"time to call" in request(connection, "POST", f"/v1/jobs/{job}/cancel", b"{}")[1]


def test_no_job_is_placed_until_a_forgotten_power_command_has_had_its_time(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    power = Mock(Power, timeout_s=1e6, silent_s=1e6, most_at_once=1, most_an_hour=1)
    monkeypatch.setattr(service, "load_power", lambda _: power)
    served = Served(tmp_path, replicas=1)
    served.store.restored_s = int(time.time()) - 10
    with served:
        served.agent(0)
        assert served.client().servers()[0].state == "unready"
        power.timeout_s = 0.0
        eventually(lambda: not served.store.truth.with_power_orders)


@pytest.fixture
def lose_a_submission(monkeypatch: pytest.MonkeyPatch) -> None:
    """The first one gets no answer, and reaches no replica. Its call then ends."""
    ask, lost = Endpoint.ask, list[str]()

    def lossy(self: Endpoint, method: str, path: str, body: bytes | None, *rest: Any) -> object:
        if (method, path) == ("POST", "/v1/jobs") and (not lost or lost == [rest[-1]]):
            code: ProblemCode = "conflict" if lost else "unknown"
            lost[:] = [rest[-1]]
            return Problem(code, "lost")
        return ask(self, method, path, body, *rest)

    monkeypatch.setattr(Endpoint, "ask", lossy)


@pytest.mark.usefixtures("lose_a_submission")
def test_an_unknown_submission_can_be_settled_after_a_restore(restored: Served) -> None:
    alice = restored.client("alice")
    with pytest.raises(OutcomeUnknown) as caught:
        alice.submit(JOB)
    assert alice.status(alice.submit(JOB, caught.value.key).job).state == "queued"


@pytest.mark.usefixtures("lose_a_submission")
def test_the_commands_advice_settles_it_too(
    restored: Served, capsys: pytest.CaptureFixture[str]
) -> None:
    submit = ["submit", "--site", str(restored.site.folder)]
    assert run([*submit, "true"]) == os.EX_TEMPFAIL
    key = capsys.readouterr().err.split()[-1]
    assert run([*submit, "--key", key, "true"]) == 0


def test_a_replica_that_is_new_since_the_restore_leaves_the_machines_to_the_operator(
    restored: Served, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(jobs, "RECONNECTING_S", 0.0)
    for server in range(4):
        restored.agent(server)
    assert restored.store.truth.ledger.recovery.machines_in_doubt_since_s == 0
    assert run(["trust-machines", f"--site={restored.site.folder}"]) == 0
    assert restored.store.truth.ledger.recovery.machines_in_doubt_since_s is None


def test_one_that_kept_its_revocations_ends_the_doubt_itself(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    served = Served(tmp_path, replicas=1)
    served.store.restored_s = int(time.time()) - 10
    kept = service.Authenticator(served.site)
    kept.since_s = 0
    monkeypatch.setattr(service, "Authenticator", lambda _: kept)
    with served:
        eventually(lambda: served.store.truth.ledger.recovery.witnesses)
    assert served.store.truth.ledger.recovery.machines_in_doubt_since_s is None
