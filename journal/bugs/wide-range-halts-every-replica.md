# A wide range with a long limit halted every replica

**How it showed.** An independent test of the core ran a job of `8-100000` with a limit of a year on one server, queued another, and changed the limit. Every replica halted, also after a restart.

**The cause.** The planner scales a range's limit by its size, so the latest start lay after the year 9999. `apply` put that in a sentence, and `datetime` raised.

**The fix.** `dates.in_utc` uses `time.gmtime`, which takes any time that the planner can give, so the stored entry now replays. We did not cap the limit in `Request.at_size`: sizes are derived from each other, so the full size's limit would come out too short. Such a latest start is therefore still far later than need be.

**The test.** `test_a_wide_range_with_a_long_limit_halts_no_replica` in `tests/scheduler/queueing/test_always_answers.py`.
