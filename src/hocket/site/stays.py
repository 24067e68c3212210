"""Tells a replica's machine that has come back to the site from one that never left.

Their disks look alike, and the store that went on elsewhere cannot be asked. Only the folder that
issues credentials has seen every list of replicas. So it names each address's *stay* in that list,
and an address that joins, or joins again, gets a new name. A member's data is used only
under the name that it ran with. A stay with no name takes any data.
"""

import secrets
from collections.abc import Collection

from hocket.site.config import Site
from hocket.site.files import read_toml


def read_stays(site: Site) -> dict[str, str]:
    """By the address of each replica's member."""
    return read_toml(site.stays_file, dict[str, str]) if site.stays_file.exists() else {}


def note_stays(site: Site, with_same_disk: Collection[int]) -> None:
    """The replicas `with_same_disk` never left, whatever addresses they were listed under."""
    known, urls = read_stays(site), [replica.store_peer_url for replica in site.replicas]
    stays = {url: known.get(url, secrets.token_hex(8)) for url in urls}
    stays |= {urls[number]: "" for number in with_same_disk}
    if stays != known:
        site.stays_file.write_text("".join(f'"{url}" = "{stays[url]}"\n' for url in stays))
