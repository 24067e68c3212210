"""`scontrol` and `scancel`."""

import getpass
import os
import re
import signal
import sys
from collections.abc import Sequence
from functools import partial
from pathlib import Path

from hocket.client import Client
from hocket.client.several import by_sets, cancel_each, candidates, for_each
from hocket.gate.job_servers import listed
from hocket.model import hostlist, routes
from hocket.model.api import PENDING, JobQuery, JobSummary, StateFilter
from hocket.model.arrays import id_order, split_id
from hocket.model.batch import REQUEUE_VARIABLE
from hocket.model.errors import HocketError
from hocket.model.job_control import Candidate, CandidateQuery
from hocket.slurm.binding import hosts_in
from hocket.slurm.changes import change
from hocket.slurm.environment import is_own_job
from hocket.slurm.job_words import array_id
from hocket.slurm.options import Options, cannot_honour
from hocket.slurm.other_tables import SCANCEL, SCONTROL
from hocket.slurm.selection import (
    FILTERS,
    JOBS_A_PAGE,
    check_cluster,
    has_jobs,
    job_ids,
    selected,
    selected_briefly,
    states_named,
)
from hocket.slurm.show import CONFIG, KINDS, show
from hocket.slurm.whole_arrays import change_all_of

MOST_ASKED_ALONE = 200  # jobs
WHOLE_VALUES = "user", "name"


def scancel(arguments: Sequence[str]) -> int:
    options, words = SCANCEL.parse(arguments)
    given = SCANCEL.syntax.parse(arguments, mixed=True)[0]  # variables only narrow what it names
    if not words and given.keys().isdisjoint([*FILTERS, "me"]):  # as in `scancel $UNSET`
        raise HocketError("name a job")
    with Client.for_site() as client:
        _check_user(client, options.get("user"))
        if _is_a_signal(options, words):
            from hocket.slurm.running_steps import signal_each  # cancelling starts sooner without

            signal_each(client, options, partial(_selected, client, options), words)
            return 0
        only: StateFilter = (
            "pending" if states_named(options.get("states", "all")) == {"PENDING"} else "active"
        )
        is_filtered = not options.keys().isdisjoint([*FILTERS, "me"])
        jobs = _chosen(client, options, words, only) if is_filtered else _named(client, words)
        list(
            cancel_each(client, jobs, None if only == "active" else only, "quiet" in options, True)
        )
    return 0


def _is_a_signal(options: Options, words: Sequence[str]) -> bool:
    """As in Slurm, KILL cancels a job, unless it is only for a step or the script."""
    is_kill = options.get("signal", "KILL").upper().removeprefix("SIG") in ("KILL", "9")
    has_steps = ["." in job for job in job_ids(words)] if words else []
    if is_kill and any(has_steps) and not all(has_steps):
        raise HocketError("name either jobs or steps")
    return not is_kill or any(has_steps) or {"batch", "signal"} <= options.keys()


def _check_user(client: Client, user: str | None) -> None:
    """An operator's login name may stand for the operator, or be that of a user with no jobs."""
    if user is None or user != getpass.getuser():
        return
    if (caller := client.whoami()).operator and caller.name != user and not has_jobs(client, user):
        raise HocketError(f"{user} has no jobs, and you are {caller.name} here; for yours say --me")


def _named(client: Client, words: Sequence[str]) -> list[str]:
    """With many, one list is quicker than a request for each."""
    if len(ids := job_ids(words)) == 1:
        return ids
    listed = candidates(client, CandidateQuery()) if len(ids) > MOST_ASKED_ALONE else []
    rest = dict.fromkeys(ids)
    brief = [it for it in listed if it.job in rest and not it.summary]
    for it in brief[1:]:  # others' jobs alone would be an error, and not merely be left out
        del rest[it.job]
    return _in_order(ids, selected(client, {"jobs": ",".join(rest)}, JobQuery("active")), brief)


def _in_order(
    ids: Sequence[str], jobs: Sequence[JobSummary], brief: Sequence[Candidate]
) -> list[str]:
    """The newest that wait come first, so that none starts because another was cancelled."""
    named = [(it, job) for job in jobs for it in (job.job, job.label, array_id(job))]
    waiting = {it for it, job in named if job.state in PENDING}
    waiting.update(it.job for it in brief if it.waits)
    placed = {it for it, job in named if job.state not in PENDING}
    placed.update(it.job for it in brief if it.is_placed)
    newest = {it.job: it.job for it in brief} | {it: job.job for it, job in named}
    by_age = sorted(ids, key=lambda it: id_order(newest[it]) if it in newest else (), reverse=True)
    return sorted(by_age, key=lambda it: (it not in waiting, it in placed))


def _scoped(options: Options, words: Sequence[str]) -> Options:
    """Even an operator's filters choose only their own jobs, unless they name a user or a job."""
    return options | (
        {"jobs": ",".join(words)} if words else {} if "user" in options else {"me": ""}
    )


def _selected(client: Client, options: Options, words: Sequence[str]) -> list[JobSummary]:
    return selected(client, _scoped(options, words), JobQuery("active"), WHOLE_VALUES)


def _chosen(client: Client, options: Options, words: Sequence[str], only: StateFilter) -> list[str]:
    jobs, brief = selected_briefly(client, _scoped(options, words), WHOLE_VALUES)
    ids = list(by_sets(client, jobs, "name" in options).values())
    chosen, arrays = set(ids), {array_id(job) for job in jobs if array_id(job) != job.job}
    whole = {
        array  # which then takes one request
        for array in arrays
        if all(
            job.job in chosen
            for job in client.all_jobs(JobQuery(only, array=array, limit=JOBS_A_PAGE))
        )
    }
    ids = list(dict.fromkeys(it if (it := split_id(job)[0]) in whole else job for job in ids))
    return _in_order([*ids, *(it.job for it in brief)], jobs, brief)


def scontrol(arguments: Sequence[str]) -> int:
    options, arguments = SCONTROL.parse(arguments)
    check_cluster({"clusters": os.environ.get("SLURM_CLUSTERS") or "all"})
    match _scontrol_words(arguments):
        case ["show", what, *name] if (kind := _kind(what)) and len(name) < 2:
            show(kind, name[0] if name else None, options)
        case ["ping"]:
            from hocket.slurm.ping import ping

            return ping(options)
        case _ if "json" in options:
            raise cannot_honour(f"--json for `{' '.join(arguments[:2])}`", "leave it out")
        case ["show", "hostname" | "hostnames", *lists]:
            print("".join(f"{host}\n" for host in _hosts(lists)), end="")
        case ["show", "config"]:
            print(*(f"{name:<23} = {it}" for name, it in CONFIG.items()), sep="\n")
        case ["show", "hostlist" | "hostlistsorted" as how, hosts]:
            names = hosts_in(hosts)
            print(hostlist.compress(names if how == "hostlist" else hostlist.in_order(names)))
        case ["write", "batch_script", job, *file] if len(file) < 2:
            _write_script(job_ids([job])[0], file[0] if file else f"slurm-{job}.sh")
        case ["requeue", job] if is_own_job(job):
            _requeue_own_job()
        case ["release", *words]:
            with Client.for_site() as client:
                list(for_each(job_ids(words), partial(_release, client)))
        case ["requeue" | "hold" as verb, *words]:
            with Client.for_site() as client:
                act = client.hold if verb == "hold" else partial(_requeue, client)
                list(for_each(job_ids(words), act))
        case ["create" | "update" | "delete" as verb, *_]:
            change(verb, arguments[1:], "quiet" in options)
        case _:
            can = "ping; show config, job, step, node, partition, reservation and hostnames; "
            can += "requeue, hold, release, create, update, delete and write batch_script"
            raise HocketError(f"Hocket cannot honour `{' '.join(arguments[:2])}`; it has {can}")
    return 0


def _requeue(client: Client, job: str) -> None:
    change_all_of(client, job, client.requeue, lambda it: not it.array and it.state == "running")


def _requeue_own_job() -> None:
    if REQUEUE_VARIABLE not in os.environ:
        raise HocketError("only a batch job without --no-requeue can requeue itself")
    # The stop may come before this has exited, and submitit would take that for a failure.
    signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
    with Path(os.environ[REQUEUE_VARIABLE]).open("r+") as file:
        file.write("!")


def _write_script(job: str, file: str) -> None:
    with Client.for_site() as client:
        text = client.call(routes.SCRIPT, routes.SCRIPT.takes(), job=job).text.encode()
    if file == "-":
        sys.stdout.buffer.write(text)
    else:
        Path(file).write_bytes(text)
        print(f"batch script for job {job} written to {file}")


def _hosts(lists: Sequence[str]) -> list[str]:
    own = os.environ.get("SLURM_JOB_NODELIST", "")
    if not (own or any(lists)):  # that variable is left out if it is too long
        return [host for host in listed("HOCKET_ADDRESSES") if host]
    return [host for each in lists or [own] if each for host in hosts_in(each)]


def _scontrol_words(arguments: list[str]) -> list[str]:
    if arguments[:1] == ["write"]:
        return arguments
    if arguments[:1] not in (["requeue"], ["hold"], ["release"]):
        return [part for word in arguments for part in word.split("=", 1)]
    words = [re.sub("(?i)^job(id)?=", "", word) for word in arguments]
    for word in (word for word in words if "=" in word):
        raise cannot_honour(word, "give the jobs' numbers")
    return words


def _release(client: Client, job: str) -> None:
    change_all_of(client, job, client.release, lambda each: bool(each.holds))


def _kind(word: str) -> str | None:
    """Slurm takes `jobs`, `JobId` and `part` too."""
    word = word.lower().removesuffix("s" * (len(word) > 3)).removesuffix("id").removesuffix("name")
    return next((kind for kind in KINDS if len(word) > 2 and kind.startswith(word)), None)
