"""No stream of commands makes an entry raise, replicas differ, or a planner hang or drift."""

import re

import pytest
from msgspec.structs import replace

from hocket.model.api import Problem
from hocket.model.messages import Status, TaskStatus
from hocket.model.resources import Machine
from hocket.model.spec import JobSpec
from hocket.scheduler.core.jobs import agenda, arrays
from hocket.scheduler.core.machine import HANDLERS
from hocket.scheduler.core.servers.presence import desired
from hocket.scheduler.core.state import commands as c
from tests.scheduler.core.driver import OK
from tests.scheduler.generated import specs
from tests.scheduler.generated.checks import Checks, check_commands
from tests.scheduler.generated.site import GeneratedSite
from tests.scheduler.simulation.waits import every_job

OF_JOBS = c.Submit, c.Cancel, c.PutOnHold, c.Release, c.Update, c.Requeue, c.SwitchTiming
OF_THEIR_FATES = c.Decided, c.Reported, c.Restored, c.Stored, c.Revoke


def test_every_command_and_every_field_of_a_job_has_a_maker():
    assert GeneratedSite(0).makers.table.keys() == HANDLERS.keys()
    assert {*specs.COMMON, *specs.RARE} == set(JobSpec.__struct_fields__)


@pytest.mark.parametrize("seed", range(36))
def test_any_commands_apply_alike_everywhere(seed):
    assert check_commands(seed).counts["attempts"]


def sound_report(state, number):
    """Its server is well, and each task ends as soon as it may start."""
    server, launches = state.servers[number], desired(state, number).launches
    ready = tuple(TaskStatus(it.job, it.attempt) for it in launches if it.standby and not it.stop)
    begun = (it for it in launches if it.stop or not it.standby)
    tasks = tuple(TaskStatus(it.job, it.attempt, OK) for it in begun)
    boot = server.incarnation.replace(" ", "-") or "boot"  # a void one is no agent's name
    if 0 < server.machine.memory_gib < 512.0:  # only a new agent tells its machine's size
        boot += "-larger"
    status = Status(boot, server.incarnation, f"host{number}", 9000, tasks, ready=ready)
    return c.Reported(number, 0, replace(status, machine=Machine(64, 512.0)), issued_ms=1)


@pytest.mark.parametrize("seed", range(2, 48, 3))
def test_no_job_is_stranded(seed, monkeypatch):
    """Once the servers are sound, the planner must run every job that a release frees.

    The bounds are tiny, so that small arrays and short chains run into them.
    """
    monkeypatch.setattr(arrays, "MOST_QUEUED", 2)
    monkeypatch.setattr(agenda, "STEPS_AN_ENTRY", 2 + seed % 10)
    site = GeneratedSite(seed, Checks(20), OF_JOBS + OF_THEIR_FATES).play(250)
    state = site.state
    for number, server in enumerate(state.servers):
        site.do(*(c.ClosePowerOrder(number, order) for order in server.power_orders))
        if (server.drained or "").startswith(("the prolog", "the epilog")):
            site.do(c.Drain(number, None))
    site.hand_over_to_the_planner()
    for _ in range(500):
        site.now_s += 10
        site.sweeps = 0
        for job in [job for job in every_job(state) if job.holds and not job.is_finished]:
            answer = site.do(c.Release(job.id, "admin"))
            if isinstance(answer, Problem) and re.search("cancel it|--accel", answer.message):
                site.do(c.Cancel(job.id, "admin"))
        site.do(*(sound_report(state, number) for number in range(len(state.servers))))
        site.plan_and_decide()
        if not state.active_bytes:
            break
    assert not (state.active_bytes or state.logins.pieces or any(state.active_bytes_of.values()))
