"""What each bash of a job reads first, through BASH_ENV, so that it can be made to run its traps.

`END` makes it run the trap on the job's signal or else on SIGTERM, then that on EXIT, and exit.
Neither sees a `$?` of 0. `set -e` and a trap on ERR hold in them, with one exception: in the trap
on the signal it is no error that a process has been ended. On EXIT `set -e` heeds that too, since
what follows may be for finished work.

`END_AT_ONCE` goes with a fatal signal, for which bash abandons a `$(...)`. Bash then thinks that
its trap on EXIT is under way, so it would neither run that at an `exit` nor keep the code.

Under `--after-save` a batch script, or a task's, also gets a trap on EXIT, which adds its variables
to the file for `exports`. A trap of its own replaces that.
"""

import os
import shlex
import signal
from collections.abc import Mapping
from pathlib import Path

from hocket.agent.shim.batch_folder import KEEPING_COMMANDS

PRELUDE_VARIABLE = "HOCKET_PRELUDE"
OWN_VARIABLE = "HOCKET_BASH_ENV"  # the job's own BASH_ENV, which the prelude reads next
END, END_AT_ONCE = signal.SIGRTMAX, signal.SIGRTMAX - 1

# 192 is the code of a `wait` that END has cut short.
_FUNCTIONS = r"""# Hocket ends this script by SIGRTMAX, so that only its traps run.
{ _hocket_last=$_ _hocket_options=$-; set +a; } 2>/dev/null  # `bash -x` shows none of this file
_hocket_end() {
    trap : RTMAX RTMAX-1  # a reminder may come late
    trap - CHLD DEBUG RETURN  # bash misreads a $(...) during which another trap comes
    ulimit -Sn hard
    local _hocket_signal=${HOCKET_SIGNAL:-SIGTERM}
    eval "_hocket_own=(`set +o posix; trap -p "$_hocket_signal" TERM`)"
    eval "_hocket_exit=(`set +o posix; trap -p EXIT`) _hocket_error=(`set +o posix; trap -p ERR`)"
    trap : "$_hocket_signal" TERM  # so that it outlives its own `kill 0`
    _hocket_depth=$((${#FUNCNAME[@]} + 2)) _hocket_ended='137 143' _hocket_lifted=
    _hocket_lower='trap - DEBUG; _hocket_lifted=; set -e +T'
    trap "_hocket_begin_exit \$? && :; ${_hocket_exit[2]-}" EXIT
    trap '_hocket_judge $? && :; eval "$_hocket_then"' ERR
    [[ ${_hocket_own[2]-} == "${_hocket_exit[2]-}" ]] || _hocket_run "$@"
    _hocket_take_exit_trap
    _hocket_run "$@"
}
_hocket_run() { (exit 143) && :; eval "${_hocket_own[2]-}"$'\n\n:'; }  # `return` leaves only this
_hocket_take_exit_trap() { eval "_hocket_own=(`set +o posix; trap -p EXIT`)"; trap - EXIT; }
_hocket_begin_exit() {
    [[ $- != *e* && ! $_hocket_lifted ]] || _hocket_ended=
    return $(($1 ? $1 : 143))
}
_hocket_judge() {  # what is to follow an error; `set -e` can be lifted until the next command
    _hocket_then=
    if [[ " $_hocket_ended 192 " == *" $1 "* ]]; then
        [[ $- != *e* ]] || _hocket_lifted=so _hocket_then='set +e -T; trap "$_hocket_lower" DEBUG'
        return
    fi
    if [[ $_hocket_options == *E* || $BASHPID:${#FUNCNAME[@]} == $$:$_hocket_depth ]]; then
        _hocket_then=${_hocket_error[2]-}
    fi
    [[ $- != *e* && ! $_hocket_lifted ]] || _hocket_then+=$'\n\n'"exit $1"
    return "$1"
}
_hocket_leave() {
    ((BASHPID == $$)) || builtin exit "$1"
    _hocket_take_exit_trap; _hocket_run; exec /bin/sh -c "exit $1"
}
# Bash goes on with a trap's second line if an error cuts the first short. Without the `eval`,
# bash 5.2 spins if `set -e` ends it while its trap on ERR is under way.
_hocket_set_traps() {
    set -- $'_hocket_options=$-; set -E; eval \'_hocket_end "$@"\'\nexit 143'
    trap "$1" RTMAX
    trap '[[ -o posix ]] || eval "exit() { _hocket_leave \${1-\$?}; }"; '"$1" RTMAX-1
}
{"""
_START = r"""
    # Any trap keeps `bash -c COMMAND` from becoming its command, so ours may await its first.
    if [[ " ${BASH_EXECUTION_STRING-trap }" != *[^[:alnum:]_-]"trap "* ]]; then
        trap() {
            { unset -f trap; ((BASH_SUBSHELL)) || _hocket_set_traps; } 2>/dev/null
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
_REPORTING = r"""
    if [[ ${{SLURM_TASK_PID-}} == $$ && ! ${{BASH_EXECUTION_STRING+given}} ]]; then
        _hocket_report() {{
            local IFS=$'\n' _name _all=()
            for _name in $(compgen -e); do _all+=("$_name=${{!_name-}}"); done
            printf '%s\0' "${{_all[@]}}" '' >>{path}
        }}
        trap '{{ set +x; _hocket_report || :; }} 2>/dev/null' EXIT
    fi
"""


def write_prelude(path: Path, exports: Path | None = None) -> None:
    reporting = _REPORTING.format(path=shlex.quote(str(exports))) if exports else ""
    with path.open("x") as file:
        os.fchmod(file.fileno(), 0o444)
        file.write(_FUNCTIONS + KEEPING_COMMANDS + reporting + _START)


def prelude_variables(variables: Mapping[str, str], prelude: str) -> dict[str, str]:
    """The variables may be a copy of another task's."""
    is_copy = variables.get("BASH_ENV", "") == variables.get(PRELUDE_VARIABLE)
    own = variables.get(OWN_VARIABLE if is_copy else "BASH_ENV", "")
    return {"BASH_ENV": prelude, OWN_VARIABLE: own}
