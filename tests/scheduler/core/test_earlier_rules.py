"""An earlier log does what it did when it was written, and the present rules go on from it."""

import lzma

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from hocket.model.api import Done
from hocket.model.formats import STATE
from hocket.model.spec import JobSpec
from hocket.scheduler.core.machine import apply
from hocket.scheduler.core.state import commands, snapshot
from hocket.scheduler.core.state.state import State
from hocket.scheduler.replication.log import decode_entry
from tests.scheduler.core.driver import OK, Driver
from tests.scheduler.invariants import loaded
from tests.scheduler.stored_backup import FOLDER
from tests.scheduler.stored_logs import Meddler, digest, gist, shrink_bounds

LOGS = [
    log
    for version in STATE.earlier
    for log in msgpack.decode(
        lzma.decompress((FOLDER / f"format-{version}.logs.xz").read_bytes()),
        type=list[tuple[list[bytes], list[int]]],
    )
]


@pytest.mark.parametrize("number", range(len(LOGS)))
def test_each_entry_of_an_earlier_format_does_what_it_did(
    site: Driver, monkeypatch: pytest.MonkeyPatch, number: int
) -> None:
    """If this fails, a rule has changed that must ask whether its entry is an older one."""
    shrink_bounds(monkeypatch)
    (entries, digests), state = LOGS[number], State()
    for left, data in enumerate(entries, -len(entries)):
        apply(state, entry := decode_entry(data))
        assert -left > len(digests) or digest(state) == digests[left], (entry, gist(state))
    site.state, site.now_s, site.epoch = loaded(snapshot.encode(state)), entry.uptime_s, 2
    meddler = Meddler(site, number)
    for _ in range(50):
        site.do(meddler.command())


def test_an_answer_of_format_1_is_known_to_a_retry(site: Driver) -> None:
    site.state.ledger.answers["operator"] = {b"call": "It is drained."}
    answer = site.do(commands.Once("operator", b"call", commands.Drain(0, "fan"), "admin"))
    assert answer == Done("An earlier try did this: It is drained.")
    assert site.state.servers[0].drained is None


def test_a_command_that_finished_before_the_upgrade_does_not_run_again(site: Driver) -> None:
    job = site.run(JobSpec(("script",), 16, process_per="job", restarts=1), 0, 1)
    site.report(0, job, OK)
    site.state.put_job(replace(site.state.jobs[job], command_finished=False))
    site.epoch += 1
    site.fence(1)
    assert site.state_of(job) == "succeeded"
