# With one server's clock wrong, a failed job names the wrong process

**How it showed.** One server was 30 s ahead. Its rank failed first, but the job ended with the exit code of a peer that crashed
as a result. The job failed either way. An independent check of the promises found it.

**The cause.** Each shim dates a failure by its own clock. A crash follows its cause within milliseconds, over the job's own
connections, and the reports come in any order.

**The fix.** None. An agent could correct the date by its replica's clock, but cannot tell which of the two is wrong. One
replica's wrong clock would then mislead every job whose agents are on different replicas. Shims could measure their clocks
against each other as they begin, which we have not tried. `hocket doctor` reports such a clock.

**Closed later** by [a clock for the job](../shims-agree-by-gossip.md). The test is `test_a_failure_is_dated_by_a_clock_that_all_servers_share`.
