"""What a real agent confirms, and which orders it no longer trusts."""

import signal
import time

from msgspec.structs import replace

from hocket.model.messages import AGENT_SILENT_S
from tests.agent.launches import launch
from tests.waiting import eventually


def with_limit(job, version, limit_s):
    return replace(job, limit_version=version, spec=replace(job.spec, time_limit_s=limit_s))


def test_it_reports_a_tasks_new_limit_and_its_age_and_so_does_the_next(agent, scheduler):
    scheduler.desire(job := with_limit(launch("1", "sleep 600"), 1, 500))
    eventually(lambda: scheduler.task("1"))
    time.sleep(1)
    scheduler.desire(with_limit(job, 2, 900))
    eventually(lambda: scheduler.task("1").limit_version == 2)
    ran_s = scheduler.task("1").ran_s
    agent.kill()
    agent.start(scheduler)
    eventually(lambda: scheduler.task("1").limit_version == 2)
    assert scheduler.task("1").ran_s >= ran_s >= 1


def test_an_exit_says_at_which_limit_it_came(agent, scheduler):
    scheduler.desire(with_limit(launch("1", "sleep 600"), 1, 1))
    assert scheduler.exit_of("1").ran_s == 1


def test_an_agent_that_stood_still_obeys_only_fresh_orders(agent, scheduler, tmp_path):
    job = launch("1", f">{tmp_path}/ran")
    agent.process.send_signal(signal.SIGSTOP)
    time.sleep(AGENT_SILENT_S + 1)
    stale = scheduler.desired
    scheduler.send(replace(stale, position=stale.position + 1, launches=(job,)))
    called_off = replace(job, stop=True, unless_begun=True)
    scheduler.desired = replace(stale, position=stale.position + 2, launches=(called_off,))
    agent.process.send_signal(signal.SIGCONT)
    assert scheduler.exit_of("1").cause == "unstarted"
    assert not (tmp_path / "ran").exists()
