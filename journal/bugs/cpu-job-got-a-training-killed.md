# A CPU job's shared memory got a training killed

**How it showed.** In an independent test of the known issues, a CPU job kept 340 of its 384 MiB in /dev/shm, and a training used 3,000 of
its 3,072. Both were killed.

**The cause.** Limits add up to nine eighths of a server. The kernel kills CPU jobs first, but that frees no shared memory, so it went on to
the training.

**The fix.** The shim of a CPU job with much shared memory watches what all tasks use. Above what the server offers, it kills its job and
frees that memory, in the 5% that is left. The training goes on. The CPU job still died, which [a later fix](training-took-a-cpu-jobs-memory.md)
deals with.

**What was tried or ruled out.** Both cannot live, since they use more than there is. Lowering a training's limit by what CPU jobs hold
would kill it beside one that uses nothing. A fixed limit of seven eighths would end the overlap, but would kill trainings that run today,
also on sites with no CPU job.

**The test.** `test_a_cpu_job_gives_up_its_shared_memory_before_a_training_lacks_it` in `tests/agent/executor/test_limits.py`.
