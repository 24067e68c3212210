"""No environment of an earlier release stays in the clear, and every job still gets its own."""

import asyncio

import pytest

from hocket.model.spec import JobSpec
from hocket.scheduler.core.state import commands, elements, logins, snapshot
from hocket.scheduler.core.state.sealing import Keys, key_name
from hocket.scheduler.upgrade import migration, old_release
from tests.scheduler.core.driver import Driver
from tests.scheduler.invariants import loaded, validate
from tests.scheduler.upgrade import recordings

KEYS, SECRET = Keys([b"the site's"]), {"TOKEN": "alice's secret"}


class InTheClear:
    def seal(self, purpose, text):
        return text


@pytest.mark.parametrize("array", [None, "0-3"])
@pytest.mark.parametrize("is_in_its_spec", [True, False])
def test_it_is_sealed_as_the_state_is_opened(array, is_in_its_spec):
    spec = JobSpec(("train",), array=array, login_env=SECRET if is_in_its_spec else None)
    pieces = {} if is_in_its_spec else logins.split("alice", SECRET, InTheClear())
    site = Driver()
    site.do(commands.Submit("alice", "key", spec, shared=commands.Shared(b"".join(pieces), pieces)))
    before = b"".join(snapshot.encode(site.state))
    assert b"alice's secret" in before

    validate(state := loaded(migration.snapshot(before, KEYS)))
    assert b"alice's secret" not in b"".join(snapshot.encode(state))
    job = state.jobs["1_0" if array else "1"]
    assert elements.spec_to_run(state, job, KEYS).login_env == SECRET
    assert elements.spec_to_run(state, job, Keys([b"another"])) is None


@pytest.mark.parametrize("number", range(0, 10, 2))
def test_no_recorded_log_leaves_one_in_the_clear(number):
    old = recordings.logs()[number]
    state = asyncio.run(
        old_release.upgraded([old.snapshot] * bool(old.snapshot), old.entries, KEYS)
    )
    assert all(map(key_name, state.logins.pieces.values()))
    assert all(job.spec.login_env is None for job in state.jobs.values())
