"""Skips the tests that need an optional package. Run as a module, it fails if any is missing."""

import os
import shutil
import sys
from importlib.util import find_spec
from pathlib import Path

import pytest

PACKAGES = "torch", "accelerate", "lightning", "transformers", "submitit", "hydra"
PACKAGES += "datasets", "peft", "tensorboard"
PROGRAMS = (
    "chromium",
    "nft",
    "tc",
    "fence_dummy",
    "podman",
    "runc",
    "newuidmap",
    "busybox",
    "mpirun.openmpi",
)
APPTAINER = Path(sys.prefix, "apptainer/bin/apptainer")
CONDA_PYTHON = Path(sys.prefix, "conda-python/bin/python")
SLURM = Path(sys.prefix, "slurm")  # Debian's packages, unpacked
SLURM_DATABASE = Path(sys.prefix, "slurmdbd")  # likewise
NEWEST_SLURM = Path(sys.prefix, "newest-slurm")  # with the C library that it needs
PROMETHEUS = Path(sys.prefix, "prometheus")  # unpacked


def needs(*packages: str) -> pytest.MarkDecorator:
    missing = [package for package in packages if not find_spec(package)]
    return pytest.mark.skipif(bool(missing), reason=f"{missing} not installed: see docs/pytorch.md")


def all_missing() -> list[str]:
    path = os.pathsep.join([*os.get_exec_path(), "/usr/sbin", "/sbin"])
    missing = [name for name in PACKAGES if not find_spec(name)]
    missing += [
        it.name for it in (SLURM, SLURM_DATABASE, NEWEST_SLURM, PROMETHEUS) if not it.exists()
    ]
    if shutil.which("micromamba"):
        missing += [it.name for it in (APPTAINER, CONDA_PYTHON) if not it.exists()]
    return missing + [name for name in PROGRAMS if not shutil.which(name, path=path)]


if __name__ == "__main__" and (names := all_missing()):
    sys.exit(f"Tests would be skipped, since these could not be installed: {', '.join(names)}")
