"""`scontrol create`, `update` and `delete`, for reservations and jobs."""

import re
import sys
from collections.abc import Callable, Mapping, Sequence
from itertools import count
from typing import Any

from hocket.client import Client
from hocket.client.several import for_each
from hocket.model import hostlist, routes
from hocket.model.api import PENDING, Done, JobSummary
from hocket.model.calendar_api import NewReservation, ReservationChange, ReservationView, checked
from hocket.model.dates import parse_next_date
from hocket.model.errors import HocketError
from hocket.model.job_control import JobChange
from hocket.slurm.binding import hosts_in
from hocket.slurm.options import UNLIMITED_S, cannot_honour, time_limit_s
from hocket.slurm.selection import job_ids
from hocket.slurm.whole_arrays import change_all_of

_SYNONYMS = {
    **dict.fromkeys(["reservation", "res"], "reservationname"),
    **dict.fromkeys(["node", "nodelist"], "nodes"),
    "nodecount": "nodecnt",
    "account": "accounts",
    "user": "users",
    "partition": "partitionname",
    "flag": "flags",
    "job": "jobid",
    "name": "jobname",
}
_TAKE_A_SIGN = {"timelimit", "duration", "users", "accounts"}
_MAINTENANCE = {"MAINT", "MAINTENANCE"}
_ALWAYS_SO = {"IGNORE_JOBS", "REPLACE_DOWN", "NO_HOLD_JOBS_AFTER", "SPEC_NODES", "PART_NODES"}

Pairs = dict[str, str]
_Readers = Mapping[str, tuple[str, Callable[[str], Any]]]  # by key: a field, and how it is read


def change(verb: str, arguments: Sequence[str], is_quiet: bool) -> None:
    pairs = _pairs(arguments)
    with Client.for_site() as client:
        if verb == "update" and "jobid" in pairs:
            answers = _update_jobs(client, job_ids([pairs.pop("jobid")]), pairs)
        elif "reservationname" not in pairs:
            raise cannot_honour(f"that {verb}", "it changes only reservations and jobs")
        elif verb == "create":
            answers = [_create(client, pairs.pop("reservationname"), pairs)]
        elif not (name := pairs.pop("reservationname")):
            raise HocketError("say which, as in ReservationName=tuesday")
        elif verb == "update":
            fields = _fields(client, pairs, _named(client, name))
            fields["keep_given_end"] = "start_s" in fields
            answers = [client.change_reservation(name, checked(ReservationChange, fields))]
        else:
            _read(pairs, {})
            answers = [client.unreserve(name)]
    for done in () if is_quiet else answers:
        print(f"scontrol: {done.message}", file=sys.stderr)


def _pairs(arguments: Sequence[str]) -> Pairs:
    """`TimeLimit+=5` becomes `TimeLimit=+5`, and `update job 12` gets its equals sign."""
    pairs = Pairs()
    for word in arguments:
        key, equals, value = word.partition("=")
        name = key.lower().rstrip("+-")
        if name != key.lower() and _SYNONYMS.get(name, name) not in _TAKE_A_SIGN:
            raise cannot_honour(f"{key}=", "give the whole value")
        if not equals and pairs in ({"reservationname": ""}, {"jobid": ""}):
            pairs = dict.fromkeys(pairs, word)
        elif pairs.get(_SYNONYMS.get(name, name)):
            raise cannot_honour(f"{key[: len(name)]} twice", "give it once")
        else:
            pairs[_SYNONYMS.get(name, name)] = key[len(name) :] + value
    return pairs


def _read(pairs: Pairs, readers: _Readers) -> dict[str, Any]:
    for key in sorted(pairs.keys() - readers.keys()):
        raise cannot_honour(f"{key}={pairs[key]}", f"it takes {', '.join(readers) or 'a name'}")
    return {readers[key][0]: readers[key][1](value) for key, value in pairs.items()}


def _update_jobs(client: Client, jobs: list[str], pairs: Pairs) -> list[Done]:
    readers: _Readers = {
        "timelimit": _span_reader(pairs.get("timelimit", ""), "time_limit_s"),
        "priority": ("priority", _whole),
        "jobname": ("name", str),
    }
    asked = checked(JobChange, _read(pairs, readers))
    if asked.priority == 0:  # which to Slurm is a hold
        raise cannot_honour("Priority=0", "use `scontrol hold`, or `hocket update --priority 0`")
    if asked.longer_by_s is not None and any(client.status(job).array for job in jobs):
        raise HocketError("as in Slurm, an array's TimeLimit takes no + or -; give the whole limit")

    def update(job: str) -> Done:
        return client.call(routes.UPDATE, asked, job=job)

    def needs_it(job: JobSummary) -> bool:
        if job.array:
            return not PENDING.isdisjoint(job.array)
        limit_s = job.time_limit_s if job.state in PENDING else None  # or it may be scaled
        has = (asked.priority, job.priority), (asked.name, job.name), (asked.time_limit_s, limit_s)
        return any(wanted not in (None, own) for wanted, own in has)

    answers = for_each(jobs, lambda job: change_all_of(client, job, update, needs_it))
    return [done for some in answers for done in some]


def _create(client: Client, name: str, pairs: Pairs) -> Done:
    flags = set(filter(None, pairs.pop("flags", "").upper().split(",")))
    is_maintenance = bool(flags & _MAINTENANCE)
    for flag in sorted(flags - _MAINTENANCE - _ALWAYS_SO - {"OVERLAP" * is_maintenance}):
        raise cannot_honour(f"Flags={flag}", "it has MAINT and IGNORE_JOBS")
    pool = pairs.pop("partitionname", None)
    fields = _fields(client, pairs, None)
    if not pairs.keys() & {"nodes", "nodecnt"}:
        raise HocketError("give Nodes or NodeCnt")
    if not name:
        taken = {each.name for each in client.calendar()}
        stem = [*fields.get("tenants", ()), *fields.get("users", ()), "maint"][0]
        name = next(it for number in count(1) if (it := f"{stem}_{number}") not in taken)
    fields |= {"name": name, "pool": pool, "maintenance": is_maintenance}
    done = client.reserve(checked(NewReservation, fields))
    print(f"Reservation created: {name}")
    return done


def _fields(client: Client, pairs: Pairs, old: ReservationView | None) -> dict[str, Any]:
    readers: _Readers = {
        "starttime": ("start_s", parse_next_date),
        "endtime": ("end_s", parse_next_date),
        "duration": _span_reader(pairs.get("duration", ""), "duration_s"),
        "nodes": ("servers", lambda it: _servers(client, it, must_list=bool(old))),
        "nodecnt": ("count", _whole),
        "accounts": ("tenants", str),
        "users": ("users", str),
        "comment": ("reason", str),
    }
    fields = _read(pairs, readers)
    if re.fullmatch(r"0[0:-]*", pairs.get("duration", "")):  # only a job's limit of 0 means none
        raise HocketError(f"Duration={pairs['duration']} is no time; for a year, say UNLIMITED")
    for key in pairs.keys() & {"nodes", "nodecnt", *(() if old else _TAKE_A_SIGN)}:
        if _sign(pairs[key]):
            raise cannot_honour(f"{key}={pairs[key]}", "give the whole value")
    kinds = {kind for kind in ("tenants", "users") if old and getattr(old, kind)}
    had_both = len(kinds) == 2
    for kind in fields.keys() & {"tenants", "users"}:
        kinds = kinds | {kind} if fields[kind] else kinds - {kind}
        fields |= _names(kind, fields.pop(kind))
    if len(kinds) == 2 and not had_both:
        why = "it would admit a job that matches either, and Slurm only one that matches both"
        raise cannot_honour("Users together with Accounts", why)
    return fields


def _named(client: Client, name: str) -> ReservationView:
    for each in client.calendar():
        if each.name == name:
            return each
    raise HocketError(f"there is no reservation {name}")


def _servers(client: Client, nodes: str, must_list: bool) -> str | None:
    """Slurm's commands know a server by its address."""
    if nodes.upper() == "ALL" and not must_list:
        return None
    servers = [each for each in client.servers() if each.state != "removed"]
    names = {each.address: each.name for each in servers} | {it.name: it.name for it in servers}
    hosts = [each.name for each in servers] if nodes.upper() == "ALL" else hosts_in(nodes)
    return hostlist.compress(names.get(host, host) for host in hosts)


def _sign(text: str) -> int:
    return text.startswith("+") - text.startswith("-")


def _span_reader(text: str, field: str) -> tuple[str, Callable[[str], float]]:
    """A difference is sent as such, since another change may come first."""
    if _sign(text):
        return "longer_by_s", lambda it: _sign(it) * (time_limit_s(it[1:]) or 0)
    return field, lambda it: time_limit_s(it) or UNLIMITED_S


def _names(kind: str, text: str) -> dict[str, list[str]]:
    """A name with no sign has that of the first."""
    names = [name for name in text.split(",") if name]
    if not _sign(text):
        if any(map(_sign, names)):
            raise cannot_honour(text, "give + or - to the first name too, or to none")
        return {kind: list(dict.fromkeys(names))}
    return {
        f"{verb}_{kind}": [it.lstrip("+-") for it in names if (_sign(it) or _sign(text)) == sign]
        for verb, sign in (("add", 1), ("remove", -1))
    }


def _whole(text: str) -> int:
    try:
        return int(text)
    except ValueError:
        raise HocketError(f"{text!r} is not a whole number") from None
