"""Runs scripts under one of Debian's Slurms, on four nodes of 96 cores, 960 GiB and 8 GPUs.

`make test-tools` unpacks them into the virtual environment, where they hide no command of Hocket's.
"""

import gzip
import os
import re
import subprocess
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

import pytest

from tests.installed import NEWEST_SLURM, SLURM, SLURM_DATABASE

NAMESPACES = "--net", "--mount", "--uts", "--pid", "--fork", "--kill-child", "--mount-proc"


class RealSlurm(NamedTuple):
    name: str
    packages: tuple[Path, ...]  # the first has Slurm's commands

    def outputs(self, scripts: Sequence[str], folder: Path) -> list[str | None]:
        """What each script printed, or None if it was refused or never started."""
        folder.mkdir(exist_ok=True)
        for number, script in enumerate(scripts):
            (folder / f"{number}.sbatch").write_text(f"#!/bin/bash\n{script}\n")
        self._run(folder)
        files = (folder / f"{number}.out" for number in range(len(scripts)))
        return [file.read_text() if file.exists() else None for file in files]

    def on_login_node(self, script: str, folder: Path) -> None:
        """Runs it in that folder, at a site that keeps accounts."""
        (folder / "login.sh").write_text(script)
        self._run(folder, "login.sh")

    def manual(self, command: str, title: str) -> str:
        """One section of that command's page, without fonts."""
        page = gzip.decompress(
            (self.packages[0] / f"usr/share/man/man1/{command}.1.gz").read_bytes()
        )
        parts = re.split(r'^\.SH "?([^"\n]+)"?$', re.sub(r"\\f.|\\", "", page.decode()), flags=re.M)
        return parts[parts.index(title) + 1]

    def _run(self, folder: Path, *script: str) -> None:
        if os.geteuid() != 0:
            pytest.skip("Slurm's daemons need root")
        layers = ":".join(str(each / "usr") for each in self.packages)
        command = [
            "unshare",
            *NAMESPACES,
            "bash",
            Path(__file__).with_suffix(".sh"),
            layers,
            *script,
        ]
        variables = {"PATH": f"/usr/sbin:/sbin:{os.defpath}"}
        subprocess.run(command, cwd=folder, env=variables, stdin=subprocess.DEVNULL, check=True)


OLDEST = RealSlurm("22.05", (SLURM, SLURM_DATABASE))
NEWEST = RealSlurm("newest", (NEWEST_SLURM, SLURM_DATABASE))
