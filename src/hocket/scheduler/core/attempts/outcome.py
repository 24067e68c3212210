"""How an attempt ends, as one function of its stop orders and its rows.

Each exit has a verdict (see `verdicts`), `CLAIMS` says what it calls for, and the first of `RULES`
that applies gives the outcome. Ties go to the earliest failure and then to the lowest node rank, so
the order of the reports plays no part. docs/outcomes.md has the same rules.

The final outcome reads every row. Until then, the outcome only has to stop the other tasks and say
why, so it reads a few `witnesses`.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable
from functools import cached_property
from typing import Literal

from msgspec.structs import replace

from hocket.model import words
from hocket.model.steps import IN_ANOTHER_PART
from hocket.scheduler.core.attempts import cuts
from hocket.scheduler.core.attempts.verdicts import (
    EndedTask,
    Verdict,
    ended_tasks,
    finished_command,
)
from hocket.scheduler.core.state.attempt import NO_OUTCOME, Outcome, StopCause
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.state import State

LIMIT_SLACK_S = 5.0  # an undated failure that is heard this shortly before a limit is its effect
ALIKE_S = 3.0  # as a shim's `CULPRIT_S`
AT_TIME_LIMIT = "it reached its time limit"

Claim = Literal[
    "finished",
    "requeue",
    "limit",
    "lost",
    "crash",
    "saved",  # though the log has no order to save
    "forgotten",
    "unstarted",
    "told",  # it ended because the job was ending, so any other claim is the better reason
]

CLAIMS: dict[Verdict, Claim] = {
    "finished": "finished",
    "requeued": "requeue",
    "out of time": "limit",
    "lost": "lost",
    "failed": "crash",
    "signalled": "saved",
    "unstarted": "unstarted",
    "refused": "told",
    "stopped": "told",
}


class Evidence:
    """Some or all of the rows of a job's latest attempt, sorted by what they claim."""

    def __init__(self, job: Job, node_ranks: Iterable[int], name_of: Callable[[int], str]) -> None:
        self.job, self.attempt, self.name_of = job, job.latest, name_of
        self.tasks = ended_tasks(job, node_ranks) if job.latest.rows.gone else []
        self.claiming = defaultdict[Claim, list[EndedTask]](list)
        for task in self.tasks:
            self.claiming[self._claim(task)].append(task)

    def outcome(self) -> Outcome:
        for _, rule in RULES:
            if outcome := rule(self):
                return outcome
        return NO_OUTCOME

    def witnesses(self) -> tuple[int, ...]:
        """The first task of each kind, and one that saw a cut."""
        if not self.tasks:
            return ()
        last_first = sorted(self.tasks, key=_precedence, reverse=True)
        firsts = {(self._claim(task), task.verdict): task.node_rank for task in last_first}
        seen = [cut.witness] if (cut := self.cut()) else []
        return tuple(sorted({*firsts.values(), *seen}))

    def first(self, claim: Claim) -> EndedTask | None:
        return min(tasks, key=_precedence) if (tasks := self.claiming.get(claim)) else None

    @property
    def lacks_the_cause(self) -> bool:
        """Whether all that is known is that tasks were ended by their peers."""
        cut_short = (task for task in self.tasks if self._claim(task) != "finished")
        return not self.attempt.orders and all(
            task.verdict == "stopped" and task.exit.ended_by is not None for task in cut_short
        )

    @property
    def has_finished(self) -> bool:
        """Whether every task ended well by itself, before any order reached it."""
        return len(self.claiming["finished"]) == self.attempt.width

    def ended_s(self, task: EndedTask) -> float:
        """The uptime of a task's end."""
        return task.row.times.ended_uptime_s if task.row.times else task.row.gone_s

    def is_past_limit(self, task: EndedTask) -> bool:
        left_s = self.job.time_left_s
        return left_s is not None and self.ended_s(task) >= self.attempt.begun_uptime_s + left_s

    def missed_an_extension(self, task: EndedTask) -> bool:
        """Whether it was ended at a time limit that was no longer the job's."""
        ran_s, left_s = task.exit.ran_s, self.job.time_left_s
        is_at_limit = task.exit.cause == "time_limit" or task.verdict == "finished"  # being idle
        was_changed = self.attempt.limit_version > 1 and is_at_limit
        return bool(was_changed and ran_s and left_s and ran_s < left_s)

    @cached_property
    def last_seen_s(self) -> dict[int, float]:
        return cuts.last_seen_s(self.tasks)

    def cut(self) -> cuts.Cut | None:
        """One that may have caused the first crash."""
        dated_s = [task.exit.failed_s for task in self.claiming["crash"] if task.exit.failed_s]
        return cuts.at_the_failure(self.tasks, min(dated_s)) if dated_s else None

    def outlived(self, lost: EndedTask, crash: EndedTask | None) -> bool:
        """Whether a task that left no record was still there after the job had failed by itself."""
        if not (crash and crash.exit.rank is not None and crash.exit.failed_s):
            return False
        has_no_record = lost.exit.cause == "lost" and not lost.exit.last_seen
        seen_s = self.last_seen_s.get(lost.node_rank, 0.0)
        return has_no_record and seen_s > crash.exit.failed_s + cuts.OUTLIVED_S

    def first_to_run(self) -> EndedTask | None:
        """A task that may have run the job's command. One that only serves steps has not."""
        ran = (task for task in self.tasks if task.exit.cause != "unstarted")
        own = (task for task in ran if not (self.job.spec.runs_once and task.node_rank))
        return min(own, key=lambda task: task.node_rank, default=None)

    def server_at_fault(self, task: EndedTask) -> int:
        is_step = task.exit.cause == "exited" and task.exit.cut_short == "step_lost"
        return self.server_of(task.exit.lost_peer) if is_step else task.row.server

    def in_words(self, task: EndedTask) -> str:
        end, name = task.exit, self.name_of(self.server_at_fault(task))
        if task.verdict == "stopped" and end.ended_by is not None:
            return f"it was ended on {self.name_of(self.server_of(end.ended_by))}"
        match end.cause, end.cut_short:
            case "exited", "step_lost":
                return f"its step on {name} was lost"
            case "exited", "step_refused":
                return "it could not start a step, since it was ending on one of its servers"
            case "exited", "told" if not end.code:
                return f"it was told to end on {name} before it had finished"
            case "exited", _ if end.detail:
                return f"{end.detail} on {name}"
        what = {
            "exited": f"exited with code {end.code}",
            "spawn_failed": "could not be started",
            "unstarted": "was not started",
            "lost": "was lost",
        }[end.cause]
        return f"task {task.node_rank} on {name} {what}" + (end.detail and f" ({end.detail})")

    def server_of(self, node_rank: int) -> int:
        """An agent may name a node rank that the job does not have."""
        return self.attempt.rows[min(node_rank, self.attempt.width - 1)].server

    def _is_still_needed(self, task: EndedTask) -> bool:
        """Whether it served the steps of a command that has not finished."""
        return bool(self.job.spec.runs_once and task.node_rank and not finished_command(self.job))

    def _claim(self, task: EndedTask) -> Claim:
        end, claim = task.exit, CLAIMS[task.verdict]
        saved_at_limit = end.save and not self.job.restored and self.is_past_limit(task)
        is_unasked = saved_at_limit and not self.attempt.order("checkpoint")
        if (end.cause == "time_limit" or is_unasked) and claim != "requeue":
            return "limit"
        if claim == "finished" and self.missed_an_extension(task) and self._is_still_needed(task):
            return "limit"
        if claim == "crash" and end.cut_short and end.rank is None:
            return "told"
        return "forgotten" if task.row.forgotten else claim


def evidence_of(state: State, job: Job, node_ranks: Iterable[int]) -> Evidence:
    return Evidence(job, node_ranks, state.server_name)


def _precedence(task: EndedTask) -> tuple[object, ...]:
    """Among tasks of one claim, the likeliest cause is the least."""
    end = task.exit
    is_a_root = end.cause in ("spawn_failed", "time_limit")
    return not is_a_root, end.ended_by is not None, end.rank is None, end.failed_s, task.node_rank


Rule = Callable[[Evidence], Outcome | None]


def _ordered(*causes: StopCause) -> Rule:
    def rule(evidence: Evidence) -> Outcome | None:
        for cause in causes:
            if order := evidence.attempt.order(cause):
                return Outcome(order.cause, order.reason)
        return None

    return rule


def _unless_finished(rule: Rule) -> Rule:
    """No order of the scheduler's own takes a success away. A person's was confirmed, and holds."""
    return lambda evidence: None if evidence.tasks and evidence.has_finished else rule(evidence)


def _withdrawn(evidence: Evidence) -> Outcome | None:
    """A server that could not start its task may have recovered, and run it before it heard."""
    if not (order := evidence.attempt.order("withdrawal")):
        return None
    if task := evidence.first_to_run():
        return Outcome("failure", f"{order.reason}, and task {task.node_rank} may have run")
    return Outcome("withdrawal", order.reason)


def _requeued_itself(evidence: Evidence) -> Outcome | None:
    """That is how submitit and Lightning answer the signal that an evicted borrower gets."""
    if not evidence.claiming["requeue"]:
        return None
    evicted = evidence.job.spec.borrow and _ordered("eviction")(evidence)
    return evicted or Outcome("requeue", "it requeued itself")


def _out_of_time(evidence: Evidence) -> Outcome | None:
    """Other tasks crash when one ends at its limit, so only an earlier failure comes first."""
    if not (task := evidence.first("limit")):
        return None
    limit_s = min(map(evidence.ended_s, evidence.claiming["limit"]))

    def came_first(failed: EndedTask) -> bool:
        if failed.exit.failed_s and task.exit.failed_s:  # by the job's own clock
            return failed.exit.failed_s < task.exit.failed_s
        if task.exit.failed_s and (seen_s := evidence.last_seen_s.get(failed.node_rank)):
            return seen_s < task.exit.failed_s - LIMIT_SLACK_S
        was_found_silent = failed.exit.cause == "lost" and not failed.exit.last_seen  # late
        was_earlier = evidence.ended_s(failed) < limit_s - LIMIT_SLACK_S * (not was_found_silent)
        return was_earlier and not evidence.is_past_limit(failed)

    had_failed = any(map(came_first, (*evidence.claiming["lost"], *evidence.claiming["crash"])))
    waited_in_vain = evidence.claiming["forgotten"] and not evidence.job.is_renewable
    if (had_failed or waited_in_vain) and not evidence.attempt.order("checkpoint"):
        return None
    detail = task.exit.detail if task.exit.cause == "time_limit" else ""
    outcome = Outcome("time_limit", detail or AT_TIME_LIMIT, task.code)
    return (
        _at_an_old_limit(evidence, task, outcome) if evidence.missed_an_extension(task) else outcome
    )


def _at_an_old_limit(evidence: Evidence, task: EndedTask, outcome: Outcome) -> Outcome:
    job, why = evidence.job, f"its extension reached {evidence.name_of(task.row.server)} too late"
    if job.spec.stoppable or job.may_run_again:
        return Outcome("checkpoint" if job.spec.stoppable else "eviction", why)
    return replace(outcome, reason=f"{outcome.reason}, since {why}")


def _out_of_memory(evidence: Evidence) -> Outcome | None:
    """It is no fault of the server. A task that only ran steps ends well, and the script fails."""
    if not (crash := evidence.first("crash")):
        return None
    killed = (each for each in evidence.tasks if each.exit.out_of_memory_gib is not None)
    if not (task := min(killed, key=_precedence, default=None)):
        return None
    name = evidence.name_of(task.row.server)
    reason = f"{name} as a whole ran out of memory, and killed one of its processes"
    if limit_gib := task.exit.out_of_memory_gib:
        limit = f"where it may use {words.size(limit_gib)} (see --memory)"
        reason = f"it ran out of memory on {name}, {limit}"
    failed = task if task.code else crash
    return Outcome("failure", reason, failed.code, failed.exit.rank, out_of_memory=True)


def _lost(evidence: Evidence) -> Outcome | None:
    """When a server dies, the processes on the others fail too, and may be heard of first."""
    crash = evidence.first("crash")
    earlier = (task for task in evidence.claiming["lost"] if not evidence.outlived(task, crash))
    if not (task := min(earlier, key=_precedence, default=None)):
        return None
    if task.exit.cut_short == "step_lost" and task.exit.lost_peer == IN_ANOTHER_PART:
        return Outcome("failure", "its step in another part was lost", by_the_network=True)
    if (cut := _cut(evidence)) and cut.lost == task.row.server:
        return replace(cut, exit_code=None)
    reason = evidence.in_words(task)
    if crash:
        reason += f", which may be why {evidence.in_words(crash)}"
    server = evidence.server_at_fault(task)
    return Outcome("failure", reason, avoid=server, lost=server)


def _cut(evidence: Evidence) -> Outcome | None:
    if not ((crash := evidence.first("crash")) and (cut := evidence.cut())):
        return None
    reason = f"{_cut_in_words(evidence, cut)}, and then {evidence.in_words(crash)}"
    server = None if cut.cut_off is None else evidence.server_of(cut.cut_off)
    return Outcome("failure", reason, crash.code, avoid=server, lost=server, by_the_network=True)


def _lossy_link(evidence: Evidence) -> Outcome | None:
    crash = evidence.first("crash")
    if not (crash and (task := cuts.behind_losses(evidence.tasks, crash.exit.failed_s))):
        return None
    link = f"a link above {evidence.name_of(task.row.server)}"
    reason = f"{link} dropped packets, and then {evidence.in_words(crash)}"
    return Outcome("failure", reason, crash.code, by_the_network=True)


def _earlier_cut(evidence: Evidence) -> Outcome | None:
    """Nobody knows whether that was the cause, so neither a rank nor the hardware is blamed."""
    crash = evidence.first("crash")
    if not (crash and (cut := cuts.before_a_standstill(evidence.tasks, crash))):
        return None
    reason = f"{_cut_in_words(evidence, cut)} for a time, and later {evidence.in_words(crash)}"
    return Outcome("failure", reason, crash.code)


def _cut_in_words(evidence: Evidence, cut: cuts.Cut) -> str:
    def name_of(node_rank: int) -> str:
        return evidence.name_of(evidence.server_of(node_rank))

    if cut.cut_off is not None:
        return f"{name_of(cut.cut_off)} went silent"
    return f"{name_of(cut.witness)} could not reach {name_of(cut.peer or 0)}"


def _crashed(evidence: Evidence) -> Outcome | None:
    if not (task := evidence.first("crash")):
        return None
    outcome = _failure_of(evidence, task)
    if others := [f"RANK {rank}" for rank in _failed_with(evidence, task)]:
        alike = f"{words.listing(others)} failed within {ALIKE_S:g} s, so any may be why"
        outcome = replace(outcome, reason=f"{outcome.reason}; {alike}")
    return replace(outcome, failed_rank=task.exit.rank, suspect=task.row.server)


def _failed_with(evidence: Evidence, first: EndedTask) -> list[int]:
    """A rank can fail for want of a peer without saying so, and exit before that peer."""
    if first.exit.rank is None or not first.exit.failed_s:
        return []
    ends = (task.exit for task in evidence.claiming["crash"])
    alike = (end for end in ends if end.failed_s <= first.exit.failed_s + ALIKE_S)
    ranks = {rank for end in alike for rank in (end.rank, *end.also_failed) if rank is not None}
    return sorted(ranks - {first.exit.rank})


def _saved_unasked(evidence: Evidence) -> Outcome | None:
    if not evidence.claiming["saved"]:
        return None
    when = " after the backup that was restored" if evidence.job.restored else ""
    return Outcome("checkpoint", f"it was told to save{when}")


def _forgotten(evidence: Evidence) -> Outcome | None:
    task = evidence.first("forgotten")
    return _failure_of(evidence, task) if task else None


def _unstarted(evidence: Evidence) -> Outcome | None:
    if not (task := evidence.first("unstarted")):
        return None
    if evidence.first_to_run():
        return _failure_of(evidence, task)
    crowded = (it for it in evidence.claiming["unstarted"] if it.exit.crowded)
    if first := min(crowded, key=_precedence, default=None):
        return Outcome("withdrawal", evidence.in_words(first), avoid=first.row.server)
    return Outcome("withdrawal", evidence.in_words(task))


def _told_to_end(evidence: Evidence) -> Outcome | None:
    task = evidence.first("told")
    return Outcome("failure", evidence.in_words(task), task.code) if task else None


def _left_on_a_signal(evidence: Evidence) -> Outcome | None:
    """Only once all have left, since a stop would cut the saves on other servers short."""
    signalled = (task for task in evidence.tasks if task.exit.signalled)
    if not (evidence.has_finished and (task := min(signalled, key=_precedence, default=None))):
        return None
    reason = f"it exited with 0 after scancel had sent it {task.exit.signalled}"
    return Outcome("failure", f"{reason}, so it may not have finished")


def _failure_of(evidence: Evidence, task: EndedTask) -> Outcome:
    return Outcome("failure", evidence.in_words(task), task.code, avoid=task.row.server)


# The first rule that gives an outcome applies. If none does, the attempt has succeeded.
RULES: list[tuple[str, Rule]] = [
    ("cancelled", _ordered("cancellation")),
    ("requeued", _ordered("requeue")),
    ("hung", _unless_finished(_ordered("hang"))),
    ("withdrawn", _unless_finished(_withdrawn)),
    ("requeued itself", _requeued_itself),
    ("time limit", _out_of_time),
    ("stopped", _ordered("time_limit", "checkpoint")),
    ("evicted", _unless_finished(_ordered("eviction"))),
    ("out of memory", _out_of_memory),
    ("server lost", _lost),
    ("network cut", _cut),
    ("lossy link", _lossy_link),
    ("earlier cut", _earlier_cut),
    ("crashed", _crashed),
    ("declared failed", _ordered("failure")),
    ("saved unasked", _saved_unasked),
    ("exit forgotten", _forgotten),
    ("not started", _unstarted),
    ("told to end", _told_to_end),
    ("left on a signal", _left_on_a_signal),
]
