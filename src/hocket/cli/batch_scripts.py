"""`hocket submit job.sbatch`: the job that a Slurm script asks for, before options override it."""

import re
import shutil
from itertools import dropwhile
from pathlib import Path
from typing import Any

from hocket.cli.output import note
from hocket.client import Client
from hocket.model import patterns
from hocket.model.errors import HocketError
from hocket.slurm.batch import job_fields, tell_if_no_gpu, with_sizes
from hocket.slurm.script import is_batch_script, options_of, read_script

# The options that change how the script's lines are read.
_SLURM_NAMES = {"pool": "partition", "array": "array", "image": "container-image"}
_SHELL = patterns.lazy(r"(ba|da|z|k|c|tc)?sh")
_BEFORE_A_COMMAND = patterns.lazy(
    r"(.*/)?(env|nohup|nice|time|timeout|stdbuf)|\w+=.*|-.*|[0-9.]+[smhd]?", re.S
)
_SHELL_OPTION = patterns.lazy(r"[-+].*")
_TAKES_A_WORD = patterns.lazy(r"[-+][a-zA-Z]*[oO]|--(rc|init-)file")


def check_lines_are_not_ignored(fields: dict[str, Any]) -> None:
    """Refuses a job that would run a batch script as a plain command, unless it says so."""
    if "process_per" in fields:
        return
    words, runner = list(dropwhile(_BEFORE_A_COMMAND.fullmatch, fields["command"])), "this"
    if words and _SHELL.fullmatch(Path(words[0]).name):
        runner = words.pop(0)
        while words and _SHELL_OPTION.fullmatch(words[0]):
            del words[: 2 if _TAKES_A_WORD.fullmatch(words[0]) else 1]
    name = words[0] if words else ""
    if "/" not in name and not is_batch_script(Path(fields["workdir"], name)):
        name = shutil.which(name) or name
    if is_batch_script(Path(fields["workdir"], name)):
        advice = f"use `hocket submit {name}`, or give --process-per to run it as it stands"
        raise HocketError(f"{runner} would ignore the #SBATCH lines; {advice}")


def script_fields(given: dict[str, Any], site: Path | None) -> dict[str, Any]:
    """The fields of the `JobSpec`, or none if the command is not a batch script.

    `given` has those that were given as options. With `process_per` a script is a plain command.
    """
    command = given.get("command")
    if "process_per" in given or not (command and is_batch_script(Path(command[0]))):
        return {}
    script = read_script(Path(command[0]))
    options = options_of(script, {})
    options |= {name: given[field] for field, name in _SLURM_NAMES.items() if field in given}
    with Client.for_site(site) as client:
        pools = client.pools()
    options = with_sizes(options, given, pools)
    if given.get("min_accelerators") and "ntasks" in options:
        raise HocketError("with a range of sizes, use --ntasks-per-node in place of --ntasks")
    fields = job_fields(script, command, options, pools, note)
    is_spread = fields["accelerators"] != given.get("accelerators", fields["accelerators"])
    if is_spread and given.get("min_accelerators"):
        advice = "give a range of --nodes with --gpus-per-node"
        raise HocketError(f"the script's tasks do not fill their servers, so for a range, {advice}")
    tell_if_no_gpu(fields["accelerators"], options, pools, note)
    if "borrow" in given and "qos" in options and not fields["borrow"]:
        fields["env"]["SLURM_JOB_QOS"] = "borrow"  # which lists show
    if "restarts" in given:
        fields["batch"]["only_if_lost"] = False
    if "stoppable" in given and (notice := fields["batch"].pop("notice")):
        fields["warning_signal"] = notice["signal"]  # on which it saves
        if notice["to_script"]:
            fields["batch"]["notice"] = notice | {"before_s": 0}
    return fields
