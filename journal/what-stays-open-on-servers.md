# What stays open on servers

For each of these, the fix that we know seemed likelier to hurt than the bug. That is by reading: none of them was built.

| bug | the fix | why not |
| --- | --- | --- |
| Under `--restart-if-hung`, a restart that only computes is ended. | Count processor time as progress. | A hung collective spins, so true hangs would be missed. Such an end is free six times, each with twice the time, and never comes to a job with no restart left. |
| A hang goes unnoticed after one task has finished, before ten loops, or in one server with no gate. | Judge by the tasks that are left, or by idleness. | A last rank that evaluates or uploads looks the same, as does a job that waits for its data. |
| A revoked relay that misbehaves keeps its servers for 30 s. | Shorter passes, or a signature on each order. | Shorter passes send agents with slightly wrong clocks to the replicas. The other costs the replica's thread a signature for each server, against a relay that could run anything until then. |
| Without BPF, a neighbour can take a job's port. | A seccomp filter that asks the shim at each `bind`. | Every `bind` would wait for a shim that may be paused, and another thread can change the address after the check. |
| A real-time job can keep its shim busy on others' cores. | Keep the shim to the job's cores. | The job could then starve it, and outlive its time limit. |
| Environments stay in the store and in backups. | Leave them out, or encrypt them. | A restored job needs its environment, and a backup would be lost with its key. |
| A job with an image is lost with the data folder, if no other place is safe. | Refuse images there. | Jobs that run today would not, for fear of a deletion. |
| `$(hostname)` is not in the node list if `--address` differs. | List host names. | `MASTER_ADDR` would name the wrong network, or nothing that resolves. |
| The same. | Give the job that address as its host name, in a namespace. | Tried by hand: `hostname -s` then prints `10` on every server, so files that are named by it would overwrite each other. |
| Before Linux 6.15, a rank's 143 is unknown if torchrun collects it first. | Trace the ranks, or pause the launcher's main thread, during the save. | A tracer has caused more bugs than it cured, and the ranks may need their launcher. The job runs again from its save either way. |
| A cut-off rack whose jobs have stalled elsewhere is switched off, though it is on. | Leave it to a person. | A rack whose switch has died looks the same, and its jobs are promised to restart unaided. |
| Under c10d, `MASTER_ADDR` can be in hexadecimal, and IPv6 servers are not in the planned order. | Spell the first server's address plainly. | It must sort first, but the hexadecimal and octal spellings of 10.5.0.7 mostly sort before the plain one. |
| A rank that fails in silence for want of a peer is blamed. | Take silent failures for victims. | A rank that crashes in silence would then never be named. |
