"""The operator's `--launcher`: a command that every job is started through, such as a sandbox.

Nothing that a submitter chooses may act before the launcher does. PATH, LD_PRELOAD, BASH_ENV, the
working folder and a command that looks like an option all could. So the launcher starts in `/`
with the agent's variables, and is given a shell to run, which applies the submitter's choices.
Their variables travel under other names, since a command line can be read by every account.

A step is started through the job's whole command line up to there, and then through a second such
shell for its own choices.
"""

import os
import re
from collections.abc import Mapping, Sequence
from pathlib import Path

from hocket.agent.shim.process_tree import MOST_DEPTH, Process
from hocket.agent.shim.ulimits import ulimit_commands
from hocket.gate.tap_paths import ADD_TO_PATHS

PREFIX = "HOCKET_ENV_"
STEP_PREFIX = f"{PREFIX}1_"  # no name of the job's can begin with a digit
UMASK_VARIABLE = "SLURM_UMASK"  # in which `sbatch` and `srun` pass on theirs
OWN_UMASK_VARIABLE = "HOCKET_UMASK"  # and any other submitter
PID_VARIABLE = "SLURM_TASK_PID"  # a script or a task has its own

is_shell_name = re.compile(r"[A-Za-z_][A-Za-z0-9_]*").fullmatch

_UMASK = re.compile(r"0?[0-7]{1,3}")
_RESTORE = '[ "${{{held}+set}}" ] && command export "{name}=${held}"; unset {held}\n'
# A launcher may fork, or enter a container.
_OWN_PID = f'[ -z "${{{PID_VARIABLE}-}}" ] || {PID_VARIABLE}=$$\n'
_RUN = 'cd -- "$1" && shift && exec "$@"'

# No shell can set the name of an exported bash function, or one with a dot. But `env -S` can.
# `nice` keeps it from taking a program with = in its name for one more. An image may lack either.
_FOR_ENV = re.compile(r"[A-Za-z0-9_][A-Za-z0-9_:.+/@-]*(%%|\(\))?")
_THROUGH_ENV = """\
if /usr/bin/env -S '{nice} /bin/sh -c :' 2>/dev/null; then
    cd -- "$1" && shift && exec /usr/bin/env -S '{unset} {set} {nice}' "$@"; exit
fi
"""


def through_launcher(
    launcher: Sequence[str],
    command: Sequence[str],
    workdir: str,
    variables: Mapping[str, str],
    prefix: str = PREFIX,
) -> tuple[list[str], dict[str, str]]:
    """The command line, and what to add to the launcher's environment."""
    names = list(filter(is_shell_name, variables))
    script = "".join(_RESTORE.format(name=name, held=prefix + name) for name in names)
    script += _OWN_PID + ADD_TO_PATHS + umask_command(variables) + ulimit_commands(variables)
    held = {prefix + name: variables[name] for name in names}
    others = (name for name in variables if _FOR_ENV.fullmatch(name) and not is_shell_name(name))
    if odd := dict(enumerate(others)):
        held |= {f"{prefix}0_{n}": variables[name] for n, name in odd.items()}
        script += _THROUGH_ENV.format(
            nice="/usr/bin/nice -n 0 --" * ("=" in command[0]),
            unset=" ".join(f"-u {prefix}0_{n}" for n in odd),
            set=" ".join(f"{name}=${{{prefix}0_{n}}}" for n, name in odd.items()),
        )
    script += _RUN
    folder = str(Path("/", workdir)) if workdir else "."
    return [*launcher, "/bin/sh", "-c", script, "hocket", folder, *command], held


def is_site_launcher(arguments: list[str]) -> bool:
    """A launcher that forks stays above the job's command, with its command line."""
    return any(_RUN in word or f'"${{{PREFIX}' in word for word in arguments)


def past_launcher(process: Process, depth: int = MOST_DEPTH) -> list[Process]:
    """The command's own process."""
    children = process.children() if depth and is_site_launcher(process.arguments()) else ()
    return [each for child in children for each in past_launcher(child, depth - 1)] or [process]


def apply_umask(variables: Mapping[str, str]) -> None:
    """Before a launcher it does nothing, since there the variable has another name."""
    if mask := _umask_in(variables):
        os.umask(int(mask, 8))


def umask_command(variables: Mapping[str, str], prefix: str = "") -> str:
    return f"umask {mask}\n" if (mask := _umask_in(variables, prefix)) else ""


def _umask_in(variables: Mapping[str, str], prefix: str = "") -> str:
    mask = variables.get(prefix + UMASK_VARIABLE) or variables.get(prefix + OWN_UMASK_VARIABLE, "")
    return mask if _UMASK.fullmatch(mask) else ""
