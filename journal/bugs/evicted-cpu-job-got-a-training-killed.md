# An evicted CPU job's shared memory got a training killed

**How it showed.** In an independent test of the operator's tools, a CPU job had borrowed 2,560 of 3,072 MiB and kept 600 in /dev/shm.
A training filled the server during that job's grace.

**The cause.** Shared memory under a quarter of a job's limit counted as harmless, which holds only for limits that fit the margin.

**The fix.** For a job that borrows it is a 64th.

**The test.** `test_a_cpu_job_gives_up_its_shared_memory_before_a_training_lacks_it` in `tests/agent/executor/test_limits.py`.
