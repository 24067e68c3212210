# What the fixes cost

The fixes in the files named `bugs/*.md` were kept whatever they cost. Each file has its own cost. These are the sums, against 4c3e1ae.

## Speed, at 8a6e9ae

Later fixes were not measured.

`bench/run scale --servers 12000 --parts acks --seed 4101` ran at the two commits alternately, on a machine of 32 cores that ran nothing else.
There was time for only two runs of 8a6e9ae. No run that finished had a violation.

| | 4c3e1ae | 8a6e9ae |
| --- | --- | --- |
| durable submissions a second, of 3,000 offered | 2,968, 2,859, 2,623 | 2,989, 2,991 |
| their p99, in s | 0.3, 4.9, 7.2 | 1.2, 0.7 |
| the p99 at 500 a second, in ms | 28, 28, 205 | 32, 29 |
| the busiest replica meanwhile, in cores | 0.65, 0.69, 0.68 | 0.62, 0.62 |
| a replica's memory, in MiB | 908, 940, 903 | 934, 943 |
| waited for the host, in s | 3.4, 0.9, 136 | 4.0, 1.1 |

The third run of 4c3e1ae had a noisy host. Without it, the p99 at 500 a second is 2 to 4 ms longer, and a replica 3 to 26 MiB larger, run for run.
So few runs cannot tell either from noise. The fall in the rate that was seen at 39023e9, below, did not show.

`--parts starts failovers` took 628 s at 4c3e1ae, with a `start_p99_ms` of 112 and a `burst_s` of 1.35. At 8a6e9ae it was cut off at our limit of 660 s, and its output was lost.
So `--parts failovers` ran there alone, on another such machine, and took 401 s. `starts` has no figure at 8a6e9ae. With one run each:

| in s | 4c3e1ae | 8a6e9ae |
| --- | --- | --- |
| `failover_s` | 1.88 | 1.89 |
| the slowest acknowledgement meanwhile | 2.7 | 3.8 |
| `converged_s`, after a kill and after a pause | 1.7, 3.8 | 1.6, 4.2 |
| `storm_s` | 6.9 | 9.0 |

Neither disturbed a job. The storm took 2 s longer, but [earlier versions](scale-against-others.md) ranged from 5.3 to 11.1 s.
The parts `overload`, `soak` and `dashboard` were not run.

`bench/run sites --seeds 1 --processes 4` ran on its 24 random sites, on a busy machine, which does not change a simulated goodput.

| | goodput at 4c3e1ae | at 8a6e9ae | worst lead, before and after | sites that break the guard, before and after |
| --- | --- | --- | --- | --- |
| no stops | 81.35% | 81.82% | -4.4, -3.1 | 4, 6 |
| with stops | 82.93% | 83.10% | -2.6, -1.1 | 1, 1 |
| the same with no flows seen | 82.50% | 82.41% | -3.6, -4.2 | 1, 1 |
| with stops, and a new leader every 6 hours | 83.28% | 83.06% | -3.7, -3.5 | 1, 2 |

Tuned Slurm made 79.47%, and 79.64% with stops, at both. Mean goodput moved by under half a point, either way, but the guard is broken on more sites. That is with one seed.
The README's 72 varied sites were not run again.

## Speed, earlier

| | before | after |
| --- | --- | --- |
| durable submissions a second, in three runs | 2,980, 2,995, 2,780 | 2,706, 2,590, 2,973 |
| their p99 at 500 a second, in ms | 31, 53, 37 | 34, 108 (on a noisy host), 30 |
| a replica's memory, in MiB | 954, 909, 939 | 983, 952, 913 |
| a cold start of a store of 200 MB, in s | 5.7 to 6.8 | 7.0 to 8.1 |
| a replica's return to that store, in s | 0.9 to 1.3 | 1.6 to 1.9 |
| goodput with stops, simulated | 83.0% | 83.2% |
| the same with no flows seen | 82.5% | 82.4% |

The first three are from `bench/run scale --servers 12000 --parts acks --seed 4101`, at 39023e9. The median rate fell by 9%, though the ranges overlap.
Goodput is from `bench/run sites --seeds 1`, on its 24 random sites, at 681f055. Single sites moved by up to 2 points, and one lost 4 with no flows seen.
The store's times were not measured again for formats 3 and 4.

## Time and availability

- A job of several servers starts in two phases, which takes one more round of the log. A batch script takes two more.
- A fence takes half a second longer, and asks the power command first.
- After a restore, jobs whose keys the client did not make are held until `hocket trust-keys`. A command asks for the last restore before it submits.
- Logs and output files are synced before a job is shown as finished.
- A stop waits for a silent server, so that no wrapper there goes on.
- A gate that is in doubt about its plan runs free more often.
- `--requeue-at-limit` needs `--checkpoint`, the planner stops no job without one, and `SaveOnSignal` refuses persistent workers.
- Steering needs Linux 5.12. Firewalls between servers must allow ports 29800 to 29927, and 29937.
- The shims of a job of several servers begin and end together. Each exit is reported about 0.4 s later, or 3 s if a peer is out of reach.
  While a server is silent, a warning comes up to 5 s late, and some trainers [get none](bugs/silent-shim-costs-the-warning.md).
- There a script's next command comes a few tenths of a second after its trainer's exit, and waits while another server is silent. No debugger can attach to a wrapper.
- A stop that did not save uses up the time limit too. Any stop may take up to 10 s longer, for the first look at its checkpoint.
- After a restore, tenants with quotas wait for every server, and a dead server needs an operator's fence. A restore is dropped if it has not begun within a minute.
- On a site with its own etcd, a replica that starts needs most of the others.
- Each supervisor reads its member's head and last entry every 2 s.
- A daemon that an `srun` leaves behind is killed, unless the step had `--overlap`.
- An agent is turned away if it has older credentials than its server last used. One that may be on another machine waits for a fence.
- A replica of a restored site serves nothing until it has heard of most replicas' revocations.
- Under Lightning and the Trainer, an epoch takes 1.2 to 1.6 s more with a million rows, and a stop saves what training has changed, caches too.
- Lightning's callback refuses a step that draws from `dataloader_iter`, and a later epoch's resume in a generator.
- After a restore more jobs are held: a script that was ending at its limit, and a gang that had started in part.
- A replica whose address has once been missing from the issuing folder's list does not use its disk until an operator says so.
- A submission in an outage gives up after 15 s in all. `cancel --name` is refused if it would reach an element of another name, and `--key ''` always.
- Slurm's commands inside a job need `env -S`, which came with coreutils 8.30.

## Formats and protocols

| | now | an upgrade |
| --- | --- | --- |
| the store's state | 5 | reads formats 1 to 4, and applies their entries by the rules of their time |
| the store's supervisors | 3 | needs the same release on every replica |
| the agent protocol | 3 | needs replicas and agents upgraded together; jobs run on |
| an agent's disk | 2 | adopts format 1, which an earlier release then refuses |
