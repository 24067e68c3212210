"""The commands of Slurm's that scripts, submitit and Lightning use. See docs/batch-scripts.md."""
