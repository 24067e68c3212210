"""Names that jobs can look up and their agent cannot, as in a lab, whose network is their own."""

import os
from functools import cache
from pathlib import Path

HOSTS_VARIABLE = "HOCKET_JOB_HOSTS"  # the file that jobs have as /etc/hosts


def for_the_agent(host: str) -> str:
    """The address that this file gives a host. Any other host stays as it is."""
    return _addresses().get(host, host)


@cache
def _addresses() -> dict[str, str]:
    path = os.environ.get(HOSTS_VARIABLE)
    return {name: row[0] for row in reversed(host_rows(path)) for name in row[1:]} if path else {}


def host_rows(path: str) -> list[list[str]]:
    """The words of each line of a hosts file: an address, and then its names."""
    lines = Path(path).read_text("utf-8", "replace").splitlines()
    return [line.partition("#")[0].split() for line in lines]
