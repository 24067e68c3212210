"""Keeps the jobs of a guest from the Slurm whose allocation it runs in."""

import os

COMMANDS_VARIABLE = "HOCKET_GUEST_COMMANDS"  # the folder with Hocket's `srun` and its kin


def apart_from_the_landlord(path: str) -> dict[str, str]:
    """Hocket's commands come first, and the outer ones fail for want of their settings."""
    if not (commands := os.environ.get(COMMANDS_VARIABLE)):
        return {}
    return {"PATH": os.pathsep.join([commands, path]), "SLURM_CONF": os.devnull}
