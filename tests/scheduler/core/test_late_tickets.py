"""A server is asked until it has told all, and what it tells late starts no job again."""

from itertools import permutations

import pytest
from msgspec.structs import replace

from hocket.model.api import NewServer
from hocket.model.batch import Batch
from hocket.model.messages import Exit
from hocket.model.spec import JobSpec, new_key
from hocket.scheduler.core.recovery import releases
from hocket.scheduler.core.recovery.reports import with_tickets_opened
from hocket.scheduler.core.servers import presence
from hocket.scheduler.core.state import commands
from hocket.scheduler.core.state.sealing import Keys
from tests.scheduler.core.real_agents import Site
from tests.scheduler.core.storing import store
from tests.scheduler.core.test_overruled_ends import begin, run_again

ONE, CRASH = JobSpec(("train",), 8), Exit("exited", 3, rank=0)
RESTARTS = replace(ONE, restarts=1)
OLD, NEW, BOTH = Keys([b"old"]), Keys([b"new"]), Keys([b"new", b"old"])


@pytest.fixture
def site():
    return Site()


def seen(site, job):
    job = site.state.jobs[job]
    return job.state, job.exit_code, job.finished_s, site.charged_s()


def restore_and_fence(site, backup, *servers):
    for number in servers:
        site.reboot(number)
    site.restore(backup, away=servers)
    for number in servers:
        site.fence(number)
    assert not site.state.awaits_a_server()


def use(site, keys):
    site.keys = keys
    site.do(commands.KeysAtHand(keys.names))
    site.settle()


def restore_onto_a_new_site(site, backup):
    site.restore(backup, away=range(4))
    use(site, NEW)
    site.hear(*range(4))
    assert site.state.ledger.recovery.ticket_keys == OLD.names


@pytest.mark.parametrize("order", [(0,), *permutations((0, 1))])
@pytest.mark.parametrize("backed_up", ["absent", "waiting", "running"])
def test_fenced_servers_tell_what_they_ran_when_they_return(site, backed_up, order):
    spec = replace(RESTARTS, accelerators=8 * len(order))
    job, backup = begin(site, spec, backed_up, *sorted(order))
    site.wait(50)
    site.end(job)
    before, starts = seen(site, job), list(site.starts)
    restore_and_fence(site, backup, *order)
    for number in order:
        site.wait(100)
        site.hear(number)
    assert (seen(site, job), site.starts) == (before, starts)
    assert all(server.usable and not server.gap for server in site.state.servers)


def test_they_tell_many_pages_and_a_second_restore_awaits_them_again(site):
    backup = site.back_up()
    for _ in range(70):
        site.end(site.start(ONE, 0))
    restore_and_fence(site, backup, 0)
    site.restore(site.back_up(), away=[0])
    assert site.state.unheard == {0}
    site.hear(0)
    assert site.state.count("succeeded") == 70


@pytest.mark.parametrize("backed_up", ["absent", "waiting"])
def test_a_gang_s_success_waits_for_its_fenced_server(site, backed_up):
    job, backup = begin(site, replace(ONE, accelerators=16), backed_up, 0, 1)
    site.wait(50)
    site.end(job)
    before = seen(site, job)
    restore_and_fence(site, backup, 1)
    assert site.state_of(job) == "held" and "fenced server1" in site.state.jobs[job].reason
    site.hear(1)
    assert seen(site, job) == before


@pytest.mark.parametrize("order", [commands.Cancel, commands.Release])
def test_an_operator_who_does_not_wait_for_it_loses_no_proven_charge(site, order):
    job, backup = begin(site, replace(ONE, accelerators=16), "waiting", 0, 1)
    site.wait(50)
    site.end(job)
    restore_and_fence(site, backup, 1)
    site.do(order(job, "admin"))
    assert site.state_of(job) != "held" and site.charged_s() == 8 * 50


@pytest.mark.parametrize(
    "steps", [it for it in permutations("PFR") if it.index("F") < it.index("R")]
)
def test_a_gang_that_a_fence_has_ended_is_judged_again(site, steps):
    """Its peer reports, and its other server is fenced and returns."""
    job, backup = begin(site, replace(RESTARTS, accelerators=16), "running", 0, 1)
    site.wait(50)
    site.end(job)
    before = seen(site, job)
    site.reboot(1)
    site.restore(backup, away=[0, 1])
    for step in steps:
        site.wait(10)
        site.fence(1) if step == "F" else site.hear(int(step == "R"))
    assert seen(site, job) == before


def test_but_not_if_its_other_tasks_were_stopped_for_that(site):
    job, backup = begin(site, replace(RESTARTS, accelerators=16), "running", 0, 1)
    site.end(job, on=1)
    site.reboot(1)
    site.restore(backup, away=[1])
    site.wait(10)
    site.fence(1)
    site.hear(1)
    assert site.state_of(job) == "held" and site.refusal(commands.Release(job, "admin")) is None


@pytest.mark.parametrize("backed_up", ["absent", "waiting", "running"])
def test_a_server_that_was_moved_tells_what_it_ran_under_its_old_number(site, backed_up):
    job, backup = begin(site, ONE, backed_up, 0)
    site.wait(50)
    site.end(job)
    before, add = seen(site, job), commands.AddServer(NewServer("server0", rack=1))
    site.do(commands.RemoveServer(0), add)
    site.agents[4] = site.agents.pop(0)
    site.reboot(4)
    site.settle()
    marks = commands.Revoke(site.state.ledger.revoked_ms)
    site.restore(backup)
    site.do(marks, add)
    site.settle()
    assert seen(site, job) == before
    assert site.state.servers[0].removed and not site.state.awaits_a_server()


def test_a_successor_is_asked_too_if_the_machine_that_it_replaced_reports_first(site):
    def report(issued_ms):
        for _ in range(3):
            site._handle(0, presence.desired(site.state, 0))
            status = site.agents[0].timed(site.statuses[0], site.date_s)
            command = commands.Reported(0, 0, status, issued_ms=issued_ms)
            site.do(*[with_tickets_opened(command, site.keys)] * 2)

    backup, old = site.back_up(), site.agents[0]
    site.fence(0)
    site.boot(0)
    site.hear(0)
    site.end(job := site.start(ONE, 0))
    successor, site.agents[0] = site.agents[0], old
    site.restore(backup)
    site.agents[0] = successor
    report(issued_ms=1)
    assert site.state_of(job) == "succeeded" and site.state.servers[0].usable


@pytest.mark.parametrize("end", [Exit("exited", 0), CRASH])
@pytest.mark.parametrize("servers", [(0,), (0, 1)])
def test_a_job_that_ran_in_the_backup_gets_its_end_from_a_fenced_server(site, end, servers):
    job, backup = begin(site, replace(ONE, accelerators=8 * len(servers)), "running", *servers)
    site.wait(100)
    site.end(job, end)
    before = seen(site, job)
    restore_and_fence(site, backup, *servers)
    assert site.state_of(job) == "held" and "fenced server0" in site.state.jobs[job].reason
    with pytest.raises(commands.Refused, match="has yet to tell"):
        releases.release(site.state, commands.Release(job, "admin"))
    for number in servers:
        site.hear(number)
    assert seen(site, job) == before


@pytest.mark.parametrize("fate", ["removed", "emptied"])
def test_it_fails_once_that_server_can_tell_no_more(site, fate):
    job, backup = begin(site, ONE, "running", 0)
    restore_and_fence(site, backup, 0)
    if fate == "removed":
        site.do(commands.RemoveServer(0))
    else:
        site.boot(0)
        site.hear(0)
    assert site.state_of(job) == "failed"


def test_a_gang_is_held_as_unknown_while_one_of_its_fenced_servers_stays_away(site):
    job, backup = begin(site, replace(ONE, accelerators=16), "absent", 0, 1)
    site.end(job)
    restore_and_fence(site, backup, 0, 1)
    site.hear(0)
    assert site.state_of(job) == "held"
    site.do(commands.RemoveServer(1))
    assert site.state_of(job) == "failed"


@pytest.mark.parametrize("stage", ["queued", "running", "succeeded", "stored"])
@pytest.mark.parametrize("backed_up", ["absent", "waiting", "running"])
def test_a_late_ticket_leaves_a_released_job_as_it_is(site, backed_up, stage):
    job, backup = begin(site, RESTARTS, backed_up, 0)
    site.end(job, CRASH)
    run_again(site, job, 1)
    site.end(job, Exit("lost"))
    restore_and_fence(site, backup, 1)
    assert site.refusal(commands.Release(job, "admin")) is None
    if stage != "queued":
        site.launch(job, 2)
    if stage in ("succeeded", "stored"):
        site.end(job)
    if stage == "stored":
        store(site)
    before = site.state.jobs.get(job), list(site.starts), dict(site.alive)
    site.hear(1)
    assert (site.state.jobs.get(job), site.starts, site.alive) == before


def test_nor_does_it_make_a_job_again_that_has_left_for_the_history(site):
    job, backup = begin(site, replace(ONE, accelerators=16), "absent", 0, 1)
    site.end(job, CRASH)
    restore_and_fence(site, backup, 1)
    store(site)
    site.restore(site.back_up(), away=[1])
    site.hear(1)
    assert job not in site.state.jobs


def test_a_task_that_outlived_the_fence_of_its_server_is_ended(site):
    job, backup = begin(site, ONE, "running", 0)
    site.restore(backup, away=[0])
    site.fence(0)
    site.hear(0)
    assert (site.state_of(job), site.alive) == ("failed", {})


@pytest.mark.parametrize("ends", ["before", "meanwhile", "afterwards"])
@pytest.mark.parametrize("backed_up", ["absent", "waiting"])
def test_a_key_that_comes_late_brings_the_jobs_back(site, backed_up, ends):
    use(site, OLD)
    job, backup = begin(site, ONE, backed_up, 0)
    site.wait(50)
    if ends == "before":
        site.end(job)
    restore_onto_a_new_site(site, backup)
    if backed_up == "waiting":
        assert OLD.names[0] in site.do(commands.Release(job, "admin")).message
        assert site.state_of(job) == "held"
    other = site.start(ONE, 1)
    if ends == "meanwhile":
        site.end(job)
    use(site, BOTH)
    site.end(job)
    assert (site.state_of(job), site.state_of(other)) == ("succeeded", "running")
    assert site.charged_s() == 8 * (50 if ends == "before" else 52) and len(site.starts) == 2
    use(site, NEW)
    assert not site.state.ledger.recovery.ticket_keys


def test_an_end_waits_for_the_key_of_a_later_attempt(site):
    use(site, OLD)
    job, backup = begin(site, replace(ONE, batch=Batch("#!/bin/sh")), "running", 0)
    site.away.add(0)
    site.do(commands.Requeue(job, "alice"))
    site.end(job, CRASH)
    site.do(commands.Reported(0, 0, site.statuses[0]))  # which crosses the order
    site.hear(0)
    run_again(site, job, 1)
    site.end(job)
    restore_onto_a_new_site(site, backup)
    assert site.state_of(job) == "held"
    use(site, BOTH)
    assert site.state_of(job) == "succeeded"


def test_a_key_that_is_lost_for_good_keeps_no_server_and_no_other_job_waiting(site):
    use(site, OLD)
    idle = site.submit(ONE, new_key(0))
    job, backup = begin(site, ONE, "waiting", 0)
    site.end(job)
    restore_onto_a_new_site(site, backup)
    site.do(commands.Cancel(job, "alice"), commands.Release(idle, "admin"))
    site.launch(idle, 0)
    assert (site.state_of(job), site.state_of(idle)) == ("cancelled", "running")


def test_a_number_that_may_come_back_is_not_yet_called_unknown(site):
    job, backup = begin(site, ONE, "absent", 0)
    site.restore(backup, away=[0, 1])
    assert site.refusal(commands.Cancel(job, "alice")) == "unavailable"
    site.hear(0)
    assert site.refusal(commands.Cancel(job, "alice")) is None
    assert site.refusal(commands.Cancel("77", "alice")) == "unavailable"
    site.fence(1)
    assert site.refusal(commands.Cancel("77", "alice")) == "not_found"


def test_a_follower_of_such_a_number_gets_a_final_answer_and_can_be_sent_again(site):
    job, backup = begin(site, ONE, "absent", 0)
    site.restore(backup, away=[0, 1])
    follower = commands.Submit("alice", "follower", replace(ONE, dependency=f"afterok:{job}"))
    assert site.refusal(follower) == "not_found"
    site.hear(0)
    assert site.refusal(follower) is None


def test_what_a_fence_has_booked_does_not_fall_when_the_true_end_comes(site):
    job, _ = begin(site, RESTARTS, "running", 0)
    site.away.add(0)
    site.wait(10)
    site.end(job)
    site.wait(100)
    site.do(commands.TrustKeys())
    restore_and_fence(site, site.back_up(), 0)
    booked_s = site.charged_s()
    site.hear(0)
    assert site.state_of(job) == "succeeded" and site.charged_s() == booked_s > 8 * 10


@pytest.mark.parametrize("backed_up", ["waiting", "running"])
@pytest.mark.parametrize("may_run_again", [False, True])
@pytest.mark.parametrize("doubt", [None, "a fence"])
def test_a_forgotten_failure_is_final_only_if_no_fault_could_excuse_it(
    site, backed_up, may_run_again, doubt
):
    job, backup = begin(site, replace(ONE, borrow=may_run_again), backed_up, 0)
    site.away = {0} if doubt == "a fence" else set()
    site.end(job, CRASH)
    if doubt == "a fence":
        site.reboot(0)
        site.fence(0)
        site.hear(0)
    site.reboot(0)
    site.restore(backup)
    assert site.state_of(job) == ("held" if may_run_again and doubt else "failed")
