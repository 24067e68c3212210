"""Programs that run a command of their arguments, such as `uv run`, and their switches.

A switch is an option that takes no value. The word after one is the command, whatever its name.
"""

import re
from collections.abc import Sequence

from hocket.model import patterns

BARE_OPTION = patterns.lazy(r"-\w|--[\w-]+")  # the next word may be its value

_MOST_OWN_WORDS = 32  # of one wrapper
_OF_ANY = "ilqv"
_SHORT_SWITCHES = {
    "python": "uBEIOPSs",
    "time": "ap",
    "numactl": "ab",
    "srun": "uKOQsX",
    "uv": "nUms",
    "poetry": "n",
    "pdm": "ngs",
    "pixi": "x",
    "conda": "s",
    **dict.fromkeys(("mamba", "micromamba", "pipenv", "env", "exec", "eval", "timeout"), ""),
    **dict.fromkeys(("nice", "nohup", "stdbuf", "taskset"), ""),
    **dict.fromkeys(("docker", "podman", "apptainer", "singularity"), ""),
    **dict.fromkeys(("export", "local", "declare", "typeset", "readonly"), ""),
}
_LONG_SWITCH = patterns.lazy(
    r"""--(
        (no|all)-(?!extra$|group$|mount$|.*-package$).*|quiet|verbose|debug(-wrapper-scripts)?
        |frozen|locked|offline|active|isolated|exact|(only-)?dev|upgrade|reinstall|refresh
        |compile-bytecode|managed-python|native-tls|system-certs
        |ansi|global|site-packages|recreate|as-is|clean-env|skip-deps|executable|force-activate
        |live-stream|ignore-environment|append|portability|localalloc|all|balancing
        |label|unbuffered|exclusive|overlap|overcommit|kill-on-bad-exit|nv|rocm|cleanenv
    )""",
    re.VERBOSE,
)
_PYTHON = patterns.lazy(r"python[\d.]*")
_OPERAND = patterns.lazy(r"run|exec|\w+=.*|[\d.]+[smhd]?|0x\w+|.*\.(sif|sqsh)|\w+://.*", re.DOTALL)


def is_a_wrapper(name: str) -> bool:
    """Any variable may be one."""
    return name in _SHORT_SWITCHES or name.startswith("$") or bool(_PYTHON.fullmatch(name))


def ends_with_a_switch(words: Sequence[str]) -> bool:
    """Whether the last word is a wrapper's switch, and not an option of the wrapped program."""
    letters, is_switch, takes_a_value = "", False, False
    for at, word in enumerate(words):
        if word.startswith("-"):
            is_listed = word[1] in letters if len(word) == 2 else _LONG_SWITCH.fullmatch(word)
            is_switch = bool(letters and is_listed)
            takes_a_value = not is_switch and bool(BARE_OPTION.fullmatch(word))
            continue
        if not (takes_a_value or word in ("run", "exec")) or not at:
            letters = _letters_of(word, is_first=not at)
        is_switch = takes_a_value = False
    return is_switch


def names_no_program(words: Sequence[str]) -> bool:
    """Whether all the words are wrappers and their own, so that the next one is the command."""
    takes_a_value = False
    for count, word in enumerate(words, 1):
        is_own = takes_a_value or word.startswith("-") or _OPERAND.fullmatch(word)
        if not (is_own or is_a_wrapper(word.rpartition("/")[2])):
            return False
        takes_a_value = bool(BARE_OPTION.fullmatch(word)) and not ends_with_a_switch(
            words[max(0, count - _MOST_OWN_WORDS) : count]
        )
    return not takes_a_value


def _letters_of(word: str, is_first: bool) -> str:
    """A wrapper's short switches, or none if it is no wrapper. `$UV` stands for uv."""
    name = _PYTHON.sub("python", word.rpartition("/")[2].strip("${}").lower())
    is_known = name in _SHORT_SWITCHES or (is_first and word.startswith("$"))
    return _OF_ANY + _SHORT_SWITCHES.get(name, "") if is_known else ""
