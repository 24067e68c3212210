# A range of sizes in the live system

Servers that no waiting job fits are a large part of the lost goodput, and a job that may start smaller can use them.
This entry is about what the scheduler and the job must do for that. Which size to choose is the planner's matter.

## What is recorded

The spec describes the job at its most, and each attempt records its `scale`. Quotas, usage and views read the attempt.
Saved work and the used part of the time limit are kept in seconds at the full size, so attempts of different sizes add up.
Agents get a spec of the attempt's size and limit, and know nothing of ranges.

At first the pool's longest limit was checked only against the limit as asked. `--accelerators 8-1000000 --time-limit 1h`
could then have run for a year. Cutting the grown limit would kill a job that had asked for enough time, and dropping the small
sizes would silently undo the range. So such a job is refused, and a default limit is shortened to fit.

## May the size change at a stop?

The first plan was that it always may. Reading what jobs do on resuming showed that most would train wrongly, in silence:

| job | its saved place | at twice the size |
| --- | --- | --- |
| the manual's three recipes | a step | it skips as many samples as it had used |
| Lightning with `SaveOnSignal` | batches of each process | the same within the epoch, and the callback turned its replay off |
| the Trainer with `SaveOnSignal` | `global_step` | the same, and its epoch and schedule jump too |

Options:

1. **Convert the place in the callbacks.** Samples could be counted, but the batch, the schedule, each rank's generators and
   the state in `keep` have no right translation. Not built.
2. **Let the library report that its size is fixed.** That leaves out jobs with only a signal handler or with restarts, and a
   server can die before the report comes. Not built.
3. **Keep the first size unless the user says `--resizable`.** Chosen. It is derived from the attempts, so it needs no message,
   and it holds across faults and failovers. An attempt that was withdrawn before it ran fixes nothing.

The cost is that a job which started small stays small, and one that loses a server waits for another, unless its user opts in.
The simulator's jobs are resizable, so its figures are for users who do.
The callbacks refuse a resizable job before its first step, and any unfinished checkpoint of another size.

`examples/train_any_size.py` keeps its global batch. In the lab it ran on 2, 3 and then 1 servers under torchrun, took each of 300
steps once, and ended within 5.1e-7 of the weights of a run that was never stopped (`tests/end_to_end/test_size_ranges.py`).

## Slurm's `--nodes`

A real Slurm with four idle nodes of 8 GPUs gave:

| options | Slurm's nodes | Hocket's |
| --- | --- | --- |
| `-N2-9 --gres=gpu:8`, `-N2-4 --exclusive`, or with `--ntasks-per-node` | 4 | a range |
| `-N2-4 --use-min-nodes` | 2 | 2 |
| `-N1-4 -G12`, `-N1-4 -n12 --gpus-per-task=1` | 2 | 2 |
| `-N2-4 -n6` | 4 | 2 |

The last differs on purpose: a job holds whole servers here, and six tasks do no more work on four. Unlike Slurm's, the time
limit grows. That Slurm is too old for `2-8:2`, so steps were not compared. A job without GPUs takes the fewest nodes.

## Under faults

The first seeds of `bench/run simulation --ranges` broke P14: the first job was promised its least size, and the planner did
not yet shrink it at its latest start. Once it did, 120 seeds passed, in which 70 tasks ran at a changed size.
The fault run's `ranges` schedule ran once, with 397 jobs and no violation.

## The stream in real bytes

`bench/run stream` now has ranges, up to 16 flows and early stops. **The simulator was not within 3 points of it.** All runs were
shorter than the default, four labs at a time, on 32 cores that other work kept at a load of 70 to 100 during the longer ones.
They came before the queue's last changes, and the shorter ones after.

| minutes | policy | most flows | stream 0: lab, simulator | stream 1: lab, simulator |
| --- | --- | --- | --- | --- |
| 8 | `hocket` | 16 | 86.3, 92.9 | 91.2, 96.9 |
| 8 | `switches` | 16 | 83.1, 91.4 | 91.8, 91.8 |
| 3.5 | `hocket` | 16 | 93.5, 87.6 | 95.2, 97.1 |
| 3.5 | `hocket` | 4 | 94.1, 92.3 | 94.8, 94.5 |

The gap is in efficiency. The load may explain the longer runs, but not the short one in which the simulator was 5.9 points lower.
Without more flows the two agreed within 1.8 points, and in the lab more flows gained nothing (-0.6 and +0.4).
[An independent check](more-flows.md#the-stream-the-lab-was-wrong) later found a fault in the lab.
One to five starts of a run were shrunk. The planner made no stop, so early stops were allowed but not exercised.

## An independent check

The planner's own stops were tried on PyTorch jobs in the lab (`tests/end_to_end/test_planned_stops.py`). No step was lost or repeated.

| stop | saving and leaving | then queued | effect |
| --- | --- | --- | --- |
| early, 121 s after the start | 3.4 s | 0.10 s | a step took 0.99 s before, and the first after it 0.39 s |
| growth | 0.8 s | 0.02 s | from 1 server to the 3 that its quota allowed |
| emptying | 0.5 s | 0.02 s | it joined another job's server |

Growth failed at first: the planner tried only the size that all idle servers would give, and the quota forbade that one.
It also stopped jobs to grow that were not resizable, since nothing told it which were.
`mpirun -np 32` and Accelerate's `--num_processes` were accepted beside a range, and are now refused.
