"""What a stranger, a user and a captured server can do to a running cluster."""

import contextlib
import http.client
import json
import socket
import ssl
import time
from collections.abc import Iterator

import pytest

from hocket.client import JobSpec
from hocket.lab.lab import Lab, lab_cluster
from hocket.model.formats import AGENT_PROTOCOL
from hocket.model.frames import FrameReader, frame
from hocket.model.messages import (
    MAX_TO_AGENT_BYTES,
    TO_AGENT,
    Desired,
    Exit,
    Ping,
    Status,
    TaskStatus,
    ToAgent,
)
from hocket.scheduler.api.server import HANDLERS
from hocket.scheduler.transport.rate_limiter import MOST_WITHOUT_CERTIFICATE
from hocket.site.authenticator import revoke
from hocket.site.authority import issue
from hocket.site.identity import Identity
from hocket.site.tls import client_context
from tests.scheduler.served import LEAST_BODIES
from tests.waiting import DEADLINE_S, eventually

ALICE, MALLORY, LEAVER = (Identity("user", name) for name in ("alice", "mallory", "leaver"))
SECRET = "hunter2"


@pytest.fixture(scope="module")
def lab(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Lab]:
    folder, users = tmp_path_factory.mktemp("attacks") / "site", ["alice", "mallory", "leaver"]
    with Lab(
        lab_cluster(1, 2), folder, policy="best-fit", loopback=True, replicas=1, users=users
    ) as lab:
        yield lab


@pytest.fixture(scope="module")
def job(lab: Lab) -> str:
    """Alice's, running on server 0."""
    spec = JobSpec(("sh", "-c", f"echo {SECRET}; exec sleep 600"), name=SECRET, env={"K": SECRET})
    with lab.client("alice") as client:
        job = client.submit(spec).job
        eventually(lambda: client.status(job).state == "running")
        assert client.status(job).tasks[0].server == 0
    return job


def tls(lab: Lab, who: Identity | None) -> ssl.SSLContext:
    if who:
        return client_context(lab.site, who)
    return ssl.create_default_context(cafile=lab.site.ca_file)


def ask(
    lab: Lab, who: Identity | None, method: str, path: str, body: str = "{}", **headers: str
) -> tuple[int, str]:
    replica = lab.site.replicas[0]
    connection = http.client.HTTPSConnection(
        replica.host, replica.api_port, timeout=DEADLINE_S, context=tls(lab, who)
    )
    with contextlib.closing(connection):
        connection.request(method, path, body, headers)
        answer = connection.getresponse()
        return answer.status, answer.read().decode()


def connect(lab: Lab, who: Identity | None, port: int) -> ssl.SSLSocket:
    host = lab.site.replicas[0].host
    plain = socket.create_connection((host, port), timeout=DEADLINE_S)
    return tls(lab, who).wrap_socket(plain, server_hostname=host)


def heard(connection: ssl.SSLSocket) -> Iterator[ToAgent]:
    reader = FrameReader(TO_AGENT, MAX_TO_AGENT_BYTES)
    with contextlib.suppress(ConnectionError, ssl.SSLError):
        while data := connection.recv(1 << 16):
            yield from reader.feed(data)


def every_route(job: str) -> Iterator[tuple[str, str, bool, str]]:
    for route in HANDLERS:
        path = route.path.format(
            reservation="r", job=job, server=0, link=0, tenant="default", pool="default", step="s"
        )
        yield route.method, path, route.operator, LEAST_BODIES.get(route.takes, b"{}").decode()


def test_no_route_answers_a_stranger_and_few_a_machine(lab: Lab, job: str) -> None:
    of_the_site = "/v1/whoami", "/v1/pools", "/v1/servers", "/v1/server-groups"
    extra = [("GET", "/metrics", False, ""), ("GET", "/openapi.json", False, "")]
    for method, path, _, _ in [*every_route(job), *extra]:
        assert ask(lab, None, method, path)[0] == 401
        assert ask(lab, None, method, path, Authorization="Bearer operator-admin~1~9~0")[0] == 401
        for server, its_own in (0, [f"/v1/jobs/{job}"]), (1, []):
            is_for_hooks = method == "GET" and path in (*of_the_site, *its_own)
            status = ask(lab, Identity.server(server), method, path)[0]
            assert status == (200 if is_for_hooks else 403)
        with pytest.raises((ssl.SSLError, ConnectionError)):
            ask(lab, Identity.replica(0), method, path)


def test_a_user_reaches_no_other_s_job_and_no_operator_s_route(lab: Lab, job: str) -> None:
    for method, path, for_operators, body in every_route(job):
        status, answer = ask(lab, MALLORY, method, path, body)
        assert SECRET not in answer
        assert (status == 403) == (for_operators or path.startswith(f"/v1/jobs/{job}")), path
    assert ask(lab, MALLORY, "GET", "/v1/jobs?user=alice")[0] == 403
    with lab.client("alice") as client:
        detail = client.status(job)
        assert (detail.state, detail.cancelled, detail.timing) == ("running", False, True)
    assert SECRET not in ask(lab, MALLORY, "GET", f"/v1/jobs?key={detail.key}")[1]


def test_another_site_s_page_cannot_use_a_browser_s_certificate(lab: Lab, job: str) -> None:
    path = f"/v1/jobs/{job}/cancel"
    assert ask(lab, ALICE, "POST", path, Origin="https://elsewhere.example")[0] == 401


def test_a_token_lasts_no_longer_than_its_certificate_and_is_revoked_with_it(lab: Lab) -> None:
    issue(lab.site, [LEAVER], days=1)
    token = json.loads(ask(lab, LEAVER, "POST", "/v1/token", '{"lifetime_s": 3e7}')[1])
    assert token["expires_s"] <= time.time() + 86_400
    bearer = f"Bearer {token['token']}"
    assert ask(lab, None, "GET", "/v1/whoami", Authorization=bearer)[0] == 200
    assert ask(lab, None, "POST", "/v1/token", Authorization=bearer)[0] == 403

    revoke(lab.site, [LEAVER])
    eventually(lambda: ask(lab, LEAVER, "GET", "/v1/whoami")[0] == 401)
    issue(lab.site, [LEAVER])
    assert ask(lab, LEAVER, "GET", "/v1/whoami")[0] == 200
    assert ask(lab, None, "GET", "/v1/whoami", Authorization=bearer)[0] == 401


def test_the_machines_ports_take_only_their_own_kind(lab: Lab) -> None:
    replica, operator = lab.site.replicas[0], Identity("operator", "admin")
    for port, wrong_machine in (
        (replica.agent_port, Identity.replica(0)),
        (replica.peer_port, Identity.server(0)),
    ):
        for who in (None, MALLORY, operator, wrong_machine):
            with contextlib.suppress(ConnectionError), connect(lab, who, port) as connection:
                assert not list(heard(connection))


def test_a_captured_server_speaks_only_for_itself_until_it_is_revoked(lab: Lab, job: str) -> None:
    lab.agents[1].kill()
    captured, port = Identity.server(1), lab.site.replicas[0].agent_port
    with connect(lab, captured, port) as connection:
        desires = (message for message in heard(connection) if isinstance(message, Desired))
        desired = next(desires)
        assert (desired.server, desired.launches) == (1, ())
        lie = TaskStatus(job, 1, Exit("exited", 0))
        connection.sendall(
            frame(Status("forged", desired.incarnation, "x", 1, (lie,)), AGENT_PROTOCOL)
        )
        assert next(desires).incarnation == "forged"
        with lab.client("alice") as client:
            assert client.status(job).state == "running"

        revoke(lab.site, [captured])
        with pytest.raises(OSError):
            eventually(lambda: connection.sendall(frame(Ping(0.0), AGENT_PROTOCOL)))
    with contextlib.suppress(ConnectionError), connect(lab, captured, port) as connection:
        assert not list(heard(connection))


def test_idle_strangers_are_shown_out_oldest_first(lab: Lab) -> None:
    port, context = lab.site.replicas[0].api_port, tls(lab, None)
    with contextlib.ExitStack() as stack:
        first, *_ = (
            stack.enter_context(
                context.wrap_socket(
                    socket.create_connection(("127.0.0.1", port)), server_hostname="127.0.0.1"
                )
            )
            for _ in range(MOST_WITHOUT_CERTIFICATE + 1)
        )
        first.settimeout(DEADLINE_S)
        assert not list(heard(first))
        assert ask(lab, ALICE, "GET", "/v1/whoami")[0] == 200
