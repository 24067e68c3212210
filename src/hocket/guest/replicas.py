"""Readying the site folder for a term: a new site, or the same replicas on other nodes."""

import getpass
import re
import shutil
from collections.abc import Sequence

from msgspec.structs import replace

from hocket.guest.allocation import MOST_REPLICAS, Node
from hocket.guest.records import Records, replace_file
from hocket.model.cluster import Cluster
from hocket.model.pool import Pool
from hocket.site.authority import issue
from hocket.site.config import SITE_FILES, ReplicaAddress, Site, load_site
from hocket.site.create import create_site, format_site
from hocket.site.identity import Identity
from hocket.site.stays import note_stays

STEWARD = Identity("operator", "hocket-up")
SERVER_GBPS, OVERSUBSCRIPTION = 400.0, 2.0  # both are assumed; `hocket link` can correct them


def make_site(records: Records, nodes: Sequence[Node], pool: Pool) -> list[str]:
    """Returns each replica's node. What an earlier try left has served nobody, and is deleted."""
    folder = records.site_folder
    for name in (*SITE_FILES, "guest/replicas", "guest/servers", "guest/pools"):
        if (path := folder / name).is_dir():
            shutil.rmtree(path)
        path.unlink(missing_ok=True)
    switches = [node.switch for node in nodes]
    link_gbps = SERVER_GBPS * max(1, max(map(switches.count, switches)) / OVERSUBSCRIPTION)
    cluster = Cluster((0,), (link_gbps,) * 2, 1, hash_known=False, server_names=(nodes[0].name,))
    hosts = _hosts(nodes, MOST_REPLICAS if len(nodes) >= MOST_REPLICAS else 1)
    site = create_site(folder, cluster.with_pools([pool], (0,)), _addresses(hosts), operators=())
    site.person_file.write_text(f"{_owner().name}\n")
    issue(site, [STEWARD])
    return [node.name for node in hosts]


def admit_owner(records: Records) -> None:
    """Only now can a job be submitted, so a site that is made anew has lost none."""
    records.note_made()
    site = load_site(records.site_folder)
    if not site.credentials_file(owner := _owner()).exists():
        issue(site, [owner])


def move_replicas(records: Records, nodes: Sequence[Node]) -> list[str]:
    """Returns each replica's node. They keep their disks, and site.toml its other settings."""
    site = load_site(records.site_folder)
    hosts = _hosts(nodes, len(site.replicas))
    site = replace(site, replicas=_addresses(hosts))
    others = re.sub(r"(?m)^\[\[replicas\]\].*\n(?:(?!\[).*\n?)*", "", site.site_file.read_text())
    text = others + format_site(Site(site.folder, site.replicas))
    replace_file(site.site_file, text.encode())
    issue(site, [STEWARD, *map(Identity.replica, range(len(hosts)))])
    note_stays(site, range(len(hosts)))
    return [node.name for node in hosts]


def _hosts(nodes: Sequence[Node], replicas: int) -> list[Node]:
    return [nodes[replica % len(nodes)] for replica in range(replicas)]


def _addresses(hosts: Sequence[Node]) -> tuple[ReplicaAddress, ...]:
    return tuple(node.replicas[replica] for replica, node in enumerate(hosts))


def _owner() -> Identity:
    name = re.sub(r"[^\w.-]", "_", getpass.getuser(), flags=re.ASCII)
    return Identity("operator", name[:32])
