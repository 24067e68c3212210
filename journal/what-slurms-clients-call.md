# What Slurm's clients call

## The problem

Monarch 0.7 reads `squeue --json`. Without it, it crashed and left its GPUs held. SkyPilot lists a job's steps and signals them, and exporters ask for cores, memory and eligibility.

## JSON

We recorded what Slurm 26.05 prints for running, held and failed jobs, an array, a heterogeneous job, nodes, a reservation and steps.

| option | verdict |
| --- | --- |
| Give all of Slurm's 130 fields of a job, with zeros for what Hocket lacks | No. A zero is an answer, and would be false. |
| Give a subset, under Slurm's names and types | Chosen. A test checks that each path and type of ours is in the real answer to the same line. |
| Fetch each job's details for `squeue` | No. It takes a request for each job. A list has what its rows have, and a named job has its command and files too. |

For 25,000 jobs on 100,000 nodes, `squeue --json` takes 2.2 s of the client's processor and prints 90 MB. The table takes 0.24 s. Those are single runs on given rows.

Rows gained a job's cores and memory on each server. *Eligible* has no record: it is derived from the uptime at which the job last entered the queue, so an outage meanwhile can make it late.

## Steps and signals

| option | verdict |
| --- | --- |
| A command in the log, which launches carry | No. A signal would reach a silent server minutes late, and steps are in no record. |
| Signal the `srun`s on the first server, and let them pass it on | No. They pass on only some signals, and need not be on that server. |
| Ask every shim through the way that `hocket exec` uses, 256 servers a request | Chosen. A shim remembers a signal's key, so a retry sends nothing twice. |

Under Slurm, `--full` also signals `srun`, which passes it on. We leave `srun` out, so that a task has each signal once.

## A signal to end

At first `scancel -s TERM` was only passed on, as under Slurm. A trainer saved and exited with 0, the job succeeded, and `afterok` jobs ran on half a model.

| option | verdict |
| --- | --- |
| Take it for a cancellation | No. submitit sends `TERM` and then `USR2`, and expects a requeue. |
| Record the task as *told to end* | No. The first server to leave would stop the others, which would have only their grace to save. |
| Note it in the exit, and judge once all have left | Chosen. A stoppable job refuses such signals instead, since its script must not go on. |

## What went wrong

- `--batch` and `--full` killed the `sleep` that stands in for the script of a heterogeneous job's later components, and so the whole job.
- Slurm 22.05's `sacct` shows a job as completed before it has its requested resources, and then prints `16?` for `ReqMem`. Such fields are tested on given jobs, and not beside it.
- `sacct --duplicates` has only evicted runs, since other attempts leave no times in a job's record.
