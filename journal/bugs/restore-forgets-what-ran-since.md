# A restore lowers usage, and an array that had succeeded can end as cancelled (open)

Both were among the known issues, and concern jobs that began and ended between the backup and the restore. No fix was built.

**Usage.** Only the lost log had all of it. An agent keeps a task's exit and age, but not its user or size, and nothing of a task that was cancelled or lost.

**The array.** Its elements are held, and it ends as cancelled only if a person then cancels them. To adopt agents' successes would be a guess: a record does not say
how many servers its attempt had, and an update or a requeue may have been forgotten too. A wrong success would start the jobs that depend on it.

**The tests.** The last two in `tests/scheduler/core/test_forgotten_gangs.py`.
