# A stop charged a job's limit for its wait for an agent

**How it showed.** A job with a limit of 30 s waited 25 s for a paused agent, ran for 3 s and was stopped. Its next attempt had a
limit of 3.7 s. An independent check of the promises found it.

**The cause.** The attempt was counted from its placement.

**The fix.** A shim says how long its task had run when the stop began (`Exit.ran_s` and `Job.counted_s`, which are new), and the
least of those counts.

**The test.** `test_a_stop_uses_up_the_time_that_the_job_ran` in `tests/scheduler/core/test_stops.py`.
