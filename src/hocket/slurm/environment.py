"""Which of the caller's variables a job or a step gets, as `--export` says."""

import os
import re
from contextlib import suppress
from pathlib import Path

from hocket.agent.shim.launcher import UMASK_VARIABLE
from hocket.model.batch import TORCHRUN_VARIABLE
from hocket.model.errors import HocketError, complain

# These find the site and the user's credentials, for a job that runs `scontrol` or `sbatch`.
_ALWAYS = "HOCKET_SITE", "HOCKET_USER"
# These describe the caller's own job or server.
_NEVER = re.compile(r"(HOCKET|SLURM|SLURMD)_.*|CUDA_VISIBLE_DEVICES|HOSTNAME|_")
NOT_TEXT = re.compile("[\ud800-\udfff]")  # as Python holds bytes that are not UTF-8
_PYTHON_S_LOCALES = "C.UTF-8", "C.utf8", "UTF-8"
_ITEM = re.compile(r"""(?:"[^"]*"|'[^']*'|[^,"'])+""")


def exported(export: str, is_a_login: bool = False) -> dict[str, str]:
    """Reads ALL, NONE, or a list such as ALL,SEED=1,DATA.

    A login may have any odd variable, so one that cannot be passed on is only named.
    """
    items = _items(export)
    everything = any(item.upper() == "ALL" for item in items)
    given = given_by_hocket()
    variables = {
        name: value
        for name, value in _as_given().items()
        if name in (*_ALWAYS, *items)
        or (everything and not _NEVER.fullmatch(name) and name not in given)
    }
    for name in [name for name, value in variables.items() if NOT_TEXT.search(name + value)]:
        if name in items or not is_a_login:
            raise HocketError(f"the variable {name!a} cannot be passed on, since it is not UTF-8")
        complain(f"hocket: the variable {name!a} is not passed on, since it is not UTF-8")
        del variables[name]
    return variables | dict(item.split("=", 1) for item in items if "=" in item)


def _as_given() -> dict[str, str]:
    """The caller's variables. In the locale C, Python has changed one of its own copy."""
    variables = dict(os.environ)
    if variables.get("LC_CTYPE") in _PYTHON_S_LOCALES:
        with suppress(OSError):
            given = os.fsdecode(Path("/proc/self/environ").read_bytes()).split("\0")
            del variables["LC_CTYPE"]
            pairs = (each.partition("=") for each in given)
            variables |= {name: value for name, _, value in pairs if name == "LC_CTYPE"}
    return variables


def given_by_hocket() -> list[str]:
    """Those of torchrun's variables that are true only of the caller's own job or step."""
    return [name for name in os.environ.get(TORCHRUN_VARIABLE, "").split(",") if name]


def umask_variable() -> dict[str, str]:
    """The caller's umask, which a job or a step gets whatever is exported."""
    os.umask(mask := os.umask(0o077))
    return {UMASK_VARIABLE: f"{mask:04o}"}


def job_named(word: str) -> str:
    """In an array's element, $SLURM_JOB_ID stands for that element."""
    return os.environ.get("HOCKET_JOB", word) if word == os.environ.get("SLURM_JOB_ID") else word


def _items(export: str) -> list[str]:
    """As in Slurm, quotes protect commas, and only those around a whole item are taken off."""
    if _ITEM.sub("", export).strip(","):
        raise HocketError("--export has a quote that is not closed")
    items = _ITEM.findall(export)
    return [item[1:-1] if item[0] == item[-1] in "\"'" else item for item in items]
