"""A gang that is upgraded between its two exits ends as one release or the other would end it."""

import lzma

import pytest
from msgspec import msgpack

from hocket.model.messages import Exit
from hocket.scheduler.core.attempts import tasks
from hocket.scheduler.core.machine import apply
from hocket.scheduler.core.servers import presence
from hocket.scheduler.core.state.state import Changes
from hocket.scheduler.replication.log import decode_entry
from tests.scheduler.stored_backup import FOLDER
from tests.scheduler.upgrade.replay import migrated

Fate = tuple[str, int, list[str]]  # its state, the restarts that it used, and its stops' outcomes
Case = tuple[bytes, bytes, bytes, list[tuple[Exit, Fate]]]  # see `pair_writer`


def ended(state, end):
    state.changes = Changes()
    (task,) = (task for server in state.servers for task in server.tasks)
    tasks.gone(state, task, end)
    return state.jobs[task.job]


def fate(job):
    return job.state, job.restarts_used, [stop.outcome for stop in job.stops]


def is_a_loss(end):
    return end.cause == "lost" or end.cut_short == "step_lost"


def without_its_restart(ends, old_fate):
    """The old release's verdict that a server was lost, for which this one charges nothing."""
    is_excused = old_fate[:2] == ("queued", 1) and any(map(is_a_loss, ends))
    return ("queued", 0, old_fate[2]) if is_excused else old_fate


@pytest.mark.parametrize("first_exit_in", ["the snapshot", "the log"])
def test_an_upgrade_gives_no_gang_a_fate_of_its_own(first_exit_in):
    data = lzma.decompress((FOLDER / "format-5.pairs.xz").read_bytes())
    for before, logged, between, sequels in msgpack.decode(data, type=list[Case]):
        entry = decode_entry(logged)
        for second, old_fate in sequels:
            if first_exit_in == "the log":
                apply(state := migrated(before), entry)
            else:
                state = migrated(between)
            told, job = state.jobs["1"], ended(state, second)
            rank = told.latest.outcome.failed_rank
            if rank is not None and (job.exit_code, job.stop_cause) == (told.exit_code, "failure"):
                assert job.latest.outcome.reason == told.reason, (entry, second)
            ends = second, *(row.exit for row in told.latest.rows if row.exit)
            if fate(job) not in (old_fate, without_its_restart(ends, old_fate)):
                presence.report(state := migrated(before), entry.proposals[0].command)
                assert fate(job) == fate(ended(state, second)), (entry, second, old_fate)
