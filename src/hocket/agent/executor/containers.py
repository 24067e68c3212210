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
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

from hocket.agent.executor.launcher import find_program
from hocket.agent.shim.launcher import PREFIX
from hocket.agent.shim.traps import OWN_VARIABLE, PRELUDE_VARIABLE
from hocket.model import words
from hocket.model.errors import HocketError

_PAUSE = """
trap '' HUP INT TERM
export -p >"$0/variables" && echo $$ >"$0/pid" && while kill -STOP $$; do :; done
"""

_PREPARE = f"""
dev= program=$1 folder=$2 workdir=$3 image=$4 shared=$2/shared pause={shlex.quote(_PAUSE)}
shift 4 && mkdir "$shared" || exit
export XDG_RUNTIME_DIR="$folder" TMPDIR="$folder"
options=" $* "
mounts() {{  # the option's format, and a further folder
    printf '%s\\n' "$2" "$shared" "$HOME" "$workdir" | sort -u | while IFS= read -r path; do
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
        set -- $(mounts --volume=%s:%s /dev) "$@"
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
    # Apptainer brings in the server's /dev unless the site says otherwise, and would mount
    # a second one with nodev. It would also share the server's /tmp and /var/tmp. It looks
    # for its helpers, such as mksquashfs, on the PATH.
    "apptainer": """
        export APPTAINER_CACHEDIR="$folder/cache" PATH="$PATH:$(dirname "$(realpath "$program")")"
        [ -d "$HOME/.apptainer" ] || export APPTAINER_CONFIGDIR="$folder/settings"
        case $options in *" -"[cC]" "* | *" --contain"* | *" --compat "*) dev=/dev; esac
        settings=$("$program" buildcfg | sed -n 's/^APPTAINER_CONF_FILE=//p')
        ! grep -Eqs '^\\s*mount dev\\s*=\\s*minimal' "$settings" || dev=/dev
        set -- $(mounts --bind=%s:%s $dev) "$@"
        for path in /tmp /var/tmp; do
            case $options in  # the site mounts something there
                *[\\ =,]"$path"[\\ ,]* | *:"$path"[\\ :,]*) continue
            esac
            [ "$path" != "$workdir" ] || continue
            mkdir -p "$folder$path" && set -- --bind="$folder$path:$path" "$@"
        done
        exec "$program" exec --userns --cleanenv --no-mount=tmp,home "$@" \\
            "$image" /bin/sh -c "$pause" "$shared"
    """,
    "enroot": """
        export ENROOT_RUNTIME_PATH="$folder/enroot"
        exec "$program" start --rw $(mounts '--mount\\n%s:%s' /dev) "$@" -- \\
            "$image" /bin/sh -c "$pause" "$shared"
    """,
}

# Variables rank so: a login's, the image's, those that the user chose, Hocket's. The submitter's
# arrive under PREFIX, and the next shell restores them. $1 names those that yield to the image's.
# Apptainer keeps the GPU driver's libraries at the end of any library path, and so do we.
# The image's BASH_ENV follows the shim's prelude, as a job's own does.
_LIBRARIES = f"{PREFIX}LD_LIBRARY_PATH"
_INSIDE = f"""
unset PATH LANG $1; ours=$(export -p); . "$0/variables"; eval "$ours"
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

_ENTER = f"""
until [ -s "$0/pid" ]; do sleep 0.1; done
read -r pid <"$0/pid"
exec nsenter --target="$pid" --user --mount --root --preserve-credentials \\
    /bin/sh -c {shlex.quote(_INSIDE)} "$0" "$@"
"""

_OF_THE_USER = {"HOME", "USER", "LOGNAME", "TERM"}  # which runtimes make up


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


def enter_container(folder: Path, yielding: Iterable[str]) -> list[str]:
    """What to put before a command, to run it in the container once that is ready.

    The image's variables replace those of the submitter's that are `yielding`.
    """
    names = {name for name in yielding if name.isascii() and name.isidentifier()} - _OF_THE_USER
    return ["/bin/sh", "-c", _ENTER, str(folder / "shared"), " ".join(sorted(names))]
