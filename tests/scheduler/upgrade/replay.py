"""Checks today's replay of an earlier release's log against its own answers and snapshots."""

import lzma
from pathlib import Path
from typing import NamedTuple

import msgspec
import pytest
from msgspec.structs import asdict, replace

from hocket.model.api import Problem
from hocket.scheduler.core.machine import apply
from hocket.scheduler.core.state import snapshot
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.state import State
from hocket.scheduler.upgrade.attempts import notes, without_notes
from hocket.scheduler.upgrade.entries import decode_entry
from hocket.scheduler.upgrade.snapshots import snapshot_loader
from tests.scheduler.core.driver import Driver
from tests.scheduler.core.test_digest import digest
from tests.scheduler.invariants import loaded, validate
from tests.scheduler.stored_backup import FOLDER
from tests.scheduler.stored_logs import Meddler, shrink_bounds

FORMATS = 1, 5  # test_format_6.py has the next


class History(NamedTuple):
    seed: int
    entries: list[bytes]
    answers: list[str | None]
    snapshots: dict[int, bytes]


def read(file: Path) -> list[History]:
    return msgspec.msgpack.decode(lzma.decompress(file.read_bytes()), type=list[History])


def histories(version: int) -> list[History]:
    if version in FORMATS:
        return read(FOLDER / f"format-{version}.histories.xz")
    _, logs = msgspec.msgpack.decode(
        lzma.decompress((FOLDER / f"format-{version}.logs.xz").read_bytes())
    )
    return [History(*log[:4]) for log in logs]


def migrated(old: bytes) -> State:
    (loader := snapshot_loader()).feed(old)
    validate(state := loader.finish())
    return state


def check(history: History) -> None:
    """One state replays the whole log, and another begins anew at each snapshot."""
    with pytest.MonkeyPatch.context() as patch:
        if history.seed % 2:
            shrink_bounds(patch)
        states = [State(), State()]
        for data, told in zip(history.entries, history.answers, strict=True):
            entry = decode_entry(data)
            for state in states:
                answer = apply(state, entry).results.get(1)
                said = answer.code if isinstance(answer, Problem) else getattr(answer, "job", None)
                assert said == told, (entry, answer, told)
            if old := history.snapshots.get(entry.position):
                expected = _facts(truth := migrated(old))
                for found in map(_facts, states):
                    wrong = [key for key in found | expected if found.get(key) != expected.get(key)]
                    assert not wrong, [(k, found.get(k), expected.get(k)) for k in wrong[:3]]
                _go_on(states[1], history.seed)
                states[1] = truth


def _go_on(state: State, seed: int) -> None:
    """Today's rules take over, and a replica that loads today's snapshot does the same."""
    site, twin = Driver(), loaded(snapshot.encode(state))
    site.state, site.now_s, site.epoch = state, state.ledger.uptime_s, 2
    meddler = Meddler(site, seed)
    for _ in range(20):
        site.do(meddler.command())
        apply(twin, decode_entry(site.entries[-1]))
    assert digest(twin) == digest(state)


def _facts(state: State) -> dict[tuple[object, str], object]:
    records: dict[object, dict] = {"ledger": asdict(replace(state.ledger, restored_uptime_s=0.0))}
    # A retry must find its answer, whose words may be today's.
    records["ledger"]["answers"] = {who: list(own) for who, own in state.ledger.answers.items()}
    records["finished"] = {"order": list(state.finished)}
    records |= {n: asdict(replace(one, heard_again_s=0.0)) for n, one in enumerate(state.servers)}
    records |= {job.id: _of_job(job) for job in state.jobs.values()}
    return {(key, name): value for key, one in records.items() for name, value in one.items()}


def _of_job(job: Job) -> dict[str, object]:
    """Every field that the earlier formats kept too, while it has a meaning."""
    attempt, outcome = job.latest, job.latest.outcome
    facts = asdict(job) | asdict(without_notes(job).latest) | {"stored_spec": job.spec}
    rows = [row.phase == "gone" or (row.started, row.stalled) for row in attempt.rows]
    facts["rows"] = rows, attempt.rows.started, attempt.rows.held
    facts["standby"] = job.is_placed and attempt.standby and 1 + attempt.rows.ready
    facts["last_loop_s"] = job.is_hung and attempt.last_loop_s
    facts["stopped_uptime_s"] = outcome.cause and attempt.stopped_uptime_s
    facts["open_stop"] = notes(job).open_stop
    if not job.is_placed:
        outcome = replace(outcome, out_of_memory=outcome.out_of_memory and job.state == "failed")
        facts |= {"orders": (), "outcome": replace(outcome, reason="", suspect=None)}
    return facts | dict.fromkeys(["latest", "ran", "witnesses", "lost_peers"])
