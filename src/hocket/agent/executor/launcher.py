"""The operator's `--launcher`: a command that every job is started through, such as a sandbox.

Nothing that a submitter chooses may act before the launcher does. PATH, LD_PRELOAD, BASH_ENV, the
working folder and a command that looks like an option all could. So the launcher starts in `/`
with the agent's variables, and is given a shell to run, which applies the submitter's choices.
Their variables travel under other names, since a command line can be read by every account.
"""

import re
import shutil
from collections.abc import Mapping, Sequence
from pathlib import Path

from hocket.model.errors import HocketError

PREFIX = "HOCKET_ENV_"

_SHELL_NAME = re.compile(r"[A-Za-z_][A-Za-z0-9_]*")
_RESTORE = '[ "${{{held}+set}}" ] && command export "{name}=${held}"; unset {held}\n'
_RUN = 'cd -- "$1" && shift && exec "$@"'


def find_launcher(words: Sequence[str]) -> list[str]:
    """The launcher's command, with its program looked up in the agent's PATH."""
    return [str(find_program(words[0], "the launcher")), *words[1:]] if words else []


def find_program(name: str, what: str) -> Path:
    if (program := shutil.which(name)) is None:
        raise HocketError(f"{what} {name!r} is not a program that this agent can find")
    return Path(program).absolute()


def through_launcher(
    launcher: Sequence[str], command: Sequence[str], workdir: str, variables: Mapping[str, str]
) -> tuple[list[str], dict[str, str]]:
    """The command line, and what to add to the launcher's environment."""
    names = list(filter(_SHELL_NAME.fullmatch, variables))
    script = "".join(_RESTORE.format(name=name, held=PREFIX + name) for name in names) + _RUN
    line = [*launcher, "/bin/sh", "-c", script, "hocket", str(Path("/", workdir)), *command]
    return line, {PREFIX + name: variables[name] for name in names}
