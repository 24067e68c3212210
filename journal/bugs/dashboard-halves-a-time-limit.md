# The dashboard showed a smaller job's time limit as that of its full size

**How it showed.** It said 1h00m where `hocket status` said 2h00m. An independent test of the clients found it.

**The cause.** The page printed the limit as submitted.

**The fix.** It scales the limit by the job's size.

**The test.** `test_the_time_limit_of_a_job_at_half_its_size_is_twice_as_long` in `tests/web/test_jobs.py`.
