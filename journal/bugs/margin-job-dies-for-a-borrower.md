# A CPU job in the margin was killed for an evicted borrower's memory

**How it showed.** In an independent test of the operator's tools, it kept 150 of its 384 MiB in /dev/shm. A training evicted a borrower of 2,300 MiB,
and loaded 1,000 during that one's grace. The job in the margin failed for good.

**The cause.** [Its shim's watch](cpu-job-got-a-training-killed.md) added up all tasks, also those that the kernel would kill first.

**The fix.** A job in the margin leaves those out of the sum.

**The test.** `test_one_in_the_margin_is_not_killed_for_a_borrower_s_memory` in `tests/agent/shim/test_giving_way.py`, on made-up cgroups.
