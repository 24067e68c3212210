# What the fixes cost

The fixes in the files named `bug-*.md` were kept whatever they cost. Each file has its own cost. These are the sums, against 4c3e1ae.

## Speed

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
The README's simulated sites were not run again, and nothing in this table was measured again for formats 3 and 4.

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
  While a server is silent, a warning comes up to 5 s late, and some trainers [get none](bug-silent-shim-costs-the-warning.md).
- There a script's next command comes a few tenths of a second after its trainer's exit, and waits while another server is silent. No debugger can attach to a wrapper.
- A stop that did not save uses up the time limit too. Any stop may take up to 10 s longer, for the first look at its checkpoint.
- After a restore, tenants with quotas wait for every server, and a dead server needs an operator's fence. A restore is dropped if it has not begun within a minute.
- On a site with its own etcd, a replica that starts needs most of the others.
- Each supervisor reads its member's head and last entry every 2 s.
- A daemon that an `srun` leaves behind is killed, unless the step had `--overlap`.
- An agent is turned away if it has older credentials than its server last used. One that may be on another machine waits for a fence.
- A replica of a restored site serves nothing until it has heard of most replicas' revocations.
- Under Lightning and the Trainer, an epoch takes 1.2 to 1.6 s more with a million rows, and a stop saves what training has changed, caches too.
- Slurm's commands inside a job need `env -S`, which came with coreutils 8.30.

## Formats and protocols

| | now | an upgrade |
| --- | --- | --- |
| the store's state | 4 | reads formats 1 to 3, and applies their entries by the rules of their time |
| the store's supervisors | 3 | needs the same release on every replica |
| the agent protocol | 3 | needs replicas and agents upgraded together; jobs run on |
| an agent's disk | 2 | adopts format 1, which an earlier release then refuses |
