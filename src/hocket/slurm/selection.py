"""Which jobs the options of `squeue`, `scancel` and `sacct` select."""

import getpass
from collections.abc import Collection, Iterator, Sequence
from itertools import product

from msgspec.structs import replace

from hocket.client import Client, Refused
from hocket.model.api import STATES_NAMED, JobQuery, JobSummary
from hocket.model.arrays import id_order
from hocket.model.batch import CLUSTER_NAME
from hocket.model.errors import HocketError
from hocket.slurm import job_words
from hocket.slurm.environment import job_named
from hocket.slurm.options import Options, cannot_honour

JOBS_A_PAGE = 1000
RECENT_S = 300  # for so long squeue shows a finished job to those who ask for its state
FILTERS = "jobs", "user", "name", "partition", "account", "states"  # each takes a list


def job_ids(words: Sequence[str]) -> list[str]:
    if not (jobs := [job_named(job) for word in words for job in word.split(",") if job]):
        raise HocketError("name a job")
    return list(dict.fromkeys(jobs))


def check_cluster(options: Options) -> None:
    if options.get("clusters", "all") not in ("all", CLUSTER_NAME):
        raise cannot_honour(f"--clusters={options['clusters']}", "it has one cluster")


def states_named(text: str) -> set[str]:
    """Reads a list such as R,pending."""
    full = {word: name for name, short in job_words.SHORT_STATES.items() for word in (name, short)}
    words = text.upper().split(",")
    if "ALL" in words:
        return set(job_words.SHORT_STATES)
    if unknown := set(words).difference(full):
        raise HocketError(f"{min(unknown)} is not a job's state, such as PENDING or R")
    return {full[word] for word in words}


def selected(client: Client, options: Options, query: JobQuery) -> list[JobSummary]:
    """Oldest first, with each array as its elements. A job that is not known is left out."""
    query = replace(query, limit=JOBS_A_PAGE)
    wanted = {name: options[name].split(",") for name in FILTERS if name in options}
    if "user" in wanted or "me" in options:
        wanted["user"] = _users(client, wanted.get("user", []), "me" in options)
    if "states" in wanted:
        wanted["states"] = list(states_named(options["states"]))
    if "jobs" in wanted:
        found = _with_ids(client, job_ids([options["jobs"]]), query)
    else:
        found = _listed(client, wanted.get("user"), wanted.get("name"), query)
    jobs = {
        job.job: job
        for job in found
        if job.state in STATES_NAMED[query.state] and query.covers(job.submitted_s, job.finished_s)
        if all(it in wanted.get(name, [it]) for name, it in _attributes(job).items())
    }
    return [jobs[job] for job in sorted(jobs, key=id_order)]


def _users(client: Client, names: list[str], is_me: bool) -> list[str]:
    """`-u $USER` means the caller, even if Hocket knows them by another name."""
    caller, login = client.whoami(), getpass.getuser()
    kept = [name for name in names if caller.operator or name != login]
    return list(dict.fromkeys(kept + [caller.name] * (is_me or login in names)))


def _attributes(job: JobSummary) -> dict[str, str]:
    names = {"user": job.user, "name": job.name, "partition": job.pool, "account": job.tenant}
    return names | {"states": job_words.state(job)}


def _listed(
    client: Client, users: Collection[str] | None, names: Collection[str] | None, query: JobQuery
) -> Iterator[JobSummary]:
    anyone: list[str | None] = [None]
    for user, name in product(users or anyone, names or anyone):
        for job in client.all_jobs(replace(query, user=user, name=name)):
            yield from _elements(client, job, query)


def _with_ids(client: Client, ids: Sequence[str], query: JobQuery) -> Iterator[JobSummary]:
    for job in ids:
        try:
            yield from _elements(client, client.status(job), query)
        except Refused as refusal:
            if refusal.code != "not_found":
                raise


def _elements(client: Client, job: JobSummary, query: JobQuery) -> Iterator[JobSummary]:
    return client.all_jobs(replace(query, array=job.job)) if job.array else iter([job])
