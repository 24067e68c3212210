"""Jobs and steps with an image: the site's runtime makes a container, and their processes enter.

The runtime does not run the job. It runs a shell that notes its variables and its process id, and
pauses. The job's processes wait for that, and enter the shell's namespaces, as with Slurm's Pyxis.
So they remain the shim's children, in the task's cgroup: signals, saves and exit codes work as for
any job, and nothing rests on what the runtime passes on or cleans up.

All of this runs under the job's account, and with no privilege, so a mount shows nothing that the
user could not open. Of what a submitter chooses, the runtime sees only the image's name, the
working folder and the `ContainerOptions`. It keeps its state in a folder of that task alone, or a
user's jobs would share one helper process.
"""

import shlex
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

from hocket.agent.executor.container_scripts import KEEP, PREPARE, START
from hocket.agent.executor.launcher import find_program
from hocket.agent.shim.container import wish_variables, yielding_names
from hocket.agent.shim.launcher import PREFIX, STEP_PREFIX
from hocket.agent.shim.orders import ContainerOrders, Json
from hocket.agent.shim.traps import OWN_VARIABLE, PRELUDE_VARIABLE
from hocket.gate.tap_paths import DROP_BARE_PATHS
from hocket.model import words
from hocket.model.errors import HocketError

# Variables rank so: a login's, the image's, those that the user chose, Hocket's. The submitter's
# arrive under PREFIX, and the next shell restores them. $1 names those that yield to the image's.
# Apptainer keeps the GPU driver's libraries at the end of any library path, and so do we.
# The image's BASH_ENV follows the shim's prelude, as a job's own does.
_LIBRARIES = f"{PREFIX}LD_LIBRARY_PATH"
_INSIDE = f"""
{DROP_BARE_PATHS}unset PATH LANG BASH_ENV $1; HOCKET_OURS=$(export -p)
. "$0/variables"; cd "$PWD"; eval "$HOCKET_OURS"
for HOCKET_NAME in $1; do
    eval "[ -z \\"\\${{$HOCKET_NAME+set}}\\" ]" || unset "{PREFIX}$HOCKET_NAME"
done
case ${{{_LIBRARIES}+set}}:$LD_LIBRARY_PATH in set*:/.singularity.d/libs)
    {_LIBRARIES}=${{{_LIBRARIES}:+${_LIBRARIES}:}}/.singularity.d/libs
esac
[ "${{{PREFIX}BASH_ENV+set}}" ] ||
    export {PREFIX}{OWN_VARIABLE}="$BASH_ENV" {PREFIX}BASH_ENV="${PRELUDE_VARIABLE}"
shift; exec "$@"
"""

_NSENTER = '--target="$pid" --user --mount --root --preserve-credentials /bin/sh -c {}'

_ENTER = f"""
until [ -s "$0/pid" ]; do sleep 0.1; done
read -r pid <"$0/pid"
exec nsenter {_NSENTER.format(shlex.quote(_INSIDE))} "$0" "$@"
"""

# $1 is the id of the keeper, which may still be root's, and $2 the container's number. The PATH is
# the job's by now.
_ENTER_STEP = f"""
keeper=$1 folder=$0/$2; shift 2
is_gone() {{ case $(LC_ALL=C; kill -0 "$keeper" 2>&1) in *"No such"*) ;; *) false; esac; }}
while [ ! -s "$folder/shared/pid" -o -e "$folder.over" ]; do
    if [ -e "$folder.over" ] || is_gone; then
        echo "hocket: the container failed ($(command -p tail -n 10 "$folder.output"))" >&2
        exit 125
    fi
    command -p sleep 0.05
done
read -r pid <"$folder/shared/pid"
exec "$(command -pv nsenter)" \\
    {_NSENTER.format(shlex.quote(_INSIDE.replace(PREFIX, STEP_PREFIX)))} \\
    "$folder/shared" "$@"
"""


@dataclass(frozen=True)
class ContainerRuntime:
    program: Path
    options: list[str]

    @classmethod
    def find(cls, setting: list[str]) -> "ContainerRuntime":
        """From the site's `container_runtime`: a program, and options for every container."""
        if Path(setting[0]).name not in START:
            known = words.listing(list(START))
            raise HocketError(f"the container runtimes are {known}, and not {setting[0]}")
        return cls(find_program(setting[0], "the container runtime"), setting[1:])

    def start(self, wish: Json, folder: Path, workdir: Path) -> list[str]:
        """The command that makes a task's container, and then runs until it is killed."""
        wishes = [f"{name}={value}" for name, value in wish_variables(wish).items()]
        return ["/usr/bin/env", *wishes, *self._start(folder, workdir)]

    def for_steps(
        self, folder: Path, launcher: list[str], environment: dict[str, str]
    ) -> ContainerOrders:
        return ContainerOrders(
            keep=[*launcher, "/bin/sh", "-c", KEEP, str(folder), *self._start(folder, Path("/"))],
            enter=["/bin/sh", "-c", _ENTER_STEP, str(folder)],
            environment=environment,
        )

    def _start(self, folder: Path, workdir: Path) -> list[str]:
        arguments = map(str, (self.program, folder, workdir, *self.options))
        return ["/bin/sh", "-c", PREPARE + START[self.program.name], "hocket", *arguments]


def enter_container(folder: str, yielding: Iterable[str]) -> list[str]:
    """What to put before a command, to run it in the container once that is ready.

    The image's variables replace those of the submitter's that are `yielding`.
    """
    return ["/bin/sh", "-c", _ENTER, f"{folder}/shared", yielding_names(yielding)]
