"""The names of output files, written as in Slurm: `logs/%x-%j.out`."""

import re
from collections.abc import Mapping

from hocket.model.job_ids import split_id

LETTERS = "jJxuAaNnts%"
NO_INDEX = 4294967294  # what Slurm gives for %a outside an array

_FIELD = re.compile(r"%([0-9]{0,2})(.?)")
_OF_A_JOB = re.compile(r"%[0-9]{0,2}[jJxuAa%]")  # which are alike on all its servers


def check(pattern: str) -> None:
    for field in _FIELD.finditer(pattern):
        if field[2] not in set(LETTERS):
            known = ", ".join(f"%{letter}" for letter in LETTERS)
            raise ValueError(f"{field[0]} means nothing in a file's name; there are {known}")


def values_of(
    job: str, name: str, user: str, host: str, node_rank: int, rank: int
) -> dict[str, object]:
    array, index = split_id(job)
    return {
        "j": job,
        "J": job,
        "x": name,
        "u": user,
        "A": array,
        "a": NO_INDEX if index is None else index,
        "N": host,
        "n": node_rank,
        "t": rank,
        "s": "batch",
        "%": "%",
    }


def expand_checkpoint(path: str, values: Mapping[str, object]) -> str:
    """Any other % is part of the name."""
    return _OF_A_JOB.sub(lambda field: expand(field[0], values), path)


def tells_elements_apart(checkpoint: str) -> bool:
    return any(field[-1] in "ajJ" for field in _OF_A_JOB.findall(checkpoint))


def expand(pattern: str, values: Mapping[str, object]) -> str:
    """A number after the % pads a number with zeros, as in %4a.

    As in Slurm, a name with a backslash is no pattern, and loses that.
    """
    if "\\" in pattern:
        return re.sub(r"\\(.?)", r"\1", pattern)

    def fill(field: re.Match[str]) -> str:
        text = str(values[field[2]])
        return text.zfill(min(int(field[1] or 0), 10)) if text.isdecimal() else text

    return _FIELD.sub(fill, pattern)
