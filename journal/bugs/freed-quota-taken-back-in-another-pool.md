# The quota that a stop freed was taken back in another pool

**Found by** fresh seeds of the check of rest (31001288). The brake on preemption tripped on it too.

**How it showed.** A tenant had two urgent jobs waiting in a full pool. The second stopped the tenant's training in another pool for its quota. That started again at once, and was stopped again after each least run.

**Cause.** A pool leaves quota only for each other pool's first claim, so that one long queue does not idle the rest. But later claims may stop jobs as well.

**Fix.** A claim for which jobs have left counts in every pool.

**Cost.** That part of the quota stays unused until the urgent job starts, as a first job's does. A new leader does not know for whom jobs left, so the training can be stopped once more.

**Test.** `test_the_quota_that_a_stop_frees_is_not_taken_back_in_another_pool`.
