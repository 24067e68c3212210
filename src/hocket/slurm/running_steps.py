"""`scontrol show step` and `scancel --signal`, which ask the shims of running jobs."""

import os
import secrets
import signal
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import NamedTuple, cast, get_args

from hocket.client import Client, OutcomeUnknown, Refused
from hocket.client.several import for_each
from hocket.model import hostlist, routes
from hocket.model.api import PENDING, JobDetail, JobQuery, JobSummary
from hocket.model.batch import CLUSTER_NAME, only_serves
from hocket.model.errors import HocketError, complain
from hocket.model.job_signals import (
    SERVERS_A_PAGE,
    JobSignal,
    LocalStep,
    Receivers,
    RunningSteps,
    SignalJob,
    StepQuery,
)
from hocket.slurm import job_words as words
from hocket.slurm import json_form
from hocket.slurm.options import Options, cannot_honour
from hocket.slurm.selection import job_ids, selected

PAGES_AT_ONCE = 4
SCRIPT = "batch"  # as a step's number


class Step(NamedTuple):
    job: JobSummary
    number: str
    name: str
    started_s: float | None
    tasks: int
    hosts: list[str]

    @property
    def id(self) -> str:
        return f"{self.job.label}.{self.number}"


def split(word: str) -> tuple[str, str]:
    """Reads 12, 12.0 or 12.batch."""
    job, dot, step = word.partition(".")
    is_a_number = step.isascii() and step.isdecimal() and len(step) < 10
    if dot and not (job and (step == SCRIPT or is_a_number)):
        raise HocketError(f"{word} is not a step such as 12.0 or 12.batch")
    return job, step


def found(client: Client, name: str | None) -> Iterator[tuple[Step]]:
    job, number = split(name or "")
    jobs = selected(client, {"jobs": job} if name else {}, JobQuery("active", nodes=True))
    with ThreadPoolExecutor(PAGES_AT_ONCE) as pool:
        own = pool.map(lambda it: _of(client, it), (it for it in jobs if it.state not in PENDING))
        steps = [step for some in own for step in some if number in ("", step.number)]
    if name and not steps:
        raise HocketError(f"Job step {name} not found")  # clients look for these words
    return zip(steps)


def _of(client: Client, summary: JobSummary) -> list[Step]:
    job = summary if isinstance(summary, JobDetail) else client.status(summary.job)
    try:
        pages = _ask(job, lambda rank: _list(client, job, rank))
    except Refused as refusal:
        if refusal.code != "conflict":  # or it has just ended
            raise
        return []
    hosts, parts = hostlist.expand(job.nodes), dict[int, list[tuple[int, LocalStep]]]()
    if silent := hostlist.compress(hosts[rank] for page in pages for rank in page.silent):
        complain(f"scontrol: warning: job {job.label} may have more steps on {silent}")
    for rank, own in sorted(item for page in pages for item in page.by_node_rank.items()):
        for part in own:
            parts.setdefault(part.number, []).append((rank, part))
    batch = job.spec.batch
    has_script = bool(batch and not (only_serves(batch.script) or job.spec.interactive))
    steps = [Step(job, SCRIPT, SCRIPT, job.started_s, 1, hosts[:1])] * has_script
    for number, its in sorted(parts.items()):
        started_s, tasks = min(it.started_s for _, it in its), sum(it.tasks for _, it in its)
        where = [hosts[rank] for rank in dict(its)]
        steps.append(Step(job, str(number), its[0][1].name, started_s, tasks, where))
    return steps


def _list(client: Client, job: JobSummary, node_rank: int) -> RunningSteps:
    return client.call(routes.STEPS, StepQuery(job.attempt, node_rank), job=job.job)


def _ask(job: JobSummary, page: Callable[[int], RunningSteps]) -> list[RunningSteps]:
    """Every page is tried, even if one fails."""
    with ThreadPoolExecutor(PAGES_AT_ONCE) as pool:
        asked = [pool.submit(page, rank) for rank in range(0, job.servers, SERVERS_A_PAGE)]
    errors = [error for each in asked if (error := each.exception())]
    if 0 < len(errors) < len(asked) and isinstance(errors[0], Refused):
        raise OutcomeUnknown(f"only some of its nodes were reached: {errors[0]}")
    return [each.result() for each in asked]


def as_pairs(step: Step) -> Sequence[dict[str, object]]:
    return [
        {"StepId": step.id, "UserId": step.job.user, "StartTime": words.date(step.started_s)},
        {"State": words.state(step.job), "Partition": step.job.pool}
        | {"NodeList": hostlist.compress(step.hosts)},
        {"Nodes": len(step.hosts), "Tasks": step.tasks, "Name": step.name or "(null)"},
    ]


def as_json(step: Step) -> json_form.Fields:
    return {
        "cluster": CLUSTER_NAME,
        "id": step.id,
        "name": step.name,
        "nodes": hostlist.compress(step.hosts),
        "number_tasks": step.tasks,
        "partition": step.job.pool,
        "state": [words.state(step.job)],
        "time": {"start": json_form.date(step.started_s)},
        "user": step.job.user,
    }


def signal_named(text: str) -> JobSignal:
    """Reads USR1, sigusr1 or 10."""
    known, name = get_args(JobSignal), "SIG" + text.upper().removeprefix("SIG")
    if found := [it for it in known if it == name or str(signal.Signals[it].value) == text]:
        return cast(JobSignal, found[0])
    names = ", ".join(it.removeprefix("SIG") for it in known)
    raise cannot_honour(f"--signal={text}", f"it sends {names}")


def signal_each(
    client: Client,
    options: Options,
    chosen: Callable[[list[str]], list[JobSummary]],
    names: list[str],
) -> None:
    """An array's waiting elements, or a set's parts, are passed over, if any other runs."""
    wanted, key = signal_named(options.get("signal", "KILL")), secrets.token_hex(12)
    usual: Receivers = "all" if "full" in options else "script" if "batch" in options else "tasks"
    targets: dict[str, tuple[JobSummary | None, str]] = {}
    named_steps: dict[str, set[str]] = {}  # with the targets that may have each
    refusals: dict[str, Refused] = {}  # each fails only its own job
    for name in job_ids(names) if names else [""]:
        job, number = split(name)
        try:
            jobs = chosen([job] * bool(name))
        except Refused as refusal:
            if refusal.code != "forbidden":
                raise
            jobs, refusals[name], targets[name] = [], refusal, (None, number)
        if jobs and number.isdecimal() and "quiet" not in options:
            named_steps[name] = {f"{it.label}.{number}" for it in jobs}
        at_work = {_whole_of(it) for it in jobs if it.state not in PENDING}
        for each in jobs:
            if not (each.state in PENDING and _whole_of(each) in at_work):
                targets[f"{each.label}.{number}".rstrip(".")] = each, number
        if name and not jobs and options.keys() <= {"signal", "full", "batch", "verbose"}:
            targets[name] = None, number

    def send(name: str) -> str:
        """Gives the name back if the signal has reached a step."""
        job, number = targets[name]
        if job is None or job.state in PENDING:
            raise refusals.get(name) or Refused("conflict", f"job {split(name)[0]} is not running")
        to: Receivers = "script" if number == SCRIPT else "tasks" if number else usual
        step = int(number) if number.isdecimal() else None

        def page(rank: int) -> RunningSteps:
            own_key = key + number  # a job and its step may both be named
            asked = SignalJob(
                wanted, own_key, to, step, _is_own(job), attempt=job.attempt, node_rank=rank
            )
            return client.call(routes.SIGNAL, asked, job=job.job)

        return name * any(it.by_node_rank for it in _ask(job, page))

    reached = set(for_each(list(targets), send, is_outage=partial(_is_away, client)))
    if missed := [name for name, its in named_steps.items() if its.isdisjoint(reached)]:
        raise HocketError(f"there is no running step {missed[0]}")


def _whole_of(job: JobSummary) -> str:
    return job.part.first(job.job) if job.part else words.array_id(job)


def _is_away(client: Client) -> bool:
    try:
        client.jobs(JobQuery(limit=1))
    except Refused:
        return True
    return False


def _is_own(job: JobSummary) -> bool:
    """Whether this command runs in that job, or in another part of its set."""
    if job.part and job.part.first(job.job) == os.environ.get("HOCKET_SET"):
        return True
    return job.job == os.environ.get("HOCKET_JOB")
