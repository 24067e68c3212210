"""A batch job has all its submitter's variables, some of which differ from login to login.

So does the folder of Slurm's commands on the PATH of each attempt of a script that submits others.
A job that differs only in those is the same job, and its key may be sent again.
"""

import re
from collections.abc import Mapping

_OF_A_LOGIN = re.compile(
    r"(SSH|XDG_SESSION|DBUS|TMUX|VSCODE|TERM|ITERM|LC_TERMINAL)(_.*)?|SLURM_SUBMIT_HOST|KRB5CCNAME"
    r"|DISPLAY|XAUTHORITY|COLORTERM|COLUMNS|LINES|TERMCAP|STY|WINDOW(ID)?|GPG_TTY|MOTD_SHOWN"
    r"|OLDPWD|SHLVL|PS1|LS_COLORS|INVOCATION_ID|JOURNAL_STREAM"
)
_JOBS_COMMANDS = re.compile(r"/dev/shm/hocket-[^/:]*/bin:")


def differences(first: Mapping[str, str], again: Mapping[str, str]) -> list[str]:
    """The names of the variables whose difference makes another job."""
    changed = {name for name, _ in _essence(first) ^ _essence(again)}
    return sorted(changed)


def _essence(variables: Mapping[str, str]) -> set[tuple[str, str]]:
    return {
        (name, _JOBS_COMMANDS.sub("", value))
        for name, value in variables.items()
        if not _OF_A_LOGIN.fullmatch(name)
    }
