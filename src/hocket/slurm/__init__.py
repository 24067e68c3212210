"""Slurm's commands, as far as batch scripts, submitit and Lightning use them. See docs/slurm.md."""
