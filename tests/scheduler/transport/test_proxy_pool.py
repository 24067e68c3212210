"""Real proxies, in front of real replicas."""

import contextlib
import signal
import socket
from pathlib import Path

import psutil
import pytest

from hocket.model.messages import Ping, Pong
from hocket.scheduler.transport import proxy, proxy_pool
from tests.scheduler.served import Served, request
from tests.waiting import eventually


def proxies() -> list[psutil.Process]:
    found = []
    for child in psutil.Process().children():
        with contextlib.suppress(psutil.Error):
            found += [child] if proxy.__name__ in child.cmdline() else []
    return found


@pytest.mark.parametrize("fate", [signal.SIGKILL, signal.SIGSTOP])
def test_a_dead_or_hung_proxy_s_agents_are_dropped_and_a_new_one_takes_them(
    served: Served, monkeypatch: pytest.MonkeyPatch, fate: signal.Signals
) -> None:
    agent = served.agent(0)
    assert served.client().cluster().servers["up"] == 1
    for each in proxies():
        each.send_signal(fate)
    with monkeypatch.context() as hurry, pytest.raises((AssertionError, ConnectionError)):
        hurry.setattr(proxy_pool, "PROXY_PING_S", 0.1)
        agent.expect(Pong)
    eventually(lambda: not served.client().cluster().servers.get("up"))
    agent = served.agent(0)
    agent.send(Ping(7.0))
    assert agent.expect(Pong).sent_s == 7.0


def test_no_proxy_outlives_its_replica(tmp_path: Path) -> None:
    with Served(tmp_path, replicas=1) as served:
        assert len(proxies()) == 1
        assert request(served.http(None), "GET", "/healthz")[0] == 200
    assert not proxies()
    with pytest.raises(ConnectionRefusedError):
        socket.create_connection((served.site.replicas[0].host, served.site.replicas[0].api_port))
