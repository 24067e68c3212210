# On the login node of a real Slurm: a guest's life, through three allocations.
set -eu
export HOCKET_SITE=$PWD/site HOME=$PWD
mount -t tmpfs tmpfs /dev/shm
trap 'tail -n 30 guest-*.out >&2' ERR
await() {
    local deadline=$((SECONDS + 240))
    until eval "$1" 2>/dev/null; do
        [ $SECONDS -lt $deadline ] || { echo "never: $1" >&2; return 1; }
        sleep 0.5
    done
}
guest() { sbatch --parsable -w "$1" --gpus-per-node=2 -o guest-%j.out --wrap "srun hocket up $hook"; }
hook="--prolog \"sh -c 'readlink \\\$(command -v squeue) >$PWD/in-a-hook'\""
up() { [ "$(hocket servers | awk 'NR > 1 {print $1, $3}' | sort | xargs)" = "$*" ]; }
submit() { hocket submit --accelerators 2 --process-per server "$@"; }
trains='echo of $0; echo >>$0; until [ -e $0.go ]; do sleep 0.2; done'

# Slurm's controller may be out of reach, which `broken` stands for.
mkdir bin && PATH=$PWD/bin:$PATH
printf '#!/bin/sh\n[ ! -e %s/broken ] || { echo >>%s/asked; exit 0; }\nexec %s "$@"\n' \
    "$PWD" "$PWD" "$(command -v squeue)" >bin/squeue && chmod +x bin/squeue

first=$(guest n1) && await "up n1 up"
hocket wait "$(submit -- sh -c '! /usr/bin/sbatch --wrap true && readlink $(command -v srun) >srun')"
second=$(guest n2) && await "up n1 up n2 up"
moves=$(submit --restarts 1 --exclude n1 -- sh -c "$trains" moves) && await "[ -s moves ]"
stays=$(submit -- sh -c "$trains" stays) && await "[ -s stays ]"
waits=$(submit -- sh -c "$trains" waits)

touch broken && scancel "$second"
await '[ "$(wc -l <asked)" -ge 3 ]'
up n1 up n2 silent
rm broken && await "up n1 up"

# The replicas' allocation ends under a job that exits with 0 when it is told to.
touch stays.go waits.go && hocket wait "$stays" && hocket wait "$waits"
saves=$(submit --restarts 1 -- bash -c "trap 'exit 0' TERM; $trains" saves) && await "[ -s saves ]"
scancel "$first" && await '[ -z "$(squeue -h)" ]'
touch moves.go saves.go
third=$(guest n2) && await "up n2 up"
hocket wait "$moves" && hocket wait "$saves"

hocket logs "$stays" >log-of-the-first
hocket down && await '[ -z "$(squeue -h)" ]'
! hocket jobs 2>with-none-left
ls -A /dev/shm >in-memory
ps -e -o args= >processes
