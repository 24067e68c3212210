"""The commands that make a site folder and its credentials."""

import re
import socket
from pathlib import Path
from typing import Annotated, Literal

import click

from hocket.cli.options import SiteFolder, host_names
from hocket.cli.output import note
from hocket.cli.signatures import Argument, Option
from hocket.client import Client
from hocket.client.errors import Refused, Unavailable
from hocket.client.timeouts import CONNECT_WITHIN_S, WITHIN_S
from hocket.model import words
from hocket.model.errors import HocketError
from hocket.model.relays import RelayAddress
from hocket.site import authenticator
from hocket.site.cluster_file import load_cluster
from hocket.site.config import GUEST_FOLDER, ReplicaAddress, Site, find_site, site_folder
from hocket.site.identity import Identity, Role
from hocket.site.stays import note_stays
from hocket.site.unissued import read_unissued, write_unissued

FIRST_ISSUE_WAIT_S = 3.0  # for a scheduler, which a new site does not have yet
KEYS_WAIT_S = 10.0  # credentials must also be issued while the store is down
NEXT_STEPS = """\
Made {folder}, with credentials for {servers} servers and for operator {operator}.
Keep it safe: it can issue any credentials. Next (docs/deploying.md has each step):
  hocket issue replica 0-{last_replica} --out DIR   and copy each folder to its machine
  hocket issue server 0-{last_server} --out DIR   likewise
  hocket scheduler   on every replica's machine, and then on one of them:
  hocket store create
  hocket agent   on every server"""


def init(
    cluster: Annotated[Path, Option(help="The cluster file: racks, servers and links.")],
    replicas: Annotated[str, Option(help="The hosts of 3 or 5 replicas, such as 'head[1-3]'.")],
    operator: Annotated[str, Option(help="The first operator's login name.")] = "admin",
    store_endpoint: Annotated[
        list[str] | None, Option(help="The URL of a member of your own etcd. Give one for each.")
    ] = None,
    trust_disks: Annotated[
        bool,
        Option(
            "--trust-disks",
            help="Promise that no replica's disk is ever rolled back. Then a majority of them "
            "always goes on by itself.",
        ),
    ] = False,
    relays: Annotated[
        str, Option(help="The hosts of relays, for a site of over 30,000 servers: one to 8,000.")
    ] = "",
    site: SiteFolder = None,
) -> None:
    """Make a site folder for real machines: settings, an authority and everyone's credentials."""
    from hocket.site.create import create_site

    hosts = _plain_hosts(replicas)
    shape = load_cluster(cluster)
    if len(set(hosts)) < len(hosts):
        raise HocketError("each replica needs a host of its own; for one machine, try `hocket up`")
    made = create_site(
        site_folder(site),
        shape,
        [ReplicaAddress(host) for host in hosts],
        operators=[_identity("operator", operator).name],
        store_endpoints=store_endpoint or (),
        trust_disks=trust_disks,
        relays=[RelayAddress(host) for host in _plain_hosts(relays)] if relays else (),
    )
    made.new_store_file.unlink()  # copies of it could empty a store whose disks are only unmounted
    write_unissued(made, {shape.server_name(number): number for number in range(shape.servers)})
    last = {"last_replica": len(hosts) - 1, "last_server": shape.servers - 1}
    note(NEXT_STEPS.format(folder=made.folder, servers=shape.servers, operator=operator, **last))
    if made.relays:
        note(
            f"  hocket issue relay 0-{len(made.relays) - 1} --out DIR   and `hocket relay` on each"
        )


def issue(
    role: Role,
    names: Annotated[list[str], Argument(help="Login names, or machines' numbers, such as 0-99.")],
    out: Annotated[
        Path | None, Option(help="Make a site folder for each in here, with only what it needs.")
    ] = None,
    days: Annotated[int, Option(min=1, max=3650, help="How long they are valid.")] = 730,
    same_disk: Annotated[
        bool,
        Option(
            "--same-disk",
            help="Let these replicas keep their data under a changed address. You declare that "
            "the store has never run without their machines, as after a renaming or a typo.",
        ),
    ] = False,
    site: SiteFolder = None,
) -> None:
    """Make or renew credentials, on the machine where `hocket init` ran."""
    from hocket.site import authority
    from hocket.site.create import export_site

    found = find_site(site)
    if same_disk and role != "replica":
        raise HocketError("--same-disk is only for replicas")
    if role in ("user", "operator") and (found.folder / GUEST_FOLDER).exists():
        others = [name for name in names if name != found.person().name]
        if others:
            why = "without root, that person's jobs would run under your account"
            raise HocketError(f"a guest's site cannot have {others[0]}, since {why}")
    if role == "server":
        names = _present_numbers(found, names, or_by_the_file=True)
    identities = _identities(found, role, names)
    new_names = _harmless_names(found) if role == "replica" and out else {}
    authority.issue(found, identities, days)
    if role == "server":
        issued, left = {identity.number for identity in identities}, read_unissued(found).items()
        write_unissued(found, {name: number for name, number in left if number not in issued})
    if same_disk:
        note_stays(found, [identity.number for identity in identities])
    for identity in identities:
        if out:
            click.echo(export_site(found, identity, out / str(identity), new_names).folder)
        else:
            click.echo(found.credentials_file(identity))


def _harmless_names(site: Site) -> dict[Path, str]:
    """For this folder's keys, so that no copy of them overwrites one that only replicas have."""
    from hocket.scheduler.core.state.sealing import Keys

    names = {file: Keys([file.read_bytes()]).names[0] for file in site.key_files}
    if (in_use := _keys_in_use(site)) is None:
        note("So no tokens.key is exported. Give any new replica the others' credentials/*.key.")
    elif lacking := [name for name in in_use if name not in names.values()]:
        note(
            f"The replicas have the key {words.listing(lacking)}, which {site.credentials_folder} "
            "lacks. Copy their credentials/*.key there, and to any new replica."
        )
        if in_use[0] not in lacking:
            del names[site.token_key_file]
    else:
        return {}
    return {file: f"former-{name}.key" for file, name in names.items() if name not in file.name}


def _keys_in_use(site: Site) -> list[str] | None:
    """None if the caller's credentials are lacking or void. Empty if no replica serves."""
    if not any(map(_is_listening, site.replicas)):
        return []
    try:
        with Client.for_site(site.folder, within_s=KEYS_WAIT_S) as client:
            return client.cluster().keys
    except HocketError as error:
        note(f"The replicas could not be asked for the names of their keys: {error}.")
        return [] if isinstance(error, Unavailable) else None


def revoke(
    role: Literal["user", "operator", "server", "relay"], names: list[str], site: SiteFolder = None
) -> None:
    """Void all the credentials and tokens that someone has now. New ones can be issued after."""
    from hocket.site.authority import latest_ms

    found = find_site(site)
    if not found.authority_folder.exists():
        raise HocketError(
            "credentials are revoked where `hocket init` ran, which has the whole list"
        )
    if role == "server":
        names = _present_numbers(found, names)
    identities = _identities(found, role, names)
    for identity in identities:
        if not found.credentials_file(identity).exists():
            raise HocketError(
                f"nothing was revoked, because {found.credentials_folder} shows no {role} "
                f"{identity.name}; if those credentials were only moved, issue new ones and revoke "
                "again, which voids both"
            )
    authenticator.revoke(found, identities, {it: latest_ms(found, it) for it in identities})
    note(f"Revoked {words.listing([str(each) for each in identities], most=20)}.")
    for identity in identities:
        other = identity.is_person and _identity(
            "operator" if role == "user" else "user", identity.name
        )
        if other and found.credentials_file(other).exists():
            note(
                f"{identity.name} was also issued credentials as {other.role}. They are untouched."
            )
    note(f"Now copy {found.revoked_file} into each replica's site folder. They need no restart.")
    if identities[0].is_person:
        note(
            "Waiting jobs that these credentials submitted are then held, until an operator "
            "releases or cancels them. Running ones go on, but are held instead of starting "
            f"again. To end them all: `hocket cancel --user {identities[0].name}`."
        )


def _identities(site: Site, role: Role, names: list[str]) -> list[Identity]:
    if role in ("server", "replica", "relay"):
        names = [number for name in names for number in _numbers(site, role, name)]
    return [_identity(role, name) for name in names]


def _present_numbers(site: Site, names: list[str], or_by_the_file: bool = False) -> list[str]:
    """Only the scheduler knows which server has a name now, since names are used again."""
    numbers = list(filter(_is_numbers, names))
    if hosts := host_names(*(name for name in names if not _is_numbers(name))):
        try:
            within_s = FIRST_ISSUE_WAIT_S if or_by_the_file else WITHIN_S
            with Client.for_site(site.folder, within_s=within_s) as client:
                number_of = {server.name: server.server for server in client.servers()}
            write_unissued(site, {})
            numbers += [str(number_of[host]) for host in hosts]
        except KeyError as error:
            raise HocketError(f"there is no server {error}; give a removed one's number") from None
        except HocketError as error:
            has_answered = isinstance(error, Refused) and not isinstance(error, Unavailable)
            if has_answered or not or_by_the_file or any(map(_is_listening, site.replicas)):
                raise HocketError(f"give servers' numbers, since {error}") from None
            numbers += _first_numbers(site, hosts)
            note(f"No scheduler answers, so servers are numbered as in {site.cluster_file}.")
    return numbers


def _first_numbers(site: Site, hosts: list[str]) -> list[str]:
    numbers, unissued = _numbers_in_files(site, "server", hosts), read_unissued(site)
    for host, number in zip(hosts, numbers, strict=True):
        if unissued.get(host) != number:
            raise HocketError(
                f"give servers' numbers, since no scheduler answers; {site.cluster_file} has "
                f"{host} as {number}, which may be out of date if the site has ever run"
            )
    return list(map(str, numbers))


def _is_listening(replica: ReplicaAddress) -> bool:
    try:
        socket.create_connection((replica.host, replica.api_port), CONNECT_WITHIN_S).close()
    except OSError:
        return False
    return True


def _plain_hosts(listed: str) -> list[str]:
    """A list also takes servers' names, which may have what no host's has."""
    for host in (hosts := host_names(listed)):
        if not re.fullmatch(r"[\w.-]{1,63}", host):
            raise HocketError(f"{host!r} is not a host name")
    return hosts


def _is_numbers(name: str) -> bool:
    return name.replace("-", "").replace(",", "").isdecimal()


def _numbers(site: Site, role: Role, name: str) -> list[str]:
    if _is_numbers(name):
        numbers = [int(number) for number in host_names(f"[{name}]")]
    else:
        numbers = _numbers_in_files(site, role, host_names(name))
    if role != "server" and max(numbers) >= len(_hosts(site, role)):
        raise HocketError(f"{site.site_file} lists no {role} {max(numbers)}")
    return [str(number) for number in numbers]


def _hosts(site: Site, role: Role) -> list[str]:
    return [each.host for each in (site.relays if role == "relay" else site.replicas)]


def _numbers_in_files(site: Site, role: Role, hosts: list[str]) -> list[int]:
    known = _hosts(site, role)
    if role == "server":
        cluster = load_cluster(site.cluster_file)
        known = [cluster.server_name(server) for server in range(cluster.servers)]
    number_of = {host: number for number, host in enumerate(known)}
    try:
        return [number_of[host] for host in hosts]
    except KeyError as error:
        raise HocketError(f"the site's files name no {role} {error}; give a number") from None


def _identity(role: Role, name: str) -> Identity:
    try:
        return Identity(role, name)
    except ValueError as error:
        raise HocketError(str(error)) from None
