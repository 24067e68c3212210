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
The README's simulated sites were not run again.

## Time and availability

- A job of several servers starts in two phases, which takes one more round of the log. A batch script takes two more.
- A fence takes half a second longer, and asks the power command first.
- After a restore, jobs whose keys the client did not make are held until `hocket trust-keys`. A command asks for the last restore before it submits.
- Logs and output files are synced before a job is shown as finished.
- A stop waits for a silent server, so that no wrapper there goes on.
- A gate that is in doubt about its plan runs free more often.
- `--requeue-at-limit` needs `--checkpoint`, the planner stops no job without one, and `SaveOnSignal` refuses persistent workers.
- Steering needs Linux 5.12. Firewalls between servers must allow ports 29800 to 29927.

## Formats and protocols

| | now | an upgrade |
| --- | --- | --- |
| the store's state | 2 | reads format 1, and applies its entries by the rules of their time |
| the store's supervisors | 2 | needs the same release on every replica |
| the agent protocol | 2 | needs replicas and agents upgraded together; jobs run on |
| an agent's disk | 2 | adopts format 1, which an earlier release then refuses |
