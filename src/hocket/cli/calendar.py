"""The commands that show and change the calendar."""

import time
from typing import Annotated, Any

from hocket.cli.options import SiteFolder, duration_s
from hocket.cli.output import AsJson, note, print_json, print_table, say, tell_of
from hocket.cli.signatures import Argument, Group, Option
from hocket.client import Client
from hocket.model import words
from hocket.model.calendar_api import NewReservation, ReservationChange, ReservationView, checked
from hocket.model.dates import parse_next_date

reservation = Group(help="Set servers aside for maintenance, or for some tenants.")

Name = Annotated[str, Argument(help="What its jobs give as --reservation.")]
Start = Annotated[str | None, Option(metavar="DATE", help="Such as 2027-03-02T08:00 or now+2h.")]
End = Annotated[str | None, Option(metavar="DATE", help="Give this or --duration.")]
Duration = Annotated[
    float | None, Option("--duration", parser=duration_s, metavar="DURATION", help="Such as 8h.")
]
Servers = Annotated[str | None, Option(help="Such as gpu[01-16].")]
Count = Annotated[
    int | None, Option(help="Let Hocket choose so many servers, and replace any that break.")
]
Tenants = Annotated[list[str] | None, Option("--tenant", help="Whose jobs may run in it.")]
Users = Annotated[list[str] | None, Option("--user", help="Likewise. Both may be repeated.")]
Reason = Annotated[str | None, Option(help="For all to read.")]


def calendar(site: SiteFolder = None, as_json: AsJson = False) -> None:
    """List the maintenance and the reservations that have not ended."""
    with Client.for_site(site) as client:
        found = client.calendar()
    if as_json:
        print_json(found)
        return
    if not found:
        say("The calendar is empty.")
        return
    header = ["name", "state", "start", "end", "for", "servers", "which", "reason"]
    print_table(header, map(_row, found))
    for each in (each for each in found if each.in_the_way):
        jobs = f"{words.count(each.jobs_in_the_way, 'job')} may run into {each.name}"
        note(f"{jobs}, and will not be stopped: {' '.join(each.in_the_way)}")


def _row(entry: ReservationView) -> list[object]:
    dates = (time.strftime("%F %H:%M %Z", time.localtime(s)) for s in (entry.start_s, entry.end_s))
    return [
        entry.name,
        "active" if entry.active else "planned",
        *dates,
        ",".join(("maintenance",) * entry.maintenance + entry.tenants + entry.users),
        sum(entry.sizes.values()),
        f"all of {words.listing(list(entry.sizes))}" if entry.has_whole_pools else entry.servers,
        entry.reason,
    ]


@reservation.subcommand()
def add(
    name: Name,
    start: Start = None,
    end: End = None,
    duration_s: Duration = None,
    maintenance: Annotated[
        bool, Option("--maintenance", help="It needs no tenant, and overrides other reservations.")
    ] = False,
    tenants: Tenants = None,
    users: Users = None,
    servers: Servers = None,
    pool: Annotated[str | None, Option(help="Only servers of this pool.")] = None,
    pod: Annotated[int | None, Option(help="Only servers of this pod.")] = None,
    count: Count = None,
    reason: Reason = None,
    site: SiteFolder = None,
    as_json: AsJson = False,
) -> None:
    """Reserve servers: by default all of them, from now.

    Other jobs start there only if they can be gone in time. Running jobs that can save are asked
    to. No other is stopped, and the answer names those that are in the way.
    """
    new = checked(NewReservation, _fields(locals()))
    with Client.for_site(site) as client:
        done = client.reserve(new)
    tell_of(done, as_json)


@reservation.subcommand()
def change(
    name: Name,
    start: Start = None,
    end: End = None,
    duration_s: Duration = None,
    tenants: Tenants = None,
    users: Users = None,
    servers: Servers = None,
    count: Count = None,
    reason: Reason = None,
    site: SiteFolder = None,
    as_json: AsJson = False,
) -> None:
    """Change a reservation. A new start alone moves its end as far."""
    asked = checked(ReservationChange, _fields(locals() | {"name": None}))
    with Client.for_site(site) as client:
        done = client.change_reservation(name, asked)
    tell_of(done, as_json)


@reservation.subcommand()
def remove(name: Name, site: SiteFolder = None, as_json: AsJson = False) -> None:
    """Call a reservation off, or end it early. Its jobs run on, or join the common queue."""
    with Client.for_site(site) as client:
        done = client.unreserve(name)
    tell_of(done, as_json)


def _fields(options: dict[str, Any]) -> dict[str, Any]:
    given = {field: it for field, it in options.items() if it is not None}
    given |= {
        f"{field}_s": parse_next_date(given[field]) for field in given.keys() & {"start", "end"}
    }
    given |= {it: ",".join(given[it]).split(",") for it in given.keys() & {"tenants", "users"}}
    return {field: it for field, it in given.items() if field in NewReservation.__struct_fields__}
