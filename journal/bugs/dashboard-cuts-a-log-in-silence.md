# The dashboard showed part of a log as if it were all

**How it showed.** A job's page had the last 32 KiB of its last attempt, with no notice. An independent test of the dashboard in Chromium found it.

**The cause.** The page told the reader neither the offset nor the attempt.

**The fix.** It says what is left out, and gives the `hocket logs` command that prints it.

**The test.** `test_a_log_that_is_cut_says_how_to_get_the_rest` and `test_a_later_attempts_log_says_how_to_get_the_earlier` in `tests/web/test_logs.py`.
