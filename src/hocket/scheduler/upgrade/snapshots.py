"""Loads a snapshot. The records of one of format 1 or 5 are migrated on the way.

Format 1's fields are a subset of format 5's. Both kept an attempt's fields in its job, and a task's
progress in its server. They did not keep exits, so each task that is gone gets one that leads to
the outcome so far.
"""

from collections.abc import Mapping
from typing import NamedTuple, TypeVar

from msgspec import msgpack
from msgspec.structs import replace

from hocket.model.api import StopOutcome
from hocket.model.formats import STATE, Decoder
from hocket.model.messages import Exit
from hocket.model.spec import as_line
from hocket.scheduler.core.state.attempt import TASK_PROGRESS, Phase, Row, Rows
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.snapshot import Jobs, Loader, Part
from hocket.scheduler.upgrade import sentences
from hocket.scheduler.upgrade.attempts import OldAttempt, notes, noting, stopping, without_notes
from hocket.scheduler.upgrade.exits import with_command_noted
from hocket.scheduler.upgrade.specs import Record, migrate_spec

T = TypeVar("T")

_BACKOFF = {
    "backoff_s": "wait_s",
    "backoff_until_s": "until_s",
    "avoid": "avoid",
    "avoid_until_s": "avoid_until_s",
}
_NOT_FOUND = Exit("lost", detail="its agent came back without it")
_FINISHED = Exit("exited", 0)
_SHUT_DOWN = Exit("lost", cut_short="told")
_ENDED_BY_A_PEER = Exit("exited", 0, cut_short="told", ended_by=0)
_EXITS_IN_A_STOP: dict[StopOutcome, Exit] = {
    "saved": Exit("exited", 0, save="no_trainer"),
    "failed": Exit("exited", 1, save="failed"),
    "killed": Exit("exited", 137, save="too_late"),
    "lost": _SHUT_DOWN,
    "unstarted": Exit("unstarted"),
}


class _Task(NamedTuple):
    job: str
    attempt: int
    node_rank: int
    slots: list[int]
    started: bool = False
    stalled: bool = False
    standby: str = ""
    held: bool = False

    @property
    def phase(self) -> Phase:
        if self.started:
            return "held" if self.held else "running"
        return "ready" if self.standby == "ready" else "placed"


def snapshot_loader() -> Loader:
    return Loader(_MigratingDecoder())


def finished_job(data: bytes) -> Job:
    """From a part of a snapshot that holds only that job, as the history keeps it."""
    part = _FINISHED_JOBS.decode(data)
    assert isinstance(part, Jobs)
    return part.jobs[0]


class _MigratingDecoder(Decoder[Part]):
    """A snapshot has all its servers before its jobs."""

    def __init__(self) -> None:
        super().__init__(STATE, "the store's snapshot", Part, stored=True)
        self._tasks: dict[str, dict[int, _Task]] = {}  # by job and node rank

    def decode(self, data: bytes, /) -> Part:
        part = self._with_todays_records(data)
        if data[0] <= 6 and isinstance(part, Jobs):
            part.jobs = list(map(sentences.with_its_cause, part.jobs))
        elif data[0] <= 6 and hasattr(part, "servers"):
            part.servers = list(map(sentences.with_its_check, part.servers))
        return part

    def _with_todays_records(self, data: bytes) -> Part:
        if data[0] not in (1, 5):  # format 6 lacks only fields that have defaults
            return super().decode(data)
        part = msgpack.decode(data[1:])
        for server in part.get("servers", ()):
            tasks = [_Task(*task) for task in server.get("tasks", ())]
            server["tasks"] = [task[:4] for task in tasks]
            for task in tasks:
                self._tasks.setdefault(task.job, {})[task.node_rank] = task
        if "jobs" in part:
            olds = part["jobs"]
            return Jobs([_job(old, self._tasks.pop(old["id"], {}), data[0]) for old in olds])
        return super().decode(STATE.encode(part))


_FINISHED_JOBS = _MigratingDecoder()


def _as(kind: type[T], record: Record) -> T:
    """It takes the fields that have its own fields' names."""
    return msgpack.decode(msgpack.encode(record), type=kind)


def _job(old: Record, tasks: Mapping[int, _Task], version: int) -> Job:
    spec = msgpack.decode(old["spec"]) if isinstance(old["spec"], bytes) else old["spec"]
    new = old | {"spec": migrate_spec(spec)}
    if backoff := {name: old[former] for former, name in _BACKOFF.items() if old.get(former)}:
        new["backoff"] = backoff
    if old.get("array", {}).get("first_failed"):
        new["array"] = old["array"] | {"exit_code": old.get("exit_code")}
    if placements := old.get("placements"):
        new["earlier"] = placements[:-1]
    job = _as(Job, new)
    if job.is_finished:
        job = replace(job, stored_spec=job.spec.without_secrets())
    if not placements:
        return job
    number, placement = placements[-1]
    job = replace(job, latest=_as(OldAttempt, old | {"number": number, "placement": placement}))
    cause, started = old.get("stop_cause"), old.get("started_tasks", 0)
    if cause:
        job = noting(job, cause=cause, exit_code=old.get("exit_code"), suspect=old.get("suspect"))
    return _placed(job, tasks, started, version) if job.is_placed else _over(job, started)


def _over(job: Job, started: int) -> Job:
    width = job.latest.width
    progress = "ran" if started == width else "may have run"
    if job.stop_cause == "withdrawal":
        progress = "never ran"
    return without_notes(job.with_attempt(ran=bytes([TASK_PROGRESS.index(progress)]) * width))


def _placed(job: Job, tasks: Mapping[int, _Task], started: int, version: int) -> Job:
    if job.stops and job.stops[-1].took_s is None:
        job = noting(replace(job, stops=job.stops[:-1]), open_stop=job.stops[-1])
    rows, started_and_gone = [], started - sum(task.started for task in tasks.values())
    for node_rank, server in enumerate(job.placement.servers):
        if task := tasks.get(node_rank):
            rows.append(Row(server, task.phase, task.started, task.stalled))
        else:
            end, gone_s = _exit(job, node_rank, version), job.latest.stopped_uptime_s
            row = Row(server, "gone", started_and_gone > 0, exit=end, gone_s=gone_s)
            rows.append(replace(row, forgotten=end is _NOT_FOUND))
            started_and_gone -= 1
    job = job.with_attempt(
        rows=Rows.of(rows),
        standby=any(task.standby for task in tasks.values()),
        lost_peers=tuple(sorted(job.latest.lost_peers)),
    )
    return stopping(job, job.stop_cause, job.reason) if job.stop_cause else with_command_noted(job)


def _exit(job: Job, node_rank: int, version: int) -> Exit:
    old, outcome = notes(job), job.latest.outcome
    if node_rank in old.lost_peers:
        runs_on = old.forgotten_task is not None and not outcome.cause
        is_forgotten = runs_on or node_rank == old.forgotten_task
        return _NOT_FOUND if is_forgotten else Exit("lost")
    if node_rank == 0 and old.command_finished:
        return Exit("exited", 0, left_steps=old.left_steps)
    if outcome.cause == "withdrawal":
        return Exit("unstarted")
    if old.open_stop and (end := _EXITS_IN_A_STOP.get(old.open_stop.outcome)):
        if old.open_stop.outcome == "saved" and old.had_trainers:
            end = replace(end, save="in_time")
        if outcome.cause == "time_limit" and end.save:
            end = replace(end, cause="time_limit", code=outcome.exit_code)
        end = replace(end, fault=as_line(old.open_stop.fault), output=old.open_stop.output)
        return replace(end, checkpoint_changed=old.checkpoint_changed, ran_s=old.counted_s)
    if outcome.cause == "time_limit" and not old.open_stop:
        return Exit("time_limit", outcome.exit_code)
    if outcome.cause == "failure" and (end := _failure(job, node_rank)):
        return end
    is_unfinished_command = version == 5 and job.spec.runs_once and node_rank == 0 and outcome.cause
    return _ENDED_BY_A_PEER if is_unfinished_command else _FINISHED


def _failure(job: Job, node_rank: int) -> Exit | None:
    """The exit for which the job is failing, if it may have been this task's."""
    old, outcome, servers = notes(job), job.latest.outcome, job.placement.servers
    if outcome.suspect not in (None, servers[node_rank]):
        return None
    if outcome.exit_code:
        rank, failed_s = old.failed or (None, 0.0)
        end = Exit("exited", outcome.exit_code, rank=rank, failed_s=failed_s)
        return replace(end, out_of_memory_gib=0.0 if "ran out of memory" in job.reason else None)
    if " could not be started" in job.reason and outcome.suspect is not None:
        return Exit("spawn_failed", detail=as_line(job.reason.partition(" (")[2][:-1]))
    if " was lost" not in job.reason:
        was_refused = old.early_outcome == "unstarted"
        end = replace(_FINISHED, cut_short="step_refused" if was_refused else "told")
        return _ENDED_BY_A_PEER if old.awaits_cause else end
    lost = job.backoff.avoid[-1] if job.backoff.avoid else None
    if job.reason.startswith("its step on ") and lost in servers:
        return replace(_FINISHED, cut_short="step_lost", lost_peer=servers.index(lost))
    return _SHUT_DOWN if lost == servers[node_rank] else None
