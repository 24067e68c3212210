"""The variables by which NCCL and Gloo open more connections between two ranks.

A *factor* is how many times the site's usual number of flows a job has. The usual number counts
every rail and channel, which only the library knows, so the library is given the factor.
"""

import re
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path

QUEUE_PAIRS = "NCCL_IB_QPS_PER_CONNECTION"
THREADS, SOCKETS = "NCCL_SOCKET_NTHREADS", "NCCL_NSOCKS_PERTHREAD"  # their product is the sockets
INTERFACES = "GLOO_SOCKET_IFNAME"  # Gloo connects once for each name, even for a repeated one
SETTINGS = QUEUE_PAIRS, THREADS, SOCKETS, INTERFACES

FLOWS_VARIABLE = "HOCKET_FLOWS_PER_PAIR"  # for any other library
GIVEN_VARIABLE = "HOCKET_FLOW_SETTINGS"  # those that the agent set, as NAME=value words

MOST_FLOWS = 64

_ASSIGNMENT = re.compile(rf"\b({'|'.join(SETTINGS)})=[\"']?([^\s\"';]*)")
_COMMENT = re.compile(r"(?<!\S)#.*")


def assigned_in(text: str) -> dict[str, str]:
    """The settings in a script, a command or an nccl.conf."""
    return dict(_ASSIGNMENT.findall(_COMMENT.sub("", text)))


def in_file(path: Path) -> dict[str, str]:
    """NCCL, too, passes over a file that it cannot read."""
    with suppress(OSError):
        return assigned_in(path.read_text(encoding="latin-1"))
    return {}


def count_in(settings: Mapping[str, str], name: str) -> int:
    """1 if it is not set, or only a shell could tell."""
    value = settings.get(name, "")
    return max(1, int(value)) if re.fullmatch(r"[0-9]{1,9}", value) else 1


def factor_of(settings: Mapping[str, str]) -> int:
    """0 if the settings leave it open. One interface says where to send, and not in what parts."""
    interfaces = settings.get(INTERFACES, "").count(",") + 1
    if interfaces == 1 and settings.keys().isdisjoint((QUEUE_PAIRS, THREADS, SOCKETS)):
        return 0
    sockets = count_in(settings, THREADS) * count_in(settings, SOCKETS)
    return min(MOST_FLOWS, max(count_in(settings, QUEUE_PAIRS), sockets, interfaces))
