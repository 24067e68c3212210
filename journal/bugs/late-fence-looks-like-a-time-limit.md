# A job failed at its time limit because its dead server was fenced late

**How it showed.** One of two servers died at the start. The other waited until the limit, and after the fence the job failed for
good, with three restarts left. An independent test of the running system found it.

**The cause.** A lost task was dated by its fence.

**The fix.** `Row.died_s` dates it by the start of the silence in which it was lost. If only the agent was dead at first, that
errs in the job's favour.

**The test.** `test_a_server_that_died_before_the_time_limit_is_the_cause` in `tests/scheduler/core/test_dead_time.py`.
