# The selector named another server than the log's

**How it showed.** It did so after choosing one server, then the other, and going back. An independent test of the dashboard in Chromium found it.

**The cause.** Drawing set the attribute `selected`, which a browser ignores for an option that the reader has chosen before.

**The fix.** Drawing sets the property too.

**The test.** `test_the_selector_names_the_log_that_is_shown_after_going_back` in `tests/web/test_logs.py`.
