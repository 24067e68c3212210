# A finished job's cores and memory changed with its pool

An independent test of earlier leads found it. They were worked out from the pool's present size, which a job now records as it leaves the queue.
Records from 0.3 lack it, and nothing can recover it, so those still follow their pool.

`tests/scheduler/core/test_true_answers.py`: `test_a_job_keeps_its_size_when_its_pool_changes`.
