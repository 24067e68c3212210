import os
import socket
import time
from typing import cast

import pytest

from hocket.agent.shim.orders import Orders
from hocket.agent.shim.peers import Peers
from hocket.model.messages import Peer
from hocket.model.steps import PORT_OFFSET
from hocket.site.create import local_replicas
from tests.agent.launches import launch
from tests.agent.rig import Scheduler
from tests.waiting import DEADLINE_S

DEAF = "trap : TERM; cut -d ' ' -f 22 /proc/$$/stat; while :; do sleep 0.1; done"


def test_a_task_whose_grace_is_over_waits_only_briefly_for_a_silent_server(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    peers = Peers(cast(Orders, {"peers": [("a", 1), ("b", 1)], "node_rank": 0}))
    peers._output, silent = os.pipe2(os.O_NONBLOCK)
    monkeypatch.setattr(peers, "_send_messenger", lambda _: 0)
    monkeypatch.setattr("hocket.agent.shim.peers.FAREWELL_S", DEADLINE_S)
    peers.take_leave(deadline_s := time.monotonic())
    os.close(silent)
    assert time.monotonic() - deadline_s < DEADLINE_S


@pytest.mark.parametrize(
    ("settled", "had_finished", "expected"),
    [([1], False, (False, 1)), ([1], True, (True, None)), ([0, 1], False, (False, None))],
)
def test_a_guard_that_awaits_a_lost_server_ends_its_task(
    monkeypatch: pytest.MonkeyPatch,
    settled: list[int],
    had_finished: bool,
    expected: tuple[bool, int | None],
) -> None:
    """After a restore the scheduler may leave the task alone."""
    peers = Peers(cast(Orders, {"peers": [("a", 1), ("b", 1)], "node_rank": 0}))
    monkeypatch.setattr(peers, "_send_messenger", lambda _: 0)
    if had_finished:
        peers.hear({"word": "gone", "node_rank": 1})
    peers.pass_over({"node_ranks": settled})
    peers.ask("go on", guards=True, vouches=False)
    assert (peers.let_go_on(is_patient=True), peers.ended_by) == expected


@pytest.mark.usefixtures("agent")
@pytest.mark.xfail(
    strict=True, raises=TimeoutError, reason="a silent server may be alive, and is awaited twice"
)
def test_a_task_is_gone_after_its_limit_and_grace_though_a_server_is_silent(
    scheduler: Scheduler,
) -> None:
    """A slow machine only adds to the overrun."""
    port, limit_s, grace_s = local_replicas(1)[0].api_port, 3.0, 0.2
    peers = tuple(Peer(it, f"127.0.0.{it + 1}", port - PORT_OFFSET) for it in range(2))
    job = launch(
        "1", DEAF, peers=peers, step_secret=bytes(32), time_limit_s=limit_s, grace_s=grace_s
    )
    with socket.create_server((peers[1].address, port)):
        scheduler.desire(job)
        assert scheduler.exit_of("1").cause == "time_limit"
    began_s = int("".join(filter(str.isdigit, scheduler.log("1"))) or 0) / os.sysconf("SC_CLK_TCK")
    if (over_s := time.clock_gettime(time.CLOCK_BOOTTIME) - began_s - limit_s - grace_s) > 0.5:
        raise TimeoutError(f"it was gone {over_s:.1f} s late")
