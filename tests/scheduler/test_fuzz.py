"""Hostile input: no crash, no 5xx, and nothing changed by what is refused."""

import json
import logging
from collections.abc import Iterator
from contextlib import suppress
from typing import Any
from urllib.parse import quote, urlencode

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from hocket.agent.core.state import AgentState
from hocket.model import api, messages, routes, steps
from hocket.model.formats import AGENT_PROTOCOL, STATE
from hocket.model.frames import FrameError, FrameReader, frame
from hocket.model.job import Profile, Report
from hocket.model.plan import Plan
from hocket.model.resources import SEATS
from hocket.model.spec import JobSpec
from hocket.site.identity import Identity
from tests.scheduler.served import Served, request
from tests.waiting import eventually

ADMIN = Identity("operator", "admin")
ROUTES = [
    route
    for route in vars(routes).values()
    if isinstance(route, routes.Route) and route is not routes.HANDOVER  # which tests cannot time
]

SPEC = JobSpec(("train",), 16, "name", "server", {"A": "b"}, "/", "grid", 2, Profile(9, 0.4, 1))
CPU_SPEC = JobSpec(("prepare",), 0, servers=2)
VALID: dict[type, object] = {
    api.Submission: api.Submission("key", SPEC),
    api.NewServer: api.NewServer("new", 2, 10.0),
    api.Switch: api.Switch(False),
    api.LinkCapacity: api.LinkCapacity(1.0),
    api.Quota: api.Quota(8),
    api.BorrowQos: api.BorrowQos(("scavenger",)),
    api.PriorityLimit: api.PriorityLimit(5),
    api.Members: api.Members(("bob",)),
    api.Reclaim: api.Reclaim(1),
    api.Reason: api.Reason("why"),
    api.JobQuery: api.JobQuery("active", "alice", "default", "key", "7", 5),
    api.LogQuery: api.LogQuery(1, 1, -5, 10),
    steps.StartStep: steps.StartStep(steps.StepSpec(("ls",), {"A": "b"}, "/"), attempt=1),
    steps.WriteStep: steps.WriteStep(3, b"input", attempt=1),
    steps.SignalStep: steps.SignalStep("SIGINT", 0, "key", attempt=1),
    api.TokenRequest: api.TokenRequest(5.0),
}
REPORT = Report(3, 1.0, 0.1, 2.0, 1.5, 10.0)
MESSAGES = [
    messages.Ping(1.0, 2.0),
    messages.Status(
        "a", "", "host", 9000, (messages.TaskStatus("1", 1, messages.Exit("lost", 1)),)
    ),
    messages.Telemetry((messages.Measurement("1", 1, 1, REPORT, 5.0),)),
    messages.LogChunk(0, 0, b"", 0),
    messages.StepReply(0, b"{}"),
]

EDGES = [0, 1, -1, 2**31, 2**63 - 1, -(2**63), 1e308, 5e-324, "", "1", "\x00", "a\n", "x" * 40_000]
scalars = st.sampled_from(EDGES) | st.none() | st.booleans() | st.floats() | st.text()
values = scalars | st.lists(scalars, max_size=3) | st.dictionaries(st.text(), scalars, max_size=3)
parts = st.sampled_from(["0", "1", "3", "-1", "9" * 30, "server1", "\u0661"]) | st.text(min_size=1)
repeatable = settings(derandomize=True, deadline=None, database=None, max_examples=600)


def mutate(data: st.DataObject, value: Any) -> Any:
    """The same value, but for one part somewhere inside it."""
    if not (isinstance(value, dict | list | tuple) and value and data.draw(st.integers(0, 7))):
        return data.draw(values)
    copy = dict(value) if isinstance(value, dict) else list(value)
    place: Any = data.draw(
        st.sampled_from(list(copy if isinstance(copy, dict) else range(len(copy))))
    )
    copy[place] = mutate(data, copy[place])
    return copy


@pytest.fixture(autouse=True)
def no_errors_are_logged(caplog: pytest.LogCaptureFixture) -> Iterator[None]:
    yield
    assert not [r for r in caplog.get_records("call") if r.levelno >= logging.ERROR]


def test_the_api(served: Served) -> None:
    served.client("alice").submit(JobSpec(("train",)))
    admin = served.http(ADMIN)

    @repeatable
    @given(st.sampled_from(ROUTES), parts, st.data())
    def attack(route: routes.Route[Any, Any], part: str, data: st.DataObject) -> None:
        path = route.path.format_map(
            dict.fromkeys(
                ("job", "server", "link", "tenant", "pool", "step", "reservation"), quote(part)
            )
        )
        sent = msgspec.to_builtins(VALID.get(route.takes, {}))
        if route is routes.SUBMIT and data.draw(st.booleans()):
            sent = msgspec.to_builtins(api.Submission(f"key{data.draw(st.integers())}", CPU_SPEC))
        sent = mutate(data, sent) if data.draw(st.integers(0, 4)) else sent
        if route.method == "GET" and isinstance(sent, dict):
            path += f"?{urlencode(sent)[:7000]}"
        before = served.contents()
        status, body = request(admin, route.method, path, json.dumps(sent).encode())
        assert status < 500
        if status != 200:
            msgspec.json.decode(body, type=api.Problem)
            assert served.contents() == before

    attack()
    served.client().cluster()


def test_bad_bodies(served: Served) -> None:
    before, spec = served.contents(), b'{"key": "k", "spec": {"command": '
    for body, status in [
        (b"[" * 100_000, 400),
        (b'{"key": "\xff"}', 400),
        (spec + b'["\\ud800"]}}', 400),
        (spec + b'["x"], "declared": {"ignored": ' + b"[" * 100_000, 400),
        (spec + b'["x"], "accelerators": 64}}', 422),
        (spec + b'["x"], "accelerators": 0, "servers": 0}}', 400),
        (spec + b'["x"], "accelerators": 0, "servers": 64}}', 422),
        (b" " * (api.MAX_BODY_BYTES + 1), 413),
    ]:
        assert request(served.http(ADMIN), "POST", "/v1/jobs", body)[0] == status, body[:60]
    assert request(served.http(ADMIN), "GET", "/v1/jobs?" + "x" * 9000)[0] == 400
    assert served.contents() == before


def test_the_agent_protocol(served: Served) -> None:
    """Whatever server 3 says, the job of server 0 stays as it is."""
    admin, honest = served.client(), served.agent(0)
    job = admin.submit(JobSpec(("train",))).job
    honest.expect(messages.Desired, lambda desired: desired.launches)
    honest.report(messages.TaskStatus(job, 1))
    eventually(lambda: admin.status(job).state == "running")
    before, port = admin.status(job), served.site.replicas[0].agent_port

    @settings(repeatable, max_examples=300)
    @given(st.sampled_from(MESSAGES), st.binary(max_size=40), st.data())
    def attack(message: messages.FromAgent, noise: bytes, data: st.DataObject) -> None:
        noise = bytes([AGENT_PROTOCOL.version]) + noise
        sent = frame(
            mutate(data, msgspec.to_builtins(message, builtin_types=[bytes])), AGENT_PROTOCOL
        )
        with served.connect(Identity.server(3), port) as connection, suppress(ConnectionError):
            connection.sendall(
                frame(message, AGENT_PROTOCOL) + sent + len(noise).to_bytes(4) + noise + b"\xff" * 4
            )
            while connection.recv(1 << 16):
                pass

    attack()
    served.agent(2, boots_with=[messages.TaskStatus(job, 1, messages.Exit("exited", 1))])
    assert msgspec.to_builtins(admin.status(job)) == msgspec.to_builtins(before)


def test_the_peer_port_survives_what_is_not_its_protocol(served: Served) -> None:
    """A replica's credentials are trusted, so only the form of what they send is attacked."""
    before, port = served.contents(), served.site.replicas[0].peer_port

    @settings(repeatable, max_examples=50)
    @given(values)
    def attack(value: object) -> None:
        with served.connect(Identity.replica(0), port) as connection, suppress(ConnectionError):
            connection.sendall(frame(value, STATE))
            assert not connection.recv(1)

    attack()
    served.client().cluster()
    assert served.contents() == before


@settings(repeatable, max_examples=300)
@given(st.data())
def test_an_agent_takes_whatever_decodes(data: st.DataObject) -> None:
    agent = AgentState("boot", "host", 9000)
    reader = FrameReader(messages.TO_AGENT, messages.MAX_TO_AGENT_BYTES)
    spec, slots, seat = data.draw(st.sampled_from([(SPEC, (0,), 0), (CPU_SPEC, (), SEATS[0])]))
    launch = messages.Launch("1", 1, 0, "key", "alice", spec, slots, (), 1, Plan(), seat=seat)
    honest = [messages.Desired(1, 1, 0, agent.incarnation, (launch,)), messages.Pong(0.0, 0.0, 1)]
    with suppress(FrameError):
        for message in honest * 2:
            sent = frame(mutate(data, msgspec.to_builtins(message)), AGENT_PROTOCOL) + frame(
                message, AGENT_PROTOCOL
            )
            for heard in reader.feed(sent):
                if not isinstance(heard, messages.ReadLog | messages.AskStep | messages.CheckRack):
                    agent.handle(heard)
                    agent.validate()
