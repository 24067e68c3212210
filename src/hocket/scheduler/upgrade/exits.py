"""How formats 1 and 5 judged an attempt: one exit at a time, in the order of the reports.

Users were told these outcomes, and jobs were restarted or not for them. So none of this may change,
not even the words, since a job's history counts towards the queue's room.
"""

from abc import ABC, abstractmethod

from msgspec.structs import replace

from hocket.model import words
from hocket.model.messages import Exit
from hocket.scheduler.core.attempts import backoff
from hocket.scheduler.core.attempts.outcome import AT_TIME_LIMIT
from hocket.scheduler.core.attempts.verdicts import Verdict
from hocket.scheduler.core.state.attempt import StopCause
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.state import State
from hocket.scheduler.upgrade import stops
from hocket.scheduler.upgrade.attempts import notes, noting

BRIEF_SILENCE_S = 15.0

_AND_THEN = " went silent, and then "
_AFTER_THE_BACKUP = "it was told to save after the backup that was restored"
_AGAINST_ITS_WILL: tuple[Verdict, ...] = ("lost", "refused", "stopped")


def judge_in_format_5(state: State, job: Job, node_rank: int) -> Job:
    """An exit that a restore forgot was judged last."""
    if job.latest.rows[node_rank].forgotten:
        job = noting(job, forgotten_task=node_rank)
    else:
        job = _ExitOfFormat5(state, job, node_rank).judge(job)
    forgotten = notes(job).forgotten_task
    if forgotten is None or job.latest.rows.gone < job.latest.width:
        return job
    if job.stop_cause == "time_limit" and not notes(job).open_stop:
        job = noting(job, cause=None)
    return _ExitOfFormat5(state, job, forgotten).judge(job)


def judge_in_format_1(state: State, job: Job, node_rank: int) -> Job:
    return with_command_noted(_ExitOfFormat1(state, job, node_rank).judge(job))


def with_command_noted(job: Job) -> Job:
    """Format 1 did not note that a command had finished, and format 5 may follow it in one log."""
    return noting(job, command_finished=True) if _outlives_its_command(job) else job


def _outlives_its_command(job: Job) -> bool:
    return job.state == "running" and job.spec.runs_once and job.latest.rows[0].exit is not None


class _Exit(ABC):
    """One task's exit, with the rules that both formats shared."""

    def __init__(self, state: State, job: Job, node_rank: int) -> None:
        row = job.latest.rows[node_rank]
        assert row.exit
        self.state, self.node_rank, self.server, self.end = state, node_rank, row.server, row.exit
        self.verdict = self.verdict_on(job, row.exit)
        self.failure = _in_words(node_rank, state.server_name(row.server), row.exit)

    @abstractmethod
    def verdict_on(self, job: Job, end: Exit) -> Verdict: ...

    @abstractmethod
    def decide(self, job: Job) -> Job:
        """Stops the job, or changes the cause of its stop, if this exit calls for that."""

    def judge(self, job: Job) -> Job:
        server, end = self.server, self.end
        return stops.task_left(self.state, self.decide(job), server, end, self.verdict)

    @property
    def failed(self) -> tuple[int, float] | None:
        return None if self.end.rank is None else (self.end.rank, self.end.failed_s)

    def stop(self, job: Job, cause: StopCause, reason: str, **facts: object) -> Job:
        return stops.stop(self.state, noting(job, **facts), cause, reason)

    def fail(self, job: Job, reason: str, **facts: object) -> Job:
        return self.stop(job, "failure", reason, **facts)

    def fail_a_withdrawal(self, job: Job) -> Job:
        return self.fail(job, f"{job.reason}, and task {self.node_rank} may have run")

    def is_out_of_memory(self, job: Job) -> bool:
        is_failing = job.stop_cause == "failure" or not (job.stop_cause or self.end.code == 0)
        return is_failing and self.end.out_of_memory_gib is not None

    def fail_for_memory(self, job: Job) -> Job:
        end, name = self.end, self.state.server_name(self.server)
        reason = f"{name} as a whole ran out of memory, and killed one of its processes"
        if limit_gib := end.out_of_memory_gib:
            limit = f"where it may use {words.size(limit_gib)} (see --memory)"
            reason = f"it ran out of memory on {name}, {limit}"
        if end.code:
            job = noting(job, exit_code=end.code, failed=self.failed and (end.rank, 0.0))
        return self.fail(job, reason, suspect=None, crashed_s=None)

    def stop_running(self, job: Job) -> Job:
        """For the first task that has not finished, of a job that was not being stopped."""
        end = self.end
        if self.verdict == "unstarted" and job.latest.width == 1:
            return self.stop(job, "withdrawal", self.failure)
        if end.save and job.time_left_s and not job.restored:
            return stops.stop_at_time_limit(
                self.state, job, AT_TIME_LIMIT, notes(job).early_outcome
            )
        if end.save and self.verdict != "lost":
            return stops.stop_to_save(self.state, job, _AFTER_THE_BACKUP)
        if self.verdict in _AGAINST_ITS_WILL:
            job = backoff.avoiding(job, self.server) if self.verdict == "lost" else job
            return self.fail(job, self.failure, exit_code=None, failed=None)
        live = (row.server for row in job.latest.rows if not row.exit)
        silent = next((each for each in live if self.state.servers[each].replica is None), None)
        if end.cause != "exited" or silent is None:
            job = noting(backoff.avoiding(job, self.server), suspect=self.server)
            return self.fail(job, self.failure, exit_code=end.code, failed=self.failed)
        job = noting(backoff.avoiding(job, silent), exit_code=end.code, first_failed=self.failed)
        reason = self.state.server_name(silent) + _AND_THEN + self.failure
        return self.fail(job, reason, crashed_s=self.failed and end.failed_s)

    def blame_anew(self, job: Job) -> Job:
        """For a job that is failing already, if this exit is the better reason."""
        old, avoid = notes(job), job.backoff.avoid
        if old.crashed_s is not None and self.verdict != "lost":
            return self._blame_after_a_silence(job, old.crashed_s)
        job = noting(job, crashed_s=None)
        blames_another = job.exit_code is not None and avoid and avoid[-1] != self.server
        is_healthy = blames_another and self.state.servers[avoid[-1]].replica is not None
        if self.verdict == "lost" and is_healthy:
            job = backoff.avoiding(job.with_backoff(avoid=avoid[:-1]), self.server)
            reason = f"{self.failure}, which may be why {job.reason}"
            return self.fail(job, reason, exit_code=None, failed=None)
        if self.failed and old.failed and self.end.failed_s < old.failed[1]:
            return self.fail(job, self.failure, exit_code=self.end.code, failed=self.failed)
        return job

    def _blame_after_a_silence(self, job: Job, crashed_s: float) -> Job:
        end, server = self.end, self.state.servers[self.server]
        was_long_away = server.connected_s - server.silent_since_s > BRIEF_SILENCE_S
        if was_long_away and server.connected_s > job.latest.stopped_uptime_s:
            job = noting(job, first_failed=None)
        if self.failed and end.failed_s < crashed_s:
            job = noting(job, exit_code=end.code, crashed_s=end.failed_s, first_failed=self.failed)
            job = self.fail(job, job.reason.partition(_AND_THEN)[0] + _AND_THEN + self.failure)
        if job.latest.rows.gone < job.latest.width or not notes(job).first_failed:
            return job
        return self.fail(job, job.reason.partition(_AND_THEN)[2], failed=notes(job).first_failed)


class _ExitOfFormat5(_Exit):
    def verdict_on(self, job: Job, end: Exit) -> Verdict:
        old, is_saving = notes(job), job.stop_cause == "checkpoint" and end.save
        lost_work = end.cause == "lost" and (old.left_steps or end.cut_short)
        did_work = end.save or end.code or end.cause == "time_limit" or lost_work
        table: list[tuple[object, Verdict]] = [
            (_requeues(job, end) and not is_saving, "requeued"),
            (old.command_finished and not did_work, "finished"),
            (end.cause == "lost" or end.cut_short == "step_lost", "lost"),
            (end.cause == "unstarted", "unstarted"),
            (end.cut_short == "step_refused" and not end.checkpoint_changed, "refused"),
            (end.save, "signalled"),
            (end.cause == "time_limit", "out of time"),
            (end.ended_by is not None, "stopped"),
            ((end.cause, end.code) != ("exited", 0), "failed"),
            (end.cut_short, "stopped"),
        ]
        return next((verdict for holds, verdict in table if holds), "finished")

    def decide(self, job: Job) -> Job:
        end, verdict = self.end, self.verdict
        if verdict == "requeued" and stops.may_stop(job, "requeue"):
            return self.stop(job, "requeue", "it requeued itself", suspect=None)
        if verdict == "stopped" and end.ended_by is not None and not job.stop_cause:
            reason = f"it was ended on {self.state.server_name(_server_of(job, end.ended_by))}"
            return self.fail(job, reason, awaits_cause=True, exit_code=None, failed=None)
        is_an_effect = end.cause == "exited" and end.cut_short in ("told", "step_refused")
        is_a_cause = verdict in ("lost", "out of time", "failed") and not is_an_effect
        if notes(job).awaits_cause and job.stop_cause == "failure" and is_a_cause:
            job = noting(job, awaits_cause=False, cause=None)
        if verdict == "finished" and notes(job).command_finished and job.state != "starting":
            return job
        if verdict == "finished" and job.spec.runs_once and self.node_rank == 0:
            job = noting(job, command_finished=True, left_steps=end.left_steps)
        if end.cut_short == "step_lost" and end.cause == "exited":
            self.server = _server_of(job, end.lost_peer)
            self.failure = f"its step on {self.state.server_name(self.server)} was lost"
        if verdict in _AGAINST_ITS_WILL:
            self.end = replace(end, code=None, rank=None)
        return self._find_cause(noting(job, suspect=None) if verdict == "lost" else job)

    def _find_cause(self, job: Job) -> Job:
        end, verdict, cause = self.end, self.verdict, job.stop_cause
        saved_unasked = end.save and cause == "failure" and job.time_left_s and not job.restored
        if (end.cause == "time_limit" or saved_unasked) and _may_end_at_its_limit(job):
            reason = self.failure if end.cause == "time_limit" else AT_TIME_LIMIT
            job = noting(job, exit_code=end.code, failed=None)
            return stops.stop_at_time_limit(self.state, job, reason, notes(job).early_outcome)
        if self.is_out_of_memory(job) and verdict not in _AGAINST_ITS_WILL:
            return self.fail_for_memory(job)
        if cause == "withdrawal" and verdict == "finished" and job.latest.width == 1:
            return noting(job, cause=None)
        only_serves = job.spec.runs_once and self.node_rank > 0
        if cause == "withdrawal" and end.cause != "unstarted" and not only_serves:
            return self.fail_a_withdrawal(job)
        if cause == "failure":
            return self.blame_anew(job)
        return job if cause or verdict == "finished" else self.stop_running(job)


class _ExitOfFormat1(_Exit):
    def verdict_on(self, job: Job, end: Exit) -> Verdict:
        if end.cause in ("lost", "unstarted"):
            return end.cause
        return "finished" if (end.cause, end.code, end.save) == ("exited", 0, None) else "failed"

    def decide(self, job: Job) -> Job:
        end, cause = self.end, job.stop_cause
        if _requeues(job, end) and stops.may_stop(job, "requeue") and cause != "checkpoint":
            return self.stop(job, "requeue", "it requeued itself", suspect=None)
        if self.node_rank and _outlives_its_command(job):
            return job
        job = noting(job, suspect=None) if end.cause == "lost" else job
        if end.cause == "time_limit" and _may_end_at_its_limit(job):
            job = noting(job, exit_code=end.code, failed=None)
            return stops.stop_at_time_limit(
                self.state, job, self.failure, "failed" if cause == "failure" else "finished"
            )
        if cause == "withdrawal" and end.cause != "unstarted":
            return self.fail_a_withdrawal(job)
        if self.is_out_of_memory(job):
            return self.fail_for_memory(job)
        if cause == "failure":
            return self.blame_anew(job)
        if cause or self.verdict == "finished":
            return job
        if end.save:
            return stops.stop_to_save(self.state, job, _AFTER_THE_BACKUP)
        return noting(self.stop_running(job), crashed_s=None, first_failed=None)


def _requeues(job: Job, end: Exit) -> bool:
    return bool(end.requeue and job.spec.batch and job.spec.batch.requeue)


def _server_of(job: Job, node_rank: int) -> int:
    return job.placement.servers[min(node_rank, job.latest.width - 1)]


def _may_end_at_its_limit(job: Job) -> bool:
    failed_earlier = job.stop_cause == "failure" and job.latest.lasted_s < (job.time_left_s or 0)
    return stops.may_stop(job, "time_limit") and not failed_earlier


def _in_words(node_rank: int, server: str, end: Exit) -> str:
    match end.cause, end.cut_short:
        case "exited", "step_refused":
            return "it could not start a step, since it was ending on one of its servers"
        case "exited", "told" if not end.code:
            return f"it was told to end on {server} before it had finished"
        case "exited", _ if end.detail:
            return f"{end.detail} on {server}"
        case "time_limit", _:
            return end.detail or AT_TIME_LIMIT
    what = {
        "exited": f"exited with code {end.code}",
        "spawn_failed": "could not be started",
        "unstarted": "was not started",
        "lost": "was lost",
    }[end.cause]
    return f"task {node_rank} on {server} {what}" + (end.detail and f" ({end.detail})")
