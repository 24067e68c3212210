# After `--no-kill` has lost a server, a hang goes unnoticed (open)

It was a known limit of 0.5. A job is hung only while none of its tasks has gone.

**What was considered,** by reading. To count only the servers that are left takes two lines. But those have stalled while they waited for the lost one, so the job would be hung at the very fence that lets its script go on, and `--restart-if-hung` would end it 10 s later. Each agent must first count afresh, and say that it has. A script that goes on with one server also has no traffic to show its progress. Neither was built.

**The test.** `test_a_hang_is_noticed_on_the_servers_that_are_left` in `tests/scheduler/core/test_no_kill.py` is expected to fail.
