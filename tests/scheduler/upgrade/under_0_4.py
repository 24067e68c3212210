"""Runs with the packed release first on its path, and opens many stretches of logs in one process.

Each goes through that release's own `main`. It also tells what each entry answered, and a checksum
of what it left, in the terms of the recordings.
"""

import io
import runpy
import sys
import zlib
from types import SimpleNamespace
from unittest.mock import patch

from hocket.scheduler.upgrade.attempts import notes
from msgspec import msgpack

from hocket.model.api import Problem
from hocket.scheduler.core import machine
from hocket.scheduler.core.jobs import admission, agenda
from hocket.scheduler.upgrade import forgetting


def shrink_bounds():
    """As they were when some logs were written."""
    admission.ACTIVE_BYTES = forgetting.ACTIVE_BYTES = 100_000
    forgetting.FINISHED_BYTES, admission.KEPT_KEYS, agenda.STEPS_AN_ENTRY = 20_000, 80, 3


def checksum(state, answer):
    servers = [
        (one.state, [(t.job, state.row_of(t).started) for t in one.tasks], len(one.power_orders))
        for one in state.servers
    ]
    answer = answer.code if isinstance(answer, Problem) else type(answer).__name__
    gist = [answer, state.ledger.next_job, *servers, *map(gist_of, state.jobs.values())]
    return zlib.crc32(repr(gist).encode())


def gist_of(job):
    limits = job.restarts_used, job.limit_used_s, job.spare_slots, job.size_bytes, job.backoff.avoid
    stops = [stop.outcome for stop in (*job.stops, notes(job).open_stop) if stop][-10:]
    names = job.id, job.key, job.state, job.attempt, job.version, job.holds
    return *names, *limits, job.stop_cause, job.exit_code, stops


def opened(snapshot, entries, has_checksums):
    answers, checksums = [], []

    def apply(state, entry, apply=machine.apply):
        answer = apply(state, entry).results.get(1)
        answers.append(answer.code if isinstance(answer, Problem) else getattr(answer, "job", None))
        checksums.append(has_checksums and checksum(state, answer))

    given = io.BytesIO(msgpack.encode(([snapshot] if snapshot else [], entries)))
    streams = {"stdin": SimpleNamespace(buffer=given)}
    streams["stdout"] = SimpleNamespace(buffer=(made := io.BytesIO()))
    with patch.object(machine, "apply", apply), patch.multiple(sys, **streams):
        runpy.run_path(sys.path[1], run_name="__main__")
    return made.getvalue(), answers, checksums


if __name__ == "__main__":
    stretches, has_small_bounds, has_checksums = msgpack.decode(sys.stdin.buffer.read())
    if has_small_bounds:
        shrink_bounds()
    sys.stdout.buffer.write(msgpack.encode([opened(*it, has_checksums) for it in stretches]))
