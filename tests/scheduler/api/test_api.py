"""The API and the agent protocol, through real sockets on two replicas."""

import json
import ssl
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from hocket.client import Refused, errors
from hocket.client.several import cancel_each
from hocket.model import api, routes
from hocket.model.job import Profile, Report
from hocket.model.messages import (
    Desired,
    Exit,
    LogChunk,
    Measurement,
    NewEpoch,
    Ping,
    Pong,
    ReadLog,
    TaskStatus,
    Telemetry,
)
from hocket.model.planning import Running, Waiting
from hocket.model.spec import JobSpec
from hocket.scheduler import timeouts
from hocket.scheduler.agents import sessions
from hocket.scheduler.api import cancelling, shares
from hocket.scheduler.api import server as api_server
from hocket.scheduler.core.state import commands
from hocket.scheduler.history import recall
from hocket.scheduler.replication import compaction
from hocket.site.identity import Identity
from hocket.store.gateway import OutcomeUnknown, StoreFull
from tests.scheduler.served import LEAST_BODIES, Served, request
from tests.waiting import DEADLINE_S, eventually

ALICE = Identity("user", "alice")
ADMIN = Identity("operator", "admin")
PAIR = JobSpec(("train",), 16, declared=Profile(500.0, 0.4, 100.0))
ROUTES = [route for route in vars(routes).values() if isinstance(route, routes.Route)]


def refusal(call: Callable[[], object]) -> str:
    with pytest.raises(Refused) as caught:
        call()
    return caught.value.code


def test_a_job_is_seen_through_either_replica(served: Served) -> None:
    clients = [served.client("alice", replica) for replica in range(2)]
    job = clients[0].submit(PAIR).job
    for client in clients:
        eventually(partial(lambda it: it.why(job).explanation == Waiting("slots"), client))

    agents = served.agent(0, replica=0), served.agent(2, replica=1)
    for agent in agents:
        agent.expect(Desired, lambda desired: desired.launches)
        agent.report(TaskStatus(job, 1))
    eventually(lambda: clients[1].status(job).state == "running")
    eventually(lambda: isinstance(clients[0].why(job).explanation, Running))
    assert [link.peak_gbps for link in clients[0].links()] == [100.0] * 4

    collided = Report(10, 300.0, 1.0, 300.0, 200.0, 1e9, hold_ms=200.0)
    agents[1].send(Telemetry((Measurement(job, 1, 1, Report(9, 1.0, 0.0, 1.0, 1.0, 0.0), 1.0),)))
    agents[0].send(Telemetry((Measurement(job, 1, 1, collided, time.time()),)))
    for client in clients:
        assert [sample.hold_ms for sample in eventually(partial(client.loops, job))] == [200.0]
        assert client.cluster().goodput == api.Goodput(5 / 16, 1 / 16, 2 / 16, 0.0, 0.5)
        assert client.circle("rack0>spine0").arcs[0].measured == collided

    with ThreadPoolExecutor() as pool:
        page = pool.submit(clients[0].call, routes.LOG, api.LogQuery(node_rank=1), job=job)
        asked, status = agents[1].expect(ReadLog), clients[0].status(job)
        assert (asked.user, asked.key) == (status.user, status.key)
        agents[1].send(LogChunk(asked.request, 0, b"hello", 5))
        assert page.result() == api.LogPage(1, b"hello", 0, 5, 5, complete=False)

    agents[0].report(TaskStatus(job, 1, Exit("exited", 0)))
    eventually(lambda: clients[0].status(job).tasks[0].state == "gone")
    assert clients[0].cluster().goodput.holds == 0
    agents[1].report(TaskStatus(job, 1, Exit("exited", 0)))
    assert clients[1].wait(job).state == "succeeded"
    with ThreadPoolExecutor() as pool:
        pool.submit(clients[0].call, routes.LOG, api.LogQuery(), job=job)
        asked = agents[0].expect(ReadLog)
        agents[0].send(LogChunk(asked.request, 0, b"", 0))
    assert asked.submitted_s == status.submitted_s
    (row,) = clients[0].usage().rows
    assert row.lost_accelerator_hours == pytest.approx(row.accelerator_hours * 3 / 8)


def test_a_late_try_does_not_undo_a_later_change(served: Served) -> None:
    def undrain(replica: int, key: str) -> str | None:
        path, headers = routes.UNDRAIN.path.format(server=0), {routes.KEY_HEADER: key}
        connection = served.http(ADMIN, replica)
        assert request(connection, routes.UNDRAIN.method, path, None, **headers)[0] == 200
        return served.store.truth.servers[0].drained

    undrain(0, "first")
    served.client().call(routes.DRAIN, api.Reason("fan"), server=0)
    assert undrain(1, "first") == "fan"
    assert undrain(1, "s\xe9cond") is None


def test_a_late_try_to_cancel_by_state_spares_a_job_that_has_come_to_be_in_it(
    served: Served,
) -> None:
    client = served.client("alice")
    job = client.submit(PAIR).job

    def cancel_if_held(key: str) -> str:
        path, headers = routes.CANCEL.path.format(job=job), {routes.KEY_HEADER: key}
        body = b'{"state": "held"}'
        assert request(served.http(ALICE), routes.CANCEL.method, path, body, **headers)[0] == 200
        return client.status(job).state

    assert cancel_if_held("first") == "queued"
    client.hold(job)
    assert cancel_if_held("first") == "held"
    assert cancel_if_held("second") == "cancelled"


@pytest.mark.parametrize("state", [None, "pending"])
def test_many_jobs_are_cancelled_in_few_requests_but_not_anothers(served, state) -> None:
    alice, admin = served.client("alice"), served.client("admin")
    held = JobSpec(("train",), hold=True)
    jobs, others = [alice.submit(held).job for _ in range(70)], admin.submit(held).job
    with (
        patch.object(alice, "cancel", wraps=alice.cancel) as alone,
        pytest.raises(
            errors.OutcomeUnknown, match=f"{others} is another user's; job 999: .*done for"
        ),
    ):
        list(cancel_each(alice, [others, *jobs, "999"], state))
    assert alone.call_count == 2 and not admin.status(others).cancelled
    assert {alice.status(job).state for job in jobs} == {"cancelled"}


@pytest.mark.parametrize(
    ("step", "code", "refused", "answer"),
    [
        ((recall, "find"), "unavailable", 1, "unavailable"),
        ((cancelling, "_write_cancellation"), "unavailable", 2, "unavailable"),
        ((cancelling, "_write_cancellation"), "store_full", 2, "store_full"),
        ((cancelling, "_write_cancellation"), "unavailable", 1, "unknown"),
    ],
    ids=["no history", "no leader", "full store", "midway"],
)
def test_an_outage_fails_the_cancelling_of_several(served, step, code, refused, answer) -> None:
    alice, real = served.client("alice"), getattr(*step)
    array = alice.submit(JobSpec(("train",), hold=True, array="0-1")).job
    jobs = [f"{array}_0", f"{array}_1"]  # each of which must be looked up, and takes a command
    refusals = [commands.Refused(code, "no way to the log")] * refused

    async def refuse_at_first(*arguments):
        if refusals:
            raise refusals.pop()
        return await real(*arguments)

    def cancel():
        body = json.dumps({"jobs": jobs}).encode()
        return json.loads(request(served.http(ALICE), "POST", "/v1/cancel", body)[1])

    with patch.object(*step, refuse_at_first):
        assert cancel().get("code") == answer
    assert any(alice.status(job).cancelled for job in jobs) == (answer == "unknown")
    assert [cancel()["jobs"][job]["state"] for job in jobs] == ["cancelled"] * 2


def test_nobody_gets_more_than_their_credentials_give(served: Served) -> None:
    job = served.client("alice").submit(PAIR).job
    before = served.contents()
    stranger, server = served.http(None), served.http(Identity.server(0))
    bob = served.http(Identity("user", "bob"))
    for route in ROUTES:
        path = route.path.format(
            job=job, server=0, link=0, tenant="default", pool="default", step="s", reservation="r"
        )
        body = LEAST_BODIES.get(route.takes)
        assert request(stranger, route.method, path, body)[0] == 401
        assert request(stranger, route.method, path, body, Authorization="Bearer ~~")[0] == 401
        is_of_the_site = route in (
            routes.WHOAMI,
            routes.POOLS,
            routes.SERVERS,
            routes.SERVER_GROUPS,
        )
        assert request(server, route.method, path, body)[0] == (200 if is_of_the_site else 403)
        if route.operator or "{job}" in route.path:
            assert request(bob, route.method, path, body)[0] == 403
    assert [request(stranger, "GET", p)[0] for p in ("/metrics", "/healthz")] == [401, 200]
    assert not served.client("bob").jobs().jobs and not served.client("bob").usage().rows
    assert refusal(lambda: served.client("bob").jobs(api.JobQuery(user="alice"))) == "forbidden"

    address = served.site.replicas[0]
    with served.connect(ALICE, address.agent_port) as connection, suppress(ConnectionError):
        assert connection.recv(1) == b""
    intruder = served.connect(Identity.server(0), address.peer_port)
    with intruder, pytest.raises(ssl.SSLError, match="UNKNOWN_CA"):
        intruder.recv(1)
    assert served.contents() == before


def test_a_token_stands_for_a_certificate_but_cannot_renew_itself(served: Served) -> None:
    token = served.client("alice").call(routes.TOKEN, api.TokenRequest()).token
    browser, bearer = served.http(None, replica=1), f"Bearer {token}"
    _, body = request(browser, "GET", "/v1/whoami", Authorization=bearer)
    assert json.loads(body) == {"name": "alice", "operator": False}
    assert request(browser, "POST", "/v1/token", Authorization=bearer)[0] == 403
    metrics = request(browser, "GET", "/metrics", Authorization=bearer)[1]
    assert b'hocket_jobs{state="queued"} 0' in metrics
    assert b'hocket_pool_queued_jobs{pool="default"} 0' in metrics
    paths = json.loads(request(browser, "GET", "/openapi.json", Authorization=bearer)[1])["paths"]
    assert all(route.method.lower() in paths[route.path] for route in ROUTES)


def test_jobs_are_listed_newest_first_in_pages(served: Served) -> None:
    alice, admin = served.client("alice"), served.client()
    jobs = [alice.submit(PAIR, f"key{number}").job for number in range(11)]
    others = served.client("bob").submit(PAIR).job
    alice.cancel(jobs[4])

    def listed(query: api.JobQuery) -> list[str]:
        return [job.job for job in admin.jobs(query).jobs]

    assert listed(api.JobQuery(limit=2)) == [others, jobs[10]]
    assert listed(api.JobQuery(user="alice", before=jobs[9], limit=2)) == [jobs[8], jobs[7]]
    assert listed(api.JobQuery(state="finished")) == listed(api.JobQuery(key="key4")) == [jobs[4]]
    assert admin.jobs(api.JobQuery(limit=11)).more and not alice.jobs(api.JobQuery(limit=11)).more


def test_an_operator_changes_the_site_without_a_restart(served: Served) -> None:
    admin, agent = served.client(), served.agent(0)
    admin.call(routes.DRAIN, api.Reason("fan"), server="server0")
    admin.call(routes.SET_QUOTA, api.Quota(0), tenant="default")
    admin.call(routes.ADD_SERVER, api.NewServer("extra", rack=2))
    admin.call(routes.REMOVE_SERVER, api.Input(), server=1)
    admin.call(routes.SET_LINK, api.LinkCapacity(0.0), link="rack2>spine0")
    assert [(s.name, s.state) for s in admin.servers()] == [
        ("server0", "drained"),
        ("server2", "unregistered"),
        ("server3", "unregistered"),
        ("extra", "unregistered"),
    ]
    assert [link.gbps for link in admin.links()[4:]] == [0.0, 200.0]

    job = admin.submit(JobSpec(("train",))).job
    admin.call(routes.UNDRAIN, api.Input(), server=0)
    before = admin.cluster()
    admin.call(routes.HANDOVER, api.Handover())
    assert admin.cluster().leader != before.leader
    agent.send(Ping(0.0))
    assert agent.expect(NewEpoch).epoch > before.epoch
    assert agent.expect(Pong).epoch > before.epoch
    eventually(lambda: admin.why(job).explanation == Waiting("quota"))
    admin.call(routes.SET_QUOTA, api.Quota(None), tenant="default")
    assert agent.expect(Desired, lambda desired: desired.launches).launches[0].job == job
    agent.report(TaskStatus(job, 1))
    eventually(lambda: admin.status(job).state == "running")
    assert refusal(lambda: admin.call(routes.REMOVE_SERVER, api.Input(), server=0)) == "conflict"
    agent.hang_up()
    admin.call(routes.FENCE, api.Reason("it answers nothing"), server=0)
    assert admin.status(job).state == "failed"


def test_a_fence_is_refused_outright_if_the_agent_answers(
    served: Served, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(timeouts, "PROBE_S", 1e6)
    agent, path = served.agent(0, replica=1), routes.FENCE.path.format(server=0)
    with ThreadPoolExecutor() as pool:
        for replica in range(2):
            answer = pool.submit(request, served.http(ADMIN, replica), "POST", path)
            agent.send(LogChunk(agent.expect(ReadLog).request, 0, b"", 0, missing=True))
            assert answer.result()[0] == 409


def test_a_server_is_not_fenced_for_being_slow_to_answer(served: Served) -> None:
    agent, path = served.agent(0, replica=1), routes.FENCE.path.format(server=0)
    assert [request(served.http(ADMIN, n), "POST", path)[0] for n in range(2)] == [429, 429]
    assert served.client().servers()[0].state == "up"
    agent.hang_up()
    eventually(lambda: request(served.http(ADMIN), "POST", path)[0] == 200)


def test_a_users_log_reads_reach_an_agent_one_at_a_time(
    served: Served, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(sessions, "LOG_CHUNK_S", 1e6)
    agent, users = served.agent(0), (ALICE, Identity("user", "bob"))
    jobs = [served.client(user.name).submit(JobSpec(("train",))).job for user in users]
    agent.expect(Desired, lambda desired: len(desired.launches) == 2)
    for _ in range(10):
        served.http(ALICE).request("GET", routes.LOG.path.format(job=jobs[0]))
    assert agent.expect(ReadLog).job == jobs[0]
    served.http(users[1]).request("GET", routes.LOG.path.format(job=jobs[1]))
    assert agent.expect(ReadLog).job == jobs[1]


def test_a_full_store_refuses_changes_and_still_answers_reads(served: Served) -> None:
    client, alice = served.client("alice"), served.http(ALICE)
    job = client.submit(PAIR).job
    served.store.failure = StoreFull("no space")
    eventually(lambda: b"hocket_store_full 1" in request(alice, "GET", "/metrics")[1])
    body = b'{"key": "refused", "spec": {"command": ["train"]}}'
    assert request(alice, "POST", "/v1/jobs", body)[0] == 507
    assert client.status(job).state == "queued"
    served.store.failure = None
    eventually(lambda: b"hocket_store_full 0" in request(alice, "GET", "/metrics")[1])
    client.submit(PAIR, "accepted")
    assert [found.key for found in client.jobs().jobs][:-1] == ["accepted"]


def test_while_the_log_is_long_a_flood_waits_and_others_do_not(
    served: Served, monkeypatch: pytest.MonkeyPatch
) -> None:
    alice, bob = served.http(ALICE), served.http(Identity("user", "bob"))
    body = b'{"key": "big", "spec": {"command": ["%s"], "accelerators": 800}}' % (b"x" * 30_000)
    monkeypatch.setattr(compaction, "LONG_LOG_BYTES", 0)
    eventually(lambda: request(alice, "POST", "/v1/jobs", body)[0] == 429)
    assert request(bob, "POST", "/v1/jobs", body)[0] == 422
    monkeypatch.setattr(compaction, "MOST_LOG_BYTES", 0)
    assert request(bob, "POST", "/v1/jobs", body)[0] == 429
    monkeypatch.setattr(compaction, "LONG_LOG_BYTES", 10**9)
    assert request(alice, "POST", "/v1/jobs", body)[0] == 422


def test_a_request_has_one_deadline_however_many_steps_it_takes(
    served: Served, monkeypatch: pytest.MonkeyPatch
) -> None:
    job, alice = served.client("alice").submit(PAIR).job, served.http(ALICE)
    monkeypatch.setattr(timeouts, "REQUEST_S", 1e6)  # for each step
    served.store.failure = OutcomeUnknown("no quorum")
    alice.timeout = DEADLINE_S
    assert request(alice, "POST", routes.CANCEL.path.format(job=job))[0] == 504


def test_a_request_whose_body_a_cut_delays_may_be_sent_again(
    served: Served, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(api_server, "REQUEST_S", 0.0)
    (alice := served.http(ALICE)).request("POST", "/v1/jobs", headers={"Content-Length": "100"})
    assert b'"unavailable"' in alice.getresponse().read()


def test_one_users_stuck_requests_leave_room_for_others(
    served: Served, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(shares, "MOST_OF_A_PERSON", 8)
    monkeypatch.setattr(api_server, "REQUEST_S", 1e6)
    for _ in range(8):
        served.http(ALICE).request("POST", "/v1/jobs", headers={"Content-Length": "100"})
    alice = served.http(ALICE)
    eventually(lambda: request(alice, "GET", "/v1/whoami")[0] == 429)
    served.client("bob").submit(PAIR)


def test_a_replica_with_more_than_its_share_of_agents_sends_the_excess_on(
    served: Served, monkeypatch: pytest.MonkeyPatch
) -> None:
    for server in range(4):
        served.agent(server)
    client = served.client()
    assert [replica.agents for replica in client.cluster().replicas] == [4, 0]
    monkeypatch.setattr(sessions, "LEAST_EXCESS", 0)
    eventually(lambda: client.cluster().replicas[0].agents == 2)


def test_why_tells_of_overloaded_links_that_the_planner_does_not_know_of(served: Served) -> None:
    def placed_on(*servers: int) -> str:
        job = client.submit(replace(PAIR, declared=Profile(500.0, 0.4, 400.0))).job
        for agent in [served.agent(server) for server in servers]:
            agent.expect(Desired, lambda desired: desired.launches)
        return job

    client = served.client("alice")
    job = placed_on(0, 2)
    assert len(eventually(lambda: client.why(job).overloaded_alone)) == 4
    other = placed_on(1, 3)
    shared = eventually(lambda: client.why(job).shared_links)
    assert [link.jobs for link in shared] == [(other,)] * 4


def test_no_part_of_a_query_is_ignored(served: Served) -> None:
    job = served.client("alice").submit(PAIR).job
    assert request(served.http(ALICE), "POST", f"/v1/jobs/{job}/cancel?state=running")[0] == 400
    assert not served.client("alice").status(job).cancelled
    assert request(served.http(ALICE), "GET", "/v1/jobs?state=failed&state=queued")[0] == 400
