# One more entry in the calendar stopped all starts for good

With 180,000 waiting jobs and 64 entries, a change of the calendar took the planner over 20 s. It was killed as hung, and so was each successor, and best-fit too. An independent test at the system's limits found it.

Every job was marked again in one round, and a mark went through all entries four times. A change of any server's equipment did the same for all jobs that ask for cores or memory.

Marks now belong to a kind of job, and jobs move to their new lines a few thousand in a round: see [the design](../the-front-of-the-queue.md). The cost is that a job deep in its line may be seen a few rounds late.

`tests/planner/test_long_queues.py`: `test_no_change_makes_a_round_grow_with_the_queue`.
