# A guest in an allocation

**The problem.** A trial needed machines of its own. A script of 35 lines showed that today's commands can make a site under `srun`.
But it took a failed `squeue` for the end of an allocation, and its site died with the first allocation.

## Choices

| question | chosen | not chosen, and why |
| --- | --- | --- |
| who fences | each allocation's first node, through the operator's routes | `fencing.toml` with `squeue` as its power command. That fences only busy servers, asks by a name that Slurm reuses, and opens orders that nobody can carry out |
| a node that comes back | a new server under its old name | the same server. A late fence could then hit the new allocation. The price is that `hocket logs` loses the old server's logs |
| where replicas keep their disks | the site folder | a node's own disk, which a later allocation lacks, or backups, whose restore holds jobs |
| how replicas move | all at once, as after a renaming, with every disk there | one by one, which the store cannot do without a restore |
| how nodes agree | files that are linked into place | locks, which a paused node keeps |
| what has ended | a step, with its job's count of restarts | a job. `srun` can end inside one, and a requeued job keeps its number |
| a job that Slurm has forgotten | ended, if the list has the asker's own job | the error of `squeue -j`, which is a failure, or an empty list, which a broken command gives too |

Only the chosen designs were built. None changes the state machine, so the random streams have nothing new to mix.
The fault run's clusters have fixed replicas, so the guest has a run of its own.

## Figures

All are from emulated nodes on one machine of 32 cores, at a load of 47 to 130.

- **From `sbatch` to a first job**, as an ordinary user, from a wheel with nothing compiled, under Slurm 22.05:
  5.1, 8.6 and 5.6 s on one node, and 8.4, 6.2 and 5.7 s on four. That is far within the aim of a minute, so nothing was tuned.
- **A later allocation** served the old queue after 18 s. A second took the replicas over in 19 s, and one joined in 3 s. Each is one run.
- **Random endings** (`python -m tests.guest.endings`): `scancel` of the job or the step, SIGKILL and requeues, 20 a run, under four submissions a second.

| seed | Slurm | terms of the replicas | acknowledged | failed, with no restarts | violations |
| --- | --- | --- | --- | --- | --- |
| 0 | newest | 13 | 505 | 26 | 0 |
| 1 | 22.05 | 14 | 684 | 41 | 0 |
| 2 | newest | 15 | 270 | 20 | 0 |

Seed 2 ran at a load of up to 365. Of the first two runs' failed jobs, eight never began: they were placed as their server died, and a fence cannot tell.
Two earlier runs gave no verdict, because the script counted ending allocations as live, and waited for ever.

## Wrong words from a real Slurm

Under Slurm 26.05 the landlord's first form said `ended` of two steps that ran.

- `squeue --steps` leaves out the steps of a job with `--stepmgr`. `scontrol show step` has them, but says "not found" both of a step that has ended
  and of one whose first node's `slurmd` is dead. So only such a job's end counts.
- `srun --jobid` does not set `SLURM_RESTART_COUNT`, so a step of a requeued job was named as one of its first run.
  A steward now asks about its own allocation before it joins, which catches a mistaken `--landlord` too. If that question gets no answer, it joins.

## The trial

Its first form credited untimed jobs with timing's gain. Two equal loops keep their turns after timing is switched off:
the untimed rounds took 495, 388 and 388 ms. With loops that differ by 5% they took 465, 473 and 471 ms.

In that run, on a lab with links of 100 Mbit/s, a job alone took 398 ms, and placed jobs 236 ms. Timed rounds took 408, 475 and 409 ms,
so the report claimed no gain for timing. In a guest on loopback it claimed nothing at all, which is right.
The check of the tap on gloo failed in all three runs, at a cost of 1.3 to 1.4% against its limit of 1%. No idle machine was tried.

## What stands in the way

- No real GPU, NFS or Lustre has been tried, and the trial's path through NCCL has never run.
- A guest does not know its allocation's end, so it starts jobs that cannot finish.
- A job cannot change its pool, so a queue waits for nodes with the GPUs that it began with.
