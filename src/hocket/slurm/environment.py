"""Which of the caller's variables a job or a step gets, as `--export` says."""

import os
from typing import NamedTuple

from hocket.client.logins import NOT_TEXT, SITE_VARIABLES, own_umask
from hocket.model import patterns
from hocket.model.batch import STEPS_VARIABLE, slurm_number
from hocket.model.errors import HocketError
from hocket.model.parts import split_label

_ITEM = patterns.lazy(r"""(?:"[^"]*"|'[^']*'|[^,"'])+""")


class Exported(NamedTuple):
    inherited: dict[str, str]  # from the caller's environment
    named: list[str]  # those of them that were asked for by name
    assigned: dict[str, str]


def exported(export: str, everything: dict[str, str]) -> Exported:
    """Reads ALL, which stands for `everything`, NONE, or a list such as ALL,SEED=1,DATA."""
    items = _items(export)
    named = [item for item in items if item in os.environ]
    inherited = {name: os.environ[name] for name in (*SITE_VARIABLES, *named) if name in os.environ}
    if any(item.upper() == "ALL" for item in items):
        inherited = everything | inherited
    return Exported(inherited, named, dict(item.split("=", 1) for item in items if "=" in item))


def exported_as_text(export: str, everything: dict[str, str]) -> Exported:
    """For variables that go through the scheduler."""
    found = exported(export, everything)
    for name, value in found.inherited.items():
        if NOT_TEXT.search(name + value):
            raise HocketError(f"the variable {name!a} cannot be passed on, since it is not UTF-8")
    return found


def umask_variable() -> dict[str, str]:
    """The caller's umask, which a job or a step gets whatever is exported."""
    return {"SLURM_UMASK": own_umask()}


def job_named(word: str) -> str:
    """In an array's element, $SLURM_JOB_ID stands for that element."""
    own = os.environ.get("HOCKET_JOB")
    return own if own and word == slurm_number(own) else word


def is_own_job(word: str) -> bool:
    """To a task in any component, the first one's number names its own job too."""
    own = [os.environ.get("HOCKET_JOB")]
    own += [os.environ.get("HOCKET_SET")] * (STEPS_VARIABLE in os.environ)
    return split_label(job_named(word))[0] in own


def is_in_a_later_component() -> bool:
    return os.environ.get("HOCKET_PART", "0") != "0"


def _items(export: str) -> list[str]:
    """As in Slurm, quotes protect commas, and only those around a whole item are taken off."""
    if _ITEM.sub("", export).strip(","):
        raise HocketError("--export has a quote that is not closed")
    items = _ITEM.findall(export)
    return [item[1:-1] if item[0] == item[-1] in "\"'" else item for item in items]
