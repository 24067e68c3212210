# `srun -K` killed a save within its grace

**How it showed.** At a time limit, rank 0 was killed 0.2 s into a grace of 60 s. An independent test of stops found it.

**The cause.** The shim killed the script of a rank that had left. `srun` took that for a bad exit, and killed the rest.

**The fix.** Once a task is held for its end, its shim takes no SIGKILL from `srun`. So a crash in a save now leaves the other ranks their whole time.

**The test.** `test_srun_kills_no_task_within_its_grace` in `tests/end_to_end/test_ending_steps.py`.
