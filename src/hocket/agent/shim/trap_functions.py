"""The bash functions by which the prelude of `traps` runs a script's traps.

A script's *guards* are `set -e` and its trap on ERR. They hold in its traps. But those run after
the save, so a command that looks for the job's processes may *miss* them. That is no error:

- A script that tests the command, as with `if` or `||`, gets its true status. A function may
  return that, so the guards are *lifted* until the script's next command.
- Otherwise it gives 0 under `set -e`, and else 143, which the trap on ERR passes over.
- On EXIT, `set -e` does heed a `wait` or `srun`, since what follows may be for finished work.

No list can name all that needs the trainer. So while a trap may think that one runs in its
background, which is until it waits, the guards' answer to an error is *put off* until an `rm`, or
an `mv` that replaces a file. Beside a server, which the shim has ended too, it is dropped. Neither
holds for a failed copy, or for `set -e` on EXIT. Errors are noted either way; see `trap_notes`.

Bash runs no trap on ERR or DEBUG inside another, and all this may be inside either.
"""

_ENDING = r"""
# The trap has a second line, with which bash goes on if an error cuts this function short.
_hocket_end() {
    trap '' RTMAX  # a reminder may come late
    trap - CHLD DEBUG RETURN  # bash misreads a $(...) during which another trap comes
    set +e; ulimit -Sn hard; export HOCKET_IN_LAST_TRAPS=1
    _hocket_unawaited=${!-} _hocket_had_server= _hocket_can_lift=
    [[ ! -e ${BASH_SOURCE[0]%.*}.unguarded ]] || _hocket_had_server=so
    [[ ${FUNCNAME[*]} == *_hocket_go_on* ]] || _hocket_can_lift=so
    eval "_hocket_on_error=(`trap -p ERR`)"
    [[ ${_hocket_on_error[2]-} != - ]] || _hocket_on_error=()  # as POSIX shows none
    _hocket_is_in_error=so; trap _hocket_is_in_error= ERR; false; trap - ERR
    local _hocket_own _hocket_exit _hocket_signal=${HOCKET_SIGNAL:-SIGTERM}
    eval "_hocket_own=(`set +o posix; trap -p "$_hocket_signal" "${_hocket_signal/INT/TERM}"`)"
    eval "_hocket_exit=(`set +o posix; trap -p EXIT`)"
    [[ ${_hocket_own[2]-} != "${_hocket_exit[2]-}" ]] || _hocket_own=()
    trap "_hocket_guard \$? EXIT && :; ${_hocket_exit[2]-}" EXIT
    _hocket_own[2]="_hocket_guard \$? signal && :; ${_hocket_own[2]-}"
    trap : "$_hocket_signal" TERM  # what a trap starts would inherit an ignored signal
    jobs >/dev/null  # so that `jobs -p` lists only the living
    eval "_hocket_jobs=(`jobs -p`)"
    _hocket_wrap_commands
    _hocket_run_trap "$@"
    # `exit` would not run that trap if a signal that came with ours has just begun it.
    eval "_hocket_own=(`set +o posix; trap -p EXIT`)"; trap - EXIT
    _hocket_run_trap "$@"
    exit 143
}
# A `return` in it leaves only this, and its last status is no error.
_hocket_run_trap() { (exit 143) && :; eval "${_hocket_own[2]-}"$'\n\n:'; }
"""

_GUARDING = r"""
_hocket_guard() {
    _hocket_on=$2 _hocket_forgiven= _hocket_depth=${#FUNCNAME[@]} _hocket_heeds_errors= _hocket_due=
    [[ $_hocket_options == *e* || ${_hocket_on_error[2]-} ]] || return "$1"
    _hocket_heeds_errors=${_hocket_on_error[2]-}
    if [[ $2 == signal && $_hocket_had_server && ($_hocket_is_in_error || ! $_hocket_can_lift) ]]
    then
        _hocket_heeds_errors=so
    else
        [[ $_hocket_options != *e* ]] || set -e
    fi
    trap '_hocket_judge $? && :; eval "$_hocket_then"' ERR
    return "$1"
}
_hocket_judge() {  # what is to follow an error, which is $2 functions up
    local _hocket_below=$((${#FUNCNAME[@]} - ${2-0} - _hocket_depth)); _hocket_then=
    if [[ $1 != 143 && ($_hocket_options == *E* || $BASHPID:$_hocket_below == $$:0) ]]; then
        _hocket_then=${_hocket_on_error[2]-}
    fi
    if [[ $- == *e* ]]; then  # bash's own exit would complain of our functions
        _hocket_then+=$'\n\n''[[ $- != *e* ]] || exit '$1
    fi
    # Another subshell's parent may test it.
    if [[ ($BASHPID == $$ || $BASHPID == "${_hocket_unwatched-}") && $1 != 143 ]]; then
        [[ ! $_hocket_then${_hocket_had_server:+$_hocket_heeds_errors} ]] || _hocket_note_failure
    fi
    if [[ $_hocket_then ]] && _hocket_may_be_our_doing; then
        [[ $_hocket_had_server ]] || _hocket_due="(exit $1) && :; $_hocket_then"
        _hocket_then=_hocket_lift
    elif [[ $BASHPID == $$ && $_hocket_then ]]; then
        # A trap of one command may return the `$?` that it was given.
        [[ $_hocket_below == 0 && ${_hocket_own[2]#*;} != *[$';\n']* ]] || _hocket_note_failure
    fi
    _hocket_copy_failed=
    return "$1"
}
_hocket_may_be_our_doing() {
    [[ ! ${_hocket_copy_failed-} ]] &&
        [[ $_hocket_had_server || ($_hocket_unawaited && $BASHPID == $$) ]] &&
        [[ $- != *e* || ($_hocket_on == signal && $_hocket_options == *e* && $_hocket_can_lift) ]]
}
_hocket_lift() {
    [[ ${_hocket_can_lift-} && ($- == *e* || $_hocket_heeds_errors) ]] || return 0
    _hocket_guards=`trap -p ERR`
    [[ $- != *e* ]] || _hocket_guards+=$'\nset -e'
    [[ $- == *T* ]] || _hocket_guards+=$'\nset +T'
    _hocket_lifter=$BASHPID; [[ ! -e ${BASH_SOURCE[0]%.*}.failed ]] || _hocket_lifter=
    set +e -T; trap '#' ERR  # bash looks for one before it runs that on DEBUG
    trap '{ _hocket_lower $? "$_"; } 2>/dev/null' DEBUG
}
_hocket_lower() {
    [[ ${FUNCNAME[1]-} != _hocket_* || ${FUNCNAME[1]} == _hocket_run_trap ]] || return 0
    trap - DEBUG; eval "$_hocket_guards"
    # That trap comes inside a `( ... )` and not before it, so its parent would miss its error.
    if [[ $_hocket_lifter != "$BASHPID" ]]; then
        _hocket_unwatched=$BASHPID
        [[ ! $_hocket_lifter ]] || trap '(($? == 0 || $? == 143)) || _hocket_note_failure' EXIT
    elif [[ $1 != 0 && $- == *e* && -e ${BASH_SOURCE[0]%.*}.failed ]]; then
        _hocket_due="exit $1"
    fi
}
_hocket_note_failure() { true 2>/dev/null >>"${BASH_SOURCE[0]%.*}.failed" || :; }
"""

_WRAPPING = r"""
_hocket_wrap_commands() {
    set -- "$-"; set +a
    _hocket_wrap wait wait; _hocket_wrap kill kill; _hocket_wrap step srun
    _hocket_wrap seek kill pkill killall pgrep pidof ps scancel xargs
    _hocket_wrap copy cp mv rsync scp tar; _hocket_wrap remove rm; _hocket_wrap look command type
    [[ $1 != *a* ]] || set -a
} >/dev/null 2>&1
_hocket_wrap() {  # has the function _hocket_$1 stand in for the other words
    local _hocket_it _hocket_name
    for _hocket_it in "${@:2}"; do
        for _hocket_name in "$_hocket_it" "/bin/$_hocket_it" "/usr/bin/$_hocket_it"; do
            if ! declare -F "$_hocket_name" && builtin type "$_hocket_name"; then
                eval "function $_hocket_name { _hocket_$1 $_hocket_name \"\$@\"; }"
                _hocket_wrapped+=" $_hocket_name"
            fi
            [[ ! -o posix && $1 != "$_hocket_it" ]] || break  # a builtin has no path
        done
    done
}
_hocket_look() {  # `command -v cp` must still give a path
    if [[ $1 == type || ${2-} == -*[vV]* ]]; then
        (eval "unset -f $_hocket_wrapped"; "$@")
    else
        shift; _hocket_run "$@"
    fi && :
}
_hocket_run() { eval 'builtin command "$@"'; }  # or `set -e` would not see that it is tested
_hocket_ask_if_tested() {
    local _hocket_said=`trap - ERR DEBUG; set -e; false; echo so`; _hocket_tested=$_hocket_said
}
_hocket_missed() {  # its true status, and options with an e if `set -e` is to pass over it
    local _hocket_tested; _hocket_ask_if_tested
    if [[ $_hocket_tested ]]; then
        [[ $- == *e* && $2 != *e* ]] || _hocket_lift
        return "$1"
    fi
    [[ $2 != *e* ]] || return 0
    [[ $- != *e* || $BASHPID != $$ ]] || _hocket_note_failure  # the trap ends here
    [[ ! ${_hocket_heeds_errors-} ]] || return 143
    return "$1"
}
_hocket_missed_work() {
    [[ ${_hocket_on-} != signal ]] || set -- "$1" "$-"
    _hocket_missed "$1" "${2-}"
}
_hocket_remove() { _hocket_catch_up; _hocket_run "$@" && :; }
_hocket_catch_up() {
    [[ ${_hocket_due-} ]] || return 0
    set -- "$_hocket_due"; _hocket_due=; _hocket_note_failure; eval "$1"$'\n\n:'
}
_hocket_copy() {
    local _hocket_it
    for _hocket_it in ${_hocket_due:+"${@:1:$#-1}"}; do  # an `mv` may replace a file
        [[ $1 != *mv || ! (-f ${!#} || -e ${!#}/${_hocket_it##*/}) ]] || _hocket_catch_up
    done
    _hocket_run "$@" && return 0
    local _hocket_code=$? _hocket_tested; _hocket_ask_if_tested
    for _hocket_it in "${@:1:$#-1}"; do  # with no source, it has left no half of a copy
        [[ ! -e $_hocket_it && $_hocket_it != *:* && $1 != *tar ]] || _hocket_note_failure
    done
    [[ ! $_hocket_tested ]] || return "$_hocket_code"
    _hocket_copy_failed=so
    if [[ ${_hocket_is_in_error-} ]]; then
        _hocket_judge "$_hocket_code" 2 && :; eval "$_hocket_then"
    fi
    return "$_hocket_code"
}
_hocket_step() {
    _hocket_run "$@" && return 0
    local _hocket_code=$? _hocket_tested; _hocket_ask_if_tested
    if [[ ! $_hocket_tested && $- == *e* && $* =~ [^[:alnum:]](cp|mv|rsync|scp|tar)[[:space:]] ]]
    then
        _hocket_due="exit $_hocket_code"
    fi
    _hocket_missed_work "$_hocket_code"
}
_hocket_seek() {
    _hocket_run "$@" && return 0
    local _hocket_code=$? _hocket_now=$-
    [[ $1 != *xargs || $* == *kill* ]] || return "$_hocket_code"
    [[ ${_hocket_on-} != signal || $BASHPID == $$ ]] || _hocket_now=$_hocket_options  # $(pgrep)
    _hocket_missed "$_hocket_code" "$_hocket_now"
}
_hocket_wait() {
    shift
    [[ ! ${_hocket_unawaited-} || $_hocket_unawaited != "$!" ]] || _hocket_due=
    _hocket_unawaited=
    if ((!$#)); then  # a bare wait would hang on `> >(tee log)`
        local IFS=$'\n'; set -- `jobs -p`
        ((!$#)) || builtin wait "$@" || :
    elif builtin wait "$@"; then :
    else
        set -- "$?" "$1"  # an ended job is still known by its id, but not to `%1` or `-n`
        [[ $1 -gt 128 || $1$2 == 127[%-]* ]] || return "$1"
        _hocket_missed_work "$1"
    fi
}
_hocket_kill() {
    shift
    if [[ $# != 0 && ${!#} == 0 ]]; then  # the group may have a trap's copy by now
        builtin kill "${@:1:$#-1}" ${_hocket_jobs+"${_hocket_jobs[@]}"} $$ 2>/dev/null || :
        return 0
    fi
    builtin kill "$@" && return 0
    # A trap may pass its signal on to a trainer that has had it. Only once, so that a loop ends.
    if [[ $? == 1 && ${1-}${2-} != -0* && ${1-}${2-} != -[sn]0* ]] &&
        [[ (${_hocket_on-} == signal || $- == *e*) && ${_hocket_forgiven-} != *"<$*>"* ]]
    then
        _hocket_forgiven+="<$*>"
    else
        _hocket_missed 1 "$-"
    fi
}
"""

_FINISHING = r"""
_hocket_finish_trap() {
    local _hocket_code=$? _hocket_word=$_; _hocket_command=$BASH_COMMAND
    _hocket_wrap_commands
    if ((_hocket_code == 128 + 63)); then  # this trap's signal has cut a `wait` short
        if [[ $_hocket_word == wait ]]; then wait; else wait "$_hocket_word"; fi || :
    fi
    set -T
    trap '{ [[ $BASH_COMMAND == "$_hocket_command" ]]; } 2>/dev/null || _hocket_go_on "$@"' DEBUG
}
_hocket_go_on() {
    if ((BASHPID != $$)); then _hocket_go_on() { :; }; builtin kill -STOP $BASHPID; return; fi
    _hocket_options=$-; set -E; eval '_hocket_end "$@"'
}
"""

TRAP_FUNCTIONS = _ENDING + _GUARDING + _WRAPPING + _FINISHING
