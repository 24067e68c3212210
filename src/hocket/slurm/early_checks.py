"""Looks at a script's `srun` commands as it is submitted, so that it does not wait only to fail."""

import os
from collections.abc import Callable
from pathlib import PurePath

from hocket.model import patterns
from hocket.model.batch import beginning
from hocket.model.errors import HocketError
from hocket.slurm.allocation import Allocation
from hocket.slurm.commands import SRUN, UNKNOWN, check_one_component
from hocket.slurm.options import Options
from hocket.slurm.shape import gpu_counts, node_range
from hocket.slurm.shell import commands_of

_NOT_A_SHELL = patterns.lazy(r"#!(?!.*\b(ba|da|z|k)?sh\b)")
_HAS_ITS_OWN_SRUN = patterns.lazy(r"\b(function\s+srun\b|srun\s*\(\s*\)|alias\s+srun=)")
_MISSING_COMMAND = patterns.lazy(r"(sstat|sattach) ")
_KNOWN_OPTION = patterns.lazy(r"--[\w-]+=|-\w")


def check_steps(
    script: str, allocation: Allocation | None, has_image: bool, tell: Callable[[str], object]
) -> None:
    """Refuses a script that is sure to run a step that srun refuses, and warns if it only may.

    A heterogeneous job has no one allocation, so only its first options are checked.
    """
    if not _can_be_read(script):
        return
    for line, words, is_sure in commands_of(beginning(script)):
        where = f"line {line} of the script"
        if missing := _MISSING_COMMAND.match(" ".join([*words[:3], ""])):
            tell(f"Hocket has no `{missing[1]}`, so {where} will fail; see docs/slurm.md.")
        if PurePath(words[0]).name != "srun":
            continue
        if has_image:
            raise HocketError(
                f"{where}: there is no srun in a container; leave it out on one server, "
                "or use `hocket submit --image IMAGE --accelerators N -- COMMAND`"
            )
        try:
            _check(words[1:], allocation)
        except HocketError as error:
            why = str(error).replace(UNKNOWN, "...")
            if is_sure and words[0] == "srun":
                raise HocketError(f"{where}: srun: {why}") from None
            tell(f"The job will fail if it reaches {where}: srun: {why}")
    try:
        SRUN.from_variables(os.environ if "srun" in script else {}, {})
    except HocketError as error:  # the script may yet unset it
        tell(f"The job will fail if srun gets this variable of yours: {error}")


def needs_runtime(script: str) -> bool:
    """Whether it is sure to start a step in a container."""
    if "--container-image" not in script or not _can_be_read(script):
        return False
    return any(
        is_sure and words[0] == "srun" and _known_options(words[1:])[0].get("container-image")
        for _, words, is_sure in commands_of(beginning(script))
    )


def _can_be_read(script: str) -> bool:
    return not (_NOT_A_SHELL.match(script) or _HAS_ITS_OWN_SRUN.search(script))


def _known_options(words: list[str]) -> tuple[Options, list[str]]:
    if words[:1] in (["--help"], ["-h"], ["--usage"], ["--version"], ["-V"]):
        return {}, []
    # A word such as $OPTIONS may become any number of words, so nothing after it can be judged.
    doubts = [
        at for at, word in enumerate(words) if UNKNOWN in word and not _KNOWN_OPTION.match(word)
    ]
    return SRUN.parse([*words[: doubts[0]], UNKNOWN] if doubts else words)


def _check(words: list[str], allocation: Allocation | None) -> None:
    options, command = _known_options(words)
    if not allocation:
        return
    if options.get("het-group", "0") not in ("0", UNKNOWN):
        raise HocketError("--het-group works only in the script of a heterogeneous job")
    check_one_component(command)
    if command[:1] == [UNKNOWN] or not command:  # later options may override these
        return
    known = {name: value for name, value in options.items() if UNKNOWN not in value}
    nodes, has = (node_range(known) or (1, 1))[0], len(allocation.tasks)
    if nodes > has and "ntasks" not in options:
        raise HocketError(f"it asks for {nodes} nodes, and the job has {has}")
    gpus = gpu_counts(known)
    if (most := max(gpus.per_node, gpus.per_task)) > (has := allocation.gpus[0]):
        raise HocketError(f"it asks for {most} GPUs on a node, and the job has {has}")
