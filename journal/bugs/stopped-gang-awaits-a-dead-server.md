# A gang of which nothing had begun stayed `stopping` for a dead server

**How it showed.** A gang was placed on a server that had just died, and was then cancelled or moved by `drain --move`. It waited
for that server to come back or be fenced. Left alone, it would have gone back to the queue after 15 s. An independent tester of
the core found it.

**The cause.** Only jobs that were `starting` were withdrawn, though the log proves just the same of a job that is stopped while
on standby.

**The fix.** Such a job is withdrawn too, after the same 15 s, and then ends as its stop says.

**The test.** `test_a_gang_on_standby_needs_no_dead_server_in_order_to_stop` in `tests/scheduler/core/test_standby.py`.
