# A plain warning kills a trainer's forked workers

**How it shows.** A trainer that uses `SaveSignal`, and needs a forked pool to finish its step, does not save at a cancellation, or at the time limit of a job that is not
stoppable. `Pool.map` hangs until the grace ends, and `ProcessPoolExecutor` fails. A review found it, 4 times in 4. A stop proper signals only the trainer, and is sound.

**The cause** is [an earlier fix](save-signal-hangs-pools.md), which has forks die of SIGTERM. A plain warning goes to the whole process group.
So a worker gets the same signal from its pool, which needs it dead, and from the shim, when its trainer needs it alive. Python tells a handler nothing of the sender.

| tried | what went wrong |
| --- | --- |
| The fork blocks SIGTERM, and a thread takes it and looks at the sender. | What the worker starts inherits the mask, and could no longer be terminated. |
| The fork gets a process group of its own. | `subprocess.run(..., preexec_fn=os.setsid)` failed, since a group's leader may not do that. |
| The shim spares a trainer's forks. Not built. | Children are promised the warning too, and a trainer may wait for them to die of it. |
| Undoing the earlier fix. Not done. | One exit from a pool in a hundred then hangs for good, with no signal at all, which is worse. |

**What helps** is `--signal USR1`, whose handler forks inherit. Workers that are spawned never had a handler, and die of either.

**The test** is `test_a_trainer_still_has_its_forked_workers_after_a_plain_warning` in `tests/agent/shim/test_saving.py`. Its case for SIGTERM is expected to fail.

**Closed later** by [one procedure for every end](../one-procedure-for-every-end.md). The test is `test_a_trainer_still_has_its_forked_workers_at_a_cancellation`.
