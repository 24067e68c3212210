"""`sbcast`: copies a file to each of the job's servers, through the input of a step."""

import os
import stat
from collections.abc import Sequence
from pathlib import Path

from hocket.model.errors import HocketError
from hocket.slurm.commands import SRUN
from hocket.slurm.components import EVERY_GROUP
from hocket.slurm.options import Syntax
from hocket.slurm.srun import failing_the_job, srun

_SBCAST = Syntax("f,force p,preserve j,jobid= C,compress[=] F,fanout= s,size= t,timeout= v,verbose")
# The file appears whole, also where servers share its folder, or it is the source itself.
_RECEIVE = """set -e
new=$(mktemp -- "$1.XXXXXX"); trap 'rm -f -- "$new"' EXIT
cat >"$new"; [ "$(wc -c <"$new")" -eq "$2" ]; chmod "$3" "$new"
[ -z "$4" ] || touch -d "@$4" "$new"
if [ -z "$5" ] && [ -e "$1" ] && ! cmp -s "$new" "$1"; then
    echo "sbcast: error: $1 exists; add --force" >&2; exit 1
fi
mv -fT "$new" "$1"
"""


def sbcast(arguments: Sequence[str]) -> int:
    with failing_the_job():
        options, paths = _SBCAST.parse(arguments, mixed=True)
    if len(paths) != 2:
        raise HocketError("name a source and a destination")
    if not ("jobid" in options or os.environ.keys() & {"SLURM_JOB_ID", "HOCKET_JOB"}):
        raise HocketError("outside a job, name one with --jobid")
    source, destination = Path(paths[0]), Path(paths[1]).absolute()
    if paths[1].endswith("/"):
        destination /= source.name
    with source.open("rb") as file:
        os.dup2(file.fileno(), 0)
    status = os.fstat(0)
    preserves = "preserve" in options or "SBCAST_PRESERVE" in os.environ
    forces = "force" in options or "SBCAST_FORCE" in os.environ
    for name in set(SRUN.variables) - {"SLURM_JOB_ID"} | {"SLURM_HOSTFILE"}:
        os.environ.pop(name, None)
    job = [f"--jobid={options['jobid']}"] if "jobid" in options else []
    job += [f"--het-group={EVERY_GROUP}"] * ("+" not in options.get("jobid", ""))
    return srun(
        [
            *("--overlap", "--ntasks-per-node=1", *job, "/bin/sh", "-c", _RECEIVE, "sbcast"),
            *(str(destination), str(status.st_size), f"{stat.S_IMODE(status.st_mode):o}"),
            *(str(int(status.st_mtime)) * preserves, "force" * forces),
        ]
    )
