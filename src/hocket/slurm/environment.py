"""Which of the caller's variables a job or a step gets, as `--export` says."""

import os
import re

from hocket.model.batch import TORCHRUN_VARIABLE

# These find the site and the user's credentials, for a job that runs `scontrol` or `sbatch`.
_ALWAYS = "HOCKET_SITE", "HOCKET_USER"
# These describe the caller's own job or server.
_NEVER = re.compile(r"(HOCKET|SLURM|SLURMD)_.*|CUDA_VISIBLE_DEVICES|HOSTNAME|_")
_NOT_TEXT = re.compile("[\ud800-\udfff]")  # as Python holds bytes that are not UTF-8


def exported(export: str) -> dict[str, str]:
    """Reads ALL, NONE, or a list such as ALL,SEED=1,DATA."""
    items = export.split(",")
    everything = any(item.upper() == "ALL" for item in items)
    shells = os.environ.get(TORCHRUN_VARIABLE, "").split(",")  # true only of the caller's shell
    variables = {
        name: value
        for name, value in os.environ.items()
        if name in (*_ALWAYS, *items)
        or (everything and not _NEVER.fullmatch(name) and name not in shells)
        if not _NOT_TEXT.search(name + value)
    }
    return variables | dict(item.split("=", 1) for item in items if "=" in item)
