"""A thread that is busy sends pulses, and one that is blocked or goes round in circles none."""

import asyncio
import threading
from unittest.mock import Mock

import pytest
import uvloop

from hocket.scheduler.replication.peers import Pulse
from hocket.scheduler.transport import pulse
from hocket.scheduler.transport.connections import Mesh
from hocket.scheduler.transport.listening import bind, listen
from hocket.scheduler.transport.pulse import PULSES, Line, Watcher
from hocket.site.create import create_site, local_replicas
from hocket.site.identity import Identity
from hocket.site.tls import client_context, peer_context
from tests.scheduler.served import CLUSTER
from tests.waiting import DEADLINE_S

LOOKS = 6


def step() -> None:
    pass


@pytest.mark.parametrize(
    ("stall", "pulses"),
    [("blocked", 0), ("looping", 0), ("applying", LOOKS - 1), ("many callbacks", LOOKS - 1)],
)
def test_pulses_in_one_long_turn(stall: str, pulses: int, monkeypatch) -> None:
    """The watcher looks exactly when this test lets it, so no timing has a part."""
    line, records, may_look, has_looked = Mock(), [0], threading.Semaphore(0), []
    looked = threading.Semaphore(0)
    watcher = Watcher([line], lambda: records[0])
    look = watcher._look

    def look_when_let():
        may_look.acquire(timeout=DEADLINE_S)
        has_looked.append(seen := look())
        looked.release()
        return seen

    def be_looked_at(times: int) -> None:
        for _ in range(times):
            records[0] += stall == "applying"
            may_look.release()
            while not looked.acquire(blocking=stall != "looping"):
                step()

    def last() -> None:
        be_looked_at(1 if stall == "many callbacks" else LOOKS)
        watcher._over.set()
        watching.join()

    async def play() -> None:
        loop = asyncio.get_running_loop()
        monkeypatch.setattr(watcher, "_watch", lambda: None)
        loop.call_soon(watcher._begin)
        await asyncio.sleep(0)
        watching.start()
        for _ in range(LOOKS - 1 if stall == "many callbacks" else 0):
            loop.call_soon(be_looked_at, 1)
        loop.call_soon(last)
        await asyncio.sleep(0)

    monkeypatch.setattr(pulse, "HEARTBEAT_S", 0.0)
    monkeypatch.setattr(watcher, "_look", look_when_let)
    monkeypatch.setattr(watcher._over, "wait", lambda _: len(has_looked) == LOOKS)
    watching = threading.Thread(target=watcher._see_through, args=[watcher._ran_s])
    uvloop.run(play())
    assert line.send.call_count == pulses and line.hang_up.called


def test_pulses_arrive_beside_the_usual_connection(tmp_path) -> None:
    site = create_site(tmp_path, CLUSTER, local_replicas(3), users=[])
    serving, calling = peer_context(site, 0), client_context(site, Identity.replica(1))
    for context in serving, calling:
        context.set_alpn_protocols([PULSES])
    mesh, usual, address = Mesh(), Mock(), site.replicas[0]
    mesh.links[1], mesh.hung_up = usual, Mock()

    async def play() -> tuple[int, Pulse]:
        heard, line = asyncio.Queue(), Line(address.host, address.peer_port, calling)
        mesh.deliver = lambda *news: heard.put_nowait(news)
        with bind(address.host, address.peer_port) as listener:
            listening = asyncio.create_task(listen(listener, serving, mesh.connection))
            async with asyncio.timeout(DEADLINE_S):
                while heard.empty():
                    line.send(Pulse(0.25))
                    await asyncio.sleep(0.05)
            line.hang_up()
            listening.cancel()
            await asyncio.wait([listening])
        return heard.get_nowait()

    assert uvloop.run(play()) == (1, Pulse(0.25))
    assert mesh.links[1] is usual and not (usual.close.called or mesh.hung_up.called)
