import asyncio
import socket
from contextlib import ExitStack
from pathlib import Path
from unittest.mock import ANY, AsyncMock, Mock

import pytest

from hocket.agent.network import netlink
from hocket.agent.network.counters import (
    SOCKETS_A_TURN,
    InterfaceCounter,
    PortCounters,
    TcpCounters,
)
from hocket.agent.network.meter import Meter
from hocket.agent.network.packets import Ends
from hocket.agent.network.paths import FIRST_PROBES, REPEATED_PROBES, Paths
from hocket.agent.network.reports import TrafficReports
from hocket.agent.shim.cgroups import own_cgroup
from hocket.gate.channel import CHANNEL_BYTES, FOLLOWER_BYTES, FOLLOWER_SENT, Sent, pack_sent
from hocket.gate.sent_counter import SentCounter
from hocket.model.job import Outflows, Report
from hocket.model.messages import Peer
from tests.agent.launches import launch
from tests.known_bugs import known_bug, the_bug
from tests.scheduler.simulation.loops import Loop, Timeline


def to(server: int) -> Ends:
    return Ends(bytes(4), 1, server.to_bytes(4), 7000)


def test_probes_are_few_until_a_flow_moves_and_an_old_answer_expires() -> None:
    paths, sent = Paths(), {to(server): 1000 for server in range(40)}

    def look(spine: int | None) -> int:
        due = paths.due(sent)
        paths.note(dict.fromkeys(due, spine))
        return len(due)

    assert [look(0) for _ in range(3)] == [FIRST_PROBES, 8 + REPEATED_PROBES, REPEATED_PROBES]
    assert [look(1) for _ in range(3)] == [REPEATED_PROBES, FIRST_PROBES + REPEATED_PROBES, 8]
    assert paths.spines == dict.fromkeys(sent, 1)
    assert {look(None) for _ in range(30)} == {REPEATED_PROBES}
    assert not paths.spines


@pytest.mark.parametrize("reports", [False, True])
def test_an_rdma_job_gets_a_loop_from_its_port_and_flows_only_from_its_own_report(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, reports: bool
) -> None:
    loop = Loop(timeline := Timeline(0))
    for module in "agent.network.meter", "gate.sent_counter":
        monkeypatch.setattr(f"hocket.{module}.time", Mock(monotonic=loop.time, time=loop.time))
    counter = tmp_path / "mlx5_0/ports/1/counters/port_xmit_data"
    counter.parent.mkdir(parents=True)
    counter.write_text("5000000000\n")
    job = launch(peers=(Peer(0, "here", 1), Peer(7, "there", 1)))
    framework = SentCounter(gate_file := bytearray(CHANNEL_BYTES), 0)
    counters = Mock(TcpCounters, survey=AsyncMock(return_value={})), PortCounters(tmp_path)
    meter = Meter(0, TrafficReports(job, lambda: bytes(gate_file)), counters, Mock())

    async def train() -> Report:
        measuring = asyncio.create_task(meter.run())
        async with asyncio.timeout(120):
            while (reports and not meter.outflows) or not (seen := meter.report()):
                counter.write_text(f"{int(counter.read_text()) + 1_000_000}\n")
                framework.add([(1, 4e6 * reports)])
                await asyncio.sleep(0.15)
        measuring.cancel()
        return seen[0]

    training = loop.create_task(train())
    timeline.run_until(121)
    assert training.result().sent_bytes == 4_000_000
    assert meter.outflows == (Outflows(0, (7,), (1.0,), (-1,), ANY) if reports else None)


def test_a_survey_of_many_sockets_lets_other_work_run() -> None:
    async def is_interrupted(counters: TcpCounters) -> bool:
        survey = asyncio.create_task(counters.survey())
        await asyncio.sleep(0)
        was_done = survey.done()
        assert len(await survey) >= 2 * SOCKETS_A_TURN
        return not was_done

    with ExitStack() as stack, socket.create_server(("127.0.0.1", 0), backlog=1024) as listener:
        for _ in range(SOCKETS_A_TURN):
            stack.enter_context(socket.create_connection(listener.getsockname()))
        kind = socket.AF_NETLINK, socket.SOCK_RAW, netlink.SOCK_DIAG
        one, other = (stack.enter_context(socket.socket(*kind)) for _ in range(2))
        assert asyncio.run(is_interrupted(TcpCounters(one, other, {socket.inet_aton("127.0.0.1")})))


def test_a_cpu_job_s_connections_are_not_taken_for_a_training_s() -> None:
    own = own_cgroup().stat().st_ino
    with ExitStack() as stack, socket.create_server(("127.0.0.1", 0)) as listener:
        port = stack.enter_context(socket.create_connection(listener.getsockname())).getsockname()[
            1
        ]
        kind = socket.AF_NETLINK, socket.SOCK_RAW, netlink.SOCK_DIAG
        one, other = (stack.enter_context(socket.socket(*kind)) for _ in range(2))

        def is_counted(stranger: int) -> bool:
            counters = TcpCounters(one, other, {socket.inet_aton("127.0.0.1")}, lambda: {stranger})
            return any(each.ends.source_port == port for each in asyncio.run(counters.survey()))

        assert is_counted(own + 1) and not is_counted(own)


@known_bug("an interface has one counter")
def test_nor_are_its_bytes_where_flows_are_unseen() -> None:
    with ExitStack() as stack, socket.create_server(("127.0.0.1", 0)) as listener:
        routes = socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, netlink.ROUTE)
        counter = InterfaceCounter(stack.enter_context(routes), socket.inet_aton("127.0.0.1"))
        before = asyncio.run(counter.survey())
        stack.enter_context(socket.create_connection(listener.getsockname())).sendall(bytes(9000))
        with the_bug():
            assert asyncio.run(counter.survey()) == before


@pytest.mark.parametrize("tapped_share", [1.0, 0.1])
def test_taps_speak_for_a_job_only_if_they_see_most_of_its_bytes(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, tapped_share: float
) -> None:
    loop = Loop(timeline := Timeline(0))
    monkeypatch.setattr(
        "hocket.agent.network.meter.time", Mock(monotonic=loop.time, time=loop.time)
    )
    counter = tmp_path / "mlx5_0/ports/1/counters/port_xmit_data"
    counter.parent.mkdir(parents=True)
    counter.write_text("0")
    job = launch(peers=(Peer(0, "here", 1), Peer(7, "there", 1)))
    part = bytearray(FOLLOWER_BYTES)
    reports = TrafficReports(job, lambda: bytes(CHANNEL_BYTES) + part)
    meter = Meter(0, reports, [PortCounters(tmp_path)], Mock())

    async def has_a_rhythm() -> bool:
        measuring, seen = asyncio.create_task(meter.run()), []
        for step in range(1, 60):
            await asyncio.sleep(0.5)
            counter.write_text(str(step * 10**6))  # in words of four bytes
            sent_bytes = tapped_share * step * 4e6
            part[FOLLOWER_SENT] = pack_sent(Sent(sent_bytes, 0, {1: sent_bytes}))
            seen.append(meter.report())
        measuring.cancel()
        return any(seen)

    training = loop.create_task(has_a_rhythm())
    timeline.run_until(40)
    by_counters = training.result()
    assert (bool(meter.outflows), by_counters) == (tapped_share == 1, tapped_share < 1)


@pytest.mark.parametrize("loop_s", [0.4, 1.6, 5.0])
def test_a_restarted_agent_tells_no_rate_that_is_much_worse_than_the_lost_one(monkeypatch, loop_s):
    loop = Loop(timeline := Timeline(0))
    monkeypatch.setattr("hocket.agent.network.meter.time", Mock(monotonic=loop.time))
    reports = Mock(survey=lambda: {7: 4e6 * (loop.time() // loop_s)}, tapped_bytes=lambda: None)
    meter, rates = Meter(0, reports, [], Mock(), is_resumed=True), set()
    meter.gate_loop_s = loop_s
    measuring = loop.create_task(meter.run())
    for second in range(1, 600):
        timeline.run_until(second)
        rates.update([meter.outflows.sent] if meter.outflows else [])
    measuring.cancel()
    timeline.run_until(600)
    assert rates and all(rate == pytest.approx(4e6 / loop_s, rel=0.04) for rate in rates)
