"""Whether `--after-save` would replace only some shards of a checkpoint, if a server is missing.

Shards are files whose names differ only in their numbers. Nobody can ask a silent server what it
has, but the last checkpoint still shows the names of all.
"""

import re
from collections import defaultdict
from typing import NamedTuple

LISTING = r"%C@\0%H\0%P\0"  # for `find -printf`
_NUMBER = re.compile(r"\d+")


class _File(NamedTuple):
    changed_s: float
    root: str  # a path that the command names
    name: str  # beneath that


def would_mix_shards(listing: str, since_s: float) -> bool:
    """Whether a file from after that date has an older namesake, whose sibling has no new one."""
    fields = iter(listing.split("\0"))
    files = [
        _File(float(changed), root, name or root.rpartition("/")[2])
        for changed, root, name in zip(fields, fields, fields, strict=False)
    ]
    new, kinds = defaultdict[str, list[_File]](list), defaultdict[object, list[_File]](list)
    for file in files:
        new[file.name] += [file] * (file.changed_s > since_s)
        parts = file.name.split("/")
        for at in range(len(parts)):  # the copy may go into a folder beneath the root
            name = "/".join(parts[at:])
            kinds[file.root, *parts[:at], _NUMBER.sub("0", name)].append(file._replace(name=name))

    def replaced_s(file: _File) -> float:
        return max((it.changed_s for it in new[file.name] if it.root != file.root), default=0.0)

    for siblings in kinds.values():
        saved_s = max(replaced_s(it) * (replaced_s(it) > it.changed_s) for it in siblings)
        if any(it.changed_s < saved_s and not replaced_s(it) for it in siblings):
            return True
    return False
