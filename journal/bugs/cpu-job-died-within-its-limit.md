# A CPU job died within its limit, or got a training killed (partly mended)

**How it showed.** A CPU job without restarts held 340 of its 384 MiB. A training then used 3,000 of the server's 3,072, and the CPU job failed. If it filled `/dev/shm` quickly, the training could be killed too. Independent tests of the limits found both.

**The cause.** By default the jobs' limits added up to nine eighths of the server. [That was chosen](../a-trainings-memory-is-fixed.md) so that no training lost memory, and a shim that polled was the only guard.

**The fix.** A training that names no memory now leaves room for the margin. It gets seven eighths of its share, and more as far as the machine has more than its pool declares. The limits then add up to the machine at most, so no race is left to lose. A training's limit still does not depend on its neighbours.

| other option | why not |
| --- | --- |
| Let every server offer eight ninths | It would close the rest too. But a job that asks for over 84% of a machine would be refused, with no way out. |
| Let CPU jobs wait unless the margin is set aside | None would start on a busy site. |
| Always seven eighths | A site that had set the margin aside would lose an eighth twice. |

A cgroup around the agent now counts by its limit, and not by what is left of it, since that changes with the page cache.

**The cost.** Such a training may use 83% of the machine, and no longer 95%. With `--memory` it gets the rest. `hocket status` still shows its whole share, and the reason for a kill gives the real limit.

**What stays.** A later training that asks for the margin's memory gets it, and the CPU job still gives way, by that polling shim. A killed job's files in another tmpfs still outlive it.

**The tests.** `test_a_cpu_job_outlives_a_training_that_names_no_memory` in `tests/agent/executor/test_full_memory.py`, and `test_trainings_that_name_no_memory_leave_the_margin_and_no_more` in `test_limits.py` beside it.
