# A job that had finished ran again after an eviction

**How it showed.** A job exited with 0 while its agent was away. A training or a maintenance then needed its place, and it did all
its work a second time. An independent test of the running system found it.

**The cause.** Both borrowed the cause `requeue`, which was made for a person's order and outranks every exit.

**The fix.** They have a cause of their own, `eviction`. It gives way to a success, as a withdrawal did, and as a hang now does.
It also gives way to the time limit, which it used to renew.

**The test.** `test_it_runs_again_at_once_unless_it_had_finished` in `tests/scheduler/core/test_evictions.py`.
