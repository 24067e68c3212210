# Keeping a failed job's servers

**The problem.** On a full cluster one crashed rank cost a job all its servers. They went to later jobs during its backoff
of 1 s, and it then waited for an hour or two. On a site with a few huge jobs, those trained for 70% of their time. And a
checkpointing job with no restarts failed for good at its first lost server.

## Design

- The entry that ends an attempt makes its servers the job's room, in rank order. An alarm in the state machine ends that
  after 10 minutes, whatever planner runs. A room reserves no slot, so P2 and P3 do not rest on it.
- The room includes servers that the job cannot use. The planner sees those as vacancies, so one that reboots, or passes its
  check again, is simply used.
- While a dead server awaits its fence, the watchdog puts off the partial release. Otherwise the sound servers were gone a second
  after their tasks.
- Agents report that a task has looped. Only the first such report of an attempt enters the log. An attempt that the hardware
  ends while it loads hands its room on: for 2,048 servers that is one fault in 25.
- The planner counts a job in its backoff against its quota, or the tenant's next job would take that.
- A job could be what breaks its servers. Ten faults in a row, each within a server-day, end its free restarts. A bound in
  minutes would have caught a sound job of 16,384 servers about once in 150 days.

## Each lever by itself

3,000 servers for five days. Four jobs of 512 to 2,048 servers have priority and offer 60% of the capacity. Jobs and faults are
those of [the baseline](faults-in-the-simulator.md), the stride is 32, and all columns but the first are means over the seeds.
Jobs save hourly, unless their owners *tune* that. `bench/run outages --workloads FOLDER` switches the levers.

| | goodput by seed, % | mean | huge jobs train | they first start after, min | outage: median, p90, min |
| --- | --- | --- | --- | --- | --- |
| no lever | 85.2, 90.9, 89.1, 87.8 | 88.2 | 70% | 45 | 40, 176 |
| keep the servers | 85.0, 88.2, 89.8, 88.1 | 87.8 | 85% | 140 | 7.5, 8.7 |
| [advise an interval](how-often-to-save.md) | 88.7, 91.7, 92.6, 91.1 | 91.0 | 77% | 43 | 37, 221 |
| [leave a sick server](leaving-a-sick-server.md) | 87.8, 90.8, 90.5, 93.1 | 90.5 | 79% | 43 | 38, 187 |
| **all three** | 92.8, 93.9, 94.3, 95.0 | **94.0** | **94.2%** | 21 | 7.5, 8.8 |
| all three, owners tune | 92.7, 94.0, 94.7, 94.8 | 94.1 | 94.3% | 25 | 7.5, 8.7 |
| `best-fit-expedite` | 88.8, 88.0, 91.2, 88.9 | **89.2** | 88% | 351 | 7.7, 16.5 |
| `switches-1h-expedite` | 88.9, 87.0, 90.4, 89.4 | 88.9 | 87% | 366 | 7.4, 16.5 |
| `best-fit-expedite`, owners tune | 91.3, 91.6, 91.8, 91.5 | 91.5 | 92% | 395 | 7.8, 17.0 |
| `switches-1h-expedite`, owners tune | 92.1, 91.5, 93.2, 91.6 | **92.1** | 93% | 345 | 8.2, 16.7 |

Other settings of Slurm were not run. Hocket's delays are the same in all its rows, with racks fenced in 70 s. What remains with
all three, in points: broken servers 2.3, reloading 1.1, checkpoints 1.0, lost work 0.9, stops 0.4 and idle servers 0.2.
One seed's huge jobs first started later than before any of this work (32 against 17 minutes).

**Keeping alone gains no goodput**, though a prototype gained 2.1 points. It wins 1.5 points of idle servers and stops, and loses
as much: huge jobs now run where small ones did, and with hourly saves they lose 6.1 points of work in place of 4.6. They also
start later, since the job before them no longer drops its servers. It pays once saves are frequent.

On the benchmark's own `frontier` site, on which nothing was tuned, Hocket makes 94.1, 93.5, 93.9 and 92.9 (mean 93.6), and huge jobs train 94% of the time.
`best-fit-expedite` makes 87.6 there.

**On 8 sites with no huge jobs,** two seeds each:

| | goodput, % | outages | median, p90, min | over 15 min | runs, and sites, that break the guard | its mean use |
| --- | --- | --- | --- | --- | --- | --- |
| no lever | 90.2 | 93 | 112, 922 | 79 | 3, 0 | 0.81 |
| keep | 90.6 | 101 | 5.5, 7.1 | 3 | 3, 0 | 0.86 |
| all three | 90.8 | 89 | 5.5, 7.8 | 4 | 3, 0 | 0.86 |

The standard error of a difference is about 0.3 points. Before this work the same runs made 90.5, and broke the guard in 2 runs and at 1 site.

## What went wrong

- **The latest start took the room.** The kept servers looked free, so the first job was promised them, and the restart then
  broke that promise. With no time limits this happened at every failure. A new promise now counts the restart, and the servers that it still lacks.
- **A new time limit broke older promises.** At first about one outage in ten on the 8 sites took hours, mostly for that
  reason. Ignoring the promise would have let a job that crashes on purpose starve the queue. Now the limit of a checkpointing job runs on
  across a fault, and is renewed once if the job reaches it. A restart may also go on until an overdue job's latest start. That left
  four long outages in 89. The simulator enforces no limit, so it does not charge for that renewal.
- The fault run then found a job that was shut down at its limit, and ran again with 0.1 s. With under 30 minutes left, it is renewed at once.
- **Two fair swaps made a bad ring.** It passed through one rack twice, and ran 1.37 times slower in the lab. The leeway in a fair
  cost had hidden that. A fresh placement is now tried whenever a swap would lose 1% that could be avoided.
- A fault was learned as the end of a run, which taught the planner that the recipe is short.
- The lab dropped its cluster's `min_run_s`, so no small job could be stopped there.

We did not keep huge jobs off servers that were just repaired. Only 5 of 83 faults that hit them were on such servers.

## What an independent check changed

The figures above are from before these changes, which alter none of the 16 runs on the 8 sites. With them and other later work, those make
90.4 with a p90 of 7.5 minutes. The huge site makes 92.6, 93.9, 94.8 and 94.5, and its huge jobs train 94% of the time.

- **The renewal after a fault was a run that nobody had asked for.** A job with a checkpoint and no restarts got a whole second limit
  for one lost server. Now the renewal uses a restart, as the fault itself used to. A fault near the limit leaves 30 minutes, and not a whole limit.
- A checkpointing job that was released after a restore, or had `--no-requeue`, ran again after a fault. So did one that ran out of
  memory and left a failing health check. None does now.
- **Counting every restart made latest starts too late,** by a whole limit, and for good if the restart never came. Random streams showed it
  once their jobs looped. Only a job with no limit is counted now. Any other has the maximum delay to restart in.
- A job that looped and then crashed, time after time, idled its servers through backoffs of 5 minutes, for up to 8 hours and unbilled.
  It now keeps none through a backoff of over a minute. Nor does one that is over its quota, or asks for a longer limit.

One thing cannot be told apart: a crash, and then the loss of a server while the other tasks are still ending. It counts as a fault.

## Cost

Processor seconds for the planner's round that mends a ring, in a cluster six times its size, on a busy machine:

| servers | in place | an idle server | a stop | with a fresh placement forced |
| --- | --- | --- | --- | --- |
| 1,024 | 0.02 | 0.02 | 0.02 | 0.03 |
| 4,096 | 0.07 | 0.05 | 0.04 | 0.10 |
| 16,384 | 0.40 | 0.23 | 0.34 | 0.48 |

With 500 jobs that keep servers at once among 23,000 stoppable ones, a round takes about 1 s, and starts 32 or stops 2.

In the lab, a PyTorch job of 4 servers on a full cluster trained again 7 and 18 s after a crash, 70 s after a hang, and 52 and 58 s after a server
died and small jobs were stopped. The machine's load was 55 to 140. Of the last, 33 s went to the fence, and 11 s to the grace of ranks that were stuck.

## The benchmark's site again, after the independent checks

`bench/run outages` at 331622c2, four seeds, one run each: Hocket makes 93.6, 94.1, 93.9 and 93.1, and huge jobs
train 94.2% of the time. `best-fit` makes 88.4, `best-fit-expedite` 87.6, `switches-expedite` 87.2 and
`switches-1h-expedite` 85.1. Slurm's other settings, and tuned intervals, were not run on this site.

## Measured again, with more seeds

An independent check ran the 8 sites at 331622c2, and before this work at 46c8e0c2, with the same faults and a stride of 32. Two pools of
processes ran until a set time, and the 15 seeds that were whole by then count: 0 to 7 and 12 to 18. No run failed.

| 120 runs each | goodput, % | outages | median, p90, min | over 15 min | runs, and sites, that break the guard | its mean and worst use |
| --- | --- | --- | --- | --- | --- | --- |
| before | 90.55 | 663 | 88, 871 | 532 | 16, 0 | 0.81, 2.29 |
| now | 90.48 | 598 | 5.3, 7.3 | 18 | 12, 0 | 0.78, 1.79 |

The paired difference in goodput is **-0.07 points, with a standard error of 0.07**. So the 90.8 above was luck, and these sites gain no goodput.
Idle servers cost 0.15 ± 0.04 more, collisions 0.06 and checkpoints 0.05, while lost work costs 0.11 ± 0.02 less, and slow servers 0.04.
`generated-15` loses most, 0.45. No site's p90 is above 7.6 minutes. A site's guard is judged on its medians, against best-fit, whose goodput did not change.

Every scene with real DDP on four servers was then run at 331622c2, five at a time, on 32 cores. The load is at a run's start and end.

| fault | result | target | load |
| --- | --- | --- | --- |
| a crash, on a full cluster | **33 s** | 30 s | 181, 253 |
| the same, three more times | 10, 13 and 10 s | 30 s | 100 to 120 |
| a hang, on a full cluster | 71 s | 90 s | 184, 180 |
| a crash, and a hang, with idle servers | 15 and 69 s | 30 and 90 s | 226, 195; 236, 149 |
| a dead server, with jobs that can be stopped | 54 s | 60 s | 219, 152 |
| a dead server, and one comes free at 90 s | 99 s | 120 s | 101, 160 |
| a dead server, with idle ones | 55 s | 60 s | 253, 160 |
| a crash, with one replica off and one rebooted, under `trust_disks` | 13 s | 60 s | 180, 132 |
| [a rack](fencing-a-rack.md) loses its power, and its switch | 56 and 89 s | 120 s | 189, 181; 101, 179 |
| [a server](leaving-a-sick-server.md) is slow, and unhealthy | 1.02 and 1.01 times the usual step | 1.15 | 101, 157; 189, 219 |
| [a link](finding-a-bad-link.md) is silent, and at a tenth | 1.01 and 1.02 | 1.15 | 101, 189 |
| a link is bad and flows are pinned; is reported; flaps | 1.00, 1.01 and 1.01 | 1.15 | 157 to 226 |
| a link is down | 1.00 | 1.15 | 195, 98 |

In the miss, the job was running on its own servers again after 9 s, against 4 to 5 s in the other three. Its first step took 24 s more, against 5 to 9 s.
