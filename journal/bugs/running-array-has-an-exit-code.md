# A running array had an exit code

**How it showed.** With one failed element, its page and `hocket status` said "Exit code 1". An independent test of the dashboard in Chromium found it.

**The cause.** `Job.exit_code` gave that of the first failed element at once.

**The fix.** It gives none until the array has ended.

**The test.** `test_an_array_has_no_exit_code_until_it_ends` in `tests/web/test_freshness.py`.
