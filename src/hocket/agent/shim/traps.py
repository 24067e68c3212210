"""Runs a frozen bash's traps, and none of its other commands. Standard library only, for the shim.

Each bash of a job reads `PRELUDE` through BASH_ENV, which gives it a trap on SIGRTMAX. That trap
runs the script's own trap on the job's signal and then exits, so the trap on EXIT runs too. Both
see a `$?` of 143. No other shell can be made to do that.
"""

import os
import resource
import signal
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path

from hocket.agent.shim.family import Member

PRELUDE_VARIABLE = "HOCKET_PRELUDE"

PRELUDE = r"""# Hocket ends this script by SIGRTMAX, so that only its traps run.
_hocket_end() {
    trap - CHLD ERR DEBUG RETURN  # bash misreads a $(...) during which another trap comes
    set +eu
    ulimit -Sn hard
    local _hocket_own _hocket_exit _hocket_signal=${HOCKET_SIGNAL:-SIGTERM}
    eval "_hocket_own=($(trap -p "$_hocket_signal" "${_hocket_signal/INT/TERM}"))"
    eval "_hocket_exit=($(trap -p EXIT))"
    trap '' "$_hocket_signal" TERM
    [[ ${_hocket_own[2]} == "${_hocket_exit[2]}" ]] || _hocket_run_trap "$@"
    exit 143
}
_hocket_run_trap() { (exit 143); eval "${_hocket_own[2]}"; }  # a `return` in it leaves only this
{
    # Any trap keeps `bash -c COMMAND` from becoming its command, so none is set needlessly.
    case " ${BASH_EXECUTION_STRING-trap}" in
        *trap* | *source* | *[[:space:]\;\&]". "*) trap '_hocket_end "$@"' RTMAX ;;
    esac
    HOCKET_PRELUDE= eval "_hocket_next=\"${BASH_ENV-}\""  # the job's own BASH_ENV
    [[ -f $_hocket_next && ! $_hocket_next -ef ${BASH_SOURCE[0]} ]]
} 2>/dev/null && . "$_hocket_next"
{ :; } 2>/dev/null  # so that $? is 0, and `bash -x` shows nothing
"""


def write_prelude(path: Path) -> None:
    with path.open("x") as file:
        os.fchmod(file.fileno(), 0o444)
        file.write(PRELUDE)


def prelude_variables(variables: Mapping[str, str]) -> dict[str, str]:
    """Bash expands BASH_ENV, so this value holds on any server, and outside Hocket too."""
    own, start = variables.get("BASH_ENV", ""), f"${{{PRELUDE_VARIABLE}:-"
    return {"BASH_ENV": own if own.startswith(start) else f"{start}{own}}}"}


def has_trap(member: Member, number: int) -> bool:
    """With a trap on EXIT bash catches every fatal signal, and every shell catches SIGINT.

    A fork of bash that still catches SIGRTMAX has yet to drop its parent's traps.
    """
    process, number = member.process, signal.SIGTERM if number == signal.SIGINT else number
    if member.role != "shell" or not process.catches(number):
        return False
    return not (process.is_fork and process.catches(signal.SIGRTMAX))


def why_traps_cannot_run(shell: Member) -> str:
    """Empty if they can. Bash would finish a command that has `$(train)` before any trap."""
    if shell.process.is_fork:
        return "is in a subshell; put it in the bash script itself"
    if shell.program == "bash" and not shell.process.catches(signal.SIGRTMAX):
        return f'is in a bash that has not read BASH_ENV; begin with `. "${PRELUDE_VARIABLE}"`'
    if shell.program != "bash":
        return f"cannot be run safely in {shell.program}; use bash"
    own = {end.pipe for end in shell.pipe_ends if not end.reads}  # as make's, to count its jobs
    written = {end.pipe for it in shell.below() for end in it.pipe_ends if not end.reads} - own
    if any(end.pipe in written for end in shell.pipe_ends):
        return "cannot be run during a `$(...)`; send that command's output to a file"
    return ""


def arm_traps(shell: Member) -> bool:
    """Has a frozen bash run its traps once it is thawed. False if it must not be thawed.

    Until the prelude lifts the limit, a command that bash was still expanding can open nothing.
    """
    try:
        most = resource.prlimit(shell.pid, resource.RLIMIT_NOFILE)[1]
        resource.prlimit(shell.pid, resource.RLIMIT_NOFILE, (0, most))
    except OSError:
        return False
    return shell.process.send(signal.SIGRTMAX)


def remind(shell: Member) -> None:
    """A bash in `read` sleeps on if SIGCHLD came together with the signal. Call it often."""
    with suppress(OSError):
        is_asleep = (now := shell.process.now()) and now.state == "S"
        if is_asleep and not resource.prlimit(shell.pid, resource.RLIMIT_NOFILE)[0]:
            shell.process.send(signal.SIGRTMAX)
