"""The variables by which NCCL and Gloo open more connections between two ranks.

A *factor* is how many times the site's usual number of flows a job has. The usual number counts
every rail and channel, which only the library knows, so the library is given the factor.
"""

import re
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path

from hocket.model import patterns

QUEUE_PAIRS = "NCCL_IB_QPS_PER_CONNECTION"
THREADS, SOCKETS = "NCCL_SOCKET_NTHREADS", "NCCL_NSOCKS_PERTHREAD"  # their product is the sockets
INTERFACES = "GLOO_SOCKET_IFNAME"  # Gloo connects once for each name, even for a repeated one
SETTINGS = QUEUE_PAIRS, THREADS, SOCKETS, INTERFACES

FLOWS_VARIABLE = "HOCKET_FLOWS_PER_PAIR"  # for any other library
GIVEN_VARIABLE = "HOCKET_FLOW_SETTINGS"  # those that the agent set, as NAME=value words
FOR_STEPS_VARIABLE = "HOCKET_STEP_FLOW_SETTINGS"  # likewise, for a step on all the job's servers
FILED_VARIABLE = "HOCKET_NCCL_CONF"  # the names of those in the nccl.conf of the job's user

MOST_FLOWS = 64

_NAME = rf"\b({'|'.join(SETTINGS)})\b"
# NAME=4, ${NAME:-4} or ${NAME:=4}. NAME=$NAME only shows it, or passes it on.
_ASSIGNMENT = patterns.lazy(_NAME + r"""(?::?=|:?-)(?!["']?\$\{?\1\b|\})["']?([^\s"';}]*)""")
_LINE = patterns.lazy(rf"^{_NAME}=[ \t]*([^\s#]*)", re.MULTILINE)  # of an nccl.conf
_MAY_NAME_ONE = patterns.lazy("|".join(SETTINGS))
_UNSETTING = patterns.lazy(r"\bunset [\w -]*")
_COMMENT = patterns.lazy(r"(?<!\S)#.*")


def assigned_in(text: str) -> dict[str, str]:
    """The settings in a script or a command. One that is only unset is empty."""
    if not _MAY_NAME_ONE.search(text):
        return {}
    code = _COMMENT.sub("", "\n".join(filter(_MAY_NAME_ONE.search, text.split("\n"))))
    unset = re.findall(_NAME, " ".join(_UNSETTING.findall(code)))
    return dict.fromkeys(unset, "") | dict(_ASSIGNMENT.findall(code))


def in_file(path: Path) -> dict[str, str]:
    """As NCCL reads it: a setting's first line counts, and a file may be unreadable."""
    with suppress(OSError):
        return dict(reversed(_LINE.findall(path.read_text(encoding="latin-1"))))
    return {}


def count_in(settings: Mapping[str, str], name: str) -> int:
    """1 if it is not set, or only a shell could tell."""
    value = settings.get(name, "")
    return max(1, int(value)) if re.fullmatch(r"[0-9]{1,9}", value) else 1


def factor_of(settings: Mapping[str, str]) -> int:
    """0 if the settings leave it open. One interface says where to send, and not in what parts.

    A job that names queue pairs sends by RDMA, whatever it says of sockets.
    """
    if QUEUE_PAIRS in settings:
        return min(MOST_FLOWS, count_in(settings, QUEUE_PAIRS))
    interfaces = settings.get(INTERFACES, "").count(",") + 1
    if interfaces == 1 and settings.keys().isdisjoint((THREADS, SOCKETS)):
        return 0
    sockets = count_in(settings, THREADS) * count_in(settings, SOCKETS)
    return min(MOST_FLOWS, max(sockets, interfaces))


def job_factor(variables: Mapping[str, str], code: str, filed: Mapping[str, str]) -> int:
    """A variable from the agent would prevail over the user's nccl.conf, so that counts too.

    Variables for sockets do not, since many jobs that send by RDMA have them.
    """
    own = {**variables, **assigned_in(code)}
    return factor_of({**filed, **{name: own[name] for name in own.keys() - {THREADS, SOCKETS}}})


def as_words(settings: Mapping[str, str]) -> str:
    """For `assigned_in`."""
    return " ".join(f"{name}={value}" for name, value in settings.items())
