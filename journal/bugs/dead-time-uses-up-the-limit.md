# The time until a fence was taken off a job's limit

**How it showed.** A job of ten hours whose server died in the first, and was fenced the next day, was left 30 minutes. An
independent test of the running system found it.

**The cause.** [An earlier fix](dead-time-is-charged.md) covered only a job that had been told to stop.

**The fix.** An attempt records its dead time once. Its limit, its saved work, its backoff and the count of early faults all leave
that out.

**The test.** `test_dead_time_is_not_taken_off_the_limit` in `tests/scheduler/core/test_dead_time.py`.
