"""The names of output files, written as in Slurm: `logs/%x-%j.out`."""

import re
from collections.abc import Mapping

MEANINGS = {
    "j": "the job's number",
    "J": "the same",
    "x": "its name",
    "u": "its user",
    "A": "its array's number",
    "a": "its index in the array",
    "N": "the server's host name",
    "n": "the server's node rank",
    "t": "the process's rank",
    "s": "the step",
    "%": "a % sign",
}
NO_INDEX = 4294967294  # what Slurm gives for %a outside an array

_FIELD = re.compile(r"%([0-9]{0,2})(.?)")


def check(pattern: str) -> None:
    for field in _FIELD.finditer(pattern):
        if field[2] not in MEANINGS:
            known = ", ".join(f"%{letter}" for letter in MEANINGS)
            raise ValueError(f"{field[0]} means nothing in a file's name; there are {known}")


def expand(pattern: str, values: Mapping[str, object]) -> str:
    """A number after the % pads a number with zeros, as in %4a."""
    values = {"%": "%", "J": values["j"], "A": values["j"], "a": NO_INDEX, "s": "batch", **values}

    def fill(field: re.Match[str]) -> str:
        text = str(values[field[2]])
        return text.zfill(min(int(field[1] or 0), 10)) if text.isdecimal() else text

    return _FIELD.sub(fill, pattern)
