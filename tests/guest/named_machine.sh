# As the first process of a machine of its own: a guest's life without Slurm.
set -eu
export HOCKET_SITE=$PWD/site HOME=$PWD CUDA_VISIBLE_DEVICES=0
ip link set lo up && ip address add 127.0.0.2/8 dev lo && hostname m1
printf '127.0.0.1 localhost\n127.0.1.1 m1\n' >hosts && mount --bind hosts /etc/hosts
mount -t tmpfs tmpfs /dev/shm
trap 'echo "line $LINENO failed" >&2; tail -n 30 guest.out >&2' ERR
await() {
    local deadline=$((SECONDS + 240))
    until eval "$1" 2>/dev/null; do
        [ $SECONDS -lt $deadline ] || { echo "never: $1" >&2; return 1; }
        sleep 0.3
    done
}
line=(hocket up --allocation lease --landlord "sh -c 'echo running'" --epilog "sh -c 'echo >>$PWD/epilogs'")
join() { "${line[@]}" >>guest.out 2>&1 & guest=$!; await 'hocket servers | grep -qw up'; }
nothing_is_left() { [ -z "$(ps -e -o args= | grep -E -- '-[m] hocket|/[e]tcd |[s]leep 600')" ]; }

join
timeout 240 "${line[@]}" 2>second || :
grep -q "already running on m1" second

# logind empties /dev/shm at a logout.
printf '%s\n' '#!/bin/bash' '#SBATCH --gpus=1' 'rm -rf /dev/shm/{*,.[!.]*}' 'srun touch trained' >job
hocket wait "$(hocket submit job)"
[ -e trained ]

hocket submit --restarts 3 -- sh -c 'echo >>runs; [ -e go ] || exec sleep 600' >number
await '[ -s runs ]'
kill -KILL "$(pgrep -P $guest -f hocket.lab.reaper)"
wait $guest || :
nothing_is_left

join
await '[ "$(wc -l <runs)" = 2 ]'
: >epilogs
hocket down
wait $guest
nothing_is_left
[ "$(wc -l <epilogs)" = 1 ]

touch go
join
hocket wait "$(cat number)"
hocket status "$(cat number)" | grep -q "as in a shutdown"
hocket down
wait $guest
