import socket

import pytest

from hocket.scheduler.transport.listening import bind
from hocket.site.own_name import listening_host


@pytest.fixture(autouse=True)
def debians_hosts(monkeypatch):
    look_up, hosts = socket.getaddrinfo, {"n1": "127.0.1.1", "n2": "10.9.0.2"}
    monkeypatch.setattr(
        socket, "getaddrinfo", lambda host, port: look_up(hosts.get(host, host), port)
    )


def test_a_name_that_only_this_machine_takes_for_loopback_is_served_at_every_address():
    with bind("n1", 0) as listener:
        assert listener.getsockname()[0] == "0.0.0.0"


@pytest.mark.parametrize("host", ["n2", "localhost", "127.0.0.1", "127.0.1.1", "::1"])
def test_any_other_is_served_only_there(host):
    assert listening_host(host) == host
