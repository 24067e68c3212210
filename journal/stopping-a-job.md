# Stopping a job that can save

The planner gains most when it may move jobs. This page is about carrying a stop out on a live
cluster, where the hard question is how to know what the job did when it left.

## An exit code says nothing

We read what the two common handlers do (Lightning 2.6.6, submitit 1.5.4), and then ran both.

| | signal | after saving |
| --- | --- | --- |
| Lightning outside Slurm | SIGTERM | raises `SystemExit` with no code, so **0** |
| submitit | SIGUSR2 | rank 0 exits with **255**; the other ranks do not exit |

| option | why not |
| --- | --- |
| 0 means finished, and anything else saved | A half-trained Lightning job would be shown as succeeded. Planted in the simulation, this is caught within seconds. |
| A special code means saved | No existing handler knows it, and one that forgets it gives the same wrong answer. |
| A signalled job always runs again (chosen) | A job that finishes during its save limit runs once more, and resumes at its last checkpoint. That costs time, and never an answer. |

So the keeper records whether it sent the signal while a process still ran. The scheduler cannot know
that, since its order may still be on its way. A job has succeeded only if no rank was signalled. The
record also covers a restore: a backup that shows the job as running would otherwise take its exit with
0 for a success.

## Who gets the signal

A cancellation signals whole process groups. For a stop that is wrong: PyTorch raises an error when a
data loader's process dies, before the trainer can save. At first the keeper signalled its own children
instead. That was wrong too: see [evidence of a save](evidence-of-a-save.md).

## Two limits

One limit for everything was the first idea, with a longer default for stoppable jobs. But a handler
only sets a flag, and a job whose peer has died is stuck in a collective and never reads it. Every dead
server would then have cost five minutes more. So `save_limit_s` is apart from `grace_s`, and a
cancellation or failure uses the short one.

## Lightning's own handler deadlocks

We expected a plain SIGTERM to be enough for Lightning. With one process it was: two stops in the lab,
each over within a second, and each resumed where it had left. With two servers the first stop hung until
it was killed at its limit, and nothing was saved. Lightning's handler runs a broadcast inside the signal
handler, at whatever point each rank has reached. So there is a callback, `SaveOnSignal`, which replaces
it. With that, two jobs of two servers were each stopped four times. Each stop took 1 to 2 s, and each
attempt went on from the step at which the last had left.

submitit's runner, with one task, saved and resumed in both of two stops. It was started by hand, as
there is no submitit executor for Hocket. Several tasks were not tried.

## Agreeing on the step

`save_signal` does an all-reduce of one byte in a gloo group of its own. On the default NCCL group,
reading the answer would make the program wait for its accelerator at every step. With two processes on
a busy machine a call took 0.38, 0.38 and 0.41 ms at the median in three runs, and at most 1.1 ms at p99.
It has not been measured at scale, or on accelerators.

## What the fault runs found

`bench/run simulation --stops` has planners try to stop any job, allowed or not. Its first 600 seeds had
4 violations, all one bug: a backoff ran out after an entry's commands, so a job that was cancelled in
that same entry kept its timer, and the state depended on how commands were batched. Timers now run out
first. Then 1,500 seeds, with 24,004 faults and 11,618 stops, had none.

The eight schedules of `bench/run faults` for stops have found no violation. One run showed two that
were the test's own: a schedule that broke off had not recorded that it had allowed stops.
