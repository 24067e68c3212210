"""Finding the programs that an operator names, such as the `--launcher` (see `shim.launcher`)."""

import shutil
from collections.abc import Sequence
from pathlib import Path

from hocket.model.errors import HocketError


def find_launcher(words: Sequence[str]) -> list[str]:
    """The launcher's command, with its program looked up in the agent's PATH."""
    return [str(find_program(words[0], "the launcher")), *words[1:]] if words else []


def find_program(name: str, what: str) -> Path:
    if (program := shutil.which(name)) is None:
        raise HocketError(f"{what} {name!r} is not a program that this agent can find")
    return Path(program).absolute()
