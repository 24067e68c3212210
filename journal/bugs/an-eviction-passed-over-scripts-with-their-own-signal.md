# An eviction passed over scripts with their own signal

**Found by** a review of evictions, and an independent test of Slurm's scripts. A script that saved only in its trap on `--signal=B:USR1` saved nothing. Nor did a trainer under `srun wrapper.sh`.

**Cause.** Only a task with no shell above it got the signal, and only traps on TERM and EXIT ran, for fear of a successor beside the requeued job.

**Fix.** A program under shells gets the signal if it catches it. With `B:`, and no trap on TERM in the script, so do the script's commands, and its trap on the signal runs in TERM's place. A file in the batch folder tells the prelude, and makes a submission from there fail. The script is never thawed, so it publishes nothing.

**Cost.** A program that catches the signal for another purpose, and stays, holds its servers for the whole grace.

**Tests.** `tests/agent/shim/test_evictions.py`, and `test_nor_does_the_trap_that_an_eviction_runs`.
