"""The metrics by tenant, as Prometheus's own parser reads them."""

import pytest
from prometheus_client.parser import text_string_to_metric_families

from hocket.model import api, routes
from hocket.model.messages import Desired, Exit, TaskStatus
from hocket.model.spec import JobSpec
from hocket.site.identity import Identity
from tests.scheduler.served import Served, request
from tests.waiting import eventually


def by_tenant(served: Served, name: str, replica: int = 0) -> dict[str, float]:
    served.client(replica=replica).cluster()  # so that it is up with the log

    def scrape() -> str | None:
        """On a busy machine, polling can use up the caller's share of the replica."""
        status, body = request(served.http(Identity("user", "bob"), replica), "GET", "/metrics")
        assert status in (200, 429)
        return body.decode() if status == 200 else None

    text = eventually(scrape)
    samples = (each for family in text_string_to_metric_families(text) for each in family.samples)
    return {s.labels["tenant"]: s.value for s in samples if s.name == f"hocket_tenant_{name}"}


def test_waits_and_usage_are_told_by_tenant(served: Served) -> None:
    admin, alice = served.client(), served.client("alice")
    admin.call(routes.SET_QUOTA, api.Quota(24), tenant="speech")
    first, _, _ = (alice.submit(JobSpec(("train",), 8, tenant="speech")).job for _ in range(3))
    eventually(lambda: by_tenant(served, "oldest_queued_seconds")["speech"] > 0.5)
    agent = served.agent(0)
    eventually(lambda: alice.status(first).attempt)

    others = {"default": 0, "(others)": 0}
    for replica in range(2):
        assert by_tenant(served, "busy_accelerators", replica) == {"speech": 8, **others}
        assert by_tenant(served, "queued_jobs", replica) == {"speech": 2, **others}
        assert by_tenant(served, "queued_accelerators", replica) == {"speech": 16, **others}
        assert by_tenant(served, "quota_accelerators", replica) == {"speech": 24}
    counts = [by_tenant(served, "wait_seconds_count", replica)["speech"] for replica in range(2)]
    assert sorted(counts) == [0, 1]
    job = alice.status(first)
    waited_s = by_tenant(served, "wait_seconds_sum", counts.index(1))["speech"]
    assert job.started_s and abs(waited_s - (job.started_s - job.submitted_s)) < 0.25
    agent.report(TaskStatus(first, 1, ran_s=0.0))
    eventually(lambda: by_tenant(served, "accelerator_seconds_total")["speech"] > 4)


def test_tenants_that_users_make_up_share_one_label(served: Served) -> None:
    alice = served.client("alice")
    for number in range(20):
        alice.submit(JobSpec(("train",), tenant=f"made-up-{number}"))
    assert by_tenant(served, "queued_jobs") == {"default": 0, "(others)": 20}


def test_every_element_of_an_array_counts(served: Served) -> None:
    served.client("alice").submit(JobSpec(("train",), 2, array="1-5000"))
    assert by_tenant(served, "queued_jobs")["default"] == 5000
    assert by_tenant(served, "queued_accelerators")["default"] == 10_000


def test_an_outage_is_told_by_job_and_by_tenant(served: Served) -> None:
    alice, agent = served.client("alice"), served.agent(0)
    job = alice.submit(JobSpec(("train",), 4, restarts=1)).job
    agent.expect(Desired, lambda desired: desired.launches)
    agent.report(TaskStatus(job, 1, Exit("exited", 1)))
    agent.expect(Desired, lambda desired: [each.attempt for each in desired.launches] == [2])
    agent.report(TaskStatus(job, 2))
    eventually(lambda: alice.status(job).state == "running")
    lasted_s, name = alice.status(job).outage_s, "outage_accelerator_seconds_total"
    assert lasted_s >= 1  # its backoff
    replicas = range(len(served.site.replicas))
    eventually(lambda: sum(by_tenant(served, name, n)["default"] for n in replicas) == 4 * lasted_s)
    text = request(served.http(Identity("user", "bob")), "GET", "/metrics")[1].decode()
    assert f'hocket_job_outage_seconds{{job_id="{job}"}} {lasted_s}' in text


def test_objections_and_declined_stops_are_counted(served: Served) -> None:
    alice, agent = served.client("alice"), served.agent(0)
    job = alice.submit(JobSpec(("train",), stoppable=True)).job
    agent.expect(Desired, lambda desired: desired.launches)
    agent.report(TaskStatus(job, 1, objection="it is starting; wait"))
    eventually(lambda: by_tenant(served, "unstoppable_jobs")["default"] == 1)
    alice.requeue(job)
    agent.report(TaskStatus(job, 1, answered_stop=1, declined="its save failed", objection=""))
    eventually(lambda: by_tenant(served, "declined_stops_total")["default"] == 1)
    assert by_tenant(served, "unstoppable_jobs")["default"] == 0
    assert by_tenant(served, "stops_total")["default"] == 0


def used_by_a_job(served: Served, tenant: str) -> float:
    alice, agent = served.client("alice"), served.agent(0)
    job = alice.submit(JobSpec(("train",), 8, tenant=tenant)).job
    agent.expect(Desired, lambda desired: desired.launches)
    agent.report(TaskStatus(job, 1, Exit("exited", 0)))
    return eventually(lambda: alice.status(job).accelerator_s)


def test_no_counter_falls_when_a_tenant_gets_its_own_label(served: Served) -> None:
    used_s = used_by_a_job(served, "vision")
    assert by_tenant(served, "accelerator_seconds_total")["(others)"] == pytest.approx(used_s)
    served.client().call(routes.SET_QUOTA, api.Quota(24), tenant="vision")
    after = by_tenant(served, "accelerator_seconds_total")
    assert after == pytest.approx({"(others)": used_s, "default": 0, "vision": 0})


def test_counters_begin_at_0_when_the_state_is_read_afresh(served: Served) -> None:
    """A restore may have lowered the totals, and Prometheus adds all that is left after a fall."""
    used_by_a_job(served, "default")
    served.__exit__()
    served.again().__enter__()
    assert eventually(lambda: by_tenant(served, "accelerator_seconds_total"))["default"] == 0
