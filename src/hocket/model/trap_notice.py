"""What a submitter should know about a script's traps, and how it goes on. It ends no job."""

import re
from itertools import pairwise
from pathlib import PurePosixPath

from hocket.model import patterns
from hocket.model.errors import HocketError
from hocket.model.spec import JobSpec

_TRAP = patterns.lazy(
    r"^(?:[^#\n]*[;&|({\s])?trap\s+(?!''|\"\"|-).*\b(SIG)?(TERM|EXIT|15|0)\b", re.M
)
_NOT_RUN = patterns.lazy(r"\(\s*trap\s")  # in a subshell
_FOR_SUCCESS = patterns.lazy(r'\$\?"? +(==?|-eq) +"?0')
_OTHER_SHELL = patterns.lazy(r"(#!\s*)?(\S*/)?(env\s+)?(da|z|k)?sh\s")
_ON_EXIT = patterns.lazy(r"^(?:[^#\n]*[;&|({\s])?trap\s+(?!''|\"\"|-)(.*)\b(EXIT|0)\b", re.M)
_REMOVAL = patterns.lazy(r"\s*rm\s([^;&|]*)")
_REDIRECTION = patterns.lazy(r"(?:\b\d+)?>[>&]?\s*[^\s;&|()<>]*")
_LAUNCHERS = "srun", "torchrun", "accelerate", "deepspeed", "mpirun"
_PUBLISHES = patterns.lazy(r"publish|upload|deploy|push")
_ENDS_AT_ERRORS = patterns.lazy(r"(set|sh) -[a-z]{0,8}e|errexit")
_RUNS_FIRST = "If its script ends by itself, its trap on EXIT runs before --after-save."


def refuse_a_tidying_trap(spec: JobSpec) -> None:
    """One that begins by removing what `--after-save` needs would lose the finished model."""
    needed = _words(spec.after_save or "")
    for trap in _ON_EXIT.finditer(spec.code if needed else ""):
        removal = _REMOVAL.match(trap[1].lstrip("'\""))
        for path in _words(_REDIRECTION.sub(" ", removal[1])) if removal else ():
            if any(f"{it}/".startswith(f"{path.removesuffix('/*')}/") for it in needed):
                raise HocketError(
                    f"when the script ends, its trap on EXIT would remove {path} before "
                    "--after-save has run; take that out of the trap"
                )


def _words(text: str) -> list[str]:
    """Without options, quotes, braces, and the slash that ends a path."""
    words = re.split(r"[\s;&|()<>]+", re.sub(r"['\"{}]", "", text))
    return [it.rstrip("/") for it in words if it.rstrip("/") and not it.startswith("-")]


def trap_notice(spec: JobSpec) -> str:
    """Empty if there is nothing to say."""
    return _of_traps(spec) or _of_publishing(spec.code)


def _of_publishing(code: str) -> str:
    """A script goes on after its trainer's crash, even one that a dead peer has caused."""
    lines = [it.partition("#")[0] for it in code.replace("\\\n", " ").split("\n")]
    commands = [words for it in ";".join(lines).split(";") if (words := it.split())]
    if _ENDS_AT_ERRORS.search(code):
        return ""
    for first, then in pairwise(commands):
        is_alone = first[0] in _LAUNCHERS and not {"&&", "||", "&"} & {*first}
        if is_alone and any(map(_PUBLISHES.search, then[:2])) and then[0] != "echo":
            return f"Its script publishes even if {first[0]} has failed. Join the two with &&."
    return ""


def _of_traps(spec: JobSpec) -> str:
    if spec.after_save:
        has_trap = spec.after_save.strip() != ":" and _ON_EXIT.search(spec.code)
        return _RUNS_FIRST if has_trap else ""
    if not _TRAP.search(spec.code):
        return ""
    is_for_script = spec.batch and spec.batch.notice and spec.batch.notice.to_script
    if spec.trainer == PurePosixPath(spec.command[0]).name or (spec.stoppable and is_for_script):
        return "Its script gets the signal, and goes on after a trap that has no `exit`."
    if spec.stoppable:
        return "It has a trap, which no stop runs, so it will decline stops. Give --after-save."
    if _OTHER_SHELL.match(spec.code.lstrip()):
        return "Only bash can be kept from going on after its trap. Use bash, or --after-save."
    if _NOT_RUN.search(spec.code):
        return "If it is cancelled or out of time, no trap of a subshell runs. Use --after-save."
    if any(_FOR_SUCCESS.search(line) for line in spec.code.splitlines() if _TRAP.match(line)):
        return "If it is cancelled or out of time, its trap sees a $? of 143. Use --after-save."
    return ""
