"""Advice for a command line that was not understood, above all one in Slurm's words."""

from collections.abc import Sequence

_COMMANDS = {
    "sbatch": "submit",
    "srun": "submit --follow",
    "salloc": "shell",
    "squeue": "jobs",
    "sacct": "jobs --all",
    "scancel": "cancel",
    "scontrol": "status",
    "sinfo": "cluster",
    "sshare": "shares",
}
_OPTIONS = {
    **dict.fromkeys(
        ["--gpus", "-G", "--gres", "--gpus-per-node", "--nodes", "-N"],
        "--accelerators, which counts them over all servers",
    ),
    **dict.fromkeys(["--ntasks", "--ntasks-per-node"], "--process-per"),
    **dict.fromkeys(["--cpus-per-task", "-c"], "--cores, for each server"),
    **dict.fromkeys(["--job-name", "-J"], "--name"),
    **dict.fromkeys(["--partition", "-p"], "--pool"),
    **dict.fromkeys(["--account", "-A"], "--tenant"),
    "--mem": "--memory",
    "--time": "--time-limit",
    "--chdir": "--workdir",
    "--export": "--env",
    "--container-image": "--image",
    "--wait": "--follow",
}


def advice_for(arguments: Sequence[str], unknown_option: str | None) -> str | None:
    """What to say in place of the parser's own complaint, if there is anything better."""
    command = arguments[0] if arguments else ""
    if command in _COMMANDS:
        return f"for Slurm's {command}, use `hocket {_COMMANDS[command]}`; see docs/slurm.md"
    if command in ("submit", "shell") and unknown_option in _OPTIONS:
        return f"for Slurm's {unknown_option}, use {_OPTIONS[unknown_option]}"
    if command == "exec" and unknown_option:
        example = "`hocket exec 12 -- ls -l`"
        return f"exec has no option {unknown_option}; put -- before the command, as in {example}"
    return None
