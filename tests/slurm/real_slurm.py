"""Runs scripts under Debian's Slurm, on four nodes of 96 cores, 960 GiB and 8 GPUs.

`make test-tools` unpacks it into the virtual environment, where it hides none of Hocket's commands.
"""

import os
import subprocess
from collections.abc import Sequence
from pathlib import Path

from tests.installed import SLURM, SLURM_DATABASE

NAMESPACES = "--net", "--mount", "--uts", "--pid", "--fork", "--kill-child", "--mount-proc"


def outputs(scripts: Sequence[str], folder: Path) -> list[str | None]:
    """What each script printed, or None if it was refused or never started."""
    folder.mkdir(exist_ok=True)
    for number, script in enumerate(scripts):
        (folder / f"{number}.sbatch").write_text(f"#!/bin/bash\n{script}\n")
    _run(folder, SLURM)
    files = (folder / f"{number}.out" for number in range(len(scripts)))
    return [file.read_text() if file.exists() else None for file in files]


def on_login_node(script: str, folder: Path) -> None:
    """Runs it in that folder, at a site that keeps accounts."""
    (folder / "login.sh").write_text(script)
    _run(folder, SLURM, SLURM_DATABASE)


def _run(folder: Path, *packages: Path) -> None:
    command = ["unshare", *NAMESPACES, "bash", Path(__file__).with_suffix(".sh"), *packages]
    variables = {"PATH": f"/usr/sbin:/sbin:{os.defpath}"}
    subprocess.run(command, cwd=folder, env=variables, stdin=subprocess.DEVNULL, check=True)
