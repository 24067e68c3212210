#!/bin/bash
# real_slurm.sh LAYERS [SCRIPT]: runs every *.sbatch of this folder under a real Slurm, whose folders
# LAYERS, joined by colons, are laid over /usr. NAME.sbatch leaves NAME.out, or else NAME.refused.
# With a SCRIPT it keeps accounts, and runs only that, as on a login node.
# `real_slurm.py` starts this in new namespaces, so it changes nothing on the machine.
set -eu
[ $$ = 1 ] || { echo "this must run in namespaces of its own" >&2; exit 1; }
ip link set lo up
ip address add 127.0.0.2/8 dev lo # Slurm resolves no name while 127.0.0.1 is the only address
hostname login
mount -t overlay overlay -o "lowerdir=$1:/usr" /usr
mount -t tmpfs tmpfs /run
mkdir /run/{munge,slurm} /run/slurm/{state,n1,n2,n3,n4}
echo 127.0.0.1 localhost login >/run/hosts
mount --bind /run/hosts /etc/hosts
for gpu in {0..7}; do mknod /run/slurm/gpu$gpu c 1 3; done
echo "Name=gpu File=/run/slurm/gpu[0-7] Flags=nvidia_gpu_env" >/run/slurm/gres.conf
# Newer daemons would look for systemd. 22.05 lacks this setting.
[[ $(slurmd -V) = *" 22.05"* ]] || echo CgroupPlugin=disabled >/run/slurm/cgroup.conf
export SLURM_CONF=/run/slurm/slurm.conf
grep -qs hetjob -- *.sbatch && backfill_s=1 || backfill_s=-1 # only that starts a heterogeneous job
cat >$SLURM_CONF <<END
ClusterName=real
SlurmctldHost=login(127.0.0.1)
SlurmUser=root
StateSaveLocation=/run/slurm/state
SlurmdSpoolDir=/run/slurm/%n
SlurmdPidFile=/run/slurm/%n.pid
SlurmctldLogFile=/run/slurm/log
MailProg=/bin/true
ProctrackType=proctrack/pgid
TaskPlugin=task/none
SelectType=select/cons_tres
SelectTypeParameters=CR_Core_Memory
DefMemPerCPU=1
GresTypes=gpu
SlurmdParameters=config_overrides
EnforcePartLimits=ALL
SchedulerParameters=batch_sched_delay=0,sched_interval=1,sched_min_interval=0,bf_interval=$backfill_s
NodeName=n[1-4] NodeHostname=login NodeAddr=127.0.0.1 Port=[7001-7004] Sockets=1 CoresPerSocket=96 RealMemory=983040 Gres=gpu:8
PartitionName=gpu Nodes=ALL Default=YES
END
await() {
    local deadline=$((SECONDS + 120))
    until "$@"; do
        [ $SECONDS -lt $deadline ] || { cat /run/*.log /run/slurm/log >&2; exit 1; }
        sleep 0.1
    done
}
listens() { [ "$(ss --no-header --listening --tcp "sport = $1")" ]; }
all_are_idle() { [ "$(sinfo --noheader --states=idle --format=%D)" = 4 ]; }

mungekey --create --keyfile /run/munge/key
munged --force --origin=127.0.0.1 --key-file=/run/munge/key --log-file=/run/munge/log --seed-file=/run/munge/seed
if [ $# = 2 ]; then
    mkdir /run/database
    mariadbd --no-defaults --user=root --datadir=/run/database --tmpdir=/run --socket=/run/database.sock \
        --skip-grant-tables --innodb-use-native-aio=0 --innodb-log-file-size=8M &>/run/database.log &
    await listens 3306
    printf '%s\n' DbdHost=login SlurmUser=root PidFile=/run/slurmdbd.pid LogFile=/run/slurmdbd.log \
        StorageType=accounting_storage/mysql StorageHost=127.0.0.1 >/run/slurm/slurmdbd.conf
    chmod 600 /run/slurm/slurmdbd.conf
    printf 'AccountingStorage%s\n' Type=accounting_storage/slurmdbd TRES=gres/gpu >>$SLURM_CONF
    slurmdbd
    await listens 6819
fi
slurmctld
for node in n{1..4}; do slurmd -N $node; done
await all_are_idle
[ $# = 1 ] || { bash "$2"; exit; }

for script in *.sbatch; do # one at a time, so that each finds the nodes empty
    name=${script%.sbatch}
    sbatch --quiet --output="$name.out" --error="$name.err" "$script" 2>"$name.refused" || continue
    rm "$name.refused"
    deadline=$((SECONDS + 60))
    while [ "$(squeue --noheader)" ]; do
        [ $SECONDS -lt $deadline ] || scancel --user=root
        sleep 0.05
    done
done
