"""The client against scripted replicas, over real TLS sockets."""

import json
import multiprocessing
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import msgspec
import pytest

from hocket.client import Client, JobSpec, OutcomeUnknown, Refused, Unavailable
from hocket.model import api, routes
from hocket.model.cluster import Cluster
from hocket.model.formats import FormatMismatch
from hocket.site.config import Site
from hocket.site.create import create_site, local_replicas
from hocket.site.tls import server_context
from tests.client.test_one_deadline import Clock

SPEC = JobSpec(("true",))


class Script:
    """What the replicas do with each request, whichever gets it. The last step repeats."""

    def __init__(self, *steps: str) -> None:
        self.steps = list(steps)
        self.bodies: list[bytes] = []
        self.keys: list[str] = []
        self.ports: list[int] = []
        self.over = threading.Event()

    def handler(self) -> type[BaseHTTPRequestHandler]:
        script = self

        class Handler(BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def do_POST(self) -> None:
                script.bodies.append(self.rfile.read(int(self.headers["Content-Length"] or 0)))
                script.keys.append(self.headers[routes.KEY_HEADER])
                script.ports.append(self.client_address[1])
                script.play(self)

            def do_GET(self) -> None:
                if not self.path.startswith(routes.WHOAMI.path):
                    self.do_POST()
                    return
                answer = msgspec.json.encode(api.Caller("alice", operator=False))
                self.send_response(200)
                self.send_header("Content-Length", str(len(answer)))
                self.end_headers()
                self.wfile.write(answer)

        return Handler

    def play(self, request: BaseHTTPRequestHandler) -> None:
        step = self.steps.pop(0) if len(self.steps) > 1 else self.steps[0]
        if step == "hang":
            self.over.wait()
        if step in ("hang", "drop"):
            request.close_connection = True
            return
        status, answer = 200, msgspec.json.encode(api.Acknowledgement("7", duplicate=False))
        for code, error_status in routes.HTTP_STATUS.items():
            if code == step:
                status, answer = (
                    error_status,
                    msgspec.json.encode(api.Problem(code, f"said {code}")),
                )
        request.send_response(status)
        request.send_header("Content-Length", str(len(answer)))
        request.end_headers()
        request.wfile.write(answer)


Serve = Callable[[Script], None]


@pytest.fixture
def site(tmp_path: Path) -> Site:
    return create_site(tmp_path / "site", Cluster.regular(1, 1), local_replicas(3))


@pytest.fixture
def serve(site: Site) -> Iterator[Serve]:
    """Two of the three replicas play the script, and nothing listens at the other."""

    def start(script: Script) -> None:
        for number, replica in enumerate(site.replicas[:2]):
            server = ThreadingHTTPServer((replica.host, replica.api_port), script.handler())
            server.socket = server_context(site, number).wrap_socket(server.socket, True)
            threading.Thread(target=server.serve_forever, args=[0.01]).start()
            stack.callback(server.server_close)
            stack.callback(server.shutdown)
        stack.callback(script.over.set)

    with ExitStack() as stack:
        yield start


@pytest.mark.parametrize("trouble", ["drop", "hang", "unknown", "unavailable", "retry_later"])
def test_a_submission_is_tried_again_under_one_key(site: Site, serve: Serve, trouble: str) -> None:
    serve(script := Script(trouble, "accept"))
    with Client.for_site(site.folder) as client:
        assert client.submit(SPEC).job == "7"
    first, second = script.bodies
    assert first == second


def test_the_tries_of_a_change_share_a_key_that_no_other_has(site: Site, serve: Serve) -> None:
    serve(script := Script("drop", "conflict"))
    with Client.for_site(site.folder) as client:
        for outcome in OutcomeUnknown, Refused:
            with pytest.raises(outcome):
                client.call(routes.UNDRAIN, api.Input(), server=0)
    first, second, other = script.keys
    assert first == second != other


def test_a_refusal_is_final_and_gives_its_reason(site: Site, serve: Serve) -> None:
    serve(script := Script("unavailable", "impossible", "accept"))
    with Client.for_site(site.folder) as client, pytest.raises(Refused) as caught:
        client.submit(SPEC)
    assert (caught.value.code, str(caught.value)) == ("impossible", "said impossible")
    assert len(script.bodies) == 2


@pytest.mark.parametrize("doubt", ["drop", "unknown"])
@pytest.mark.parametrize("refusal", ["store_full", "key_expired", "unavailable", "retry_later"])
def test_a_refusal_after_an_unknown_try_leaves_it_unknown(
    site: Site, serve: Serve, monkeypatch: pytest.MonkeyPatch, doubt: str, refusal: str
) -> None:
    monkeypatch.setattr("hocket.client.caller.time", Clock())  # only its pauses take time
    serve(script := Script(doubt, refusal))
    client = Client.for_site(site.folder, within_s=5)
    with client, pytest.raises(OutcomeUnknown) as caught:
        client.submit(SPEC)
    assert len(script.bodies) > 1
    assert caught.value.key == json.loads(script.bodies[0])["key"]


def test_a_read_is_never_in_doubt(site: Site, serve: Serve) -> None:
    serve(Script("drop", "not_found"))
    with Client.for_site(site.folder) as client, pytest.raises(Refused, match="not_found"):
        client.status("7")


def test_a_handover_in_doubt_is_not_repeated(site: Site, serve: Serve) -> None:
    serve(script := Script("drop", "accept"))
    with Client.for_site(site.folder) as client, pytest.raises(OutcomeUnknown):
        client.call(routes.HANDOVER, api.Handover())
    assert len(script.bodies) == 1


# With a key the submission itself is the first request. Without one, a read comes before it.
@pytest.mark.parametrize("key", [None, "mine"])
def test_with_no_replica_the_call_is_refused_in_bounded_time(site: Site, key: str | None) -> None:
    began_s = time.monotonic()
    client = Client.for_site(site.folder, within_s=0.3)
    with client, pytest.raises(Unavailable, match="nothing is listening"):
        client.submit(SPEC, key)
    assert time.monotonic() - began_s < 30


@pytest.mark.parametrize("key", [None, "mine"])
def test_nothing_is_sent_to_another_site(
    site: Site, serve: Serve, tmp_path: Path, key: str | None
) -> None:
    serve(script := Script("accept"))
    other = create_site(tmp_path / "other", Cluster.regular(1, 1), site.replicas)
    client = Client.for_site(other.folder, within_s=1)
    with client, pytest.raises(Unavailable):
        client.submit(SPEC, key)
    assert not script.bodies


def test_an_answer_of_another_release_gets_a_sentence(site: Site, serve: Serve) -> None:
    serve(Script("accept"))
    with (
        Client.for_site(site.folder) as client,
        pytest.raises(FormatMismatch, match="same release"),
    ):
        client.cluster()


def test_a_forked_child_shares_no_connection_with_its_parent(site: Site, serve: Serve) -> None:
    serve(script := Script("accept"))
    with Client.for_site(site.folder) as client:
        client.submit(SPEC)
        child = multiprocessing.get_context("fork").Process(target=client.submit, args=[SPEC])
        child.start()
        child.join()
        client.submit(SPEC)
    first, of_child, last = script.ports
    assert first == last != of_child
