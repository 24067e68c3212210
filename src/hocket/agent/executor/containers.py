"""Jobs with an `image`: the site's runtime makes one container for a task, and its processes enter.

The runtime does not run the job. It runs a shell that notes its variables and its process id, and
pauses. The job's processes wait for that, and enter the shell's namespaces, as with Slurm's Pyxis.
So they remain the shim's children, in the task's cgroup: signals, saves and exit codes work as for
any job, and nothing rests on what the runtime passes on or cleans up.

All of this runs under the job's account, and with no privilege. Of what a submitter chooses, the
runtime sees only the image's name and the working folder, and `JobSpec` restricts both. It keeps
its state in a folder of that task alone, or a user's jobs would share one helper process.
"""

import shlex
from dataclasses import dataclass
from pathlib import Path

from hocket.agent.executor.launcher import find_program
from hocket.model import words
from hocket.model.errors import HocketError

_PAUSE = """
trap '' HUP INT TERM
export -p >"$0/variables" && echo $$ >"$0/pid" && while kill -STOP $$; do :; done
"""

_PREPARE = f"""
program=$1 folder=$2 workdir=$3 image=$4 shared=$2/shared pause={shlex.quote(_PAUSE)}
shift 4 && mkdir "$shared" || exit
export XDG_RUNTIME_DIR="$folder" TMPDIR="$folder"
options=" $* "
mounts() {{
    printf '%s\\n' /dev "$shared" "$HOME" "$workdir" | sort -u | while IFS= read -r path; do
        case $options in *[\\ =,]"$path:$path"[\\ :,]*) continue; esac  # the site mounts it
        [ "$path" = / ] || [ ! -d "$path" ] || printf -- "$1\\n" "$path" "$path"
    done
}}
set -f; IFS='
'
"""

# Each starts the container. "$@" are the site's own options, which come last and so prevail.
_START = {
    "podman": """
        set -- $(mounts --volume=%s:%s) "$@"
        images=$HOME/.local/share/containers/storage logins=$HOME/.config/containers/auth.json
        [ ! -d "$images" ] || set -- --storage-opt=.imagestore="$images" "$@"
        [ ! -f "$logins" ] || set -- --authfile="$logins" "$@"
        export HOME="$folder" && mkdir -p "$HOME/.config/containers"
        printf '[engine]\\nlock_type="file"\\n' >"$HOME/.config/containers/containers.conf"
        exec "$program" run --quiet --log-level=error --log-driver=none --events-backend=none \\
            --root="$folder/storage" --cgroup-manager=cgroupfs --cgroups=no-conmon \\
            --userns=keep-id --user="$(id -u):$(id -g)" --security-opt=label=disable \\
            --network=host --pid=host --ipc=host --uts=host --no-healthcheck \\
            --workdir=/ --entrypoint=/bin/sh "$@" -- "$image" -c "$pause" "$shared"
    """,
    "apptainer": """
        exec "$program" exec --userns --cleanenv $(mounts --bind=%s:%s) "$@" \\
            "$image" /bin/sh -c "$pause" "$shared"
    """,
    "enroot": """
        export ENROOT_RUNTIME_PATH="$folder/enroot"
        exec "$program" start --rw $(mounts '--mount\\n%s:%s') "$@" -- \\
            "$image" /bin/sh -c "$pause" "$shared"
    """,
}

# The image's variables come first. Ours prevail, but for the two that describe the host's files.
_INSIDE = 'unset PATH LANG; ours=$(export -p); . "$0/variables"; eval "$ours"; exec "$@"'

_ENTER = f"""
until [ -s "$0/pid" ]; do sleep 0.1; done
read -r pid <"$0/pid"
exec nsenter --target="$pid" --user --mount --root --preserve-credentials \\
    /bin/sh -c {shlex.quote(_INSIDE)} "$0" "$@"
"""


@dataclass(frozen=True)
class ContainerRuntime:
    program: Path
    options: list[str]

    @classmethod
    def find(cls, setting: list[str]) -> "ContainerRuntime":
        """From the site's `container_runtime`: a program, and options for every container."""
        if Path(setting[0]).name not in _START:
            known = words.listing(list(_START))
            raise HocketError(f"the container runtimes are {known}, and not {setting[0]}")
        return cls(find_program(setting[0], "the container runtime"), setting[1:])

    def start(self, image: str, folder: Path, workdir: Path) -> list[str]:
        """The command that makes the container, and then runs until it is killed."""
        arguments = map(str, (self.program, folder, workdir, image, *self.options))
        return ["/bin/sh", "-c", _PREPARE + _START[self.program.name], "hocket", *arguments]


def enter_container(folder: Path) -> list[str]:
    """What to put before a command, to run it in the container once that is ready."""
    return ["/bin/sh", "-c", _ENTER, str(folder / "shared")]
