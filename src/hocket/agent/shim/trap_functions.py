"""The bash functions by which the prelude of `traps` runs a script's traps.

A script's *guards* are `set -e` and its trap on ERR. They hold in its traps. But those run after
the save, so a command that looks for the job's processes may *miss* them. That is no error:

- A script that tests the command, as with `if` or `||`, gets its true status.
- Otherwise it gives 0 under `set -e`, and else 143, which the trap on ERR passes over.
- On EXIT, `set -e` does heed a `wait` or `srun`, since what follows may be for finished work.

No list can name the commands that need a server which the shim has ended. Beside one, the guards
are left out, but for `set -e` on EXIT. Errors are noted either way; see `trap_notes`.
"""

_ENDING = r"""
# The trap has a second line, with which bash goes on if an error cuts this function short.
_hocket_end() {
    trap '' RTMAX  # a reminder may come late
    trap - CHLD DEBUG RETURN  # bash misreads a $(...) during which another trap comes
    set +e; ulimit -Sn hard; export HOCKET_IN_LAST_TRAPS=1
    [[ -e ${BASH_SOURCE[0]%.*}.unguarded ]] || _hocket_keeps_guards=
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
    _hocket_on=$2 _hocket_forgiven= _hocket_depth=${#FUNCNAME[@]} _hocket_heeds_errors=
    [[ $_hocket_options == *e* || ${_hocket_on_error[2]-} ]] || return "$1"
    _hocket_heeds_errors=${_hocket_on_error[2]-}
    if [[ ${_hocket_keeps_guards+so} || $2 == EXIT ]]; then
        [[ $_hocket_options != *e* ]] || set -e
    else
        _hocket_heeds_errors=so
    fi
    trap '_hocket_judge $? && :; eval "$_hocket_then"' ERR
    return "$1"
}
_hocket_judge() {  # what is to follow an error, which is $2 functions up
    local _hocket_at=$BASHPID:$((${#FUNCNAME[@]} - ${2-0})); _hocket_then=
    [[ $_hocket_options != *E* ]] || _hocket_at=$$:$_hocket_depth
    if [[ $1 != 143 && ${_hocket_keeps_guards+so} && $_hocket_at == $$:$_hocket_depth ]]; then
        _hocket_then=${_hocket_on_error[2]-}
    fi
    if [[ $- == *e* ]]; then  # bash's own exit would complain of our functions
        _hocket_then+=$'\n\n''[[ $- != *e* ]] || exit '$1
    fi
    ((BASHPID == $$)) || return "$1"  # its parent may test it
    (($1 != 143)) || return "$1"  # a trap may return the `$?` that it was given
    if [[ $_hocket_then || ($_hocket_heeds_errors && ! ${_hocket_keeps_guards+so}) ]]; then
        _hocket_note_failure
    fi
    return "$1"
}
_hocket_note_failure() { true 2>/dev/null >>"${BASH_SOURCE[0]%.*}.failed" || :; }
"""

_WRAPPING = r"""
_hocket_wrap_commands() {
    local _hocket_it; set -- "$-"; set +a
    for _hocket_it in wait:wait kill:kill srun:step cp:copy mv:copy rsync:copy scp:copy tar:copy \
        pkill:seek killall:seek pgrep:seek pidof:seek ps:seek scancel:seek xargs:seek
    do
        set -- "$1" "${_hocket_it%:*}" "${_hocket_it#*:}"
        [[ $3 != copy || ${_hocket_is_in_error-} ]] || continue
        if ! declare -F "$2" && type "$2"; then
            eval "function $2 { _hocket_$3 $2 \"\$@\"; }"
        fi >/dev/null
    done
    [[ $1 != *a* ]] || set -a
} 2>/dev/null
_hocket_ask_if_tested() {
    local _hocket_said=`trap - ERR DEBUG; set -e; false; echo so`; _hocket_tested=$_hocket_said
}
_hocket_missed() {  # its true status, and options with an e if `set -e` is to pass over it
    local _hocket_tested; _hocket_ask_if_tested
    [[ ! $_hocket_tested ]] || return "$1"
    [[ $2 != *e* ]] || return 0
    [[ $- != *e* || $BASHPID != $$ ]] || _hocket_note_failure  # the trap ends here
    [[ ! ${_hocket_heeds_errors-} ]] || return 143
    return "$1"
}
_hocket_missed_work() {
    [[ ${_hocket_on-} != signal ]] || set -- "$1" "$-"
    _hocket_missed "$1" "${2-}"
}
# If the trainer's end had begun the trap on ERR, all this runs inside it, and bash omits it.
_hocket_copy() {
    command "$@" && return 0
    local _hocket_code=$? _hocket_tested; _hocket_ask_if_tested
    if [[ ! $_hocket_tested ]]; then
        _hocket_judge "$_hocket_code" 2 && :; eval "$_hocket_then"
    fi
    return "$_hocket_code"
}
_hocket_step() { command "$@" || _hocket_missed_work "$?"; }
_hocket_seek() {
    command "$@" && return 0
    local _hocket_code=$? _hocket_now=$-
    [[ $1 != xargs || $* == *kill* ]] || return "$_hocket_code"
    [[ ${_hocket_on-} != signal || $BASHPID == $$ ]] || _hocket_now=$_hocket_options  # $(pgrep)
    _hocket_missed "$_hocket_code" "$_hocket_now"
}
_hocket_wait() {
    shift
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
    _hocket_options=$-; set -E; _hocket_end "$@"
}
"""

TRAP_FUNCTIONS = _ENDING + _GUARDING + _WRAPPING + _FINISHING
