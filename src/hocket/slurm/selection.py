"""Which jobs the options of `squeue`, `scancel` and `sacct` select."""

import getpass
import os
import re
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from itertools import groupby, product

from msgspec.structs import replace

from hocket.client import Client, Refused
from hocket.client.several import candidates
from hocket.model import hostlist, routes
from hocket.model.api import PENDING, STATES_NAMED, JobDetail, JobQuery, JobSummary
from hocket.model.arrays import element_id, id_order, parse_array, split_id
from hocket.model.batch import CLUSTER_NAME
from hocket.model.errors import HocketError, complain
from hocket.model.job_control import Candidate, CandidateQuery
from hocket.model.listings import RowQuery
from hocket.slurm import job_words
from hocket.slurm.environment import job_named
from hocket.slurm.options import Options, cannot_honour

JOBS_A_PAGE = 1000
RECENT_S = 300  # for so long squeue shows a finished job to those who ask for its state
# The options that take lists.
FILTERS = "jobs", "user", "name", "partition", "account", "states", "reservation", "qos"
_ATTRIBUTES: dict[str, Callable[[JobSummary], str]] = {
    "user": lambda job: job.user,
    "name": lambda job: job.name,
    "partition": lambda job: job.pool,
    "account": lambda job: job.tenant,
    "qos": lambda job: job.qos,
    "states": job_words.state,
    "reservation": lambda job: job.reservation or "",
}
_ID = re.compile(r"([0-9]+)_\[([^\]]*)\]|[^,]+")


def job_ids(words: Sequence[str]) -> list[str]:
    """Each word is a list such as 7,12_3,13_[1-5,9]."""
    if not (jobs := [job for word in words for it in _ID.finditer(word) for job in _named(it)]):
        raise HocketError("name a job")
    return list(dict.fromkeys(jobs))


def _named(found: re.Match[str]) -> list[str]:
    if not found[1]:
        return [job_named(found[0])]
    try:
        return [element_id(found[1], index) for index in parse_array(found[2]).indices]
    except ValueError as error:
        raise HocketError(str(error)) from None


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


def selected(
    client: Client, options: Options, query: JobQuery, whole: Collection[str] = ()
) -> list[JobSummary]:
    """Oldest first, with each array as its elements. A job that is not known is left out.

    The filters named in `whole` have one value, which may hold a comma.
    """
    return _selected(
        client, options, replace(query, limit=JOBS_A_PAGE), _wanted(client, options, whole)
    )


def selected_briefly(
    client: Client, options: Options, whole: Collection[str]
) -> tuple[list[JobSummary], list[Candidate]]:
    """Likewise of unfinished jobs. Those of which nothing more need be known come as candidates."""
    wanted, query = _wanted(client, options, whole), JobQuery("active", limit=JOBS_A_PAGE)
    is_pending = wanted.get("states") == ["PENDING"]
    if wanted.keys() - {"user", "name", "account", *["states"] * is_pending}:
        return _selected(client, options, query, wanted), []
    anyone: list[str | None] = [None]
    found: dict[str, Candidate] = {}
    for user, tenant, name in product(
        *(wanted.get(it, anyone) for it in ("user", "account", "name"))
    ):
        asked = CandidateQuery("pending" if is_pending else "active", user, tenant, name)
        found |= {it.job: it for it in candidates(client, asked)}
    shown = (it.summary for it in found.values() if it.summary)
    jobs = _sifted((each for job in shown for each in _elements(client, job, query)), query, wanted)
    return jobs, [it for it in found.values() if not it.summary]


def _selected(
    client: Client, options: Options, query: JobQuery, wanted: Mapping[str, list[str]]
) -> list[JobSummary]:
    if "jobs" in wanted:
        return _sifted(_with_ids(client, job_ids([options["jobs"]]), query), query, wanted)
    return _sifted(_listed(client, wanted.get("user"), wanted.get("name"), query), query, wanted)


def _sifted(
    found: Iterable[JobSummary], query: JobQuery, wanted: Mapping[str, list[str]]
) -> list[JobSummary]:
    jobs = {
        job.job: job
        for job in found
        if job.state in STATES_NAMED[query.state] and query.covers(job.submitted_s, job.finished_s)
    }
    return _filtered([jobs[job] for job in sorted(jobs, key=id_order)], wanted)


def selected_rows(client: Client, options: Options, server: int | None = None) -> list[JobSummary]:
    """Likewise of unfinished jobs, `with_waiting_elements_joined`. No element may be named."""
    wanted, found = _wanted(client, options, ()), list[JobSummary]()
    query = RowQuery(pending=wanted.get("states") == ["PENDING"], server=server)
    if "jobs" in wanted:
        for job in _statuses(client, named := job_ids([options["jobs"]])):
            own = _parts(job, named) or [job]
            found += _rows(client, replace(query, job=int(job.job))) if job.array else own
        found = list({job.job: job for job in found}.values())  # a part may be named twice
    else:
        anyone: list[str | None] = [None]
        for user, name in product(wanted.get("user", anyone), set(wanted.get("name", anyone))):
            found += _rows(client, replace(query, user=user, name=name))
    found.sort(key=lambda job: int(job_words.array_id(job)))
    return _filtered(found, wanted)


def _rows(client: Client, query: RowQuery) -> Iterator[JobSummary]:
    while True:
        yield from (page := client.call(routes.ROWS, query)).rows
        if page.before is None:
            return
        query = replace(query, before=page.before)


def _wanted(client: Client, options: Options, whole: Collection[str]) -> dict[str, list[str]]:
    wanted = {
        name: [options[name]] if name in whole else options[name].split(",")
        for name in FILTERS
        if name in options
    }
    for name, values in wanted.items():
        wanted[name] = [value for value in values if value]
        if not wanted[name]:  # as from a variable that is not set
            raise HocketError(f"--{name} is empty")
    if ("user" in wanted or "me" in options) and (
        users := _users(client, wanted.pop("user", []), "me" in options)
    ):
        wanted["user"] = users
    if "states" in wanted:
        wanted["states"] = list(states_named(options["states"]))
    if "qos" in wanted:
        wanted["qos"] = _known_qos(client, wanted["qos"])
    return wanted


def _filtered(jobs: list[JobSummary], wanted: Mapping[str, list[str]]) -> list[JobSummary]:
    for name, read in _ATTRIBUTES.items():
        if name in wanted:
            jobs = [job for job in jobs if read(job) in wanted[name]]
    return jobs


def with_waiting_elements_joined(jobs: list[JobSummary]) -> Iterator[JobSummary]:
    """Those of an array's waiting elements that look alike are one row, such as 12_[3-9]."""
    for array, group in groupby(jobs, job_words.array_id):
        own = list(group)
        rows: dict[tuple[object, ...], list[JobSummary]] = {}
        for job in (job for job in own if job.state in PENDING):
            rows.setdefault((job.holds, job.name, job.time_limit_s, job.priority), []).append(job)
        for row in rows.values():
            indices = (f"_{split_id(job.job)[1]}" for job in row)
            yield replace(row[0], job=array + hostlist.compress(indices)) if row[1:] else row[0]
        yield from (job for job in own if job.state not in PENDING)


def _users(client: Client, names: list[str], is_me: bool) -> list[str]:
    """`-u $USER` means the caller, even if Hocket knows them by another name.

    To an operator it means another user, if the site has jobs under that name. To a hook it
    means everyone, which is given as none, if the agent runs all jobs under its own account.
    """
    caller, login = client.whoami(), getpass.getuser()
    if caller.server:
        is_everyone = is_me or (login in names and login == os.environ.get("SLURM_JOB_USER"))
        return [] if is_everyone else names
    if login in names and not (caller.operator and has_jobs(client, login)):
        names = [caller.name if name == login else name for name in names]
    return list(dict.fromkeys(names + [caller.name] * is_me))


def _known_qos(client: Client, names: list[str]) -> list[str]:
    """A job that gave any other is shown as normal, so it could not be picked out."""
    known, names = ["normal", "borrow", *client.pools()[0].borrow_qos], [*map(str.lower, names)]
    if others := set(names).difference(known):
        why = f"it knows {', '.join(known)}; SQUEUE_QOS and SCANCEL_QOS also set that option"
        raise cannot_honour(f"--qos={min(others)}", why)
    return names


def has_jobs(client: Client, user: str) -> bool:
    return bool(client.jobs(JobQuery(user=user, limit=1)).jobs)


def _listed(
    client: Client, users: Collection[str] | None, names: Collection[str] | None, query: JobQuery
) -> Iterator[JobSummary]:
    anyone: list[str | None] = [None]
    for user, name in product(users or anyone, names or anyone):
        for job in client.all_jobs(replace(query, user=user, name=name)):
            yield from _elements(client, job, query)


def _with_ids(client: Client, ids: Sequence[str], query: JobQuery) -> Iterator[JobSummary]:
    """Several elements of one array are picked from its list, which takes far fewer requests."""
    named = set(ids)
    for job in _statuses(client, ids):
        try:
            jobs = _parts(job, named) or _elements(client, job, query)
            yield from (each for each in jobs if named & {job.job, each.job, each.label})
        except Refused as refusal:
            if refusal.code != "not_found":
                raise


def _statuses(client: Client, ids: Sequence[str]) -> Iterator[JobSummary]:
    """Of those that are known. An array stands for several of its elements.

    Another user's job is named on stderr and left out, unless all are.
    """
    foreign = 0
    for array, group in groupby(sorted(ids, key=id_order), lambda job: split_id(job)[0]):
        own = set(group)
        try:
            yield client.status(array if len(own) > 1 else min(own))
        except Refused as refusal:
            if refusal.code == "forbidden" and (foreign := foreign + len(own)) < len(ids):
                complain(f"hocket: {refusal}, and is left out")
            elif refusal.code != "not_found":
                raise


def _parts(job: JobSummary, named: Collection[str]) -> Sequence[JobSummary]:
    """The number of a set's first part stands for them all."""
    is_a_set = job.part and not job.part.index and job.job in named
    return job.parts if is_a_set and isinstance(job, JobDetail) else ()


def _elements(client: Client, job: JobSummary, query: JobQuery) -> Iterator[JobSummary]:
    return client.all_jobs(replace(query, array=job.job)) if job.array else iter([job])
