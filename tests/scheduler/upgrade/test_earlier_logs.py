"""An earlier log does what it did when it was written, and the present rules go on from it."""

import lzma
import zlib

import pytest
from msgspec import msgpack

from hocket.model.api import Done, Problem
from hocket.model.formats import STATE
from hocket.model.messages import Exit
from hocket.scheduler.core.attempts import tasks
from hocket.scheduler.core.machine import apply
from hocket.scheduler.core.state import commands
from hocket.scheduler.core.state.state import State
from hocket.scheduler.replication.log import decode_entry
from hocket.scheduler.upgrade.attempts import notes
from tests.scheduler.core.driver import Driver
from tests.scheduler.stored_backup import FOLDER
from tests.scheduler.stored_logs import shrink_bounds
from tests.scheduler.upgrade import replay

TOLD = Exit("exited", 143, cut_short="told")
LOGS = 12  # in each file


@pytest.fixture
def site():
    return Driver()


@pytest.mark.parametrize("number", range(LOGS))
@pytest.mark.parametrize("version", replay.FORMATS)
def test_a_stored_history_gives_the_same_answers_and_states(version, number):
    """If this fails, a rule has changed: see `scheduler/upgrade/rules.py`."""
    replay.check(replay.read(FOLDER / f"format-{version}.histories.xz")[number])


@pytest.mark.parametrize("number", range(LOGS))
def test_each_entry_of_format_1_does_what_it_did(monkeypatch, number):
    shrink_bounds(monkeypatch)
    logs = msgpack.decode(lzma.decompress((FOLDER / "format-1.logs.xz").read_bytes()))
    (entries, checksums), state = logs[number], State()
    for left, data in enumerate(entries, -len(entries)):
        apply(state, entry := decode_entry(data))
        checksum = zlib.crc32(repr(gist(state)).encode())
        assert -left > len(checksums) or checksum == checksums[left], (entry, gist(state))


def gist(state):
    """What the stored checksums are of."""
    servers = [
        (one.state, [(t.job, state.row_of(t).started) for t in one.tasks], len(one.power_orders))
        for one in state.servers
    ]
    result = state.changes.results.get(1)
    answer = result.code if isinstance(result, Problem) else type(result).__name__
    return [answer, state.ledger.next_job, *servers, *map(gist_of_job, state.jobs.values())]


def gist_of_job(job):
    limits = job.restarts_used, job.limit_used_s, job.spare_slots, job.size_bytes, job.backoff.avoid
    stops = [stop.outcome for stop in (*job.stops, notes(job).open_stop) if stop][-10:]
    names = job.id, job.key, job.state, job.attempt, job.version, job.holds
    return *names, *limits, job.stop_cause, job.exit_code, stops


def test_an_answer_of_format_1_is_known_to_a_retry(site: Driver) -> None:
    site.state.ledger.answers["operator"] = {b"call": "It is drained."}
    answer = site.do(commands.Once("operator", b"call", commands.Drain(0, "fan"), "admin"))
    assert answer == Done("An earlier try did this: It is drained.")
    assert site.state.servers[0].drained is None


@pytest.mark.parametrize("version", replay.FORMATS)  # no state of format 6 has such a job
def test_a_command_that_finished_before_the_upgrade_does_not_run_again(site, version):
    checked = 0
    for state in stored_states(version):
        for job in list(state.by_state["running"].values()):
            if job.spec.runs_once and (end := job.latest.rows[0].exit) and not end.left_steps:
                site.state, site.now_s, site.epoch = state, state.ledger.uptime_s, 2
                for row in job.latest.rows:
                    if state.servers[row.server].task_of(job.id):
                        site.fence(row.server)
                assert site.state_of(job.id) == "succeeded"
                checked += 1
    assert checked


@pytest.mark.parametrize("version", STATE.earlier)
def test_an_attempt_that_was_ending_ends_as_its_user_was_told(site, version):
    checked = set()
    for state in stored_states(version):
        site.state, site.now_s, site.epoch = state, state.ledger.uptime_s, 2
        site.do()
        for job in list(state.by_state["stopping"].values()):
            end = {"withdrawal": Exit("unstarted"), "checkpoint": Exit("exited", 0, save="in_time")}
            for number in job.placement.servers:
                if task := state.servers[number].task_of(job.id):
                    tasks.gone(state, task, end.get(job.stop_cause, TOLD))
            after = state.jobs[job.id]
            assert after.stop_cause == job.stop_cause
            if job.stop_cause == "failure" and job.exit_code:
                assert (after.exit_code, after.latest.outcome.failed_rank) == (
                    job.exit_code,
                    job.latest.outcome.failed_rank,
                )
            checked.add(job.stop_cause)
    assert checked >= {"failure", "checkpoint", "time_limit", "cancellation", "requeue"}


def test_a_batch_jobs_login_becomes_secret():
    jobs = [job for state in stored_states(5) for job in state.jobs.values() if job.spec.env]
    assert {(bool(job.spec.batch), job.is_finished, *job.spec.env) for job in jobs} == {
        (is_batch, is_finished, *(["SLURM_X"] if is_batch else ["PATH", "SLURM_X", "A"]))
        for is_batch in (False, True)
        for is_finished in (False, True)
    }
    assert all(len(job.spec.whole_env) == 3 for job in jobs if not job.is_finished)
    assert not any(job.spec.login_env for job in jobs if job.is_finished)


def stored_states(version):
    for history in replay.histories(version):
        yield from map(replay.migrated, history.snapshots.values())
