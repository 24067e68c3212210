import asyncio
import socket
from contextlib import ExitStack
from pathlib import Path
from unittest.mock import AsyncMock, Mock

from hocket.agent.network import netlink
from hocket.agent.network.counters import SOCKETS_A_TURN, PortCounters, TcpCounters
from hocket.agent.network.meter import Meter
from hocket.agent.network.packets import Ends
from hocket.agent.network.paths import FIRST_PROBES, REPEATED_PROBES, Paths, is_news, outflows
from hocket.model.flows import MOST_DESTINATIONS
from hocket.model.job import Outflows, Report
from hocket.model.messages import Peer
from tests.agent.launches import launch


def to(server: int, port: int = 1) -> Ends:
    return Ends(bytes(4), port, server.to_bytes(4), 7000)


SERVERS = {to(server).destination: server for server in range(500)}


def test_a_flow_has_a_spine_only_if_nearly_all_of_it_takes_one() -> None:
    sent = {to(1): 600, to(1, 2): 1, to(2): 200, to(2, 2): 198, to(3): 1}
    spines = {to(1): 3, to(1, 2): 0, to(2): 1, to(2, 2): 2}
    assert outflows(0, SERVERS, sent, spines) == Outflows(0, (1, 2), (0.601, 0.398), (3, -1))


def test_a_long_list_is_cut_and_its_churn_is_no_news() -> None:
    one, other = (
        outflows(0, SERVERS, {to(n): 1000 + n * step % 7 for n in range(1, 500)}, {})
        for step in (1, 3)
    )
    assert len(one.destinations) == MOST_DESTINATIONS
    assert one.destinations != other.destinations
    assert not is_news(one, other)
    ring = Outflows(0, (1,), (1.0,), (2,))
    assert is_news(ring, one)
    assert is_news(ring, Outflows(0, (1, 2), (0.95, 0.05), (2, 0)))
    assert is_news(ring, Outflows(0, (1,), (1.0,), (3,)))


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


def test_an_rdma_job_gets_a_loop_from_its_port_and_no_flows(tmp_path: Path) -> None:
    counter = tmp_path / "mlx5_0/ports/1/counters/port_xmit_data"
    counter.parent.mkdir(parents=True)
    counter.write_text("5000000000\n")
    job = launch(peers=(Peer(0, "here", 1), Peer(1, "there", 1)))
    meter = Meter(
        job, {}, Mock(survey=AsyncMock(return_value={})), PortCounters(tmp_path), None, None
    )

    async def train() -> Report:
        measuring = asyncio.create_task(meter.run())
        while not (seen := meter.report()):
            counter.write_text(f"{int(counter.read_text()) + 1_000_000}\n")
            await asyncio.sleep(0.15)
        measuring.cancel()
        return seen[0]

    assert asyncio.run(asyncio.wait_for(train(), 120)).sent_bytes == 4_000_000
    assert meter.outflows is None


def test_a_survey_of_many_sockets_lets_other_work_run() -> None:
    async def is_interrupted(counters: TcpCounters) -> bool:
        survey = asyncio.create_task(counters.survey({socket.inet_aton("127.0.0.1")}))
        await asyncio.sleep(0)
        was_done = survey.done()
        assert len(await survey) >= 2 * SOCKETS_A_TURN
        return not was_done

    with ExitStack() as stack, socket.create_server(("127.0.0.1", 0), backlog=1024) as listener:
        for _ in range(SOCKETS_A_TURN):
            stack.enter_context(socket.create_connection(listener.getsockname()))
        kind = socket.AF_NETLINK, socket.SOCK_RAW, netlink.SOCK_DIAG
        channels = (stack.enter_context(socket.socket(*kind)) for _ in range(2))
        assert asyncio.run(is_interrupted(TcpCounters(*channels)))
