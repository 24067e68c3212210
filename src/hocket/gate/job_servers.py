"""How a job learns of all its servers: from three variables, or from a file if they are too long.

Linux starts no process that has a variable of over 128 KiB, so such a variable is left out. The
file is always there. It has a line for each server, by node rank: number, address and port.
"""

import os
from collections.abc import Iterable
from pathlib import Path

FILE_VARIABLE = "HOCKET_SERVERS_FILE"
MOST_VARIABLE_BYTES = 128 * 1024  # with its name, the = and a final zero

_COLUMNS = "HOCKET_SERVERS", "HOCKET_ADDRESSES", "HOCKET_PORTS"


def file_text(servers: Iterable[tuple[int, str, int]]) -> str:
    return "".join(f"{number} {address} {port}\n" for number, address, port in servers)


def fits(name: str, value: str) -> bool:
    return len(os.fsencode(f"{name}={value}")) < MOST_VARIABLE_BYTES


def listed(variable: str) -> list[str]:
    """The items of one of the three variables, even if it was left out. Empty outside a job."""
    if value := os.environ.get(variable):
        return value.split(",")
    if not (path := os.environ.get(FILE_VARIABLE)):
        return []
    return Path(path).read_text("utf-8").split()[_COLUMNS.index(variable) :: len(_COLUMNS)]
