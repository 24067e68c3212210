"""Runs scripts under Debian's Slurm, on four nodes of 96 cores, 960 GiB and 8 GPUs.

`make test-tools` unpacks it into the virtual environment, where it hides none of Hocket's commands.
"""

import os
import subprocess
from collections.abc import Sequence
from pathlib import Path

from tests.installed import SLURM

NAMESPACES = "--net", "--mount", "--uts", "--pid", "--fork", "--kill-child", "--mount-proc"


def outputs(scripts: Sequence[str], folder: Path) -> list[str | None]:
    """What each script printed, or None if it was refused or never started."""
    folder.mkdir(exist_ok=True)
    for number, script in enumerate(scripts):
        (folder / f"{number}.sbatch").write_text(f"#!/bin/bash\n{script}\n")
    command = ["unshare", *NAMESPACES, "bash", Path(__file__).with_suffix(".sh"), SLURM]
    variables = {"PATH": f"/usr/sbin:/sbin:{os.defpath}"}
    subprocess.run(command, cwd=folder, env=variables, stdin=subprocess.DEVNULL, check=True)
    files = (folder / f"{number}.out" for number in range(len(scripts)))
    return [file.read_text() if file.exists() else None for file in files]
