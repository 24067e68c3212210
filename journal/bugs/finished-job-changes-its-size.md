# A finished job's cores and memory changed with its pool

An independent test of earlier leads found it. They were worked out from the pool's present size, which a job now records as it leaves the queue.
Records from 0.3 lack it. They get the size that their pool had at the upgrade, which is the last answer that 0.3 gave.

`tests/scheduler/core/test_true_answers.py`: `test_a_job_keeps_its_size_when_its_pool_changes` and the next.
