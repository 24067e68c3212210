"""The commands that wait for jobs or change them. They take jobs, arrays and elements."""

import math
import time
from collections.abc import Callable, Iterable
from functools import partial
from pathlib import Path
from typing import Annotated

import typer
from typer import Option

from hocket.cli.jobs import JOBS_A_PAGE, exit_as, time_taken
from hocket.cli.options import ByName, ByState, ByTenant, ByUser, JobIds, SiteFolder, duration_s
from hocket.cli.output import AsJson, note, print_json
from hocket.client import Client
from hocket.model.api import FINISHED, Done, JobQuery, JobSummary, StateFilter
from hocket.model.errors import HocketError

SomeJobs = Annotated[
    list[str] | None,
    typer.Argument(metavar="[JOB]...", help="Jobs, arrays or elements. Or else give filters."),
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

    Filters choose among the unfinished jobs, as they are now.
    """
    began_s, limit_s = time.monotonic(), math.inf if timeout is None else timeout
    if jobs and state:
        raise HocketError("give either jobs or filters")
    with Client.for_site(site) as client:
        chosen = _chosen(client, jobs, state, name, user, tenant)
        ended = [client.wait(job, began_s + limit_s - time.monotonic()) for job in chosen]
        for job in ended:
            if as_json:
                print_json(job)
            elif job.state == "succeeded":
                typer.echo(f"Job {job.job} succeeded after {time_taken(job)}.")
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
    with Client.for_site(site) as client:
        for job in _chosen(client, jobs, state, name, user, tenant):
            answer = client.cancel(job, state)
            if as_json:
                print_json(answer)
            else:
                typer.echo(_after_cancelling(answer, state))


def hold(jobs: JobIds, site: SiteFolder = None, as_json: AsJson = False) -> None:
    """Keep waiting jobs out of the queue until they are released. They lose their place in it."""
    _for_each(jobs, Client.hold, site, as_json)


def release(jobs: JobIds, site: SiteFolder = None, as_json: AsJson = False) -> None:
    """End a hold. Only an operator can end an operator's hold, or that of a restore."""
    _for_each(jobs, Client.release, site, as_json)


def update(
    jobs: JobIds,
    priority: Annotated[int | None, Option(help="Up to the tenant's limit.")] = None,
    time_limit_s: Annotated[
        float | None,
        Option("--time-limit", "-t", parser=duration_s, metavar="DURATION", help="Such as 90m."),
    ] = None,
    name: Annotated[str | None, Option(help="A label of your own.")] = None,
    site: SiteFolder = None,
    as_json: AsJson = False,
) -> None:
    """Change the priority, time limit or name of jobs that are queued or held.

    A higher priority or a longer limit sends a job to the back of the queue for its priority.
    """
    change = partial(Client.update, priority=priority, time_limit_s=time_limit_s, name=name)
    _for_each(jobs, change, site, as_json)


def requeue(jobs: JobIds, site: SiteFolder = None, as_json: AsJson = False) -> None:
    """Send running jobs back to the queue: stoppable ones save first, and scripts begin anew."""
    _for_each(jobs, Client.requeue, site, as_json)


def _for_each(
    jobs: Iterable[str], change: Callable[[Client, str], Done], site: Path | None, as_json: bool
) -> None:
    with Client.for_site(site) as client:
        for job in jobs:
            done = change(client, job)
            if as_json:
                print_json(done)
            else:
                typer.echo(done.message)


def _chosen(
    client: Client,
    jobs: list[str] | None,
    state: StateFilter | None,
    name: str | None,
    user: str | None,
    tenant: str | None,
) -> list[str]:
    """Filters reach other users' jobs only if they name a user or a tenant."""
    if jobs and (name is not None or user or tenant):
        raise HocketError("give either jobs or filters")
    if jobs:
        return jobs
    if not (state or name is not None or user or tenant):
        raise HocketError("name a job, or give --state, --name, --user or --tenant")
    if not (user or tenant):
        user = client.whoami().name
    query = JobQuery(state or "active", user, tenant, limit=JOBS_A_PAGE, name=name)
    found = [job.job for job in client.all_jobs(query) if job.state not in FINISHED]
    if not found:
        note("No unfinished job matches.")
    return found


def _after_cancelling(job: JobSummary, state: StateFilter | None) -> str:
    if job.state == "cancelled":
        return f"Job {job.job} is cancelled."
    if job.cancelled:
        return f"Job {job.job} is cancelled, and its processes are being stopped."
    if job.array and state:
        return f"The elements of array {job.job} that were {state} are cancelled."
    if job.state in FINISHED:
        return f"Job {job.job} had already {job.state}."
    return f"Job {job.job} is {job.state}, so it was not cancelled."
