# A guest started jobs that its allocation's end would kill

**How it showed.** A job with no restarts started just before the allocation's time limit, and failed. It was a known limit of 0.5.

**The cause.** Nothing told the scheduler when an allocation ends.

**What was considered.** A plain maintenance would do harm. A job with neither a time limit nor restarts may start before no such entry, so the manual's first example would never run. An entry also follows a server's name into the next allocation. An end for each server would need its own phases in the planner, which the calendar already has.

**The fix.** The calendar has a weaker kind of entry. It bars only the start of a job that has a time limit and may not run again. It stops nothing, refuses no extension, and does not pass to a server's successor. It lasts a year, so a job that it shuts out is promised nothing and holds up nobody. The steward asks `squeue` every 30 s, and enters the end before it lets a node's agent start.

**The cost.** A job whose limit is longer than any allocation now waits, though it might have finished early. Beyond 64 allocations, or while `squeue` fails, jobs start as before. A queue still waits for nodes with its first GPUs, since a job cannot change its pool.

**The tests.** `tests/scheduler/queueing/test_ends_of_allocations.py`, and under a real Slurm `test_a_job_with_no_restarts_is_not_started_where_its_limit_outlasts_the_allocation` in `tests/guest/test_under_slurm.py`.
