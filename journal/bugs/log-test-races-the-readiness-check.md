# A test of logs failed one run in seven

**How it showed.** It waited for ever for its job to be `starting`.

**The cause.** The test was wrong. It spoiled the folder that the readiness check tries, so both servers could rightly
become unready before the job was placed.

**The fix.** The job is held, a file is put in the place of its log folder, which no readiness check sees, and the job
is released. The assertions are unchanged.

**The test.** `test_a_job_that_was_silent_or_never_started_has_an_empty_log`, in `tests/cli/test_logs.py`.
