import os
import time
from typing import cast

import pytest

from hocket.agent.shim.orders import Orders
from hocket.agent.shim.peers import Peers
from tests.waiting import DEADLINE_S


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
