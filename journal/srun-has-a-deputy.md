# A login node's `srun` has a deputy in the job

**The problem.** Outside a job, `srun` ran a second `srun` on the job's first server as an ordinary step. An independent test of the clients found ten bugs in that:
the folder, variables, input and signals were each handled by both, and by a shell and a shim between them.

| option | outcome |
| --- | --- |
| Mend each of the ten. | Not tried. Every later option would have had to be right twice. |
| Start the tasks from the login node. | Not tried. The locks on GPUs are on the first server, so something must run there anyway. `--time`, `-K` and `--output` would stall while the scheduler is away. |
| Send the caller as data. | Chosen. |

The caller writes its environment, folder, umask and whether it has input at the start of the deputy's input. The deputy replaces its own with those,
keeps only what describes the job and the server, and runs the code that a batch script's `srun` does. The tests give the same lines to a script, `salloc` and a login node.

- **Signals** cannot go in the input, where they would wait behind data that no task reads. Another signal as a stand-in was rejected too: the only spare one is SIGCONT, which shims send themselves.
  So the shim queues a client's signal, and its code differs from a warning's. A shim of 0.3 does not, so its job keeps that bug.
- **A terminal** would echo the caller's description. So the deputy only lays the step out and holds its GPUs, and the caller starts the first task itself.
- **`ulimit`s** go only with `--propagate`, unlike in Slurm. A login node's are often tight, and one on locked memory would break trainings that run today.

A job can have 64 such `srun`s at once, however many servers it has. More wait.
