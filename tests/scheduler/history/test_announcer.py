"""The site's command hears of every finished job, whatever befalls it or the replicas."""

import asyncio
import json
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from hocket.cli import doctor
from hocket.model import api, routes
from hocket.model.batch import Batch
from hocket.model.spec import JobSpec
from hocket.scheduler import timeouts
from hocket.scheduler.api import announcer, cluster_views
from hocket.scheduler.core.jobs import history
from hocket.scheduler.core.state.announcements import Announcements
from hocket.scheduler.core.state.commands import Announced, Cancel
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.history import disk, keeper
from tests.scheduler.core.driver import Driver
from tests.scheduler.history.test_answers import HELD, SCRIPT, SECRET, store_all
from tests.scheduler.served import Served, request
from tests.waiting import eventually

COMMAND = """
cd "$0"; read -r record
while [ -e slow ]; do sleep 0.1; done
case $record in *poison*) [ -e cured ] || { echo a secret; exit 3; }; esac
printf '%s' "$record" >$$ && mv $$ "$(mktemp heard.XXXXXXXX).json"
"""


@pytest.fixture
def site(tmp_path, monkeypatch):
    monkeypatch.setattr(keeper, "HISTORY_ROUND_S", timeouts.RETRY_S)
    monkeypatch.setattr(disk, "SPARED_BYTES", 0)
    monkeypatch.setattr(history, "READING_S", 1e12)
    monkeypatch.setattr(timeouts, "ANNOUNCE_ROUND_S", 0.1)
    monkeypatch.setattr(timeouts, "ANNOUNCE_AGAIN_S", 0.3)
    monkeypatch.setattr(announcer, "JOBS_A_ROUND", 2)
    monkeypatch.setattr(announcer, "MOST_FAILED_RUNS", 3)
    served = Served(tmp_path / "site", replicas=3)
    served.site = replace(served.site, finished_job_command=("sh", "-c", COMMAND, str(tmp_path)))
    with served:
        yield served


def finish(site, name="job"):
    alice = site.client("alice")
    alice.cancel(job := alice.submit(JobSpec(("x",), name=name, batch=Batch(SCRIPT), **HELD)).job)
    return job


def heard(site):
    return [json.loads(file.read_text()) for file in site.site.folder.parent.glob("heard.*.json")]


def jobs_heard(site):
    return {record["job"] for record in heard(site)}


def view(site):
    return site.client(replica=2).cluster().finished_job_command


def test_a_bad_record_stops_no_other_and_a_backlog_is_told_from_the_history(
    site, tmp_path, monkeypatch
):
    bad, good = finish(site, "poison"), finish(site)
    eventually(lambda: (view(site).waiting, view(site).failed) == (1, 1))
    (record,) = heard(site)
    assert (record["job"], record["state"]) == (good, "cancelled") and SECRET not in str(record)
    (finding,) = doctor._finished_job_command(view(site))
    assert f"for job {bad} it exited with code 3" in str(finding) and "secret" not in str(finding)
    metrics = request(site.http(site.site.person("bob")), "GET", "/metrics")[1]
    assert b"hocket_finished_job_command_trouble 1.0" in metrics

    later = [finish(site, name) for name in ["poison"] * 4 + ["job"] * 3]
    store_all(site, monkeypatch)
    eventually(lambda: (view(site).waiting, view(site).failed) == (5, 5))
    site.__exit__()
    (tmp_path / "cured").touch()
    site.again().__enter__()
    eventually(lambda: view(site) == api.FinishedJobCommand(0, 0, 0, ""))
    assert sorted(record["job"] for record in heard(site)) == sorted([bad, good, *later])
    assert {record["spec"]["batch"]["script"] for record in heard(site)} == {SCRIPT}


def test_a_command_that_hangs_holds_up_nothing_and_the_next_leader_goes_on(
    site, tmp_path, monkeypatch
):
    monkeypatch.setattr(cluster_views, "ANNOUNCE_LATE_S", 0.0)
    (slow := tmp_path / "slow").touch()
    jobs = {finish(site) for _ in range(5)}
    eventually(lambda: "is behind" in view(site).trouble)
    epoch = site.client().cluster().epoch
    site.client().call(routes.HANDOVER, api.Handover())
    eventually(lambda: site.client().cluster().epoch > epoch)
    jobs.add(finish(site))
    assert not heard(site)
    slow.unlink()
    eventually(lambda: not view(site).waiting)
    assert jobs_heard(site) == jobs

    site.__exit__()
    site.site = replace(site.site, finished_job_command=())
    site.again().__enter__()
    eventually(lambda: view(site) is None)


def test_a_former_leaders_late_word_undoes_nothing():
    site = Driver()
    for number, last in (1, 0), (2, 9), (2, 4):
        site.do(Announced(Announcements(number, True, last)))
    assert site.state.ledger.announcements.last == 9


def test_a_record_in_the_state_is_found_by_the_serial_that_it_will_have():
    site = Driver()
    for _ in range(7):
        site.do(Cancel(site.submit(JobSpec(("x",))), "alice"))
        site.wait(1500)
    serials = range(history.last_serial(site.state) + 2)
    found = {n: one for n in serials if (one := history.unstored_at(site.state, n))}
    assert found == dict(history.unstored(site.state)) and len(found) > 8


def announcing(monkeypatch, jobs, outcome):
    """Finishes jobs, the last one later. `outcome` gets a serial, and whether this is a retry."""
    site, told = Driver(), []
    site.do(Announced(Announcements(1, True)))
    replica = Mock(state=site.state, write=AsyncMock(side_effect=site.do))
    monkeypatch.setattr(timeouts, "ANNOUNCE_ROUND_S", 0.0)

    async def run_for(self, job):
        what = outcome(job.serial, job.serial in told)
        told.append(job.serial)
        await asyncio.sleep(timeouts.ANNOUNCE_S if what == "hangs" else 0.0)
        return what

    async def finish_all():
        for _ in range(jobs - 1):
            site.do(Cancel(site.submit(JobSpec(("x",))), "alice"))
        running = asyncio.create_task(announcer.Announcer(replica, ["notify"]).run())
        for turn in range(400):
            await asyncio.sleep(0.0)
            if turn == 200:
                site.do(Cancel(site.submit(JobSpec(("x",))), "alice"))
        running.cancel()

    record = AsyncMock(side_effect=lambda _, serial: Mock(Job, serial=serial, finished_uptime_s=0))
    monkeypatch.setattr(announcer.recall, "record", record)
    monkeypatch.setattr(announcer.Announcer, "_run_for", run_for)
    asyncio.run(finish_all())
    return site, told


def test_one_run_that_hangs_does_not_hold_up_a_later_job(monkeypatch):
    site, told = announcing(monkeypatch, 2, lambda serial, _: "hangs" * (serial == 1))
    assert told[-1] == history.last_serial(site.state)


def test_no_number_of_bad_records_stops_another(site, tmp_path):
    jobs = [finish(site, name) for name in ["poison", "job"] * 5]
    eventually(lambda: view(site).failed >= 3)
    eventually(lambda: jobs_heard(site) == set(jobs[1::2]))
    (tmp_path / "cured").touch()
    eventually(lambda: view(site) == api.FinishedJobCommand(0, 0, 0, ""))
    assert jobs_heard(site) == set(jobs)


def test_a_leader_with_a_full_disk_tells_from_the_others(site, tmp_path, monkeypatch):
    eventually(lambda: view(site))
    full = site.data_folder(site.store.truth.ledger.leader)

    def check_room(self, _):
        if self.file.is_relative_to(full):
            raise OSError("its disk is full")

    monkeypatch.setattr(disk.Disk, "check_room", check_room)
    jobs = {finish(site, "poison") for _ in range(3)}
    store_all(site, monkeypatch)
    (tmp_path / "cured").touch()
    eventually(lambda: jobs_heard(site) == jobs)
    assert {record["spec"]["batch"]["script"] for record in heard(site)} == {SCRIPT}


def test_a_failure_is_reported_though_later_runs_hang(monkeypatch):
    site = announcing(monkeypatch, 3, lambda serial, _: "hangs" if serial > 1 else "fails")[0]
    assert site.state.ledger.announcements.trouble == "fails"


def test_retries_that_hang_hold_up_no_new_job(monkeypatch):
    monkeypatch.setattr(timeouts, "ANNOUNCE_AGAIN_S", 0.0)
    count = 2 * announcer.RUNS_AT_ONCE
    site, told = announcing(monkeypatch, count, lambda _, again: "hangs" if again else "fails")
    assert told[-1] == history.last_serial(site.state)


@pytest.mark.parametrize("recorded", [1, 5])
def test_no_job_is_skipped_if_an_earlier_note_of_the_same_round_prevails(monkeypatch, recorded):
    """The leader has noted jobs up to 3, but the log takes a note whose outcome was unknown."""
    monkeypatch.setattr(announcer, "last_serial", lambda _: 9)
    monkeypatch.setattr(timeouts, "now_s", lambda: 0.0)
    replica, tasks = Mock(), Mock(create_task=lambda serial: serial)
    teller = announcer.Announcer(replica, ["true"])
    teller._tell_of = lambda serial: serial
    teller._new, teller._as_of = {4: 4, 5: 5, 6: 6}, (replica.state.ledger.epoch, 1)
    teller._begin(Announcements(1, True, recorded), tasks)
    assert list(teller._new) == list(range(recorded + 1, 10))


def test_a_part_is_told_with_its_set(site):
    alice = site.client("alice")
    first = JobSpec(("x",), 1, **HELD)
    alice.cancel(job := alice.submit_set([first, replace(first, hold=False)]).job)
    eventually(lambda: len(jobs_heard(site)) == 2)
    record = next(it for it in heard(site) if it["job"] == job)
    assert {it["job"] for it in record["parts"]} == jobs_heard(site)
    assert record["cancelled_with_the_set"] == list(alice.status(job).cancelled_with_the_set)
