# The usual epilog took a busy server for empty, and killed the user's other job

**Found by** an independent test against other sites' hooks. They count with `squeue -h -u USER -w NODE | wc -l`.

**Causes.** A hook had no credentials, so `squeue` always failed. And `squeue -w` compared names with nothing: `localhost`, a server's name and a typo all gave an empty success.

**Fix.** A hook speaks as its server, which may read six routes (`FOR_HOOKS`), and only of jobs that were placed on it. It has had their launches anyway.
`squeue -w` resolves each name, and refuses an unknown one. For one node it reads only that server's tasks, so an epilog costs the same on any site.

| option | verdict |
| --- | --- |
| Show a server every job. | No. One stolen server would give away every user's jobs. |
| Cut any list down to its own jobs. | No. `squeue -u USER` would then say "none" where it does not know. It is refused. |

While the scheduler is away `squeue` still fails, as under Slurm.

**Test.** `tests/slurm/test_commands_in_hooks.py`.
