# Jobs without GPUs

About half of a lab's jobs need no GPU: 53% in the Helios trace and 47% in Acme, by their READMEs. Each had to hold a slot,
so it waited for a GPU, and kept its server from every gang. The aim was that such a *CPU job* neither waits for a GPU nor
holds one, and that no training starts later or runs slower for it.

The difficulty is that a training gets its slots' whole share of cores and memory by default, so a full cluster has nothing free.

## What they may use of a server with GPUs

| option | outcome |
| --- | --- |
| Count cores and memory for all jobs alike, as Slurm does | Not built. A CPU job then keeps a server from a training, and the placer needs two more dimensions. |
| Set a fixed part aside | Not built. Every training loses it, even on a site with no CPU jobs. A script that asks for all cores is refused, and a CPU job of 96 cores never runs. |
| Lend only what trainings may not use | Not built. With default trainings that is nothing, so CPU jobs wait for GPUs after all. |
| Lend whatever is not *held*, and end any job in a training's way | Built first. In the benchmark 3.0 to 5.6% of CPU jobs failed, since large ones could not run again. |
| The same, but end such a job only for memory | Built next, and replaced after [an independent check](#an-independent-check). 0.3 to 1.0% failed, with faults included. The drawn load was changed with it: 40% of jobs now name their memory, and 3% ask for 400 GiB. |

A training that names no amount keeps the limits that it had, but holds only seven eighths of its share. The rest is the
*margin*. So its cores there are shared, with the training first. An eighth was not tuned.

- **Placing.** The trainings' planner never hears of CPU jobs. The validator places a training by its slots alone, and in the
  same entry stops the CPU jobs for which it leaves no room. The training does not wait for them to go.
- **The hard rule.** A CPU job is placed only where all that is held, its own included, fits the server. Sums are in whole MiB,
  so that the planner and the validator cannot disagree.
- **Running twice.** Only a job whose user allowed restarts is queued again. Slurm requeues any batch script by default,
  but that would break the promise that a job starts once.
- **Cores.** The agent gives CPU jobs cpusets of their own, and moves them as trainings come and go. They run with `SCHED_IDLE`
  and the cgroup's idle weight. With a spinner of each kind on one core under a real agent, the training got 4.93, 4.98 and 4.98 s
  of 5, and the CPU job 0.02 s at most. Caches, memory bandwidth, sibling threads and the network card are shared, and were not measured.
- **Memory.** If a default training does fill its last eighth, the kernel kills a CPU job first.

## Other ways in which one could have harmed a training

| way | now |
| --- | --- |
| Its failures set a server aside, or make the agent hand back starts | They are counted apart |
| A health check follows each task | None follows a CPU job on a server with GPUs |
| Its TCP connections are taken for the gang's | The meter leaves out its cgroup. An interface's counter, used where flows are unseen, cannot |
| Its RDMA bytes are too | It cannot open the verbs devices there |
| Its empty plan undoes a gang's pinned routes | It has no routes |
| Its pool takes a part of a shared rack's links | Servers without GPUs take none |
| Many on one server inflate the site's rate of faults | They are not counted |

Ports and the launch table went by slots, so a CPU job's task has a *seat*: a number from 664 to 791, whose ports lie clear of the others.
A server can now hold several gangs, so after a restore each holding names its own meeting.

## The queue

They go by priority, fair share in core-hours, and submission. Any job that fits may pass. The foremost that was passed keeps
the servers nearest to holding it, from CPU jobs only. A large one can still wait for ever where trainings leave too little.

Processor time with 400,000 queued, in 1,400 kinds, on a machine with a load of about 60:

| search | servers | running | a start while filling | refilling after one job ends | after a training ends |
| --- | --- | --- | --- | --- | --- |
| blocks that know their most cores and most memory | 3,000 | 6,219 | 0.25 ms | 15.1 ms | 8.1 ms |
| | 30,000 | 61,094 | 0.77 ms | 20.4 ms | 9.1 ms |
| blocks with exact frontiers, and misses tried again only where something was freed | 3,000 | 6,219 | 0.35 ms | 6.3 ms | 1.9 ms |
| | 30,000 | 61,094 | 0.37 ms | 4.0 ms | 1.1 ms |
| | 100,000 | 185,775 | 0.42 ms | 5.8 ms | 1.6 ms |

The first failed because the most cores and the most memory are seldom on one server, so most kinds were searched in vain.
The two levers were not measured apart, and each row is one run. The slowest round was 109 ms, at 100,000 servers.
Choosing servers to keep still reads the whole pool, twice a second at most. A training's start goes to the log before CPU jobs are planned.

## Goodput

`bench/run cpu_jobs` doubles each workload's jobs with CPU jobs. On `narrow`, `medium` and `part-server`, with two seeds each, with
and without faults, goodput moved by 0.000 points in all 12 pairs. The first design moved it by 0.006 at most. This shows that the state
machine keeps the two apart. It cannot show contention, which the simulator does not model. The median CPU job did not wait.
The 99th percentile was 5 to 35 minutes, but 7 to 13 hours on `part-server`.

## Slurm's options

A script that named no GPU used to get one, or all those of its nodes. It now gets none, as under Slurm. `--exclusive` still gives
all of a node's GPUs, also as under Slurm, but CPU jobs may use that node's margin. Most public training scripts say it, so otherwise
they would never run.

## An independent check

Three wishes conflict: a training may have a whole server, no CPU job keeps one from it, and a CPU job keeps what it was given.
Jobs that could not run again failed in two ways. One asked for more memory than the margin, or a training named more than
seven eighths. Those that named little memory could also crowd a server's cores, and then all shared an eighth.

| option | outcome |
| --- | --- |
| Cap trainings at seven eighths | Not built. They would get less than in 0.2. |
| Let such a job reserve slots | Not built. It would keep a server from a gang. |
| Requeue any batch script, as Slurm does | Not built. It would start twice unasked. |
| Refuse more cores than the margin too | Not built. `srun -c 32` could then never run on a pool with GPUs, and running slower loses nothing. |
| Keep such jobs to the margin's cores and memory, end none of them for a training, and refuse more memory at submission | Chosen. One that asks for more cores has a margin to itself, and is told how many it is sure of. |

`bench/run cpu_jobs --workloads narrow part-server --seeds 1`, before and after. The parts were not measured apart. No simulated
training names its memory, so the gain is the refusal's: the simulator gives a refused job a restart, as its user would have to.

| workload | faults | jobs | failed | 99th percentile of waits, s |
| --- | --- | --- | --- | --- |
| `narrow` | no | 619 | 1, then 0 | 548, then 537 |
| `narrow` | yes | 619 | 3, then 0 | 276, then 351 |
| `part-server` | no | 7,779 | 66, then 0 | 17,992, then 18,328 |
| `part-server` | yes | 7,779 | 71, then 0 | 20,577, then 21,804 |

Goodput first moved by -0.018 and -0.088 points on `part-server`. The simulator woke the trainings' planner at the end of a
CPU job's backoff, and the runs parted from there. It now rings those alarms apart, and goodput moves by 0.000 in all four pairs.

A job can still fail if a training really fills the memory, if its server has shrunk since it was admitted, or if it is larger than
the margin and was released after a restore.

Other finds:

- Of 4,320 combinations of sbatch's options, 0.2 could run 4,074. Of those, 324 name no GPU, and sbatch now says that they get none, unless
  it has `--parsable`. 156 are `--exclusive` and ask for more cores than a node has, which the changelog lacked. The rest get no less than before.
- `hocket quota default 0` no longer made everyone name a tenant. It now refuses that tenant's CPU jobs.
- A training that named 113 to 127 of 128 cores left the margin's jobs as few as one. They now always have an eighth.
- The fault run took any new job as proof of progress, so a CPU job could hide that no training started. Only trainings count now.
- Where flows are unseen, a CPU job's bytes still count as the training's. Ignoring the interface's counter beside one could make a sound training look hung.
