"""The servers for which `hocket issue` has not run since `hocket init`, by name.

A new site has no scheduler to say which number a name has, so these keep the numbers that `init`
gave them. Any other name needs a scheduler, since it may have been removed and added again.
"""

import json
from collections.abc import Mapping

from hocket.site.config import Site
from hocket.site.files import read_toml


def read_unissued(site: Site) -> dict[str, int]:
    return read_toml(site.unissued_file, dict[str, int]) if site.unissued_file.exists() else {}


def write_unissued(site: Site, numbers: Mapping[str, int]) -> None:
    if lines := [f"{json.dumps(name)} = {number}\n" for name, number in numbers.items()]:
        site.unissued_file.write_text("".join(lines))
    elif site.unissued_file.exists():
        site.unissued_file.unlink()
