"""A step's command line where jobs are started through a launcher. Standard library only.

The job's own wrapper comes first, so a step is inside the same sandbox, and nothing that its client
chooses acts before that. A second shell then applies those choices. See `executor.launcher`.
"""

import re
from collections.abc import Mapping, Sequence

_PREFIX = "HOCKET_ENV_1_"  # no variable of the job's travels under such a name
_SHELL_NAME = re.compile(r"[A-Za-z_][A-Za-z0-9_]*")


def step_command(
    wrapper: Sequence[str], command: Sequence[str], workdir: str, variables: Mapping[str, str]
) -> tuple[list[str], dict[str, str]]:
    """The command line, and what to add to the launcher's environment."""
    names = list(filter(_SHELL_NAME.fullmatch, variables))
    restore = (f'command export "{n}=${_PREFIX}{n}"; unset {_PREFIX}{n}\n' for n in names)
    script = "".join(restore) + 'cd -- "$1" && shift && exec "$@"'
    line = [*wrapper, "/bin/sh", "-c", script, "hocket", workdir, *command]
    return line, {_PREFIX + name: variables[name] for name in names}
