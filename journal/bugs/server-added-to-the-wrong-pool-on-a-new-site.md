# On a new site, a server that was added again to the wrong pool lost its jobs

**How it showed.** Its jobs stayed unknown, and only a replica's log said why. Moving it to the right pool did not help. It was left over from an independent test of the operator's tools.

**The cause.** A new site has no marks of pools, so nothing can refuse the addition. And tickets name the server's old number, which stayed in the wrong pool.

**The fix.** A server that the backup lacks, and whose tickets do not fit its pool, is drained with a reason that says what to do. When it is added again, its old number follows it, and it is asked once more.

**What is left.** If both pools have servers of one size, a job that the backup lacks comes back under the wrong pool's name.

**The test.** `test_it_comes_back_once_its_server_is_moved_to_the_right_pool` in `tests/scheduler/core/test_restored_rules.py`.
