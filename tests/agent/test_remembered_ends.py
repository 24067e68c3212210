"""What an agent can tell of a task's end long after it, as it must after an outage or a restore."""

import os
import time

import pytest

from hocket.agent.core.events import Lifetime
from hocket.agent.executor import lifetimes
from hocket.agent.executor.disk import AgentDisk
from hocket.agent.executor.shims import ShimHandle, Submission
from hocket.agent.shim.stopwatch import Reading, boot_s
from tests.agent.core.test_state import ONE
from tests.agent.executor.test_processes import processes_of
from tests.agent.launches import launch
from tests.waiting import eventually

TICK_S = 0.01  # to which the kernel rounds the start of a process


def test_a_task_that_ends_while_no_agent_runs_has_its_own_times(agent, scheduler, tmp_path):
    before_s = boot_s()
    scheduler.desire(job := launch("1", f"until [ -e {tmp_path}/end ]; do sleep 0.1; done"))
    eventually(lambda: scheduler.task("1"))
    begun_s = boot_s()
    agent.kill()
    at_least_s = boot_s() - begun_s
    (tmp_path / "end").touch()
    eventually(lambda: any(end for *_, end in AgentDisk(agent.data).records()))
    at_most_s = boot_s() - before_s + TICK_S
    time.sleep(1)  # which must not count
    agent.start(scheduler)
    assert scheduler.exit_of("1").is_success
    seen = scheduler.task("1")
    assert at_least_s <= seen.ran_s <= at_most_s
    assert 1 <= seen.ended_ago_s <= boot_s() - begun_s

    scheduler.desire()
    eventually(lambda: AgentDisk(agent.data).kept_ends())
    for is_new_agent in False, True:
        if is_new_agent:
            agent.kill()
            agent.start(scheduler)
        scheduler.ended = ()
        scheduler._commit("void", (job,))  # as a restore does
        [again] = eventually(lambda: scheduler.ended)
        assert again.ran_s == pytest.approx(seen.ran_s) and again.ended_ago_s > seen.ended_ago_s


@pytest.mark.parametrize("lives_on", [False, True])
def test_one_whose_shim_died_unseen_ran_until_its_last_sign_of_life(agent, scheduler, lives_on):
    before_s = boot_s()
    scheduler.desire(launch("1", "echo $PPID $$; exec sleep 600"))
    shim, process = processes_of(scheduler, "1")
    agent.kill()
    disk = AgentDisk(agent.data)
    [(tag, *_)] = disk.records()
    killed_s = boot_s()
    eventually(lambda: (kept := disk.lifetime_of(tag)) and kept.ended_s > killed_s)
    for each in (shim,) if lives_on else (shim, process):
        each.kill()
    dead_s = boot_s()
    time.sleep(1)
    agent.start(scheduler)
    assert scheduler.exit_of("1").cause == "lost"
    kept, ran_s = disk.lifetime_of(tag), scheduler.task("1").ran_s
    assert before_s - TICK_S <= kept.began_s < killed_s < kept.ended_s <= dead_s
    assert scheduler.task("1").ended_unseen != lives_on
    if lives_on:
        assert dead_s + 1 <= kept.began_s + ran_s <= boot_s()
    else:
        assert kept.began_s + ran_s == pytest.approx(kept.ended_s)


@pytest.mark.parametrize("date_error_s", [0, -1e9])
def test_a_reading_of_an_earlier_boot_goes_by_the_date_but_lies_before_this_one(date_error_s):
    date_s = time.time() - boot_s() - 500 - date_error_s
    lifetime = lifetimes.until(Reading(70, "an earlier boot", 1e7, date_s))
    assert lifetime[:2] == pytest.approx((-70, 0) if date_error_s else (-570, -500), abs=1)


def test_a_shim_of_0_4_ended_when_it_wrote_its_record(tmp_path):
    (record := tmp_path / "record").write_text('{}\n{"cause": "exited", "code": 0, "detail": ""}\n')
    os.utime(record, (time.time() - 3600,) * 2)
    with record.open() as file:
        shim = ShimHandle(1, 1, -1, file.fileno(), -1, -1, -1, Submission("alice", "key"))
        began_s, ended_s, *_ = lifetimes.at_its_end(shim, Lifetime(boot_s() - 5000))
    assert ended_s - began_s == pytest.approx(1400, abs=60)


def test_an_end_that_format_4_kept_has_its_times(tmp_path):
    (folder := (disk := AgentDisk(tmp_path)).log_folder(ONE)).mkdir(parents=True)
    record = '{"job":"1","attempt":1,"exit":{"cause":"exited","code":0},"age_s":60}'
    (folder / "success").write_text(record)
    os.utime(folder / "success", (time.time() - 3600,) * 2)
    [kept] = disk.kept_ends()
    began_s, ended_s, *_ = kept.lifetime
    assert kept.exit.is_success and ended_s - began_s == pytest.approx(60)
    assert boot_s() - ended_s == pytest.approx(3600, abs=60)
