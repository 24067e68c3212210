# A failed job's page showed the log of a sound server

**How it showed.** The second of two ranks failed, and the page showed the first one's log. An independent test of the dashboard in Chromium found it.

**The cause.** It always began with node rank 0.

**The fix.** It begins with the output of the rank that failed, as `hocket wait` does. The servers' logs are still in the selector.

**The test.** `test_a_failed_job_opens_with_the_log_of_the_rank_that_failed` in `tests/web/test_logs.py`.
