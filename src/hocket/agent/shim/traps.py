"""Runs a frozen bash's traps, and none of its other commands.

Each bash of a job reads `PRELUDE` through BASH_ENV, which gives it a trap on SIGRTMAX. That trap
runs the script's own trap on the job's signal and then exits, so the trap on EXIT runs too. Both
see a `$?` of 143. No other shell can be made to do that.

A bash that is already inside a trap gets `FINISH_TRAP` instead, which puts all that off until the
trap has returned. BASH_COMMAND shows when, since it does not change during a trap. In a subshell it
does, so that pauses itself until the shim has looked: see `shells`.
"""

import os
import re
import signal
from collections.abc import Callable, Mapping
from contextlib import suppress
from itertools import takewhile
from pathlib import Path
from typing import NamedTuple

from hocket.agent.shim.bash_state import ON_EXIT, state_of
from hocket.agent.shim.batch_folder import KEEPING_COMMANDS
from hocket.agent.shim.family import Member
from hocket.agent.shim.trap_functions import TRAP_FUNCTIONS

PRELUDE_VARIABLE = "HOCKET_PRELUDE"
OWN_VARIABLE = "HOCKET_BASH_ENV"  # the job's own BASH_ENV, which the prelude reads next
FINISH_TRAP = signal.SIGRTMAX - 1

_BEGINNING = r"""# Hocket ends this script by SIGRTMAX, so that only its traps run.
{ _hocket_last=$_ _hocket_options=$-; set +a; } 2>/dev/null  # `bash -x` shows none of this file
"""
# Without the `eval`, bash 5.2 spins if `set -e` ends it while its trap on ERR is under way.
_MIDDLE = r"""
_hocket_set_traps() {  # without -E, no function sees the trap on ERR
    trap $'_hocket_options=$-; set -E; eval \'_hocket_end "$@"\'\nexit 143' RTMAX
    trap _hocket_finish_trap RTMAX-1
}
{"""
_END = r"""
    # Any trap keeps `bash -c COMMAND` from becoming its command, so ours may await its first.
    if [[ " ${BASH_EXECUTION_STRING-trap }" != *[^[:alnum:]_-]"trap "* ]]; then
        trap() {
            {
                unset -f trap; ((BASH_SUBSHELL)) || _hocket_set_traps
            } 2>/dev/null
            [[ $* == *RETURN* ]] || { trap "$@"; return; }
            trap "trap - RETURN; trap $(printf '%q ' "$@")" RETURN  # or our return would run it
        }
    else
        _hocket_set_traps
    fi
    eval "_hocket_next=\"${HOCKET_BASH_ENV-}\""  # as bash expands BASH_ENV
    export -n _hocket_last _hocket_options
    [[ $_hocket_options != *a* ]] || set -a
    [[ -f $_hocket_next && ! $_hocket_next -ef ${BASH_SOURCE[0]} ]]
} 2>/dev/null && . "$_hocket_next"
{ : "$_hocket_last"; } 2>/dev/null  # $? is 0, and $_ tells a script whether it was sourced
"""
PRELUDE = _BEGINNING + TRAP_FUNCTIONS + _MIDDLE + KEEPING_COMMANDS + _END


def write_prelude(path: Path) -> None:
    with path.open("x") as file:
        os.fchmod(file.fileno(), 0o444)
        file.write(PRELUDE)


def prelude_variables(variables: Mapping[str, str], prelude: str) -> dict[str, str]:
    """The variables may be a copy of another task's."""
    is_copy = variables.get("BASH_ENV", "") == variables.get(PRELUDE_VARIABLE)
    own = variables.get(OWN_VARIABLE if is_copy else "BASH_ENV", "")
    return {"BASH_ENV": prelude, OWN_VARIABLE: own}


def may_have_trap(member: Member, number: int) -> bool:
    """One on EXIT shows in SIGVTALRM too, which no script ignores."""
    return member.role == "shell" and any(map(member.process.catches, (number, signal.SIGVTALRM)))


def has_trap(member: Member, number: int) -> bool:
    return bool(traps_of(member, number))


def traps_of(shell: Member, number: int) -> list[int]:
    """Those that a forced end runs: on this signal or else on SIGTERM, and on EXIT.

    With a trap on EXIT bash catches every fatal signal, and every shell catches SIGINT. A fork of
    bash that still catches SIGRTMAX has yet to drop its parent's traps.
    """
    process = shell.process
    if shell.role != "shell" or (process.is_fork and process.catches(signal.SIGRTMAX)):
        return []
    known = state_of(shell.pid).traps
    marks = {number: number, signal.SIGTERM: signal.SIGTERM, ON_EXIT: signal.SIGVTALRM}
    found = [it for it, mark in marks.items() if process.catches(mark)]
    found = [it for it in found if it != signal.SIGINT or not (known is None or process.is_fork)]
    found = [it for it in found if known is None or it in known]
    return [it for it in found if it != ON_EXIT][:1] + [ON_EXIT] * (ON_EXIT in found)


class BegunTrap(NamedTuple):
    number: int  # of its signal, or `ON_EXIT`; that of ERR is above all signals
    commands: list[Member]  # all that runs in its foreground


def begun_trap(shell: Member) -> BegunTrap | None:
    if shell.program != "bash" or shell.process.is_fork or not shell.process.catches(FINISH_TRAP):
        return None
    if _traps_everything(shell) or (state := state_of(shell.pid)).trap is None:
        return None
    in_front = takewhile(
        lambda it: not (it.process.is_background or it.pid == state.last_background_pid),
        reversed(shell.children),
    )
    return BegunTrap(state.trap, [each for it in in_front for each in (it, *it.below())])


def why_traps_cannot_run(shell: Member) -> str:
    """Empty if they can. Bash would finish a command that has `$(train)` before any trap."""
    if shell.process.is_fork:
        return "is in a subshell; put it in the bash script itself"
    if shell.program == "bash" and not shell.process.catches(signal.SIGRTMAX):
        return f'is in a bash that has not read BASH_ENV; begin with `. "${PRELUDE_VARIABLE}"`'
    if shell.program != "bash":
        return "cannot be run safely, since that is not bash; use bash"
    if _traps_everything(shell):
        return "cannot be run, since it traps Hocket's signals too; leave out the real-time ones"
    own = {end.pipe for end in shell.pipe_ends if not end.reads}  # as make's, to count its jobs
    written = {end.pipe for it in shell.below() for end in it.pipe_ends if not end.reads} - own
    if any(end.pipe in written - {shell.input} for end in shell.pipe_ends if not end.is_named):
        return "cannot be run during a `$(...)`; send that command's output to a file"
    return ""


def arm_traps(shell: Member, run_as_job: Callable[[list[str]], object]) -> bool:
    """Has a frozen bash run its traps once it is thawed. False if it must not be thawed.

    Until the prelude lifts the limit, a command that bash was still expanding can open nothing.
    The job's account sets it, since root would need CAP_SYS_RESOURCE.
    """
    run_as_job(["prlimit", f"--pid={shell.pid}", "--nofile=0:"])
    return _is_armed(shell) and shell.process.send(signal.SIGRTMAX)


def remind(shell: Member) -> None:
    """A bash in `read` sleeps on if SIGCHLD came together with the signal. Call it often."""
    if (now := shell.process.now()) and now.state == "S" and _is_armed(shell):
        shell.process.send(signal.SIGRTMAX)


def _traps_everything(shell: Member) -> bool:
    return shell.process.catches(FINISH_TRAP - 1)


def _is_armed(shell: Member) -> bool:
    with suppress(OSError):
        return bool(re.search("open files +0 ", Path(f"/proc/{shell.pid}/limits").read_text()))
    return False
