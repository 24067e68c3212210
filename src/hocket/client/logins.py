"""A batch job has all its submitter's variables, some of which differ from login to login.

So does the folder of Slurm's commands on the PATH of each attempt of a script that submits others.
A job that differs only in those is the same job, and its key may be sent again.
"""

import os
import re
from collections.abc import Mapping

_OF_A_LOGIN = re.compile(
    r"(SSH|XDG_SESSION|DBUS|TMUX|VSCODE|ITERM|LC_TERMINAL)(_.*)?|SLURM_SUBMIT_HOST|KRB5CCNAME"
    r"|DISPLAY|XAUTHORITY|COLORTERM|COLUMNS|LINES|TERMCAP|STY|WINDOWID|GPG_TTY|MOTD_SHOWN"
    r"|TERM(_PROGRAM(_VERSION)?|_SESSION_ID)?|OLDPWD|SHLVL|PS1|LS_COLORS|INVOCATION_ID"
    r"|JOURNAL_STREAM"
)
_JOBS_COMMANDS = re.compile(r"/dev/shm/hocket-[^/:]*/bin:")


def differences(first: Mapping[str, str], again: Mapping[str, str]) -> list[str]:
    """The names of the variables whose difference makes another job."""
    given = {name for name, value in again.items() if value != os.environ.get(name)}
    given.discard("SLURM_SUBMIT_HOST")  # by `sbatch` itself
    return sorted({name for name, _ in _essence(first, given) ^ _essence(again, given)})


def _essence(variables: Mapping[str, str], given: set[str]) -> set[tuple[str, str]]:
    """What the submitter has `given`, and not inherited, is a setting whatever its name."""
    of_screen = {"WINDOW"} if "STY" in variables else set()
    return {
        (name, _JOBS_COMMANDS.sub("", value))
        for name, value in variables.items()
        if name in given or not (_OF_A_LOGIN.fullmatch(name) or name in of_screen)
    }
