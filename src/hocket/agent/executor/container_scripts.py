"""The shell scripts with which each runtime makes a container, under the job's account.

What is wished comes in the variables of `shim.container.wish_variables`. There are three folders:

    $folder  the task's, with the images that it has fetched
    $own     this container's, which for a job's own container is the same
    $files   for what is written in the container, which those of one name share
"""

import shlex

from hocket.gate.tap_paths import PACKAGE_VARIABLE

# Enroot keeps an image's variables and folder in two files of its .sqsh. $1 is `all` to read
# both, or `folder`.
_PAUSE = r"""
trap '' HUP INT TERM
[ "$1" = all -a -r /etc/environment ] && while IFS= read -r line; do
    case $line in [A-Za-z_]*=\"*\") value=${line#*=\"} line=${line%%=*}=${value%\"}; esac
    case $line in [A-Za-z_]*=*) command export "$line"; esac
done </etc/environment
[ "$1" -a -r /etc/rc ] && while read -r line; do
    case $line in 'cd "'*) line=${line#*\"}; cd "${line%%\"*}"; esac
done </etc/rc
export PWD
export -p >"$0/variables" && echo $$ >"$0/pid" && while kill -STOP $$; do :; done
"""

PREPARE = rf"""
dev= program=$1 folder=$2 workdir=$3 pause={shlex.quote(_PAUSE)}
image=$HOCKET_CONTAINER_IMAGE name=$HOCKET_CONTAINER_NAME number=$HOCKET_CONTAINER_NUMBER
writable=$HOCKET_CONTAINER_WRITABLE as_root=${{HOCKET_CONTAINER_AS_ROOT#False}}
own=$folder${{number:+/$number}} home=$HOME is_sqsh=
files=$own shared=$own/shared
[ -z "$name" ] || files=$folder/$(echo "$name $image" | sha256sum | cut -c -32)
[ "$HOCKET_CONTAINER_HOME" != False ] || home=
case $image in /*) [ -f "$image" ] && head -c 4 "$image" | grep -q hsqs && is_sqsh=all; esac
shift 3 && mkdir "$shared" && mkdir -p "$files" || exit
export XDG_RUNTIME_DIR="$folder" TMPDIR="$own"
options=" $* "
mounts() {{  # the option's format, and a further folder. The later mount at a place counts
    {{
        for path in "$2" "$shared" "$home" "$workdir"; do
            [ "$path" = / ] || [ ! -d "$path" ] || printf '%s\n' "$path:$path"
        done
        [ ! -x "${{{PACKAGE_VARIABLE}-}}" ] || echo "${PACKAGE_VARIABLE}:${PACKAGE_VARIABLE}:ro"
        printf '%s\n' "$HOCKET_CONTAINER_MOUNTS" | tr , '\n'
    }} | tac | LC_ALL=C sort -u -t : -k 2,2 | while IFS= read -r mount; do
        case $options in *[\ =,]"$mount"[\ :,]*) continue; esac  # the site mounts it
        [ -z "$mount" ] || printf -- "$1\n" "$mount"
    done
}}
set -f; IFS='
'
"""

# Each starts the container. "$@" are the site's own options, which come last and so prevail.
START = {
    # A name's files are carried over in an image, since no mount can be added to a container.
    "podman": r"""
        is_entered() (  # by more than its paused shell
            set +f; [ ! -e "$1.over" ] && its=$(readlink "/proc/$(cat "$1/shared/pid")/ns/mnt") &&
                [ "$(readlink /proc/[0-9]*/ns/mnt | grep -cxF "$its")" -gt 1 ]
        )
        images=$HOME/.local/share/containers/storage logins=$HOME/.config/containers/auth.json
        [ ! -d "$images" ] || set -- --storage-opt=.imagestore="$images" "$@"
        [ ! -f "$logins" ] || set -- --authfile="$logins" "$@"
        export HOME="$own" && mkdir -p "$HOME/.config/containers"
        printf '[engine]\nlock_type="file"\n' >"$HOME/.config/containers/containers.conf"
        set -- --log-level=error --events-backend=none --root="$folder/storage" \
            --cgroup-manager=cgroupfs "$@"
        general=$(printf '%s\n' "$@" | sed -E '/^--(storage|runtime)[a-z-]*$/{N;s/\n/=/}' |
            grep -E '^--(log-level|events-backend|root=|cgroup-manager|storage|runtime)')
        # Podmans that start together would each make a store, and a helper process.
        [ -z "$number" ] || flock -o "$folder" "$program" $general unshare true || exit
        if [ "$is_sqsh" ]; then
            flock "$files" sh -c '[ -d "$0" ] || { unsquashfs -f -q -n -no-xattrs -d "$0~" "$1" &&
                mv "$0~" "$0"; }' "$files/root" "$image" || exit
            image=$files/root && set -- --rootfs "$@"
        elif [ "$name" ]; then
            for earlier in $(tac "$files/earlier" 2>/dev/null); do
                [ -s "$folder/$earlier/shared/pid" ] || continue
                for _ in 1 2 3; do is_entered "$folder/$earlier" || break; sleep 1; done
                if is_entered "$folder/$earlier"; then  # what it writes later would be lost
                    echo "a step still runs in $name, so its options cannot change"; exit 1
                fi
                image=$("$program" $general commit --quiet --pause=false "step$earlier") || exit
                break
            done
            echo "$number" >>"$files/earlier"
        fi
        if [ "$number" ]; then set -- --name="step$number" "$@"; else set -- --workdir=/ "$@"; fi
        # Attached, it would take 20 s to notice the container's end.
        for_good=exec; [ -z "$number" ] || { for_good=; set -- --detach --pidfile="$own/pid" "$@"; }
        [ "$as_root" ] || set -- --userns=keep-id --user="$(id -u):$(id -g)" "$@"
        [ "$writable" != False ] || set -- --read-only "$@"
        $for_good "$program" run --quiet --log-driver=none --cgroups=no-conmon --user=0:0 \
            --security-opt=label=disable --network=host --pid=host --ipc=host --uts=host \
            --no-healthcheck --entrypoint=/bin/sh $(mounts --volume=%s /dev) "$@" -- \
            "$image" -c "$pause" "$shared" $is_sqsh >/dev/null || exit
        while [ -d "/proc/$(cat "$own/pid")/fd" ]; do sleep 1; done
        [ "$name" ] || "$program" $general rm --force --volumes "step$number" >/dev/null 2>&1
    """,
    # Apptainer brings in the server's /dev unless the site says otherwise, and would mount
    # a second one with nodev. It would also share the server's /tmp and /var/tmp. It looks
    # for its helpers, such as mksquashfs, on the PATH. Unless silent, it buries its error in news.
    "apptainer": r"""
        export APPTAINER_CACHEDIR="$folder/cache" PATH="$PATH:$(dirname "$(realpath "$program")")"
        [ -d "$HOME/.apptainer" ] || export APPTAINER_CONFIGDIR="$own/settings"
        case $options in *" -"[cC]" "* | *" --contain"* | *" --compat "*) dev=/dev; esac
        settings=$("$program" buildcfg | sed -n 's/^APPTAINER_CONF_FILE=//p')
        ! grep -Eqs '^\s*mount dev\s*=\s*minimal' "$settings" || dev=/dev
        set -- $(mounts --bind=%s $dev) "$@"
        for path in /tmp /var/tmp; do
            case "$options,$HOCKET_CONTAINER_MOUNTS," in  # something else is mounted there
                *[\ =,]"$path"[\ ,]* | *:"$path"[\ :,]*) continue
            esac
            [ "$path" != "$workdir" ] || continue
            mkdir -p "$files$path" && set -- --bind="$files$path:$path" "$@"
        done
        [ -z "$as_root" ] || set -- --fakeroot "$@"
        [ "$writable" != True ] || { mkdir -p "$files/top"; set -- --overlay="$files/top" "$@"; }
        case $image in /* | *:/*) ;; *) image=docker://$image; esac
        exec "$program" --silent exec --userns --cleanenv --no-mount=tmp,home "$@" \
            "$image" /bin/sh -c "$pause" "$shared" $is_sqsh
    """,
    # Enroot hands its command to the image's /etc/rc, which would put the entry point before it.
    "enroot": r"""
        export ENROOT_RUNTIME_PATH="$own/enroot" ENROOT_DATA_PATH="$files/data"
        if [ "$name" ]; then
            [ -d "$files/data/root" ] || "$program" create --name root "$image" || exit
            image=root
        fi
        [ -z "$as_root" ] || set -- --root "$@"
        [ "$writable" = False ] || set -- --rw "$@"
        set -- $(mounts '--mount\n%s' /dev | sed 's/:ro$/:none:x-create=auto,rbind,ro/') "$@"
        echo 'exec "$@"' >"$own/rc" || exit
        exec "$program" start --rc "$own/rc" "$@" -- "$image" /bin/sh -c "$pause" "$shared" folder
    """,
}

# Runs one of those for a step, until its input ends. It closes that if the container ends first.
# It stays while it has adopted a process, such as Podman's helper, which would count as the job's.
KEEP = """
own=$0/$HOCKET_CONTAINER_NUMBER
cd / && mkdir "$own" || exit
exec 3<&0 </dev/null
{
    read -r _ <&3
    until [ -s "$own/shared/pid" ]; do sleep 1; done
    kill -KILL "$(cat "$own/shared/pid")"
} &
exec 3<&-
"$@" >"$own.output" 2>&1
kill $!; wait $!; : >"$own.over"
[ "$HOCKET_CONTAINER_NAME" ] || { chmod -R u+rwX "$own"; rm -rf --one-file-system "$own"; }
while read -r adopted </proc/$$/task/$$/children; [ "$adopted" ]; do sleep 10; done
"""
