"""Random commands on jobs with shared environments, whose submitters are revoked now and then."""

from random import Random

import pytest
from msgspec.structs import replace

from hocket.scheduler.core.jobs import agenda, arrays
from hocket.scheduler.core.machine import apply
from hocket.scheduler.core.state import commands, elements, snapshot
from hocket.scheduler.core.state.credentials import is_revoked
from hocket.scheduler.replication.log import decode_entry
from tests.scheduler.core.storing import store
from tests.scheduler.core.test_digest import digest
from tests.scheduler.core.test_random_commands import Meddler
from tests.scheduler.invariants import loaded


def login_of(key):
    return {f"NAME{place}": str(ord(letter) % 2) for place, letter in enumerate(key[-4:])}


def some_command(meddler, random, now_ms):
    if random.random() < 0.03:
        return commands.Revoke({f"{random.choice(['user', 'operator'])}-bob": now_ms})
    if not isinstance(command := meddler.command(), commands.Submit):
        return command
    spec = replace(command.spec, login_env=login_of(command.key))
    issued_ms = random.choice([None, 0, now_ms])
    return replace(command, spec=spec, issued_ms=issued_ms, limited=random.random() < 0.7)


@pytest.mark.parametrize("seed", range(6))
def test_each_job_keeps_its_environment_and_none_that_is_revoked_starts(site, monkeypatch, seed):
    monkeypatch.setattr(arrays, "MOST_QUEUED", 2)
    monkeypatch.setattr(agenda, "STEPS_AN_ENTRY", 2 + seed % 10)
    meddler, random, state = Meddler(site, seed), Random(seed), site.state
    for _ in range(15):
        if seed % 3:
            store(site)
        copy = loaded(snapshot.encode(state))
        for _ in range(25):
            site.now_s += 1
            placed = {(job.id, job.attempt) for job in state.placed()}
            site.do(some_command(meddler, random, int(1000 * site.now_s)))
            assert apply(copy, decode_entry(site.entries[-1])) == state.changes
            for job in state.placed():
                assert (job.id, job.attempt) in placed or not is_revoked(state, job)
                assert elements.spec_to_run(state, job).login_env == login_of(job.key)
        assert digest(copy) == digest(state) and +copy.active_bytes_of == +state.active_bytes_of
    for _ in range(1000):
        if not state.active_bytes:
            break
        site.now_s += 10
        releases = [commands.Release(job.id, "admin") for job in state.jobs.values() if job.holds]
        site.do(*releases, meddler.start(), meddler.report())
    assert not (state.active_bytes or state.logins.pieces or any(state.active_bytes_of.values()))
