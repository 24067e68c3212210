"""Work that only looks like a hang, or like launchers that cannot meet."""

import asyncio
import os
import sys
from contextlib import contextmanager
from itertools import count
from subprocess import PIPE, Popen
from unittest.mock import Mock, patch

import pytest
from msgspec.structs import replace

from hocket.agent.agent import Agent
from hocket.agent.connection import Connection, Door
from hocket.agent.core.events import TaskId, TaskLooped, TaskStarted
from hocket.agent.core.state import AgentState
from hocket.agent.shim.launcher_watch import Launcher
from hocket.agent.shim.process_tree import read_process
from hocket.agent.shim.tags import channel_path
from hocket.agent.shim.worlds import Report, Worlds
from hocket.agent.telemetry import processes
from hocket.agent.telemetry.loops import Progress
from hocket.gate.channel import CHANNEL_BYTES, CHANNEL_VARIABLE, open_channel
from hocket.model.messages import Desired
from hocket.model.spec import JobSpec
from hocket.scheduler.core.servers.presence import desired
from tests.agent.launches import launch
from tests.agent.telemetry import test_stalls
from tests.scheduler.core.driver import OK, Driver

watched = test_stalls.server


@contextmanager
def gate_of(watched):
    (path := channel_path(10**12 + os.getpid())).write_bytes(bytes(CHANNEL_BYTES))
    watched.processes = {os.getpid()}
    try:
        with patch.dict(os.environ, {CHANNEL_VARIABLE: str(path)}), open_channel():
            yield
    finally:
        path.unlink()


def send(watched, looks):
    said = []
    for sent in range(1, looks):
        watched.traffic = Progress(sent, is_habit=False)
        said += watched.wait(2)
    return said


def test_a_second_training_may_do_without_the_gate(watched):
    with gate_of(watched):
        assert watched.loop() + watched.loop() == []
    assert send(watched, 50) == []
    assert watched.wait(42) == [40]


def test_so_may_one_within_a_server_while_it_computes(watched):
    with gate_of(watched):
        assert watched.loop() + watched.loop() == []
    with patch.object(processes, "count", side_effect=map(processes.Counts, count(step=1000))):
        assert watched.wait(100) == []
    with patch.object(processes, "count", return_value=processes.Counts()):
        assert watched.wait(44) == [40]


def test_traffic_hides_no_hang_while_the_gate_is_open(watched):
    with gate_of(watched):
        assert watched.loop() + watched.loop() + send(watched, 50) == [40]


@pytest.mark.parametrize(("ungated", "said"), [(True, []), (False, [80])])
def test_a_restart_need_not_show_loops_where_they_cannot_be_seen(watched, ungated, said):
    agent, name, site = AgentState("boot", "here", 29_500), TaskId("1", 1), Driver()
    agent.handle(Desired(1, 1, 0, agent.incarnation, (launch(),)))
    agent.handle(TaskStarted(name))
    [told] = agent.handle(TaskLooped(name, ungated))[-1].tasks
    job = site.run(JobSpec(("true",), accelerators=16, restarts=1), 0, 1)
    site.wait(10)
    site.say(0, job, looped=told.looped, ungated=told.ungated)
    for server in 0, 1:
        site.report(server, job, replace(OK, code=1))
    site.wait(10)
    site.place(job, 0, 1)
    watched.launch = replace(desired(site.state, 0).launches[0], attempt=1)
    assert watched.wait(200) == said


def test_a_restart_that_downloads_is_loading(watched):
    watched.launch = replace(watched.launch, first_loops_within_s=80)
    program = (
        "from socket import *; server = create_server(('127.0.0.1', 0))\n"
        "one, other = create_connection(server.getsockname()), server.accept()[0]\n"
        "while not input():\n"
        "    for _ in range(2048): one.sendall(bytes(1 << 15)); other.recv(1 << 15, MSG_WAITALL)\n"
        "    print()"
    )
    with Popen([sys.executable, "-uc", program], stdin=PIPE, stdout=PIPE, bufsize=0) as loader:
        watched.processes = {loader.pid}
        for _ in range(6):
            loader.stdin.write(b"\n")
            loader.stdout.readline()
            assert watched.wait(30) == []
        assert watched.wait(120) == [80]
        loader.kill()


@pytest.mark.parametrize(("error", "spared_s"), [(TimeoutError, 150), (ConnectionRefusedError, 40)])
def test_tcp_has_time_to_try_again_after_a_cut(watched, error, spared_s):
    async def call():
        agent = Agent([], None, "here", 29_500, Mock(), Mock(), stalls=watched._stalls)
        agent._note_contact(4.0)
        agent._own_cuts = Mock()
        with patch.object(Connection, "open", side_effect=error):
            await agent._visit(Door("nowhere", 0, None))

    assert watched.loop() + watched.loop() == []
    asyncio.run(call())
    watched.look_away(110)
    assert watched.wait(spared_s) == []
    assert watched.wait(6) == [40]


def test_a_rendezvous_has_its_full_time_after_a_cut():
    with patch("time.monotonic", return_value=1.0):
        shim = Worlds({"peers": [None] * 2, "node_rank": 0}, lambda _: False)
        launcher = shim._watch.launchers[0, 0] = Launcher(read_process(os.getpid()), "torchrun")
        waits = {1: Report(rank_zeros=[], waits=True, alone=[], is_idle=True)}

        def fault_after(passed_s, answers):
            launcher.waited_s += passed_s
            shim._ask_at_s, shim._send_messenger = 0.0, lambda _: answers
            return shim._failed_rendezvous()

        assert not fault_after(45, {})
        assert not fault_after(20, waits)
        assert "started no worker" in fault_after(40, waits)


def test_a_pause_of_the_server_is_no_wait_for_a_rendezvous():
    shim = Worlds({"peers": [None] * 2, "node_rank": 0}, lambda _: False)
    for due_s, now_s in (1, 1), (2, 2), (3, 100):
        with patch("time.monotonic", return_value=now_s):
            shim._look_for_workers(due_s)
            shim._watch.scan([])
    assert shim._watch.idle_s == 0
