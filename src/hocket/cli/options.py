"""Arguments that several commands take, and how durations are read."""

import re
from pathlib import Path
from typing import Annotated

import click

from hocket.cli.signatures import Argument, Option
from hocket.model import hostlist
from hocket.model.api import StateFilter
from hocket.model.errors import HocketError

SiteFolder = Annotated[
    Path | None,
    Option("--site", help="The site folder. By default $HOCKET_SITE, ~/.hocket or /etc/hocket."),
]
JobId = Annotated[
    str,
    Argument(metavar="JOB", help="The number that `submit` printed, or 12_3 for an element."),
]
JobIds = Annotated[list[str], Argument(metavar="JOB", help="One or more job numbers.")]

ByState = Annotated[
    StateFilter | None, Option(help="Only jobs in this state. Pending is queued or held.")
]
ByName = Annotated[str | None, Option(help="Only jobs of this name.", repeats="refuse")]
ByUser = Annotated[str | None, Option(help="Only this user's.", repeats="refuse")]
ByTenant = Annotated[str | None, Option(help="Only this tenant's.", repeats="refuse")]

_UNIT_S = {"d": 86_400, "h": 3600, "m": 60, "s": 1}
_UNIT_GIB = {"K": 1 / 1024**2, "M": 1 / 1024, "G": 1.0, "T": 1024.0}
_AMOUNT = r"(\d+(?:\.\d+)?)([dhms])"
_SLURM = r"(?:(\d+)-)?(\d+):(\d\d):(\d\d)"


def duration_s(text: str) -> float:
    """Parses a duration.

    A bare number is refused: Slurm reads it as minutes, most tools as seconds.
    """
    if re.fullmatch(f"(?:{_AMOUNT})+", text):
        return sum(float(amount) * _UNIT_S[unit] for amount, unit in re.findall(_AMOUNT, text))
    if clock := re.fullmatch(_SLURM, text):
        parts = zip(clock.groups(), _UNIT_S.values(), strict=True)
        return sum(float(amount or 0) * unit_s for amount, unit_s in parts)
    raise click.BadParameter(f"{text!r} is not a duration such as 90s, 30m, 1d12h or 04:30:00")


def size_gib(text: str) -> float:
    """Parses an amount of memory. A bare number is refused, since tools differ on its unit."""
    if size := re.fullmatch(r"(\d+(?:\.\d+)?)([KMGT])(?:I?B)?", text.upper()):
        return float(size[1]) * _UNIT_GIB[size[2]]
    raise click.BadParameter(f"{text!r} is not an amount of memory such as 500M, 64G or 1.5T")


def host_names(*lists: str) -> list[str]:
    """The hosts that are named, where each argument may be a Slurm host list such as gpu[01-04]."""
    try:
        return [name for each in lists for name in hostlist.expand(each)]
    except ValueError as error:
        raise HocketError(str(error)) from None


def link_name(text: str) -> str:
    """A link's name. A colon may stand for the > of rack3>spine0, which a shell would misread."""
    return text.replace(":", ">")
