# The dashboard's durations went by the browser's clock

**How it showed.** With that clock 10 minutes fast, a new job had run for 10 minutes. An independent test of the dashboard in Chromium found it.

**The cause.** Four durations were the difference between the site's dates and the browser's.

**The fix.** They use the `Date` header of the site's latest answer.

**The test.** `test_times_are_the_sites_though_the_browsers_clock_is_fast` in `tests/web/test_freshness.py`.
