"""Making a new site folder."""

import json
import os
import random
import secrets
import shutil
import socket
from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress
from pathlib import Path

from msgspec import structs, to_builtins

from hocket.model.cluster import Cluster
from hocket.model.relays import RelayAddress
from hocket.site.authority import create_authorities, issue
from hocket.site.cluster_file import format_cluster, load_cluster
from hocket.site.config import SITE_FILES, ReplicaAddress, Site, load_site
from hocket.site.files import BadFile, write_secret
from hocket.site.identity import Identity
from hocket.site.stays import note_stays

PORTS_PER_REPLICA = len(structs.fields(ReplicaAddress)) - 1
LOCAL_PORTS = range(10_000, 29_000)  # below those of jobs, and PyTorch's own
CLAIMS_KEPT = 20

_claims: list[int] = []  # descriptors, oldest first


def create_site(
    folder: Path,
    cluster: Cluster,
    replicas: Sequence[ReplicaAddress],
    *,
    operators: Iterable[str] = ("admin",),
    users: Iterable[str] = (),
    store_endpoints: Sequence[str] = (),
    trust_disks: bool = False,
    relays: Sequence[RelayAddress] = (),
) -> Site:
    """Write the configuration, and credentials for every replica, server and person."""
    site = Site(
        folder.absolute(),
        tuple(replicas),
        tuple(store_endpoints),
        trust_disks,
        relays=tuple(relays),
    )
    if site.ca_file.exists():
        raise BadFile(f"{folder}: a site is here already")
    _refuse_to_overwrite(site, cluster)
    identities = [
        *map(Identity.replica, range(len(replicas))),
        *map(Identity.relay, range(len(relays))),
        *map(Identity.server, range(cluster.servers)),
        *(Identity("operator", name) for name in operators),
        *(Identity("user", name) for name in users),
    ]
    folder.mkdir(parents=True, exist_ok=True)
    site.site_file.write_text(format_site(site))
    try:
        load_site(folder)
    except BadFile:
        site.site_file.unlink()
        raise
    if not site.cluster_file.exists():
        site.cluster_file.write_text(format_cluster(cluster))
    if people := [each for each in identities if each.is_person]:
        site.person_file.write_text(f"{people[0].name}\n")
    create_authorities(site)
    write_secret(site.token_key_file, secrets.token_bytes(32))
    note_stays(site, range(len(replicas)))
    issue(site, identities)
    site.new_store_file.touch()
    return site


def _refuse_to_overwrite(site: Site, cluster: Cluster) -> None:
    """The cluster file may be there already, and so may settings that are only ever read."""
    kept = [site.fencing_file]
    with suppress(BadFile):
        kept += [site.cluster_file] * (load_cluster(site.cluster_file) == cluster)
    for path in (site.folder / name for name in SITE_FILES):
        if path not in kept and (path.exists() or path.is_symlink()):
            raise BadFile(f"{path}: a new site would overwrite this; move it, or use --site")


def export_site(
    site: Site, identity: Identity, folder: Path, new_names: Mapping[Path, str] = {}
) -> Site:
    """A site folder with all that one machine or person needs, and no other secret."""
    public, secret = [site.site_file, site.ca_file], [site.credentials_file(identity)]
    if identity.role in ("user", "operator"):
        public += filter(Path.exists, [site.browser_ca_file])
    if identity.role in ("server", "relay") and site.relays:
        public.append(site.callers_ca_file)
    if identity.role == "replica":
        public += [site.cluster_file, site.callers_ca_file, site.store_ca_file]
        public += filter(Path.exists, [site.revoked_file, site.stays_file])
        secret += [*site.key_files, site.store_credentials_file(identity.number)]
        secret += filter(Path.exists, [site.fencing_file])
    for file in secret:
        copy = folder / file.relative_to(site.folder)
        write_secret(copy.with_name(new_names.get(file, file.name)), file.read_bytes())
        if file in new_names:  # an earlier export's
            copy.unlink(missing_ok=True)
    for file in public:
        shutil.copyfile(file, folder / file.name)
    return load_site(folder)


def format_site(site: Site) -> str:
    lines = []
    if site.store_endpoints:
        lines += [f"store_endpoints = {json.dumps(site.store_endpoints)}", ""]
    if site.trust_disks:
        lines += ["trust_disks = true", ""]
    for name, addresses in ("replicas", site.replicas), ("relays", site.relays):
        for settings in to_builtins(addresses):
            lines += [f"[[{name}]]", *(f"{k} = {json.dumps(v)}" for k, v in settings.items()), ""]
    return "\n".join(lines)


def local_replicas(count: int, host: str = "127.0.0.1") -> list[ReplicaAddress]:
    """Replicas that share this machine, on ports that are free now."""
    width = count * PORTS_PER_REPLICA
    # Below the ports of outgoing connections, so that none takes a restarting replica's port.
    outgoing = int(Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split()[0])
    starts = LOCAL_PORTS[-LOCAL_PORTS.start % PORTS_PER_REPLICA :: width]
    firsts = [port for port in starts if port + width <= outgoing]
    for first in random.SystemRandom().choices(firsts or starts, k=100):
        ports = range(first, first + width)
        if all(map(_is_free, ports)) and all(map(_claim, ports[::PORTS_PER_REPLICA])):
            return [ReplicaAddress(host, *ports[replica::count]) for replica in range(count)]
    raise OSError("too few ports are free")


def local_relays(count: int, host: str = "127.0.0.1") -> list[RelayAddress]:
    """Likewise."""
    blocks = local_replicas(-(-count // PORTS_PER_REPLICA)) if count else []
    ports = sorted(port for block in blocks for port in structs.astuple(block)[1:])
    return [RelayAddress(host, port) for port in ports[:count]]


def _claim(port: int) -> bool:
    """Keeps other labs from a replica's ports, which it may take seconds to bind."""
    with socket.socket(socket.AF_UNIX) as claim:
        try:
            claim.bind(f"\0hocket-ports-{port}")
        except OSError:
            return False
        _claims.append(claim.detach())
    if len(_claims) > CLAIMS_KEPT:
        os.close(_claims.pop(0))
    return True


def _is_free(port: int) -> bool:
    with socket.socket() as probe:
        try:
            probe.bind(("", port))
        except OSError:
            return False
    return True
