# Slurm's commands on a login node

People and programs expect `squeue`, `sinfo`, `scontrol show`, `salloc` and `srun` outside a job too. All use the ordinary API, and the scheduler knows nothing of them.

**Outside a job, `srun` only forwards.** It makes an interactive job, or a step of the one that `--jobid` names, and runs an `srun` on that job's first server,
joined to its own input, output and signals. Starting the tasks from the login node would have needed a second copy of the layout, the binding and the streams,
and a way from the login node to every server. The price is one more hop for the output. With `--pty` only the first task runs, so nothing is forwarded.
[A deputy](srun-has-a-deputy.md) has since replaced that second `srun`.
`salloc` holds a job with a shell that waits for an exit code, and runs its command locally. One that was killed freed its server after 121 s, as any interactive job does.

## Beside a real Slurm

An independent check ran one script of about 60 commands under Debian's Slurm and on a lab, and read the code. These were wrong:

| command | did | now |
| --- | --- | --- |
| `scancel -n a,b`, or `-n` twice | cancelled the jobs of both names | one name, and the last counts |
| an operator's `scancel -t PENDING` | cancelled everybody's | their own, unless a user or a job is named |
| `scancel --me` | went oldest first, so a job could start because the one before it was cancelled | the newest that wait go first |
| `squeue -j "$UNSET"` | listed every job, perhaps for `xargs scancel` | an error |
| `scancel 12_[3-9]`, as `squeue` prints it | found no job | cancels those elements |

A filter cancels an array in one request, but only if it chose every element that the request would touch. The first version did not check, and an element can have a name of its own.

These still differ. A job that a signal killed has `ExitCode=137:0`, and not `0:9`. An element that waits for its array's limit has the reason `Priority`.
`scancel` of an unknown job fails, where Slurm's is silent. `sinfo -l` and `-R` have fewer columns. As in Slurm without `--duplicates`, `sacct` shows only the latest attempt:
`hocket usage` counts all. That Slurm had no accounting, so `sacct` and `sacctmgr` were not compared.

## Times

One run each, on one replica, with a load of 40 to 70 on 32 cores.

| | an array of 10,000 | 10,000 jobs |
| --- | --- | --- |
| `squeue` | 2.1 s; 5.4 s with `-r` | 0.8 s |
| `sacct` | 1.5 s | 2.3 s, with the array |
| `sbatch -d singleton` | | 0.3 s |
| `scancel` by a filter | 2.6 s | 20 ms a job |
| `scontrol show job` | 1.6 s; over 60 s with a record for each waiting element | 16 s; over 60 s with one request at a time |

The API cancels one job a request. Sending several at once would lose the order that keeps dependents from starting.
