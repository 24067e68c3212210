"""`scontrol create`, `update` and `delete`, for reservations and jobs."""

import sys
from collections.abc import Callable, Mapping, Sequence
from itertools import count
from typing import Any

from hocket.client import Client
from hocket.client.several import for_each
from hocket.model import hostlist
from hocket.model.api import Done
from hocket.model.calendar_api import NewReservation, ReservationChange, ReservationView, checked
from hocket.model.dates import parse_next_date
from hocket.model.errors import HocketError
from hocket.slurm.binding import hosts_in
from hocket.slurm.options import cannot_honour, time_limit_s
from hocket.slurm.selection import job_ids

UNLIMITED_S = 365 * 86_400  # as in Slurm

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
_MAINTENANCE = {"MAINT", "MAINTENANCE"}
_ALWAYS_SO = {"IGNORE_JOBS", "REPLACE_DOWN", "NO_HOLD_JOBS_AFTER", "SPEC_NODES", "PART_NODES"}

Pairs = dict[str, str]
_Readers = Mapping[str, tuple[str, Callable[[str], Any]]]  # by key: a field, and how it is read


def change(verb: str, arguments: Sequence[str]) -> None:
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
            answers = [client.change_reservation(name, checked(ReservationChange, fields))]
        else:
            _read(pairs, {})
            answers = [client.unreserve(name)]
    for done in answers:
        print(f"scontrol: {done.message}", file=sys.stderr)


def _pairs(arguments: Sequence[str]) -> Pairs:
    """`TimeLimit+=5` becomes `TimeLimit=+5`, and `delete reservation a` gets its equals sign."""
    pairs = Pairs()
    for word in arguments:
        key, equals, value = word.partition("=")
        name = key.lower().rstrip("+-")
        if not equals and pairs == {"reservationname": ""}:
            pairs["reservationname"] = word
        else:
            pairs[_SYNONYMS.get(name, name)] = key[len(name) :] + value
    return pairs


def _read(pairs: Pairs, readers: _Readers) -> dict[str, Any]:
    for key in sorted(pairs.keys() - readers.keys()):
        raise cannot_honour(f"{key}={pairs[key]}", f"it takes {', '.join(readers) or 'a name'}")
    return {readers[key][0]: readers[key][1](value) for key, value in pairs.items()}


def _update_jobs(client: Client, jobs: list[str], pairs: Pairs) -> list[Done]:
    def update(job: str) -> Done:
        def limit_s(text: str) -> float:
            return _span_s(text, client.status(job).spec.time_limit_s if _sign(text) else None)

        readers: _Readers = {
            "timelimit": ("time_limit_s", limit_s),
            "priority": ("priority", _whole),
            "jobname": ("name", str),
        }
        return client.update(job, **_read(pairs, readers))

    return list(for_each(jobs, update))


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
    old_s = old.end_s - old.start_s if old else None
    readers: _Readers = {
        "starttime": ("start_s", parse_next_date),
        "endtime": ("end_s", parse_next_date),
        "duration": ("duration_s", lambda it: _span_s(it, old_s)),
        "nodes": ("servers", lambda it: _servers(client, it, must_list=bool(old))),
        "nodecnt": ("count", _whole),
        "accounts": ("tenants", lambda it: _names(it, old.tenants if old else ())),
        "users": ("users", lambda it: _names(it, old.users if old else ())),
        "comment": ("reason", str),
    }
    return _read(pairs, readers)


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


def _span_s(text: str, old_s: float | None) -> float:
    if not _sign(text):
        return time_limit_s(text) or UNLIMITED_S
    if old_s is None:
        raise HocketError(f"there is no time yet to change by {text}")
    return old_s + _sign(text) * (time_limit_s(text[1:]) or 0)


def _names(text: str, old: tuple[str, ...]) -> list[str]:
    names = [name.lstrip("+-") for name in text.split(",") if name]
    if _sign(text) >= 0:
        return list(dict.fromkeys([*old * _sign(text), *names]))
    if not set(names) <= set(old):
        raise cannot_honour(text, "a reservation names those whom it is for")
    return [name for name in old if name not in names]


def _whole(text: str) -> int:
    try:
        return int(text)
    except ValueError:
        raise HocketError(f"{text!r} is not a whole number") from None
