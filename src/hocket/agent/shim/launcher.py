"""The operator's `--launcher`: a command that every job is started through, such as a sandbox.

Nothing that a submitter chooses may act before the launcher does. PATH, LD_PRELOAD, BASH_ENV, the
working folder and a command that looks like an option all could. So the launcher starts in `/`
with the agent's variables, and is given a shell to run, which applies the submitter's choices.
Their variables travel under other names, since a command line can be read by every account.

A step is started through the job's whole command line up to there, and then through a second such
shell for its own choices. Standard library only, for the shim.
"""

import os
import re
from collections.abc import Mapping, Sequence
from pathlib import Path

PREFIX = "HOCKET_ENV_"
STEP_PREFIX = f"{PREFIX}1_"  # no name of the job's can begin with a digit
UMASK_VARIABLE = "SLURM_UMASK"  # in which `sbatch` and `srun` pass on theirs

_UMASK = re.compile(r"0?[0-7]{1,3}")
_SHELL_NAME = re.compile(r"[A-Za-z_][A-Za-z0-9_]*")
_RESTORE = '[ "${{{held}+set}}" ] && command export "{name}=${held}"; unset {held}\n'
_RUN = 'cd -- "$1" && shift && exec "$@"'


def through_launcher(
    launcher: Sequence[str],
    command: Sequence[str],
    workdir: str,
    variables: Mapping[str, str],
    prefix: str = PREFIX,
) -> tuple[list[str], dict[str, str]]:
    """The command line, and what to add to the launcher's environment."""
    names = list(filter(_SHELL_NAME.fullmatch, variables))
    script = "".join(_RESTORE.format(name=name, held=prefix + name) for name in names)
    script += umask_command(variables) + _RUN
    line = [*launcher, "/bin/sh", "-c", script, "hocket", str(Path("/", workdir)), *command]
    return line, {prefix + name: variables[name] for name in names}


def apply_umask(variables: Mapping[str, str]) -> None:
    """Before a launcher it does nothing, since there the variable has another name."""
    if _UMASK.fullmatch(mask := variables.get(UMASK_VARIABLE, "")):
        os.umask(int(mask, 8))


def umask_command(variables: Mapping[str, str], prefix: str = "") -> str:
    mask = variables.get(prefix + UMASK_VARIABLE, "")
    return f"umask {mask}\n" if _UMASK.fullmatch(mask) else ""
