"""What ran after a backup comes back from the agents' tickets, as ordinary jobs."""

import asyncio
import random
from functools import partial
from itertools import permutations
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from hocket.agent.core.events import TaskId
from hocket.agent.core.kept_ends import PAGE_ENDS
from hocket.cli import job_control
from hocket.client import Client
from hocket.model.api import JobQuery, NewServer, PoolSettings
from hocket.model.batch import Batch
from hocket.model.messages import Exit, Status, TaskStatus
from hocket.model.spec import JobSpec, new_key
from hocket.scheduler.api import candidates, job_lists, steps
from hocket.scheduler.api.indexes import Indexes
from hocket.scheduler.core.recovery.reports import with_tickets_opened
from hocket.scheduler.core.servers.presence import desired
from hocket.scheduler.core.state import commands, snapshot, tickets
from hocket.scheduler.core.state.sealing import PUBLIC_KEYS, Keys
from hocket.slurm import control
from tests.scheduler.core.driver import OK
from tests.scheduler.core.real_agents import Site
from tests.scheduler.invariants import contents, loaded

ONE, GANG = JobSpec(("train",), 8, name="one"), JobSpec(("train",), 16, name="gang")
SCRIPT = JobSpec(("job.sh",), 16, batch=Batch("#!/bin/sh\ntrain"), login_env={"TOKEN": "secret"})
CRASH = Exit("exited", 3, rank=0)


@pytest.fixture
def site():
    return Site()


def test_a_running_job_is_shown_charged_and_ended_as_any_other(site):
    backup = site.back_up()
    job = site.start(GANG, 2, 0)
    before = site.state.jobs[job]
    site.wait(100)
    site.restore(backup)
    found = site.state.jobs[job]
    assert (found.state, found.spec, found.placement) == ("running", GANG, before.placement)
    assert (found.key, found.submitted_s) == (before.key, before.submitted_s)
    assert found.latest.gang_port == before.latest.gang_port
    assert site.busy_slots == [8, 0, 8, 0] and not site.state.orphans
    site.end(job)
    assert site.state_of(job) == "succeeded" and site.charged_s() == 16 * 102


def test_its_history_tells_a_forgotten_placement_from_one_since_the_restore(site):
    backup = site.back_up()
    job = site.start(ONE, 0)
    placed = next(it for it in site.state.jobs[job].history if it.what.startswith("was placed"))
    site.wait(100)
    site.restore(backup)
    (found,) = (it for it in site.state.jobs[job].history if "placed" in it.what)
    assert (found.at_s, found.what) == (placed.at_s, "had been placed on server0 before a restore")


def test_the_free_slots_of_its_server_are_used(site):
    backup = site.back_up()
    site.start(half := replace(ONE, accelerators=4), 0, slots=(0, 1, 2, 3))
    site.restore(backup)
    job = site.start(half, 0, slots=(3, 4, 5, 6))
    assert site.state_of(job) == "queued"
    site.launch(job, 0, slots=(4, 5, 6, 7))
    assert site.state_of(job) == "running"


ENDS = {
    "success": lambda site, job: site.end(job),
    "crash": lambda site, job: site.end(job, CRASH, on=0),
    "limit": lambda site, job: site.end(job, Exit("time_limit")),
    "cancel": lambda site, job: (site.do(commands.Cancel(job, "bob")), site.settle()),
}


@pytest.mark.parametrize("times", [1, 2])
@pytest.mark.parametrize("spec", [ONE, GANG, SCRIPT], ids=["one", "gang", "script"])
@pytest.mark.parametrize("backed_up", ["absent", "waiting", "running"])
@pytest.mark.parametrize("end", ENDS)
def test_an_end_since_the_backup_keeps_its_state_reason_date_and_charge(
    site, end, backed_up, spec, times
):
    backups = {"absent": site.back_up()}
    job = site.submit(spec, new_key(0))
    backups["waiting"] = site.back_up()
    site.launch(job, *range(spec.accelerators // 8))
    backups["running"] = site.back_up()
    site.wait(50)
    ENDS[end](site, job)
    site.end(job)
    before, charged_s = site.state.jobs[job], site.charged_s()
    site.wait(500)
    for _ in range(times):
        site.restore(backups[backed_up])
    after = site.state.jobs[job]
    assert (after.state, after.exit_code) == (before.state, before.exit_code)
    assert after.reason.startswith(before.reason) and after.finished_s == before.finished_s
    assert site.charged_s() == charged_s


@pytest.mark.parametrize("order", list(permutations(range(3))))
@pytest.mark.parametrize("is_known", [False, True])
def test_the_latest_attempt_is_adopted_whichever_server_is_heard_first(site, is_known, order):
    backup = site.back_up()
    job = site.start(replace(ONE, restarts=5), 0)
    backup = site.back_up() if is_known else backup
    for server in 1, 2:
        site.wait(10)
        site.end(job, CRASH)
        site.wait(3600)
        site.launch(job, server)
    site.restore(backup, away=range(3))
    for server in order:
        site.hear(server)
    assert (site.state_of(job), site.state.jobs[job].attempt) == ("running", 3)
    site.end(job)
    assert site.state_of(job) == "succeeded" and site.charged_s() == 8 * 22


def test_a_job_that_has_left_for_the_history_is_not_made_again_by_an_earlier_attempt(site):
    backup = site.back_up()
    job = site.start(replace(ONE, restarts=1), 0)
    site.end(job, CRASH)
    site.wait(3600)
    site.launch(job, 1)
    site.end(job)
    site.restore(backup, away=[0])
    site.state.forget(site.state.jobs[job])
    site.hear(0)
    assert job not in site.state.jobs


@pytest.mark.parametrize("is_known", [False, True])
def test_it_never_runs_again_by_itself(site, is_known):
    backup = site.back_up()
    job = site.submit(replace(ONE, restarts=5), new_key(0))
    backup = site.back_up() if is_known else backup
    site.launch(job, 0)
    site.restore(backup)
    site.end(job, CRASH)
    assert site.state_of(job) == "held"
    assert site.refusal(commands.Release(job, "admin")) is None


@pytest.mark.parametrize("was_heard", [False, True])
@pytest.mark.parametrize("had_a_job", [False, True])
def test_a_gang_ends_when_one_of_its_servers_is_fenced(site, had_a_job, was_heard):
    earlier = had_a_job and site.start(ONE, 1)
    backup = site.back_up()
    site.end(earlier)
    job = site.start(GANG, 0, 1)
    site.restore(backup, away=[1] * (not was_heard))
    assert any(number == 0 for number, _ in site.alive)
    site.fence(1)
    assert site.state_of(job) == "failed" and site.state.servers[0].usable


@pytest.mark.parametrize("has_ended", [False, True])
def test_a_gang_waits_for_a_server_whose_earlier_job_has_an_end_to_tell(site, has_ended):
    earlier = site.start(ONE, 1)
    backup = site.back_up()
    site.end(earlier)
    job = site.start(GANG, 0, 1)
    site.restore(backup, away=[1])
    assert site.state_of(job) == "held" and not site.state.servers[0].usable
    assert contents(loaded(snapshot.encode(site.state))) == contents(site.state)
    if has_ended:
        site.end(job)
        assert site.state.servers[0].usable
    site.hear(1)
    assert site.state_of(earlier) == "succeeded"
    assert site.state_of(job) == ("succeeded" if has_ended else "running")


@pytest.mark.parametrize("away", [[], [1]])
def test_it_is_cancelled_also_where_it_is_heard_of_later(site, away):
    earlier = site.start(ONE, 1)
    backup = site.back_up()
    site.end(earlier)
    job = site.start(GANG, 0, 1)
    site.restore(backup, away)
    site.do(commands.Cancel(job, "alice"))
    site.settle()
    assert [number for number, _ in site.alive] == away
    assert (site.state_of(job) == "cancelled") == (not away)
    site.hear(1)
    assert site.state_of(job) == "cancelled" and not site.alive


def test_a_gang_is_adopted_once_a_server_that_the_backup_lacks_is_added_again(site):
    backup, add = site.back_up(), commands.AddServer(NewServer("fresh", rack=1))
    site.do(add)
    site.boot(4)
    site.settle()
    job = site.start(GANG, 0, 4)
    site.restore(backup)
    assert site.state_of(job) == "held" and len(site.alive) == 2
    site.do(add)
    site.settle()
    site.end(job)
    assert site.state_of(job) == "succeeded"


@pytest.mark.parametrize("is_known", [False, True])
@pytest.mark.parametrize("ran", [2, 3])
def test_an_array_succeeds_only_if_every_element_did(site, ran, is_known):
    backup = site.back_up()
    array = site.start(replace(ONE, array="0-2%1"))
    backup = site.back_up() if is_known else backup
    for index in range(ran):
        site.launch(f"{array}_{index}", index)
        site.end(f"{array}_{index}")
    site.restore(backup)
    assert site.state_of(f"{array}_1") == "succeeded"
    if ran == 3:
        assert site.state_of(array) == "succeeded"
    else:
        assert site.state_of(f"{array}_2") == ("held" if is_known else "cancelled")
        assert site.state_of(array) == ("queued" if is_known else "cancelled")


def test_a_script_s_success_that_a_requeue_overrode_is_not_believed(site):
    job = site.start(SCRIPT, 0, 1)
    backup = site.back_up()
    site.do(commands.Requeue(job, "alice"))
    site._end(0, TaskId(job, 1), OK)
    site.settle()
    site.restore(backup)
    assert site.state_of(job) == "held" and site.state.jobs[job].stop_cause == "requeue"


def test_an_element_counts_against_its_array_s_limit(site):
    array = site.start(replace(ONE, array="0-2%1"))
    backup = site.back_up()
    site.launch(f"{array}_0", 0)
    site.restore(backup)
    assert site.refusal(commands.Release(array, "admin")) is None
    assert not site.state.by_state["queued"]
    site.end(f"{array}_0")
    assert list(site.state.by_state["queued"]) == [f"{array}_1"]


def test_it_counts_against_its_quota_and_its_name_holds_back_a_singleton(site):
    site.do(commands.SetQuota("default", 8))
    backup = site.back_up()
    job = site.start(ONE, 0)
    site.restore(backup)
    assert site.state_of(site.start(replace(ONE, name="other"), 1)) == "queued"
    singleton = site.start(replace(ONE, dependency="singleton"))
    assert [each.job for each in site.state.jobs[singleton].awaits] == [job]


def client_of(site, user):
    """It reads a page for each job."""

    def ask(handler, query):
        replica = Mock(state=site.state, read=AsyncMock(return_value=site.state))
        call = Mock(input=query, is_operator=False, replica=replica, caller=me)
        call.job, call.indexes = AsyncMock(side_effect=site.state.job), Indexes(replica)
        return asyncio.run(handler(call))

    def page(query):
        return ask(job_lists.list_jobs, replace(query, limit=1))

    me = SimpleNamespace(name=user, operator=False, server=False)
    client = SimpleNamespace(jobs=page, whoami=lambda: me)
    client.call = lambda route, query: ask(candidates.handlers[route], query)
    client.all_jobs = partial(Client.all_jobs, client)
    return client


def test_filters_find_it_and_a_cancellation_of_what_waits_passes_it_over(site):
    begun, waiting = site.submit(ONE), site.submit(ONE)
    backup = site.back_up()
    site.launch(begun, 0)
    later = site.start(GANG, 1, 2)
    site.restore(backup)
    alice = client_of(site, "alice")
    assert job_control._to_cancel(alice, JobQuery("running")) == [later, begun]
    assert job_control._to_cancel(alice, JobQuery(name="gang")) == [later]
    assert set(control._chosen(alice, {"states": "R"}, [], "active")) == {later, begun}
    assert not job_control._to_cancel(client_of(site, "bob"), JobQuery("active"))
    for job in begun, waiting, later:
        site.do(commands.Cancel(job, "alice", "pending"))
    assert [job.id for job in site.state.jobs.values() if job.cancelled] == [waiting]


@pytest.mark.parametrize("away", [[], [1]])
def test_its_user_s_steps_reach_it_even_while_it_awaits_a_server(site, away):
    earlier = site.start(ONE, 1)
    backup = site.back_up()
    site.end(earlier)
    job = site.start(replace(GANG, accelerators=24), 2, 0, 1)
    site.restore(backup, away)
    for node_rank, server in enumerate([2, 0]):
        call = Mock(path={"job": job}, input=Mock(attempt=1, node_rank=node_rank))
        call.caller.name = "alice"
        assert steps._find(call, site.state).server == server
        call.caller.name = "bob"
        with pytest.raises(commands.Refused):
            steps._find(call, site.state)


@pytest.mark.parametrize("accelerators", [0, 16])
def test_a_script_s_other_servers_are_freed_when_it_ends(site, accelerators):
    backup = site.back_up()
    spec = replace(SCRIPT, accelerators=accelerators, servers=1 if accelerators else 2)
    job = site.start(spec, 0, 1, slots=tuple(range(accelerators // 2)))
    tasks = [server.tasks for server in site.state.servers]
    site.restore(backup)
    assert [server.tasks for server in site.state.servers] == tasks
    site.end(job, replace(OK, left_steps=True), on=0)
    assert not site.alive and site.state.jobs[job].is_finished


@pytest.mark.parametrize("had_a_job", [False, True])
@pytest.mark.parametrize("times", [1, 2])
def test_its_port_is_kept_on_its_first_server_while_any_task_may_run(site, times, had_a_job):
    earlier = had_a_job and site.start(ONE, 1)
    backup = site.back_up()
    site.end(earlier)
    for _ in range(times - 1):
        site.restore(backup, away=[3])
    job = site.start(GANG, 0, 1)
    port = site.state.jobs[job].latest.gang_port
    site.end(job, on=0)
    site.restore(backup, away=[1])
    site.start(ONE, 0)
    assert desired(site.state, 0).launches[0].taken_ports == (port,)


def test_a_job_that_waited_for_it_goes_by_its_real_end(site):
    first = site.submit(ONE)
    second = site.submit(replace(ONE, dependency=f"afterok:{first}"))
    backup = site.back_up()
    site.launch(first, 0)
    site.end(first)
    site.restore(backup)
    assert site.refusal(commands.Release(second, "admin")) is None
    assert site.state_of(second) == "queued"


def test_it_keeps_no_age_from_before_its_dependency_ended(site):
    first = site.start(ONE, 0)
    second = site.submit(replace(ONE, dependency=f"afterok:{first}", restarts=1))
    backup = site.back_up()
    site.end(first)
    site.launch(second, 1)
    site.restore(backup, away=[0])
    site.end(second, CRASH)
    site.wait(10)
    site.hear(0)
    site.do(commands.Release(second, "admin"))
    assert site.state.jobs[second].queued_uptime_s >= site.state.jobs[first].finished_uptime_s


@pytest.mark.parametrize("is_sent_first", [False, True])
def test_its_key_runs_nothing_beside_it(site, is_sent_first):
    backup = site.back_up()
    job = site.start(ONE, 0, key="chosen")
    site.restore(backup, away=[0] * is_sent_first)
    again = site.submit(ONE, "chosen")
    site.hear(0)
    assert (again == job) != is_sent_first
    assert site.refusal(commands.Release(again, "admin")) == "conflict"
    site.end(job)
    site.state.forget(site.state.jobs[job])
    assert site.state.by_key["alice"].get("chosen") == (again if is_sent_first else None)


def test_many_ends_come_in_pages_and_the_server_is_unheard_until_the_last(site):
    backup = site.back_up()
    jobs = []
    for _ in range(3 * PAGE_ENDS):
        jobs.append(site.start(ONE, 0))
        site.end(jobs[-1])
    site.restore(backup, away=[0])
    for page in 1, 2, 3:
        assert site.state.unheard == {0}
        site._exchange(0)
        assert len(site.state.finished) == page * PAGE_ENDS
    assert not site.state.unheard and {site.state_of(job) for job in jobs} == {"succeeded"}


def test_a_server_full_of_large_jobs_has_all_of_them_adopted(site):
    backup = site.back_up()
    spec = JobSpec(("x" * 5000, "y"), 0, env={"A": "z" * 5000}, name="n" * 256, workdir="/w" * 500)
    jobs = [site.start(replace(spec, restarts=1), 0, slots=()) for _ in range(64)]
    running = [job for job in jobs if site.state_of(job) == "running"]
    site.restore(backup)
    assert len(running) > 50 and {site.state_of(job) for job in running} == {"running"}


def test_a_ticket_has_no_secret_and_stays_small_however_wide_its_job(site):
    site.start(SCRIPT, 0, 1)
    ticket = tickets.opened(desired(site.state, 0).launches[0].ticket, PUBLIC_KEYS)
    assert b"secret" not in msgpack.encode(ticket) and ticket.spec.batch.script == tickets.NO_SCRIPT
    servers = tuple(n for n in range(20_000) if n // 32 % 5)
    assert len(wide := tickets.packed(servers)) < 200 and tickets.unpacked(wide) == servers


def test_a_server_can_show_no_ticket_but_its_own(site):
    backup = site.back_up()
    job = site.start(ONE, 0)
    ticket = desired(site.state, 0).launches[0].ticket
    invented = tickets.sealed(replace(tickets.opened(ticket, PUBLIC_KEYS), server=2), Keys([b"x"]))
    site.restore(backup, away=range(4))
    for number, shown in (1, ticket), (2, invented):
        ended = (TaskStatus(job, 1, OK, ticket=shown),)
        replaces = site.state.servers[number].incarnation
        status = Status("liar", replaces, f"host{number}", 9000, ended=ended)
        site.do(with_tickets_opened(commands.Reported(number, 0, status), PUBLIC_KEYS))
    assert site.state.unheard == {0, 3} and not site.state.jobs


@pytest.mark.parametrize("is_known", [False, True])
def test_a_task_with_no_ticket_keeps_its_server_until_it_ends_or_is_cancelled(site, is_known):
    backup = site.back_up()
    job = site.submit(ONE)
    backup = site.back_up() if is_known else backup
    site.launch(job, 0)
    site.keys = Keys([b"another site's"])
    site.restore(backup)
    assert site.alive and site.state_of(site.start(ONE, 0)) == "queued"
    assert site.refusal(commands.Release(job, "admin"))
    site.do(commands.Cancel(job, "admin"))
    site.settle()
    assert not site.alive and site.state.servers[0].usable


def _work(site, chance, steps):
    for _ in range(steps):
        site.wait(chance.randint(1, 20))
        free = [n for n, server in enumerate(site.state.servers) if not server.tasks]
        placed = sorted(job.id for job in site.state.placed())
        queued = sorted(it.id for it in site.state.by_state["queued"].values())
        match chance.choice(["submit", "place", "place", "end", "end"]):
            case "submit":
                spec = chance.choice([ONE, GANG, SCRIPT, replace(ONE, array="0-1")])
                site.submit(replace(spec, restarts=chance.choice([0, 2])), new_key(0))
            case "place" if queued:
                job = site.state.jobs[chance.choice(queued)]
                if len(free) >= (width := job.spec.accelerators // 8) and not job.backoff.until_s:
                    site.launch(job.id, *chance.sample(free, width))
            case "end" if placed:
                job = site.state.jobs[chance.choice(placed)]
                if chance.random() < 0.2:
                    site.do(commands.Cancel(job.id, "alice"))
                    site.settle()
                else:
                    site.end(job.id, chance.choice([OK, OK, CRASH]), job.latest.live_servers[0])


@pytest.mark.parametrize("seed", range(40))
def test_every_job_that_began_after_a_backup_comes_back_as_it_was(site, seed):
    chance = random.Random(seed)
    _work(site, chance, 25)
    backup = site.back_up()
    _work(site, chance, 50)
    truth, alive = dict(site.state.jobs), dict(site.alive)
    for _ in range(chance.choice([1, 2])):
        site.restore(backup, away=range(4))
        for server in chance.sample(range(4), 4):
            site.hear(server)
    assert site.alive == alive and not site.state.orphans and not site.state.awaiting
    for job in (each for each in truth.values() if each.attempt):
        found = site.state.jobs[job.id]
        assert (found.attempt, found.placement) == (job.attempt, job.placement)
        assert found.totals.accelerator_s == pytest.approx(job.totals.accelerator_s)
        if job.is_placed or job.state in ("succeeded", "cancelled"):
            assert (found.state, found.finished_s) == (job.state, job.finished_s)
        else:
            assert found.state in ("held", "failed")


def test_a_released_cpu_job_still_gives_way_to_a_training(site):
    site.do(commands.SetPool("default", PoolSettings(cores_per_server=64, memory_gib=512.0)))
    job = site.submit(JobSpec(("prepare",), 0, memory_gib=300.0, restarts=1))
    site.restore(site.back_up())
    backup = site.back_up()
    site.do(commands.Release(job, "admin"))
    site.launch(job, 0, slots=())
    site.restore(backup)
    assert site.state_of(job) == "running"
    site.place(site.submit(ONE, new_key(site.state.ledger.restored_s)), 0)
    assert site.state_of(job) == "stopping"


def test_a_cpu_job_that_kept_to_the_margin_still_does(site):
    site.do(commands.SetPool("default", PoolSettings(cores_per_server=64, memory_gib=512.0)))
    backup = site.back_up()
    saves = JobSpec(("prepare",), 0, cores=40, stoppable=True, checkpoint="/run")
    job = site.start(saves, 0, slots=())
    site.restore(backup)
    training = site.start(ONE, 0)
    assert (site.state_of(job), site.state_of(training)) == ("running", "running")
