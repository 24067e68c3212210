# The dashboard garbled a progress bar

**How it showed.** It showed `[?25l10%50%100%`. An independent test of the dashboard in Chromium found it.

**The cause.** Only the simplest escapes were removed, and carriage returns were ignored.

**The fix.** Private escapes and titles are removed too, and a line is shown in its last state. Moves to other lines are not followed, so nested bars take several lines.

**The test.** `test_a_progress_bar_is_shown_in_its_last_state` in `tests/web/test_logs.py`.
