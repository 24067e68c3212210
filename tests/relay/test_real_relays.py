"""A lab whose agents are behind two relays."""

import shutil
import ssl
from collections.abc import Iterator

import pytest

from hocket.lab.lab import Lab, lab_cluster
from hocket.model import api, routes
from hocket.site.identity import Identity
from hocket.site.tls import client_context, relay_context, to_relay_context
from tests.end_to_end.terminal import Terminal
from tests.waiting import eventually


@pytest.fixture(scope="module")
def lab(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Lab]:
    folder = tmp_path_factory.mktemp("relays") / "site"
    with Lab(lab_cluster(2, 1), folder, policy="best-fit", loopback=True, relays=2) as lab:
        yield lab


def test_a_job_runs_on_while_a_leader_and_both_relays_die_and_one_returns(
    lab: Lab,
) -> None:
    hocket, client = Terminal(lab.folder.parent), lab.client()
    looping = "hocket-emulate --loops 100000 --comm-fraction 0.2 --gbps 0.001 --iteration-ms 200"
    job = hocket.script("-n 16 --process-per server", f"echo begun; exec {looping}")

    def is_served(kind: str) -> None:
        def loops() -> object:
            return client.call(routes.LOOPS, api.Input(), job=job)

        eventually(lambda: all((it.replica or "").startswith(kind) for it in client.servers()))
        for rank in 0, 1:
            read = f"logs {job} --node-rank {rank}"
            eventually(lambda: "begun" in hocket.attempt(read).stdout)  # noqa: B023
        before = loops()
        eventually(lambda: loops() != before)

    is_served("relay")
    lab.leader().kill()
    is_served("relay")
    lab.relays[0].kill()
    is_served("relay-1")
    assert "relay-0 is out of reach" in hocket.attempt("doctor --json").stdout
    lab.relays[1].kill()
    is_served("replica")
    lab.relays[1].start()
    is_served("relay-1")
    status = client.status(job)
    assert (status.state, status.attempt) == ("running", 1)
    client.close()


def shake_hands(calling: ssl.SSLContext, serving: ssl.SSLContext) -> None:
    there, back = ssl.MemoryBIO(), ssl.MemoryBIO()
    caller, server = calling.wrap_bio(back, there), serving.wrap_bio(there, back, server_side=True)
    for end in caller, server:
        with pytest.raises(ssl.SSLWantReadError):
            end.do_handshake()
    caller.do_handshake()


def test_a_relay_is_taken_for_no_replica_and_a_server_for_no_relay(lab: Lab) -> None:
    site, server = lab.site, Identity.server(0)
    shake_hands(to_relay_context(site, server), relay_context(site, 0))
    with pytest.raises(ssl.SSLCertVerificationError):
        shake_hands(client_context(site, server), relay_context(site, 0))
    shutil.copy(site.credentials_file(Identity.server(1)), site.credentials_file(Identity.relay(2)))
    with pytest.raises(ssl.SSLCertVerificationError):
        shake_hands(to_relay_context(site, server), relay_context(site, 2))
