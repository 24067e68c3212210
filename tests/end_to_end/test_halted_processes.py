"""A replica and its proxy, of which one stands still while the other does not."""

import signal
import socket
import ssl
from collections.abc import Iterator
from contextlib import ExitStack, suppress

import pytest

from hocket.lab import processes
from hocket.lab.lab import Lab, lab_cluster
from hocket.scheduler.transport import proxy
from hocket.scheduler.transport.rate_limiter import MOST_WITHOUT_CERTIFICATE
from tests.waiting import DEADLINE_S, eventually


@pytest.fixture(scope="module")
def lab(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Lab]:
    folder = tmp_path_factory.mktemp("halted") / "site"
    with Lab(lab_cluster(1, 1), folder, policy="best-fit", loopback=True, replicas=1) as lab:
        yield lab


def test_strangers_do_not_pile_up_in_front_of_a_paused_replica(lab: Lab) -> None:
    address = lab.site.replicas[0]
    context = ssl.create_default_context(cafile=lab.site.ca_file)
    context.check_hostname = False
    with ExitStack() as stack:
        lab.replicas[0].pause()
        stack.callback(lab.replicas[0].resume)
        first, *_ = (
            stack.enter_context(
                context.wrap_socket(
                    socket.create_connection((address.host, address.api_port), DEADLINE_S)
                )
            )
            for _ in range(MOST_WITHOUT_CERTIFICATE + 1)
        )
        with suppress(ConnectionError):
            assert first.recv(1) == b""


def test_a_paused_proxy_does_not_keep_the_ports_of_a_dead_replica(lab: Lab) -> None:
    replica = lab.replicas[0]
    assert replica.process
    (paused,) = (each for each in replica.process.children() if proxy.__name__ in each.cmdline())
    paused.send_signal(signal.SIGSTOP)
    replica.kill()
    eventually(lambda: not processes.is_alive(paused))
    lab.start()
