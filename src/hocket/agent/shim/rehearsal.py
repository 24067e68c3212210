"""Whether what `--after-save` would copy has been left alone. Bash itself says what that is.

The command is rehearsed in a restricted bash, which can run no program and write no file. There
the tools that read only the paths in their arguments are functions, which report those. Anything
else is an error, and after any error nothing is known. So no pattern must foresee how a path is
spelled.
"""

import re

_TOOLS = "cp mv rm ln mkdir sync rsync tar scp rclone aws gsutil gcloud azcopy s5cmd"
_OUTPUT = re.compile(r"""[0-9]*&?>+&?\s*[^\s;&|()'"]+""")
_HIDES_A_PATH = re.compile(r"\$\(|`|<")
_MAY_NEVER_END = re.compile(r"\b(while|until)\s|\(\(")  # since its tools always fail, or never do
_TICK_S = 0.01  # by which the times of files lag

# It is rehearsed twice, so that it takes the branches for success and for failure.
# A time after now is by another clock, and proves nothing.
_SCRIPT = r"""exec >/dev/null 2>&1; _command=$0 _since=$1 _began=$2; shift 2
_rehearse() (
    for _tool in TOOLS; do eval "$_tool() { printf '%s\0' \"\$@\" >&3; return $1; }"; done
    for _tool in echo trap set sleep; do eval "$_tool() { :; }"; done
    _off=$(compgen -b | grep -vxE ':|true|false|eval|printf|return|enable')
    readonly PATH=/dev/null FUNCNEST=10 BASH_CMDS  # which `set -r` alone leaves writable
    builtin set -ur --; enable -n $_off enable
    eval "$_command"
)
mapfile -d '' _words < <(
    exec 3>&1
    for _code in 0 1; do _rehearse $_code; done 2>&1 | grep -c '' | grep -qx 0 && printf 'known\0'
)
[[ ${_words[-1]} == known ]] || exit 1
_paths=()
for _word in "${_words[@]::${#_words[@]}-1}"; do
    case $_word in
        --*-from* | --from* | --include-path*) exit 1;;
        --*=*) _word=${_word#*=};;
        -*/* | -T* | -[!-]*T*) exit 1;;
    esac
    [[ ! -e $_word || $_word == /dev/null ]] || _paths+=("${_word/#-/./-}")
done
_has() { find -L "${_paths[@]}" "$@" ! -newerct '1 second' -print -quit | grep -q ''; }
((${#_paths[@]})) && _has "$@" -type f -newerct @$_began && ! _has "$@" -newerct @$_since
""".replace("TOOLS", _TOOLS)


def rehearsal(command: str, since_s: float, began_s: float, tests: list[str]) -> list[str]:
    """A command that succeeds if no path has changed since the first date.

    One of them must have a file from after the second, or they may be the wrong ones. Only what
    passes these `tests` of `find` counts.
    """
    if _HIDES_A_PATH.search(command) or _MAY_NEVER_END.search(command):
        return ["false"]
    dates = (f"{it - _TICK_S:.6f}" for it in (since_s, began_s))
    return ["bash", "-pc", _SCRIPT, _OUTPUT.sub(" ", command), *dates, *tests]
