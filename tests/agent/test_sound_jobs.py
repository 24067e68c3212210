"""Neither an agent's guess nor its server's trouble costs a sound job anything."""

import asyncio
import os
import subprocess
import time
from pathlib import Path
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from hocket.agent.agent import Agent
from hocket.agent.core.events import HealthChecked, Survivor, TaskGone, TaskId
from hocket.agent.core.state import AgentState
from hocket.agent.executor import inventory
from hocket.agent.executor.ports import ports_of_others
from hocket.agent.shim.cgroups import Cgroup
from hocket.agent.shim.launcher import through_launcher
from hocket.agent.shim.launcher_watch import LauncherWatch
from hocket.agent.shim.process_tree import read_process
from hocket.model.formats import AGENT_PROTOCOL
from hocket.model.messages import (
    MAX_FROM_AGENT_BYTES,
    Desired,
    Exit,
    Meeting,
    Peer,
    Status,
    TaskStatus,
)
from hocket.model.resources import SEATS
from hocket.model.spec import JobSpec
from hocket.model.steps import PORT_OFFSET
from hocket.scheduler.core.attempts import gang_ports
from tests.agent.launches import launch
from tests.agent.telemetry import test_stalls
from tests.known_bugs import known_bug, the_bug
from tests.scheduler.core.driver import Driver
from tests.waiting import eventually

watched = test_stalls.server


def test_a_restart_s_slow_loops_set_its_limit(watched):
    watched.launch = replace(watched.launch, first_loops_within_s=1000)
    assert [it for _ in range(15) for it in watched.loop(1) + watched.wait(58)] == []
    assert watched.wait(200) == [240]


def test_a_job_waits_while_shims_cannot_load(unstarted, scheduler, tmp_path):
    (broken := tmp_path / "broken").touch()
    unstarted.program = (
        "import os; from hocket.agent.executor import shims; code = shims.shim_code\n"
        f"empty = os.dup2(os.open('{broken}', os.O_RDONLY), 99)\n"
        f"shims.shim_code = lambda: empty if os.path.exists('{broken}') else code()\n"
    ) + unstarted.program
    unstarted.start(scheduler)
    scheduler.desire(launch())
    status = eventually(lambda: it if (it := scheduler.status).problem or it.tasks else None)
    assert "cannot start jobs" in status.problem and not status.tasks
    broken.unlink()
    assert scheduler.exit_of("1").is_success


def test_a_status_fits_whatever_its_tasks_printed():
    async def sent():
        agent = Agent([], None, "here", 29_500, Mock(), Mock())
        end = Exit("time_limit", 137, output="\N{ROCKET}" * 600)
        agent.state.adopt(Survivor(TaskId(str(it), 1), (it,), exit=end) for it in SEATS)
        agent._connection = Mock()
        agent._handle(Desired(1, 1, 0, ""))
        return agent._connection.send.call_args.args[0]

    status = asyncio.run(sent())
    assert [it.exit.code for it in status.tasks if it.exit.output] == [137] * len(SEATS)
    assert len(AGENT_PROTOCOL.encode(status)) <= MAX_FROM_AGENT_BYTES


def checking(*survivors):
    state = AgentState("boot", "here", 29_500, checks_health=True)
    state.adopt(survivors)
    return state, state.handle(Desired(1, 1, 0, state.incarnation, (launch(),)))


def exits(instructions):
    statuses = (it for it in instructions if isinstance(it, Status))
    return [task.exit for status in statuses for task in status.tasks if task.exit]


def test_a_success_keeps_its_slots_for_the_check_and_outlives_its_server():
    (state, _), site = checking(), Driver()
    state.handle(HealthChecked(""))
    [told] = state.handle(TaskGone(TaskId("1", 1), Exit("exited", 0)))[-1].tasks
    job = site.run(JobSpec(("train",), accelerators=8, restarts=1), 0)
    site.say(0, job, exit=told.exit, success=told.success)
    assert site.state.servers[0].busy_slots == 8
    site.fence(0)
    assert site.state_of(job) == "succeeded"


def test_a_task_that_only_served_steps_shows_that_its_server_is_broken():
    follower = Survivor(TaskId("1", 1), (0,), exit=Exit("exited", 0), meeting=Meeting(1, 80, True))
    state, said = checking(follower)
    assert said[-1].tasks == (TaskStatus("1", 1),)
    assert exits(state.handle(HealthChecked("GPU 0 is gone")))[0].unhealthy


def test_a_failure_that_a_new_agent_finds_waits_for_the_check():
    state, said = checking(Survivor(TaskId("1", 1), (0,), exit=Exit("exited", 1)))
    assert not exits(said)
    assert exits(state.handle(HealthChecked("GPU 0 is gone")))


def test_a_cpu_job_cannot_take_the_ports_of_later_gangs():
    peers = (Peer(0, "here", 29_500 + SEATS[0]), Peer(1, "there", 29_500 + SEATS[0]))
    closed = set(ports_of_others(launch(slots=(), seat=SEATS[0], peers=peers, gang_port=29_810)))
    assert {29_500 + it for it in gang_ports.OFFSETS} - closed == {29_810}
    assert {29_500 + it + PORT_OFFSET for it in (0, *SEATS[1:])} <= closed


def test_a_server_that_copies_with_cat_is_not_idle(tmp_path):
    os.mkfifo(data := tmp_path / "data")
    watch = LauncherWatch()
    with subprocess.Popen(["cat", data], stdin=subprocess.DEVNULL) as cat, Path(data).open("w"):
        for _ in range(2):
            watch.scan([read_process(cat.pid)])
    assert watch.idle_s == 0


def test_a_cgroup_that_is_half_removed_has_no_processes(tmp_path):
    assert (Cgroup(tmp_path).pids(), Cgroup(tmp_path).is_empty()) == (set(), True)


def test_an_agent_says_why_it_waits_for_an_earlier_one_s_shim(monkeypatch, caplog):
    monkeypatch.setattr(inventory, "DISK_HUNG_S", 0)
    table = Mock(is_settled=Mock(side_effect=[False, False, EOFError]), path="the table")
    with pytest.raises(EOFError):
        asyncio.run(inventory.take_inventory(Mock(table=table)))
    assert "locks the table" in caplog.text


def test_an_agent_says_when_its_credentials_expire(agent, scheduler):
    assert time.time() < scheduler.machine.credentials_end_s


@known_bug("the others may only be evaluating or uploading")
def test_a_job_that_stalls_after_one_task_has_finished_is_hung():
    site = Driver()
    job = site.run(JobSpec(("train",), accelerators=16), 0, 1)
    site.report(0, job, Exit("exited", 0))
    site.say(1, job, stalled_s=3600.0)
    assert site.state.jobs[job].latest.rows[1].stalled
    with the_bug():
        assert site.state.jobs[job].is_hung


def test_a_launcher_passes_on_a_variable_that_no_shell_can_name():
    command, held = through_launcher(["env"], ["env"], "/", {"model.size": "a b", "x-y": "'"})
    seen = subprocess.check_output(command, env=held | {"PATH": os.defpath}, text=True)
    assert {"model.size=a b", "x-y='"} <= set(seen.splitlines())
