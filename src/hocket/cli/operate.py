"""The commands that change a running cluster. All but a job's own timing need an operator."""

import sys
from collections.abc import Iterable
from pathlib import Path
from typing import Annotated, Literal

import click

from hocket.cli.options import SiteFolder, duration_s, host_names, link_name
from hocket.cli.output import AsJson, tell_of
from hocket.cli.signatures import Argument, Group, Option
from hocket.client import Client, Unavailable
from hocket.client.errors import OutcomeUnknown, Refused
from hocket.client.several import for_each
from hocket.model import api, routes, words
from hocket.model.errors import HocketError
from hocket.model.flow_settings import MOST_FLOWS
from hocket.model.routes import Route, Takes

Servers = Annotated[list[str], Argument(metavar="SERVER", help="Names, numbers, or gpu[01-04].")]
Reason = Annotated[str, Option("--reason", "-r", help="Shown by `hocket servers`.")]
Link = Annotated[str, Argument(help="Such as rack3:spine0, or pod1:core4.")]
OneWay = Annotated[bool, Option("--one-way", help="Leave the other direction as it is.")]

server = Group(help="Add, remove or reclaim a server, with no restart.")
link = Group(help="Mark a link as down, degraded or up, so that jobs are planned around it.")


def drain(
    servers: Servers,
    reason: Reason = "",
    # With this, stoppable jobs leave a drained server at once, and not when they end. The time
    # saved was not measured. It is off because a stop costs about three minutes of a job's servers.
    # Turn it on if the server is needed soon, as before a reboot. See journal/when-a-stop-pays.md.
    move: Annotated[
        bool, Option("--move", help="Have stoppable jobs and borrowers run again elsewhere.")
    ] = False,
    site: SiteFolder = None,
    as_json: AsJson = False,
) -> None:
    """Place no more jobs on servers. The jobs there run on to their end, unless they are moved."""
    _change(site, as_json, routes.DRAIN, api.Reason(reason), server=host_names(*servers))
    if move:
        try:
            _change(site, as_json, routes.MOVE_JOBS, api.Input(), server=host_names(*servers))
        except Refused as refusal:
            raise OutcomeUnknown(f"the drain is done, but not the move: {refusal}") from None


def undrain(servers: Servers, site: SiteFolder = None, as_json: AsJson = False) -> None:
    """Place jobs on servers again, also on those that were set aside for failing jobs."""
    _change(site, as_json, routes.UNDRAIN, api.Input(), server=host_names(*servers))


def fence(
    servers: Annotated[
        list[str] | None, Argument(metavar="[SERVER]...", help="Names, numbers, or gpu[01-04].")
    ] = None,
    rack: Annotated[int | None, Option(min=0, help="All the servers of this rack.")] = None,
    reason: Reason = "",
    yes: Annotated[bool, Option("--yes", "-y", help="Do not ask first.")] = False,
    site: SiteFolder = None,
    as_json: AsJson = False,
) -> None:
    """Declare that servers are switched off, which ends their jobs and frees their slots.

    Only a site's power command can check this. If a fenced server still runs, a job that is
    restarted runs twice. If one of them is seen to be on, none is fenced.
    """
    names, racks = host_names(*servers or ()), [] if rack is None else [f"rack {rack}"]
    if not (names or racks):
        raise HocketError("name some servers, or give --rack")
    if len(names) > api.MOST_FENCED:
        raise HocketError(f"name at most {api.MOST_FENCED:,} servers at a time, or give --rack")
    if sys.stdin.isatty() and not yes:
        what = words.listing([*racks, *(servers or ())])
        click.confirm(f"Are you sure that no power is on in {what}?", abort=True)
    with Client.for_site(site) as client:
        tell_of(_fence_patiently(client, api.Fences(reason, tuple(names), rack)), as_json)


def _fence_patiently(client: Client, fences: api.Fences) -> api.Done:
    """Waits for as long as the power command runs, since no replica keeps its answer for long."""
    from hocket.site.power import UNANSWERED

    while True:
        try:
            return client.call(routes.FENCE_ALL, fences)
        except Unavailable as error:
            if UNANSWERED not in str(error):
                raise
            click.echo("Waiting for the power command.", err=True)


@server.subcommand("add")
def add_server(
    name: str,
    rack: Annotated[int, Option(help="The number after the last rack's makes a new rack.")],
    link_gbps: Annotated[
        float | None, Option(help="Of a new rack's links. By default as the last rack's.")
    ] = None,
    pool: Annotated[str | None, Option(help="Which it joins. By default the default pool.")] = None,
    pod: Annotated[
        int | None, Option(help="Of a new rack. The number after the last pod's makes a new pod.")
    ] = None,
    site: SiteFolder = None,
    as_json: AsJson = False,
) -> None:
    """Add a server. It takes jobs once its agent has registered."""
    new = api.NewServer(name, rack, link_gbps, pool, pod)
    with Client.for_site(site) as client:
        tell_of(client.call(routes.ADD_SERVER, new), as_json)


@server.subcommand("remove")
def remove_server(servers: Servers, site: SiteFolder = None, as_json: AsJson = False) -> None:
    """Remove servers for good. Drain them first."""
    _change(site, as_json, routes.REMOVE_SERVER, api.Input(), server=host_names(*servers))


@server.subcommand("reclaim")
def reclaim_server(
    servers: Servers,
    dead_replica: Annotated[int, Option(help="The replica that `hocket servers` names.")],
    yes: Annotated[bool, Option("--yes", "-y", help="Do not ask first.")] = False,
    site: SiteFolder = None,
    as_json: AsJson = False,
) -> None:
    """Declare that a replica died as it switched servers off, so that they take jobs again.

    If it is only cut off, or its machine is suspended, it may yet switch one off under a new job.
    """
    if sys.stdin.isatty() and not yes:
        click.confirm(f"Are you sure that replica {dead_replica}'s process is gone?", abort=True)
    _change(site, as_json, routes.RECLAIM, api.Reclaim(dead_replica), server=host_names(*servers))


@link.subcommand("down")
def link_down(
    link: Link, one_way: OneWay = False, site: SiteFolder = None, as_json: AsJson = False
) -> None:
    """Say that a link carries nothing."""
    _change(site, as_json, routes.SET_LINK, api.LinkCapacity(0), link=_directions(link, one_way))


@link.subcommand("degraded")
def link_degraded(
    link: Link,
    gbps: Annotated[float, Option(help="What it still carries.")],
    one_way: OneWay = False,
    site: SiteFolder = None,
    as_json: AsJson = False,
) -> None:
    """Say that a link carries less than it was built to."""
    _change(site, as_json, routes.SET_LINK, api.LinkCapacity(gbps), link=_directions(link, one_way))


@link.subcommand("up")
def link_up(
    link: Link, one_way: OneWay = False, site: SiteFolder = None, as_json: AsJson = False
) -> None:
    """Say that a link is as it was built."""
    _change(site, as_json, routes.SET_LINK, api.LinkCapacity(None), link=_directions(link, one_way))


def timing(
    switch: Annotated[Literal["on", "off"], Argument(metavar="on|off")],
    job: Annotated[str | None, Argument(help="Without a job, the whole cluster.")] = None,
    site: SiteFolder = None,
    as_json: AsJson = False,
) -> None:
    """Switch the taking of turns on or off, for one job or for the cluster."""
    with Client.for_site(site) as client:
        tell_of(client.set_timing(switch == "on", job), as_json)


def stops(
    switch: Annotated[Literal["on", "off"], Argument(metavar="on|off")],
    min_run: Annotated[
        float | None,
        Option(parser=duration_s, metavar="DURATION", help="Spare younger jobs. At first 30m."),
    ] = None,
    early: Annotated[
        bool | None,
        Option(help="Let a first attempt move after 2m. --min-run without this forbids it."),
    ] = None,
    max_save_limit: Annotated[
        float | None,
        Option(parser=duration_s, metavar="DURATION", help="Refuse jobs that ask for more."),
    ] = None,
    max_grace: Annotated[
        float | None, Option(parser=duration_s, metavar="DURATION", help="Likewise for --grace.")
    ] = None,
    site: SiteFolder = None,
    as_json: AsJson = False,
) -> None:
    """Let the planner move jobs that were submitted as stoppable, or forbid it."""
    with Client.for_site(site) as client:
        settings = api.StopSettings(switch == "on", min_run, max_save_limit, max_grace, early)
        tell_of(client.call(routes.STOPS, settings), as_json)


def max_delay(
    delay: Annotated[float, Argument(parser=duration_s, metavar="DURATION", help="At first 12h.")],
    site: SiteFolder = None,
    as_json: AsJson = False,
) -> None:
    """Bound how long packing may delay the first job in the queue. 0s is plain backfill."""
    with Client.for_site(site) as client:
        tell_of(client.call(routes.MAX_DELAY, api.MaxDelay(delay)), as_json)


def max_flows(
    flows: Annotated[int, Argument(min=1, max=MOST_FLOWS, help="Between two servers of a job.")],
    site: SiteFolder = None,
    as_json: AsJson = False,
) -> None:
    """Bound the flows over which the planner spreads a job. At flows_per_pair it adds none."""
    with Client.for_site(site) as client:
        tell_of(client.call(routes.MAX_FLOWS, api.MaxFlows(flows)), as_json)


def trust_keys(site: SiteFolder = None, as_json: AsJson = False) -> None:
    """After a restore, stop holding new jobs whose keys may have made a job that it forgot."""
    with Client.for_site(site) as client:
        tell_of(client.call(routes.TRUST_KEYS, api.Input()), as_json)


def give_up_history(site: SiteFolder = None, as_json: AsJson = False) -> None:
    """Go on without records of the history that no replica has. A backup can bring them back.

    First try `hocket store restore-history` with your latest backup.
    """
    with Client.for_site(site) as client:
        tell_of(client.call(routes.GIVE_UP_HISTORY, api.Input()), as_json)


def trust_machines(site: SiteFolder = None, as_json: AsJson = False) -> None:
    """After a restore, declare that no machine which was replaced since the backup has reported.

    If one has, switch it off and wait for its successor, whose jobs could otherwise run twice.
    """
    with Client.for_site(site) as client:
        tell_of(client.call(routes.TRUST_MACHINES, api.Input()), as_json)


def quota(
    tenant: str,
    accelerators: Annotated[str, Argument(help="The most that it may hold at once, or none.")],
    site: SiteFolder = None,
    as_json: AsJson = False,
) -> None:
    """Limit the accelerators that a tenant's jobs hold. Running jobs are left alone."""
    _change(site, as_json, routes.SET_QUOTA, _limit(accelerators), tenant=[tenant])


def borrow_limit(
    tenant: str,
    accelerators: Annotated[str, Argument(help="The most that it may borrow at once, or none.")],
    site: SiteFolder = None,
    as_json: AsJson = False,
) -> None:
    """Limit the accelerators that a tenant's jobs borrow. Running jobs are left alone."""
    _change(site, as_json, routes.SET_BORROW_LIMIT, _limit(accelerators), tenant=[tenant])


def _limit(accelerators: str) -> api.Quota:
    if not (accelerators.isdecimal() or accelerators == "none"):
        raise click.BadParameter(f"{accelerators!r} is neither a number of accelerators nor none")
    return api.Quota(None if accelerators == "none" else int(accelerators))


def borrow_qos(
    names: Annotated[list[str], Argument(help="All of them, such as scavenger. Or none.")],
    site: SiteFolder = None,
    as_json: AsJson = False,
) -> None:
    """Name the QOS with which `sbatch --qos` makes a job borrow. Earlier jobs do not change."""
    listed = () if names == ["none"] else tuple(",".join(names).split(","))
    with Client.for_site(site) as client:
        tell_of(client.call(routes.SET_BORROW_QOS, api.BorrowQos(listed)), as_json)


def fair_share(
    switch: Annotated[Literal["on", "off"], Argument(metavar="on|off")],
    half_life: Annotated[
        float | None, Option(parser=duration_s, metavar="DURATION", help="Of usage. At first 7d.")
    ] = None,
    max_wait: Annotated[
        float | None,
        Option(
            parser=duration_s,
            metavar="DURATION",
            help="For how long a user's next job may be passed over. At first 3d.",
        ),
    ] = None,
    site: SiteFolder = None,
    as_json: AsJson = False,
) -> None:
    """Let the tenants and users who have used least go first, or go by age alone."""
    with Client.for_site(site) as client:
        tell_of(client.set_fair_share(switch == "on", half_life, max_wait), as_json)


def set_shares(
    tenant: str,
    shares: Annotated[str, Argument(help="A number, or none. Any other tenant has 1.")],
    site: SiteFolder = None,
    as_json: AsJson = False,
) -> None:
    """Give a tenant its shares. Under fair share, busy tenants get time in proportion to them."""
    if not (shares.isdecimal() or shares == "none"):
        raise click.BadParameter(f"{shares!r} is neither a number of shares nor none")
    with Client.for_site(site) as client:
        tell_of(client.set_shares(tenant, None if shares == "none" else int(shares)), as_json)


def priority_limit(
    tenant: str,
    priority: Annotated[int, Argument(help="The highest that its users may ask for. At first 0.")],
    site: SiteFolder = None,
    as_json: AsJson = False,
) -> None:
    """Let a tenant's users raise their jobs' priority. Jobs already submitted keep theirs."""
    _change(site, as_json, routes.SET_PRIORITY_LIMIT, api.PriorityLimit(priority), tenant=[tenant])


def members(
    tenant: str,
    users: Annotated[list[str] | None, Argument(help="All of them. With none, it is open.")] = None,
    site: SiteFolder = None,
    as_json: AsJson = False,
) -> None:
    """Name a tenant's users. They submit only under their tenants, and nobody else under this."""
    _change(site, as_json, routes.SET_MEMBERS, api.Members(tuple(users or ())), tenant=[tenant])


def handover(
    replica: Annotated[str | None, Argument(help="By default any other that is up.")] = None,
    site: SiteFolder = None,
    as_json: AsJson = False,
) -> None:
    """Have another replica lead, as before the leader is restarted."""
    with Client.for_site(site) as client:
        tell_of(client.call(routes.HANDOVER, api.Handover(replica)), as_json)


def _directions(link: str, one_way: bool) -> list[str]:
    source, _, destination = (name := link_name(link)).partition(">")
    if not destination:
        raise click.BadParameter(f"{link!r} is not a link such as rack3:spine0")
    return [name] if one_way else [name, f"{destination}>{source}"]


def _change(
    site: Path | None,
    as_json: bool,
    route: Route[Takes, api.Done],
    given: Takes,
    **targets: Iterable[str],
) -> None:
    """Make the same change to each target in turn, and stop at the first that fails."""
    [(kind, names)] = targets.items()
    with Client.for_site(site) as client:

        def change(name: str) -> api.Done:
            return client.call(route, given, **{kind: name})

        for done in for_each(list(names), change, kind, goes_on=False):
            tell_of(done, as_json)
