"""`hocket submit job.sbatch`: the job that a Slurm script asks for, before options override it."""

from pathlib import Path
from typing import Any

from hocket.cli.output import note
from hocket.client import Client
from hocket.model.errors import HocketError
from hocket.slurm.batch import is_batch_script, job_fields, options_of, read_script, resized

# The options that change how the script's lines are read.
_SLURM_NAMES = {"pool": "partition", "array": "array", "image": "container-image"}


def script_fields(given: dict[str, Any], site: Path | None) -> dict[str, Any]:
    """The fields of the `JobSpec`, or none if the command is not a batch script.

    `given` has those that were given as options. With `process_per` a script is a plain command.
    """
    if "process_per" in given:
        return {}
    match command := given.get("command"):
        case ["bash" | "sh", name, *_] if is_batch_script(Path(name)):
            advice = f"use `hocket submit {name}`, or give --process-per to run it as it stands"
            raise HocketError(f"{command[0]} would ignore the #SBATCH lines; {advice}")
        case [name, *_] if is_batch_script(Path(name)):
            script = read_script(Path(name))
        case _:
            return {}
    options = options_of(script, {})
    if "accelerators" in given:
        options = resized(options, given["accelerators"])
    options |= {name: given[field] for field, name in _SLURM_NAMES.items() if field in given}
    with Client.for_site(site) as client:
        fields = job_fields(script, command, options, client.cluster().pools, note)
    if "restarts" in given:
        fields["batch"]["only_if_lost"] = False
    if "stoppable" in given and (notice := fields["batch"].pop("notice")):
        fields["warning_signal"] = notice["signal"]  # on which it saves
    return fields
