"""The commands of Slurm's that Hocket has. Every command imports this, so it imports nothing."""

SLURM_COMMANDS = (
    "sbatch",
    "srun",
    "salloc",
    "sbcast",
    "squeue",
    "sacct",
    "scancel",
    "scontrol",
    "sinfo",
    "sacctmgr",
    "sshare",
)
