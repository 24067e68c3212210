# The dashboard's warning was out of sight

**How it showed.** A scrolled page showed old figures after its replica had died. An independent test of the dashboard in Chromium found it.

**The cause.** The warning scrolled away with the top of the page.

**The fix.** It sticks to the top of the window.

**The test.** `test_the_warning_is_in_view_on_a_page_that_is_scrolled` in `tests/web/test_freshness.py`.
