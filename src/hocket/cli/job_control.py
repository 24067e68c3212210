"""The commands that wait for jobs or change them. They take jobs, arrays and elements."""

import math
import re
import time
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path
from typing import Annotated

import click
from msgspec.structs import replace

from hocket.cli.jobs import JOBS_A_PAGE, exit_as, time_taken
from hocket.cli.options import ByName, ByState, ByTenant, ByUser, JobIds, SiteFolder, duration_s
from hocket.cli.output import AsJson, after_a_change, note, print_json, tell_of
from hocket.cli.signatures import Argument, Option
from hocket.client import Client
from hocket.client.several import by_sets, cancel_each, candidates, for_each
from hocket.model import routes, words
from hocket.model.api import FINISHED, STATES_NAMED, Done, Input, JobQuery, JobSummary, StateFilter
from hocket.model.errors import HocketError
from hocket.model.job_control import CandidateQuery

_CANCELLED = "Job {} is cancelled."

SomeJobs = Annotated[
    list[str] | None,
    Argument(metavar="[JOB]...", help="Jobs, arrays or elements. Or else give filters."),
]


def wait(
    jobs: SomeJobs = None,
    state: ByState = None,
    name: ByName = None,
    user: ByUser = None,
    tenant: ByTenant = None,
    timeout: Annotated[
        float | None,
        Option(parser=duration_s, metavar="DURATION", help="Give up, with exit code 124."),
    ] = None,
    site: SiteFolder = None,
    as_json: AsJson = False,
) -> None:
    """Wait for jobs to finish, and exit as the first of them that did not succeed.

    With filters, that is the first to fail. They choose finished jobs too, which `--state active`
    leaves out.
    """
    deadline_s = math.inf if timeout is None else time.monotonic() + timeout
    if jobs and state:
        raise HocketError("give either jobs or filters")
    query = _filters(jobs, state, name, user, tenant)
    with Client.for_site(site) as client:
        chosen = _to_wait_for(client, query, deadline_s) if query else jobs or []
        ended = [client.wait(job, deadline_s - time.monotonic()) for job in chosen]
        for job in ended:
            if as_json:
                print_json(job)
            elif job.state == "succeeded":
                click.echo(f"Job {job.job} succeeded after {time_taken(job)}.")
        if query:  # a failure may be the cause of the later ones, and of cancellations
            ended.sort(key=lambda job: (job.state != "failed", job.finished_s))
        for job in ended:
            exit_as(client, job)


def cancel(
    jobs: SomeJobs = None,
    state: ByState = None,
    name: ByName = None,
    user: ByUser = None,
    tenant: ByTenant = None,
    site: SiteFolder = None,
    as_json: AsJson = False,
) -> None:
    """Take jobs out of the queue, or stop them: first with a warning signal, then by force.

    `hocket cancel 12 --state pending` spares the elements of array 12 that have started.
    """
    query = _filters(jobs, state, name, user, tenant)
    with Client.for_site(site) as client:
        chosen = _to_cancel(client, query) if query else _followers_first(client, jobs or [])
        named = set(chosen)
        for answer in cancel_each(client, chosen, state, brief=not as_json):
            with after_a_change():
                if as_json:
                    print_json(answer)
                elif isinstance(answer, str):
                    click.echo(_CANCELLED.format(answer))
                else:
                    click.echo(_after_cancelling(answer, state, answer.job in named))


def hold(jobs: JobIds, site: SiteFolder = None, as_json: AsJson = False) -> None:
    """Keep waiting jobs out of the queue until they are released. They lose their place in it."""
    _for_each(jobs, Client.hold, site, as_json)


def release(
    jobs: JobIds,
    accelerators: Annotated[
        int | None, Option(min=1, help="The size that it had of its range, if a restore forgot it.")
    ] = None,
    site: SiteFolder = None,
    as_json: AsJson = False,
) -> None:
    """End a hold. Only an operator can end an operator's hold, or that of a restore."""
    _for_each(jobs, partial(Client.release, accelerators=accelerators), site, as_json)


def update(
    jobs: JobIds,
    priority: Annotated[int | None, Option(help="Up to the tenant's limit.")] = None,
    time_limit_s: Annotated[
        float | None,
        Option("--time-limit", "-t", parser=duration_s, metavar="DURATION", help="Such as 90m."),
    ] = None,
    name: Annotated[str | None, Option(help="A label of your own.")] = None,
    trainer: Annotated[
        str | None,
        Option(metavar="NAME", help="The program that gets the signal, such as train.py."),
    ] = None,
    site: SiteFolder = None,
    as_json: AsJson = False,
) -> None:
    """Change jobs' time limits, or the priority or name of those that wait.

    A higher priority or a longer limit sends a job to the back of the queue for its priority.
    A running job can get a new trainer or time limit, but a longer one only from an operator.
    """
    change = partial(
        Client.update,
        priority=priority,
        time_limit_s=time_limit_s,
        name=name,
        trainer=trainer and Path(trainer).name,
    )
    _for_each(jobs, change, site, as_json)


def requeue(jobs: JobIds, site: SiteFolder = None, as_json: AsJson = False) -> None:
    """Send running jobs back to the queue: stoppable ones save first, and scripts begin anew.

    A stoppable job may decline, and then trains on. `hocket status` shows the cause and the cure.
    """
    _for_each(jobs, Client.requeue, site, as_json)


def _for_each(
    jobs: Sequence[str], change: Callable[[Client, str], Done], site: Path | None, as_json: bool
) -> None:
    with Client.for_site(site) as client:
        for done in for_each(jobs, partial(change, client)):
            tell_of(done, as_json)


def _filters(
    jobs: list[str] | None,
    state: StateFilter | None,
    name: str | None,
    user: str | None,
    tenant: str | None,
) -> JobQuery | None:
    """None if jobs are given. An empty filter is most likely a script's unset variable."""
    for option, value in ("--name", name), ("--user", user), ("--tenant", tenant):
        if value == "":
            raise HocketError(f"{option} is empty")
    if jobs and (name or user or tenant):
        raise HocketError("give either jobs or filters")
    if not (jobs or state or name or user or tenant):
        raise HocketError("name a job, or give --state, --name, --user or --tenant")
    return None if jobs else JobQuery(state, user, tenant, limit=JOBS_A_PAGE, name=name)


def _reaches_others(query: JobQuery) -> bool:
    return bool(query.user or query.tenant)


def _followers_first(client: Client, jobs: list[str]) -> list[str]:
    """Or one could start, since a job that it awaits has been cancelled."""
    if len(jobs) < 2:
        return jobs
    held = candidates(client, CandidateQuery("held"))
    places = {job.job: place for place, job in enumerate(held) if job.follows}
    return sorted(jobs, key=lambda job: places.get(re.split("[_+]", job)[0], float("inf")))


def _to_cancel(client: Client, query: JobQuery) -> list[str]:
    if not _reaches_others(query):
        query = replace(query, user=client.whoami().name)
    query = replace(query, state=query.state or "active")
    asked = CandidateQuery(query.state or "active", query.user, query.tenant, query.name)
    if not (found := candidates(client, asked)):
        note("No unfinished job matches.")
    jobs = [it.summary for it in found if it.summary]
    for array in (job.job for job in jobs if job.array and query.name):
        for each in client.all_jobs(replace(query, array=array, name=None)):
            if each.name != query.name and each.state not in FINISHED:
                advice = "give the array or its elements by number"
                raise HocketError(f"job {each.job} has another name than its array; {advice}")
    names = by_sets(client, jobs, bool(query.name))
    return list(dict.fromkeys(names.get(it.job, it.job) for it in found))


def _to_wait_for(client: Client, query: JobQuery, deadline_s: float) -> list[str]:
    """Finished jobs count too, or the exit code would depend on when the wait began.

    They come first, since they may be forgotten before the others end.
    """
    if not _reaches_others(query):
        caller = client.read_through_outage(routes.WHOAMI, Input(), deadline_s)
        query = replace(query, user=caller.name)
    found = sorted(client.all_jobs(query, deadline_s), key=lambda job: job.state not in FINISHED)
    jobs = [job.label for job in found]
    if not (jobs or query.state):
        raise HocketError("no job matches, so none is known to have succeeded")
    if not jobs:
        note("No job matches.")
    return jobs


def _after_cancelling(job: JobSummary, state: StateFilter | None, by_number: bool) -> str:
    is_whole_set = by_number and job.part and not (job.part.index or state)
    if is_whole_set and (job.cancelled or job.state == "cancelled"):
        return f"Set {job.job} is cancelled, with all of its parts that had not ended."
    if job.state == "cancelled":
        return _CANCELLED.format(job.job)
    if job.cancelled:
        return f"Job {job.job} is cancelled, and its processes are being stopped."
    if job.array and state:
        return f"The elements of array {job.job} that were {state} are cancelled."
    if is_whole_set:
        others = "Any other parts of its set are cancelled."
        return f"Job {job.label} {words.in_state(job.state)}. {others}"
    if job.state in FINISHED:
        return f"Job {job.job} had already {job.state}."
    if "restore" in job.holds and state in ("pending", "held"):
        return f"Job {job.job} began after the backup that was restored, so it was not cancelled."
    if job.part and (job.holds or job.awaited):
        return f"Job {job.label} is of a set that is held, so it was not cancelled."
    if job.part and job.state in STATES_NAMED[state]:
        return f"Job {job.label} is of a set that has yet to stop, so it was not cancelled."
    return f"Job {job.job} is {job.state}, so it was not cancelled."
